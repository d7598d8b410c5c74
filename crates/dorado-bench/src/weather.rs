//! The readings of the `weather` profile: 14 fields of the Weather Underground protocol.
//!
//! A field is the sum of a daily cycle, a slow trend and the noise of its sensor. It is a pure
//! function of the station's seed and the reading's index, so the checker can regenerate it.

use std::{f64::consts::TAU, fmt::Write};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

const READINGS_PER_DAY: f64 = 5000.0 / 30.0;
/// The readings between two independent values of a trend: about 12 hours.
const TREND_PERIOD: u32 = 83;

struct Field {
    name: &'static str,
    unit: &'static str,
    decimal_count: i32,
    mean: f64,
    /// The amplitudes of the daily cycle, of the trend and of the noise.
    amplitudes: [f64; 3],
    /// A field without negative values is 0 while its sum is below that.
    min_value: f64,
}

const fn define_field(
    (name, unit): (&'static str, &'static str),
    decimal_count: i32,
    mean: f64,
    amplitudes: [f64; 3],
    min_value: f64,
) -> Field {
    Field { name, unit, decimal_count, mean, amplitudes, min_value }
}

/// In the order of the stored form.
const FIELDS: [Field; 14] = [
    define_field(("UV", ""), 1, 0.0, [5.0, 2.0, 0.4], 0.0),
    define_field(("baromin", "inHg"), 3, 29.9, [0.02, 0.4, 0.004], 0.0),
    define_field(("batt1", ""), 2, 1.5, [0.02, 0.02, 0.01], 0.0),
    define_field(("dewptf", "degF"), 1, 42.0, [3.0, 14.0, 0.5], f64::MIN),
    define_field(("humidity2", "%"), 0, 60.0, [12.0, 20.0, 2.0], 0.0),
    define_field(("humidity", "%"), 0, 62.0, [-16.0, 18.0, 2.0], 0.0),
    define_field(("humidityin", "%"), 0, 45.0, [-2.0, 8.0, 0.8], 0.0),
    define_field(("rainin", "in"), 2, -0.07, [0.0, 0.2, 0.02], 0.0),
    define_field(("temp2f", "degF"), 1, 55.0, [8.0, 12.0, 0.4], f64::MIN),
    define_field(("tempf", "degF"), 1, 54.0, [10.0, 14.0, 0.5], f64::MIN),
    define_field(("tempinf", "degF"), 1, 69.0, [2.0, 3.0, 0.1], f64::MIN),
    define_field(("winddir", "deg"), 0, 180.0, [0.0, 130.0, 45.0], 0.0),
    define_field(("windgustmph", "mph"), 1, 7.0, [3.0, 6.0, 3.0], 0.0),
    define_field(("windspeedmph", "mph"), 1, 4.0, [2.0, 4.0, 1.5], 0.0),
];

/// Returns the generator of one use of `station_seed`.
fn create_generator(station_seed: u64, purpose: u64, index: u32) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(station_seed ^ (purpose << 32 | u64::from(index)))
}

fn generate_numbers(station_seed: u64, index: u32) -> [f64; 14] {
    let (knot, offset) = (index / TREND_PERIOD, index % TREND_PERIOD);
    let [mut noise, mut start, mut end] = [(0, index), (1, knot), (1, knot + 1)]
        .map(|(purpose, index)| create_generator(station_seed, purpose, index));
    let cycle = (TAU * f64::from(index) / READINGS_PER_DAY).sin();
    let fraction = f64::from(offset) / f64::from(TREND_PERIOD);
    FIELDS.each_ref().map(|field| {
        let [noise, start, end] = [&mut noise, &mut start, &mut end]
            .map(|generator| generator.random_range::<f64, _>(-1.0..1.0));
        let [daily, slow, fast] = field.amplitudes;
        let trend = start + (end - start) * fraction;
        let sum = field.mean + daily * cycle + slow * trend + fast * noise;
        let scale = 10f64.powi(field.decimal_count);
        // The addition turns -0 into 0.
        (sum.max(field.min_value) * scale).round() / scale + 0.0
    })
}

/// Returns the stored form of a reading.
pub fn generate_stored_form(station_seed: u64, index: u32) -> String {
    let mut text = String::from(r#"{"$v":1"#);
    for (Field { name, unit, .. }, number) in
        FIELDS.iter().zip(generate_numbers(station_seed, index))
    {
        let _ = match *unit {
            "" => write!(text, r#","{name}":{number}"#),
            _ => write!(text, r#","{name}[{unit}]":{number}"#),
        };
    }
    text + "}"
}

/// Returns the parameters with which a console uploads that reading.
pub fn generate_upload_form(station_seed: u64, index: u32) -> String {
    let fields = FIELDS.iter().zip(generate_numbers(station_seed, index));
    Vec::from_iter(fields.map(|(field, number)| format!("{}={number}", field.name))).join("&")
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use dorado_readings::UploadForm;
    use flate2::{Compression, write::ZlibEncoder};

    use super::*;

    #[test]
    fn upload_becomes_the_stored_form_of_about_250_bytes() {
        for index in 0..2000 {
            let (text, mut form) = (generate_upload_form(7, index), UploadForm::default());
            form.add_parameters(text.as_bytes());
            let expected = generate_stored_form(7, index);
            assert_eq!(String::from_utf8(form.create_reading().encode()).unwrap(), expected);
            assert!((245..=285).contains(&expected.len()), "{expected}");
        }
    }

    /// The minimums are the bytes per reading that zlib leaves of the same quantity, in the least
    /// compressible month of 2018 at a WH1080 station (mbirth/pywws-data-falkensee, CC BY 4.0).
    /// That has no `UV` and no `batt1`.
    #[test]
    fn no_field_compresses_better_than_a_real_one() {
        let minimums =
            [0.0, 1.14, 0.0, 1.07, 0.64, 0.64, 0.31, 0.12, 1.07, 1.07, 0.59, 0.54, 0.67, 0.58];
        for seed in [1 << 40, 2 << 40, 3 << 40] {
            let readings = Vec::from_iter((0..5000).map(|index| generate_numbers(seed, index)));
            for (column, min_bytes) in minimums.into_iter().enumerate() {
                let mut encoder = ZlibEncoder::new(Vec::new(), Compression::default());
                readings.iter().for_each(|row| writeln!(encoder, "{}", row[column]).unwrap());
                let byte_count = encoder.finish().unwrap().len() as f64 / 5000.0;
                assert!(byte_count >= min_bytes, "{} takes {byte_count} B", FIELDS[column].name);
            }
        }
    }
}
