//! Questions about the readings of one, several or all stations.
//!
//! The answer is a stream of records in the stored form of a reading, which ends with a summary as a
//! scan does. So every format of a scan can carry it.

mod formats;
mod parameters;
mod station;
mod stations;
mod table;

use dorado_node::Node;
use dorado_readings::limits::RowLimits;
use futures::{StreamExt, stream};

use self::{
    parameters::{Rows, parse_question},
    stations::answer_question,
};
use crate::{
    openapi::ReadingsBody,
    request::{ApiRequest, ApiResult},
    routes::registry::RegionParameters,
};

/// Read the readings of stations, or their statistics
#[utoipa::path(
    get, path = "/v1/readings", operation_id = "query_readings",
    params(
        ("station" = Option<Vec<String>>, Query, description = "A station. Repeat it for several; by default all."),
        RegionParameters,
        ("last" = Option<String>, Query, description = "From this long ago, such as `30d`"),
        ("since" = Option<String>, Query, description = "From this time, which is UTC unless it has an offset"),
        ("until" = Option<String>, Query, description = "To before this time"),
        ("latest" = Option<bool>, Query, description = "Only each station's last reading of the period"),
        ("field" = Option<Vec<String>>, Query, description = "A field, by its stored or common name. Repeat it for several; by default all."),
        ("units" = Option<String>, Query, description = "`metric` or `us`: convert units, and use common names"),
        ("aggregate" = Option<Vec<String>>, Query, description = "`mean`, `min` or `max`. Repeat it for several."),
        ("every" = Option<String>, Query, description = "`hour` or `day`: the period of one row of statistics"),
        ("time_zone" = Option<String>, Query, description = "The zone in which those begin, by default UTC"),
        ("format" = Option<String>, Query, description = "`json`, `csv`, `arrow` or `parquet`, instead of the header `Accept`"),
        ("allow_losses" = Option<bool>, Query, description = "Return CSV, Arrow or Parquet although a closed loss or the retention policy may have removed readings"),
        ("start" = Option<String>, Query, description = "Inclusive lower bound of the keys that are read"),
        ("end" = Option<String>, Query, description = "Exclusive upper bound of those keys"),
        ("keys_only" = Option<bool>, Query, description = "Read no values"),
    ),
    responses((
        status = 200,
        description = "The rows in key order, and whether they are complete",
        content(
            (ReadingsBody = "application/json"),
            ("text/csv"),
            ("application/vnd.apache.arrow.stream"),
            ("application/vnd.apache.parquet"),
            ("application/x-dorado-frames"),
            ("application/x-dorado-reading-columns-v1"),
        ),
    )),
)]
pub async fn handle_readings(node: Node, request: ApiRequest) -> ApiResult {
    let question = parse_question(&request)?;
    let format = formats::select_format(&request)?;
    let keys_only = question.keys_only;
    let limits = RowLimits::for_question(matches!(question.rows, Rows::Statistics(_)));
    let account = request.body.get_account().clone();
    let mut events = answer_question(node, account.clone(), question).await.boxed();
    // The headers wait for the first event, so that a request that finds no memory gets a 503.
    let events = stream::iter(events.next().await).chain(events).boxed();
    formats::create_response(&request.head.headers, &account, format, keys_only, limits, events)
        .await
}
