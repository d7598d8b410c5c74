//! `dorado station`, and the flags that select stations by their coordinates.

use std::process::ExitCode;

use dorado_client::{RegionQuery, StationDetails};
use dorado_readings::region::Region;

use super::{Target, explain_write_error, parse_station};
use crate::{create_usage_error, terminal::print_json};

/// A change of the station registry.
#[derive(Debug, clap::Subcommand)]
pub enum StationCommand {
    /// Set a station's coordinates, elevation or name, and print its entry. The rest stays
    Set {
        #[command(flatten)]
        request: StationRequest,
        /// Degrees north, from -90 to 90
        #[arg(long, value_name = "DEGREES", allow_negative_numbers = true, value_parser = parse_finite_number)]
        latitude: Option<f64>,
        /// Degrees east, from -180 to 180
        #[arg(long, value_name = "DEGREES", allow_negative_numbers = true, value_parser = parse_finite_number)]
        longitude: Option<f64>,
        /// Meters above sea level
        #[arg(long, value_name = "METERS", allow_negative_numbers = true, value_parser = parse_finite_number)]
        elevation: Option<f64>,
        /// A name for people
        #[arg(long, value_name = "TEXT")]
        name: Option<String>,
    },
    /// Remove a station's entry, and print it. The readings stay
    Remove(StationRequest),
}

/// The arguments of a command on one station.
#[derive(Debug, clap::Args)]
pub struct StationRequest {
    /// The station, as in the keys of its readings
    #[arg(value_parser = parse_station)]
    station: String,
    #[command(flatten)]
    target: Target,
}

/// Selects the registered stations of a region.
#[derive(Debug, clap::Args)]
pub struct RegionFlags {
    /// Only the stations within --radius of this position
    #[arg(long, value_name = "LATITUDE,LONGITUDE", allow_hyphen_values = true)]
    near: Option<String>,
    /// The distance from --near, such as 50km, 30mi or 500m
    #[arg(long, value_name = "DISTANCE")]
    radius: Option<String>,
    /// Only the stations in this box
    #[arg(long, value_name = "WEST,SOUTH,EAST,NORTH", allow_hyphen_values = true)]
    bbox: Option<String>,
}

impl RegionFlags {
    /// Fails with a usage error if the flags are no region.
    pub fn create_query(self) -> anyhow::Result<RegionQuery> {
        let RegionFlags { near, radius, bbox } = self;
        Region::parse(near.as_deref(), radius.as_deref(), bbox.as_deref())
            .map_err(create_usage_error)?;
        Ok(RegionQuery { near, radius, bbox })
    }
}

/// Runs `command`.
pub async fn run_station_command(command: StationCommand) -> anyhow::Result<ExitCode> {
    let (StationRequest { station, mut target }, update) = match command {
        StationCommand::Set { request, latitude, longitude, elevation, name } => {
            (request, Some(StationDetails { latitude, longitude, elevation, name }))
        }
        StationCommand::Remove(request) => (request, None),
    };
    target.use_station_login(Some(&station))?;
    let client = target.connect().await?;
    let result = match update {
        Some(update) => client.update_station(&station, &update).await,
        None => client.remove_station(&station).await,
    };
    print_json(&result.map_err(explain_write_error)?)
}

/// JSON would send an infinity as null, which keeps the old value.
fn parse_finite_number(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|number: &f64| number.is_finite())
        .ok_or("expected a number such as 52.56")
}
