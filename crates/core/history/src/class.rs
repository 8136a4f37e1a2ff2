//! Classes of request, and what a model's run must have shown.
//!
//! A store can refuse one class of request, such as deletes or large values, and serve the rest. Its history is then
//! legal, and says nothing of that class. So each model names its classes here, and a run owes a success of each.
//! `results::obligations` turns these into the list for one plan.

use serde::{Deserialize, Serialize};

use crate::{Call, Counts, GroupModel, Model, Reply, Value};

/// Requests that a store may serve or refuse together. One request may be in several classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// One kind of operation, by its index in [`Model::operations`].
    Operation(u8),
    Feature(Feature),
    /// Writes of a value in one band of the plan's sizes. Each band is twice as large as the one before.
    Size(u8),
}

/// What a request may use beyond its kind of operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Feature {
    /// A dequeue that returns a message.
    Delivery,
    /// One atomic write of several keys or partitions.
    SeveralKeys,
    /// An update that deletes a key.
    Deletion,
    RangeRead,
    /// A poll that returns the first events of a watch which named no revision.
    WatchFromNow,
    /// A poll that returns events of a watch of only some keys of its group.
    PartialWatch,
}

/// A counter that must be above 0 by the end of a run. A client can't produce these at will, so one is enough.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequiredCount {
    /// Its name in the run's [`Counts`].
    pub counter: &'static str,
    pub source: CountSource,
    /// The reason that a result gives if the counter is 0.
    pub lack: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CountSource {
    /// [`Op::count`](crate::Op::count) of every operation.
    Operations,
    /// The same, of those that began while a fault was in force. A run with no faults does not owe it.
    OperationsUnderFaults,
    /// The checker's count of each whole key group.
    Groups,
}

impl RequiredCount {
    pub(crate) fn of_operations(counter: &'static str, lack: impl Into<String>) -> RequiredCount {
        RequiredCount { counter, source: CountSource::Operations, lack: lack.into() }
    }

    pub(crate) fn of_groups(counter: &'static str, lack: impl Into<String>) -> RequiredCount {
        RequiredCount { counter, source: CountSource::Groups, lack: lack.into() }
    }
}

impl Feature {
    /// In the order of their declaration.
    pub const ALL: [Feature; 6] = [
        Feature::Delivery,
        Feature::SeveralKeys,
        Feature::Deletion,
        Feature::RangeRead,
        Feature::WatchFromNow,
        Feature::PartialWatch,
    ];

    /// Whether a correct store may answer any number of such requests without showing the feature, as with an empty poll.
    pub fn may_be_answered_in_vain(self) -> bool {
        matches!(self, Feature::Delivery | Feature::WatchFromNow | Feature::PartialWatch)
    }

    /// Whether such a request writes.
    pub fn writes(self) -> bool {
        matches!(self, Feature::SeveralKeys | Feature::Deletion)
    }
}

impl Model {
    /// The [kinds](Call::kind) of operation that a plan may require.
    pub fn operations(&self) -> Vec<&'static str> {
        match self {
            Model::Register => vec!["read", "write", "cas", "delete"],
            Model::Append => vec!["read", "append"],
            Model::FifoQueue | Model::AtLeastOnceQueue => vec!["enqueue", "dequeue"],
            Model::Group(model) => model.required(),
        }
    }

    /// The counts that a run of this model requires, and that are 0. `under_faults` is `None` if it had no faults.
    pub fn missing_counts(&self, counts: &Counts, under_faults: Option<&Counts>) -> Vec<RequiredCount> {
        let is_missing = |required: &RequiredCount| match required.source {
            CountSource::Operations | CountSource::Groups => counts.get(required.counter) == 0,
            CountSource::OperationsUnderFaults => {
                under_faults.is_some_and(|it| it.get(required.counter) == 0)
            }
        };
        self.group().iter().flat_map(GroupModel::required_counts).filter(is_missing).collect()
    }
}

impl Call {
    /// Whether the call is there to see what the store holds.
    #[inline]
    pub fn observes(&self) -> bool {
        match self {
            Call::Group(call) => call.observes(),
            call => matches!(call, Call::Read | Call::Dequeue),
        }
    }

    /// Visits each feature that the `reply` shows to work, or with no reply, each that the call asked for.
    #[inline]
    pub fn features(&self, reply: Option<&Reply>, visit: &mut dyn FnMut(Feature)) {
        match (self, reply) {
            (Call::Dequeue, None | Some(Reply::Saw(Some(_)))) => visit(Feature::Delivery),
            (Call::Group(call), None) => call.features(None, visit),
            (Call::Group(call), Some(Reply::Group(reply))) => call.features(Some(reply), visit),
            _ => {}
        }
    }

    /// Visits each value that the call asks the store to keep.
    pub fn written_values(&self, visit: &mut dyn FnMut(&Value)) {
        match self {
            Call::Write(value) | Call::Cas { value, .. } | Call::Append(value) | Call::Enqueue(value) => {
                visit(value)
            }
            Call::Group(call) => call.written_values(visit),
            Call::Read | Call::Delete | Call::Dequeue => {}
        }
    }
}
