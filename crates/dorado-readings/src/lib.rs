//! Weather readings: their keys, their stored form, and the spellings of their numbers and times.
//!
//! ```
//! use dorado_readings::{Field, Label, Reading, Value};
//!
//! let label = Label::new("tempf", "degF");
//! let fields = vec![Field { label, value: Value::from_f64(71.20).unwrap() }];
//! let stored = Reading::new(fields).unwrap().encode();
//! assert_eq!(stored, br#"{"$v":1,"tempf[degF]":71.2}"#);
//! assert_eq!(Reading::decode(&stored).unwrap().get_fields()[0].label.get_unit(), "degF");
//! ```

mod decoder;
mod key;
mod label;
pub mod limits;
pub mod query;
mod reading;
pub mod region;
mod request_target;
pub mod time;
mod unit_symbols;
mod units;
mod upload;
mod value;

pub use dorado_core::registry_key::split_registry_key;

pub use decoder::Decoder;
pub use key::{
    InvalidKey, check_station, create_reading_key, decode_reading_key, split_reading_key,
};
pub use label::Label;
pub use reading::{DecodeError, DuplicateField, Field, Reading};
pub use request_target::extract_query;
pub use unit_symbols::{is_same_unit, is_unit, is_unit_of};
pub use units::{SENDER_TYPE_NAMES, find_ambient_unit, find_unit_in_name, is_ambient_sender};
pub use upload::UploadForm;
pub use value::{MISSING_NUMBER, Number, Value, is_missing_spelling};
