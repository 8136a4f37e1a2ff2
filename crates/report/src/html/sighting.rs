//! When each violation was observed, and which fault it is attributed to.
//!
//! The last fault before a bad read is a poor guess, since a key that was damaged by one fault may not be read until
//! five others have passed. But the true cause lies somewhere within nearly every witness, while the unrelated faults
//! there vary. So the kind of fault that the most witnesses span gets all of those, then the next kind gets what is
//! left, and so on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use history::{Moment, NodeId, Op, jsonl};
use plan::FaultKind;
use verdict::Violation;

use crate::html::faults::{Band, Bands};
use crate::html::source::Source;

pub struct Sighting<'a> {
    pub violation: &'a Violation,
    /// The witness's operations, sorted by start. Empty if the witness can't be read.
    pub ops: Vec<Op>,
    pub setting: Setting,
}

/// What was being done to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Setting {
    BeforeAnyFault,
    Across(FaultKind),
    Uncounted,
    BetweenFaults,
    /// A history file does not say.
    Unknown,
}

impl<'a> Sighting<'a> {
    pub fn all(source: &'a Source, bands: &Bands) -> Vec<Sighting<'a>> {
        let violations = source.run_verdict().all_violations();
        let mut sightings: Vec<_> =
            violations.map(|violation| Sighting::of(violation, source, bands)).collect();
        blame(&mut sightings, bands);
        sightings
    }

    fn of(violation: &'a Violation, source: &Source, bands: &Bands) -> Sighting<'a> {
        let parse = |object| jsonl::parse_object(&source.header, object).ok().map(|(_, op)| op);
        let mut ops: Vec<Op> = violation.witness.iter().map(parse).collect::<Option<_>>().unwrap_or_default();
        ops.sort_by_key(|op| (op.start.0, op.latest()));
        let mut sighting = Sighting { violation, ops, setting: Setting::Unknown };
        if source.run().is_some() && !sighting.ops.is_empty() {
            sighting.setting = if bands.any_uncounted_during(&sighting.stretch()) {
                Setting::Uncounted
            } else if bands.any_fault_by(sighting.shown()) {
                Setting::BetweenFaults
            } else {
                Setting::BeforeAnyFault
            };
        }
        sighting
    }

    /// When the witness was complete.
    pub fn shown(&self) -> Moment {
        self.ops.iter().map(last_heard).max().unwrap_or(Moment(0))
    }

    /// From the start of the witness's first operation, until the witness was complete.
    pub fn stretch(&self) -> RangeInclusive<Moment> {
        self.ops.first().map_or(Moment(0), |op| op.start.exact())..=self.shown()
    }

    /// The node that answered the witness's last operation.
    pub fn node(&self) -> Option<NodeId> {
        self.ops.last()?.node
    }

    /// The first fault of the kind that the violation is attributed to.
    pub fn suspect<'b>(&self, bands: &'b Bands) -> Option<&'b Band<'b>> {
        bands.during(&self.stretch()).find(|band| self.setting == Setting::Across(band.kind()))
    }
}

/// An operation's end, or its start if it had none.
pub fn last_heard(op: &Op) -> Moment {
    op.end().unwrap_or(op.start).exact()
}

fn blame(sightings: &mut [Sighting], bands: &Bands) {
    let spanned = |sighting: &Sighting| bands.during(&sighting.stretch()).map(Band::kind).collect();
    let mut open: Vec<(BTreeSet<FaultKind>, _)> = sightings.iter_mut().map(|it| (spanned(it), it)).collect();
    while let Some(kind) = commonest(open.iter().flat_map(|(kinds, _)| kinds)) {
        for (_, sighting) in open.extract_if(.., |(kinds, _)| kinds.contains(&kind)) {
            sighting.setting = Setting::Across(kind);
        }
    }
}

fn commonest<'a>(kinds: impl Iterator<Item = &'a FaultKind>) -> Option<FaultKind> {
    let mut counts = BTreeMap::<FaultKind, u64>::new();
    kinds.for_each(|&kind| *counts.entry(kind).or_default() += 1);
    counts.into_iter().max_by_key(|&(_, count)| count).map(|(kind, _)| kind)
}

impl Setting {
    /// Completes a phrase such as "3 stale reads …".
    pub fn words(self) -> String {
        match self {
            Setting::BeforeAnyFault => "before any fault".into(),
            Setting::Across(kind) => format!("around {kind} faults"),
            Setting::Uncounted => "around a fault that was unplanned or does not count".into(),
            Setting::BetweenFaults => "with no fault in force".into(),
            Setting::Unknown => String::new(),
        }
    }
}
