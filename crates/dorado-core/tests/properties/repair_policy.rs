//! The return grace and the replacement delay.

use std::time::Duration;

use dorado_core::{
    PeerId,
    repair_policy::{ReturnModel, get_replacement_delay},
};

const TIMEOUT: Duration = Duration::from_secs(3);
const MAX_GRACE: Duration = Duration::from_secs(300);

/// A peer's view of a series of outages.
#[derive(Default)]
struct History {
    outages: Vec<(Duration, Option<Duration>)>,
    now: Duration,
}

impl History {
    /// Adds `count` outages, `gap_ms` apart. `get_length_s` returns the length of each that ends.
    fn add_outages(&mut self, count: u64, gap_ms: u64, get_length_s: impl Fn(u64) -> Option<u64>) {
        for index in 0..count {
            self.outages.push((self.now, get_length_s(index).map(Duration::from_secs)));
            self.now += Duration::from_millis(gap_ms);
        }
    }

    fn choose_grace(&self) -> Option<Duration> {
        self.build_model().choose_grace(self.now, MAX_GRACE)
    }

    fn is_storm(&self) -> bool {
        self.build_model().is_storm(self.now)
    }

    fn build_model(&self) -> ReturnModel {
        let mut model = ReturnModel::default();
        for (index, &(start, length)) in self.outages.iter().enumerate() {
            let peer = PeerId((index as u128).to_le_bytes());
            model.record_departure(peer, start);
            if let Some(end) = length.map(|length| start + length).filter(|end| *end <= self.now) {
                model.record_return(peer, end);
            }
        }
        model
    }
}

#[test]
fn holder_is_awaited_until_enough_outages_show_that_peers_do_not_return() {
    let mut history = History::default();
    history.add_outages(15, 10_000, |_| None);
    let delays =
        [1, 2, 3].map(|count| get_replacement_delay(count, TIMEOUT, history.choose_grace()));
    assert_eq!(delays, [TIMEOUT, TIMEOUT * 2 / 3, TIMEOUT / 3]);
    history.add_outages(1, 10_000, |_| None);
    assert_eq!(get_replacement_delay(1, TIMEOUT, history.choose_grace()), Duration::ZERO);
}

#[test]
fn grace_covers_the_usual_outage_until_a_storm_begins() {
    let mut history = History::default();
    history.add_outages(200, 15_000, |index| (index % 10 > 0).then_some(60 + index % 40));
    let grace = history.choose_grace().unwrap();
    assert!((99..120).contains(&grace.as_secs()), "{grace:?}");
    assert_eq!(get_replacement_delay(1, TIMEOUT, Some(grace)), grace);
    assert_eq!(get_replacement_delay(3, TIMEOUT, Some(grace)), TIMEOUT / 3);
    history.add_outages(12, 1000, |_| None);
    assert_eq!(history.choose_grace(), Some(Duration::ZERO));
}

#[test]
fn mass_restart_does_not_make_ranges_wait_for_later_departures() {
    for restart_count in [20, 200, 1000] {
        let mut history = History::default();
        history.add_outages(restart_count, 5, |_| Some(2));
        history.now += Duration::from_secs(60);
        for departure_count in 1..300 {
            history.add_outages(1, 1500, |_| None);
            let limit = if departure_count < 16 { TIMEOUT } else { Duration::ZERO };
            let grace = history.choose_grace().unwrap();
            assert!(grace <= limit, "{grace:?} after {restart_count} and {departure_count}");
        }
    }
}

#[test]
fn storm_is_recognized_until_its_departures_end() {
    let mut history = History::default();
    history.add_outages(100, 15_000, |_| None);
    assert!(!history.is_storm());
    history.add_outages(16, 3000, |_| None);
    for _ in 0..200 {
        assert!(history.is_storm());
        history.add_outages(1, 3000, |_| None);
    }
    history.add_outages(4, 15_000, |_| None);
    assert!(!history.is_storm());
}
