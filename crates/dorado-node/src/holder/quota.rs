//! Counts what each station has written, against its rate.
//!
//! The holders of the key `{station}/` keep the station's account, wherever its readings are. They charge
//! whatever a coordinator requests and report the overdraft. The coordinator then settles the reservation
//! at what its writes have used. So all of them charge the same bytes, in whichever order requests arrive.
//! A settlement also passes the others' usage to a new holder, because a flood splits and moves its range.

use dorado_core::{RangeId, region::Role};
use dorado_runtime::Instant;

use super::Holder;
use crate::{
    recent_map::RecentMap,
    rpc::messages::{QuotaAccount, QuotaUsage, Refusal, ReserveQuota},
};

const ACCOUNT_CAPACITY: usize = 8192;
/// The reservations whose repeated or reordered messages are recognized.
const RESERVATION_CAPACITY: usize = 4096;
/// A holder adopts the reported usage only if its own is lower by this share of the rate. The report is
/// a round trip old, so always adopting it would cancel what the station has earned since.
const ADOPTION_SHARE: f64 = 1.0 / 16.0;

#[derive(Clone, Copy, Default)]
struct Usage {
    /// The bytes that have been charged and not yet earned back, at `update_time`.
    used_bytes: f64,
    /// The part of them that is not settled.
    unsettled_bytes: f64,
    update_time: Instant,
}

pub struct QuotaLedger {
    accounts: RecentMap<QuotaAccount, Usage>,
    /// The bytes of each reservation, and whether it is settled.
    reservations: RecentMap<u64, (u64, bool)>,
}

impl Default for QuotaLedger {
    fn default() -> QuotaLedger {
        QuotaLedger {
            accounts: RecentMap::new(ACCOUNT_CAPACITY),
            reservations: RecentMap::new(RESERVATION_CAPACITY),
        }
    }
}

impl QuotaLedger {
    /// Sets the bytes of a reservation, unless it is settled. Returns the usage of its account.
    pub fn apply_reservation(&mut self, request: ReserveQuota, now: Instant) -> QuotaUsage {
        let ReserveQuota { account, id, byte_count, settlement } = request;
        let capacity_bytes = account.rate.byte_count.get();
        let Usage { used_bytes, mut unsettled_bytes, update_time } =
            self.accounts.get(&account).copied().unwrap_or_default();
        let earned_bytes = account.rate.compute_earned_bytes(now.saturating_sub(update_time));
        let mut used_bytes = (used_bytes - earned_bytes).max(0.0);
        let (charged_bytes, is_settled) = self.reservations.get(&id).copied().unwrap_or_default();
        if !is_settled {
            let byte_count = byte_count.min(capacity_bytes);
            self.reservations.insert(id, (byte_count, settlement.is_some()));
            used_bytes -= charged_bytes as f64;
            unsettled_bytes -= charged_bytes as f64;
            match settlement.map(|reported_bytes| reported_bytes.min(capacity_bytes) as f64) {
                Some(bytes)
                    if bytes > used_bytes.max(0.0) + ADOPTION_SHARE * capacity_bytes as f64 =>
                {
                    used_bytes = bytes
                }
                Some(_) => {}
                None => unsettled_bytes += byte_count as f64,
            }
            used_bytes = (used_bytes + byte_count as f64).max(0.0);
        }
        let unsettled_bytes = unsettled_bytes.clamp(0.0, used_bytes);
        self.accounts.insert(account, Usage { used_bytes, unsettled_bytes, update_time: now });
        QuotaUsage {
            overdraft_bytes: (used_bytes - capacity_bytes as f64).ceil() as u64,
            settled_bytes: (used_bytes - unsettled_bytes) as u64,
        }
    }
}

impl Holder {
    /// Applies `request` at any epoch, so that a settlement reaches a holder that is fenced meanwhile.
    pub fn handle_reserve_quota(
        &self,
        range: &RangeId,
        request: ReserveQuota,
    ) -> Result<QuotaUsage, Refusal> {
        let usage = self.quotas.lock().apply_reservation(request, self.runtime.now());
        self.regions.read_region(range, Role::Unsynced, |_| ()).map(|_| usage)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use dorado_core::station_limits::WriteRate;

    use super::*;

    fn reserve_bytes(
        ledger: &mut QuotaLedger,
        request: (u64, u64, Option<u64>),
        time_s: u64,
    ) -> u64 {
        apply_request(ledger, request, time_s).overdraft_bytes
    }

    /// Applies a request of an account with 1,000 bytes in 10 s.
    fn apply_request(
        ledger: &mut QuotaLedger,
        request: (u64, u64, Option<u64>),
        time_s: u64,
    ) -> QuotaUsage {
        let (id, byte_count, settlement) = request;
        let rate =
            WriteRate { byte_count: 1000.try_into().unwrap(), period_s: 10.try_into().unwrap() };
        let account = QuotaAccount { station_hash: 7, rate };
        let now = Instant::default() + Duration::from_secs(time_s);
        ledger.apply_reservation(ReserveQuota { account, id, byte_count, settlement }, now)
    }

    #[test]
    fn idle_account_saves_the_bytes_of_one_period() {
        let ledger = &mut QuotaLedger::default();
        assert_eq!(reserve_bytes(ledger, (1, 1000, None), 0), 0);
        assert_eq!(reserve_bytes(ledger, (2, 600, None), 5), 100);
        assert_eq!(reserve_bytes(ledger, (3, 1000, None), 500), 0);
        assert_eq!(reserve_bytes(ledger, (4, 1, None), 500), 1);
    }

    #[test]
    fn new_holder_adopts_the_reported_usage() {
        let ledger = &mut QuotaLedger::default();
        reserve_bytes(ledger, (1, 500, None), 0);
        reserve_bytes(ledger, (1, 100, Some(800)), 0);
        // A report that is only a little older than the holder's own usage changes nothing.
        reserve_bytes(ledger, (2, 0, Some(950)), 0);
        assert_eq!(reserve_bytes(ledger, (3, 300, None), 0), 200);
    }

    #[test]
    fn late_settlement_keeps_the_bytes_that_were_earned_during_its_write() {
        let ledger = &mut QuotaLedger::default();
        reserve_bytes(ledger, (1, 1000, None), 0);
        reserve_bytes(ledger, (1, 1000, Some(0)), 6);
        assert_eq!(reserve_bytes(ledger, (2, 1000, None), 6), 400);
    }

    #[test]
    #[should_panic(expected = "the refund returned earned bytes")]
    fn late_refund_returns_no_bytes_that_were_earned_back() {
        let ledger = &mut QuotaLedger::default();
        reserve_bytes(ledger, (1, 1000, None), 0);
        reserve_bytes(ledger, (2, 1000, Some(0)), 10);
        reserve_bytes(ledger, (1, 0, Some(0)), 10);
        let overdraft_bytes = reserve_bytes(ledger, (3, 1000, None), 10);
        assert_eq!(overdraft_bytes, 1000, "the refund returned earned bytes");
    }

    #[test]
    fn unsettled_reservation_is_not_reported_as_usage() {
        let ledger = &mut QuotaLedger::default();
        reserve_bytes(ledger, (1, 600, None), 0);
        let report = apply_request(ledger, (2, 600, None), 0).settled_bytes;
        reserve_bytes(ledger, (1, 15, Some(0)), 0);
        reserve_bytes(ledger, (2, 0, Some(report)), 0);
        assert_eq!(reserve_bytes(ledger, (3, 1000, None), 0), 15);
    }

    #[test]
    fn repeated_and_reordered_messages_charge_the_settled_bytes_once() {
        let (request, settlement) = ((1, 900, None), (1, 300, Some(0)));
        for messages in [[request, request, settlement], [settlement, request, settlement]] {
            let ledger = &mut QuotaLedger::default();
            for message in messages {
                assert_eq!(reserve_bytes(ledger, message, 0), 0);
            }
            assert_eq!(reserve_bytes(ledger, (2, 1000, None), 0), 300);
        }
    }
}
