//! Collects the ambiguities of a file, so that one run names every flag that it needs.

use anyhow::bail;

const MAX_AMBIGUITY_COUNT: usize = 50;

/// The first message for each column and flag. The column is `None` for the station and the time.
#[derive(Default)]
pub struct Ambiguities(Vec<(Option<usize>, String)>);

impl Ambiguities {
    pub fn add_error(&mut self, column_index: Option<usize>, error: &anyhow::Error) {
        let message = format!("{error:#}");
        let is_known = self.0.iter().any(|(other_index, other)| {
            *other_index == column_index && find_flag(other) == find_flag(&message)
                || find_advice(other).is_some_and(|advice| Some(advice) == find_advice(&message))
        });
        if !is_known && self.0.len() < MAX_AMBIGUITY_COUNT {
            self.0.push((column_index, message));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails with all messages, if there are any.
    pub fn check_file(self) -> anyhow::Result<()> {
        match &Vec::from_iter(self.0.into_iter().map(|(_, message)| message))[..] {
            [] => Ok(()),
            [message] => bail!("{message}"),
            messages => bail!("{} ambiguities:\n- {}", messages.len(), messages.join("\n- ")),
        }
    }
}

/// Returns `message` from its first flag on.
fn find_advice(message: &str) -> Option<&str> {
    Some(message.split_once(" --")?.1)
}

fn find_flag(message: &str) -> Option<&str> {
    find_advice(message)?.split(' ').next()
}
