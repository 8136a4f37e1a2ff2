//! The part of an unsealed record that is known to lack nothing.
//!
//! A stream whose files are all absent leaves no trace, and may have made the writes that the others read. So a record
//! with no manifest can be checked only up to a time for which its streams are listed elsewhere. The controller lists them
//! among its events as the run goes on.

use std::ops::Range;

use history::Time;
use serde::{Deserialize, Serialize};

use crate::{Closure, Sealed, Stream};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Prefix {
    /// Every operation that began before this is in one of the `streams`.
    pub until: Time,
    pub streams: Vec<Listed>,
}

/// A stream of operations, which may still have been growing when it was listed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub stream: Stream,
    pub workers: Range<i64>,
    /// `None` if the stream was open. It is then read as far as its files go, and the rest is a gap.
    pub closure: Option<Closure>,
}

impl From<&Sealed> for Listed {
    fn from(sealed: &Sealed) -> Listed {
        Listed { stream: sealed.stream, workers: sealed.workers.clone(), closure: Some(sealed.closure) }
    }
}
