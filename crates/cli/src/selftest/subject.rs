//! What a trial is of.

use history::Model;
use serde::Deserialize;

/// A seeded bug, or the want of one.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Subject {
    #[serde(rename = "name")]
    pub bug: String,
    pub model: Model,
}

impl Subject {
    pub const CLEAN: &str = "none";

    pub fn is_control(&self) -> bool {
        self.bug == Self::CLEAN
    }
}
