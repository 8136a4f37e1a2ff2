//! Chooses each next run, and its plan.

use std::collections::BTreeSet;
use std::time::Duration;

use plan::{FaultKind, KnownFailure, Part, Plan};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use verdict::Verdict;

use crate::ledger::{Attempt, UnderWay};
use crate::{Finding, Hunt, Rates, RunName, draw_load};

/// The load of each run, unless the plan's is shorter or the user says otherwise.
const LONGEST_LOAD: Duration = Duration::from_secs(60);
/// A run is not begun with less than this left for its load.
const SHORTEST_LOAD: Duration = Duration::from_secs(10);

/// Runs go on after a failure until each violation has shown in this many episodes. A run that stops at once shows too
/// little of a bug's circumstances for a later hunt to tell another bug from it.
const EPISODES_TO_KNOW_A_BUG: u64 = 10;

/// The user's plan, and the corpus.
pub trait Plans {
    /// The plan with this seed's draw of its variables, or why there is none.
    fn with_seed(&self, seed: u64) -> Result<Plan, String>;
    /// Has the search of `plan` go on from where earlier runs stopped.
    fn inform(&self, plan: &mut Plan);
    /// Has `plan` replay the failures that earlier hunts shrank.
    fn replay_in(&self, plan: &mut Plan);
}

/// A run for a machine to make.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub number: u64,
    pub plan: Plan,
    /// Whether the load goes on after a failure.
    pub goes_on: bool,
}

impl Order {
    pub fn name(&self) -> RunName {
        RunName { number: self.number, seed: self.plan.seed }
    }
}

impl Hunt {
    /// The runs for `machine` to begin, `now` after the hunt's start, so that it has up to `slots`. The first machine's
    /// slots are filled however short the hunt.
    pub fn assign(&mut self, now: Duration, machine: &str, slots: usize, plans: &impl Plans) -> Vec<Order> {
        let (is_first, mut orders) = (self.ledger.started == 0, Vec::new());
        self.advance(now);
        let free = slots.saturating_sub(self.runs_on(machine).len());
        while orders.len() < free && self.ledger.under_way.len() < self.settings.jobs && !self.ledger.is_over
        {
            let number = self.ledger.started + 1;
            let next = match self.ledger.searched_for {
                None => {
                    self.next_of_search(now, number, is_first, plans).map(|(order, it)| (order, Some(it)))
                }
                Some(_) => self.next_trial(now, number).map(|order| (order, None)),
            };
            let Some((mut order, attempt)) = next else { break };
            let part = self.free_part();
            order.plan.faults.prior.part =
                Some(part).filter(|_| attempt.is_some() && self.settings.fix.is_none());
            self.ledger.started = number;
            self.ledger
                .under_way
                .insert(number, UnderWay { part: part.index, ..UnderWay::new(machine, attempt) });
            orders.push(order);
        }
        if !orders.is_empty() {
            let (runs, machines, tally) =
                (self.ledger.under_way.len(), self.machines().len(), &mut self.ledger.tally);
            (tally.most_runs, tally.most_machines) =
                (tally.most_runs.max(runs), tally.most_machines.max(machines));
        }
        self.advance(now);
        orders
    }

    /// How many runs at once the hunt has a use for.
    pub fn demand(&self) -> usize {
        let wanted = match &self.shrinkings {
            _ if !self.ledger.is_closed => {
                let left = |runs: u64| runs.saturating_sub(self.ledger.tally.runs()) as usize;
                self.settings.fix.as_ref().map_or(usize::MAX, |fix| left(fix.runs))
            }
            Some(shrinkings) => shrinkings.demand(),
            None => self.owed_replays(self.settings.time).count(),
        };
        wanted.min(self.settings.jobs)
    }

    /// Runs that are under way together have not seen each other's choices in the corpus, so each gets its own part.
    fn free_part(&self) -> Part {
        let taken: BTreeSet<u32> = self.ledger.under_way.values().map(|run| run.part).collect();
        let index = (0..).zip(&taken).take_while(|(index, taken)| index == *taken).count() as u32;
        Part { index, of: self.capacity.min(self.settings.jobs).max(taken.len() + 1) as u32 }
    }

    fn next_of_search(
        &mut self,
        now: Duration,
        number: u64,
        is_first: bool,
        plans: &impl Plans,
    ) -> Option<(Order, Attempt)> {
        let (settings, ledger) = (&self.settings, &self.ledger);
        let wants_seeds =
            settings.fix.as_ref().is_none_or(|fix| ledger.seeds < fix.runs + ledger.tally.missed_steps.0);
        let fresh =
            Attempt { seed: settings.first_seed.wrapping_add(ledger.seeds), setbacks: 0, replay: None };
        let owed = self.owed_replays(now).next();
        let attempt = ledger.repeats.get(owed.unwrap_or(0)).copied().or(wants_seeds.then_some(fresh));
        let attempt = attempt.filter(|_| owed.is_some() || !ledger.is_closed)?;
        let plan = plans.with_seed(attempt.seed);
        let mut plan = plan.map_err(|why| self.stop(&format!("with seed {}: {why}", attempt.seed))).ok()?;

        let (shortest, longest) = self.loads(&plan);
        let left = if owed.is_some() {
            longest
        } else {
            plan.engine.load_within(self.settings.time.saturating_sub(now))
        };
        if left < shortest && !is_first {
            self.ledger.is_closed = true;
            return None;
        }
        plan.workload.duration = Duration::from_secs(left.as_secs()).clamp(shortest, longest);
        if self.ledger.repeats.remove(owed.unwrap_or(0)).is_none() {
            self.ledger.seeds += 1;
        }
        self.ledger.first_seeds_at_speed +=
            u64::from(plan.store.is_at_speed() && plan.seed == self.first_true_seed());
        if self.settings.fix.is_none() {
            // A hunt's pass covers the plan's own rate, unless that is too heavy to simulate.
            let owes_the_rate =
                self.settings.rates == Rates::NearThePlans && plan.seed == self.first_true_seed();
            draw_load(&mut plan, if owes_the_rate { Rates::Fixed } else { self.settings.rates });
        }
        let order = match attempt.replay {
            Some(replay) => self.replay_order(number, plan, replay),
            None => self.search_order(number, plan, plans),
        };
        Some((order, attempt))
    }

    /// The shortest and the longest load for a run of `plan`. A failure's rate holds only for the load that it was
    /// measured with.
    fn loads(&self, plan: &Plan) -> (Duration, Duration) {
        let (planned, least) = (plan.workload.duration, plan.faults.least_duration());
        let longest = self.settings.load.unwrap_or(planned.min(LONGEST_LOAD).max(least));
        if self.settings.fix.is_some() {
            (planned, planned)
        } else {
            (SHORTEST_LOAD.max(least).min(longest), longest)
        }
    }

    pub(crate) fn add_failures_of_earlier_build(&self, plan: &mut Plan) {
        if let Some(build) = &self.settings.against {
            let known = |signature| KnownFailure { signature, note: format!("also in {}", build.name) };
            let implied = build.implied_signatures().filter(|_| self.settings.fix.is_none());
            plan.known_failures.extend(build.failures.keys().cloned().chain(implied).map(known));
        }
    }

    fn search_order(&mut self, number: u64, mut plan: Plan, plans: &impl Plans) -> Order {
        self.ledger
            .tally
            .listed_by_plan
            .extend(plan.known_failures.iter().map(|known| known.signature.clone()));
        self.add_failures_of_earlier_build(&mut plan);
        if let Some(fix) = &self.settings.fix {
            plan.known_failures.retain(|known| !fix.signatures.contains(&known.signature));
            return Order { number, goes_on: !plan.known_failures.is_empty(), plan };
        }
        // A short run would otherwise spend most of its time on one change of members after another.
        let mut owns = |action| *self.ledger.action_owners.entry(action).or_insert(plan.seed) == plan.seed;
        let owned = plan
            .store
            .required_actions()
            .into_iter()
            .filter(|it| !plan.store.is_at_speed() && owns(it.clone()));
        plan.store.require_actions &= owned.count() > 0 || plan.store.required_actions().is_empty();
        let (is_first, tally) = (plan.seed == self.first_true_seed(), &self.ledger.tally);
        plans.inform(&mut plan);
        // A short run would spend much of its time on single faults of the kinds that it had yet to confirm.
        plan.faults.require_every_kind &= is_first;
        plan.store.objectives.require_sample &= is_first || plan.store.objectives.latency.is_none();

        // A failure that is easy to cause would end most runs, and hide whatever lies behind it. So the more runs have
        // only repeated a failure, the likelier the next is to lack any one kind of fault, and to go on after a failure.
        let share_of_repeats = tally.repeated_failures as f64 / tally.runs().max(1) as f64;
        let (mut rng, chance) = (ChaCha8Rng::seed_from_u64(plan.seed), share_of_repeats.min(0.5));
        leave_out_kinds(&mut plan, || !is_first && rng.random_bool(chance));
        let is_little_known = |it: &Finding| {
            it.failure.verdict == Verdict::Violation && it.sightings.episodes < EPISODES_TO_KNOW_A_BUG
        };
        let goes_on = !plan.known_failures.is_empty()
            || rng.random_bool(chance)
            || !plan.faults.planned_kinds().is_empty() && tally.findings.iter().any(is_little_known);
        plan.tester.search_violated_keys |= goes_on;
        if is_first {
            plans.replay_in(&mut plan);
        }
        Order { number, plan, goes_on }
    }
}

/// Unless the plan can't do without them.
fn leave_out_kinds(plan: &mut Plan, mut is_left_out: impl FnMut() -> bool) {
    let left_out: Vec<FaultKind> = plan.faults.kinds.iter().copied().filter(|_| is_left_out()).collect();
    if left_out.is_empty() {
        return;
    }
    let mut fewer = plan.clone();
    let why = |kind| left_out.contains(&kind).then(|| "the hunt drew a subset of the kinds".into());
    fewer.faults.kinds.leave_out(why);
    if !fewer.faults.kinds.is_empty() && fewer.check().is_ok() {
        *plan = fewer;
    }
}
