//! The six verdicts, and the reasons for the five that are not a pass.

use std::fmt;

use history::{InvalidReason, ReasonClass};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// In order of precedence: the first that applies is the verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    /// The record has a gap.
    Incomplete,
    /// The verifier has confirmed a witness, under skew bounds that held.
    Violation,
    /// The store crashed by itself, or did not serve again after a heal, and the tester was not the cause.
    StoreFailure,
    /// The run did not carry out its plan, so it proves nothing about the store.
    Invalid,
    /// At least one key was not decided.
    Unknown,
    /// None of the above, and the verifier has replayed a legal order for every key.
    Pass,
}

impl Verdict {
    pub fn exit_code(self) -> u8 {
        match self {
            Verdict::Pass => 0,
            Verdict::Violation => 1,
            Verdict::Unknown => 3,
            Verdict::Incomplete => 4,
            Verdict::Invalid => 5,
            Verdict::StoreFailure => 6,
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Verdict::Incomplete => "incomplete",
            Verdict::Violation => "violation",
            Verdict::StoreFailure => "store-failure",
            Verdict::Invalid => "invalid",
            Verdict::Unknown => "unknown",
            Verdict::Pass => "pass",
        })
    }
}

/// One reason why the verdict is not a pass.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[non_exhaustive]
pub struct Reason {
    pub verdict: Verdict,
    /// Only an `invalid` reason has a class, and the results of earlier versions have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub class: Option<ReasonClass>,
    pub why: String,
}

impl Reason {
    pub fn incomplete(why: impl Into<String>) -> Reason {
        Reason { verdict: Verdict::Incomplete, class: None, why: why.into() }
    }

    pub fn store_failure(why: impl Into<String>) -> Reason {
        Reason { verdict: Verdict::StoreFailure, class: None, why: why.into() }
    }

    /// The run is invalid for a [`ReasonClass::Shortfall`].
    pub fn shortfall(why: impl Into<String>) -> Reason {
        InvalidReason::shortfall(why).into()
    }

    /// The run is invalid for a [`ReasonClass::Suspicion`].
    pub fn suspicion(why: impl Into<String>) -> Reason {
        InvalidReason::suspicion(why).into()
    }

    pub fn unknown(why: impl Into<String>) -> Reason {
        Reason { verdict: Verdict::Unknown, class: None, why: why.into() }
    }

    /// Whether more testing can make up for it. No other reason may ever be dropped.
    pub fn is_shortfall(&self) -> bool {
        self.verdict == Verdict::Invalid && self.class == Some(ReasonClass::Shortfall)
    }
}

impl From<InvalidReason> for Reason {
    fn from(InvalidReason { class, why }: InvalidReason) -> Reason {
        Reason { verdict: Verdict::Invalid, class: Some(class), why }
    }
}
