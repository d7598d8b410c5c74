//! Assigns each request to a memory budget, and refuses it if it waits too long for room.
//!
//! The budgets are separate, so slow readers cannot block writes, and no client blocks an operator.

use std::{sync::Arc, time::Duration};

use dorado_net::Scope;
use dorado_node::{MemoryAccount, MemoryBudget, MemoryCharge};
use tokio::time::sleep;

use crate::{
    body_shares::{BodyShares, ShareCharge},
    error::{ApiError, ErrorCode},
    route_class::{Budget, Roles, RouteRules},
    server::ServerLimits,
};

/// The size of the budget of surveys, and of that of admin requests.
const OPERATOR_BUDGET_BYTES: usize = 48 << 20;
/// How long a request waits for room. It absorbs a short burst.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(400);
/// The same for the requests of operators' commands.
const OPERATOR_ADMISSION_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Budgets {
    bodies: Arc<MemoryBudget>,
    reads: Arc<MemoryBudget>,
    surveys: Arc<MemoryBudget>,
    admin: Arc<MemoryBudget>,
    shares: Arc<BodyShares>,
}

/// How one request is charged.
pub struct RequestMemory {
    pub account: Arc<MemoryAccount>,
    pub admission_timeout: Duration,
}

impl Budgets {
    pub fn new(limits: ServerLimits) -> Budgets {
        Budgets {
            bodies: MemoryBudget::new(limits.max_buffered_bytes, limits.max_request_bytes),
            reads: MemoryBudget::new(limits.max_read_bytes, limits.max_request_bytes),
            surveys: MemoryBudget::new(OPERATOR_BUDGET_BYTES, 2 * OPERATOR_BUDGET_BYTES),
            admin: MemoryBudget::new(OPERATOR_BUDGET_BYTES, 2 * OPERATOR_BUDGET_BYTES),
            shares: BodyShares::new(limits.max_buffered_bytes),
        }
    }

    /// Returns a charge in the share of `scope`, which its unfinished bodies count toward too.
    pub fn assign_share(&self, scope: &Scope) -> Option<ShareCharge> {
        match scope {
            Scope::Operator => None,
            Scope::Station(station) => Some(self.shares.create_charge(Some(station.clone()))),
            Scope::Reader => Some(self.shares.create_charge(None)),
        }
    }

    pub fn get_shares(&self) -> Arc<BodyShares> {
        self.shares.clone()
    }

    /// Returns an account in the `budget` of a route, if a token with `roles` may use that one.
    pub fn assign_request(&self, budget: Budget, roles: Roles) -> RequestMemory {
        let (budget, admission_timeout) = match budget {
            Budget::Writes if roles.is_writer => (&self.bodies, ADMISSION_TIMEOUT),
            Budget::Surveys if roles.is_operator => (&self.surveys, OPERATOR_ADMISSION_TIMEOUT),
            Budget::Admin if roles.is_operator => (&self.admin, OPERATOR_ADMISSION_TIMEOUT),
            Budget::Reads | Budget::Writes | Budget::Surveys | Budget::Admin => {
                (&self.reads, ADMISSION_TIMEOUT)
            }
        };
        RequestMemory { account: budget.create_account(), admission_timeout }
    }
}

/// Waits for the memory that every request of a route with `rules` needs.
pub async fn charge_request(account: &Arc<MemoryAccount>, rules: RouteRules) -> MemoryCharge {
    match rules.budget {
        // The body fits in the reservation. Requests that fill the budget would otherwise wait a minute for each other.
        Budget::Admin => account.reserve_bytes(rules.base_bytes).await,
        Budget::Reads | Budget::Writes | Budget::Surveys => {
            account.charge_bytes(rules.base_bytes).await
        }
    }
}

/// Completes once `account` has waited for room for `wait_timeout` without interruption.
pub async fn wait_for_overload(account: &MemoryAccount, wait_timeout: Duration) -> ApiError {
    account.wait_for_overload(|| sleep(wait_timeout)).await;
    create_overload_error(account)
}

pub fn create_overload_error(account: &MemoryAccount) -> ApiError {
    ErrorCode::Overloaded.with_message(format!(
        "this peer is at its limit of {} bytes for such requests in progress; nothing was written, \
         retry later",
        account.get_budget_bytes()
    ))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::{route_class::RouteClass, routes::stations::compute_page_bytes};

    #[test]
    fn listings_that_wait_for_memory_leave_room_for_the_largest_one() {
        let (budgets, rules) =
            (Budgets::new(ServerLimits::default()), RouteClass::Stations.get_rules());
        let accounts =
            [(); 1000].map(|()| budgets.assign_request(rules.budget, Roles::default()).account);
        let _charges =
            accounts.each_ref().map(|account| charge_request(account, rules).now_or_never());
        assert!(accounts[0].reserve_bytes(compute_page_bytes(10_000)).now_or_never().is_some());
    }

    #[test]
    fn admin_requests_are_bounded_and_each_has_room_for_its_body() {
        let budgets = Budgets::new(ServerLimits::default());
        let start_request = |class: RouteClass| {
            let (rules, roles) = (class.get_rules(), Roles { is_writer: true, is_operator: true });
            let account = budgets.assign_request(rules.budget, roles).account;
            charge_request(&account, rules).now_or_never().map(|charge| (charge, account.clone()))
        };
        let requests = Vec::from_iter((0..1000).map_while(|_| start_request(RouteClass::Admin)));
        assert!((100..1000).contains(&requests.len()), "{}", requests.len());
        assert!(requests.iter().all(|(_, account)| account.try_charge_bytes(64 << 10).is_some()));
        assert!(start_request(RouteClass::Status).is_some());
    }
}
