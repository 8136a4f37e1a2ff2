//! When each violation was observed, and what was being done to the store then.
//!
//! None of this names a cause. A run has a fault in force for most of its time, so some fault is near every witness, and only
//! [an experiment](super::experiments) can tell whether it mattered.

use std::ops::RangeInclusive;

use history::{Moment, NodeId, Op, jsonl};
use record::Record;
use verdict::Violation;
use verdict::causes::{KeyRequests, Suspect, Witness};

use crate::html::faults::{Band, Bands};
use crate::html::source::Source;

/// How many violations have their key's requests read from the record.
const MAX_TRACED: usize = 2000;

pub struct Sighting<'a> {
    pub violation: &'a Violation,
    /// The witness's operations, sorted by start. Empty if the witness can't be read.
    pub ops: Vec<Op>,
    pub setting: Setting,
    /// Empty if the record was not read for this violation.
    pub key: KeyRequests,
    /// The faults that touched the key's requests, the most closely first.
    pub suspects: Vec<Suspect<'a>>,
}

/// What was being done to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Setting {
    BeforeAnyFault,
    AcrossFaults,
    Uncounted,
    BetweenFaults,
    /// A history file does not say.
    Unknown,
}

impl<'a> Sighting<'a> {
    pub fn all(source: &'a Source, bands: &Bands<'a>, featured: &[String]) -> Vec<Sighting<'a>> {
        let violations = source.run_verdict().all_violations();
        let mut sightings: Vec<_> =
            violations.map(|violation| Sighting::of(violation, source, bands)).collect();
        if let Some(record) = source.run().and_then(|_| Record::in_run_folder(&source.folder).ok()) {
            trace(&mut sightings, &record, bands, featured);
        }
        sightings
    }

    fn of(violation: &'a Violation, source: &Source, bands: &Bands) -> Sighting<'a> {
        let parse = |object| jsonl::parse_object(&source.header, object).ok().map(|(_, op)| op);
        let mut ops: Vec<Op> = violation.witness.iter().map(parse).collect::<Option<_>>().unwrap_or_default();
        ops.sort_by_key(|op| (op.start.0, op.latest()));
        let mut sighting = Sighting {
            violation,
            ops,
            setting: Setting::Unknown,
            key: KeyRequests::default(),
            suspects: Vec::new(),
        };
        if source.run().is_some() && !sighting.ops.is_empty() {
            sighting.setting = if bands.during(&sighting.stretch()).next().is_some() {
                Setting::AcrossFaults
            } else if bands.any_uncounted_during(&sighting.stretch()) {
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

    /// The fault that touched the key most closely, or else the first that the witness spans.
    pub fn suspect<'b>(&self, bands: &'b Bands) -> Option<&'b Band<'b>> {
        let rank = |band: &&Band| {
            let is_it = |suspect: &Suspect| std::ptr::eq(suspect.fault.injection, band.injection);
            self.suspects.iter().position(is_it).unwrap_or(usize::MAX)
        };
        bands.during(&self.stretch()).min_by_key(rank)
    }

    /// Sorts the clearest first: those with the fewest operations, closest together.
    pub fn obscurity(&self) -> (usize, i128) {
        (self.ops.len(), self.shown().0 - self.stretch().start().0)
    }
}

/// An operation's end, or its start if it had none.
pub fn last_heard(op: &Op) -> Moment {
    op.end().unwrap_or(op.start).exact()
}

fn trace<'a>(sightings: &mut [Sighting<'a>], record: &Record, bands: &Bands<'a>, featured: &[String]) {
    let mut traced: Vec<&mut Sighting> = sightings.iter_mut().collect();
    traced.sort_by_cached_key(|it| (!featured.contains(&it.violation.key), it.obscurity()));
    traced.truncate(MAX_TRACED);
    let witnesses: Vec<_> =
        traced.iter().map(|it| Witness { key: &it.violation.key, ops: &it.ops }).collect();
    let keys = KeyRequests::around(&witnesses, record);
    for (sighting, key) in traced.into_iter().zip(keys) {
        (sighting.suspects, sighting.key) = (Suspect::all(&key, &bands.injected), key);
    }
}

impl Setting {
    /// Completes a phrase such as "3 stale reads …".
    pub fn words(self) -> String {
        match self {
            Setting::BeforeAnyFault => "before any fault".into(),
            Setting::AcrossFaults => "with faults in force".into(),
            Setting::Uncounted => "during a fault that was unplanned or does not count".into(),
            Setting::BetweenFaults => "with no fault in force".into(),
            Setting::Unknown => String::new(),
        }
    }
}
