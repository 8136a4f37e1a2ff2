//! Chooses each next run, and its plan.

use std::collections::BTreeSet;
use std::time::Duration;

use plan::{Engine, FaultKind, Part, Plan};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use verdict::Verdict;

use crate::engines::{Room, require_light_load};
use crate::idle_stretches::add_idle_stretch;
use crate::ledger::{Attempt, UnderWay};
use crate::{Finding, Hunt, Ledger, Rates, RunName, Slots, draw_load};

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
    /// Whether it is an [extra run](crate::ExtraRuns), which yields its core to any other.
    pub is_extra: bool,
}

impl Order {
    pub fn name(&self) -> RunName {
        RunName { number: self.number, seed: self.plan.variation.unwrap_or(self.plan.seed) }
    }
}

impl Hunt {
    /// The runs for `machine` to begin, `now` after the hunt's start, so that it has up to `slots`. The first machine's
    /// slots are filled however short the hunt.
    pub fn assign(
        &mut self,
        now: Duration,
        machine: &str,
        slots: impl Into<Slots>,
        plans: &impl Plans,
    ) -> Vec<Order> {
        let (is_first, slots, mut orders) = (self.ledger.started == 0, slots.into(), Vec::new());
        self.advance(now);
        while let Some(room) = self.room_on(machine, slots).filter(|_| !self.ledger.is_over) {
            let number = self.ledger.started + 1;
            let next = match self.ledger.searched_for {
                None => self
                    .next_of_search(now, number, is_first, room, plans)
                    .map(|(order, it)| (order, Some(it))),
                Some(_) if room.for_own => self.next_trial(now, number).map(|order| (order, None)),
                Some(_) => None,
            };
            let Some((mut order, attempt)) = next else { break };
            let part = self.free_part(order.is_extra);
            order.plan.faults.prior.part =
                Some(part).filter(|_| attempt.is_some() && self.settings.fix.is_none());
            if attempt.is_some() {
                let varied = self.settings.fix.as_ref().and_then(|fix| fix.varies);
                order.plan.variation = varied.map(|seed| std::mem::replace(&mut order.plan.seed, seed));
            }
            self.ledger.started = number;
            self.ledger
                .under_way
                .insert(number, UnderWay { part: part.index, ..UnderWay::new(machine, attempt) });
            orders.push(order);
        }
        if !orders.is_empty() {
            let (machines, Ledger { tally, under_way, .. }) = (self.machines().len(), &mut self.ledger);
            let own = under_way.values().filter(|run| run.is_own_search()).count();
            tally.most_runs = tally.most_runs.max(under_way.len());
            tally.most_own_runs = tally.most_own_runs.max(own);
            tally.most_machines = tally.most_machines.max(machines);
        }
        self.advance(now);
        orders
    }

    /// How many runs at once the hunt has a use for.
    pub fn demand(&self) -> usize {
        let wanted = match &self.shrinkings {
            _ if !self.ledger.is_closed || self.makes_up_time(self.settings.time) => {
                let left = |runs: u64| runs.saturating_sub(self.ledger.tally.runs()) as usize;
                self.settings.fix.as_ref().map_or(usize::MAX, |fix| left(fix.runs))
            }
            Some(shrinkings) => shrinkings.demand(),
            None => self.owed_replays(self.settings.time).count(),
        };
        wanted.min(self.settings.jobs)
    }

    /// Runs that are under way together have not seen each other's choices in the corpus, so each gets its own part. The
    /// extra runs have a search of their own.
    fn free_part(&self, is_extra: bool) -> Part {
        let others = self.ledger.under_way.values().filter(|run| run.is_extra() == is_extra);
        let taken: BTreeSet<u32> = others.map(|run| run.part).collect();
        let index = (0..).zip(&taken).take_while(|(index, taken)| index == *taken).count() as u32;
        let jobs = if is_extra { self.extra_jobs() } else { self.own_jobs() };
        Part { index, of: jobs.max(taken.len() + 1) as u32 }
    }

    pub(crate) fn wants_seeds(&self) -> bool {
        let Ledger { seeds, tally, .. } = &self.ledger;
        self.settings.fix.as_ref().is_none_or(|fix| *seeds < fix.runs + tally.missed_steps.0)
    }

    fn next_of_search(
        &mut self,
        now: Duration,
        number: u64,
        is_first: bool,
        room: Room,
        plans: &impl Plans,
    ) -> Option<(Order, Attempt)> {
        let (settings, ledger) = (&self.settings, &self.ledger);
        let (wants_seeds, makes_up_time) = (self.wants_seeds(), self.makes_up_time(now));
        let fresh = Attempt::of(settings.first_seed.wrapping_add(ledger.seeds));
        let owed = self.owed_replays(now).find(|index| self.may_begin(&ledger.repeats[*index]));
        let repeat = owed.or_else(|| ledger.repeats.iter().position(|it| self.may_begin(it)));
        let own =
            repeat.map(|index| ledger.repeats[index]).or((wants_seeds && room.for_own_seed).then_some(fresh));
        let own = own.filter(|_| room.for_own && (owed.is_some() || makes_up_time || !ledger.is_closed));
        // The hunt's first runs and its owed replays are made however little time is left.
        let left = settings.time.saturating_sub(now);
        if let Some(attempt) = own {
            let left = if makes_up_time { ledger.overtime.next_load() } else { left };
            let left = if owed.is_some() { Duration::MAX } else { left };
            if let Some(plan) = self.plan_for(attempt, left, is_first || makes_up_time, plans) {
                if makes_up_time {
                    self.ledger.overtime.spend(plan.workload.duration);
                }
                self.ledger.seeds +=
                    u64::from(repeat.and_then(|index| self.ledger.repeats.remove(index)).is_none());
                let order = match attempt.replay {
                    Some(replay) => self.replay_order(number, plan, replay),
                    None => self.search_order(number, plan, false, plans),
                };
                return Some((order, attempt));
            }
        }
        if !room.for_extra || self.ledger.is_closed {
            return None;
        }
        let attempt = Attempt { is_extra: true, ..fresh };
        let Some(plan) = self.plan_for(attempt, left, is_first, plans) else {
            // If that was the end of the extra runs, a real run may have the slot.
            let room = Room { for_own_seed: room.for_own, for_extra: false, ..room };
            return self.next_of_search(now, number, is_first, room, plans);
        };
        let order = self.search_order(number, plan, true, plans);
        (self.ledger.seeds, self.ledger.tally.extra.has_begun) = (self.ledger.seeds + 1, true);
        Some((order, attempt))
    }

    /// The plan on the attempt's engine, with a load that fits in the time that is `left`. If there is none, the search is
    /// closed unless it can go on with the other engine.
    fn plan_for(
        &mut self,
        attempt: Attempt,
        left: Duration,
        may_overrun: bool,
        plans: &impl Plans,
    ) -> Option<Plan> {
        let plan = plans.with_seed(attempt.seed);
        let mut plan = plan.map_err(|why| self.stop(&format!("with seed {}: {why}", attempt.seed))).ok()?;
        if attempt.is_extra {
            plan = plan
                .on_engine(Engine::Simulated)
                .map_err(|why| self.end_extra_runs(&why.to_string()))
                .ok()?;
        } else if attempt.replay.is_some() {
            plan.engine = Engine::Real;
        }
        let ((shortest, longest), left) = (self.loads(&plan), plan.engine.load_within(left));
        if left < shortest && !may_overrun {
            self.ledger.is_closed |= attempt.is_extra || !self.makes_extra_runs();
            return None;
        }
        plan.workload.duration = Duration::from_secs(left.as_secs()).clamp(shortest, longest);
        if self.settings.fix.is_none() {
            let rates = match plan.engine {
                _ if self.settings.is_rate_fixed => Rates::Fixed,
                // A hunt's pass covers the plan's own rate, unless that is too heavy to simulate.
                Engine::Real if attempt.seed == self.settings.first_seed && attempt.replay.is_none() => {
                    Rates::Fixed
                }
                Engine::Real => Rates::NearThePlans,
                Engine::Simulated => Rates::Light,
            };
            draw_load(&mut plan, rates);
            add_idle_stretch(&mut plan, attempt.seed.wrapping_sub(self.settings.first_seed));
        }
        if attempt.is_extra {
            require_light_load(&plan).map_err(|why| self.end_extra_runs(&why)).ok()?;
        }
        Some(plan)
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
            plan.known_failures.extend(build.known_failures(self.settings.fix.is_none()));
        }
    }

    fn search_order(&mut self, number: u64, mut plan: Plan, is_extra: bool, plans: &impl Plans) -> Order {
        self.ledger
            .tally
            .listed_by_plan
            .extend(plan.known_failures.iter().map(|known| known.signature.clone()));
        self.add_failures_of_earlier_build(&mut plan);
        if let Some(fix) = &self.settings.fix {
            plan.known_failures.retain(|known| !fix.signatures.contains(&known.signature));
            return Order { number, goes_on: !plan.known_failures.is_empty(), is_extra, plan };
        }
        // A short run would otherwise spend most of its time on one change of members after another.
        let mut owns = |action| *self.ledger.action_owners.entry(action).or_insert(plan.seed) == plan.seed;
        let owned = plan.store.required_actions().into_iter().filter(|it| !is_extra && owns(it.clone()));
        plan.store.require_actions &= owned.count() > 0 || plan.store.required_actions().is_empty();
        let tally = &self.ledger.tally;
        let is_first = if is_extra { !tally.extra.has_begun } else { plan.seed == self.settings.first_seed };
        plans.inform(&mut plan);
        // A short run would spend much of its time on single faults of the kinds that it had yet to confirm.
        plan.faults.require_every_kind &= is_first && !is_extra;
        plan.store.objectives.require_sample &= is_first || plan.store.objectives.latency.is_none();

        // A failure that is easy to cause would end most runs, and hide whatever lies behind it. So the more runs have
        // only repeated a failure, the likelier the next is to lack any one kind of fault, and to go on after a failure.
        let share_of_repeats = tally.repeated_failures as f64 / tally.runs().max(1) as f64;
        let (mut rng, chance) = (ChaCha8Rng::seed_from_u64(plan.seed), share_of_repeats.min(0.5));
        leave_out_kinds(&mut plan, || !is_first && rng.random_bool(chance));
        let is_little_known = |it: &Finding| {
            it.failure.verdict == Verdict::Violation
                && it.seen(is_extra).sightings.episodes < EPISODES_TO_KNOW_A_BUG
        };
        let goes_on = !plan.known_failures.is_empty()
            || rng.random_bool(chance)
            || !plan.faults.planned_kinds().is_empty() && tally.findings.iter().any(is_little_known);
        plan.tester.search_violated_keys |= goes_on;
        if is_first {
            plans.replay_in(&mut plan);
        }
        Order { number, plan, goes_on, is_extra }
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
