//! Why a legal history earns no pass, and whether more testing could make up for that.
//!
//! A fresh cluster, a replay and a hunt's next run each go on after a run that was not valid. They may leave behind only its
//! shortfalls. The code that makes a reason is the only code that knows which sort it is, so there is no default.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ReasonClass {
    /// Too little was tested. More testing can make up for that.
    Shortfall,
    /// A broken store would explain what was seen, or the evidence that is missing. Nothing makes up for that.
    Suspicion,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InvalidReason {
    pub class: ReasonClass,
    pub why: String,
}

impl InvalidReason {
    pub fn shortfall(why: impl Into<String>) -> InvalidReason {
        InvalidReason { class: ReasonClass::Shortfall, why: why.into() }
    }

    pub fn suspicion(why: impl Into<String>) -> InvalidReason {
        InvalidReason { class: ReasonClass::Suspicion, why: why.into() }
    }

    /// The text of all the `reasons` in one line, which is empty if there are none.
    pub fn join(reasons: &[InvalidReason]) -> String {
        Vec::from_iter(reasons.iter().map(|reason| reason.why.as_str())).join("; ")
    }
}
