//! Judges the plan's check commands from the log of their runs.
//!
//! A command has no sub-history that a verifier could confirm, so its failure is a store failure and never a violation.
//! The store is blamed only by a command that has shown, before any fault, that it can pass, and only if nothing but the
//! store can have made it fail. A pass needs that first success, and another once the load has ended. It also needs
//! the ending of every run that was begun, since the one that is missing may be the only failure.

use std::collections::HashSet;
use std::time::Duration;

use history::{Interval, Time};
use plan::{Check, Plan};
use results::event_log::{CheckEnding, CheckEvent, RunEvent, ServiceEvent};
use results::starvation::Starvation;
use results::{StoreFailure, StoreFailureKind};

use crate::attribution::{Effect, Excuse, Timeline};
use crate::{Facts, Reason};

/// After severe starvation a check must keep failing for this long, or for the store's limit if that is shorter.
const STARVED_SETTLE: Duration = Duration::from_secs(5);
/// Starvation that ended this long before a check may have cost the store an election.
const AFTER_STARVATION: Duration = Duration::from_secs(2);

/// What a run's checks give against a pass.
#[derive(Default)]
pub(crate) struct Checks {
    pub failures: Vec<StoreFailure>,
    /// The failures that can't be blamed on the store, and the endings that are not known.
    pub inconclusive: Vec<Reason>,
    /// The passes that are missing.
    pub unfinished: Vec<Reason>,
    /// A note for each check that passed only because its `settle` ran slowly.
    pub tried_again: Vec<String>,
}

type Attempt<'a> = (Interval, &'a CheckEvent);

impl Checks {
    pub fn of(facts: &Facts, timeline: &Timeline) -> Checks {
        let mut checks = Checks::default();
        for (name, check) in &facts.plan.store.checks {
            let attempts = facts.log.iter().filter_map(|logged| match &logged.event {
                RunEvent::Check(event) if event.name == *name => Some((logged.during, event)),
                _ => None,
            });
            let mut attempts: Vec<Attempt> = attempts.collect();
            checks.inconclusive.extend(lost_ending(facts, name, &attempts).map(Reason::suspicion));
            attempts.retain(|(_, event)| event.ending != CheckEnding::Cancelled);
            attempts.sort_by_key(|(during, _)| during.until.0);
            match first_trouble(facts, timeline, check, &attempts, &mut checks.tried_again) {
                Some(Ok(failure)) => checks.failures.push(failure),
                Some(Err(why)) => checks.inconclusive.push(why),
                None => checks.unfinished.extend(missing_pass(facts, name, &attempts)),
            }
        }
        checks
    }
}

/// Describes a run of a check that did not pass. Whether the store is to blame is for the verdict to say.
pub fn failed_check(
    plan: &Plan,
    during: Interval,
    CheckEvent { name, ending, output, .. }: &CheckEvent,
) -> StoreFailure {
    let what = match ending {
        CheckEnding::Exited(code) if ending.is_failure() => format!("failed with exit code {code}"),
        CheckEnding::Exited(code @ 129..) => format!("was ended by signal {}", code - 128),
        CheckEnding::Exited(_) | CheckEnding::NotLaunched => "could not be started".to_owned(),
        CheckEnding::TimedOut => format!("did not end in time (store.checks.{name}.timeout)"),
        CheckEnding::Stalled => "ran while the tester stood still".to_owned(),
        CheckEnding::Cancelled => "was cancelled".to_owned(),
    };
    let evidence = format!("the check {name} {what}");
    StoreFailure {
        check: Some(name.clone()),
        log: output.lines().map(|line| format!("{name}: {line}")).collect(),
        ..StoreFailure::new(StoreFailureKind::Check, plan.store.node_ids(), during, evidence)
    }
}

/// For how long a check must have kept `failing` before a run with this `ending` counts. That time runs slowly while a machine
/// is starved. No shortage of CPU time explains a wrong value.
pub fn time_to_fail(
    plan: &Plan,
    check: &Check,
    ending: CheckEnding,
    starvation: &Starvation,
    failing: Interval,
) -> Duration {
    let from = Time(failing.from.0.saturating_sub_unsigned(AFTER_STARVATION.as_nanos() as u64));
    match !is_wrong_value(check, ending) && starvation.was_severe(Interval { from, ..failing }) {
        true => check.settle.max(STARVED_SETTLE.min(plan.store.ready.heal)),
        false => check.settle,
    }
}

fn is_wrong_value(check: &Check, ending: CheckEnding) -> bool {
    !check.reads.is_empty() && ending == CheckEnding::Exited(Check::WRONG_VALUE)
}

/// The first failure that is the store's, or else the first reason that the check shows nothing.
fn first_trouble(
    facts: &Facts,
    timeline: &Timeline,
    check: &Check,
    attempts: &[Attempt],
    tried_again: &mut Vec<String>,
) -> Option<Result<StoreFailure, Reason>> {
    let (mut has_passed, mut failing_since, excuses) = (false, None, &timeline.excuses());
    // A failure that can't be blamed on the store counts for nothing only if the check passes before the next fault.
    let mut doubt: Option<(Time, Reason)> = None;
    let (mut unattended, mut unmeasured, mut slow_to_settle, starvation) =
        (None, None, None, facts.starvation());
    for &(during, event) in attempts {
        if let Some((_, why)) = doubt.take_if(|(at, _)| has_episode(facts, *at, during.from)) {
            if !why.is_shortfall() {
                return Some(Err(why));
            }
            unmeasured.get_or_insert(why);
            failing_since = None;
        }
        if event.ending == CheckEnding::PASSED {
            (has_passed, failing_since, doubt) = (true, None, None);
            tried_again.extend(slow_to_settle.take());
            continue;
        }
        let from = failing_since.take().unwrap_or(during.from);
        let failure = failed_check(&facts.plan, Interval { from, ..during }, event);
        let printed =
            event.output.lines().next_back().map(|line| format!(": {line:.300}")).unwrap_or_default();
        let evidence = &failure.evidence;
        let is_wrong_value = is_wrong_value(check, event.ending);
        let failed_for = starvation.counted(Interval { from, until: during.from });
        let is_settling = event.ending.is_failure()
            && !is_wrong_value
            && failed_for < time_to_fail(&facts.plan, check, event.ending, &starvation, failure.during);
        // The command may have stalled with its nemesis, or have failed to print to it.
        let unwatched = (event.is_inherited || event.was_stalled).then(|| {
            let when =
                if event.is_inherited { "as its nemesis was lost" } else { "while the tester stood still" };
            format!("{evidence} {when}, and did not fail again")
        });
        if is_settling && failed_for >= check.settle {
            // Starvation may explain a failure that passes, but so may a bug.
            unattended.get_or_insert(Reason::suspicion(unwatched.clone().unwrap_or_else(|| {
                format!(
                    "{evidence} while a machine was starved of CPU time, and did not keep failing{printed}"
                )
            })));
        } else if is_settling && during.from.since(from) >= check.settle {
            slow_to_settle =
                Some(format!("Tried again, since a machine was starved of CPU time: {evidence}."));
        }
        if is_settling || event.ending == CheckEnding::Stalled {
            failing_since = (is_settling && !event.was_stalled).then_some(from);
            let why = Reason::shortfall(format!("{evidence}, and was not run again in time{printed}"));
            doubt = doubt.filter(|(_, earlier)| !earlier.is_shortfall()).or(Some((during.until, why)));
        } else if let Some((why, is_new)) = excuse(facts, excuses, failure.during) {
            let why = format!("{why}, so this is not attributed to the store: {evidence}{printed}");
            // Trouble that has lasted does not explain why a check fails once and then passes.
            match is_new && !is_wrong_value {
                true => doubt = Some((during.until, Reason::suspicion(why))),
                false => _ = unattended.get_or_insert(Reason::suspicion(why)),
            }
        } else if let Some(crash) = timeline.crash_during(during).filter(|_| !is_wrong_value) {
            // The crash is reported as such, and the node's absence is no second failure.
            let why = format!("{}, and {evidence} before the store had recovered{printed}", crash.describe());
            doubt = Some((during.until, Reason::suspicion(why)));
        } else if let Some(why) = unwatched {
            unattended.get_or_insert(Reason::suspicion(why));
            failing_since = event.is_inherited.then_some(from);
        } else if !event.ending.is_failure() {
            return Some(Err(Reason::suspicion(format!("{evidence}{printed}"))));
        } else if !has_passed && !is_wrong_value {
            return Some(Err(Reason::suspicion(format!(
                "a check must pass before any fault, and {evidence}{printed}"
            ))));
        } else {
            return Some(Ok(StoreFailure { after_fault: facts.journal.faults_before(from), ..failure }));
        }
    }
    unattended.or(doubt.map(|(_, why)| why)).or(unmeasured).map(Err)
}

fn lost_ending(facts: &Facts, name: &str, attempts: &[Attempt]) -> Option<String> {
    let ended: HashSet<u64> = attempts.iter().map(|(_, event)| event.id).collect();
    let lost = facts.log.iter().find(|logged| {
        matches!(&logged.event, RunEvent::CheckBegins(start) if start.name == name && !ended.contains(&start.id))
    })?;
    Some(format!("{} was lost while it ran the check {name}, and how that ended is not known", lost.source))
}

/// A harmed cluster can't be checked after its load, so only the run's last segment owes that.
fn missing_pass(facts: &Facts, name: &str, attempts: &[Attempt]) -> Option<Reason> {
    let mut passes = attempts.iter().filter(|(_, event)| event.ending == CheckEnding::PASSED);
    let when = if passes.clone().all(|(during, _)| has_episode(facts, Time(i64::MIN), during.from)) {
        "before the first fault"
    } else if facts.harm.is_none()
        && passes.all(|(during, event)| !event.is_final || has_episode(facts, during.from, Time(i64::MAX)))
    {
        "after the load"
    } else {
        return None;
    };
    Some(Reason::shortfall(format!("the check {name} is not known to have passed {when}")))
}

fn has_episode(facts: &Facts, after: Time, before: Time) -> bool {
    facts.journal.episodes.iter().any(|episode| (after.0..before.0).contains(&episode.began.0))
}

/// Why a correct store may have failed a check `during` that time. A command may ask any node, so every excuse is in
/// scope, and the store has a whole `ready.heal` to get over one. Also says whether an outage is new: a node is out or has just
/// been started, or other trouble than a shortage began within that limit.
fn excuse(facts: &Facts, excuses: &[Excuse], during: Interval) -> Option<(String, bool)> {
    let heal = facts.plan.store.ready.heal;
    let services = || {
        facts.log.iter().filter_map(|logged| match &logged.event {
            RunEvent::Service(event) if logged.during.from.0 <= during.until.0 => {
                Some((logged.during, event))
            }
            _ => None,
        })
    };
    let heals =
        services().filter(|(at, event)| **event == ServiceEvent::Healed && at.from.0 <= during.from.0);
    let healed = heals.map(|(at, _)| at.until.0).max().unwrap_or(i64::MIN);
    let applies = |excuse: &&Excuse| {
        let may_last = |effect: &Effect| match effect {
            Effect::DataLoss => true,
            Effect::Silence | Effect::Degradation | Effect::Crash => {
                (excuse.during.until + heal).0 >= during.from.0
            }
            Effect::LateSilence => excuse.during.until.0 > healed,
        };
        excuse.during.from.0 <= during.until.0 && excuse.effects.iter().any(may_last)
    };
    let is_interrupted =
        services().any(|(at, event)| *event == ServiceEvent::Interrupted && at.until.0 >= during.from.0);
    let interruption = || is_interrupted.then(|| "a node or its machine was out".to_owned());
    let why = excuses.iter().find(applies).map(|excuse| excuse.why.clone()).or_else(interruption)?;
    let is_new = |excuse: &Excuse| {
        during.from.since(excuse.during.from) <= heal && !excuse.effects.contains(&Effect::Degradation)
            || excuse.effects.contains(&Effect::LateSilence)
    };
    Some((why, is_interrupted || excuses.iter().filter(applies).any(is_new)))
}
