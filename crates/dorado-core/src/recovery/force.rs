//! What an operator asserts with `--force`, because no peer can observe it.

use std::str::FromStr;

/// An operator's assertion. Each includes the preceding one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Force {
    /// Nothing.
    #[default]
    None,
    /// No range has moved to running peers that the selected peer does not know. Known silent peers may have data.
    UnknownPeers,
    /// Silent peers and failed stores will not return.
    SilentPeers,
}

impl Force {
    /// Returns the value of the parameter `force`.
    pub fn as_str(self) -> &'static str {
        match self {
            Force::None => "false",
            Force::UnknownPeers => "unknown-peers",
            Force::SilentPeers => "true",
        }
    }
}

impl From<bool> for Force {
    fn from(is_forced: bool) -> Force {
        if is_forced { Force::SilentPeers } else { Force::None }
    }
}

impl FromStr for Force {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Force, Self::Err> {
        match text.to_ascii_lowercase().as_str() {
            "false" | "0" => Ok(Force::None),
            "unknown-peers" => Ok(Force::UnknownPeers),
            "true" | "1" => Ok(Force::SilentPeers),
            _ => Err("expected true, false or unknown-peers"),
        }
    }
}
