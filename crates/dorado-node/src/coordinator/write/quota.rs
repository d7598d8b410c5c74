//! Pays for a station's writes before they start, from the [account](crate::holder::QuotaLedger) that
//! the holders of the key `{station}/` keep.
//!
//! A coordinator reserves a little more than it needs, and keeps the rest as a lease, so most writes
//! cost no further round. Nothing is written on credit, so more coordinators give a station no more bytes.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use dorado_core::{
    Direction, Key, Rectangle,
    quorum::{COMMIT_QUORUM, SLOT_COUNT},
    station_limits::WriteRate,
};
use dorado_net::{Scope, TrafficClass};
use dorado_runtime::Instant;
use parking_lot::Mutex;

use super::{PendingWrite, WriteResult};
use crate::{
    RequestError, WriteRequest,
    coordinator::{Coordinator, credentials::Authority},
    holder::QuotaLedger,
    quorum::Round,
    recent_map::RecentMap,
    ring::Route,
    rpc::{
        Encoded, Operation,
        messages::{QuotaAccount, QuotaUsage, ReserveQuota},
    },
};

const LEASE_CAPACITY: usize = 4096;
/// A lease has at most these shares of what this coordinator has reserved before, and of the rate.
const LEASE_USAGE_DIVISOR: u64 = 4;
const LEASE_RATE_DIVISOR: u64 = 64;
/// After a refusal, a coordinator refuses what exceeds its lease for this long without asking again.
const REFUSAL_PERIOD: Duration = Duration::from_millis(900);

#[derive(Default)]
struct Lease {
    balance_bytes: AtomicU64,
    /// All bytes that it was granted. It stays locked during a reservation.
    granted_bytes: tokio::sync::Mutex<u64>,
    next_request_time: Mutex<Instant>,
}

impl Lease {
    fn take_bytes(&self, byte_count: u64) -> bool {
        let subtract_bytes = |balance: u64| balance.checked_sub(byte_count);
        self.balance_bytes.fetch_update(Relaxed, Relaxed, subtract_bytes).is_ok()
    }
}

/// The payment for one write. Dropping it refunds the bytes, so that an outage uses no quota.
pub(super) struct QuotaCharge {
    refunded_bytes: Arc<AtomicU64>,
    byte_count: u64,
}

impl QuotaCharge {
    /// Makes the payment final, because the write may take effect.
    pub(super) fn spend_bytes(&mut self) {
        self.byte_count = 0;
    }
}

impl Drop for QuotaCharge {
    fn drop(&mut self) {
        self.refunded_bytes.fetch_add(self.byte_count, Relaxed);
    }
}

/// The refunds of a batch. Drop it after the batch's writes: the lease then gets what it has room for, and
/// the account the rest. A lease without a limit would save the bytes of many periods.
pub(super) struct QuotaRefund<'a> {
    lease: Arc<Lease>,
    max_lease_bytes: u64,
    refunded_bytes: Arc<AtomicU64>,
    reservation: Option<Reservation<'a>>,
}

impl Drop for QuotaRefund<'_> {
    fn drop(&mut self) {
        let refunded_bytes = self.refunded_bytes.load(Relaxed);
        let mut excess_bytes = 0;
        _ = self.lease.balance_bytes.fetch_update(Relaxed, Relaxed, |balance| {
            excess_bytes =
                refunded_bytes.saturating_sub(self.max_lease_bytes.saturating_sub(balance));
            Some(balance + refunded_bytes - excess_bytes)
        });
        if let Some(reservation) = &mut self.reservation {
            reservation.granted_bytes = reservation.granted_bytes.saturating_sub(excess_bytes);
        }
    }
}

pub struct QuotaLeases {
    leases: Mutex<RecentMap<QuotaAccount, Arc<Lease>>>,
    /// The usage that this coordinator knows. It decides while the account's holders do not answer.
    own_ledger: Mutex<QuotaLedger>,
}

impl Default for QuotaLeases {
    fn default() -> QuotaLeases {
        QuotaLeases { leases: RecentMap::new(LEASE_CAPACITY).into(), own_ledger: Mutex::default() }
    }
}

impl QuotaLeases {
    fn get_lease(&self, account: QuotaAccount) -> Arc<Lease> {
        let mut leases = self.leases.lock();
        let lease = leases.get(&account).cloned().unwrap_or_default();
        leases.insert(account, lease.clone());
        lease
    }
}

/// A request for bytes. Dropping it settles it at `granted_bytes`, also if its write is cancelled.
///
/// Other ledgers adopt settled usage and never return it, so it lives until its refunds are known.
struct Reservation<'a> {
    coordinator: &'a Coordinator,
    request: ReserveQuota,
    granted_bytes: u64,
    /// The usage of the account before this reservation, at `report_time`.
    settled_bytes: u64,
    report_time: Instant,
    route: Option<Route>,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let Coordinator { ring, runtime, quota_leases, .. } = self.coordinator;
        let report_age = runtime.now().saturating_sub(self.report_time);
        let earned_bytes = self.request.account.rate.compute_earned_bytes(report_age);
        let settlement = Some(self.settled_bytes.saturating_sub(earned_bytes as u64));
        let settlement =
            ReserveQuota { byte_count: self.granted_bytes, settlement, ..self.request };
        quota_leases.own_ledger.lock().apply_reservation(settlement, runtime.now());
        let Some(Route { descriptor, .. }) = self.route.clone() else { return };
        let (ring, request) = (ring.clone(), Encoded::for_range(&descriptor, settlement));
        // A task, so that a reservation that is dropped with its process sends nothing.
        runtime.spawn(async move {
            for index in 0..SLOT_COUNT {
                let class = TrafficClass::Foreground;
                drop(ring.call_holder(&descriptor, index, &request, class, None));
            }
        });
    }
}

impl Reservation<'_> {
    /// Returns the usage that the holders of `home_key` report, or `None` after `max_timeout`. It returns
    /// `None` earlier if no quorum of them is alive.
    async fn wait_for_usage(
        &mut self,
        home_key: &Key,
        max_timeout: Duration,
    ) -> Option<QuotaUsage> {
        let Coordinator { ring, runtime, timing, .. } = self.coordinator;
        let (mut timeout, deadline) = (timing.failure_timeout, runtime.now() + max_timeout);
        loop {
            let operation = Operation::new(&ring.rpc, TrafficClass::Foreground, timeout);
            let usage = runtime.run_with_timeout(timeout, self.request_usage(home_key, &operation));
            let usage = usage.await;
            let lacks_quorum = self.route.as_ref().is_some_and(|route| {
                ring.get_suspected_slots(&route.descriptor).len() > SLOT_COUNT - COMMIT_QUORUM
            });
            timeout = (2 * timeout).min(deadline.saturating_sub(runtime.now()));
            if usage.is_some() || lacks_quorum || timeout.is_zero() {
                return usage;
            }
        }
    }

    /// Returns the usage that the holders of `home_key` report.
    async fn request_usage(&mut self, home_key: &Key, operation: &Operation) -> QuotaUsage {
        let (ring, keys) = (&self.coordinator.ring, Rectangle::from_key(home_key));
        loop {
            let route = ring.find_route(&keys, Direction::Forward, operation).await;
            let route = self.route.insert(route);
            let mut round = Round::new(ring, operation, route, "reserved quota", COMMIT_QUORUM);
            round.broadcast(self.request);
            if let Ok(answers) = round.collect_quorum().await {
                // New holders report too little, and one that has missed a settlement too much.
                // Two quorums share two holders even without their highest answers.
                let select_bytes = |get_bytes: fn(&QuotaUsage) -> u64| {
                    let mut values = Vec::from_iter(answers.iter().map(get_bytes));
                    values.sort_unstable();
                    values[COMMIT_QUORUM - 2]
                };
                return QuotaUsage {
                    overdraft_bytes: select_bytes(|usage| usage.overdraft_bytes),
                    settled_bytes: select_bytes(|usage| usage.settled_bytes),
                };
            }
        }
    }
}

fn create_account(station: &str, rate: WriteRate) -> QuotaAccount {
    let station_hash = blake3::hash(station.as_bytes()).as_bytes().as_chunks().0[0];
    QuotaAccount { station_hash: u64::from_le_bytes(station_hash), rate }
}

fn measure_bytes(key: &Key, value: Option<&Bytes>) -> u64 {
    (key.len() + value.map_or(0, Bytes::len)) as u64
}

fn measure_cost(write: &PendingWrite) -> u64 {
    measure_bytes(&write.key, write.value.as_ref())
}

impl Coordinator {
    /// Returns the station of `authority` and its rate, if it has one.
    fn find_station_rate<'a>(&self, authority: &'a Authority) -> Option<(&'a str, WriteRate)> {
        let Scope::Station(station) = &authority.scope else { return None };
        let get_default = || self.ring.get_policy()?.policy.station_limits.default_rate;
        Some((station, authority.limits.rate.or_else(get_default)?))
    }

    /// Fails if the rate of `authority` is known to refuse all of `requests`. A flood then takes no turn
    /// of other writers in the admission.
    pub fn check_rate(
        &self,
        requests: &[WriteRequest],
        authority: &Authority,
    ) -> Result<(), RequestError> {
        let Some((station, rate)) = self.find_station_rate(authority) else { return Ok(()) };
        let lease = self.quota_leases.get_lease(create_account(station, rate));
        let costs = requests
            .iter()
            .map(|WriteRequest { write, .. }| measure_bytes(&write.key, write.value.as_ref()));
        let unpaid_costs =
            lease.balance_bytes.load(Relaxed).saturating_add(1)..=rate.byte_count.get();
        let is_refused = self.runtime.now() < *lease.next_request_time.lock()
            && costs.clone().all(|cost| unpaid_costs.contains(&cost))
            && requests
                .iter()
                .all(|request| self.validate_write(&request.write, authority).is_ok());
        if !is_refused {
            return Ok(());
        }
        let retry_after_s = rate.compute_wait_s(costs.sum());
        Err(RequestError::RateLimited { station: station.to_owned(), rate, retry_after_s })
    }

    /// Pays for as many of `writes` as the rate of `authority` allows, in order. Removes the others, and
    /// sets their `results`.
    pub(super) async fn charge_writes(
        &self,
        writes: &mut Vec<PendingWrite>,
        results: &mut [Option<WriteResult>],
        authority: &Authority,
        write_timeout: Duration,
    ) -> Option<QuotaRefund<'_>> {
        let (station, rate) = self.find_station_rate(authority)?;
        for write in writes.extract_if(.., |write| measure_cost(write) > rate.byte_count.get()) {
            results[write.index] = Some(Err(RequestError::Forbidden(format!(
                "key and value have {} bytes, and station {station:?} may write {rate}",
                measure_cost(&write)
            ))));
        }
        let account = create_account(station, rate);
        let lease = self.quota_leases.get_lease(account);
        let max_lease_bytes = rate.byte_count.get() / LEASE_RATE_DIVISOR;
        let mut refund = QuotaRefund {
            lease: lease.clone(),
            max_lease_bytes,
            refunded_bytes: Arc::default(),
            reservation: None,
        };
        let mut total_granted_bytes = lease.granted_bytes.lock().await;
        let cost_bytes: u64 = writes.iter().map(measure_cost).sum();
        let missing_bytes = cost_bytes.saturating_sub(lease.balance_bytes.load(Relaxed));
        if missing_bytes > 0 && self.runtime.now() >= *lease.next_request_time.lock() {
            let extra_bytes = (*total_granted_bytes / LEASE_USAGE_DIVISOR).min(max_lease_bytes);
            let byte_count = (missing_bytes + extra_bytes).min(rate.byte_count.get());
            let id = self.runtime.generate_u64();
            let request = ReserveQuota { account, id, byte_count, settlement: None };
            // A grant that pays for no write would only be withheld from other coordinators.
            let min_bytes =
                measure_cost(&writes[0]).saturating_sub(lease.balance_bytes.load(Relaxed));
            let reservation =
                Box::pin(self.reserve_quota(station, request, min_bytes, write_timeout)).await;
            let granted_bytes = reservation.granted_bytes;
            refund.reservation = (granted_bytes > 0).then_some(reservation);
            lease.balance_bytes.fetch_add(granted_bytes, Relaxed);
            *total_granted_bytes = total_granted_bytes.saturating_add(granted_bytes);
            if granted_bytes < missing_bytes {
                *lease.next_request_time.lock() = self.runtime.now() + REFUSAL_PERIOD;
            }
        }
        let charge_write = |write: &mut PendingWrite| {
            let (byte_count, refunded_bytes) = (measure_cost(write), refund.refunded_bytes.clone());
            lease.take_bytes(byte_count).then_some(())?;
            write.quota_charge = Some(QuotaCharge { refunded_bytes, byte_count });
            Some(())
        };
        let paid_count = writes.iter_mut().map_while(charge_write).count();
        let unpaid_bytes = writes[paid_count..].iter().map(measure_cost).sum();
        for write in writes.drain(paid_count..) {
            let (station, retry_after_s) = (station.to_owned(), rate.compute_wait_s(unpaid_bytes));
            results[write.index] =
                Some(Err(RequestError::RateLimited { station, rate, retry_after_s }));
        }
        Some(refund)
    }

    /// Reserves the bytes of `request` that the account has, or none if those are fewer than `min_bytes`.
    async fn reserve_quota(
        &self,
        station: &str,
        request: ReserveQuota,
        min_bytes: u64,
        write_timeout: Duration,
    ) -> Reservation<'_> {
        let mut reservation = Reservation {
            coordinator: self,
            request,
            granted_bytes: 0,
            settled_bytes: 0,
            report_time: self.runtime.now(),
            route: None,
        };
        let home_key = Key::from(format!("{station}/"));
        // The first attempt ignores `write_timeout`, because a short one would skip the holders.
        let reported =
            reservation.wait_for_usage(&home_key, write_timeout / 2).await.unwrap_or_default();
        let own =
            self.quota_leases.own_ledger.lock().apply_reservation(request, self.runtime.now());
        let overdraft_bytes = own.overdraft_bytes.max(reported.overdraft_bytes);
        // This coordinator's ledger is the only record if all holders were replaced at once.
        reservation.settled_bytes = own.settled_bytes.max(reported.settled_bytes);
        reservation.report_time = self.runtime.now();
        let available_bytes = request.byte_count.saturating_sub(overdraft_bytes);
        reservation.granted_bytes = if available_bytes < min_bytes { 0 } else { available_bytes };
        reservation
    }
}
