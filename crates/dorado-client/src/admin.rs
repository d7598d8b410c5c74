//! The requests under `/v1/admin`, and their bodies.

use std::{collections::BTreeMap, net::SocketAddr};

use bytes::Bytes;
use hyper::{Method, header::CONTENT_TYPE};
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use utoipa::ToSchema;

use crate::{
    Client, ClientError, Diagnosis, MissingInterval, Status, WriteReceipt, codec::base64_field,
};

impl Client {
    /// With `is_forced`, the requests that discard data count silent peers as lost. Otherwise their
    /// status is 503 if such peers could still have the data.
    pub fn with_force(self, is_forced: bool) -> Client {
        self.with_force_value(if is_forced { "true" } else { "false" })
    }

    /// Does the same with any value of the parameter `force`, such as `unknown-peers`.
    pub fn with_force_value(self, force: &'static str) -> Client {
        Client { force, ..self }
    }

    /// Sends a request that discards data, or proposes to.
    pub(crate) async fn post_discard<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, String)],
        body: Bytes,
    ) -> Result<T, ClientError> {
        // A peer that does not know `force` discards data without evidence, and rejects the request.
        let query = [query, &[("force", self.force.into())]].concat();
        self.fetch_json(self.build_request(Method::POST, path, &query), body).await
    }

    /// Makes the peer call a few others, and returns the results with the state of its store.
    pub async fn get_diagnosis(&self) -> Result<Diagnosis, ClientError> {
        self.fetch_json(self.build_request(Method::GET, "/v1/admin/diagnosis", &[]), Bytes::new())
            .await
    }

    /// Returns the encoded first descriptor of a new network, for the root key to sign. The status
    /// is 503 if fewer than 14 peers answer in time, and 409 if the network is initialized.
    pub async fn propose_first_descriptor(&self) -> Result<Vec<u8>, ClientError> {
        let request = self.build_request(Method::POST, "/v1/admin/first-descriptor", &[]);
        let ProposedDescriptor { descriptor } = self.fetch_json(request, Bytes::new()).await?;
        Ok(descriptor)
    }

    /// Returns the encoded replacement of a first descriptor whose holders restarted before they
    /// received it. The status is 409 if that descriptor may have been served.
    pub async fn propose_first_replacement(
        &self,
        minimum_generation: u32,
    ) -> Result<Vec<u8>, ClientError> {
        let query = [("minimum_generation", minimum_generation.to_string())];
        let request = self.build_request(Method::POST, "/v1/admin/first-descriptor", &query);
        let ProposedDescriptor { descriptor } = self.fetch_json(request, Bytes::new()).await?;
        Ok(descriptor)
    }

    /// Checks the first ranges from `start`, and returns the start of the next page. The status is 409
    /// if revoking the peer or invitation `id` would leave one with too few holders.
    pub async fn check_revocation(
        &self,
        id: &str,
        start: &str,
    ) -> Result<Option<String>, ClientError> {
        let query = [("id", id.into()), ("start", start.into())];
        let request = self.build_request(Method::POST, "/v1/admin/revocation-check", &query);
        let RevocationCheck { next_key } = self.fetch_json(request, Bytes::new()).await?;
        Ok(next_key)
    }

    /// Returns the declaration that the range of `key` is lost, with at least `minimum_generation`,
    /// for the root key to sign. The status is 409 while the range can recover by itself.
    pub async fn propose_loss_declaration(
        &self,
        key: &str,
        minimum_generation: u32,
    ) -> Result<ProposedLossDeclaration, ClientError> {
        let query = [("key", key.into()), ("minimum_generation", minimum_generation.to_string())];
        self.post_discard("/v1/admin/loss-declaration", &query, Bytes::new()).await
    }

    /// Returns the declarations for the lost ones among the first ranges from `start` to `end`.
    pub async fn propose_loss_declarations(
        &self,
        start: &str,
        end: Option<&str>,
        minimum_generation: u32,
    ) -> Result<ProposedLossDeclarations, ClientError> {
        self.propose_page("/v1/admin/loss-declarations", start, end, minimum_generation).await
    }

    /// Returns the descriptors that accept the restored state of the first ranges from `start` to `end`.
    pub async fn propose_restore_acceptances(
        &self,
        start: &str,
        end: Option<&str>,
        minimum_generation: u32,
    ) -> Result<ProposedLossDeclarations, ClientError> {
        self.propose_page("/v1/admin/restore-acceptances", start, end, minimum_generation).await
    }

    /// Returns the descriptors with which the first ranges from `start` keep their data, and outrank
    /// the encoded `descriptor`. The status is 503 unless its holders show that it has not taken effect.
    pub async fn propose_cancellations(
        &self,
        descriptor: &[u8],
        start: &str,
        minimum_generation: u32,
    ) -> Result<ProposedLossDeclarations, ClientError> {
        let query =
            [("start", start.into()), ("minimum_generation", minimum_generation.to_string())];
        let request = self.build_request(Method::POST, "/v1/admin/loss-cancellations", &query);
        let body = serde_json::to_vec(&ProposedDescriptor { descriptor: descriptor.into() });
        self.fetch_json(request, body.expect("the body has no map").into()).await
    }

    async fn propose_page(
        &self,
        path: &str,
        start: &str,
        end: Option<&str>,
        minimum_generation: u32,
    ) -> Result<ProposedLossDeclarations, ClientError> {
        let mut query =
            vec![("start", start.into()), ("minimum_generation", minimum_generation.to_string())];
        query.extend(end.map(|end| ("end", end.to_owned())));
        self.post_discard(path, &query, Bytes::new()).await
    }

    /// Closes a loss, and returns how many keys with too few fragments that deleted. Idempotent.
    pub async fn close_loss(&self, closure: &LossClosure) -> Result<u64, ClientError> {
        let body = serde_json::to_vec(closure).expect("a closure has only strings as keys");
        let receipt: ClosureReceipt =
            self.post_discard("/v1/admin/loss-closure", &[], body.into()).await?;
        Ok(receipt.cleared_count)
    }

    /// Deletes `key` if too few of its fragments are found. The status is 409 if it is readable or
    /// absent.
    pub async fn clear_unavailable_key(&self, key: &str) -> Result<WriteReceipt, ClientError> {
        self.post_discard("/v1/admin/clear", &[("key", key.into())], Bytes::new()).await
    }

    /// Delivers a descriptor with the root key's signature to its holders. Idempotent.
    pub async fn install_signed_descriptor(
        &self,
        descriptor: &[u8],
        signature: &[u8],
    ) -> Result<(), ClientError> {
        let signed =
            SignedDescriptor { descriptor: descriptor.into(), signature: signature.into() };
        self.install_generation(&signed, None).await
    }

    /// Does the same, and names the encoded generations that are `superseded`, in case no peer knows them.
    pub async fn install_generation(
        &self,
        signed: &SignedDescriptor,
        superseded: Option<&[u8]>,
    ) -> Result<(), ClientError> {
        let text = superseded.map(|encoded| base64_simd::URL_SAFE_NO_PAD.encode_to_string(encoded));
        let query = Vec::from_iter(text.map(|text| ("superseded", text)));
        let request = (self.build_request(Method::POST, "/v1/admin/descriptor", &query))
            .header(CONTENT_TYPE, "application/json");
        let body = serde_json::to_vec(signed).expect("the body has no map");
        self.fetch_json(request, body.into()).await.map(|IgnoredAny| ())
    }

    /// Returns the peer-to-peer addresses of the peer and of a few other live ones.
    pub async fn list_join_addresses(&self) -> Result<Vec<SocketAddr>, ClientError> {
        let request = self.build_request(Method::GET, "/v1/admin/join-addresses", &[]);
        let JoinAddresses { addresses } = self.fetch_json(request, Bytes::new()).await?;
        Ok(addresses)
    }

    /// Delivers an encoded revocation, and returns how many other peers confirmed it. Idempotent.
    pub async fn install_revocation(&self, revocation: &[u8]) -> Result<usize, ClientError> {
        let body = SignedRevocation { revocation: revocation.into() };
        let receipt: RevocationReceipt = self.post_json("/v1/admin/revocation", &body).await?;
        Ok(receipt.confirmed_peer_count)
    }

    /// Starts handing off everything that the peer holds, and returns its status. Idempotent. The
    /// handoff is complete when [`Status::region_count`] is 0.
    pub async fn start_leave(&self) -> Result<Status, ClientError> {
        self.fetch_json(self.build_request(Method::PUT, "/v1/admin/leave", &[]), Bytes::new()).await
    }

    /// Makes the peer keep its remaining slots and accept new ones. Idempotent.
    pub async fn cancel_leave(&self) -> Result<Status, ClientError> {
        let request = self.build_request(Method::DELETE, "/v1/admin/leave", &[]);
        self.fetch_json(request, Bytes::new()).await
    }

    /// Makes the peer announce its departure and exit. The HTTP status is 409 unless it is leaving
    /// and its handoff is complete.
    pub async fn finish_leave(&self) -> Result<Status, ClientError> {
        let request = self.build_request(Method::POST, "/v1/admin/leave/finish", &[]);
        self.fetch_json(request, Bytes::new()).await
    }
}

/// A descriptor that starts a generation, without the signature of the root key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProposedDescriptor {
    /// The encoded descriptor.
    #[serde(with = "base64_field")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub descriptor: Vec<u8>,
}

/// A declaration that a range is lost, which awaits the signature of the root key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProposedLossDeclaration {
    /// Inclusive lower bound of the keys whose data is given up.
    pub start: String,
    /// Exclusive upper bound, or null for no bound.
    pub end: Option<String>,
    /// The generation that it starts. The root key must sign at most one descriptor for each
    /// key and generation.
    pub generation: u32,
    /// The holders of the lost range that answered and can vote. A range needs 9.
    pub voter_count: usize,
    /// True if the range could go on with the data of its restored holders.
    #[serde(default)]
    pub restorable: bool,
    /// The encoded descriptor.
    #[serde(with = "base64_field")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub descriptor: Vec<u8>,
}

/// The declarations for the lost ones among some consecutive ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProposedLossDeclarations {
    /// The declarations. They are disjoint. Their generations ascend up to 65,535, and higher ones are shared.
    pub declarations: Vec<ProposedLossDeclaration>,
    /// The intervals for which no descriptor was found. They cannot be declared.
    pub unknown: Vec<MissingInterval>,
    /// The `start` of the next page, or null after the last page.
    pub next_key: Option<String>,
}

/// The request to close a loss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LossClosure {
    /// Inclusive lower bound of the keys. They must include the whole of a range that was declared lost.
    pub start: String,
    /// Exclusive upper bound, or null for no bound.
    pub end: Option<String>,
    /// The generation of the ranges to which it applies.
    pub generation: u32,
    /// The date that scans report, in seconds since 1970.
    pub unix_time_s: u32,
    /// The only keys that may be deleted, each with its version. By default any unavailable key is.
    #[serde(default)]
    pub versions: Option<BTreeMap<String, String>>,
}

/// The acknowledgement of a closed loss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClosureReceipt {
    /// The keys with too few fragments that were deleted.
    pub cleared_count: u64,
}

/// Peers through which a new one can join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JoinAddresses {
    /// Their peer-to-peer addresses.
    #[schema(value_type = Vec<String>)]
    pub addresses: Vec<SocketAddr>,
}

/// The root key's revocation of an invitation, a peer or a credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedRevocation {
    /// The encoded subject and signature.
    #[serde(with = "base64_field")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub revocation: Vec<u8>,
}

/// One page of ranges that would keep enough holders after a revocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RevocationCheck {
    /// The `start` of the next page, or null after the last page.
    pub next_key: Option<String>,
}

/// The acknowledgement of a revocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RevocationReceipt {
    /// The other peers, up to 8, that have confirmed it so far.
    pub confirmed_peer_count: usize,
}

/// A descriptor with the signature of the root key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedDescriptor {
    /// The encoded descriptor.
    #[serde(with = "base64_field")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub descriptor: Vec<u8>,
    /// The signature of `descriptor`.
    #[serde(with = "base64_field")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub signature: Vec<u8>,
}
