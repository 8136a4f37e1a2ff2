//! Takes in what machines report of their runs.
//!
//! A finding is counted only once its run's files are [saved](Saved), which on a fleet means on two machines. A thousand runs
//! may show one known failure at the same moment, so only a few are saved, and the others wait until one of those is counted.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use verdict::Verdict;

use crate::ledger::{Attempt, MAX_FAILED_RUNS, RUNS_KEPT_IN_FULL, UnderWay};
use crate::shrinking::Shrinkings;
use crate::summary::clip;
use crate::{Fix, KeptRun, Ledger, RunName, Settings, Slots, Summary};

/// After this many runs in a row that never began their load, the next would not either.
const MAX_FALSE_STARTS: u32 = 3;
/// A seed whose runs are lost this often may be the cause, so it ends the hunt's chance of a pass.
pub(crate) const MAX_SETBACKS: u8 = 3;
pub(crate) const MAX_GIVEN_UP: usize = 1024;

pub struct Hunt {
    pub(crate) settings: Settings,
    pub(crate) ledger: Ledger,
    /// How many runs the machines are expected to have at once.
    pub capacity: Slots,
    /// `None` until this coordinator has begun to shrink. A successor begins again, with the time that is left.
    pub(crate) shrinkings: Option<Shrinkings>,
}

/// What a machine says of one of its runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RunState {
    Running {
        /// Whether the run has shown a failure that may be new, or anything suspicious.
        has_failed: bool,
    },
    Finished {
        summary: Box<Summary>,
        saved: Saved,
    },
    /// The run was ended early, and had found nothing.
    Cancelled,
    /// The machine could not make or save the run, for this reason. Another machine may.
    Lost(String),
    /// The run reached no verdict, and there is no other machine to try.
    NoVerdict(String),
}

/// How safe a finished run's files are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Saved {
    No,
    /// No archive would take them, so their machine keeps them until one does.
    OnItsMachine,
    /// As safe as the hunt's result will be.
    Yes,
}

/// What a machine must do with one of its runs. With no directive, it reports the run again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Directive {
    Cancel,
    Save,
    /// The run is in the tally. If it `is_kept`, the result refers to its files.
    Counted {
        is_kept: bool,
    },
    /// The hunt has no use for the run.
    Discard,
}

/// Why a run will not finish.
#[derive(Clone, Debug)]
pub enum Loss {
    /// Its machine was given to a run, or to another hunt.
    Preempted,
    Lost(String),
}

impl Hunt {
    /// A new hunt has the default `ledger`.
    pub fn new(settings: Settings, mut ledger: Ledger) -> Hunt {
        let problem = &mut ledger.tally.extra.problem;
        *problem = problem.take().or_else(|| settings.cannot_simulate.clone());
        Hunt { settings, ledger, capacity: Slots::default(), shrinkings: None }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The machines that have a run.
    pub fn machines(&self) -> BTreeSet<&str> {
        self.ledger.under_way.values().map(|run| run.machine.as_str()).collect()
    }

    /// Takes in the state of every run that `machine` has, by number.
    pub fn receive(&mut self, machine: &str, runs: Vec<(u64, RunState)>) -> Vec<(u64, Directive)> {
        for number in self.runs_on(machine) {
            if runs.iter().all(|(listed, _)| *listed != number) {
                self.give_up_unheard(number, &Loss::Lost(format!("machine {machine} no longer had the run")));
            }
        }
        let direct = |(number, state)| Some((number, self.take_in(machine, number, state)?));
        runs.into_iter().filter_map(direct).collect()
    }

    /// Gives up the machine's runs, which are made again if there is time.
    pub fn lose(&mut self, machine: &str, loss: &Loss) {
        self.runs_on(machine).into_iter().for_each(|number| self.give_up_unheard(number, loss));
    }

    /// Cancels every run. An interrupt while the findings are being shrunk leaves the verdict as it is.
    pub fn interrupt(&mut self) {
        self.settings.shrink = None;
        if self.ledger.searched_for.is_none() || self.ledger.tally.runs_with_new_failures().is_empty() {
            self.ledger.is_cancelling = true;
            self.stop("the hunt was interrupted");
        }
    }

    /// Cancels every run, since the ledger may be an old one. It may lack a failure, and the numbers of runs that were made.
    pub fn end_for_lost_ledger(&mut self) {
        (self.ledger.is_cancelling, self.settings.shrink) = (true, None);
        self.stop("etcd lost data during the hunt, as in a restore from a backup; hunt again");
    }

    /// Ends the search, and then the hunt, once they have nothing left to do at `now`.
    pub fn advance(&mut self, now: Duration) {
        self.note_time(now);
        let (settings, ledger) = (&self.settings, &mut self.ledger);
        let is_confirmed = settings.fix.as_ref().is_some_and(|fix| ledger.tally.runs() >= fix.runs);
        ledger.is_closed |= ledger.started > 0 && now >= settings.time || is_confirmed;
        let is_idle = ledger.is_closed && ledger.under_way.is_empty() && !ledger.is_over;
        if is_idle && self.owed_replays(now).next().is_none() && !self.makes_up_time(now) {
            self.ledger.searched_for.get_or_insert(now);
            self.ledger.is_over = !self.has_more_to_shrink(now);
        }
    }

    /// Ends a hunt that has no machine left.
    pub fn abandon(&mut self, now: Duration, loss: &Loss) {
        Vec::from_iter(self.ledger.under_way.keys().copied())
            .into_iter()
            .for_each(|run| self.give_up_unheard(run, loss));
        (self.ledger.is_closed, self.settings.shrink) = (true, None);
        self.ledger.repeats.clear();
        self.ledger.overtime.is_given_up = true;
        if let Loss::Lost(why) = loss {
            self.stop(&format!("no machine could go on with the hunt: {why}"));
        }
        self.advance(now);
    }

    pub(crate) fn runs_on(&self, machine: &str) -> Vec<u64> {
        self.ledger
            .under_way
            .iter()
            .filter(|(_, run)| run.machine == machine)
            .map(|(number, _)| *number)
            .collect()
    }

    /// Begins no more runs, and rules out a pass.
    pub fn stop(&mut self, why: &str) {
        self.ledger.is_closed = true;
        self.ledger.tally.note_problem(why);
    }

    fn take_in(&mut self, machine: &str, number: u64, mut state: RunState) -> Option<Directive> {
        let has_failed = match &mut state {
            RunState::Running { has_failed } => *has_failed,
            RunState::Finished { summary, .. } => {
                self.classify(summary);
                summary.rules_out_a_pass() || !summary.leads.is_empty()
            }
            _ => false,
        };
        // A run that was given up never counts as a pass, but its failure is as real as any.
        if has_failed
            && !self.ledger.is_over
            && let Some(attempt) = self.ledger.given_up.remove(&number)
        {
            self.ledger.under_way.insert(number, UnderWay::new(machine, Some(attempt)));
        }
        let Some(run) = self.ledger.under_way.get_mut(&number) else {
            let is_running = matches!(state, RunState::Running { .. });
            return Some(if is_running { Directive::Cancel } else { Directive::Discard });
        };
        (run.has_begun, run.has_failed) = (true, run.has_failed || has_failed);
        let (attempt, is_extra, had_failed) = (run.attempt, run.is_extra(), run.has_failed);
        let is_wanted = match attempt {
            Some(_) => !self.ledger.is_cancelling && (!is_extra || self.wants_extra_runs_under_way()),
            None => self.wants_trial(number, has_failed),
        };
        let replay = attempt.and_then(|attempt| attempt.replay);
        match state {
            RunState::Running { .. } => return (!is_wanted).then_some(Directive::Cancel),
            RunState::Finished { summary, saved } => return self.finish(number, *summary, saved),
            RunState::Cancelled if !is_wanted || is_extra => drop(self.remove(number)),
            RunState::Lost(why) if is_extra && !had_failed => {
                self.remove(number);
                self.end_extra_runs(&why);
            }
            RunState::NoVerdict(why) if replay.is_some_and(|replay| self.excuse_replay(replay, &why)) => {
                self.remove(number);
            }
            RunState::Cancelled => {
                self.give_up(number, &Loss::Lost(format!("machine {machine} ended the run")))
            }
            RunState::Lost(why) => self.give_up(number, &Loss::Lost(format!("on machine {machine}, {why}"))),
            RunState::NoVerdict(why) => {
                self.remove(number);
                self.ledger.tally.note_problem(&why);
                if !is_extra {
                    self.note_start(false);
                }
                return Some(Directive::Counted { is_kept: true });
            }
        }
        Some(Directive::Discard)
    }

    fn finish(&mut self, number: u64, mut summary: Summary, saved: Saved) -> Option<Directive> {
        let (attempt, is_saved) = (self.ledger.under_way[&number].attempt, saved != Saved::No);
        if self.compares_violations_of(&summary) {
            summary.verdict_of_new_failures = summary.verdict_in_a_gate;
        }
        match attempt {
            None => {
                self.observe_trial(number, &summary);
                // Only a failure that the search has not seen adds to the result.
                summary
                    .failures
                    .retain(|it| it.known.is_none() && self.ledger.tally.runs_with(&it.signature) == 0);
                if summary.failures.is_empty() {
                    self.remove(number);
                    return Some(Directive::Discard);
                }
            }
            Some(attempt) if summary.is_starved && summary.failures.is_empty() => {
                self.remove(number);
                self.repeat_starved(attempt, &summary);
                return Some(Directive::Discard);
            }
            Some(_) => {}
        }

        // A starved run and a replay can't help the hunt to pass, and an extra run that falls short can't hinder it. What
        // they found still stands.
        let falls_short = summary.is_extra && summary.verdict_of_new_failures != Verdict::Pass;
        let can_count = !summary.is_starved && !falls_short && attempt.is_some_and(|it| it.replay.is_none());
        // A run that never reached one of its steps may be invalid for that alone.
        let has_shown_nothing = matches!(summary.verdict_of_new_failures, Verdict::Pass | Verdict::Invalid)
            && !summary.rules_out_a_pass();
        let confirms_fix = self.settings.fix.is_some() && has_shown_nothing;
        let missed_step = summary.missed_step.take().filter(|_| can_count && confirms_fix);
        let counts = can_count && missed_step.is_none() || summary.rules_out_a_pass();
        let (outcomes, Ledger { tally, under_way, .. }) = (summary.outcomes(counts), &mut self.ledger);
        let being_saved = |outcome: &String| {
            under_way.iter().filter(|(other, run)| **other != number && run.saving.contains(outcome)).count()
        };
        let is_rare =
            outcomes.iter().any(|it| tally.runs_with(it) + (being_saved(it) as u64) < RUNS_KEPT_IN_FULL);
        let unusual = tally.unusual_in(&summary, self.settings.against.as_ref());
        let run = under_way.get_mut(&number)?;
        let is_kept = is_rare
            || !unusual.is_empty()
            || summary.rules_out_a_pass()
            || !run.saving.is_empty()
            || self.settings.keep_all && tally.can_keep_more();
        if !is_saved {
            run.has_failed |= summary.verdict_of_new_failures != Verdict::Pass;
            if is_kept {
                run.saving = outcomes;
                return Some(Directive::Save);
            }
            if outcomes.iter().any(|outcome| tally.runs_with(outcome) == 0) {
                return None;
            }
        }

        let name =
            RunName { number, seed: attempt.map_or(self.seed_of_trial(number), |attempt| attempt.seed) };
        self.remove(number);
        let is_kept = self.ledger.tally.add_failures(name, &summary, is_saved) || is_kept;
        let findings = self.ledger.tally.findings.iter_mut();
        findings
            .filter(|it| unusual.contains(&it.failure.signature))
            .for_each(|it| it.unusual_run = Some(name));
        self.ledger.tally.failed_runs += u64::from(summary.rules_out_a_pass());
        self.ledger.is_closed |= self.ledger.tally.failed_runs >= MAX_FAILED_RUNS;
        if is_kept {
            self.ledger.tally.unarchived.extend((saved == Saved::OnItsMachine).then_some(number));
            let reason = summary.suspicion.clone().or(summary.reason.clone());
            let is_unfit = summary.simulator_problem.is_some();
            let reason = reason.filter(|_| is_rare && summary.failures.is_empty() && !is_unfit);
            let unfit = &mut self.ledger.tally.extra.unfit;
            unfit.extend((is_unfit && (unfit.len() as u64) < RUNS_KEPT_IN_FULL).then_some(name));
            self.ledger
                .tally
                .kept
                .push(KeptRun { name, shortfall: reason.map(|why| (summary.verdict, why)) });
        }
        match attempt {
            Some(attempt) if summary.is_starved => self.repeat_starved(attempt, &summary),
            Some(attempt) => {
                self.follow_leads(name, attempt.replay, &mut summary);
                if !attempt.is_extra {
                    self.note_start(summary.has_begun_load);
                }
                if let Some(step) = missed_step {
                    self.note_missed_step(step);
                }
                if !counts && attempt.replay.is_none() {
                    self.ledger.tally.add_uncounted(&summary);
                }
                if counts {
                    self.count(name, summary);
                } else if attempt.is_extra {
                    self.ledger.tally.extra.fell_short += u64::from(summary.simulator_problem.is_none());
                    return Some(if is_kept { Directive::Counted { is_kept } } else { Directive::Discard });
                }
            }
            None => {}
        }
        Some(Directive::Counted { is_kept })
    }

    /// Adds a run of the search to the tally.
    fn count(&mut self, RunName { seed, .. }: RunName, summary: Summary) {
        self.ledger.tally.has_first_run |= seed == self.settings.first_seed;
        self.ledger.tally.owed_seeds.remove(&seed);
        self.ledger.overtime.load = self.ledger.overtime.load.saturating_add(summary.starved_for);
        let is_unfixed =
            |fix: &&Fix| summary.failures.iter().any(|it| fix.signatures.contains(&it.signature));
        let unfixed = self.settings.fix.as_ref().filter(is_unfixed);
        if self.settings.fail_fast && summary.failures.iter().any(|failure| failure.known.is_none())
            || unfixed.is_some_and(|fix| fix.ends_at_recurrence)
        {
            (self.ledger.is_closed, self.ledger.is_cancelling) = (true, true);
        }
        let tally = &mut self.ledger.tally;
        tally.recurrences += u64::from(unfixed.is_some());
        let is_repeat = summary.failures.iter().all(|failure| tally.runs_with(&failure.signature) > 1);
        tally.repeated_failures += u64::from(is_repeat && !summary.failures.is_empty());
        tally.add_figures(summary);
    }

    /// Another seed takes the run's place. Each run that failed before the fix had the step, so if it is missed as often in a
    /// row as the fix must pass, this build no longer reaches it.
    fn note_missed_step(&mut self, step: String) {
        let tally = &mut self.ledger.tally;
        tally.missed_steps = (tally.missed_steps.0 + 1, step);
        let is_hopeless = |fix: &Fix| tally.runs() == 0 && tally.missed_steps.0 >= fix.runs;
        self.ledger.is_closed |= self.settings.fix.as_ref().is_some_and(is_hopeless);
    }

    fn note_start(&mut self, has_begun_load: bool) {
        self.ledger.false_starts = if has_begun_load { 0 } else { self.ledger.false_starts + 1 };
        if self.ledger.false_starts >= MAX_FALSE_STARTS {
            self.stop(&format!("{MAX_FALSE_STARTS} runs in a row never began their load"));
        }
    }

    fn remove(&mut self, number: u64) -> Option<UnderWay> {
        self.abandon_trial(number);
        self.ledger.under_way.remove(&number)
    }

    /// Gives up a run that may have failed since its last report. A trial of a shrunk schedule earns the hunt nothing.
    fn give_up_unheard(&mut self, number: u64, loss: &Loss) {
        let Ledger { under_way, tally, .. } = &mut self.ledger;
        let of_search = under_way.get(&number).filter(|run| run.attempt.is_some());
        tally.unheard.extend(of_search.map(|run| run.machine.clone()));
        self.give_up(number, loss);
    }

    fn give_up(&mut self, number: u64, loss: &Loss) {
        self.repeat_trial(number);
        let Some(UnderWay { attempt: Some(attempt), has_begun, has_failed, .. }) = self.remove(number) else {
            return;
        };
        let Ledger { tally, given_up, repeats, .. } = &mut self.ledger;
        given_up.insert(number, attempt);
        if given_up.len() > MAX_GIVEN_UP {
            given_up.pop_first();
        }
        tally.unsaved_failure = tally.unsaved_failure.or(has_failed.then_some(attempt.seed));
        match loss {
            _ if attempt.is_extra => {}
            Loss::Preempted => {
                tally.preempted += 1;
                repeats.push_back(attempt);
            }
            Loss::Lost(why) => {
                tally.lost += 1;
                // A run that never began is no sign that its seed destroys machines.
                if has_begun { self.set_back(attempt, why) } else { repeats.push_back(attempt) }
            }
        }
    }

    pub(crate) fn repeat(&mut self, attempt @ Attempt { seed, setbacks, starvations, replay, .. }: Attempt) {
        let is_suspect = replay.is_none() && setbacks + starvations >= MAX_SETBACKS;
        self.ledger.tally.owed_seeds.extend(is_suspect.then_some(seed));
        self.ledger.repeats.push_back(attempt);
    }

    fn set_back(&mut self, attempt @ Attempt { seed, setbacks, .. }: Attempt, why: &str) {
        self.ledger.tally.last_setback = Some(clip(why));
        match setbacks + 1 {
            setbacks @ ..MAX_SETBACKS => self.repeat(Attempt { setbacks, ..attempt }),
            _ => self.stop(&format!("{MAX_SETBACKS} runs of seed {seed} were lost, the last because {why}")),
        }
    }
}

impl UnderWay {
    pub(crate) fn new(machine: &str, attempt: Option<Attempt>) -> UnderWay {
        UnderWay {
            machine: machine.to_owned(),
            attempt,
            part: 0,
            has_begun: false,
            has_failed: false,
            saving: Vec::new(),
        }
    }
}
