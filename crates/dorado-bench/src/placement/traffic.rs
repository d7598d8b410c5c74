//! Station-first writes whose Zipf rates drift while new stations appear.

use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::Xoshiro256PlusPlus,
    seq::SliceRandom,
};

/// The steps in which the ranking drifts and stations are added.
const PHASE_COUNT: u64 = 100;

/// The shape of the writes.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Traffic")]
pub struct TrafficOptions {
    /// Readings written per peer
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u64).range(1..))]
    pub readings_per_peer: u64,
    /// Readings at which a range splits
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u64).range(8..))]
    pub range_readings: u64,
    /// Writes per second and peer
    #[arg(long, default_value_t = 0.75, value_parser = parse_positive)]
    pub write_rate: f64,
    /// Zipf exponent of the stations' rates
    #[arg(long, default_value_t = 0.8, value_parser = parse_non_negative)]
    pub skew: f64,
    /// Times during the run that a station gets a new random rank, on average
    #[arg(long, default_value_t = 2.0, value_parser = parse_non_negative)]
    pub drift: f64,
}

/// Parses a finite flag that is at least 0.
fn parse_non_negative(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (0.0..f64::INFINITY).contains(number));
    number.ok_or_else(|| "expected a number that is at least 0".into())
}

/// Parses a finite flag that is greater than 0.
fn parse_positive(text: &str) -> Result<f64, String> {
    let number = parse_non_negative(text).ok().filter(|number| *number > 0.0);
    number.ok_or_else(|| "expected a number that is greater than 0".into())
}

/// Returns the station of each write, in time order.
///
/// Half of the stations exist at the start. The others appear evenly during the run, in the order
/// of their numbers and at a random rank, so the key space also grows at a few points.
pub fn generate_stations(options: &TrafficOptions, station_count: u32, seed: u64) -> Vec<u32> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let write_count = options.readings_per_peer * u64::from(station_count);
    let mut ranking: Vec<u32> = (0..station_count.div_ceil(2)).collect();
    ranking.shuffle(&mut random);
    let mut stations = Vec::with_capacity(write_count as usize);
    for phase in 1..=PHASE_COUNT {
        let active_count = u64::from(station_count) * (PHASE_COUNT + phase) / (2 * PHASE_COUNT);
        for station in ranking.len() as u32..active_count as u32 {
            ranking.insert(random.random_range(0..=ranking.len()), station);
        }
        // A swap gives two stations a new rank.
        let swap_count = options.drift * ranking.len() as f64 / (2 * PHASE_COUNT) as f64;
        for _ in 0..(swap_count + random.random::<f64>()) as usize {
            let [first, second] = [(); 2].map(|()| random.random_range(0..ranking.len()));
            ranking.swap(first, second);
        }
        let weights = (1..=ranking.len()).map(|rank| (rank as f64).powf(-options.skew));
        let ranks = WeightedIndex::new(weights).expect("the first rank has the weight 1");
        let phase_end = (write_count * phase / PHASE_COUNT) as usize;
        stations.resize_with(phase_end, || ranking[ranks.sample(&mut random)]);
    }
    stations
}
