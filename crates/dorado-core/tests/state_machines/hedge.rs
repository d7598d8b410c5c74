use std::time::Duration;

use dorado_core::hedge::{Hedge, HedgePolicy};

const POLICY: HedgePolicy = HedgePolicy {
    spare_count: 1,
    min_delay: Duration::from_millis(25),
    max_delay: Duration::from_secs(1),
};

/// Returns how many of 100 sources `hedge` asks for a read that requires 10.
fn count_requests(hedge: &Hedge) -> usize {
    (0..100).take_while(|usable_count| hedge.is_request_due(10, *usable_count)).count()
}

#[test]
fn first_timeout_backs_up_the_silent_sources_and_the_second_asks_all() {
    let mut hedge = Hedge::new(POLICY, 10, Duration::ZERO);
    assert_eq!(count_requests(&hedge), 11);
    hedge.handle_timeout(2);
    assert_eq!(count_requests(&hedge), 13);
    hedge.handle_timeout(2);
    assert_eq!(count_requests(&hedge), 100);
}

#[test]
fn delay_becomes_the_time_of_the_median_answer_within_its_limits() {
    for (median_ms, expected_ms) in [(1, 25), (80, 80), (5000, 1000)] {
        let mut hedge = Hedge::new(POLICY, 10, Duration::ZERO);
        (0..4).for_each(|_| hedge.handle_answer(Duration::ZERO));
        assert_eq!(hedge.get_delay(), POLICY.max_delay);
        hedge.handle_answer(Duration::from_millis(median_ms));
        hedge.handle_answer(Duration::from_secs(6));
        assert_eq!(hedge.get_delay(), Duration::from_millis(expected_ms));
        hedge.handle_timeout(1);
        assert_eq!(hedge.get_delay(), POLICY.max_delay);
    }
}
