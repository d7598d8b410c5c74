//! An operator's requests, signed with the cluster's root key.

use dorado_core::Key;
use dorado_net::RootKey;
use dorado_node::{LossDeclaration, RequestError, WriteReceipt};

use super::{ClientError, Cluster};
use crate::history::WriteOperation;

impl Cluster {
    /// Returns the key that signs for the network.
    pub fn get_root_key(&self) -> &RootKey {
        &self.0.root_key
    }

    /// Signs the encoded `descriptor`, and installs it through `peer`.
    pub async fn install_descriptor(
        &self,
        peer: usize,
        descriptor: Vec<u8>,
    ) -> Result<(), ClientError> {
        let timeout = self.0.options.request_timeout;
        let signature = self.0.root_key.sign_message(&descriptor);
        let request = self.run_request(peer, "install", async move |node| {
            node.install_signed_descriptor(descriptor, signature, timeout).await
        });
        request.await
    }

    /// Asks `peer` for the declaration that the range of `key` is lost.
    pub async fn propose_loss_declaration(
        &self,
        peer: usize,
        key: Key,
        minimum_generation: u16,
    ) -> Result<LossDeclaration, ClientError> {
        let timeout = self.0.options.request_timeout;
        let request = self.run_request(peer, "propose_loss", async move |node| {
            node.propose_loss_declaration(key, minimum_generation, timeout).await
        });
        request.await
    }

    /// Clears `key` through `peer`. Unless it is rejected, the history records it as a delete.
    /// Requires that no other write of `key` begins meanwhile, and that `peer` keeps running.
    pub async fn clear_unavailable_key(
        &self,
        peer: usize,
        key: Key,
    ) -> Result<WriteReceipt, ClientError> {
        let (cluster, timeout) = (self.clone(), self.0.options.request_timeout);
        let request = self.run_request(peer, "clear", async move |node| {
            let invoked = cluster.advance_tick();
            let result = node.clear_unavailable_key(key.clone(), timeout).await;
            tracing::info!("#{invoked} clear {key:?} returned {result:?}");
            if !matches!(result, Err(RequestError::Rejected(_))) {
                let acknowledged =
                    result.as_ref().ok().map(|r| (cluster.advance_tick(), r.version));
                let delete = WriteOperation { key, value: None, invoked, acknowledged };
                cluster.0.state.lock().history.writes.push(delete);
            }
            cluster.add_to_counter("operator.cleared_keys", u64::from(result.is_ok()));
            result
        });
        request.await
    }
}
