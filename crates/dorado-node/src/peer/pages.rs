//! Sends a page that the holder has built to its reader: as a response, or as a delivery.

use dorado_core::{RangeId, delivery::Recipient, read_quorum::PageAnswer};

use super::{Peer, serving::run_until_loaded};
use crate::{
    delivery::Delivery,
    holder::BuiltPage,
    rpc::messages::{DeliveryReceipt, ReadPage, Refusal, RequestDelivery},
};

impl Peer {
    /// Returns the answer, or `None` if a mirror delivers it.
    pub(super) async fn answer_read(
        &self,
        range: &RangeId,
        request: ReadPage,
    ) -> Result<Option<PageAnswer>, Refusal> {
        let recipient = request.recipient.filter(|recipient| {
            recipient.contact.id != self.rpc.peer_id && self.deliveries.uses_mirrors()
        });
        let read_page = || self.holder.handle_read(range, &request);
        let outcome = run_until_loaded(self, request.priority, read_page).await;
        let built = self.holder.regions.wait_until_durable(outcome).await?;
        // An answer without a page refers to this request's `known_page`. A delivery does not name that,
        // and may reach a later attempt with another one.
        let Some(recipient) = recipient.filter(|_| built.page.answer.page.is_some()) else {
            self.holder.record_page(&built);
            return Ok(Some(built.page.answer));
        };
        let delivery = self.create_delivery(recipient, &built);
        Ok(self.deliveries.delegate_if_faster(delivery).map(|_| built.page.answer))
    }

    /// A page with mirrors is no load of its range. Moving the range's slots would only lose them.
    fn create_delivery(&self, recipient: Recipient, built: &BuiltPage) -> Delivery {
        let delivery = Delivery::new(recipient, &built.page);
        if !self.deliveries.has_mirror(&delivery) {
            self.holder.record_page(built);
        }
        delivery
    }

    pub(super) async fn deliver_page(
        &self,
        range: &RangeId,
        request: RequestDelivery,
    ) -> Result<DeliveryReceipt, Refusal> {
        let recipient = request.recipient;
        let read_page = || self.holder.handle_delivery_request(range, &request);
        let outcome = run_until_loaded(self, recipient.get_priority(), read_page).await;
        let (built, descriptors) = self.holder.regions.wait_until_durable(outcome).await?;
        let mut receipt = DeliveryReceipt { descriptors, continuation: None };
        if self.deliveries.claim_page(recipient, &built.page) {
            self.deliveries.deliver_page(self.create_delivery(recipient, &built))?;
            receipt.continuation = built.page.continuation;
        }
        Ok(receipt)
    }
}
