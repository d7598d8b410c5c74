//! The list of the network's peers.

use bytes::Bytes;
use hyper::Method;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Client, ClientError};

/// One page of the peers, in the order of their ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PeerPage {
    /// The peers. It may be empty even if `next_start` is not null.
    pub peers: Vec<ListedPeer>,
    /// False if some ids could not be examined in time, so that the page may omit peers.
    pub complete: bool,
    /// The `start` of the next page, or null after the last page.
    pub next_start: Option<String>,
}

/// A live peer, or an absent one that others remember. An absent one has no release, space or rate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedPeer {
    /// Its id.
    pub peer_id: String,
    /// `live`, `leaving`, `failed` if its store has failed, or `absent`.
    pub state: String,
    /// The address that other peers dial.
    pub address: String,
    /// The id of the invitation that admitted it, if that is known.
    pub invitation_id: Option<String>,
    /// The Unix time of its last answer, if that is known.
    pub last_contact_s: Option<u64>,
    /// Its release.
    pub version: Option<String>,
    /// The bytes of its store's files.
    pub used_bytes: Option<u64>,
    /// The bytes that clients may still add to its slots.
    pub free_bytes: Option<u64>,
    /// Its `--upload-limit`. Null for a live peer is unlimited.
    pub upload_bytes_per_second: Option<u64>,
}

impl Client {
    /// Returns about `limit` peers, from the id `start` on.
    pub async fn list_peers(
        &self,
        start: Option<&str>,
        limit: u64,
    ) -> Result<PeerPage, ClientError> {
        let mut parameters = vec![("limit", limit.to_string())];
        parameters.extend(start.map(|start| ("start", start.to_owned())));
        let request = self.build_request(Method::GET, "/v1/admin/peers", &parameters);
        self.fetch_json(request, Bytes::new()).await
    }
}
