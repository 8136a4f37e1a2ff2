//! What the episodes so far imply for the next one: its turn, its nodes, and whether it is a retry.
//!
//! This follows from the journal, so a successor rebuilds it by replaying that. Nothing here waits or does I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;

use adapters::Shard;
use history::Time;
use plan::Plan;
use results::journal::{Covers, Ending, Episode, Injection, Journal};

use crate::deadlines::{MAX_RETRIES, min_fault_free};
use crate::episode::action_trials::FirstActions;
use crate::episode::binding::{Binding, PastRoles};
use crate::executor::events::EventTally;
use crate::experiment::Experiment;
use crate::fault_budget::FaultBudget;
use crate::schedule::early_jumps::shorten_early_jumps;
use crate::schedule::{Copyable, Situation, Turn, copyable_scheduler};

pub(crate) struct ScheduleState<'a> {
    plan: &'a Plan,
    scheduler: Box<dyn Copyable + 'a>,
    roles: PastRoles,
    turns: Turns,
    /// The shortest recovery so far, which is the best estimate of the next.
    recovery: Option<Duration>,
    /// The time between the batches so far, and when the last of them ended.
    fault_free: Duration,
    recovered: Option<Time>,
    /// For how long the episodes so far have had the load idle.
    pub idle: Duration,
    pub actions: FirstActions,
    pub events: EventTally,
    pub fault_budget: FaultBudget,
    /// Whether the store has not recovered from the last batch. No fault is injected until it has.
    pub stuck: bool,
    pub experiment: Arc<Experiment>,
    /// What follows from the journal's first batches alone, which can no longer be voided.
    settled: Option<Box<ScheduleState<'a>>>,
}

#[derive(Clone, Default)]
struct Turns {
    /// How many episodes have begun, and for how many different turns.
    episodes: usize,
    count: usize,
    /// The turns whose last episodes did not count. The next episodes take these, the earliest first.
    void: BTreeSet<usize>,
    /// How many times each turn has misfired, until it counts.
    retries: BTreeMap<usize, Misfires>,
    /// What those turns ran. A successor does not know, and asks the scheduler.
    retried: BTreeMap<usize, Turn>,
    /// For each of the plan's own scripts that has yet to count, its attempts so far.
    attempts: BTreeMap<usize, Vec<Episode>>,
}

#[derive(Clone, Copy, Default)]
struct Misfires {
    calm: u32,
    starved: u32,
}

impl Turns {
    fn next(&self) -> usize {
        self.void.first().copied().unwrap_or(self.count)
    }
}

impl<'a> ScheduleState<'a> {
    pub fn new(plan: &'a Plan) -> ScheduleState<'a> {
        let (roles, turns, recovery, fault_free, recovered, actions, events, fault_budget, stuck) =
            Default::default();
        let scheduler = copyable_scheduler(plan);
        ScheduleState {
            plan,
            scheduler,
            roles,
            turns,
            recovery,
            fault_free,
            recovered,
            idle: Duration::ZERO,
            actions,
            events,
            fault_budget,
            stuck,
            experiment: Arc::default(),
            settled: None,
        }
    }

    /// The place in the journal to which [`rewind`](Self::rewind) goes back.
    pub fn settled_episodes(&self) -> usize {
        self.settled.as_ref().map_or(0, |settled| settled.episodes())
    }

    /// Moves that place to the last batch. The `journal` has the episodes from the old place on.
    pub fn settle(&mut self, journal: &Journal) {
        let settled = self.settled.get_or_insert_with(|| {
            let mut first = ScheduleState::new(self.plan);
            first.fault_budget.damaged.extend(self.plan.store.damaged_from_the_start());
            Box::new(first)
        });
        for batch in journal.batches().take(journal.batches().count().saturating_sub(1)) {
            batch.episodes().iter().for_each(|episode| settled.begin(episode));
            batch.episodes().iter().for_each(|episode| settled.end(episode));
            settled.end_batch(batch.last_to_end().ending.as_ref());
        }
    }

    /// Forgets all that follows from the episodes that are not settled, so that those can be replayed.
    pub fn rewind(&mut self) {
        let settled = self.settled.take().unwrap_or_else(|| Box::new(ScheduleState::new(self.plan)));
        *self = ScheduleState {
            scheduler: settled.scheduler.copy(),
            roles: settled.roles.clone(),
            turns: settled.turns.clone(),
            actions: settled.actions.clone(),
            fault_budget: settled.fault_budget.clone(),
            plan: self.plan,
            recovery: settled.recovery,
            fault_free: settled.fault_free,
            recovered: settled.recovered,
            idle: settled.idle,
            stuck: settled.stuck,
            events: std::mem::take(&mut self.events),
            experiment: self.experiment.clone(),
            settled: Some(settled),
        };
    }

    /// How many have begun, which is the next one's place in the journal.
    pub fn episodes(&self) -> usize {
        self.turns.episodes
    }

    /// How much of the time that is `left` of the load leaves room for a recovery.
    pub fn time_for_faults(&self, left: Duration) -> Duration {
        left.saturating_sub(self.recovery.unwrap_or_default())
    }

    /// The least length of the load's last recovery window.
    pub fn last_window(&self) -> Duration {
        min_fault_free(self.plan).saturating_sub(self.fault_free).max(self.plan.faults.quiet.least)
    }

    /// As [`propose`](Self::propose), unless an experiment has taken over by `now`.
    pub fn propose_at(&self, now: Time, situation: &Situation) -> Option<Turn> {
        match self.experiment.turns_at(now) {
            Some(turns) if !self.owes_a_retry() => turns.get(&self.turns.next()).cloned(),
            _ => self.propose(situation),
        }
    }

    pub fn propose(&self, situation: &Situation) -> Option<Turn> {
        let mut turn = self.next_turn(situation)?;
        shorten_early_jumps(&mut turn.script, self.plan, situation.time_left);
        Some(turn)
    }

    /// A retry runs the same script, whatever time is left.
    fn next_turn(&self, situation: &Situation) -> Option<Turn> {
        let next = self.turns.next();
        if !self.turns.retries.contains_key(&next) {
            return self.scheduler.propose(situation);
        }
        let again = || self.scheduler.propose(&Situation { time_left: Duration::MAX, ..*situation });
        let turn = self.turns.retried.get(&next).cloned().or_else(again)?;
        Some(Turn { quiet: self.plan.faults.quiet.least, ..turn })
    }

    /// Why the next turn, which repeats one of the plan's scripts, can be carried out only on a fresh cluster.
    pub fn spent_upgrade(&self) -> Option<String> {
        let attempts = self.turns.attempts.get(&self.turns.next())?;
        attempts.last()?.spent_upgrades(&Vec::from_iter(attempts), self.plan).into_iter().next()
    }

    pub fn owes_a_retry(&self) -> bool {
        !self.turns.retries.is_empty()
    }

    pub fn is_retry(&self, episode: &Episode) -> bool {
        self.turns.retries.contains_key(&episode.turn)
    }

    pub fn has_retry_left(&self, episode: &Episode) -> bool {
        self.turns.retries.get(&episode.turn).is_none_or(|misfires| misfires.calm < MAX_RETRIES)
    }

    /// How often the turn of this `episode` has been repeated for starvation.
    pub fn starved_attempts(&self, episode: &Episode) -> u32 {
        self.turns.retries.get(&episode.turn).map_or(0, |misfires| misfires.starved)
    }

    /// Whether `turn` is to be run again, after this `episode` of it.
    pub fn plan_retry(&mut self, episode: &Episode, turn: Turn) -> bool {
        let is_retried = episode.was_starved || episode.needs_retry() && self.has_retry_left(episode);
        self.turns.retried.extend(is_retried.then_some((episode.turn, turn)));
        is_retried
    }

    /// The episode that `turn` makes, if it `began` then.
    pub fn bind(&self, turn: &Turn, shards: &[Shard], began: Time) -> (Episode, Binding) {
        let mut binding = turn.bind(self.plan, shards, &self.roles, &self.fault_budget.damaged);
        binding.left_out = self.experiment.take(self.episodes(), self.turns.next(), turn);
        let covers = turn.covers.iter().copied().chain(repeat(Covers::default()));
        let faults = binding.faults.iter().cloned().zip(covers);
        let episode = Episode {
            turn: self.turns.next(),
            name: turn.script.name.clone(),
            script: turn.script.clone(),
            origin: turn.origin,
            began,
            faults: faults.map(|(fault, covers)| Injection::intended(fault, covers)).collect(),
            ..Episode::default()
        };
        (episode, binding)
    }

    pub fn begin(&mut self, episode: &Episode) {
        self.turns.episodes += 1;
        self.turns.count = self.turns.count.max(episode.turn + 1);
        self.turns.void.remove(&episode.turn);
        self.fault_free += self.recovered.take().map_or(Duration::ZERO, |at| episode.began.since(at));
        if !matches!(episode.ending, Some(Ending::Skipped(_))) {
            self.note_faults(episode);
        }
    }

    /// Counts what the `episode` kills and damages, as far as its victims are known.
    pub fn note_faults(&mut self, episode: &Episode) {
        self.fault_budget.add(FaultBudget::of_episode(self.plan, episode));
    }

    pub fn end(&mut self, episode: &Episode) {
        self.scheduler.observe(episode);
        self.roles.observe(episode);
        self.idle += episode.idle_time();
        // An episode with an action runs alone.
        self.actions.observe(self.plan, self.turns.episodes - 1, episode);
        self.recovery = self.recovery.into_iter().chain(episode.recovery_time()).min();
        if episode.stands() {
            self.turns.retries.remove(&episode.turn);
            self.turns.retried.remove(&episode.turn);
            self.turns.attempts.remove(&episode.turn);
        } else {
            self.turns.void.insert(episode.turn);
            if episode.turn < self.plan.faults.scripts.len() {
                self.turns.attempts.entry(episode.turn).or_default().push(episode.clone());
            }
        }
        if matches!(episode.ending, Some(Ending::Retried(_))) {
            let Misfires { calm, starved } = self.turns.retries.entry(episode.turn).or_default();
            *if episode.was_starved { starved } else { calm } += 1;
        }
    }

    /// `ending` is that of the batch's last episodes.
    pub fn end_batch(&mut self, ending: Option<&Ending>) {
        if let Some(Ending::Recovered(at)) = ending {
            self.recovered = Some(*at);
        }
        self.stuck = matches!(ending, Some(Ending::Stuck(_) | Ending::NoRecovery));
        if !self.stuck {
            self.fault_budget.note_recovery(self.plan);
        }
    }
}

#[cfg(test)]
mod tests;
