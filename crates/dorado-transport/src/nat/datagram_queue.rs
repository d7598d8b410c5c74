//! The datagrams that wait for one connection, queued fairly among the peers at the far end of the relay.
//!
//! A bulk transfer fills any queue until it loses packets. With one queue for each flow, it delays
//! and loses only its own, and the handshakes, acknowledgements and pings of other flows pass it.

use std::{collections::VecDeque, time::Duration};

use dorado_core::PeerId;
use tokio::time::Instant;

use crate::outbox::Message;

/// A datagram is dropped if the oldest one of its flow has waited this long.
const MAX_DELAY: Duration = Duration::from_millis(750);
/// The limit on the payload bytes of all flows.
const MAX_QUEUED_BYTES: usize = 8 << 20;
const MAX_FLOW_COUNT: usize = 1024;

struct Flow {
    peer: PeerId,
    /// Never empty. Each datagram has the time at which it was queued.
    datagrams: VecDeque<(Instant, Message)>,
}

#[derive(Default)]
pub(crate) struct DatagramQueue {
    /// In round-robin order.
    flows: VecDeque<Flow>,
    queued_bytes: usize,
}

impl DatagramQueue {
    /// Queues `message` in the flow of `peer`. Returns false if it was dropped.
    pub fn push_datagram(&mut self, peer: PeerId, message: Message) -> bool {
        let (now, queued_bytes) = (Instant::now(), self.queued_bytes + message.payload.len());
        let flow_count = self.flows.len();
        match self.flows.iter_mut().find(|flow| flow.peer == peer) {
            _ if queued_bytes > MAX_QUEUED_BYTES => return false,
            Some(flow) if now - flow.datagrams[0].0 > MAX_DELAY => return false,
            Some(flow) => flow.datagrams.push_back((now, message)),
            None if flow_count == MAX_FLOW_COUNT => return false,
            None => self.flows.push_back(Flow { peer, datagrams: [(now, message)].into() }),
        }
        self.queued_bytes = queued_bytes;
        true
    }

    /// Removes the oldest datagram of the next flow.
    pub fn pop_datagram(&mut self) -> Option<Message> {
        let mut flow = self.flows.pop_front()?;
        let (_, message) = flow.datagrams.pop_front()?;
        self.queued_bytes -= message.payload.len();
        if !flow.datagrams.is_empty() {
            self.flows.push_back(flow);
        }
        Some(message)
    }

    pub fn release_memory(&mut self) {
        self.flows.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use dorado_net::TrafficClass;

    use super::*;
    use crate::frame::FrameKind;

    fn push_datagram(queue: &mut DatagramQueue, flow_index: u8, call_id: u32) -> bool {
        let mut message =
            Message::new_signal(FrameKind::Delivery, TrafficClass::Foreground, call_id);
        message.payload = vec![0; 8192].into();
        queue.push_datagram(PeerId([flow_index; size_of::<PeerId>()]), message)
    }

    fn pop_call_ids(queue: &mut DatagramQueue) -> Vec<u32> {
        std::iter::from_fn(|| queue.pop_datagram()).map(|message| message.call_id).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_of_one_flow_neither_delays_nor_drops_another() {
        let queue = &mut DatagramQueue::default();
        assert!((1..=3).all(|call_id| push_datagram(queue, 0, call_id)));
        tokio::time::advance(2 * MAX_DELAY).await;
        assert!(!push_datagram(queue, 0, 4));
        assert!(push_datagram(queue, 1, 5));
        assert_eq!(pop_call_ids(queue), [1, 5, 2, 3]);
        assert!(push_datagram(queue, 0, 6));
    }

    #[tokio::test(start_paused = true)]
    async fn queued_bytes_are_bounded_and_released() {
        let queue = &mut DatagramQueue::default();
        for _ in 0..2 {
            let accepted_count = (0..2000).filter(|_| push_datagram(queue, 0, 0)).count();
            assert_eq!(accepted_count, MAX_QUEUED_BYTES / 8192);
            assert_eq!(pop_call_ids(queue).len(), accepted_count);
        }
    }
}
