//! Sends a page to its reader, or to the mirror that the planner has chosen.

use std::sync::Arc;

use bytes::Bytes;
use dorado_core::{
    delivery::{DeliveredPage, Part, Payload, Piece, Recipient},
    mirrors::{DeliveryPlanner, Forecast, MAX_MIRROR_BACKLOG, MirrorTransfer},
};
use dorado_net::{Progress, TrafficClass};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::MutexGuard;

use super::{Deliveries, get_upload_rate};
use crate::rpc::{
    Encoded,
    messages::{DelegateDelivery, DeliverPart, Refusal},
};

/// The levels of mirrors below a holder. Two give a slot 157 uplinks, for about 1,200 scans a second.
const MAX_MIRROR_DEPTH: u8 = 2;
/// The round trips in which a mirror answers: one for the call, one for a handshake or a lost packet.
const MIRROR_ROUND_TRIP_COUNT: u32 = 2;
/// Other traffic takes up to half of the uplink from a transfer to a mirror.
const SEND_DURATION_FACTOR: u32 = 2;

/// A payload and its reader.
pub struct Delivery {
    recipient: Recipient,
    payload: Payload,
    /// The mirrors through which it has passed.
    depth: u8,
    /// True if a mirror has refused it or has not answered, so that this peer sends it.
    is_repeated: bool,
}

impl Delivery {
    pub fn new(recipient: Recipient, page: &DeliveredPage) -> Delivery {
        Delivery { recipient, payload: Payload::new(page), depth: 0, is_repeated: false }
    }
}

impl Deliveries {
    /// Returns true if the uplink may limit this peer, so that mirrors are worth their processor time.
    pub fn uses_mirrors(&self) -> bool {
        self.ring.config.upload_bytes_per_second.is_some() || self.ring.is_wide_area()
    }

    /// Returns true if some mirror has most of the page of `delivery`.
    pub fn has_mirror(&self, delivery: &Delivery) -> bool {
        self.planner.lock().has_mirror(&delivery.payload, self.ring.runtime.now())
    }

    /// Returns the planner, which then knows the real backlog.
    fn lock_planner(&self) -> MutexGuard<'_, DeliveryPlanner> {
        let round_trip = self.ring.get_round_trips().get_median();
        let backlog_bytes = self.budgets.count_backlog_bytes();
        let mut planner = self.planner.lock();
        planner.handle_backlog(backlog_bytes, round_trip, self.ring.runtime.now());
        planner
    }

    /// Passes `delivery` to a mirror if that is faster. Otherwise it is returned, and the caller sends it.
    pub fn delegate_if_faster(self: &Arc<Self>, delivery: Delivery) -> Option<Delivery> {
        let ring = &self.ring;
        let round_trip = ring.get_round_trips().get_median();
        let draw_peer = || ring.sample_peers(1).pop().filter(|peer| !ring.is_suspected(peer.id));
        let plan = self.lock_planner().plan_delivery(
            &delivery.payload,
            delivery.depth < MAX_MIRROR_DEPTH && !delivery.is_repeated,
            draw_peer,
            round_trip,
            ring.runtime.now(),
        );
        tracing::trace!(
            depth = delivery.depth,
            delegation = ?plan.delegation.as_ref().map(|transfer| (transfer.mirror.id, transfer.send_duration)),
            replication = ?plan.replication.as_ref().map(|transfer| transfer.mirror.id),
            "planned a delivery"
        );
        if let Some(transfer) = plan.replication {
            let call = self.clone().call_mirror(transfer, None, &delivery);
            ring.runtime.spawn(async move { _ = call.await });
        }
        let Some(transfer) = plan.delegation else { return Some(delivery) };
        let call = self.clone().call_mirror(transfer, Some(delivery.recipient), &delivery);
        let deliveries = self.clone();
        ring.runtime.spawn(async move {
            if !call.await.is_some_and(|forecast| forecast.is_accepted) {
                _ = deliveries.deliver_page(Delivery { is_repeated: true, ..delivery });
            }
        });
        None
    }

    /// Has `delivery` sent, by this peer or by a mirror.
    pub fn deliver_page(self: &Arc<Self>, delivery: Delivery) -> Result<(), Refusal> {
        self.delegate_if_faster(delivery).map_or(Ok(()), |delivery| self.send_parts(delivery))
    }

    /// Acts as a mirror: keeps the pieces of `request`, and delivers its page if it has a reader.
    pub async fn handle_delegation(
        self: &Arc<Self>,
        request: DelegateDelivery,
    ) -> Result<Forecast, Refusal> {
        let runtime = &self.ring.runtime;
        self.pieces.insert_pieces(&request.pieces);
        let mut pieces = self.pieces.find_pieces(&request.pieces);
        if pieces.is_none() && request.follows_other_transfer {
            let arrival = self.pieces.wait_for_pieces(&request.pieces);
            pieces = runtime.run_with_timeout(self.ring.timing.failure_timeout, arrival).await;
        }
        let pieces = pieces.ok_or(Refusal::LacksPiece)?;
        let payload = Payload::from_pieces(request.checksum, pieces)
            .ok_or_else(|| Refusal::Malformed("the pieces are longer than any page".into()))?;
        let depth = request.depth;
        let estimate_wait =
            |may_delegate| self.lock_planner().estimate_wait(&payload, may_delegate, runtime.now());
        let deliver_page = |recipient| {
            self.deliver_page(Delivery {
                recipient,
                payload: payload.clone(),
                depth,
                is_repeated: false,
            })
        };
        let is_accepted = request.recipient.is_none_or(|recipient| {
            estimate_wait(false) < 2 * MAX_MIRROR_BACKLOG && deliver_page(recipient).is_ok()
        });
        Ok(Forecast {
            is_accepted,
            wait: estimate_wait(is_accepted && depth < MAX_MIRROR_DEPTH),
            bytes_per_second: get_upload_rate(&self.ring),
        })
    }

    /// Sends `transfer` at once. Returns the mirror's answer, unless it fails or is overdue.
    fn call_mirror(
        self: Arc<Self>,
        transfer: MirrorTransfer,
        recipient: Option<Recipient>,
        delivery: &Delivery,
    ) -> impl Future<Output = Option<Forecast>> + use<> {
        let create_piece = |((hash, data), is_sent): (&(u64, Bytes), &bool)| match is_sent {
            true => Piece::Data(data.clone()),
            false => Piece::Hash(*hash),
        };
        let pieces = delivery.payload.pieces.iter().zip(&transfer.is_piece_sent).map(create_piece);
        let mut timeout = self.ring.get_round_trips().get_timeout(MIRROR_ROUND_TRIP_COUNT)
            + transfer.send_duration * SEND_DURATION_FACTOR;
        // A delegation relieves the uplink, so it precedes the pages. A replication waits behind them.
        let class = if recipient.is_some() {
            TrafficClass::Control
        } else {
            timeout += self.ring.timing.optional_call_timeout;
            TrafficClass::Foreground
        };
        let request = Encoded::for_peer(DelegateDelivery {
            recipient,
            checksum: delivery.payload.checksum,
            pieces: pieces.collect(),
            depth: delivery.depth + 1,
            follows_other_transfer: transfer.follows_other_transfer,
        });
        let call = self.ring.call_peer(transfer.mirror, &request, class, None);
        let mirror = transfer.mirror.id;
        let deliveries = self.clone();
        let mut answer = Box::pin(async move {
            let forecast = call.await.ok();
            let planner = &mut *deliveries.planner.lock();
            match forecast {
                Some(forecast) => {
                    planner.handle_forecast(mirror, forecast, deliveries.ring.runtime.now())
                }
                None => planner.handle_failure(mirror),
            }
            forecast
        });
        async move {
            let forecast = self.ring.runtime.run_with_timeout(timeout, &mut answer).await;
            if forecast.is_none() {
                self.planner.lock().handle_timeout(mirror);
                self.ring.runtime.spawn(async move { _ = answer.await });
            }
            forecast.flatten()
        }
    }

    fn send_parts(self: &Arc<Self>, delivery: Delivery) -> Result<(), Refusal> {
        // Another holder delivers a popular page sooner than a long queue does, and this uplink is needed
        // to fill the mirrors. The limit is one second of it.
        let backlog_bytes = self.budgets.count_backlog_bytes();
        let is_popular = delivery.is_repeated || self.has_mirror(&delivery);
        let Delivery { recipient, payload, .. } = delivery;
        let limit_bytes = (get_upload_rate(&self.ring) as usize).max(2 * payload.count_bytes());
        if is_popular && !recipient.get_priority().is_admitted(backlog_bytes, limit_bytes) {
            return Err(Refusal::Overloaded);
        }
        let Recipient { contact, nonce } = recipient;
        let permit = self.budgets.count_page(contact.id, payload.count_bytes());
        let is_connected = self.ring.rpc.is_connected(contact.id);
        let progress = Progress::default();
        let send_part = |part: Part| {
            let is_on_new_connection = !is_connected && part.index == 0;
            let request = Encoded::for_peer(DeliverPart { nonce, is_on_new_connection, part });
            self.ring.call_peer(contact, &request, TrafficClass::Foreground, Some(progress.clone()))
        };
        let mut calls: FuturesUnordered<_> =
            payload.cut_parts().into_iter().map(send_part).collect();
        self.ring.runtime.spawn(async move {
            while let Some(result) = calls.next().await {
                if !result.unwrap_or(false) {
                    progress.withdraw_requests();
                }
            }
            drop(permit);
        });
        Ok(())
    }
}
