//! An incident that may have harmed the store, and so ends a segment of the run.

use history::Time;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::journal::Nodes;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Harm {
    /// The incident began after this time.
    pub since: Time,
    /// The nodes that did not survive it, and get no final reads. They are numbered from 0.
    #[schemars(with = "Vec<u16>")]
    pub lost: Nodes,
    pub what: String,
}
