//! The answer to a probe that may have to be repeated.

use fault_protocol::Evidence;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Observation {
    pub evidence: Evidence,
    /// False if asking again a little later may confirm it.
    pub settled: bool,
}

impl From<Evidence> for Observation {
    fn from(evidence: Evidence) -> Observation {
        Observation { evidence, settled: true }
    }
}
