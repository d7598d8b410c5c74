//! `dorado network retention`.

use std::time::Duration;

use anyhow::{Context, ensure};
use dorado_client::{Client, RangeState, ScanParameters, Station, Timestamp};
use dorado_core::{
    quorum::SLOT_COUNT,
    retention::RetentionPolicy,
    station_limits::{StationLimits, WriteRate},
};
use dorado_readings::split_reading_key;
use dorado_tables::export::escape_for_terminal;

use super::{OnlineNetwork, policy_change::PolicyChange};
use crate::{
    client::Target,
    create_usage_error,
    terminal::{check_input_is_terminal, read_answer},
};

const DAY_S: u64 = 24 * 60 * 60;
const MAX_SURVEY_COUNT: usize = 8;
const SURVEY_PAUSE: Duration = Duration::from_secs(1);

/// The subcommands of `dorado network retention`.
#[derive(clap::Subcommand)]
pub enum RetentionCommand {
    /// Print the policy
    Show(Target),
    /// Change the period of all stations or of some, after a list of what would be deleted
    Set(SetArguments),
}

/// The arguments of `dorado network retention set`.
#[derive(clap::Args)]
pub struct SetArguments {
    /// How long readings are kept, such as 400d, or `forever`. With --station, `default` removes its own period
    #[arg(value_parser = parse_period)]
    period: Period,
    /// Set the period of only this station. Repeat it for several
    #[arg(long = "station", value_name = "STATION")]
    stations: Vec<String>,
    /// Only list what would be deleted
    #[arg(long)]
    dry_run: bool,
    /// Do not ask for confirmation
    #[arg(long, conflicts_with = "dry_run")]
    yes: bool,
    #[command(flatten)]
    network: OnlineNetwork,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Period {
    Default,
    /// `None` is for ever.
    Seconds(Option<u64>),
}

fn parse_period(text: &str) -> Result<Period, String> {
    match text {
        "default" => Ok(Period::Default),
        "forever" => Ok(Period::Seconds(None)),
        // As minutes, what was meant as months would delete nearly everything.
        _ if text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "m") => {
            Err("`m` is ambiguous: write min or months".into())
        }
        _ => dorado_core::duration::parse_duration(text)
            .map(|period| Period::Seconds(Some(period.as_secs())))
            .map_err(|_| "expected a duration such as 400d, `forever` or `default`".into()),
    }
}

fn format_period(period_s: Option<u64>) -> String {
    match period_s {
        None => "forever".into(),
        Some(seconds) if seconds < DAY_S => {
            format!("{:#}", jiff::SignedDuration::from_secs(seconds as i64))
        }
        Some(seconds) => {
            format!("{} days", (seconds as f64 / DAY_S as f64 * 100.0).round() / 100.0)
        }
    }
}

/// Returns a line for each period.
pub(super) fn format_periods(policy: &RetentionPolicy) -> Vec<String> {
    let station_lines = policy.station_periods_s.iter().map(|(station, period_s)| {
        format!("Keep station {}: {}", escape_for_terminal(station), format_period(*period_s))
    });
    let qualifier = if policy.station_periods_s.is_empty() { "" } else { " other" };
    let default_period = format_period(policy.default_period_s);
    station_lines.chain([format!("Keep all{qualifier} stations: {default_period}")]).collect()
}

fn print_policy(policy: &RetentionPolicy) {
    println!("{}", format_periods(policy).join("\n"));
}

pub(super) async fn fetch_policy(client: &Client) -> anyhow::Result<RetentionPolicy> {
    let dorado_client::RetentionPolicy {
        serial,
        default_period_s,
        station_periods_s,
        disables_spares,
        default_station_rate,
        suspended_stations,
    } = client.get_retention_policy().await?;
    let default_rate = default_station_rate
        .map(|rate| WriteRate { byte_count: rate.byte_count, period_s: rate.period_s });
    let station_limits = StationLimits { default_rate, suspended_stations };
    Ok(RetentionPolicy {
        serial,
        default_period_s,
        station_periods_s,
        disables_spares,
        station_limits,
    })
}

/// Returns false if `station` has no reading. The list of stations gives no time for such a prefix,
/// but also for one whose keys are unreadable, or whose readings follow many other keys.
async fn may_have_readings(client: &Client, station: &str) -> anyhow::Result<bool> {
    // A time starts with a digit, and `:` follows the digits.
    let (start, end) = (Some(format!("{station}/0")), Some(format!("{station}/:")));
    let parameters = ScanParameters { start, end, keys_only: true, ..ScanParameters::default() };
    let mut scan = client.scan(&parameters).await?;
    while let Some(record) = scan.read_record().await? {
        if split_reading_key(&record.key).is_some() {
            return Ok(true);
        }
    }
    Ok(!scan.finish().await?.complete)
}

/// Prints each station that has a reading older than its period, and their number.
async fn print_deletions(client: &Client, policy: &RetentionPolicy) -> anyhow::Result<()> {
    let now = Timestamp::now();
    let (mut next_key, mut is_complete) = (Some(String::new()), true);
    let mut unknown_stations = policy.station_periods_s.clone();
    let (mut station_count, mut affected_count) = (0, 0);
    while let Some(start) = next_key {
        let page = client.list_stations(&start).await?;
        for Station { station, first_time, last_time, .. } in &page.stations {
            // On an incomplete page, each further scan could take a timeout.
            let has_no_times = first_time.is_none() && last_time.is_none();
            if has_no_times && page.complete && !may_have_readings(client, station).await? {
                continue;
            }
            station_count += 1;
            unknown_stations.remove(station);
            let get_cutoff = |period_s| {
                Timestamp::from_second(now.as_second().checked_sub_unsigned(period_s)?).ok()
            };
            let Some(cutoff) = policy.get_period_s(station).and_then(get_cutoff) else { continue };
            let [first, last] = [first_time, last_time]
                .map(|time| time.as_ref().and_then(|time| time.parse::<Timestamp>().ok()));
            let extent = match (first, last) {
                (Some(first), _) if first >= cutoff => continue,
                (_, Some(last)) if last < cutoff => format!("ALL readings, the last of {last}"),
                (Some(first), _) => format!("the readings from {first} to {cutoff}"),
                (None, _) => format!("any readings before {cutoff}"),
            };
            affected_count += 1;
            println!("Station {} loses {extent}.", escape_for_terminal(station));
        }
        is_complete &= page.complete;
        next_key = page.next_key;
    }
    println!("{affected_count} of {station_count} stations lose readings now.");
    if !is_complete {
        eprintln!("warning: some keys could not be read, so further stations may lose readings");
    }
    for station in unknown_stations.keys() {
        eprintln!("warning: found no readings of station {station:?}; check its name");
    }
    Ok(())
}

/// Fails unless the peer reaches most holders of most ranges. Only one side of a partition can, and its policy is
/// the one by which readings expire. Another side's periods may have been replaced.
async fn require_majority(client: &Client, counts_restorable: bool) -> anyhow::Result<()> {
    // Busy holders can miss one survey.
    for _ in 1..MAX_SURVEY_COUNT {
        if survey_majority(client, counts_restorable).await.is_ok() {
            return Ok(());
        }
        tokio::time::sleep(SURVEY_PAUSE).await;
    }
    survey_majority(client, counts_restorable).await
}

async fn survey_majority(client: &Client, counts_restorable: bool) -> anyhow::Result<()> {
    let (mut range_count, mut reached_count, mut is_known) = (0, 0, true);
    let mut next_key = Some(String::new());
    while let Some(start) = next_key {
        let page = client.list_ranges(&start, None).await?;
        let is_reached = |range: &&RangeState| {
            2 * range.voter_count > SLOT_COUNT || counts_restorable && range.restorable
        };
        range_count += page.ranges.len();
        reached_count += page.ranges.iter().filter(is_reached).count();
        is_known &= page.unknown.is_empty();
        next_key = page.next_key;
    }
    ensure!(is_known, "some keys have no known range; see `dorado doctor`");
    ensure!(
        2 * reached_count > range_count,
        "most holders answer for only {reached_count} of {range_count} ranges"
    );
    Ok(())
}

/// Returns true if a command for `stations`, or else for the default, has named every finite period of `policy`.
fn names_all_finite_periods(policy: &RetentionPolicy, period: Period, stations: &[String]) -> bool {
    let is_named = |name: &String| period != Period::Default && stations.contains(name);
    (stations.is_empty() || policy.default_period_s.is_none())
        && (policy.station_periods_s.iter())
            .all(|(name, period_s)| period_s.is_none() || is_named(name))
}

async fn set_policy(arguments: SetArguments) -> anyhow::Result<()> {
    let SetArguments { period, stations, dry_run, yes, network } = arguments;
    let (directory, client) = (network.resolve_directory()?, network.connect_to_peer().await?);
    let mut change = PolicyChange::start(&directory, &client).await?;
    let blocks_restore = change.has_unconfirmed_shorter_period();
    let policy = &mut change.policy;
    match period {
        Period::Default if stations.is_empty() => {
            return Err(create_usage_error(format_args!("`default` requires --station")));
        }
        Period::Default => policy.station_periods_s.retain(|name, _| !stations.contains(name)),
        Period::Seconds(period_s) if stations.is_empty() => policy.default_period_s = period_s,
        Period::Seconds(period_s) => {
            policy.station_periods_s.extend(stations.iter().map(|name| (name.clone(), period_s)));
        }
    }
    policy.validate().map_err(|reason| create_usage_error(format_args!("{reason}")))?;
    let (mut majority, mut is_unconfirmed) = (Ok(()), false);
    if policy.station_periods_s.values().chain([&policy.default_period_s]).any(Option::is_some) {
        // Former holders are restorable too, so they count only if `accept-restore` requires this command.
        let counts_restorable =
            blocks_restore && names_all_finite_periods(policy, period, &stations);
        majority = require_majority(&client, counts_restorable).await;
        is_unconfirmed = counts_restorable && survey_majority(&client, false).await.is_err();
    }
    // Only a policy without a finite period is certain to shorten none.
    if majority.is_err() && period == Period::Seconds(None) && stations.is_empty() {
        eprintln!(
            "warning: peer {} does not reach most of the network, so the stations' own periods may \
             be outdated, and also become forever. Set them again after the outage: {}",
            client.get_address(),
            format_periods(policy).join("; ")
        );
        policy.station_periods_s.values_mut().for_each(|period_s| *period_s = None);
        (majority, is_unconfirmed) = (Ok(()), false);
    }
    print_policy(policy);
    print_deletions(&client, policy).await?;
    if dry_run {
        return Ok(());
    }
    majority.with_context(|| {
        format!(
            "nothing was changed, because the periods that this command does not name may be \
             outdated (`retention set forever` without --station stops all deletions): peer {} does \
             not reach most of the network",
            client.get_address()
        )
    })?;
    if is_unconfirmed {
        eprintln!(
            "warning: most ranges wait for `accept-restore`, which applies these periods to the \
             backups of all stations. If {} may lack a station's own period, set `forever` instead",
            directory.get_path().display()
        );
    }
    if !yes {
        check_input_is_terminal()?;
        let answer = read_answer("Expired readings cannot be restored. Type \"yes\" to sign:")?;
        ensure!(answer == "yes", "not confirmed; the policy is unchanged");
    }
    let is_first_policy = policy.serial == 0;
    match is_unconfirmed {
        true => change.publish_unconfirmed_periods().await?,
        false => change.publish_periods().await?,
    }
    if !is_first_policy {
        let advice = "a restore may bring expired readings back until the command is repeated";
        let unknown_count = (directory.record_cutoffs(&client).await)
            .with_context(|| format!("the policy applies, but {advice}"))?;
        if unknown_count > 0 {
            eprintln!("warning: {unknown_count} intervals could not be examined; {advice}");
        }
    }
    Ok(())
}

/// Runs `command`.
pub async fn run_retention_command(command: RetentionCommand) -> anyhow::Result<()> {
    match command {
        RetentionCommand::Show(target) => {
            print_policy(&fetch_policy(&target.connect().await?).await?)
        }
        RetentionCommand::Set(arguments) => set_policy(arguments).await?,
    }
    Ok(())
}
