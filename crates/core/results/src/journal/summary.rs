//! What follows from a journal: the faults for the result, the reasons why the run is invalid, and the schedule as it
//! really ran.
//!
//! All of it is computed from the journal's evidence and the plan. An empty journal, or one that stops early, makes
//! the run invalid like any other that lacks a planned fault.

use std::collections::{BTreeMap, BTreeSet};

use history::{Interval, InvalidReason, Time, count};
use plan::{FaultKind, Plan};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::journal::{Batch, Covers, Ending, Episode, Incident, Injection, Journal, names};

/// `kinds = "all"` leaves out a kind once so many of its faults had nothing to act on. One may miss by chance.
const MIN_UNMET_ATTEMPTS: u64 = 2;

/// One fault, as a run's result lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FaultReport {
    pub kind: FaultKind,
    pub nodes: Vec<String>,
    /// Whether the fault was seen to take effect, to hold and to be healed.
    pub confirmed: bool,
    /// Whether the fault was never injected, as when the run was ended first. No probe failed then.
    #[serde(default)]
    pub skipped: bool,
    pub evidence: String,
    pub description: String,
    /// When the fault was in force, if it was injected.
    pub window: Option<Interval>,
    /// The attempts at this fault that came before the one above, and do not count.
    #[serde(default)]
    pub earlier_attempts: Vec<Attempt>,
}

/// An injection of a fault that had to be injected again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Attempt {
    pub description: String,
    /// Why the attempt does not count.
    pub why: String,
    pub evidence: String,
    pub window: Option<Interval>,
}

impl Attempt {
    /// Ends the `why` of an attempt that used no retry.
    pub const STARVED: &str = "a machine was short of CPU time, so this used no retry";
}

/// An interval in which nothing was wrong with the store, so that reads and writes should have succeeded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveryWindow {
    /// The faults that the window followed.
    pub after: String,
    /// When the last of them began to be healed.
    pub from: Time,
    /// When the next episode began, if there was one.
    pub until: Option<Time>,
}

impl Journal {
    /// Every planned fault that the store reached. An episode that does not count is listed as an attempt of the one
    /// that repeated it.
    pub fn faults(&self) -> Vec<FaultReport> {
        self.reports(|injection| !injection.is_unused())
    }

    /// A turn may be repeated with a shorter script, whose last step then has the attempts at all later ones.
    fn reports(&self, is_wanted: impl Fn(&Injection) -> bool) -> Vec<FaultReport> {
        let mut faults = Vec::new();
        for (last, earlier) in self.turns() {
            for (step, injection) in last.faults.iter().enumerate().filter(|(_, each)| is_wanted(each)) {
                let is_last = step + 1 == last.faults.len();
                let earlier_attempts = earlier.iter().flat_map(|episode| {
                    let end = if is_last { episode.faults.len() } else { step + 1 };
                    (step..end).filter_map(|step| attempt(episode, step))
                });
                faults.push(FaultReport {
                    earlier_attempts: earlier_attempts.collect(),
                    ..report(last, injection)
                });
            }
        }
        faults
    }

    /// The same faults as [`faults`](Self::faults), with the evidence of each probe.
    pub fn injections(&self) -> impl Iterator<Item = &Injection> {
        self.turns().flat_map(|(last, _)| &last.faults).filter(|injection| !injection.is_unused())
    }

    /// Every fault that may have left a mark on the store: those that count, and those that were begun in a void episode.
    pub fn all_injections(&self) -> impl Iterator<Item = &Injection> {
        let void =
            self.episodes.iter().filter(|episode| !episode.stands()).flat_map(|episode| &episode.faults);
        self.injections().chain(void.filter(|injection| injection.begun.is_some()))
    }

    /// The faults that were put in place and removed again without affecting the store. They count for nothing.
    pub fn not_reached(&self) -> Vec<FaultReport> {
        self.reports(Injection::is_unused)
    }

    /// The faults that were begun, in episodes that do not count. `judged` is this journal up to an incident that ended it.
    pub fn not_counted_in(&self, judged: &Journal) -> Vec<FaultReport> {
        let counted = BTreeSet::from_iter(judged.turns().map(|(last, _)| (last.turn, last.began.0)));
        let mut faults = Vec::new();
        for episode in self.episodes.iter().filter(|it| !counted.contains(&(it.turn, it.began.0))) {
            let begun = episode.faults.iter().filter(|injection| injection.begun.is_some());
            faults.extend(begun.map(|injection| report(episode, injection)));
        }
        faults
    }

    /// What `kinds = "all"` did not include, and why. That is also any kind that was tried and that the store never
    /// reached: a full disk does not affect a store that has allocated its files ahead, and the plan did not name it.
    pub fn kinds_left_out(&self, plan: &Plan) -> BTreeMap<FaultKind, String> {
        let kinds = &plan.faults.kinds;
        let mut tries = BTreeMap::<FaultKind, u64>::new();
        let faults = || self.turns().flat_map(|(last, _)| &last.faults);
        for unmet in faults().filter(|each| kinds.is_all() && each.had_nothing_to_act_on()) {
            *tries.entry(unmet.fault.kind()).or_default() += 1;
        }
        for met in faults().filter(|each| !each.is_unused() || each.is_forgone) {
            tries.remove(&met.fault.kind());
        }
        tries.retain(|_, tries| *tries >= MIN_UNMET_ATTEMPTS);
        let unreached =
            |(kind, tries)| (kind, format!("the store never reached it, in {}", count(tries, "attempt")));
        let is_unused =
            |kind: &&FaultKind| self.injections().all(|injection| injection.fault.kind() != **kind);
        let is_enough = !plan.faults.require_every_kind && self.injections().any(Injection::is_confirmed);
        let not_drawn = kinds.iter().filter(|_| is_enough).filter(is_unused);
        not_drawn
            .map(|kind| (*kind, "it did not occur, and faults.require_every_kind is false"))
            .chain(kinds.left_out())
            .map(|(kind, why)| (kind, why.to_owned()))
            .chain(tries.into_iter().map(unreached))
            .chain(self.kinds_left_out_of_a_group(plan))
            .collect()
    }

    /// The faults that had begun by `time`, of the last episodes that had any.
    pub fn faults_before(&self, time: Time) -> Option<String> {
        self.batches().rev().find_map(|batch| {
            let faults = batch.latest(time).flat_map(|episode| &episode.faults);
            let begun = faults.filter(|fault| fault.begun.is_some_and(|at| at.0 <= time.0));
            begun.map(Injection::to_string).reduce(|list, next| format!("{list} and {next}"))
        })
    }

    /// The unplanned events: expected exits, lost machines and episodes that do not count.
    pub fn unplanned(&self) -> Vec<Incident> {
        let void = self.episodes.iter().filter_map(|episode| {
            let faults = list(episode);
            let (at, what) = match episode.ending {
                Some(Ending::Abandoned(at)) => {
                    (at, format!("the nemesis was lost during {faults}; its successor healed that"))
                }
                Some(Ending::Spoiled(at)) => {
                    (at, format!("an outage interrupted {faults}, which does not count"))
                }
                _ => return None,
            };
            let nodes = episode.faults.iter().flat_map(Injection::nodes).collect();
            Some(Incident { at, nodes: names(&nodes), what })
        });
        let mut incidents: Vec<Incident> = self.incidents.iter().cloned().chain(void).collect();
        incidents.sort_by_key(|incident| incident.at.0);
        incidents
    }

    /// The intervals of the faults and incidents that [`Journal::faults`] does not list.
    pub fn uncounted(&self) -> impl Iterator<Item = Interval> {
        let span = |episode: &Episode| Some(Interval { from: episode.began, until: episode.voided_at()? });
        let void = self.episodes.iter().filter_map(span);
        let incidents =
            self.incidents.iter().map(|incident| Interval { from: incident.at, until: incident.at });
        void.chain(incidents)
    }

    /// A description of each episode that was retried. These are events of the tester, and not of the store.
    pub fn retries(&self) -> impl Iterator<Item = (Time, String)> {
        self.episodes.iter().filter_map(|episode| {
            let Some(Ending::Retried(at) | Ending::Interrupted(at)) = episode.ending else { return None };
            Some((at, format!("an attempt at {} was retried: {}", list(episode), episode.why_void()?)))
        })
    }

    /// Why the episodes that were run do not make a valid run, whatever else the plan asks for.
    pub fn reasons_of_episodes(&self) -> Vec<InvalidReason> {
        self.turns().flat_map(|(last, _)| last.invalid_reasons()).collect()
    }

    /// Why the faults do not make a valid run of `plan`. Empty only if they do.
    pub fn invalid_reasons(&self, plan: &Plan) -> Vec<InvalidReason> {
        let faults = self.faults();
        let left_out = self.kinds_left_out(plan);
        let missing_aims = plan.faults.kinds.iter().flat_map(|kind| self.missing_aims(plan, *kind));
        let missing_kinds = (plan.faults.planned_kinds().into_iter())
            .filter(|kind| faults.iter().all(|fault| fault.kind != *kind) && !left_out.contains_key(kind))
            .map(|kind| match self.not_reached().iter().filter(|fault| fault.kind == kind).count() {
                0 => format!("the planned {kind} was never injected"),
                tries => format!(
                    "the store never reached the planned {kind}, in {}; lengthen faults.hold, or leave that kind out",
                    count(tries as u64, "attempt")
                ),
            });
        // The plan's scripts take the first turns of the schedule.
        let missing_scripts = (plan.faults.scripts.iter().enumerate())
            .filter(|(turn, _)| self.standing().all(|episode| episode.turn != *turn))
            .map(|(_, script)| format!("the script \"{}\" was never run", script.name));
        let had_no_fault = plan.faults.kinds.is_all() && self.injections().next().is_none();
        let none = had_no_fault
            .then(|| "the plan asks for all kinds of fault, and every kind was left out".to_owned());
        let of_episodes = self.reasons_of_episodes();
        let missing = missing_kinds
            .chain(none)
            .chain(missing_aims)
            .chain(self.missing_groups(plan))
            .chain(self.missing_actions(plan))
            .chain(missing_scripts)
            .chain(self.scripts_not_met(plan))
            .chain(self.missed_by_upgrades(plan));
        let given_up = self.given_up.iter().map(InvalidReason::suspicion);
        given_up.chain(of_episodes).chain(missing.map(InvalidReason::shortfall)).collect()
    }

    /// The targets and shapes that the plan names for `kind`, and that no fault had. Empty if the kind itself is missing.
    fn missing_aims(&self, plan: &Plan, kind: FaultKind) -> Vec<String> {
        let of_kind = self.injections().filter(|injection| injection.fault.kind() == kind);
        let of_kind: Vec<&Injection> = of_kind.collect();
        let covered: Vec<Covers> = of_kind.iter().map(|injection| injection.covers).collect();
        let fell_short = plan.faults.named_targets(kind).iter().filter_map(|target| {
            let tries = of_kind.iter().copied().filter(|each| each.covers.target == Some(*target));
            let why = tries.map(|each| each.shortfall(&plan.store)).collect::<Option<Vec<_>>>()?.pop()?;
            Some(format!("the planned {kind} with the target \"{target}\" fell short: {why}"))
        });
        let targets = (plan.faults.named_targets(kind).iter())
            .filter(|target| covered.iter().all(|covers| covers.target != Some(**target)))
            .map(|target| format!("the planned {kind} with the target \"{target}\" was never injected"));
        let shapes = (plan.faults.named_shapes(kind).iter())
            .filter(|shape| covered.iter().all(|covers| covers.shape != Some(**shape)))
            .map(|shape| format!("the planned {kind} with the shape \"{shape}\" was never injected"));
        targets.chain(fell_short).chain(shapes).filter(|_| !covered.is_empty()).collect()
    }

    /// The recovery window after each batch that the store recovered from.
    pub fn recovery_windows(&self) -> Vec<RecoveryWindow> {
        let next_began = self.batches().skip(1).map(|next| Some(next.began())).chain([None]);
        let recovery_window =
            |(batch, until): (Batch, Option<Time>)| {
                let from =
                    batch.episodes().iter().filter_map(Episode::last_heal).max_by_key(|time| time.0)?;
                let last = batch.last_to_end();
                matches!(last.ending, Some(Ending::Recovered(_) | Ending::Retried(_)))
                    .then(|| RecoveryWindow { after: list(last), from, until })
            };
        self.batches().zip(next_began).filter_map(recovery_window).collect()
    }

    /// The parts of the `load` in which no fault was in force, and the store had been found ready.
    pub fn fault_free(&self, load: Interval) -> Vec<Interval> {
        let recoveries = self.batches().map(|batch| batch.last_to_end().ended());
        let ends = self.batches().map(Batch::began).chain([load.until]);
        let interval = |(from, until): (Option<Time>, Time)| {
            Some(Interval { from: from?, until: Time(until.0.min(load.until.0)) })
        };
        [Some(load.from)].into_iter().chain(recoveries).zip(ends).filter_map(interval).collect()
    }

    /// Each turn's last episode, with those before it. A turn that misfired is included even if the run ended before
    /// its retry. One that only the tester's own trouble interrupted is not.
    fn turns(&self) -> impl Iterator<Item = (&Episode, Vec<&Episode>)> {
        let mut turns = BTreeMap::<usize, Vec<&Episode>>::new();
        self.episodes.iter().for_each(|episode| turns.entry(episode.turn).or_default().push(episode));
        turns.into_values().filter_map(|mut attempts| {
            let counts =
                |episode: &&Episode| episode.stands() || matches!(episode.ending, Some(Ending::Retried(_)));
            attempts.truncate(attempts.iter().rposition(counts)? + 1);
            Some((attempts.pop()?, attempts))
        })
    }

    pub(super) fn standing(&self) -> impl Iterator<Item = &Episode> {
        self.episodes.iter().filter(|episode| episode.stands())
    }
}

impl Episode {
    pub fn invalid_reasons(&self) -> Vec<InvalidReason> {
        let unconfirmed = self.faults.iter().filter(|each| !each.is_settled()).map(|each| {
            let why = format!("{each} was not confirmed ({})", report(self, each).evidence);
            let has_failed = each.probes().iter().any(|(_, probe)| probe.is_some_and(|it| !it.confirmed));
            // The tester carries out any other fault, but an action needs the store's cooperation.
            match each.fault.kind() == FaultKind::Action && has_failed {
                true => InvalidReason::suspicion(why),
                false => InvalidReason::shortfall(why),
            }
        });
        let missed = self.faults.iter().filter(|each| each.missed_the_load);
        let missed = missed.map(|fault| format!("no request overlapped {fault}"));
        let apart = self.faults.iter().flat_map(|fault| {
            fault.missed_steps.iter().filter_map(|step| self.faults.get(*step)).map(move |late| {
                format!(
                    "{fault} was healed before it had overlapped {late} for half of the time in the script \"{}\"; \
                     leave the steps before them more time, or make the script optional",
                    self.name
                )
            })
        });
        let stuck = match &self.ending {
            Some(Ending::Stuck(why)) => Some(InvalidReason::suspicion(format!(
                "the store did not recover from {}: {why}",
                list(self)
            ))),
            None => Some(InvalidReason::shortfall(format!(
                "the store was never seen to recover from {}",
                list(self)
            ))),
            _ => None,
        };
        unconfirmed.chain(missed.chain(apart).map(InvalidReason::shortfall)).chain(stuck).collect()
    }

    /// Why the episode does not count, if it does not.
    fn why_void(&self) -> Option<String> {
        match self.ending {
            Some(Ending::Retried(_)) => {
                let deviations = self.faults.iter().filter_map(|fault| self.describe_deviation(fault));
                let reasons = self.invalid_reasons().into_iter().map(|reason| reason.why);
                let mut reasons = Vec::from_iter(reasons.chain(deviations));
                if reasons.is_empty() {
                    reasons.push("the store did not reach one of its faults or events".into());
                }
                reasons.extend(self.was_starved.then(|| Attempt::STARVED.into()));
                Some(reasons.join("; "))
            }
            Some(Ending::Abandoned(_)) => Some(format!("the nemesis was lost during {}", list(self))),
            Some(Ending::Spoiled(_)) => Some(format!("a machine was out during {}", list(self))),
            Some(Ending::Interrupted(_)) => Some("an incident of the tester interrupted it".to_owned()),
            _ => None,
        }
    }
}

impl Injection {
    pub(super) fn is_unused(&self) -> bool {
        self.not_reached && self.is_settled()
    }
}

pub(super) fn report(episode: &Episode, injection: &Injection) -> FaultReport {
    let probes = injection.probes().map(|(stage, evidence)| match evidence {
        Some(evidence) if evidence.confirmed => format!("{stage}: {}", evidence.detail),
        Some(evidence) => format!("NOT {stage}: {}", evidence.detail),
        None => format!("NOT {stage}: never probed"),
    });
    let evidence = match (&episode.ending, &injection.injected) {
        (Some(Ending::Skipped(why)), _) => format!("skipped: {why}"),
        (Some(_), None) => "skipped: the run ended before its time came".to_owned(),
        (_, Some(injected)) if injection.is_unused() => {
            format!("not reached: {}", injection.held.as_ref().unwrap_or(injected).detail)
        }
        _ => probes.join("; "),
    };
    FaultReport {
        skipped: episode.ending.is_some() && injection.injected.is_none(),
        kind: injection.fault.kind(),
        nodes: names(&injection.affected()),
        confirmed: injection.is_confirmed(),
        evidence,
        description: injection.to_string(),
        window: injection.window,
        earlier_attempts: Vec::new(),
    }
}

fn attempt(episode: &Episode, step: usize) -> Option<Attempt> {
    let FaultReport { description, evidence, window, .. } = report(episode, episode.faults.get(step)?);
    Some(Attempt { description, why: episode.why_void()?, evidence, window })
}

fn list(episode: &Episode) -> String {
    episode.faults.iter().map(Injection::to_string).collect::<Vec<_>>().join(" and ")
}

/// The part of the load in which a store must have served. Otherwise it could have stopped early in the run.
pub fn last_quarter(load: Interval) -> Interval {
    Interval { from: Time(load.until.0 - (load.until.0 - load.from.0) / 4), ..load }
}
