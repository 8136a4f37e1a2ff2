//! One violation in full.

use askama::Template;

use crate::damage::Damage;
use crate::faults::Bands;
use crate::html::Html;
use crate::logs::{Excerpt, Logs};
use crate::phrase::Names;
use crate::sighting::{Setting, Sighting};
use crate::source::Source;
use crate::timeline::Timeline;
use crate::words::{self, clip};

#[derive(Template)]
#[template(path = "case.html")]
pub struct Case {
    open: bool,
    key: String,
    when: String,
    operations: u64,
    explanation: Html,
    timeline: Timeline,
    /// The last fault before it, if none was in force.
    aftermath: Option<Aftermath>,
    damage: Option<Damage>,
    logs: Vec<Excerpt>,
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
            timeline: Timeline::of(sighting, &names, source, bands),
            aftermath: aftermath.map(|band| Aftermath {
                number: band.number,
                label: band.label(),
                earlier: words::nanos(stretch.start().0 - band.until.0),
            }),
            damage: source.run().and_then(|run| Damage::find(sighting, run)),
            logs: logs.around(sighting, bands),
            zoom: source.run().map(|run| (run.seconds(*stretch.start()), run.seconds(*stretch.end()))),
        }
    }

    /// The numbers of the faults that it links to.
    pub fn cited(&self) -> impl Iterator<Item = usize> {
        let in_force = self.timeline.faults.iter().map(|fault| fault.number);
        in_force.chain(self.aftermath.as_ref().map(|aftermath| aftermath.number))
    }
}
