//! Decides which violations and failures can be attributed to the store, given the health of its hosts.
//!
//! An unhealthy host does not prevent a pass, since a legal history stays legal. It only withdraws the violations and
//! failures that it could have caused. Those that were observed before its problem began still count.

use history::{Anomaly, Interval, Model, Time, count};
use plan::FaultKind;
use results::journal::{AFTER_OUTSIDE_SIGNAL, RESTART_AFTER_DISK_FAULT};
use results::{FAILED_STOP, StoreFailure, StoreFailureKind, UNKNOWN_STATUS};

use crate::rules::{clients, hidden_messages};
use crate::{ClockReport, Facts, Tally, Violation};

const FOREIGN_SIGNAL: &str =
    "a process on the host, such as earlyoom or systemd-oomd, may have sent the signal";
const UNTRACED_SERVER: &str =
    "before Linux 6.15 only a tracer learns how a supervised server ended, and this one could not be traced";
const UNDECLARED_STOP: &str = r#"some stores always stop like this, which a plan declares in store.expected_exits with { code = 1, after = ["action"] }"#;

/// The violations and failures that the hosts' problems can't explain.
pub(crate) struct Attribution {
    pub tally: Tally,
    pub failures: Vec<StoreFailure>,
    /// One reason for each violation or failure that was withdrawn. Each makes the run invalid.
    pub withdrawn: Vec<String>,
    pub note: Option<String>,
}

impl Attribution {
    pub fn of(facts: &Facts, clock: &ClockReport, tally: Tally, failures: Vec<StoreFailure>) -> Attribution {
        let mut attribution = Attribution { tally, failures: Vec::new(), withdrawn: Vec::new(), note: None };
        let mut unrecovered = None;
        let first_kill = failures.iter().find(|failure| failure.may_be_foreign()).cloned();
        let uncovered_kill = first_uncovered_kill(facts, &failures);
        for failure in failures {
            let signal = failure.may_be_from_the_host().then_some(FOREIGN_SIGNAL);
            let signal = signal.or((failure.exit_status() == Some(FAILED_STOP)).then_some(UNDECLARED_STOP));
            let signal =
                signal.or((failure.exit_status() == Some(UNKNOWN_STATUS)).then_some(UNTRACED_SERVER));
            let doubt =
                facts.hosts.doubt(&failure, facts.plan.store.ready.heal).or(signal.map(str::to_owned));
            let doubt = doubt.or(failure.doubt.clone()).or_else(|| clients::doubt(facts, &failure));
            let earlier_kill = uncovered_kill.as_ref().filter(|(at, _)| at.0 <= failure.during.until.0);
            let doubt = doubt.or(earlier_kill.map(|(_, what)| what.clone()));
            let Some(doubt) = doubt.or_else(|| stop_within_limit(facts, &failure)) else {
                attribution.failures.push(failure);
                continue;
            };
            let why = format!("{doubt}, so this is not attributed to the store: {}", failure.evidence);
            if !attribution.withdrawn.contains(&why) {
                attribution.withdrawn.push(why);
            }
            if failure.kind == StoreFailureKind::NoRecovery {
                unrecovered.get_or_insert(doubt);
            }
        }
        match unrecovered.filter(|_| !facts.drained_without.is_empty()) {
            Some(doubt) => {
                attribution.withdraw_violations(&format!("{doubt}, and the drain went on without a node"))
            }
            None => attribution.allow_for_dropped_data(facts),
        }
        if let Some(kill) = first_kill {
            attribution.allow_for_a_kill(facts, &kill);
        }
        if let Some(kill) = &facts.journal.excess_kill
            && attribution.witnesses_before(facts, Some(kill.at)) == 0
        {
            attribution.withdraw_violations(&kill.what);
        }
        // The last check widens operations only if it reads a contradiction itself.
        if facts.clocks_are_suspect && clock.hosts.iter().all(|host| host.contradictions == 0) {
            attribution.withdraw_violations(
                "a clock of the tester's broke the drift limit in a part of the record that is lost",
            );
        }
        if let Some(doubt) = hidden_messages::doubt(facts) {
            attribution
                .tally
                .withdraw(Anomaly::LostWrite, &format!("a message was never delivered, but {doubt}"));
        }
        attribution
    }

    /// One witness from before the host's problem proves the store wrong, and then all violations are reported.
    fn allow_for_dropped_data(&mut self, facts: &Facts) {
        let Some((machine, found)) = facts.hosts.first_data_loss() else { return };
        let problem = format!("machine {machine} {}", found.problem);
        let (earlier, violated) = (self.witnesses_before(facts, found.after), self.tally.keys().violated);
        if earlier == 0 {
            self.withdraw_violations(&format!("{problem}, and may have dropped synced data"));
        } else if (earlier as u64) < violated {
            self.note = Some(format!(
                "Only {earlier} of the {violated} witnesses are known to have ended before {problem}. \
                 The rest may be the machine's fault."
            ));
        }
    }

    /// A store need not keep its data through a kill, unless its plan has kills.
    fn allow_for_a_kill(&mut self, facts: &Facts, kill: &StoreFailure) {
        if !facts.plan.faults.planned_kinds().into_iter().any(FaultKind::kills)
            && self.witnesses_before(facts, Some(kill.during.from)) == 0
        {
            self.withdraw_violations(&format!("{}, and the plan has no kills", kill.evidence));
        }
    }

    fn witnesses_before(&self, facts: &Facts, time: Option<Time>) -> usize {
        let is_earlier = |violation: &&Violation| {
            let seen = last_observation(violation, facts.plan.workload.model);
            seen.zip(time).is_some_and(|(seen, time)| seen.0 < time.0)
        };
        self.tally.violations().iter().filter(is_earlier).count()
    }

    fn withdraw_violations(&mut self, why: &str) {
        let violated = self.tally.keys().violated;
        if violated > 0 {
            let keys = count(violated, "key");
            self.withdrawn
                .insert(0, format!("{why}, so the illegal history of {keys} is not attributed to the store"));
            self.tally.withdraw_violations(&format!("its history is illegal, but {why}"));
        }
    }
}

/// The first kill by a host or an outage that the plan does not say the store survives. A correct store may crash or
/// stay down after it, as a follower does that finds its primary's log gone.
///
/// The restart after a disk fault is no such kill, since the store had already missed a whole limit without it. But the
/// journal keeps only the first excess kill, so any kill from the host after that restart may be one.
fn first_uncovered_kill(facts: &Facts, failures: &[StoreFailure]) -> Option<(Time, String)> {
    let plans_kills = facts.plan.faults.planned_kinds().into_iter().any(FaultKind::kills);
    let excess = facts.journal.excess_kill.as_ref();
    let from_the_host = failures.iter().filter(|it| it.may_be_from_the_host()).filter_map(|kill| {
        let may_be_excess = !plans_kills || excess.is_some_and(|first| first.at.0 < kill.during.from.0);
        let what = format!("{}, and the plan's own faults may never do as much", kill.evidence);
        may_be_excess.then_some((kill.during.from, what))
    });
    let journalled = excess.filter(|kill| !kill.what.starts_with(RESTART_AFTER_DISK_FAULT));
    journalled
        .map(|kill| (kill.at, kill.what.clone()))
        .into_iter()
        .chain(from_the_host)
        .min_by_key(|(at, _)| at.0)
}

/// For a missed recovery, a stop of a node from outside that left the store less than a whole limit.
fn stop_within_limit(facts: &Facts, failure: &StoreFailure) -> Option<String> {
    if failure.kind != StoreFailureKind::NoRecovery {
        return None;
    }
    let (until, limit) = (failure.during.until, facts.plan.store.ready.heal);
    let kills = facts.journal.store_failures().filter(|it| it.may_be_foreign());
    let stops = facts.journal.incidents.iter().filter(|it| it.what.contains(AFTER_OUTSIDE_SIGNAL));
    let (_, what) = kills
        .map(|kill| (kill.during, &kill.evidence))
        .chain(stops.map(|stop| (Interval { from: stop.at, until: stop.at }, &stop.what)))
        .find(|(during, _)| during.from.0 <= until.0 && until.since(during.until) < limit)?;
    Some(format!("{what}, which left the store less than {limit:?} (store.ready.heal) to recover"))
}

/// By when everything that makes a witness illegal had happened. `None` if the witness does not show that.
fn last_observation(violation: &Violation, model: Model) -> Option<Time> {
    // Such a witness is confirmed against the whole history: a lost message is missed only at the drain.
    if model.properties().redelivers {
        return None;
    }
    let latest = |op: &serde_json::Value| {
        let time = op["end"].as_i64().or(op["start"].as_i64())?;
        Some(time.saturating_add(op["skew_ns"].as_i64().unwrap_or(0)))
    };
    violation.witness.iter().map(latest).collect::<Option<Vec<_>>>()?.into_iter().max().map(Time)
}
