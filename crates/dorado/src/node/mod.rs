//! `dorado node`: connects one peer to the real disk, network, clock and signals.

mod admission;
mod arguments;
mod configuration;
mod data_directory;
mod identity_scrub;
mod join;
mod limits;
mod log_limit;
pub mod monthly_limit;
mod position_file;
mod stop_watchdog;
mod stopped_peer;
mod upload_address;

use std::{env, io, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, anyhow};
use dorado_client::PeerFile;
use dorado_core::Contact;
use dorado_http::{
    ApiAccess, ServerLimits, SpoolOptions, TlsCertificate, UploadStatistics, serve_api,
    serve_uploads,
};
use dorado_node::{Environment, Node, NodeConfig};
use dorado_runtime::TokioRuntime;
use dorado_storage::DirectoryFileSystem;
use dorado_transport::{Credentials, Invitation, SocketTransport, TransportOptions};
use tokio::net::TcpListener;
use tracing_subscriber::{filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

use self::{
    admission::Admission,
    monthly_limit::{MonthlyLimit, TransportSwitch},
    stop_watchdog::StopWatchdog,
};
pub use self::{
    admission::{hide_invitation_code, select_network_directory},
    arguments::{NodeArguments, is_lookup_failure},
    configuration::{ConfigurationArguments, parse_command_line, resolve_peer_directory},
    data_directory::{DataDirectory, find_running_peer},
    position_file::create_position_directory,
    stopped_peer::{StoppedPeerArguments, run_confirm_move, run_salvage},
    upload_address::read_upload_address,
};
use crate::{paths, process::StopSignals};

/// A connection is never given up sooner, because a retransmission can take a second.
const MIN_SILENCE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

/// Maximum duration of the departure. The process must exit within 10 s of a signal.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(7);

const SAVE_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs a peer until a signal or `dorado leave` stops it.
pub async fn run_node(mut arguments: NodeArguments) -> anyhow::Result<()> {
    arguments.check_advertised_address()?;
    start_logging()?;
    abort_on_panic();
    let watchdog = StopWatchdog::spawn()?;
    let mut signals = StopSignals::register()?;
    if let Some(path) = arguments.configuration.find_file() {
        tracing::info!("read configuration file {}", path.display());
    }
    let mut join_names = arguments.list_join_names()?;
    let mut join_addresses = join::resolve_names(&join_names)?;

    let data_path = paths::resolve_directory(arguments.data_dir.clone(), "peer")?;
    let admission = Admission::load(&arguments, data_path.clone())?;
    let invited_names = admission.network.read_join_names()?;
    join_addresses.extend(join::resolve_names(&invited_names)?);
    join_names.extend(invited_names);
    arguments.choose_listen_address(&join_names);
    tracing::info!("limits: {}", arguments.get_limits());
    let Admission { data_directory, invitation, api_token, network } = admission;

    let tls_paths = arguments.tls_certificate.clone().zip(arguments.tls_key.clone());
    let tls_certificate =
        tls_paths.map(|(chain, key)| TlsCertificate::load(chain, key)).transpose()?;
    let listener = (TcpListener::bind(arguments.api).await)
        .with_context(|| format!("cannot listen on --api {}", arguments.api))?;
    let api = listener.local_addr()?;
    let upload_listener = bind_upload_listener(arguments.uploads).await?;
    let uploads = upload_listener.as_ref().map(TcpListener::local_addr).transpose()?;
    if let Err(error) = upload_address::save_upload_address(&data_path, arguments.uploads, &network)
    {
        tracing::warn!("cannot record --uploads for `dorado systemd-unit`: {error:#}");
    }
    let mut monthly_limit = (arguments.get_limits().monthly_bytes)
        .map(|limit_bytes| MonthlyLimit::load(limit_bytes, data_directory.get_traffic_path()));
    let (node, address, switch) =
        start_peer(&arguments, &data_directory, &invitation, join_addresses).await?;
    if monthly_limit.as_ref().is_some_and(MonthlyLimit::is_exhausted) {
        switch.close_transport();
    }
    tokio::spawn(join::refresh_addresses(node.clone(), join_names, arguments.get_listen_address()));
    let peer_id = node.get_status().peer_id.to_string();
    let access = ApiAccess {
        api_token: api_token.clone(),
        host_names: arguments.api_host.clone(),
        cors_origins: arguments.cors_origin.clone(),
        tls_certificate,
    };
    let reserved_descriptor_count = arguments.get_limits().count_required_descriptors();
    let limits = ServerLimits {
        reserved_descriptor_count,
        ..ServerLimits::for_memory_limit(arguments.memory_limit)
    };
    let upload_statistics = Arc::new(UploadStatistics::for_spool(data_directory.get_spool_path()));
    let server =
        tokio::spawn(serve_api(listener, node.clone(), access, limits, upload_statistics.clone()));
    tracing::info!(%api, "serving the HTTP API");
    if let Some((listener, address)) = upload_listener.zip(uploads) {
        let logins = network.get_station_logins();
        let spool = SpoolOptions {
            path: data_directory.get_spool_path(),
            max_disk_bytes: arguments.compute_spool_bytes() as usize,
        };
        tokio::spawn(serve_uploads(
            listener,
            node.clone(),
            logins,
            spool,
            reserved_descriptor_count,
            upload_statistics,
        ));
        tracing::info!(%address, "accepting station uploads");
    }
    let peer_file = PeerFile { pid: std::process::id(), peer_id, api, api_token, uploads };
    watchdog.allow_departure();
    // A peer with a full disk must still start, to serve reads and hand off its data.
    match data_directory.write_peer_file(&peer_file) {
        Err(error) if is_disk_full(&error) => {
            tracing::warn!("{error:#}; commands cannot select this peer by its data directory");
        }
        result => result?,
    }
    // Scripts wait for this line, so it follows everything that a command needs.
    let (peer_id, invitation_id) = (&peer_file.peer_id, invitation.get_id());
    tracing::info!(%peer_id, %address, %invitation_id, "peer started");

    let enforcement = async {
        match &mut monthly_limit {
            Some(limit) => limit.enforce_limit(&node, &switch).await,
            None => std::future::pending().await,
        }
    };
    let result = tokio::select! {
        () = enforcement => unreachable!("the monthly limit applies until the peer stops"),
        () = signals.wait_for_signal() => Ok(()),
        error = node.wait_for_fatal_failure() => {
            if let dorado_storage::StoreError::Duplicated = error {
                data_directory.mark_duplicate().context(error.clone())?;
                return Err(error.into());
            }
            // `peer.json` stays: the path may now name the directory of another process.
            return Err(anyhow!(error).context("the peer cannot go on; start it again"));
        }
        outcome = server => match outcome {
            Ok(Ok(())) => Ok(()),
            _ => Err(anyhow!("the HTTP API stopped: {outcome:?}")),
        },
    };
    if result.is_ok() {
        tracing::info!("announcing departure");
        if tokio::time::timeout(DEPARTURE_TIMEOUT, node.announce_departure()).await.is_err() {
            tracing::warn!("departure did not finish within {DEPARTURE_TIMEOUT:?}");
        }
    }
    if let Some(limit) = &mut monthly_limit {
        // After a timeout the file has its earlier totals, which are ahead.
        let _ = tokio::time::timeout(SAVE_TIMEOUT, limit.save_final_totals(&switch)).await;
    }
    data_directory.remove_peer_file();
    result
}

async fn bind_upload_listener(address: Option<SocketAddr>) -> anyhow::Result<Option<TcpListener>> {
    let Some(address) = address else { return Ok(None) };
    let listener = TcpListener::bind(address).await;
    listener.map(Some).with_context(|| format!("cannot listen on --uploads {address}"))
}

/// Returns the peer, the address that it advertises, and its transport.
async fn start_peer(
    arguments: &NodeArguments,
    data_directory: &DataDirectory,
    invitation: &Invitation,
    mut join_addresses: Vec<SocketAddr>,
) -> anyhow::Result<(Node, SocketAddr, Arc<TransportSwitch>)> {
    let peer_key = data_directory.load_or_create_key()?;
    let credentials = Credentials::new(invitation, &peer_key);
    let revocations = credentials.get_revocations().clone();
    let options = TransportOptions {
        upload_bytes_per_second: arguments.get_limits().upload_bytes_per_second,
        download_bytes_per_second: arguments.get_limits().download_bytes_per_second,
        max_connection_count: arguments.get_limits().connection_count,
        dials_per_second: arguments.get_limits().dials_per_second,
        advertised_address: arguments.get_advertised_address(),
        is_port_mapping_enabled: !arguments.no_port_mapping,
        is_quic_enabled: !arguments.get_listen_address().ip().is_loopback(),
        silence_timeout: arguments.get_failure_timeout().max(MIN_SILENCE_TIMEOUT),
        ..TransportOptions::default()
    };
    let listen_address = arguments.get_listen_address();
    let name = arguments.advertise.as_ref().map(|named| named.name.clone());
    let switch = Arc::new(TransportSwitch::new(Box::new(move || {
        let (binding, name) = (
            SocketTransport::bind(listen_address, credentials.clone(), options.clone()),
            name.clone(),
        );
        Box::pin(async move {
            let transport = Arc::new(binding.await?);
            if let Some(name) = name {
                let weak_transport = Arc::downgrade(&transport);
                tokio::spawn(join::watch_advertised_name(weak_transport, name, join::look_up_name));
            }
            Ok(transport)
        })
    })));
    let transport = switch.open_transport().await?;
    let listen_address = transport.get_local_address();
    // Only a peer with a monthly limit pays for the switch's lock in each call.
    let transport: Arc<dyn dorado_net::Transport> =
        if arguments.get_limits().monthly_bytes.is_some() { switch.clone() } else { transport };
    let address = arguments.get_advertised_address().unwrap_or(listen_address);
    let contact = Contact { id: peer_key.get_peer_id(), address };

    // Peers often share one list of join addresses, which then names each of them.
    join_addresses.retain(|join_address| ![address, listen_address].contains(join_address));
    let mut config = NodeConfig::new(contact, invitation.get_root_public_key());
    config.join_addresses = join_addresses;
    config.revocations = revocations;
    arguments.apply_to_config(&mut config);

    data_directory.raise_format_version()?;
    let store_path = data_directory.get_store_path();
    let file_system = Arc::new(DirectoryFileSystem::open(&store_path)?);
    let position_file = position_file::open_position_file(&store_path).unwrap_or_else(|error| {
        tracing::warn!("{error:#}; only other peers can detect a rollback of the data directory");
        None
    });
    let environment = Environment {
        runtime: Arc::new(TokioRuntime::from_current().with_cpu_times()),
        transport,
        file_system,
        position_record: position_file.map(|file| Arc::new(file) as _),
    };
    data_directory.spawn_scrub(config.scrub_interval)?;
    let node = Node::start(config, environment)
        .with_context(|| format!("cannot open the store in {}", store_path.display()))?;
    Ok((node, address, switch))
}

/// Makes a panic end the process, in every build profile. A package from `cargo package` lacks the
/// workspace's `panic = "abort"`, and the runtime would continue without the task that panicked.
fn abort_on_panic() {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        report_panic(information);
        std::process::abort();
    }));
}

/// Returns true if the cause of `error` is a full disk or an exceeded disk quota.
fn is_disk_full(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref::<io::Error>().map(io::Error::kind);
    matches!(kind, Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

/// Logs to standard error, filtered by `DORADO_LOG`.
fn start_logging() -> anyhow::Result<()> {
    let directives = env::var("DORADO_LOG").ok().filter(|directives| !directives.is_empty());
    let directives = directives.as_deref().unwrap_or("info");
    let filter: Targets =
        directives.parse().with_context(|| format!("invalid DORADO_LOG {directives:?}"))?;
    // Reporting a failed write to standard error would panic, as when its pipe is closed.
    let format =
        tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    tracing_subscriber::registry()
        .with(format)
        .with(log_limit::WarningLimit::new())
        .with(filter)
        .init();
    Ok(())
}
