//! A schedule: a subset of the steps of a failed run's episodes.

use std::collections::BTreeSet;
use std::time::Duration;

use history::Time;
use plan::{Anchor, Fault, FaultKind, Names, Plan, Script, Step, Tuning};
use results::journal::{Injection, Journal};

/// A step's episode in the original run, and its place in that episode's script.
pub(crate) type StepId = (usize, usize);

/// A hold that is shorter than this is not worth a run to shorten it.
const WORTH_SHORTENING: Duration = Duration::from_millis(200);
/// How long the store takes writes before all of its nodes crash.
const BEFORE_A_CRASH: Duration = Duration::from_millis(300);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Schedule {
    episodes: Vec<Episode>,
    /// In place of the original plan's.
    rate: Option<u32>,
}

#[derive(Clone, Debug, PartialEq)]
struct Episode {
    script: Script,
    /// The script as the original run had it.
    source: Script,
    /// One id for each step.
    ids: Vec<StepId>,
}

impl Schedule {
    /// The schedule of these episodes, each with its number in the original run.
    pub fn of<'a>(episodes: impl IntoIterator<Item = (usize, &'a Script)>) -> Schedule {
        let episode = |(number, script): (usize, &Script)| Episode {
            script: in_milliseconds(Script { start: None, repeat: true, optional: true, ..script.clone() }),
            source: script.clone(),
            ids: (0..script.steps.len()).map(|step| (number, step)).collect(),
        };
        Schedule { episodes: episodes.into_iter().map(episode).collect(), rate: None }
    }

    /// The schedule of only these `steps` of the episodes.
    pub(crate) fn of_steps<'a>(
        episodes: impl Iterator<Item = (usize, &'a Script)>,
        steps: &BTreeSet<StepId>,
    ) -> Schedule {
        let whole =
            Schedule::of(episodes.filter(|(number, _)| steps.iter().any(|(episode, _)| episode == number)));
        whole.without(&whole.ids().filter(|id| !steps.contains(id)).collect())
    }

    pub fn steps(&self) -> usize {
        self.ids().count()
    }

    /// Fewer steps are better, then the plan's own rate, then fewer waits for events, and then less time.
    pub(crate) fn size(&self) -> (usize, Option<u32>, usize, Duration) {
        let events = self.episodes.iter().map(|episode| episode.script.events.len()).sum();
        (self.steps(), self.rate, events, self.length())
    }

    /// If no wait takes any time.
    pub(crate) fn length(&self) -> Duration {
        self.episodes.iter().map(|episode| episode.script.length()).sum()
    }

    pub(crate) fn at_rate(&self, rate: Option<u32>) -> Schedule {
        Schedule { rate, ..self.clone() }
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = StepId> {
        self.episodes.iter().flat_map(|episode| episode.ids.iter().copied())
    }

    pub(crate) fn without(&self, steps: &BTreeSet<StepId>) -> Schedule {
        let mut episodes = self.episodes.clone();
        for Episode { script, ids, .. } in &mut episodes {
            while let Some(index) = ids.iter().position(|id| steps.contains(id)) {
                *script = script.without_step(index);
                ids.remove(index);
            }
            tidy(script);
        }
        episodes.retain(|episode| !episode.ids.is_empty());
        Schedule { episodes, rate: self.rate }
    }

    /// What a run of this schedule's `plan` had used of it when it had `shown` a failure. A step that had not affected the store
    /// is gone, and a wait that always ran out is a plain delay. Either would also keep every pass from confirming a fix.
    pub(crate) fn as_used(&self, plan: &Plan, journal: &Journal, shown: Time) -> Schedule {
        let (mut used, mut unused) = (self.clone(), BTreeSet::new());
        for (Episode { script, ids, .. }, as_run) in used.episodes.iter_mut().zip(&plan.faults.scripts) {
            let runs = Vec::from_iter(journal.episodes.iter().filter(|episode| episode.script == *as_run));
            let has_acted = |it: &Injection| {
                it.begun.is_some_and(|at| at.0 <= shown.0) && (!it.not_reached || it.is_forgone)
            };
            let is_unused = |step: &usize| !runs.iter().any(|run| has_acted(&run.faults[*step]));
            unused.extend((0..ids.len()).filter(is_unused).map(|step| ids[step]));

            let waits = || runs.iter().flat_map(|run| &run.waits).filter(|wait| wait.ended.0 <= shown.0);
            for missed in
                waits().filter(|wait| waits().all(|other| other.event != wait.event || !other.occurred))
            {
                let Some(event) = script.events.get(&missed.event) else { continue };
                let instead = event.from.plus(Duration::from_millis(missed.lasted.as_millis() as u64));
                let after_it =
                    script.cues_mut().filter(|cue| cue.after == Anchor::Event(missed.event.clone()));
                after_it.for_each(|cue| *cue = instead.plus(cue.delay));
            }
            script.prune();
        }
        used.without(&unused)
    }

    /// For each kind of crash in this schedule that the `original` plan may draw for all nodes at once, that step alone.
    /// Several steps often only serve to make the one node that has crashed lead, and no removal arrives at that.
    pub(crate) fn crashes_of_all_nodes(&self, original: &Plan) -> Vec<Schedule> {
        let all = || Names(vec![Names::ALL.to_owned()]);
        let steps = || self.episodes.iter().flat_map(|episode| &episode.script.steps);
        let crashes = [
            (Fault::PowerLoss(all()), steps().any(|step| step.fault.cuts_power())),
            (Fault::Kill(all()), steps().any(|step| step.fault.kind().kills())),
        ];
        let is_allowed = |kind| {
            original.faults.leaves_to_the_search(kind) && original.max_victims(kind) >= original.store.nodes
        };
        let alone = |(number, (crash, _)): (usize, (Fault<Names>, bool))| {
            let (name, steps) = (
                crash.kind().name().to_owned(),
                vec![Step::new(BEFORE_A_CRASH, BEFORE_A_CRASH + Step::SHORTEST, crash)],
            );
            Schedule::of([(usize::MAX - number, &Script { name, steps, ..Script::default() })])
        };
        let wanted = |(_, (crash, is_there)): &(usize, (Fault<Names>, bool))| {
            *is_there && self.steps() > 1 && is_allowed(crash.kind())
        };
        crashes.into_iter().enumerate().filter(wanted).map(alone).collect()
    }

    /// The schedule with every delay halved, or `None` if all are short already.
    pub(crate) fn halved(&self) -> Option<Schedule> {
        let mut halved = self.clone();
        for Episode { script, .. } in &mut halved.episodes {
            script
                .cues_mut()
                .for_each(|cue| cue.delay = Duration::from_millis(cue.delay.as_millis() as u64 / 2));
            for step in &mut script.steps {
                if step.fixed_length().is_some_and(|length| length < Step::SHORTEST) {
                    step.until = step.at.plus(Step::SHORTEST);
                }
            }
        }
        self.episodes.iter().any(|episode| episode.script.length() >= WORTH_SHORTENING).then_some(halved)
    }

    /// `original` with only these faults, repeated for a load of `duration` or for as long as they take once.
    pub fn plan(&self, original: &Plan, duration: Duration) -> Plan {
        let faults = &original.faults;
        let power_limit = limit(original, FaultKind::PowerLoss);
        let kill_limit = limit(original, FaultKind::Kill).filter(|_| faults.limits_crash_points_as_kills());
        // A script of the plan's own may exceed the limit, and the failure may need that.
        let script = |Episode { script, source, .. }: &Episode| Script {
            ignores_power_limit: match power_limit {
                Some(_) => !faults.limits_power_cuts_of(source),
                None => kill_limit.is_some() && !faults.limits_crash_points_of(source),
            },
            ..script.clone()
        };
        let mut plan = original.with_scripts(self.episodes.iter().map(script).collect());
        plan.faults.tune.extend(power_limit.map(|limit| (FaultKind::PowerLoss, limit)));
        plan.faults.tune.extend(kill_limit.map(|limit| (FaultKind::Kill, limit)));
        if let Some(rate) = self.rate {
            plan.workload.rate = rate;
            plan.workload
                .shape
                .iter_mut()
                .for_each(|shape| shape.burst_rate = shape.burst_rate.filter(|&burst| burst > rate));
        }
        let duration = duration.max(plan.faults.least_duration());
        plan.workload.duration = Duration::from_secs(duration.as_secs_f64().ceil() as u64);
        plan
    }
}

/// A drawn script may arm more power cuts or crash points than the plan allows, and relies on this limit to hold them back.
fn limit(original: &Plan, kind: FaultKind) -> Option<Tuning> {
    let targets = original.faults.tune.get(&kind)?.targets.clone()?;
    Some(Tuning { targets: Some(targets), ..Tuning::default() })
}

/// Rounds the waits to milliseconds. Those that were scaled to the store's measured times have nanoseconds.
fn in_milliseconds(mut script: Script) -> Script {
    let of_steps = script.steps.iter_mut().filter_map(|step| step.within.as_mut());
    for limit in of_steps.chain(script.events.values_mut().map(|event| &mut event.within)) {
        *limit = Duration::from_millis(limit.as_nanos().div_ceil(1_000_000) as u64);
    }
    script
}

/// Drops the roles that nothing names any more, and names the script for what is left.
fn tidy(script: &mut Script) {
    let of_steps = script.steps.iter().flat_map(|step| step.fault.groups());
    let names = of_steps.chain(script.events.values().filter_map(|event| event.on.nodes()));
    let named: BTreeSet<String> = names.flat_map(|names| names.0.clone()).collect();
    script.roles.retain(|name, _| named.contains(name));
    script.name = script.steps.iter().map(|step| step.fault.kind().name()).collect::<Vec<_>>().join(", ");
}
