//! Chooses the peer that a command talks to.
//!
//! Among several candidates, only status requests are tried. The command's own request then goes
//! to one peer, once, so a write is never duplicated by the search.

use std::{
    env,
    ffi::OsStr,
    fmt, fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, anyhow, ensure};
use clap::builder::TypedValueParser;
use dorado_client::{
    ApiUrl, Client, ClientError, ClusterFile, DEFAULT_TIMEOUT, MAX_TIMEOUT, PeerFile, Status,
};
use dorado_net::AccessCredential;
use futures::{StreamExt, future::join_all, stream};

use crate::{
    create_usage_error, network::NetworkDirectory, node::resolve_peer_directory,
    paths::get_default_directory,
};

/// The environment variable that holds the token for `--api`. A flag would show in process lists.
const TOKEN_VARIABLE: &str = "DORADO_API_TOKEN";
/// Candidates that are probed at once, so that dead and paused ones cause no delay.
const CONCURRENT_PROBE_COUNT: usize = 16;
/// How long a candidate has to answer a status request.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// The flags that select a peer's API.
#[derive(Clone, Debug, clap::Args)]
pub struct Target {
    /// Use any live peer of the local cluster in DIR [default: the default cluster, then the
    /// default peer]
    #[arg(long, value_name = "DIR", conflicts_with_all = ["data_dir", "api", "token_file"])]
    cluster: Option<PathBuf>,
    #[command(flatten)]
    peer: SinglePeerTarget,
    /// How long the peer tries without progress
    #[arg(long, alias = "timeout_ms", value_name = "MILLISECONDS")]
    #[arg(default_value_t = DEFAULT_TIMEOUT.as_millis() as u64)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_TIMEOUT.as_millis() as u64))]
    timeout_ms: u64,
    /// Whether the default has turned out to be the cluster. The default peer may be in another
    /// network, so a command never changes from one to the other.
    #[arg(skip)]
    uses_default_cluster: Arc<OnceLock<bool>>,
    /// Tokens that replace the token of a peer that is selected by its data directory.
    #[arg(skip)]
    station_tokens: StationTokens,
}

/// Secrets, which `Debug` must not print.
#[derive(Clone, Default)]
struct StationTokens(Vec<String>);

impl fmt::Debug for StationTokens {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("StationTokens").finish_non_exhaustive()
    }
}

impl Target {
    /// Returns a client of a selected peer that answers, preferring one that is ready.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        self.connect_excluding(&[]).await
    }

    /// Does the same, but selects a peer at one of `failed_addresses` only if no other answers.
    pub async fn connect_excluding(
        &self,
        failed_addresses: &[SocketAddr],
    ) -> anyhow::Result<Client> {
        let client = match &self.cluster {
            Some(directory) => connect_to_cluster(directory, failed_addresses).await,
            None if self.peer.is_default() => {
                connect_to_default(&self.uses_default_cluster, failed_addresses).await
            }
            None if self.peer.api.is_empty() => self.peer.connect().await,
            None => {
                select_client_excluding(self.peer.create_clients().await?, failed_addresses).await
            }
        }?;
        let StationTokens(tokens) = &self.station_tokens;
        let client = match tokens.is_empty() || self.uses_default_cluster.get() == Some(&true) {
            true => client,
            false => (select_token(&client, tokens).await)
                .context("cannot use the credential of the station's login")?,
        };
        Ok(client.with_timeout(self.get_timeout()))
    }

    /// If the selected peer was invited, and its own token cannot write, uses the credential of its login for
    /// `station` instead. See [`NetworkDirectory::list_station_tokens`].
    pub fn use_station_login(&mut self, station: Option<&str>) -> anyhow::Result<()> {
        // `connect` reports a data directory that cannot be resolved, if it needs one.
        if self.cluster.is_none()
            && let Ok(Some(data_path)) = self.peer.get_data_directory()
        {
            let network = NetworkDirectory::for_invited_peer(&data_path);
            if network
                .read_api_token()
                .is_ok_and(|token| AccessCredential::from_token(&token).is_err())
            {
                self.station_tokens = StationTokens(network.list_station_tokens(station)?);
            }
        }
        Ok(())
    }

    /// Returns the value of `--cluster`.
    pub fn get_cluster_directory(&self) -> Option<&Path> {
        self.cluster.as_deref()
    }

    /// Returns the value of `--timeout-ms`.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms)
    }
}

/// The flags that name exactly one peer. Without them, it is the default peer.
#[derive(Clone, Debug, clap::Args)]
pub struct SinglePeerTarget {
    /// Use the running peer whose data directory is DIR
    #[arg(long, value_name = "DIR", conflicts_with_all = ["api", "token_file"])]
    data_dir: Option<PathBuf>,
    /// Use the API at HOST:PORT or at an https:// URL, with the token in --token-file or
    /// DORADO_API_TOKEN. Of several, one that answers is used
    #[arg(long, value_name = "URL", value_delimiter = ',', value_parser = ApiUrlParser)]
    api: Vec<ApiUrl>,
    /// File that contains the token for --api
    #[arg(long, value_name = "FILE", requires = "api")]
    token_file: Option<PathBuf>,
}

/// Unlike a parser of clap, it does not repeat an invalid value, which may contain a password or a token.
#[derive(Clone)]
struct ApiUrlParser;

impl TypedValueParser for ApiUrlParser {
    type Value = ApiUrl;

    fn parse_ref(
        &self,
        _: &clap::Command,
        _: Option<&clap::Arg>,
        value: &OsStr,
    ) -> Result<ApiUrl, clap::Error> {
        value.to_string_lossy().parse().map_err(|cause| {
            let message = format!("invalid value for '--api <URL>': {cause}\n");
            clap::Error::raw(clap::error::ErrorKind::ValueValidation, message)
        })
    }
}

impl SinglePeerTarget {
    /// Returns a client of the peer, if it answers.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        match self.api.len() {
            0 => connect_to_peer(&resolve_peer_directory(self.data_dir.clone())?).await,
            1 => select_client(self.create_clients().await?).await,
            _ => Err(create_usage_error("this command acts on one peer, so it takes one --api")),
        }
    }

    /// Returns the peer's data directory, unless the peer is selected by `--api`.
    pub fn get_data_directory(&self) -> anyhow::Result<Option<PathBuf>> {
        self.api.is_empty().then(|| resolve_peer_directory(self.data_dir.clone())).transpose()
    }

    /// Returns true if no flag names the peer.
    pub fn is_default(&self) -> bool {
        self.data_dir.is_none() && self.api.is_empty()
    }

    /// Returns a client for each address of each `--api` that resolves.
    async fn create_clients(&self) -> anyhow::Result<Vec<Client>> {
        let token = match &self.token_file {
            Some(path) => fs::read_to_string(path)
                .with_context(|| format!("cannot read --token-file {}", path.display()))?,
            None => env::var(TOKEN_VARIABLE)
                .with_context(|| format!("--api requires --token-file or {TOKEN_VARIABLE}"))?,
        };
        let lookups = self.api.iter().map(|url| tokio::net::lookup_host(url.format_socket_name()));
        let (mut clients, mut last_error) = (Vec::new(), None);
        for (url, addresses) in self.api.iter().zip(join_all(lookups).await) {
            let create_client = |address| Client::from_url(url.clone(), address, token.trim());
            match addresses.with_context(|| format!("cannot resolve --api {url}")) {
                Ok(addresses) => clients.extend(addresses.map(create_client)),
                Err(error) => last_error = Some(error),
            }
        }
        last_error.filter(|_| clients.is_empty()).map_or(Ok(clients), Err)
    }
}

/// Selects a client at one of `failed_addresses` only if no other answers.
async fn select_client_excluding(
    clients: Vec<Client>,
    failed_addresses: &[SocketAddr],
) -> anyhow::Result<Client> {
    let (failed, others): (Vec<_>, Vec<_>) =
        clients.into_iter().partition(|client| failed_addresses.contains(&client.get_address()));
    match select_client(others).await {
        Err(_) if !failed.is_empty() => select_client(failed).await,
        result => result,
    }
}

async fn connect_to_cluster(
    directory: &Path,
    failed_addresses: &[SocketAddr],
) -> anyhow::Result<Client> {
    let clients = ClusterFile::read(directory)?.create_clients();
    let peer_count = clients.len();
    let result = select_client_excluding(clients, failed_addresses).await;
    result.with_context(|| {
        format!("none of the {peer_count} peers of the cluster in {} answers", directory.display())
    })
}

/// Returns a client of the running peer whose data directory is `directory`, with its owner's token.
pub async fn connect_to_peer(directory: &Path) -> anyhow::Result<Client> {
    let PeerFile { api, api_token, peer_id, .. } = PeerFile::read(directory)?;
    let (client, status) = (probe_peer(Client::new(api, api_token)).await)
        .with_context(|| format!("the peer in {} does not answer", directory.display()))?;
    // A crash leaves the file behind, and another peer of the network may have taken the port.
    ensure!(
        status.peer_id == peer_id,
        "the peer in {} is not running: peer {} answers at {api}, expected {peer_id}",
        directory.display(),
        status.peer_id
    );
    Ok(client)
}

async fn connect_to_default(
    uses_cluster: &OnceLock<bool>,
    failed_addresses: &[SocketAddr],
) -> anyhow::Result<Client> {
    let cluster_directory = get_default_directory()?.join("cluster");
    let connect_to_default_peer = async || connect_to_peer(&resolve_peer_directory(None)?).await;
    match uses_cluster.get() {
        Some(true) => return connect_to_cluster(&cluster_directory, failed_addresses).await,
        Some(false) => return connect_to_default_peer().await,
        None => {}
    }
    let result = connect_to_cluster(&cluster_directory, failed_addresses).await;
    uses_cluster.get_or_init(|| result.is_ok());
    let Err(cluster_error) = result else { return result };
    connect_to_default_peer().await.map_err(|peer_error| {
        anyhow!(
            "no default cluster or peer is running: start one with `dorado cluster up`, or pass \
             --cluster, --data-dir or --api\n  cluster: {cluster_error:#}\n  peer: {peer_error:#}"
        )
    })
}

/// Returns the first candidate that is ready and has no unreadable range, unlike a peer that has lost the network.
/// Otherwise returns one that is ready, or else any that answers, or else an error.
async fn select_client(candidates: Vec<Client>) -> anyhow::Result<Client> {
    let mut probes =
        stream::iter(candidates).map(probe_peer).buffer_unordered(CONCURRENT_PROBE_COUNT);
    let mut fallback: anyhow::Result<(Client, Status)> = Err(anyhow!("no address is known"));
    while let Some(probe) = probes.next().await {
        match (probe, &fallback) {
            (Ok((client, status)), _) if status.ready && status.unreadable_range_count == 0 => {
                return Ok(client);
            }
            (Err(_), Ok(_)) => {}
            (_, Ok((_, status))) if status.ready => {}
            (probe, _) => fallback = probe,
        }
    }
    Ok(fallback?.0)
}

/// Returns `client` with the first of `tokens` that its peer does not refuse.
async fn select_token(client: &Client, tokens: &[String]) -> anyhow::Result<Client> {
    let mut refusal = anyhow!("the station has no credential");
    for token in tokens {
        match probe_peer(client.with_token(token)).await {
            Err(error) if error.downcast_ref().and_then(ClientError::get_status) == Some(401) => {
                refusal = error;
            }
            result => return Ok(result?.0),
        }
    }
    Err(refusal)
}

/// Returns `client`, and the status of its peer.
async fn probe_peer(client: Client) -> anyhow::Result<(Client, Status)> {
    let status =
        tokio::time::timeout(PROBE_TIMEOUT, client.get_status()).await.map_err(|_| {
            anyhow!("no status from {} within {PROBE_TIMEOUT:?}", client.get_address())
        })??;
    Ok((client, status))
}
