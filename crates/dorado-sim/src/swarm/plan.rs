//! The parameters that a seed draws.
//!
//! Each seed enables a random subset of the faults and operations. A bug that needs three faults
//! to coincide is found much sooner when those three are the only ones.

use std::{sync::Arc, time::Duration};

use dorado_core::{hotspot::HotspotPolicy, traffic::REQUEST_BYTES};
use dorado_storage::StoreOptions;

use super::{faults::Fault, hot_workload::HOT_REQUEST_COUNT, workload::Operation};
use crate::{ClusterOptions, Fill, LinkOptions, Random, Slowness, SteadyLoad};

/// The least storage limit that the product accepts.
const FULL_NETWORK_LIMIT_BYTES: u64 = 1_000_000;
/// With a higher latency of their hosts, few peers are near enough to forward calls.
const MAX_NEARBY_LATENCY: Duration = Duration::from_millis(4);

/// A check of liveness that follows the rounds.
#[derive(Clone, Copy, Debug)]
pub(super) enum FinalCheck {
    RepairUnderLoad(SteadyLoad),
    LeaveUnderLoad(SteadyLoad),
    RepairWithoutSources,
    FullNetwork(Fill),
}

/// What happens to any number of holders.
#[derive(Clone, Copy, Debug)]
pub(super) enum ExcessLoss {
    Deaths,
    Damage,
    Restores,
}

/// Everything that distinguishes one seed from another, except the schedule.
#[derive(Clone, Debug)]
pub(super) struct Plan {
    pub(super) peer_count: usize,
    pub(super) failure_timeout: Duration,
    request_timeout: Duration,
    /// The maximum latency of one host. A round trip takes up to four times as long.
    pub(super) max_latency: Duration,
    max_disk_delay: Duration,
    max_clock_drift: f64,
    uplink_bytes_per_second: u64,
    range_size_bytes: u64,
    pub(super) range_entry_limit: u64,
    page_entry_limit: u32,
    routing_table_size: usize,
    store: StoreOptions,
    /// Each round is a period of faults followed by a recovery.
    pub(super) round_count: usize,
    pub(super) round_duration: Duration,
    /// How the last round exceeds the loss budget, if it does. It then checks only safety.
    pub(super) excess_loss: Option<ExcessLoss>,
    /// True if an operator then declares the lost ranges, after which writes must work again.
    pub(super) has_loss_declarations: bool,
    /// True if whole stations are written and deleted in turn, which causes purges and merges.
    pub(super) has_station_cycles: bool,
    /// Thresholds that the hot phases of a small cluster exceed, if the seed has such phases.
    pub(super) hotspot_policy: Option<HotspotPolicy>,
    /// The number of failure domains, or 0 if every peer is its own.
    zone_count: u8,
    /// The share of the peers that have room for spares.
    spare_keeper_share: f64,
    pub(super) mean_fault_gap: Duration,
    pub(super) max_fault_duration: Duration,
    pub(super) fault_weights: Vec<(Fault, usize)>,
    pub(super) skipped_faults: Vec<Fault>,
    pub(super) mean_burst_gap: Duration,
    pub(super) operation_weights: Vec<(Operation, usize)>,
    pub(super) contended_key_count: usize,
    pub(super) station_count: usize,
    pub(super) max_value_bytes: usize,
    /// The load that goes on while the cluster recovers from a round.
    pub(super) recovery_load: Option<SteadyLoad>,
    pub(super) final_check: Option<FinalCheck>,
    /// True if an operator signs retention policies, under which readings expire.
    pub(super) has_retention: bool,
    wall_clock_errors_s: Vec<i64>,
    /// The slowness of some machines during the rounds and in a phase after them, and their share.
    pub(super) slow_peers: Option<(Slowness, f64)>,
    /// The connections that each host keeps open. With it, nearby peers forward their calls.
    pub(super) connection_capacity: Option<usize>,
}

fn generate_weights<T: Copy>(
    random: &mut Random,
    items: &[T],
    enabled_share: f64,
) -> Vec<(T, usize)> {
    let enable_item = |&item| {
        random.generate_bool(enabled_share).then(|| (item, random.choose_item(&[1, 2, 4, 8])))
    };
    items.iter().filter_map(enable_item).collect()
}

fn generate_store_options(random: &mut Random) -> StoreOptions {
    let options = StoreOptions::for_simulation();
    let scale = random.choose_item(&[1, 1, 4, 16]);
    StoreOptions {
        memtable_bytes: options.memtable_bytes * scale,
        table_bytes: options.table_bytes * scale,
        log_file_bytes: options.log_file_bytes * scale,
        max_inline_bytes: random.choose_item(&[0, 16, 64, 1024]),
        ..options
    }
}

/// Draws a slow disk or a slow CPU. The slowest commit stays under the 2 failure timeouts of a hung disk.
fn generate_slowness(random: &mut Random, failure_timeout: Duration) -> Slowness {
    let mut slowness = Slowness::default();
    match random.generate_bool(0.5) {
        true => slowness.commit_latency = failure_timeout * random.choose_item(&[2, 6, 12]) / 10,
        false => slowness.poll_duration = failure_timeout / random.choose_item(&[100, 300, 1000]),
    }
    slowness
}

impl Plan {
    pub(super) fn generate(random: &mut Random, skipped_faults: &[Fault]) -> Plan {
        let failure_timeout = Duration::from_millis(random.choose_item(&[500, 1000, 3000]));
        let max_peer_count = random.choose_item(&[17, 20, 26, 40]);
        let round_count = random.choose_item(&[1, 1, 2, 2, 3]);
        let has_station_cycles = random.generate_bool(0.35);
        let hot_load =
            (u64::from(HOT_REQUEST_COUNT) * REQUEST_BYTES) as f64 / failure_timeout.as_secs_f64();
        let hotspot_policy = random.generate_bool(0.35).then(|| HotspotPolicy {
            min_batch_load: 0.0,
            min_load: hot_load / random.choose_item(&[2.0, 4.0]),
            max_load_ratio: random.choose_item(&[0.4, 0.7, 1.0]),
        });
        let has_merges = has_station_cycles || hotspot_policy.is_some();
        // A split, a purge and a merge in a row take about 30 failure timeouts.
        let timeout_count = random.generate_in(if has_merges { 50..=90 } else { 8..=30 });
        let round_duration = failure_timeout * timeout_count as u32 / round_count as u32;
        let entry_limits: &[u64] = if hotspot_policy.is_some() {
            &[24, 48, 128]
        } else if has_station_cycles {
            &[12, 16, 24]
        } else {
            &[8, 16, 32, 64, 32_768]
        };
        let enabled_fault_share = random.choose_item(&[0.1, 0.2, 0.4, 0.8]);
        let mut fault_weights = generate_weights(random, Fault::ALL, enabled_fault_share);
        fault_weights.push((random.choose_item(Fault::ALL), 2));
        if has_merges {
            use Fault::*;
            let purge_faults = [InterruptedDecision, SlowWriter, OldDiskAfterPurge, StaleSpare];
            fault_weights.push((random.choose_item(&purge_faults), 4));
        }
        let mut operation_weights = generate_weights(random, Operation::ALL, 0.7);
        operation_weights.extend([
            (Operation::Put, 1),
            (Operation::Get, 1),
            (Operation::Append, 1),
        ]);
        let mut plan = Plan {
            peer_count: random.generate_in(15..=max_peer_count),
            failure_timeout,
            request_timeout: failure_timeout * random.choose_item(&[1, 3, 3, 6]),
            max_latency: failure_timeout / random.choose_item(&[2000, 300, 100, 75]),
            max_disk_delay: failure_timeout / random.choose_item(&[1000, 100, 20]),
            max_clock_drift: random.choose_item(&[0.0, 0.0001, 0.1]),
            uplink_bytes_per_second: random.choose_item(&[500_000, 2_500_000, 125_000_000]),
            range_size_bytes: random.choose_item(&[16_000, 64_000, 64_000_000]),
            range_entry_limit: random.choose_item(entry_limits),
            page_entry_limit: random.choose_item(&[1, 2, 3, 7, 20, 8192]),
            routing_table_size: random.choose_item(&[16, 24, 32, 1024, 1024, 1024]),
            store: generate_store_options(random),
            round_count,
            round_duration,
            excess_loss: match random.generate_below(12) {
                0 => Some(ExcessLoss::Deaths),
                1 => Some(ExcessLoss::Damage),
                2 | 3 => Some(ExcessLoss::Restores),
                _ => None,
            },
            has_loss_declarations: random.generate_bool(0.7),
            has_station_cycles,
            hotspot_policy,
            zone_count: random.choose_item(&[0, 0, 3, 7, 20]),
            mean_fault_gap: round_duration / random.choose_item(&[2, 4, 8, 20]),
            max_fault_duration: failure_timeout * random.choose_item(&[1, 4, 4, 12]),
            fault_weights,
            skipped_faults: skipped_faults.to_vec(),
            mean_burst_gap: round_duration * round_count as u32 / random.choose_item(&[10, 20, 40]),
            operation_weights,
            contended_key_count: random.generate_in(1..=4),
            station_count: random.generate_in(1..=6),
            max_value_bytes: random.choose_item(&[40, 600, 600, 4000]),
            recovery_load: random.generate_bool(0.3).then(|| random.choose_item(&SteadyLoad::ALL)),
            spare_keeper_share: random.choose_item(&[0.0, 0.5, 1.0, 1.0]),
            final_check: None,
            has_retention: false,
            wall_clock_errors_s: Vec::new(),
            slow_peers: None,
            connection_capacity: None,
        };
        plan.add_final_check(random);
        // A steady load, a final check and that of a declared loss expect every key to stay writable.
        plan.has_retention = plan.recovery_load.is_none()
            && plan.final_check.is_none()
            && (plan.excess_loss.is_none() || !plan.has_loss_declarations)
            && random.generate_bool(0.6);
        if plan.has_retention {
            plan.wall_clock_errors_s = super::retention::generate_clock_errors_s(random);
        }
        plan.slow_peers = random.generate_bool(0.15).then(|| {
            (generate_slowness(random, failure_timeout), random.choose_item(&[0.33, 1.0]))
        });
        plan.connection_capacity = (plan.max_latency <= MAX_NEARBY_LATENCY
            && random.generate_bool(0.6))
        .then(|| random.choose_item(&[6, 10, 14]));
        plan
    }

    /// Draws a check that suits the other parameters. Most would cost too much with tiny ranges or pages.
    fn add_final_check(&mut self, random: &mut Random) {
        let load = random.choose_item(&SteadyLoad::ALL);
        let has_large_pages = self.page_entry_limit >= 7;
        if self.excess_loss.is_some() {
            return;
        }
        if has_large_pages && self.range_entry_limit > 1000 {
            self.final_check = Some(FinalCheck::RepairUnderLoad(load));
        } else if has_large_pages && self.peer_count <= 26 && random.generate_bool(0.15) {
            let value_bytes = random.choose_item(&[40_000, 80_000]);
            self.final_check = Some(FinalCheck::FullNetwork(Fill { value_bytes, batch_size: 8 }));
            self.store.storage_limit_bytes = Some(FULL_NETWORK_LIMIT_BYTES);
            // The repair reserve must hold several slots.
            self.range_size_bytes = FULL_NETWORK_LIMIT_BYTES / 2;
        } else if random.generate_bool(0.2) {
            self.final_check = Some(FinalCheck::LeaveUnderLoad(load));
        } else if random.generate_bool(0.1) {
            self.final_check = Some(FinalCheck::RepairWithoutSources);
        }
    }

    pub(super) fn build_cluster_options(&self) -> ClusterOptions {
        let plan = self.clone();
        ClusterOptions {
            failure_timeout: self.failure_timeout,
            request_timeout: self.request_timeout,
            max_disk_delay: self.max_disk_delay,
            max_clock_drift: self.max_clock_drift,
            wall_clock_errors_s: self.wall_clock_errors_s.clone(),
            durability_check_share: 0.05,
            configure_node: Arc::new(move |config| {
                config.range_size_bytes = plan.range_size_bytes;
                config.range_entry_limit = plan.range_entry_limit;
                config.page_entry_limit = plan.page_entry_limit;
                config.routing_table_size = plan.routing_table_size;
                let zone_index = config.contact.id.0[0].checked_rem(plan.zone_count);
                config.zone = zone_index.map(|index| format!("zone{index}")).unwrap_or_default();
                config.keeps_spares =
                    f64::from(config.contact.id.0[1]) < 256.0 * plan.spare_keeper_share;
                config.store = plan.store.clone();
                config.read_cache_bytes = plan.peer_count.is_multiple_of(2).then_some(200_000);
                config.hotspot_policy = plan.hotspot_policy.unwrap_or(config.hotspot_policy);
                // A low nominal limit makes holders refer their readers to caches.
                config.upload_bytes_per_second = plan.peer_count.is_multiple_of(3).then_some(1000);
            }),
            ..ClusterOptions::default()
        }
    }

    pub(super) fn generate_link(&self, random: &mut Random) -> LinkOptions {
        LinkOptions {
            uplink_bytes_per_second: self.uplink_bytes_per_second,
            downlink_bytes_per_second: 5 * self.uplink_bytes_per_second,
            latency: random.generate_duration(self.max_latency),
            max_jitter: random.generate_duration(self.max_latency),
        }
    }
}
