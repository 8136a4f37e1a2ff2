//! The inputs of a verdict that are decided in the coordination store, as the leading controller repeats them in the record.
//!
//! A killed run may leave nothing but its record. With these events, each prefix of that record can be judged by itself.
//! The interval of each runs from the load's start to the time at which the controller saw the value.

use std::collections::BTreeMap;

use history::{NodeId, Restore, Time};
use record::Listed;
use serde::{Deserialize, Serialize};

use crate::journal::{Episode, Incident};
use crate::{Harm, Problem, StoreFailure};

/// An event replaces any earlier one about the same stream, episode or other subject.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ControlEvent {
    Stream(Listed),
    /// How far the run has come since its load began.
    Progress {
        load_ended: Option<Time>,
        healed: Option<Time>,
        drained_without: Vec<NodeId>,
        harm: Option<Harm>,
    },
    Problem(Problem),
    /// How an earlier cluster failed after a crash in its first start.
    FailedFirstStart(Box<StoreFailure>),
    /// The episode at this place in the fault journal, without what only the search reads.
    Episode {
        number: usize,
        episode: Box<Episode>,
    },
    /// The unplanned event at this place in the fault journal.
    Unplanned {
        number: usize,
        incident: Incident,
    },
    /// Why the nemesis stopped waiting for the store.
    GaveUp(String),
    /// A restore that has finished. It `was_read` if the drivers had read every old key before it.
    Restored {
        restore: Restore,
        was_read: bool,
    },
    /// The restore that is under way, if one is.
    Restoring(Option<Restore>),
    /// The record has all that bears on the time until the end of this event's interval: every stream is listed, the
    /// nodes and their hosts were looked at afterwards, and what was found is logged. That holds only for a reader who
    /// has at least so many `events` of each source.
    PrefixEnds {
        run: String,
        segments_ended: usize,
        events: BTreeMap<String, usize>,
    },
}
