//! The flags that make `put` and `delete` conditional.

use clap::builder::NonEmptyStringValueParser;
use dorado_client::Precondition;

/// The state that a key must have for a write to take effect.
#[derive(Debug, clap::Args)]
#[group(multiple = false)]
pub struct PreconditionFlags {
    /// Write only if the key's value has this version, or any version with '*'. Otherwise exit with 6
    #[arg(long, value_name = "VERSION", value_parser = NonEmptyStringValueParser::new())]
    if_match: Option<String>,
    /// Write only if the key has no value. Otherwise exit with 6
    #[arg(long, value_name = "'*'", value_parser = ["*"], hide_possible_values = true)]
    if_none_match: Option<String>,
}

impl PreconditionFlags {
    pub fn create_precondition(&self) -> Option<Precondition> {
        let absence = self.if_none_match.as_ref().map(|_| Precondition::IsAbsent);
        self.if_match.as_deref().map(Precondition::from_if_match).or(absence)
    }
}
