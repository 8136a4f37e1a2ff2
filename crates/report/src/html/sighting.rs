//! When each violation was observed, and which fault it is attributed to.
//!
//! The last fault before a bad read is a poor guess, since a key that was damaged by one fault may not be read until
//! five others have passed. But the true cause is among the suspects of nearly every witness, while the others vary. So
//! the kind of fault that the most witnesses suspect gets all of those, then the next kind gets what is left, and so on.
//! Without the key's requests to go by, a witness suspects every fault that it spans.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use history::{Moment, NodeId, Op, jsonl};
use plan::FaultKind;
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
    /// The likeliest first.
    pub suspects: Vec<Suspect<'a>>,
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
    pub fn all(source: &'a Source, bands: &Bands<'a>, featured: &[String]) -> Vec<Sighting<'a>> {
        let violations = source.run_verdict().all_violations();
        let mut sightings: Vec<_> =
            violations.map(|violation| Sighting::of(violation, source, bands)).collect();
        if let Some(record) = source.run().and_then(|_| Record::in_run_folder(&source.folder).ok()) {
            trace(&mut sightings, &record, bands, featured);
        }
        blame(&mut sightings, bands);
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

    /// The likeliest fault of the kind that the violation is attributed to, or else the first.
    pub fn suspect<'b>(&self, bands: &'b Bands) -> Option<&'b Band<'b>> {
        let rank = |band: &&Band| {
            let is_it = |suspect: &Suspect| std::ptr::eq(suspect.fault.injection, band.injection);
            self.suspects.iter().position(is_it).unwrap_or(usize::MAX)
        };
        bands
            .during(&self.stretch())
            .filter(|band| self.setting == Setting::Across(band.kind()))
            .min_by_key(rank)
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

fn blame(sightings: &mut [Sighting], bands: &Bands) {
    let suspected = |sighting: &Sighting| match Suspect::leading(&sighting.suspects) {
        [] => bands.during(&sighting.stretch()).map(Band::kind).collect(),
        leading => leading.iter().map(|suspect| suspect.fault.kind()).collect(),
    };
    let mut open: Vec<(Vec<FaultKind>, _)> = sightings.iter_mut().map(|it| (suspected(it), it)).collect();
    while let Some(kind) = commonest(&open) {
        for (_, sighting) in open.extract_if(.., |(kinds, _)| kinds.contains(&kind)) {
            sighting.setting = Setting::Across(kind);
        }
    }
}

/// Of kinds that are suspected equally often, the one that most often ranks first.
fn commonest(open: &[(Vec<FaultKind>, &mut Sighting)]) -> Option<FaultKind> {
    let mut counts = BTreeMap::<FaultKind, (u64, u64)>::new();
    for (kinds, sighting) in open {
        let likeliest = sighting.suspects.first().map(|suspect| suspect.fault.kind());
        for &kind in BTreeSet::from_iter(kinds) {
            let (suspected, first) = counts.entry(kind).or_default();
            (*suspected, *first) = (*suspected + 1, *first + u64::from(likeliest == Some(kind)));
        }
    }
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
