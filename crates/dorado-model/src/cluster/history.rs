//! Checks the history of one key for linearizability, one event at a time.
//!
//! It keeps every linearization that the history so far allows, and knows nothing of versions. A
//! write that never returns may take effect at any later time. So may a decided expiry, after which
//! the key is absent and no write takes effect.

use std::collections::BTreeSet;

use super::CLIENT_COUNT;

/// The id of the write that stored a value.
pub type Value = u8;
pub const ABSENT: Value = 0;
/// The value after a declared loss. No read may return it, so every answer is wrong.
pub const LOST: Value = Value::MAX;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Call {
    Write(Value),
    Read,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum HistoryEvent {
    Invoke(Call),
    /// The value that the client wrote or read.
    Return(Value),
    /// A read ends without a result for this key.
    Cancel,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Linearization {
    value: Value,
    is_expired: bool,
    /// The result of each client's call, once it has taken effect.
    results: [Option<Value>; CLIENT_COUNT],
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct History {
    calls: [Option<Call>; CLIENT_COUNT],
    may_expire: bool,
    linearizations: BTreeSet<Linearization>,
}

impl History {
    pub fn new(value: Value) -> History {
        let linearizations =
            [Linearization { value, is_expired: false, results: [None; CLIENT_COUNT] }].into();
        History { calls: [None; CLIENT_COUNT], may_expire: false, linearizations }
    }

    pub fn is_linearizable(&self) -> bool {
        !self.linearizations.is_empty()
    }

    /// Returns true if a read that starts now may return `value`.
    pub fn allows_value(&self, value: Value) -> bool {
        self.linearizations.iter().any(|linearization| linearization.value == value)
    }

    pub fn allow_expiry(&self) -> History {
        let next = History { calls: self.calls, may_expire: true, linearizations: BTreeSet::new() };
        next.add_extensions(self.linearizations.iter().copied().collect())
    }

    pub fn apply_event(&self, client_index: usize, event: HistoryEvent) -> History {
        let mut next = History { linearizations: BTreeSet::new(), ..*self };
        next.calls[client_index] =
            if let HistoryEvent::Invoke(call) = event { Some(call) } else { None };
        let mut unvisited: Vec<_> = self.linearizations.iter().copied().collect();
        unvisited.retain_mut(|linearization| {
            let result = linearization.results[client_index].take();
            !matches!(event, HistoryEvent::Return(value) if result != Some(value))
        });
        next.add_extensions(unvisited)
    }

    /// Adds `unvisited`, and every order in which further calls may take effect after them.
    fn add_extensions(mut self, mut unvisited: Vec<Linearization>) -> History {
        while let Some(linearization) = unvisited.pop() {
            if !self.linearizations.insert(linearization) {
                continue;
            }
            if self.may_expire {
                unvisited.push(Linearization { value: ABSENT, is_expired: true, ..linearization });
            }
            for (index, call) in self.calls.iter().enumerate() {
                let mut extended = linearization;
                match call.filter(|_| extended.results[index].is_none()) {
                    Some(Call::Write(_)) if extended.is_expired => continue,
                    Some(Call::Write(value)) => extended.value = value,
                    Some(Call::Read) => {}
                    None => continue,
                }
                extended.results[index] = Some(extended.value);
                unvisited.push(extended);
            }
        }
        self
    }
}
