//! Regions of the Earth, and the cells of the registry's spatial index that cover them.
//!
//! A cell is one degree of latitude by 0.01 degrees of longitude, and cells sort by latitude first.
//! So a region is one interval of cells for each degree of latitude, or two across the date line.

use std::{fmt, ops::RangeInclusive};

const EARTH_RADIUS_METERS: f64 = 6_371_008.8;
/// Widens the cells of a region by more than any rounding error.
const MARGIN_DEGREES: f64 = 1e-6;
const RADIUS_UNITS: [(&str, f64); 3] = [("km", 1000.0), ("mi", 1609.344), ("m", 1.0)];

/// A position in degrees north and east.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Coordinates {
    latitude: f64,
    longitude: f64,
}

impl Coordinates {
    /// Fails unless `latitude` is from -90 to 90, and `longitude` from -180 to 180.
    pub fn new(latitude: f64, longitude: f64) -> Result<Coordinates, String> {
        for (name, degrees, limit) in
            [("latitude", latitude, 90.0), ("longitude", longitude, 180.0)]
        {
            if !(-limit..=limit).contains(&degrees) {
                return Err(format!("{name} is {degrees}, expected -{limit} to {limit}"));
            }
        }
        Ok(Coordinates { latitude, longitude })
    }

    /// Returns the cell of the index that has this position.
    pub fn find_cell(self) -> Cell {
        Cell::new(self.latitude, self.longitude)
    }

    /// Returns the angle between both positions at the center of a spherical Earth, in degrees.
    fn compute_angle(self, other: Coordinates) -> f64 {
        let haversine = |degrees: f64| (degrees.to_radians() / 2.0).sin().powi(2);
        let cosine = |degrees: f64| degrees.to_radians().cos();
        let sum = haversine(self.latitude - other.latitude)
            + cosine(self.latitude)
                * cosine(other.latitude)
                * haversine(self.longitude - other.longitude);
        (2.0 * sum.sqrt().min(1.0).asin()).to_degrees()
    }
}

/// A cell of the index. Its text sorts as it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cell {
    row: u8,
    column: u16,
}

impl Cell {
    fn new(latitude: f64, longitude: f64) -> Cell {
        Cell { row: (latitude + 90.0) as u8, column: ((longitude + 180.0) * 100.0) as u16 }
    }
}

impl fmt::Display for Cell {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:03}{:05}", self.row, self.column)
    }
}

/// A part of the Earth. It includes its border.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Region {
    /// The positions within a distance.
    Circle {
        /// The center.
        center: Coordinates,
        /// The distance, as an angle at the center of the Earth.
        radius_degrees: f64,
    },
    /// A bounding box. It crosses the date line if its west is east of its east.
    Rectangle {
        /// The lowest latitude, and the western longitude.
        southwest: Coordinates,
        /// The highest latitude, and the eastern longitude.
        northeast: Coordinates,
    },
}

impl Region {
    /// Parses the parameters `near`, `radius` and `bbox`. Returns `None` if all are absent.
    pub fn parse(
        near: Option<&str>,
        radius: Option<&str>,
        bbox: Option<&str>,
    ) -> Result<Option<Region>, String> {
        match (near, radius, bbox) {
            (None, None, None) => Ok(None),
            (Some(near), Some(radius), None) => {
                let [latitude, longitude] = parse_numbers("near", near, "LATITUDE,LONGITUDE")?;
                let radius_degrees = (parse_meters(radius)? / EARTH_RADIUS_METERS).to_degrees();
                let center = Coordinates::new(latitude, longitude)?;
                Ok(Some(Region::Circle { center, radius_degrees }))
            }
            (None, None, Some(bbox)) => {
                let [west, south, east, north] =
                    parse_numbers("bbox", bbox, "WEST,SOUTH,EAST,NORTH")?;
                let (southwest, northeast) =
                    (Coordinates::new(south, west)?, Coordinates::new(north, east)?);
                match south <= north {
                    true => Ok(Some(Region::Rectangle { southwest, northeast })),
                    false => Err(format!("`bbox` has the south {south} above the north {north}")),
                }
            }
            (_, _, Some(_)) => Err("`bbox` excludes `near` and `radius`".into()),
            _ => Err("`near` and `radius` require each other".into()),
        }
    }

    /// Returns true if `position` is in this region.
    pub fn contains(&self, position: Coordinates) -> bool {
        match *self {
            Region::Circle { center, radius_degrees } => {
                center.compute_angle(position) <= radius_degrees
            }
            Region::Rectangle { southwest, northeast } => {
                let longitudes = unwrap_longitudes(southwest, northeast);
                let has_turn = |turn: f64| longitudes.contains(&(position.longitude + turn));
                (southwest.latitude..=northeast.latitude).contains(&position.latitude)
                    && (position.latitude.abs() == 90.0
                        || [-360.0, 0.0, 360.0].into_iter().any(has_turn))
            }
        }
    }

    /// Returns intervals of cells that contain every position of this region.
    pub fn list_cells(&self) -> Vec<RangeInclusive<Cell>> {
        let (south, north, longitudes) = match *self {
            Region::Circle { center: Coordinates { latitude, longitude }, radius_degrees } => {
                let sine = radius_degrees.to_radians().sin() / latitude.to_radians().cos();
                let half_width = sine.min(1.0).asin().to_degrees();
                let longitudes = longitude - half_width..=longitude + half_width;
                (latitude - radius_degrees, latitude + radius_degrees, longitudes)
            }
            Region::Rectangle { southwest, northeast } => {
                (southwest.latitude, northeast.latitude, unwrap_longitudes(southwest, northeast))
            }
        };
        let (south, north) = (south - MARGIN_DEGREES, north + MARGIN_DEGREES);
        let (west, east) = match south <= -90.0 || north >= 90.0 {
            true => (-180.0, 180.0),
            false => (longitudes.start() - MARGIN_DEGREES, longitudes.end() + MARGIN_DEGREES),
        };
        let spans = match east - west >= 360.0 {
            true => vec![(-180.0, 180.0)],
            false => Vec::from(
                [-360.0, 0.0, 360.0]
                    .map(|turn| ((west + turn).max(-180.0), (east + turn).min(180.0))),
            ),
        };
        let rows = south.max(-90.0).floor() as i8..=north.min(90.0).floor() as i8;
        let list_row = |row: i8| {
            let spans = spans.iter().filter(|(west, east)| west <= east);
            spans
                .map(move |&(west, east)| Cell::new(row.into(), west)..=Cell::new(row.into(), east))
        };
        rows.flat_map(list_row).collect()
    }
}

/// Returns the longitudes of a rectangle, which exceed 180 beyond the date line.
fn unwrap_longitudes(southwest: Coordinates, northeast: Coordinates) -> RangeInclusive<f64> {
    let (west, east) = (southwest.longitude, northeast.longitude);
    west..=if east < west { east + 360.0 } else { east }
}

fn parse_numbers<const COUNT: usize>(
    name: &str,
    text: &str,
    form: &str,
) -> Result<[f64; COUNT], String> {
    let numbers: Option<Vec<f64>> = text.split(',').map(|part| part.trim().parse().ok()).collect();
    (numbers.and_then(|numbers| numbers.try_into().ok()))
        .ok_or_else(|| format!("`{name}` is {text:?}, expected {form} in degrees"))
}

fn parse_meters(text: &str) -> Result<f64, String> {
    let lowercase = text.trim().to_lowercase();
    let parse_with_unit = |(unit, meters): (&str, f64)| {
        Some(lowercase.strip_suffix(unit)?.trim_end().parse::<f64>().ok()? * meters)
    };
    (RADIUS_UNITS.into_iter().find_map(parse_with_unit))
        .filter(|meters| (0.0..f64::INFINITY).contains(meters))
        .ok_or_else(|| {
            format!("`radius` is {text:?}, expected a distance such as 50km, 30mi or 500m")
        })
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    fn parse_circle(near: &str, radius: &str) -> Region {
        Region::parse(Some(near), Some(radius), None).unwrap().unwrap()
    }

    /// Favors the limits, where the poles and the date line are.
    fn generate_degrees(limit: f64) -> impl Strategy<Value = f64> {
        prop_oneof![
            -limit..=limit,
            limit - 2.0..=limit,
            -limit..=2.0 - limit,
            Just(limit),
            Just(-limit)
        ]
    }

    fn generate_position() -> impl Strategy<Value = Coordinates> {
        (generate_degrees(90.0), generate_degrees(180.0))
            .prop_map(|(latitude, longitude)| Coordinates { latitude, longitude })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 5000, ..Default::default() })]

        #[test]
        fn cells_of_a_region_have_its_positions(positions in [generate_position(), generate_position(), generate_position()]) {
            let [first, second, third] = positions;
            let circle = Region::Circle { center: first, radius_degrees: first.compute_angle(second) };
            prop_assert!(circle.contains(second));
            for region in [circle, Region::Rectangle { southwest: first, northeast: second }] {
                let cells = region.list_cells();
                for position in [first, second, third].into_iter().filter(|at| region.contains(*at)) {
                    prop_assert!(cells.iter().any(|cells| cells.contains(&position.find_cell())));
                }
            }
        }
    }

    #[test]
    fn distance_is_measured_across_the_date_line_and_the_pole() {
        // Each pair is 0.4 degrees apart, which is 44.5 km.
        for (near, latitude, longitude) in [("0,179.8", 0.0, -179.8), ("89.8,10", 89.8, -170.0)] {
            let position = Coordinates { latitude, longitude };
            assert!(parse_circle(near, "44.5 km").contains(position));
            assert!(!parse_circle(near, "44400m").contains(position));
            assert!(parse_circle(near, "50km").list_cells().len() <= 4);
        }
    }
}
