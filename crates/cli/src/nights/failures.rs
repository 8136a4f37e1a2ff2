//! Which of a plan's failures are new, known or gone.
//!
//! The statistics are a gate's, with the earlier nights in the place of the earlier build. What is added here is which later runs
//! count as evidence that a failure has gone, since nobody chose two runs to compare. `journal/nights.md` has the reasons.

use std::collections::BTreeSet;

use history::count;
use hunt::Build;
use jiff::civil::Date;
use plan::Engine;
use report::nights::{FailureHistory, Sighting, Status};
use verdict::Failure;

use super::catalog::Item;
use crate::hunt::percent;

/// A failure is gone once the later runs give this much confidence that it has become rarer.
const GONE: f64 = 0.95;

/// What one run or hunt did on one engine.
#[derive(Clone, Copy)]
struct Sample<'a> {
    night: Date,
    item: &'a Item,
    figures: &'a Build,
}

/// `items` are a series' runs, the oldest first. A failure is listed if it was seen, or was not yet gone, from `first_shown` on.
pub fn of_series(items: &[(Date, &Item)], first_shown: Date, last_night: Date) -> Vec<FailureHistory> {
    let mut all = Vec::new();
    for engine in [Engine::Real, Engine::Simulated] {
        let samples =
            Vec::from_iter(items.iter().filter_map(|&(night, item)| Sample::of(night, item, engine)));
        let signatures = BTreeSet::from_iter(samples.iter().flat_map(|it| it.figures.failures.keys()));
        for signature in signatures {
            let streak = Streak::latest(signature, &samples);
            let (is_old, shown) = (streak.last().night < first_shown, streak.later.iter());
            let before_shown = &streak.later[..shown.take_while(|it| it.night < first_shown).count()];
            if !(is_old && streak.evidence(before_shown).confidence >= GONE) {
                all.push(streak.describe(engine, last_night));
            }
        }
    }
    all.sort_by(|a, b| (a.status, &b.last.night).cmp(&(b.status, &a.last.night)));
    all
}

impl<'a> Sample<'a> {
    fn of(night: Date, item: &'a Item, engine: Engine) -> Option<Sample<'a>> {
        let own = &item.digest.figures;
        let extra = own.extra.as_deref().filter(|_| engine.is_simulated());
        Some(Sample { night, item, figures: if item.digest.engine == engine { own } else { extra? } })
    }

    fn shows(&self, signature: &str) -> bool {
        self.figures.failures.contains_key(signature)
    }

    fn sighting(&self) -> Sighting {
        let Item { id, digest, .. } = self.item;
        Sighting { night: self.night.to_string(), run: id.to_string(), build: digest.build.clone() }
    }
}

/// A failure since it was last gone.
struct Streak<'a> {
    signature: &'a str,
    all: &'a [Sample<'a>],
    /// From its first sighting to its last, and then the rest.
    seen: &'a [Sample<'a>],
    later: &'a [Sample<'a>],
    /// From its first sighting ever to its last. One that has come back was rarer than it looked, and this gives its true rate.
    ever_seen: &'a [Sample<'a>],
}

/// What some later runs say of a failure.
struct Evidence {
    confidence: f64,
    /// How many of them count.
    runs: u64,
    /// Why the latest of the others does not.
    obstacle: Option<&'static str>,
}

impl<'a> Streak<'a> {
    /// Some sample must show the `signature`.
    fn latest(signature: &'a str, all: &'a [Sample<'a>]) -> Streak<'a> {
        let sightings = Vec::from_iter((0..all.len()).filter(|&index| all[index].shows(signature)));
        let streak = |first: usize, last: usize| Streak {
            signature,
            all,
            seen: &all[first..=last],
            later: &all[last + 1..],
            ever_seen: &all[sightings[0]..=last],
        };
        let mut first = sightings[0];
        for pair in sightings.windows(2) {
            let between = &all[pair[0] + 1..pair[1]];
            if !between.is_empty() && streak(first, pair[0]).evidence(between).confidence >= GONE {
                first = pair[1];
            }
        }
        streak(first, sightings[sightings.len() - 1])
    }

    fn last(&self) -> &Sample<'a> {
        &self.seen[self.seen.len() - 1]
    }

    /// Its last night may have had it in several variants of the plan, and it must have gone from each.
    fn evidence(&self, later: &[Sample]) -> Evidence {
        let before = sum(self.ever_seen);
        let against = |failed: &Sample| {
            let counted =
                Vec::from_iter(later.iter().filter(|it| self.obstacle(failed, it).is_none()).copied());
            let gone = before.gone_in(&sum(&counted)).into_iter().find(|it| it.signature == self.signature);
            Evidence {
                confidence: gone.map_or(0.0, |gone| gone.confidence),
                runs: counted.len() as u64,
                obstacle: later.iter().rev().find_map(|it| self.obstacle(failed, it)),
            }
        };
        let failed = self.seen.iter().filter(|it| it.night == self.last().night && it.shows(self.signature));
        let weakest = failed.map(against).min_by(|a, b| a.confidence.total_cmp(&b.confidence));
        weakest.expect("the last sample shows the failure")
    }

    /// Why a `later` run says nothing of the failure of the `failed` one, if it does not.
    fn obstacle(&self, failed: &Sample, later: &Sample) -> Option<&'static str> {
        let (then, now) = (&failed.item.digest, &later.item.digest);
        let is_other_build = then.build != now.build || then.figures.files != now.figures.files;
        let is_build_unknown = now.build.is_none() && now.figures.files.is_none();
        // A variable may choose the build. But if the build that failed also ran with the new values, they are another variant.
        let has_vars_of_a_successor = || {
            let is_sibling =
                |it: &Sample| it.item.digest.build == then.build && it.item.digest.setup == now.setup;
            then.build.is_some() && now.build.is_some() && !self.all.iter().any(is_sibling)
        };
        if !now.has_looked {
            Some("did not pass")
        } else if (&then.setup.model, then.setup.nodes) != (&now.setup.model, now.setup.nodes)
            || then.setup.vars != now.setup.vars && !has_vars_of_a_successor()
        {
            Some("had other variables or settings")
        } else if !is_other_build && !is_build_unknown {
            Some("had the same build")
        } else if !then.coverage.faults.keys().all(|kind| now.coverage.faults.contains_key(kind)) {
            Some("lacked a kind of fault that the failing run had")
        } else {
            None
        }
    }

    fn describe(&self, engine: Engine, last_night: Date) -> FailureHistory {
        let (last, evidence) = (self.last(), self.evidence(self.later));
        let failure = last.item.digest.failures.iter().find(|it| it.signature == self.signature);
        let note = failure.and_then(|it| it.known.as_ref());
        let novelty = self.novelty(last_night, note.is_some());
        let (status, why) = match (novelty, note) {
            _ if evidence.confidence >= GONE => (Status::Gone, None),
            (Some(why), _) => (Status::New, Some(why)),
            (None, Some(note)) => (Status::Known, Some(note.clone())),
            (None, None) => (Status::Known, Some("it showed on an earlier night".to_owned())),
        };
        let since = (!self.later.is_empty()).then(|| evidence.describe());
        FailureHistory {
            signature: self.signature.to_owned(),
            engine,
            status,
            why: Vec::from_iter(why.into_iter().chain(since)).join("; "),
            example: failure.map(|it| it.example.clone()).unwrap_or_default(),
            runs: self.seen.iter().filter(|it| it.shows(self.signature)).count() as u64,
            first: self.seen[0].sighting(),
            last: last.sighting(),
            confidence: evidence.confidence,
        }
    }

    /// Why the failure is new among the latest runs, if it is. One that `is_listed` by its plan or its gate is not.
    fn novelty(&self, last_night: Date, is_listed: bool) -> Option<String> {
        let (earlier, latest) = self.seen.split_at(self.seen.partition_point(|it| it.night < last_night));
        if let Some(change) = latest.iter().find_map(|it| it.item.digest.changed.get(self.signature)) {
            return Some(change.clone());
        }
        match (earlier, latest) {
            (_, []) => None,
            ([], _) if self.ever_seen.len() > self.seen.len() => Some("it had been gone".into()),
            _ if is_listed => None,
            ([], _) => Some("no earlier night showed it".into()),
            _ if !Failure::can_be_known(self.signature) => Some("its message could not be read".into()),
            _ => sum(earlier).change_in(&sum(latest), self.signature),
        }
    }
}

impl Evidence {
    fn describe(&self) -> String {
        let (runs, confidence) = (count(self.runs, "later run"), percent(self.confidence));
        match self.obstacle {
            _ if self.confidence >= GONE => {
                format!("not seen in {runs}, which gives {confidence} confidence")
            }
            Some(obstacle) if self.runs == 0 => {
                format!("no later run counts against it: the latest {obstacle}")
            }
            _ => format!("not seen in {runs}, which gives only {confidence} confidence that it has gone"),
        }
    }
}

fn sum(samples: &[Sample]) -> Build {
    let mut all = Build::default();
    samples.iter().for_each(|sample| all.add_runs(sample.figures));
    all
}
