//! The flags of `dorado node`. Each is also a key of the configuration file.

use std::{
    error::Error,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6, ToSocketAddrs},
    num::{NonZeroU64, NonZeroUsize},
    path::PathBuf,
    time::Duration,
};

use clap::{Parser, builder::RangedU64ValueParser};
use dorado_core::{hotspot::HotspotPolicy, quorum::SLOT_COUNT};
use dorado_node::{DEFAULT_FAILURE_TIMEOUT, NodeConfig, RepairOrder};

use super::{
    admission::InvitationArguments,
    configuration::ConfigurationArguments,
    limits::{LimitArguments, Limits, Profile},
};
use crate::{create_usage_error, files, network::NetworkArgument, units};

const DEFAULT_PORT: u16 = 7400;
/// The part of `--storage-limit` that is set aside for the files outside the store.
const RESERVED_STORAGE_BYTES: u64 = 64 << 10;
/// One byte in this many is set aside for the file system's directory and extent blocks.
const FILE_SYSTEM_OVERHEAD_DIVISOR: u64 = 1024;
/// Acknowledgements and credit cost about 1/32 of a download, and may use half of the upload limit.
const MAX_DOWNLOAD_RATIO: u64 = 16;

/// A `HOST:PORT`, and its addresses at the start, in the resolver's order.
#[derive(Clone)]
pub struct NamedAddress {
    pub name: String,
    addresses: Vec<SocketAddr>,
}

/// Run one peer in the foreground
#[derive(Parser)]
#[command(name = "dorado node")]
pub struct NodeArguments {
    #[command(flatten)]
    pub configuration: ConfigurationArguments,
    /// Directory of this peer's key and store [default: peer/ in the default data directory]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Address on which other peers connect [default: 0.0.0.0:7400 if an address to join is not on
    /// loopback, otherwise 127.0.0.1:7400]
    #[arg(long, value_name = "ADDR", value_parser = resolve_address)]
    listen: Option<SocketAddr>,
    /// Address of the HTTP API
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7401", value_parser = resolve_address)]
    pub api: SocketAddr,
    /// Public DNS name under which clients reach the API. May be repeated
    #[arg(long, value_name = "NAME")]
    pub api_host: Vec<String>,
    /// Serve the API over TLS with this certificate chain, in PEM. Only this machine may then use
    /// plain HTTP
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,
    /// The private key of --tls-certificate, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,
    /// Let web pages of this origin, such as https://example.org, use the API with a token. May be
    /// repeated
    #[arg(long, value_name = "ORIGIN", value_parser = dorado_http::parse_origin)]
    pub cors_origin: Vec<String>,
    /// Address on which stations upload, in the Weather Underground or Ecowitt protocol
    #[arg(long, value_name = "ADDR", value_parser = resolve_address)]
    pub uploads: Option<SocketAddr>,
    /// Address that other peers dial, if it is not --listen. If --listen is a wildcard, the peer finds
    /// its own address or a relay by default
    #[arg(long, value_name = "ADDR", value_parser = resolve_named_address)]
    pub advertise: Option<NamedAddress>,
    /// Never ask the router to forward a port, by UPnP, PCP or NAT-PMP
    #[arg(long)]
    pub no_port_mapping: bool,
    /// Peer-to-peer address of a running peer. May be repeated
    #[arg(long, value_name = "ADDR")]
    join: Vec<String>,
    /// File of further addresses to join, one on each line
    #[arg(long, value_name = "PATH")]
    join_file: Option<PathBuf>,
    #[command(flatten)]
    pub network: NetworkArgument,
    #[command(flatten)]
    pub invitation: InvitationArguments,
    #[command(flatten)]
    limits: LimitArguments,
    /// Value bytes at which a range splits [default: 64MB]
    #[arg(long, value_name = "SIZE", value_parser = units::parse_size)]
    range_size: Option<u64>,
    /// Entries at which a range splits [default: 32768]
    #[arg(long, value_name = "N")]
    range_entries: Option<NonZeroU64>,
    /// Failure domain. Peers of one zone share as few fragments of a value as possible
    /// [default: a prefix of this peer's address]
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// Unit of failure detection. A range's only failed holder is replaced after 0 to 100 times it,
    /// depending on how soon peers have returned [default: 3s]
    #[arg(long, value_name = "DURATION", value_parser = units::parse_timeout)]
    failure_timeout: Option<Duration>,
    /// Time between two passes that verify every checksum in the store [default: 6h]
    #[arg(long, value_name = "DURATION", value_parser = units::parse_interval)]
    scrub_interval: Option<Duration>,
    /// Order in which lost fragments are rebuilt; first-come is only a benchmark baseline
    #[arg(long, value_name = "ORDER", default_value = "risk", value_parser = ["risk", "first-come"])]
    repair_order: String,
    /// Maximum number of peers in the routing table [default: 1024]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(2 * SLOT_COUNT as u64..=1 << 20))]
    routing_table_size: Option<usize>,
    /// Size of a cache that keeps every value that this peer reads [default: 8MiB, for popular stations only]
    #[arg(long, value_name = "SIZE", value_parser = units::parse_size)]
    read_cache: Option<u64>,
    /// Memory of the process, apart from --read-cache. Requests beyond it are refused
    #[arg(long, value_name = "SIZE", default_value = "256MB", value_parser = parse_memory_limit)]
    pub memory_limit: usize,
    /// Worker threads
    #[arg(long, value_name = "N", default_value = "1")]
    pub threads: NonZeroUsize,
}

fn parse_memory_limit(text: &str) -> Result<usize, String> {
    /// The largest batch and the largest value would not fit in less.
    const MIN_BYTES: u64 = 128_000_000;
    match units::parse_size(text)? {
        ..MIN_BYTES => Err("a peer needs at least 128MB".into()),
        byte_count => Ok(byte_count.try_into().unwrap_or(usize::MAX)),
    }
}

impl NodeArguments {
    /// Returns `--listen` or its default.
    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen.unwrap_or((Ipv4Addr::LOCALHOST, DEFAULT_PORT).into())
    }

    /// Makes every interface the default of `--listen` if one of `join_names` is on another machine,
    /// whose peers could not reach loopback. It does not depend on DNS, which may not work yet.
    pub fn choose_listen_address(&mut self, join_names: &[String]) {
        let is_loopback = |name: &String| match name.parse::<SocketAddr>() {
            Ok(address) => address.ip().is_loopback(),
            Err(_) => name.starts_with("localhost:"),
        };
        if !join_names.iter().all(is_loopback) {
            let is_ipv6 = join_names.iter().all(|name| name.parse::<SocketAddrV6>().is_ok());
            let ip: IpAddr =
                if is_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
            self.listen.get_or_insert((ip, DEFAULT_PORT).into());
        }
    }

    /// Returns the address that `--advertise` had at the start. It prefers the address family of
    /// `--listen`, because the listener may not serve the other.
    pub fn get_advertised_address(&self) -> Option<SocketAddr> {
        let is_ipv4 = self.get_listen_address().is_ipv4();
        let addresses = self.advertise.as_ref()?.addresses.iter().copied();
        addresses.min_by_key(|address| address.is_ipv4() != is_ipv4)
    }

    fn is_loopback_only(&self) -> bool {
        let addresses = [Some(self.get_listen_address()), self.get_advertised_address()];
        addresses.iter().flatten().all(|address| address.ip().is_loopback())
    }

    /// Returns the profile that selects the defaults of the limits.
    pub fn get_profile(&self) -> Profile {
        self.limits.get_profile(self.is_loopback_only())
    }

    /// Returns the limits of the flags, or else of the profile. Beyond loopback, the download limit
    /// is at most the rate that the upload limit can acknowledge. A small monthly limit also bounds it.
    pub fn get_limits(&self) -> Limits {
        let mut limits = self.limits.resolve_limits(self.get_profile());
        if let Some(upload) = limits.upload_bytes_per_second.filter(|_| !self.is_loopback_only()) {
            let download = limits.download_bytes_per_second.get_or_insert(u64::MAX);
            *download = upload.saturating_mul(MAX_DOWNLOAD_RATIO).min(*download);
        }
        if let Some(max_rate) =
            limits.monthly_bytes.and_then(super::monthly_limit::compute_max_download_rate)
        {
            let download = limits.download_bytes_per_second.get_or_insert(max_rate);
            *download = max_rate.min(*download);
        }
        limits
    }

    pub fn get_failure_timeout(&self) -> Duration {
        self.failure_timeout.unwrap_or(DEFAULT_FAILURE_TIMEOUT)
    }

    /// Fails with a usage error if other peers could not dial the advertised address.
    pub fn check_advertised_address(&self) -> anyhow::Result<()> {
        if let Some(address) = self.get_advertised_address()
            && (address.ip().is_unspecified() || address.port() == 0)
        {
            return Err(create_usage_error(format_args!(
                "other peers cannot dial {address}: set --advertise to this machine's host and port"
            )));
        }
        Ok(())
    }

    /// Returns true if this peer is to join an existing network.
    pub fn has_join_flag(&self) -> bool {
        !self.join.is_empty() || self.join_file.is_some()
    }

    /// Returns every `HOST:PORT` of `--join` and `--join-file`.
    pub fn list_join_names(&self) -> anyhow::Result<Vec<String>> {
        let file_text = match &self.join_file {
            Some(path) => files::parse_file(path, |text| anyhow::Ok(text.to_owned()))?,
            None => String::new(),
        };
        let lines = file_text.lines().map(str::trim);
        let lines = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
        Ok(self.join.iter().cloned().chain(lines.map(str::to_owned)).collect())
    }

    /// Replaces the defaults in `config` for which a flag was given.
    pub fn apply_to_config(&self, config: &mut NodeConfig) {
        config.zone = self.zone.clone().unwrap_or_default();
        config.range_size_bytes = self.range_size.unwrap_or(config.range_size_bytes);
        config.range_entry_limit = self.range_entries.map_or(config.range_entry_limit, u64::from);
        config.read_cache_bytes =
            self.read_cache.map(|bytes| bytes.try_into().unwrap_or(usize::MAX));
        config.failure_timeout = self.get_failure_timeout();
        if self.repair_order == "first-come" {
            config.repair_order = RepairOrder::FirstCome;
        }
        config.upload_bytes_per_second = self.get_limits().upload_bytes_per_second;
        config.download_bytes_per_second = self.get_limits().download_bytes_per_second;
        config.memory_limit_bytes = self.memory_limit;
        config.hotspot_policy = HotspotPolicy::for_limits(
            config.upload_bytes_per_second,
            config.download_bytes_per_second,
        );
        config.scrub_interval = self.scrub_interval.unwrap_or(config.scrub_interval);
        config.routing_table_size = self.routing_table_size.unwrap_or(config.routing_table_size);
        config.store.storage_limit_bytes = self
            .get_limits()
            .storage_bytes
            .map(|limit| limit - RESERVED_STORAGE_BYTES - limit / FILE_SYSTEM_OVERHEAD_DIVISOR)
            .map(|limit| limit - self.compute_spool_bytes());
    }

    /// Returns the limit of the upload spool, which is a part of `--storage-limit`.
    pub fn compute_spool_bytes(&self) -> u64 {
        const MAX_SPOOL_BYTES: u64 = 192 << 20;
        const SPOOL_STORAGE_DIVISOR: u64 = 20;
        let limit = self.get_limits().storage_bytes.unwrap_or(u64::MAX);
        self.uploads.map_or(0, |_| MAX_SPOOL_BYTES.min(limit / SPOOL_STORAGE_DIVISOR))
    }
}

/// Returns the first address of `HOST:PORT`.
fn resolve_address(text: &str) -> io::Result<SocketAddr> {
    Ok(resolve_named_address(text)?.addresses[0])
}

/// Fails unless `HOST:PORT` has at least one address.
fn resolve_named_address(text: &str) -> io::Result<NamedAddress> {
    let addresses = text.to_socket_addrs().map_err(|error| match error.kind() {
        kind @ io::ErrorKind::InvalidInput => {
            io::Error::new(kind, format!("expected HOST:PORT: {error}"))
        }
        _ => io::Error::other(format!("cannot resolve the host: {error}")),
    })?;
    let addresses = Vec::from_iter(addresses);
    if addresses.is_empty() {
        return Err(io::Error::other("the host has no address"));
    }
    Ok(NamedAddress { name: text.to_owned(), addresses })
}

/// Returns true if the cause of `error` is a host name that did not resolve. A later start may succeed.
pub fn is_lookup_failure(error: &clap::Error) -> bool {
    let cause = error.source().and_then(|cause| cause.downcast_ref::<io::Error>());
    cause.is_some_and(|cause| cause.kind() == io::ErrorKind::Other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advertised_address_has_the_family_of_the_listener() {
        for (listen_address, answer, expected_address) in [
            ("0.0.0.0:7400", "[2001:db8::2]:7400 192.0.2.2:7400 192.0.2.3:7400", "192.0.2.2:7400"),
            ("[::]:7400", "192.0.2.2:7400 [2001:db8::2]:7400", "[2001:db8::2]:7400"),
            ("[::]:7400", "192.0.2.2:7400", "192.0.2.2:7400"),
        ] {
            let mut arguments = NodeArguments::parse_from(["node", "--listen", listen_address]);
            let addresses = answer.split(' ').map(|text| text.parse().unwrap()).collect();
            arguments.advertise = Some(NamedAddress { name: "example.org:7400".into(), addresses });
            let address = arguments.get_advertised_address().unwrap();
            assert_eq!(address.to_string(), expected_address);
        }
    }

    #[test]
    fn small_monthly_limit_bounds_the_download_limit() {
        for (flags, expected_rate) in [
            ("--monthly-limit 40MB", Some(12_000_000)),
            ("--monthly-limit 40MB --download-limit 10Gbit", Some(12_000_000)),
            ("--monthly-limit 40MB --download-limit 8Mbit", Some(1_000_000)),
            ("--monthly-limit 200GB", None),
        ] {
            let command = format!("node --listen 127.0.0.1:7400 {flags}");
            let limits = NodeArguments::parse_from(command.split(' ')).get_limits();
            assert_eq!(limits.download_bytes_per_second, expected_rate, "{flags}");
        }
    }

    #[test]
    fn download_limit_is_at_most_what_the_upload_limit_can_acknowledge() {
        for (flags, expected_kbit) in [
            ("--listen 0.0.0.0:7400 --upload-limit 256kbit", Some(4096)),
            ("--listen 0.0.0.0:7400 --upload-limit 256kbit --download-limit unlimited", Some(4096)),
            ("--listen 0.0.0.0:7400 --upload-limit 256kbit --download-limit 1Mbit", Some(1000)),
            ("--listen 127.0.0.1:7400 --upload-limit 256kbit", None),
        ] {
            let limits = NodeArguments::parse_from(format!("node {flags}").split(' ')).get_limits();
            let kbit = limits.download_bytes_per_second.map(|rate| rate / 125);
            assert_eq!(kbit, expected_kbit, "{flags}");
        }
    }
}
