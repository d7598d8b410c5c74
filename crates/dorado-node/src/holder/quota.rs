//! Counts what each station has written, against its rate.
//!
//! The holders of the key `{station}/` keep the station's account, wherever its readings are. They charge
//! whatever a coordinator requests and report the overdraft. The coordinator then settles the reservation
//! at what was available. So all of them charge the same bytes, in whichever order requests arrive.

use dorado_core::{RangeId, region::Role, station_limits::WriteRate};
use dorado_runtime::Instant;

use super::Holder;
use crate::{
    recent_map::RecentMap,
    rpc::messages::{QuotaAccount, Refusal, ReserveQuota},
};

const ACCOUNT_CAPACITY: usize = 8192;
/// The reservations whose repeated or reordered messages are recognized.
const RESERVATION_CAPACITY: usize = 4096;

#[derive(Clone, Copy, Default)]
struct Usage {
    /// The bytes that have been charged and not yet earned back, at `update_time`.
    used_bytes: f64,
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
    /// Sets the bytes of a reservation, unless it is settled. Returns the overdraft of its account.
    pub fn apply_reservation(&mut self, request: ReserveQuota, now: Instant) -> u64 {
        let ReserveQuota { account, id, byte_count, is_settled } = request;
        let rate: WriteRate = account.rate;
        let byte_count = byte_count.min(rate.byte_count.get());
        let usage = self.accounts.get(&account).copied().unwrap_or_default();
        let earned_bytes = rate.compute_earned_bytes(now.saturating_sub(usage.update_time));
        let mut used_bytes = (usage.used_bytes - earned_bytes).max(0.0);
        if let (charged_bytes, false) = self.reservations.get(&id).copied().unwrap_or_default() {
            used_bytes = (used_bytes + byte_count as f64 - charged_bytes as f64).max(0.0);
            self.reservations.insert(id, (byte_count, is_settled));
        }
        self.accounts.insert(account, Usage { used_bytes, update_time: now });
        (used_bytes - rate.byte_count.get() as f64).ceil() as u64
    }
}

impl Holder {
    /// Applies `request` at any epoch, so that a settlement reaches a holder that is fenced meanwhile.
    pub fn handle_reserve_quota(
        &self,
        range: &RangeId,
        request: ReserveQuota,
    ) -> Result<u64, Refusal> {
        let overdraft_bytes = self.quotas.lock().apply_reservation(request, self.runtime.now());
        self.regions.read_region(range, Role::Unsynced, |_| ()).map(|_| overdraft_bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Applies a request of an account with 1,000 bytes in 10 s, and returns the overdraft.
    fn reserve_bytes(ledger: &mut QuotaLedger, request: (u64, u64, bool), time_s: u64) -> u64 {
        let (id, byte_count, is_settled) = request;
        let rate =
            WriteRate { byte_count: 1000.try_into().unwrap(), period_s: 10.try_into().unwrap() };
        let account = QuotaAccount { station_hash: 7, rate };
        let now = Instant::default() + Duration::from_secs(time_s);
        ledger.apply_reservation(ReserveQuota { account, id, byte_count, is_settled }, now)
    }

    #[test]
    fn idle_account_saves_the_bytes_of_one_period() {
        let ledger = &mut QuotaLedger::default();
        assert_eq!(reserve_bytes(ledger, (1, 1000, false), 0), 0);
        assert_eq!(reserve_bytes(ledger, (2, 600, false), 5), 100);
        assert_eq!(reserve_bytes(ledger, (3, 1000, false), 500), 0);
        assert_eq!(reserve_bytes(ledger, (4, 1, false), 500), 1);
    }

    #[test]
    fn repeated_and_reordered_messages_charge_the_settled_bytes_once() {
        let (request, settlement) = ((1, 900, false), (1, 300, true));
        for messages in [[request, request, settlement], [settlement, request, settlement]] {
            let ledger = &mut QuotaLedger::default();
            for message in messages {
                assert_eq!(reserve_bytes(ledger, message, 0), 0);
            }
            assert_eq!(reserve_bytes(ledger, (2, 1000, false), 0), 300);
        }
    }
}
