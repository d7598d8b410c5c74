//! Checks the calls of one key for linearizability. It knows nothing of versions and ballots.

/// The index of the client that wrote a value, or `None` if the key is absent.
pub type Value = Option<u8>;
/// The value that a key may have at the start.
pub const INITIAL_VALUE: u8 = u8::MAX;
/// The value of every upload.
pub const UPLOAD_VALUE: u8 = u8::MAX - 1;

/// What a client asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    /// A put without a condition.
    Put,
    /// A delete without a condition.
    Delete,
    /// A put if the key is absent.
    Insert,
    /// A put of one fixed value if the key is absent, which also succeeds if the key has that value.
    Upload,
    /// A put if the key has been absent from the start. A purge may make it fail although that is true.
    InsertWithBase,
    /// A put if the key has its initial value.
    Swap,
    /// A delete if the key has its initial value.
    DeleteIfUnchanged,
    /// A delete if the key has a value.
    DeleteIfPresent,
    /// A get.
    Read,
}

/// What a client is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Response {
    Acknowledged,
    ConditionFailed,
    Read(Value),
}

/// A call that has started. Without a response it may take effect at any later time, or never.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    pub operation: Operation,
    /// A bit for each call that had its response when this one started.
    pub predecessor_mask: u8,
    /// The bases that could have been read before this call started.
    pub base_count: u8,
    pub response: Option<Response>,
}

/// Returns a bit for each of `calls` that has a response.
pub fn get_response_mask(calls: &[Option<Call>]) -> u8 {
    let has_response = |index: &usize| calls[*index].is_some_and(|call| call.response.is_some());
    (0..calls.len()).filter(has_response).map(|index| 1 << index).sum()
}

/// Returns true if the `calls` outside `ordered_mask` have a valid order that starts with `value`.
/// `has_had_value` is true if the key had any value before that.
pub fn is_linearizable(
    calls: &[Option<Call>],
    ordered_mask: u8,
    value: Value,
    has_had_value: bool,
) -> bool {
    let has_had_value = has_had_value || value.is_some();
    let is_valid_next = |index: usize| {
        let is_enabled = |call: &Call| {
            ordered_mask >> index & 1 == 0 && call.predecessor_mask & !ordered_mask == 0
        };
        let Some(call) = calls[index].filter(is_enabled) else { return false };
        let own_value = Some(index as u8);
        let (response, next_value) = match call.operation {
            Operation::Read => (Response::Read(value), value),
            Operation::Put => (Response::Acknowledged, own_value),
            Operation::Delete => (Response::Acknowledged, None),
            Operation::Insert if value.is_none() => (Response::Acknowledged, own_value),
            Operation::Upload if value.is_none_or(|value| value == UPLOAD_VALUE) => {
                (Response::Acknowledged, Some(UPLOAD_VALUE))
            }
            Operation::InsertWithBase
                if !has_had_value && call.response != Some(Response::ConditionFailed) =>
            {
                (Response::Acknowledged, own_value)
            }
            Operation::Swap if value == Some(INITIAL_VALUE) => (Response::Acknowledged, own_value),
            Operation::DeleteIfUnchanged if value == Some(INITIAL_VALUE) => {
                (Response::Acknowledged, None)
            }
            Operation::DeleteIfPresent if value.is_some() => (Response::Acknowledged, None),
            _ => (Response::ConditionFailed, value),
        };
        call.response.is_none_or(|actual| actual == response)
            && is_linearizable(calls, ordered_mask | 1 << index, next_value, has_had_value)
    };
    get_response_mask(calls) & !ordered_mask == 0 || (0..calls.len()).any(is_valid_next)
}
