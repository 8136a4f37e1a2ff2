//! Whether a run's record shows the load that a pass needs: its obligations, its share of successes, its rate and its skew.
//!
//! The obligations are [the verdict's own](results::obligations). The rest depends on which time counts, which takes the
//! verdict's rules on incidents and exits. So here time is of three sorts: it surely counts, it surely does not, or it may.
//! Each operation in doubtful time is taken in the way that favours the run. A pass that this refuses is wrong under any
//! reading, and one that it confirms may still be a near miss.

mod periods;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use history::{CountSource, Counts, Interval, Op, Skew, Time, thousands};
use plan::Plan;
use record::{Record, Timed};
use results::event_log::LoggedEvent;
use results::journal::Journal;
use results::obligations::{Classifier, Obligation};
use serde::Deserialize;
use serde::de::IgnoredAny;

use self::periods::{Periods, Trust};

/// The first version whose drivers ask for what is owed.
const FIRST_WITH_OBLIGATIONS: u32 = 6;
/// The load that a run may leave unsent whatever its length, since a role of the tester may be replaced.
const UNSENT_ALLOWANCE: Duration = Duration::from_secs(5);

/// The fields of `facts.json` that every version has.
#[derive(Deserialize)]
struct CommonFacts {
    plan: CommonPlan,
    load: Option<Load>,
    #[serde(default)]
    earlier: Vec<IgnoredAny>,
    #[serde(default)]
    ran_as: u32,
}

#[derive(Deserialize)]
struct CommonPlan {
    workload: CommonWorkload,
}

#[derive(Deserialize)]
struct CommonWorkload {
    model: history::Model,
    duration: String,
    mix: Option<BTreeMap<String, u64>>,
}

#[derive(Clone, Copy, Deserialize)]
struct Load {
    start: Time,
    end: Option<Time>,
}

#[derive(Deserialize)]
struct Facts {
    plan: Plan,
    journal: Journal,
    #[serde(default)]
    unrecorded: Vec<LoggedEvent>,
}

/// Takes in each operation of a run that claims a pass.
pub struct LoadCheck {
    common: CommonFacts,
    /// Each kind of operation that ever succeeded.
    succeeded: BTreeSet<&'static str>,
    /// `None` for a run of one of the earliest versions, or one whose load never ended.
    coverage: Option<Coverage>,
}

struct Coverage {
    plan: Plan,
    journal: Journal,
    classifier: Classifier,
    periods: Periods,
    /// For each of [`Periods::windows`].
    met: Vec<BTreeSet<Obligation>>,
    counts: Counts,
    counts_under_faults: Counts,
    /// By kind: the successes in time that may count, and the failures in time that surely does.
    outcomes: BTreeMap<&'static str, (u64, u64)>,
    /// The operations that began during the load, and those of them in time that may count.
    sent: u64,
    sent_without_faults: u64,
    /// The widest skew bound over the plan's limit that no incident accounts for.
    wide_skew: Option<Skew>,
}

impl LoadCheck {
    /// `None` if the folder has no facts, which is reported elsewhere.
    pub fn of(dir: &Path) -> Result<Option<LoadCheck>> {
        let Ok(json) = history::read_in(dir, "facts.json") else { return Ok(None) };
        let context = || dir.join("facts.json").display().to_string();
        let common: CommonFacts = serde_json::from_slice(&json).with_context(context)?;
        let load = common.load.and_then(|load| Some(Interval { from: load.start, until: load.end? }));
        let has_obligations = common.ran_as >= FIRST_WITH_OBLIGATIONS;
        let facts = match serde_json::from_slice(&json) {
            // The earliest versions' plans and journals have other fields.
            Err(_) if !has_obligations => None,
            facts => Some(facts.with_context(context)?),
        };
        let mut coverage = None;
        if let Some((Facts { plan, journal, unrecorded: mut log }, load)) = facts.zip(load) {
            Record::in_run_folder(dir)?.each_event(|json| {
                LoggedEvent::from_json(json)
                    .map(|event| log.extend((!event.repeats_episode()).then_some(event)))
            })?;
            let mut periods = Periods::of(&plan, load, &journal, &log);
            periods.windows.retain(|_| has_obligations);
            coverage = Some(Coverage::new(periods, plan, journal));
        }
        Ok(Some(LoadCheck { common, succeeded: BTreeSet::new(), coverage }))
    }

    pub fn note(&mut self, timed: &Timed) {
        self.succeeded.extend(timed.op.is_ok().then(|| timed.op.call.kind()));
        self.coverage.iter_mut().for_each(|coverage| coverage.note(timed));
    }

    /// The first thing that the load lacks. The segments of a run owe its length and its rate together, so a run of several
    /// is held only to the rest.
    pub fn obstacle(&self) -> Result<Option<String>> {
        let CommonFacts { plan: CommonPlan { workload }, load, earlier, .. } = &self.common;
        let of_any_segment =
            || self.coverage.as_ref().and_then(|it| it.unmet_obligation().or_else(|| it.skew()));
        if !earlier.is_empty() {
            return Ok(of_any_segment());
        }
        let planned = humantime::parse_duration(&workload.duration).context("the plan's duration")?;
        let whole = || load.and_then(|load| Some(load.end?.since(load.start)));
        let lasted = self.coverage.as_ref().map(|it| it.periods.length()).or_else(whole);
        if lasted.is_none_or(|lasted| lasted < planned) {
            return Ok(Some(format!("the load did not last for the plan's {}", workload.duration)));
        }
        let mix =
            workload.mix.iter().flatten().filter(|(_, weight)| **weight > 0).map(|(kind, _)| kind.as_str());
        let required = workload.model.group().map_or_else(|| mix.collect(), |model| model.required());
        let missing = required.into_iter().find(|kind| !self.succeeded.contains(kind));
        let of_coverage =
            |it: &Coverage| it.missing_count().or_else(|| it.rare_successes()).or_else(|| it.light_load());
        Ok(missing
            .map(|kind| format!("no {kind} succeeded"))
            .or_else(of_any_segment)
            .or_else(|| self.coverage.as_ref().and_then(of_coverage)))
    }
}

impl Coverage {
    fn new(periods: Periods, plan: Plan, journal: Journal) -> Coverage {
        Coverage {
            classifier: Classifier::of(&plan.workload),
            met: vec![BTreeSet::new(); periods.windows.len()],
            plan,
            journal,
            periods,
            counts: Counts::default(),
            counts_under_faults: Counts::default(),
            outcomes: BTreeMap::new(),
            sent: 0,
            sent_without_faults: 0,
            wide_skew: None,
        }
    }

    fn note(&mut self, Timed { op, is_final, orphan, is_late, .. }: &Timed) {
        // A lost driver's operation may have been sent at any time up to its end.
        let began = Interval { from: op.start, until: op.end().filter(|_| *orphan).unwrap_or(op.start) };
        self.sent += u64::from(self.periods.may_be_in_the_load(op));
        self.note_skew(op);
        let reply = op.reply().filter(|_| !is_late);
        if reply.is_some() {
            op.count(&mut self.counts);
            if self.periods.may_be_under_a_fault(op) {
                op.count(&mut self.counts_under_faults);
            }
        }
        if *is_final {
            return;
        }
        for window in self.periods.windows_touching(began).filter(|_| reply.is_some()) {
            self.classifier
                .each(&op.call, reply, op.node, |obligation| _ = self.met[window].insert(obligation));
        }
        let (ok, failed) = self.outcomes.entry(op.call.kind()).or_default();
        let trust = if *orphan { Trust::Never } else { self.periods.trust(op) };
        *ok += u64::from(reply.is_some() && trust != Trust::Never);
        *failed += u64::from(reply.is_none() && trust == Trust::Surely);
        self.sent_without_faults += u64::from(trust != Trust::Never);
    }

    fn note_skew(&mut self, op: &Op) {
        let limit = Skew(self.plan.tester.skew_limit.as_nanos() as u64);
        if op.skew > limit && !self.periods.may_account_for_skew(op) {
            self.wide_skew = self.wide_skew.max(Some(op.skew));
        }
    }

    fn skew(&self) -> Option<String> {
        self.wide_skew
            .map(|skew| format!("a skew bound of {skew} is over tester.skew_limit, outside any incident"))
    }

    fn unmet_obligation(&self) -> Option<String> {
        self.periods.windows.iter().zip(&self.met).find_map(|(window, met)| {
            let unmet = window.owed.iter().find(|obligation| !met.contains(obligation));
            let lack = unmet.map(|&obligation| self.classifier.lack(obligation));
            let lack = lack.or_else(|| window.lacks_shards.then(|| "not every shard took a write".into()))?;
            Some(match self.journal.faults_before(Time(window.during.until.0 - 1)) {
                Some(faults) => format!("{lack} after {faults}"),
                None => format!("{lack} before any fault"),
            })
        })
    }

    /// Only the checker counts what takes a whole key group to see.
    fn missing_count(&self) -> Option<String> {
        let under_faults = self.periods.has_faults().then_some(&self.counts_under_faults);
        let missing = self.plan.workload.model.missing_counts(&self.counts, under_faults);
        missing.into_iter().find(|count| count.source != CountSource::Groups).map(|count| count.lack)
    }

    fn rare_successes(&self) -> Option<String> {
        self.plan.workload.required_operations().into_iter().find_map(|kind| {
            let (ok, failed) = self.outcomes.get(kind).copied().unwrap_or_default();
            (ok == 0 || (ok as f64) < self.plan.store.min_success * (ok + failed) as f64).then(|| {
                let (ok, total) = (thousands(ok), thousands(ok + failed));
                format!("{kind} succeeded at most {ok} of {total} times without a fault, which is under store.min_success")
            })
        })
    }

    /// Faults may rightly hold the load back, so the rate must be too low both over all and without them.
    fn light_load(&self) -> Option<String> {
        let workload = &self.plan.workload;
        // As the time in which the plan offers so many operations.
        let worth = |operations: u64| Duration::from_secs(operations).checked_div(workload.rate);
        let (in_all, without_faults) = (worth(self.sent)?, worth(self.sent_without_faults)?);
        let (offered, surely_offered) = self.periods.offered();
        let is_too_light = without_faults < surely_offered.mul_f64(workload.min_rate)
            && in_all < workload.duration.min(offered).mul_f64(workload.min_rate)
            && offered.saturating_sub(in_all) > UNSENT_ALLOWANCE;
        is_too_light.then(|| format!("its {} operations are under workload.min_rate", thousands(self.sent)))
    }
}
