//! The default scheduler: short sequences of overlapping faults, whose [choices](super::choices) are enumerated.
//!
//! What the plan spells out comes first: its scripts, and the targets, shapes, holds, sizes and actions that it names.

use std::collections::BTreeSet;
use std::time::Duration;

use plan::{FaultKind, Plan, Script, Shape, Target};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use results::journal::{Episode, Origin};

use super::choices::Axis;
use super::draft::Draft;
use super::draw::duration;
use super::families::Family;
use super::knowledge::Knowledge;
use super::learned::Learned;
use super::rounds::{Rounds, Schedule};
use super::thread_stalls::{leaders_in_turn, maybe_stall_threads};
use super::transitions::{Setting, Transitions};
use super::{Scheduler, Situation, Turn, idle_stretches};

/// The plan's repeating scripts and named targets get one turn in this many.
const ROUNDS_SHARE: u64 = 3;
/// How many scripts of a family are drawn to find one that fits in the time left.
const DRAWS_A_FAMILY: usize = 4;
/// After this many single faults of a kind that the store did not reach, the run is left invalid.
const MAX_MISSING_KIND_TRIES: usize = 6;

/// What a stream of random numbers is for.
enum Stream {
    MissingKind = 2,
    Sequence,
    IdleStretch,
    LeadersInTurn,
}

#[derive(Clone)]
pub(super) struct Search<'a> {
    plan: &'a Plan,
    rounds: Rounds<'a>,
    knowledge: Knowledge,
    transitions: Transitions,
    turns: u64,
    /// One entry for each turn that was spent on a missing kind.
    missing_kinds_tried: Vec<FaultKind>,
    /// Kinds with a fault that was unconfirmed on every attempt. More turns could not make the run valid again.
    failed_kinds: BTreeSet<FaultKind>,
}

impl<'a> Search<'a> {
    pub fn new(plan: &'a Plan) -> Search<'a> {
        let is_aimed = |kind: &FaultKind| {
            !(plan.faults.limiting_targets(*kind).is_empty() && plan.faults.named_shapes(*kind).is_empty())
                || plan.faults.tuned_hold(*kind).or(plan.faults.tuned_size(*kind)).is_some()
                || *kind == FaultKind::Action && !plan.store.required_actions().is_empty()
        };
        let aimed = plan.faults.kinds.iter().copied().filter(is_aimed).collect();
        let rounds = Rounds::new(Schedule::of(plan, &plan.faults.scripts, aimed, plan.seed));
        let learned = Learned::of(plan);
        Search {
            plan,
            rounds,
            knowledge: Knowledge::new(learned.election.or(plan.faults.prior.election), &learned),
            transitions: learned.transitions,
            turns: 0,
            missing_kinds_tried: Vec::new(),
            failed_kinds: BTreeSet::new(),
        }
    }

    fn rng(&self, stream: Stream, number: u64) -> ChaCha8Rng {
        let mut rng = ChaCha8Rng::seed_from_u64(self.plan.seed);
        rng.set_stream((stream as u64) << 56 | number);
        rng
    }

    /// `turn`, aimed at the store's transitions, or replaced by an episode of faults in those.
    fn aimed(&self, mut turn: Turn, situation: &Situation) -> Turn {
        let mut rng = ChaCha8Rng::seed_from_u64(turn.seed);
        let kinds: Vec<_> =
            self.plan.faults.kinds.iter().copied().filter(|&kind| self.is_unrestricted(kind)).collect();
        let (plan, shards, election) =
            (self.plan, situation.shards, self.knowledge.unhastened_election_time());
        let time_left = situation.time_left.saturating_sub(turn.quiet + plan.faults.quiet.least);
        let setting = Setting { plan, kinds: &kinds, shards, election };
        self.transitions.aim(&mut turn.script, &setting, time_left, &mut rng);
        turn
    }

    fn with_stalls(&self, turn: Turn) -> Turn {
        maybe_stall_threads(turn, self.plan, &self.knowledge)
    }

    fn idle_stretch(&self, situation: &Situation) -> Option<Turn> {
        let length = idle_stretches::due(self.plan, &self.knowledge, situation)?;
        let mut rng = self.rng(Stream::IdleStretch, self.turns);
        let kinds = self.plan.faults.kinds.iter().copied().filter(|&kind| self.is_unrestricted(kind));
        let mut tally = self.knowledge.choices.clone();
        tally.seed = self.plan.seed;
        let (shard, own_rng) = ((0, situation.shards.first()?), ChaCha8Rng::from_rng(&mut rng));
        let mut draft = Draft::new(self.plan, &self.knowledge, tally, kinds.collect(), shard, own_rng);
        idle_stretches::draw(&mut draft, length)?;
        let quiet = duration(&mut rng, self.plan.faults.quiet);
        Some(Turn::searched(draft.finish(idle_stretches::SCRIPT_NAME)?, quiet, rng.random()))
    }

    fn leaders_in_turn(&self, situation: &Situation) -> Option<Turn> {
        let mut rng = self.rng(Stream::LeadersInTurn, self.turns);
        let script = leaders_in_turn(self.plan, &self.knowledge, situation, &mut rng)?;
        let quiet = duration(&mut rng, self.plan.faults.quiet);
        Some(self.with_stalls(Turn::searched(script, quiet, rng.random())))
    }

    /// A kind that has yet to be confirmed, once what is left of the load is needed for such kinds.
    fn missing_kind(&self, time_left: Duration) -> Option<Turn> {
        let faults = &self.plan.faults;
        let tries = |kind: &FaultKind| self.missing_kinds_tried.iter().filter(|tried| *tried == kind).count();
        let missing =
            faults.kinds.iter().copied().filter(|kind| !self.failed_kinds.contains(kind)).filter(|kind| {
                match self.knowledge.has_confirmed(*kind) {
                    true => self.is_owed_to_all_nodes(*kind) && tries(kind) == 0,
                    false => tries(kind) < MAX_MISSING_KIND_TRIES,
                }
            });
        let needed: Duration =
            missing.clone().map(|kind| faults.hold_of(kind).least + faults.quiet.most).sum();
        let kind = missing.min_by_key(tries).filter(|_| time_left <= needed)?;
        let turn =
            Schedule::of(self.plan, &[], vec![kind], self.rng(Stream::MissingKind, self.turns).random())
                .next()?;
        Some(Turn { origin: Origin::MissingKind, ..turn })
    }

    /// While any replica survives a crash, it hides that the others had not saved a write. A single fault of these
    /// kinds falls on all nodes, which is their first default target.
    fn is_owed_to_all_nodes(&self, kind: FaultKind) -> bool {
        matches!(kind, FaultKind::Kill | FaultKind::PowerLoss)
            && self.plan.faults.named_targets(kind).is_empty()
            && !self.knowledge.has_confirmed_on(kind, self.plan.store.nodes)
    }

    /// A plan that names targets, shapes or a hold may be saying what its store survives, and a pattern would not keep to that.
    fn is_unrestricted(&self, kind: FaultKind) -> bool {
        let (targets, shapes) = (self.plan.faults.named_targets(kind), self.plan.faults.named_shapes(kind));
        (targets.is_empty() || targets.contains(&Target::All))
            && (shapes.is_empty() || shapes.contains(&Shape::Isolate))
            && self.plan.faults.tuned_hold(kind).is_none()
    }

    fn sequence(&self, situation: &Situation) -> Option<Turn> {
        let mut rng = self.rng(Stream::Sequence, self.turns + situation.under_way.len() as u64);
        let quiet = duration(&mut rng, self.plan.faults.quiet);
        let fits = |script: &Script| {
            quiet + self.knowledge.likely_length(script) + self.plan.faults.quiet.least <= situation.time_left
                && situation.admits(self.plan, script)
        };
        let script = self.enumerate(situation, fits, &mut rng)?;
        Some(Turn::searched(script, quiet, rng.random()))
    }

    /// A script of the neediest family that has one that `fits`.
    fn enumerate(
        &self,
        situation: &Situation,
        fits: impl Fn(&Script) -> bool,
        rng: &mut ChaCha8Rng,
    ) -> Option<Script> {
        let kinds: Vec<_> = self
            .plan
            .faults
            .kinds
            .iter()
            .copied()
            .filter(|&kind| {
                self.is_unrestricted(kind) && !(situation.has_damage && self.plan.store.is_damaged_by(kind))
            })
            .collect();
        let mut tally = self.knowledge.choices.clone();
        tally.seed = self.plan.seed;
        situation.under_way.iter().for_each(|episode| tally.count_all(&episode.script));
        let shard =
            situation.free_shards().into_iter().min_by_key(|&shard| self.knowledge.episodes_in(shard))?;
        let members = &situation.shards[shard];
        let draw = |family: Family, rng: &mut ChaCha8Rng| {
            let (kinds, rng) = (kinds.clone(), ChaCha8Rng::from_rng(rng));
            let mut draft =
                Draft::new(self.plan, &self.knowledge, tally.clone(), kinds, (shard, members), rng);
            draft.haste_percent = self.transitions.haste_percent(self.plan);
            family.draw(&mut draft)?;
            draft.finish(family.name()).filter(&fits)
        };
        let mut families = Family::WEIGHTS.to_vec();
        if self.knowledge.needs_calibration() && members.leader.is_some() {
            families.push((Family::Failover, f64::INFINITY));
        }
        if tally.owes_exposure(shard) {
            families.push((Family::Exposure, f64::INFINITY));
        }
        loop {
            let family = tally.neediest(shard, Axis::Family, families.clone(), rng)?;
            if let Some(script) = (0..DRAWS_A_FAMILY).find_map(|_| draw(family, rng)) {
                return Some(script);
            }
            families.retain(|(other, _)| *other != family);
        }
    }
}

impl Scheduler for Search<'_> {
    fn propose(&self, situation: &Situation) -> Option<Turn> {
        let (faults, round) = (&self.plan.faults, self.rounds.propose(situation));
        let owes_kinds =
            faults.require_every_kind || !faults.kinds.iter().any(|kind| self.knowledge.has_confirmed(*kind));
        let fits = |turn: &Turn| turn.quiet + turn.script.length() <= situation.time_left;
        let is_rounds_turn = self.turns % ROUNDS_SHARE == ROUNDS_SHARE - 1;
        (round.clone().filter(|turn| turn.is_required))
            .or_else(|| self.idle_stretch(situation))
            .or_else(|| self.missing_kind(situation.time_left).filter(|_| owes_kinds))
            .or_else(|| round.clone().filter(|_| is_rounds_turn))
            .or_else(|| self.leaders_in_turn(situation))
            .or_else(|| self.sequence(situation).map(|turn| self.with_stalls(self.aimed(turn, situation))))
            .or_else(|| self.missing_kind(Duration::ZERO).filter(|turn| owes_kinds || fits(turn)))
            .or(round)
    }

    fn observe(&mut self, episode: &Episode) {
        self.rounds.observe(episode);
        self.knowledge.observe(episode);
        self.transitions.observe(episode);
        if episode.stands() {
            self.turns += 1;
            let failed = episode
                .faults
                .iter()
                .filter(|injection| injection.injected.is_some() && !injection.is_settled());
            self.failed_kinds.extend(failed.map(|injection| injection.fault.kind()));
            if episode.origin == Origin::MissingKind {
                self.missing_kinds_tried
                    .extend(episode.faults.iter().map(|injection| injection.fault.kind()));
            }
        }
    }
}
