//! The parsers of flags and files, for `dorado-fuzz`. This is no stable interface.

use clap::Parser;

pub use crate::{
    client::mirror::open_chunks as open_mirror_chunks,
    network::{
        cutoff_record::CutoffRecord,
        enrolment::{parse_volunteers, split_enrolment_code},
        policy_record::parse_policy,
    },
    node::monthly_limit::parse_usage,
};

/// Returns true if `words` are a valid command line. It looks up the name in any flag that takes an address.
pub fn is_valid_command_line(words: &[&str]) -> bool {
    crate::Arguments::try_parse_from(words).is_ok()
}
