//! Why a run did not go as planned.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A problem ends the load and rules out a pass. Each is stored as one string, as in every version of the record, so the
/// stored names must never change.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Problem {
    /// The user or a hunt ended the run early, so the evidence that it lacks is no fault of the store's.
    #[serde(rename = "the run was cancelled")]
    Cancelled,
    /// A fetch found the run dead, and reached its verdict in place of a controller.
    #[serde(rename = "the run ended with no final result")]
    NoResult,
    /// Anything else, described for people. It may be the store's doing.
    #[serde(untagged)]
    Other(String),
}

impl From<String> for Problem {
    fn from(why: String) -> Problem {
        Problem::Other(why)
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Problem::Cancelled => "the run was cancelled",
            Problem::NoResult => "the run ended with no final result",
            Problem::Other(why) => why,
        })
    }
}

impl std::error::Error for Problem {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_problems_of_an_earlier_version_keep_their_meaning() {
        let stored = r#"["the run was cancelled","the run ended with no final result","n1 did not start"]"#;
        let problems = [Problem::Cancelled, Problem::NoResult, Problem::Other("n1 did not start".into())];
        assert_eq!(serde_json::from_str::<[Problem; 3]>(stored).unwrap(), problems);
        assert_eq!(serde_json::to_string(&problems).unwrap(), stored);
    }
}
