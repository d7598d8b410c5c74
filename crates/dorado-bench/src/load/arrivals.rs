//! Random arrival times and stations. They depend on the seed only, never on a reply.

use std::time::Duration;

use rand::{
    RngExt,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::StdRng,
    seq::SliceRandom,
};

/// The Zipf exponent of writes over stations.
pub const WRITE_SKEW: f64 = 0.8;
/// The Zipf exponent of scans over stations.
pub const SCAN_SKEW: f64 = 0.99;

/// Returns the time to the next event of a Poisson process with `rate` events per second.
pub fn sample_poisson_gap(rate: f64, random: &mut StdRng) -> Duration {
    let gap_s = -(1.0 - random.random::<f64>()).ln() / rate;
    Duration::try_from_secs_f64(gap_s).unwrap_or(Duration::MAX)
}

/// Returns Zipf weights with exponent `skew` over the stations, in a random ranking.
pub fn rank_stations(skew: f64, station_count: u32, random: &mut StdRng) -> WeightedIndex<f64> {
    let mut weights: Vec<f64> =
        (1..=station_count).map(|rank| f64::from(rank).powf(-skew)).collect();
    weights.shuffle(random);
    WeightedIndex::new(weights).expect("there is a station, with a positive weight")
}

/// Returns the time and station of each request in `duration`: Poisson arrivals at `rate` per
/// second, over stations that have Zipf weights with exponent `skew` in a random ranking.
pub fn generate_arrivals(
    rate: f64,
    skew: f64,
    station_count: u32,
    duration: Duration,
    mut random: StdRng,
) -> impl Iterator<Item = (Duration, u32)> {
    let stations = rank_stations(skew, station_count, &mut random);
    let mut time = Duration::ZERO;
    std::iter::from_fn(move || {
        time = time.saturating_add(sample_poisson_gap(rate, &mut random));
        (time < duration).then(|| (time, stations.sample(&mut random) as u32))
    })
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn arrivals_have_the_requested_rate_and_skew() {
        let duration = Duration::from_secs(100);
        let mut counts = [0u32; 100];
        for (_, station) in generate_arrivals(1000.0, 0.8, 100, duration, StdRng::seed_from_u64(1))
        {
            counts[station as usize] += 1;
        }
        assert!((99_000..101_000).contains(&counts.iter().sum::<u32>()));
        counts.sort_unstable();
        let first_to_second = f64::from(counts[99]) / f64::from(counts[98]);
        assert!((first_to_second - 2f64.powf(0.8)).abs() < 0.1, "ratio is {first_to_second}");
    }
}
