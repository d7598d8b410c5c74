//! Counts what each station has written, against its rate.
//!
//! The holders of the key `{station}/` keep the station's account, wherever its readings are. They charge
//! whatever a coordinator requests and report the overdraft. The coordinator then settles the reservation
//! at what its writes have used. So all of them charge the same bytes, in whichever order requests arrive.
//! A settlement also passes the others' usage to a new holder, because a flood splits and moves its range.
//!
//! Earned bytes repay the settled usage first, and then the unsettled reservations, oldest first. A settlement refunds
//! only what is not repaid yet, however late it arrives.

use std::collections::BTreeMap;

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

#[derive(Clone, Copy)]
struct Account {
    /// The sequence number of the message that created the account.
    index: u64,
    /// The bytes that have been settled and not yet earned back, at `update_time`.
    settled_bytes: f64,
    update_time: Instant,
}

#[derive(Clone, Copy)]
enum Reservation {
    Unsettled { sequence_number: u64, byte_count: u64 },
    Settled,
}

pub struct QuotaLedger {
    accounts: RecentMap<QuotaAccount, Account>,
    reservations: RecentMap<u64, Reservation>,
    /// The bytes of each unsettled reservation that are not yet earned back, by account index and sequence number.
    unsettled_bytes: BTreeMap<(u64, u64), f64>,
    message_count: u64,
}

impl Default for QuotaLedger {
    fn default() -> QuotaLedger {
        QuotaLedger {
            accounts: RecentMap::new(ACCOUNT_CAPACITY),
            reservations: RecentMap::new(RESERVATION_CAPACITY),
            unsettled_bytes: BTreeMap::new(),
            message_count: 0,
        }
    }
}

impl QuotaLedger {
    /// Charges or settles a reservation, unless it is settled. Returns the usage of its account.
    pub fn apply_reservation(&mut self, request: ReserveQuota, now: Instant) -> QuotaUsage {
        let ReserveQuota { account: account_key, id, byte_count, settlement } = request;
        let capacity_bytes = account_key.rate.byte_count.get();
        let byte_count = byte_count.min(capacity_bytes);
        self.message_count += 1;
        let mut account = self.update_account(account_key, now);
        match (self.reservations.get(&id).copied(), settlement) {
            (Some(Reservation::Settled), _) | (Some(_), None) => {}
            (None, None) => {
                let sequence_number = self.message_count;
                self.reservations
                    .insert(id, Reservation::Unsettled { sequence_number, byte_count });
                self.unsettled_bytes.insert((account.index, sequence_number), byte_count as f64);
                self.remove_abandoned_reservations();
            }
            (reservation, Some(reported_bytes)) => {
                self.reservations.insert(id, Reservation::Settled);
                let mut repaid_bytes = 0.0;
                if let Some(Reservation::Unsettled { sequence_number, byte_count }) = reservation {
                    let remainder = self.unsettled_bytes.remove(&(account.index, sequence_number));
                    repaid_bytes = byte_count as f64 - remainder.unwrap_or(0.0);
                }
                let used_bytes = account.settled_bytes + self.sum_unsettled_bytes(account);
                let missing_bytes = reported_bytes.min(capacity_bytes) as f64 - used_bytes;
                if missing_bytes > ADOPTION_SHARE * capacity_bytes as f64 {
                    account.settled_bytes += missing_bytes;
                }
                account.settled_bytes += (byte_count as f64 - repaid_bytes).max(0.0);
            }
        }
        self.accounts.insert(account_key, account);
        let used_bytes = account.settled_bytes + self.sum_unsettled_bytes(account);
        QuotaUsage {
            overdraft_bytes: (used_bytes - capacity_bytes as f64).ceil() as u64,
            settled_bytes: account.settled_bytes as u64,
        }
    }

    /// Returns the account of `key`, after the bytes that it has earned until `now` have repaid its usage.
    fn update_account(&mut self, key: QuotaAccount, now: Instant) -> Account {
        let new_account =
            Account { index: self.message_count, settled_bytes: 0.0, update_time: now };
        let mut account = self.accounts.get(&key).copied().unwrap_or(new_account);
        let mut earned_bytes =
            key.rate.compute_earned_bytes(now.saturating_sub(account.update_time));
        let mut repay_bytes = |owed_bytes: &mut f64| {
            let repaid_bytes = earned_bytes.min(*owed_bytes);
            (*owed_bytes, earned_bytes) = (*owed_bytes - repaid_bytes, earned_bytes - repaid_bytes);
            *owed_bytes == 0.0
        };
        repay_bytes(&mut account.settled_bytes);
        let keys = (account.index, 0)..=(account.index, u64::MAX);
        self.unsettled_bytes.extract_if(keys, |_, bytes| repay_bytes(bytes)).for_each(drop);
        Account { update_time: now, ..account }
    }

    fn sum_unsettled_bytes(&self, account: Account) -> f64 {
        let keys = (account.index, 0)..=(account.index, u64::MAX);
        self.unsettled_bytes.range(keys).map(|(_, bytes)| bytes).sum()
    }

    /// Bounds the reservations that crashed coordinators never settle.
    fn remove_abandoned_reservations(&mut self) {
        if self.unsettled_bytes.len() > 2 * RESERVATION_CAPACITY {
            let min_sequence_number = self.message_count - RESERVATION_CAPACITY as u64;
            self.unsettled_bytes.retain(|(_, number), _| *number > min_sequence_number);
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
    fn late_refund_returns_no_bytes_that_were_earned_back() {
        let ledger = &mut QuotaLedger::default();
        reserve_bytes(ledger, (1, 1000, None), 0);
        reserve_bytes(ledger, (2, 1000, Some(0)), 10);
        reserve_bytes(ledger, (1, 0, Some(0)), 10);
        let overdraft_bytes = reserve_bytes(ledger, (3, 1000, None), 10);
        assert_eq!(overdraft_bytes, 1000, "the refund returned earned bytes");
    }

    #[test]
    fn late_refund_takes_no_bytes_of_another_unsettled_reservation() {
        let ledger = &mut QuotaLedger::default();
        reserve_bytes(ledger, (1, 1000, None), 0);
        reserve_bytes(ledger, (2, 1000, None), 10);
        reserve_bytes(ledger, (1, 0, Some(0)), 10);
        reserve_bytes(ledger, (2, 1000, Some(0)), 10);
        assert_eq!(reserve_bytes(ledger, (3, 1000, None), 10), 1000);
    }

    #[test]
    fn overlapping_refused_reservations_cost_no_earned_bytes() {
        let ledger = &mut QuotaLedger::default();
        reserve_bytes(ledger, (0, 1000, Some(0)), 0);
        for (request, time_s) in [((1000, None), 1), ((0, Some(0)), 4)] {
            for id in 1..=10 {
                reserve_bytes(ledger, (id, request.0, request.1), time_s);
            }
        }
        assert_eq!(reserve_bytes(ledger, (11, 1000, None), 4), 600);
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
