//! The limits on the disk space, the bandwidth and the connections of a peer, and their defaults.

use std::fmt;

use bytesize::ByteSize;
use clap::{Args, ValueEnum, builder::RangedU64ValueParser, value_parser};

use crate::units;

/// The rates are those that `docs/results.md` assumes. Lower ones slow repair, and lose far more
/// ranges in a storm; see `journal/home-limits.md`.
const HOME_LIMITS: Limits = Limits {
    storage_bytes: Some(10_000_000_000),
    upload_bytes_per_second: Some(20_000_000 / 8),
    download_bytes_per_second: Some(100_000_000 / 8),
    monthly_bytes: None,
    connection_count: 640,
    dials_per_second: 50,
};
const DEDICATED_LIMITS: Limits = Limits {
    storage_bytes: None,
    upload_bytes_per_second: None,
    download_bytes_per_second: None,
    monthly_bytes: None,
    connection_count: 2048,
    dials_per_second: 500,
};

/// Smaller values are numbers whose unit was omitted: no peer works with them.
const MIN_STORAGE_BYTES: u64 = 1_000_000;
const MIN_MONTHLY_BYTES: u64 = 1_000_000;
const MIN_BYTES_PER_SECOND: u64 = 10_000;

/// Selects the defaults of the limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Profile {
    /// 10GB of disk, 20Mbit up, 100Mbit down and 50 dials per second
    Home,
    /// No limit on disk or bandwidth, and 500 dials per second
    Dedicated,
}

/// The flags that limit a peer's resources.
#[derive(Args)]
pub struct LimitArguments {
    /// Defaults of the limits [default: home, or dedicated for a peer that is only on loopback]
    #[arg(long, value_name = "PROFILE")]
    profile: Option<Profile>,
    /// Cap on the bytes sent to other peers per second, such as 20Mbit, or unlimited
    #[arg(long, value_name = "RATE", value_parser = parse_rate_limit)]
    upload_limit: Option<Limit>,
    /// Cap on the bytes received from other peers per second, such as 100Mbit, or unlimited
    #[arg(long, value_name = "RATE", value_parser = parse_rate_limit)]
    download_limit: Option<Limit>,
    /// Cap on the bytes to and from other peers in a calendar month, such as 200GB [default: unlimited]
    #[arg(long, value_name = "SIZE", value_parser = parse_monthly_limit)]
    monthly_limit: Option<Limit>,
    /// Cap on the size of the data directory, such as 2GB, or unlimited
    #[arg(long, value_name = "SIZE", value_parser = parse_storage_limit)]
    storage_limit: Option<Limit>,
    /// Cap on the connections to other peers, with those in a handshake
    #[arg(long, value_name = "N")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(32..=1 << 20))]
    max_connections: Option<usize>,
    /// Cap on the connections that this peer starts per second, on average
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    dial_rate: Option<u32>,
}

/// The value of a limit flag. `None` is `unlimited`.
#[derive(Clone, Copy)]
struct Limit(Option<u64>);

/// The limits in effect. `None` is unlimited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub storage_bytes: Option<u64>,
    pub upload_bytes_per_second: Option<u64>,
    pub download_bytes_per_second: Option<u64>,
    pub monthly_bytes: Option<u64>,
    pub connection_count: usize,
    pub dials_per_second: u32,
}

impl LimitArguments {
    /// Returns `--profile` or its default. A peer on loopback uses no home's link.
    pub fn get_profile(&self, is_loopback_only: bool) -> Profile {
        self.profile.unwrap_or(if is_loopback_only { Profile::Dedicated } else { Profile::Home })
    }

    /// Returns the limits of `profile`, except where a flag was given.
    pub fn resolve_limits(&self, profile: Profile) -> Limits {
        let defaults = if profile == Profile::Home { HOME_LIMITS } else { DEDICATED_LIMITS };
        let select = |flag: Option<Limit>, default| flag.map_or(default, |limit| limit.0);
        Limits {
            storage_bytes: select(self.storage_limit, defaults.storage_bytes),
            upload_bytes_per_second: select(self.upload_limit, defaults.upload_bytes_per_second),
            download_bytes_per_second: select(
                self.download_limit,
                defaults.download_bytes_per_second,
            ),
            monthly_bytes: select(self.monthly_limit, defaults.monthly_bytes),
            connection_count: self.max_connections.unwrap_or(defaults.connection_count),
            dials_per_second: self.dial_rate.unwrap_or(defaults.dials_per_second),
        }
    }
}

impl Limits {
    /// Returns the file descriptors for other peers, the store and the runtime.
    pub fn count_required_descriptors(&self) -> usize {
        const OTHER_DESCRIPTOR_COUNT: usize = 128;
        self.connection_count + OTHER_DESCRIPTOR_COUNT
    }
}

impl fmt::Display for Limits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_rate = |rate: u64| format!("{} Mbit/s", rate as f64 / 125_000.0);
        let [storage, upload, download] = [
            self.storage_bytes.map(|bytes| ByteSize(bytes).display().si().to_string()),
            self.upload_bytes_per_second.map(format_rate),
            self.download_bytes_per_second.map(format_rate),
        ]
        .map(|text| text.unwrap_or_else(|| "unlimited".to_owned()));
        write!(formatter, "storage {storage}, upload {upload}, download {download}")
    }
}

fn parse_storage_limit(text: &str) -> Result<Limit, String> {
    parse_limit(text, units::parse_size, MIN_STORAGE_BYTES, "1MB, with a unit as in 10GB")
}

fn parse_monthly_limit(text: &str) -> Result<Limit, String> {
    parse_limit(text, units::parse_size, MIN_MONTHLY_BYTES, "1MB, with a unit as in 200GB")
}

fn parse_rate_limit(text: &str) -> Result<Limit, String> {
    parse_limit(text, units::parse_rate, MIN_BYTES_PER_SECOND, "80kbit, with a unit as in 20Mbit")
}

fn parse_limit(
    text: &str,
    parse_quantity: fn(&str) -> Result<u64, String>,
    minimum: u64,
    minimum_description: &str,
) -> Result<Limit, String> {
    if text.trim().eq_ignore_ascii_case("unlimited") {
        return Ok(Limit(None));
    }
    match parse_quantity(text).map_err(|message| format!("{message}, or \"unlimited\""))? {
        quantity if quantity < minimum => Err(format!("expected at least {minimum_description}")),
        quantity => Ok(Limit(Some(quantity))),
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::node::NodeArguments;

    fn resolve_flags(flags: &str) -> Limits {
        NodeArguments::parse_from(format!("node {flags}").split_whitespace()).get_limits()
    }

    #[test]
    fn only_a_peer_beyond_loopback_has_limits_by_default() {
        assert_eq!(resolve_flags("--listen 127.0.0.1:7400"), DEDICATED_LIMITS);
        assert_eq!(resolve_flags("--listen 0.0.0.0:7400"), HOME_LIMITS);
        assert_eq!(
            resolve_flags("--listen 127.0.0.1:7400 --advertise 192.0.2.1:7400"),
            HOME_LIMITS
        );
        assert_eq!(resolve_flags("--listen 127.0.0.1:7400 --profile home"), HOME_LIMITS);
        assert_eq!(resolve_flags("--listen 0.0.0.0:7400 --profile dedicated"), DEDICATED_LIMITS);
    }

    #[test]
    fn a_peer_that_joins_another_machine_listens_on_every_interface_with_limits() {
        for (flags, join_name, expected_address, expected_limits) in [
            ("", "127.0.0.1:9000", "127.0.0.1:7400", DEDICATED_LIMITS),
            ("", "localhost:9000", "127.0.0.1:7400", DEDICATED_LIMITS),
            ("", "192.0.2.1:7400", "0.0.0.0:7400", HOME_LIMITS),
            ("", "[2001:db8::1]:7400", "[::]:7400", HOME_LIMITS),
            ("", "first.example.org:7400", "0.0.0.0:7400", HOME_LIMITS),
            ("--listen 192.0.2.2:9000", "192.0.2.1:7400", "192.0.2.2:9000", HOME_LIMITS),
        ] {
            let mut arguments =
                NodeArguments::parse_from(format!("node {flags}").split_whitespace());
            arguments.choose_listen_address(&[join_name.to_owned()]);
            assert_eq!(arguments.get_listen_address().to_string(), expected_address);
            assert_eq!(arguments.get_limits(), expected_limits);
        }
    }

    #[test]
    fn a_flag_replaces_only_its_own_default() {
        let limits = resolve_flags("--profile home --upload-limit unlimited --storage-limit 2GB");
        assert_eq!(limits.to_string(), "storage 2.0 GB, upload unlimited, download 100 Mbit/s");
    }
}
