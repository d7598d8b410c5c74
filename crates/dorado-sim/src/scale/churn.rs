//! The schedule of departures, joins and returns.

use std::{collections::BTreeMap, time::Duration};

use super::{ScaleOptions, workload::generate_poisson_times};
use crate::Random;

/// What happens to one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ChurnEvent {
    /// Its process ends. It keeps its disk only if it will return.
    Departure { index: usize, will_return: bool },
    /// Its process starts, with an empty disk unless it returns.
    Start { index: usize },
}

pub(super) struct ChurnSchedule {
    /// The events, in the order of their time from the start of the load.
    pub events: Vec<(Duration, ChurnEvent)>,
    /// The first peers, and those that join.
    pub host_count: usize,
}

impl ChurnSchedule {
    pub fn generate(options: &ScaleOptions, random: &mut Random) -> ChurnSchedule {
        let peer_count = options.peers as f64;
        let rate = peer_count * std::f64::consts::LN_2 / options.median_session.as_secs_f64();
        let times = generate_poisson_times(rate, options.get_load_duration(), random.fork_stream());
        let mut departures: Vec<_> = times.map(|time| (time, true)).collect();
        for _ in 0..(options.storm_fraction * peer_count).round() as usize {
            departures.push((options.warmup + random.generate_duration(options.duration), false));
        }
        departures.sort();
        let mut schedule = ChurnSchedule { events: Vec::new(), host_count: options.peers };
        let mut running_indexes: Vec<_> = (0..options.peers).collect();
        let mut returns = BTreeMap::new();
        for (time, is_replaced) in departures {
            let returned = returns.extract_if(..(time, 0), |_, _| true);
            running_indexes.extend(returned.map(|((_, index), ())| index));
            // The load and the joins need a peer.
            if running_indexes.len() == 1 {
                continue;
            }
            let index = running_indexes.swap_remove(random.generate_below(running_indexes.len()));
            let will_return = random.generate_bool(options.return_fraction);
            schedule.events.push((time, ChurnEvent::Departure { index, will_return }));
            if will_return {
                returns.insert((time + options.return_delay, index), ());
                schedule.events.push((time + options.return_delay, ChurnEvent::Start { index }));
            } else if is_replaced {
                running_indexes.push(schedule.host_count);
                schedule.events.push((time, ChurnEvent::Start { index: schedule.host_count }));
                schedule.host_count += 1;
            }
        }
        schedule.events.sort_by_key(|(time, _)| *time);
        schedule
    }
}
