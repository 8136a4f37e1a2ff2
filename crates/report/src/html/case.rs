//! One violation in full.

use askama::Template;
use history::{NodeId, Value};
use results::Payloads;

use crate::html::chronology::Chronology;
use crate::html::damage::Damage;
use crate::html::drawings;
use crate::html::faults::Bands;
use crate::html::key_history::{self, KeyHistory};
use crate::html::logs::Logs;
use crate::html::markup::Html;
use crate::html::phrase::Names;
use crate::html::sighting::{Setting, Sighting};
use crate::html::source::{Run, Source};
use crate::html::timeline::Timeline;
use crate::html::words::{self, clip};

/// Enough of a value to tell it from all others in a file or a log.
const STORED_BYTES: usize = 48;
const MAX_STORED: usize = 8;

#[derive(Template)]
#[template(path = "case.html")]
pub struct Case {
    open: bool,
    key: String,
    when: String,
    operations: u64,
    explanation: Html,
    drawing: Option<Html>,
    timeline: Timeline,
    /// The last fault before the violation, if none was in force.
    aftermath: Option<Aftermath>,
    damage: Option<Damage>,
    key_history: Option<KeyHistory>,
    chronology: Option<Chronology>,
    /// Each of the witness's values as the explanation names it, and the bytes that the store was given for it.
    stored: Vec<(Html, String)>,
    /// What of the charts to zoom to, in seconds of the load.
    zoom: Option<(f64, f64)>,
}

struct Aftermath {
    number: usize,
    label: String,
    earlier: String,
}

impl Case {
    pub fn of(sighting: &Sighting, source: &Source, bands: &Bands, logs: &mut Logs, open: bool) -> Case {
        let (names, stretch) = (Names::of(&sighting.ops), sighting.stretch());
        let aftermath =
            bands.last_begun_by(*stretch.end()).filter(|_| sighting.setting == Setting::BetweenFaults);
        Case {
            open,
            key: clip(&sighting.violation.key, 100),
            when: source.stopwatch(sighting.shown()),
            operations: sighting.violation.witness.len() as u64,
            explanation: Html::of(&names.explain(&sighting.violation.explanation)),
            drawing: drawings::draw(source.header.model, sighting.violation, &sighting.ops),
            timeline: Timeline::of(sighting, &names, source, bands),
            aftermath: aftermath.map(|band| Aftermath {
                number: band.number,
                label: band.label(),
                earlier: words::nanos(stretch.start().0 - band.until.0),
            }),
            damage: source.run().and_then(|run| Damage::find(sighting, run)),
            key_history: source.run().and_then(|run| {
                let others = key_history::shown(sighting).iter().map(|request| &request.op);
                KeyHistory::of(sighting, &Names::of(&sighting.ops).and_of(others), run, &bands.injected)
            }),
            chronology: (source.run().filter(|_| !sighting.ops.is_empty())).map(|run| {
                Chronology::of(run, logs, &sighting.ops, &involved(sighting, bands), sighting.shown())
            }),
            stored: source.run().map(|run| stored(&names, run)).unwrap_or_default(),
            zoom: source.run().map(|run| (run.seconds(*stretch.start()), run.seconds(*stretch.end()))),
        }
    }

    /// The numbers of the faults that the case links to.
    pub fn cited(&self) -> impl Iterator<Item = usize> {
        let in_force = self.timeline.faults.iter().map(|fault| fault.number);
        in_force.chain(self.aftermath.as_ref().map(|aftermath| aftermath.number))
    }
}

/// The nodes that were asked, and the victims of the suspected fault.
fn involved(sighting: &Sighting, bands: &Bands) -> Vec<NodeId> {
    let victims = sighting.suspect(bands).into_iter().flat_map(|band| band.injection.nodes());
    sighting.ops.iter().filter_map(|op| op.node).chain(victims).collect()
}

fn stored(names: &Names, run: &Run) -> Vec<(Html, String)> {
    let payloads = Payloads::of(&run.facts.plan.workload);
    let bytes = |(value, name): (&Value, _)| {
        let (Value::Int(value), mut bytes) = (value, Vec::new()) else { return None };
        payloads.write_start(*value, STORED_BYTES + 1, &mut bytes);
        Some((Html::of(&name), clip(&String::from_utf8_lossy(&bytes), STORED_BYTES)))
    };
    names.values().filter_map(bytes).take(MAX_STORED).collect()
}
