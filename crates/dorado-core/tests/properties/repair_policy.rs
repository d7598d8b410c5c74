//! The detection of storms.

use std::time::Duration;

use dorado_core::repair_policy::StormDetector;

#[test]
fn storm_is_recognized_until_its_departures_end() {
    let mut detector = StormDetector::default();
    let mut now = Duration::ZERO;
    let mut is_storm_after = |departure_count, gap_s| {
        for _ in 0..departure_count {
            detector.record_departure(now);
            now += Duration::from_secs(gap_s);
        }
        detector.is_storm(now)
    };
    assert!(!is_storm_after(100, 15));
    assert!(is_storm_after(16, 3));
    assert!((0..200).all(|_| is_storm_after(1, 3)));
    assert!(!is_storm_after(4, 15));
}
