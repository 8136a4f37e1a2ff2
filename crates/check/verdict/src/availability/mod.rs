//! Did the store serve in time?
//!
//! This is one function of the plan, the journal, the events and the record's operations, with no I/O and no clock. So
//! no process has a half-made judgement to lose, and a run's folder can be judged again. The live code only decides how
//! long to wait: if it waits too little, the run is inconclusive.
//!
//! `windows` finds when the store owed service. `services` and `keys` find each subject's `silence` in those windows, and
//! `limit` gives it one of three answers. A success needs no witness but the record. Blame needs positive evidence that
//! the cluster was healthy and the tester out of the way, so a stall or a failover needs no rule. Trouble on a host is
//! left to attribution, which may withdraw a miss. `crates/check/verdict/README.md` has the rules in prose.

mod controls;
mod floor;
mod keys;
mod latency;
mod limit;
mod live;
mod node_delays;
mod objectives;
mod recovery;
mod services;
mod silence;
mod slews;
mod windows;
mod wording;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use history::{Interval, Time};
use results::StoreFailure;
use results::event_log::{LoggedEvent, RunEvent, ServiceEvent, Subject};
use results::journal::{Ending, Nodes};
use results::obligations::ShardWrites;

use self::floor::Requirement;
use self::keys::KeyWaits;
pub(crate) use self::latency::latency_sample;
pub use self::latency::{Latencies, load_owed_to_latency};
use self::limit::{Answer, Doubt, Limit};
pub use self::live::LiveQuestions;
pub(crate) use self::objectives::objectives;
use self::services::Services;
use self::silence::{Silence, What};
pub use self::slews::slew_at;
use self::windows::{End, Owes, Window, Windows};
use crate::rules::clients;
use crate::{Facts, Obligation, Reason, ServiceAnswers, Wait, known};
pub(crate) use results::spans::Spans;

const MIN_PROBES: u32 = Subject::MIN_PROBES;
/// The keys that the load touches this soon after the store is ready are the sample of its shards.
const SAMPLE_TIME: Duration = Duration::from_millis(150);

/// The limits that a run did not meet, at most one for each recovery window.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Availability {
    /// Each is a `no-recovery` failure, unless attribution withdraws it.
    pub missed: Vec<StoreFailure>,
    /// Each makes the run invalid.
    pub inconclusive: Vec<Reason>,
    /// A note for each window with a late success that starvation explains.
    pub tried_again: Vec<String>,
}

impl Availability {
    /// Whether neither `--allow-known` nor more testing can remove all of these. Only then may the reasons that follow from
    /// them go unlisted.
    fn decides_the_run(&self, facts: &Facts) -> bool {
        !self.missed.is_empty() && !known::lists_missed_recovery(&facts.plan)
            || !self.inconclusive.iter().all(Reason::is_shortfall)
    }
}

/// The intervals about which [`availability`] needs the record's answers.
pub(crate) fn waits(facts: &Facts) -> Vec<Interval> {
    let required = floor::requirements(facts).into_iter().map(|requirement| requirement.interval);
    required.chain(Windows::of(facts).waits).collect()
}

/// `answers` are to the [`questions`](crate::questions) of the same `facts`. While a run goes on, a miss is final and
/// what is inconclusive may yet be met.
pub fn availability(facts: &Facts, answers: &ServiceAnswers) -> Availability {
    let requirements = floor::requirements(facts);
    let (of_requirements, of_windows) = answers.waits.split_at(requirements.len().min(answers.waits.len()));
    let mut found =
        stored_conclusions(facts).unwrap_or_else(|| judge_windows(facts, of_windows, &answers.sending));
    if !found.decides_the_run(facts) {
        let last_miss = found.missed.iter().map(|miss| miss.during.until.0).max();
        let lack = |(index, requirement): (usize, &Requirement)| {
            let is_missed = last_miss >= Some(requirement.interval.from.0);
            requirement.lack(facts, of_requirements.get(index)).filter(|_| !is_missed)
        };
        found
            .inconclusive
            .extend(requirements.iter().enumerate().filter_map(lack).map(|why| facts.lacks(why)));
    }
    found
}

/// The parts of keys whose writes a driver was retrying when it was lost.
pub fn abandoned_writes(log: &[LoggedEvent]) -> BTreeSet<(u64, u16)> {
    let keys = KeyWaits::of(log);
    let writes = keys.abandoned().filter(|subject| subject.kind == Subject::WRITE);
    writes.filter_map(|subject| Some((subject.key?, subject.part))).collect()
}

/// `None` unless the run was made by a version that logged conclusions, in place of events.
fn stored_conclusions(facts: &Facts) -> Option<Availability> {
    facts.log.iter().find_map(|logged| match &logged.event {
        RunEvent::Service(ServiceEvent::JudgedLive { missed, inconclusive }) => Some(Availability {
            missed: missed.clone(),
            inconclusive: inconclusive.iter().map(Reason::suspicion).collect(),
            tried_again: Vec::new(),
        }),
        _ => None,
    })
}

fn judge_windows(
    facts: &Facts,
    answers: &[BTreeMap<Obligation, Wait>],
    sending: &[Interval],
) -> Availability {
    let (windows, keys) = (Windows::of(facts), KeyWaits::of(&facts.log));
    let mut judge = Judge {
        facts,
        windows: &windows,
        services: Services::new(facts, &windows, answers),
        limit: Limit::new(facts, sending, keys.served()),
        has_served: false,
        found_in: Vec::new(),
        accounted_for: Vec::new(),
        missed_in: Vec::new(),
        not_awaited: Vec::new(),
        found: Availability::default(),
    };
    for (window, key_silences) in
        windows.all.iter().zip(keys.by_window(&windows.all, facts.plan.store.ready.heal))
    {
        judge.window(window, key_silences);
    }
    judge.finish(&keys)
}

struct Judge<'a> {
    facts: &'a Facts,
    windows: &'a Windows,
    services: Services<'a>,
    limit: Limit<'a>,
    /// Whether the whole store has served in some window so far.
    has_served: bool,
    /// When each window began that has a limit which was not met. The nemesis may not have waited for the shards in it.
    found_in: Vec<Time>,
    /// When each window began that the whole store served in, or that has a finding.
    accounted_for: Vec<Time>,
    /// When each window began that has a miss.
    missed_in: Vec<Time>,
    not_awaited: Vec<Reason>,
    found: Availability,
}

impl Judge<'_> {
    fn window(&mut self, window: &Window, keys: Vec<Silence>) {
        // The store was ready when the load began, so the readiness check works.
        let mut judged = Vec::from_iter(window.readiness.iter().map(|wait| {
            let (silence, overdue) =
                (self.services.readiness(window, wait), self.services.overdue_nodes(wait));
            (self.limit.judge(&silence, window, true, &overdue), silence)
        }));

        let mut waits = window.waits.clone().map(|index| self.services.silences(index));
        let (mut first, mut rest) = (waits.next().unwrap_or_default(), Vec::from_iter(waits.flatten()));
        // The load may end at any time once the store has served in its last window.
        rest.iter_mut().for_each(|silence| silence.holds_window &= window.end != End::Run);
        let overdue = &(&self.limit.overdue_nodes(&first) | &self.limit.overdue_nodes(&rest));
        let has_load = !first.is_empty();
        for key in keys {
            let is_sampled = window.ready.is_some_and(|ready| key.during.from.since(ready) <= SAMPLE_TIME);
            if is_sampled { &mut first } else { &mut rest }.push(key);
        }

        let first = Vec::from_iter(first.into_iter().map(|it| (self.answer(&it, window, overdue), it)));
        let is_settled = |(answer, silence): &(Answer, Silence)| {
            *answer == Answer::Met || *answer == Answer::CutShort && !silence.holds_window
        };
        let has_served = has_load && first.iter().all(is_settled);
        self.has_served |= has_served;
        judged.extend(
            first.into_iter().chain(rest.into_iter().map(|it| (self.answer(&it, window, overdue), it))),
        );

        // A class says nothing of its own while writes or reads as a whole are overdue.
        let is_down = |(answer, silence): &(Answer, Silence)| {
            matches!(silence.what, What::Service(Obligation::Writes | Obligation::Reads))
                && !matches!(answer, Answer::Met | Answer::CutShort)
        };
        if judged.iter().any(is_down) {
            judged.retain(|(_, silence)| silence.what.class().is_none());
        }
        if judged.iter().any(|(answer, _)| matches!(answer, Answer::Missed(_))) {
            self.missed_in.push(window.during.from);
        }
        let late = judged.iter().find(|(answer, it)| *answer == Answer::Met && self.limit.is_overdue(it));
        self.found.tried_again.extend(late.map(|(_, silence)| wording::tried_again(self.facts, silence)));
        let has_finding = self.report_gravest(&judged);
        self.found_in.extend(has_finding.then_some(window.during.from));
        if has_finding || has_served && window.owes == Owes::Everything {
            self.accounted_for.push(window.during.from);
        }
    }

    fn answer(&self, silence: &Silence, window: &Window, overdue: &Nodes) -> Answer {
        // A retry reads its key first, even in a plan whose load has never shown that the adapter can read.
        let is_untried = matches!(&silence.what, What::Key(it) if !it.is_final && it.kind == Subject::READ)
            && !self.facts.plan.workload.observes();
        let answer = self.limit.judge(silence, window, self.has_served && !is_untried, overdue);
        let served = silence.during.until;
        match silence.what {
            What::Service(service)
                if answer == Answer::Met
                    && silence.last_failure.is_some()
                    && self.windows.probing.contains(served)
                    && !self.services.served_under_load(window, service, served) =>
            {
                match window.end {
                    End::Fault | End::Run => Answer::Inconclusive(Doubt::OnlyWithoutLoad),
                    End::Interruption | End::Restart { .. } => Answer::CutShort,
                }
            }
            _ => answer,
        }
    }

    /// One cause silences many subjects, so only the first of the gravest is named, with every node that shares it.
    /// Returns whether there was any.
    fn report_gravest(&mut self, judged: &[(Answer, Silence)]) -> bool {
        let gravity = |answer: &Answer| match answer {
            Answer::Missed(_) => 3,
            Answer::Inconclusive(Doubt::NotAwaited) => 1,
            Answer::Inconclusive(_) => 2,
            Answer::Met | Answer::CutShort => 0,
        };
        let Some((answer, first)) = judged.iter().rev().max_by_key(|it| gravity(&it.0)) else { return false };
        let alike =
            judged.iter().filter(|it| gravity(&it.0) == gravity(answer) && it.1.what.is_like(&first.what));
        let unmet = judged.iter().filter(|(answer, _)| *answer != Answer::Met);
        let what = &first.what.narrowed(unmet.map(|(_, silence)| &silence.what));
        let nodes: Nodes = alike.filter_map(|(_, silence)| silence.what.node()).collect();
        match *answer {
            Answer::Missed(during) => {
                self.found.missed.push(wording::failure(self.facts, what, &nodes, during))
            }
            Answer::Inconclusive(doubt) => {
                let mut why = wording::doubt(self.facts, what, &nodes, first.during.from, doubt);
                why.extend(clients::doubt(self.facts, first.during).map(|it| format!(". Meanwhile {it}")));
                match doubt {
                    Doubt::NotAwaited => self.not_awaited.push(self.facts.lacks(why)),
                    _ => self.found.inconclusive.push(Reason::suspicion(why)),
                }
            }
            Answer::Met | Answer::CutShort => return false,
        }
        true
    }

    /// Each sort of reason here may follow from those before it.
    fn finish(mut self, keys: &KeyWaits) -> Availability {
        let stops = self.facts.log.iter().filter_map(|logged| match &logged.event {
            RunEvent::Service(ServiceEvent::StoppedWaiting { detail })
                if !self.has_miss(logged.during.from) =>
            {
                Some(Reason::suspicion(format!("the nemesis stopped waiting for the store: {detail}")))
            }
            _ => None,
        });
        let given_up =
            keys.given_up(self.facts.plan.store.ready.heal).filter(|_| !self.has_miss(Time(i64::MAX)));
        let given_up = given_up.map(|write| Reason::suspicion(wording::given_up(self.facts, write)));
        let unserved = self.unconfirmed_recoveries().into_iter().chain(given_up).collect();
        for reasons in [stops.collect(), self.not_awaited, unserved] {
            if !self.found.decides_the_run(self.facts) {
                self.found.inconclusive.extend(reasons);
            }
        }
        self.found.inconclusive.dedup();
        self.found
    }

    /// Whether the last window that had opened by that `time` has a miss.
    fn has_miss(&self, time: Time) -> bool {
        let window = self.windows.all.iter().rfind(|window| window.during.from.0 <= time.0);
        window.is_some_and(|window| self.missed_in.contains(&window.during.from))
    }

    /// The load's start, and each batch that the store recovered from, must be followed by a window in which the whole
    /// store served. An interruption can't waive that, and neither can a lost event.
    fn unconfirmed_recoveries(&self) -> Vec<Reason> {
        let Some(load) = self.facts.load else { return Vec::new() };
        let batches = self.facts.journal.batches();
        let begun = batches.filter(|batch| !matches!(batch.last_to_end().ending, Some(Ending::Skipped(_))));
        let owed_from = begun.clone().map(|batch| batch.owes_a_window().then_some(batch.began()));
        // A harm may come before the last window has shown anything.
        let ended = self.facts.journal.episodes.last().map_or(Some(load.start), |last| last.ended());
        let had_time = |harm: &results::Harm| {
            ended.is_some_and(|at| harm.since.since(at) > 2 * self.facts.plan.store.ready.heal)
        };
        let owes_the_last = self.facts.harm.as_ref().is_none_or(had_time);
        let untils = begun.map(|batch| batch.began()).chain(owes_the_last.then_some(Time(i64::MAX)));
        let shards = ShardWrites::of(&self.facts.log);
        let lacks_window = |(from, until): (Option<Time>, Time)| {
            let from = from?;
            let next = self.accounted_for.get(self.accounted_for.partition_point(|at| at.0 < from.0));
            let why = match next.filter(|at| at.0 <= until.0) {
                None => wording::unconfirmed,
                Some(&from)
                    if !self.found_in.contains(&from) && shards.are_missing(Interval { from, until }) =>
                {
                    wording::unwritten_shards
                }
                Some(_) => return None,
            };
            Some(self.facts.lacks(why(self.facts, Time(until.0 - 1))))
        };
        [Some(load.start)].into_iter().chain(owed_from).zip(untils).filter_map(lacks_window).collect()
    }
}
