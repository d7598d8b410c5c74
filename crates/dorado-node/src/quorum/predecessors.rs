//! Reads the entries of a joining slot from the peers that held it before.

use std::sync::Arc;

use dorado_core::{
    Descriptor, SlotSet,
    overload::Priority,
    page::{Page, PageContent, PageQuery},
    region::Role,
};

use crate::{
    ring::Ring,
    rpc::{
        Encoded, Operation, RpcError,
        messages::{ReadPage, Refusal},
    },
};

/// Returns the page of the last predecessor of `slot_index` that has entries. It retries one that does
/// not answer, and asks no earlier one in its place, because that may lack writes.
pub async fn read_predecessor_page(
    ring: &Arc<Ring>,
    descriptor: &Arc<Descriptor>,
    slot_index: usize,
    query: &PageQuery,
    operation: &Operation,
) -> (usize, Page) {
    let request = encode_predecessor_read(descriptor, query);
    loop {
        for contact in descriptor.list_predecessors(slot_index) {
            let progress = Some(operation.progress.clone());
            let call =
                ring.call_with_descriptor(contact, descriptor, &request, operation.class, progress);
            match call.await.map(|reply| reply.page) {
                Ok(Some(page)) => return (slot_index, page),
                Err(RpcError::Refused(Refusal::NotSynced | Refusal::UnknownRange)) => {}
                _ => break,
            }
        }
        ring.runtime.sleep(ring.timing.max_retry_delay).await;
    }
}

/// Returns the request with which a predecessor is asked for its entries.
pub fn encode_predecessor_read(descriptor: &Descriptor, query: &PageQuery) -> Encoded<ReadPage> {
    let request = ReadPage {
        query: query.clone(),
        content: PageContent { listed_parts: SlotSet::ALL, known_segments: Vec::new() },
        cached_writes: Vec::new(),
        minimum_role: Role::Unsynced,
        reader: None,
        known_page: None,
        priority: Priority::HIGHEST,
        fragment_limit: None,
    };
    Encoded::for_range(descriptor, request)
}
