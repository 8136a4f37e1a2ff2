//! The default scheduler: sequences of overlapping faults, drawn from general patterns.
//!
//! What the plan spells out comes first: its scripts, and the targets, shapes, holds, sizes and actions that it names. Every stretch of episodes
//! then uses only some of the kinds (swarm testing), since one kind can hide what another would show.

use std::collections::BTreeSet;
use std::time::Duration;

use adapters::Shard;
use plan::{FaultKind, Plan, Script, Shape, Target};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use results::journal::{Episode, Origin};

use super::crashes::{arm_for_rare_events, crash_returning_nodes};
use super::draft::Draft;
use super::draw::duration;
use super::knowledge::Knowledge;
use super::patterns::{CALIBRATION, PATTERNS, Pattern, add_background};
use super::rounds::{Rounds, Schedule};
use super::{Scheduler, Situation, Turn};

/// How many episodes share a choice of kinds.
const SWARM_EPISODES: u64 = 4;
/// The plan's repeating scripts and named targets get one turn in this many.
const ROUNDS_SHARE: u64 = 3;
/// How many scripts are drawn to find one that the plan's kinds can make and that fits in the time left.
const MAX_DRAWS: usize = 2 * DRAWS_A_PATTERN * PATTERNS.len();
const DRAWS_A_PATTERN: usize = 2;
const LIKELY_RECOVERY: Duration = Duration::from_secs(1);
/// After this many single faults of a kind that the store did not reach, the run is left invalid.
const MAX_MISSING_KIND_TRIES: usize = 6;

/// What a stream of random numbers is for.
enum Stream {
    MissingKind = 2,
    Swarm,
    Sequence,
}

pub(super) struct Search<'a> {
    plan: &'a Plan,
    rounds: Rounds<'a>,
    knowledge: Knowledge,
    turns: u64,
    /// One entry for each turn that was spent on a missing kind.
    missing_kinds_tried: Vec<FaultKind>,
    /// Kinds with a fault that was unconfirmed on every attempt. More turns could not make the run valid again.
    failed_kinds: BTreeSet<FaultKind>,
}

impl<'a> Search<'a> {
    pub fn new(plan: &'a Plan) -> Search<'a> {
        let is_aimed = |kind: &FaultKind| {
            !(plan.faults.named_targets(*kind).is_empty() && plan.faults.named_shapes(*kind).is_empty())
                || plan.faults.tuned_hold(*kind).or(plan.faults.tuned_size(*kind)).is_some()
                || *kind == FaultKind::Action && !plan.store.required_actions().is_empty()
        };
        let aimed = plan.faults.kinds.iter().copied().filter(is_aimed).collect();
        let rounds = Rounds::new(Schedule::of(plan, &plan.faults.scripts, aimed, plan.seed));
        Search {
            plan,
            rounds,
            knowledge: Knowledge::new(&plan.faults.prior),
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

    fn swarm(&self, is_complete: bool) -> Vec<FaultKind> {
        let mut rng = self.rng(Stream::Swarm, self.turns / SWARM_EPISODES);
        // Most patterns need some way to keep a node out, and only a partition leaves it running.
        let mut is_kept = |kind| rng.random_bool(if kind == FaultKind::Partition { 0.85 } else { 0.65 });
        (self.plan.faults.kinds.iter().copied())
            .filter(|&kind| is_kept(kind) || is_complete || !self.knowledge.has_confirmed(kind))
            .filter(|&kind| self.is_unrestricted(kind))
            .collect()
    }

    fn sequence(&self, situation: &Situation) -> Option<Turn> {
        let mut rng = self.rng(Stream::Sequence, self.turns);
        let quiet = duration(&mut rng, self.plan.faults.quiet);
        let patterns = self.patterns_by_need(&situation.shards[0], &mut rng);
        let script = (0..MAX_DRAWS).find_map(|draws| {
            let pattern = patterns[draws / DRAWS_A_PATTERN % patterns.len()];
            let script = self.draw(pattern, situation, draws, &mut rng)?;
            let length = self.knowledge.likely_length(&script);
            (quiet + length + self.plan.faults.quiet.least <= situation.time_left).then_some(script)
        })?;
        let (origin, covers) = (Origin::Search, Vec::new());
        Some(Turn {
            script,
            origin,
            covers,
            quiet,
            is_required: false,
            needs_named_roles: false,
            seed: rng.random(),
        })
    }

    /// The pattern that is furthest behind its share of the time comes first. A run has room for only some tens of
    /// episodes, so independent draws would often leave a pattern out.
    ///
    /// Each is charged in advance for a random part of its next episode. Otherwise a run of only a few episodes would
    /// share them out by count, and the patterns that wait for elections would take nearly all of a hunt's time.
    fn patterns_by_need(&self, shard: &Shard, rng: &mut ChaCha8Rng) -> Vec<&'static Pattern> {
        let mut due: Vec<(f64, &Pattern)> = (PATTERNS.iter())
            .map(|pattern| {
                let advance = self.sample_length(pattern, shard, rng).mul_f64(rng.random());
                let spent = self.knowledge.time_spent_on(pattern.name) + advance;
                (spent.as_secs_f64() / pattern.share, pattern)
            })
            .collect();
        due.sort_by(|(one, _), (other, _)| one.total_cmp(other));
        due.into_iter().map(|(_, pattern)| pattern).collect()
    }

    /// How long one episode of `pattern` is likely to take, with the recovery from it.
    fn sample_length(&self, pattern: &Pattern, shard: &Shard, rng: &mut ChaCha8Rng) -> Duration {
        let (kinds, rng) = (self.swarm(true), ChaCha8Rng::from_rng(rng));
        let mut draft = Draft::new(pattern.name, self.plan, &self.knowledge, kinds, shard, rng);
        let script = (pattern.draw)(&mut draft).and_then(|_| draft.finish(0));
        script.map_or(Duration::ZERO, |script| self.knowledge.likely_length(&script)) + LIKELY_RECOVERY
    }

    /// `draws` is how many scripts have been drawn in vain for this turn.
    fn draw(
        &self,
        pattern: &Pattern,
        situation: &Situation,
        draws: usize,
        rng: &mut ChaCha8Rng,
    ) -> Option<Script> {
        let shard = if rng.random() { 0 } else { rng.random_range(0..situation.shards.len()) };
        let calibrates =
            draws == 0 && self.knowledge.needs_calibration() && situation.shards[shard].leader.is_some();
        let kinds = self.swarm(calibrates || draws >= MAX_DRAWS / 2);
        let pattern = if calibrates { &CALIBRATION } else { pattern };
        let (members, rng) = (&situation.shards[shard], ChaCha8Rng::from_rng(rng));
        let mut draft = Draft::new(pattern.name, self.plan, &self.knowledge, kinds, members, rng);
        let end = (pattern.draw)(&mut draft)?;
        if !calibrates {
            add_background(&mut draft, &end);
            arm_for_rare_events(&mut draft, &end);
            crash_returning_nodes(&mut draft, &end);
        }
        draft.finish(shard)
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
            .or_else(|| self.missing_kind(situation.time_left).filter(|_| owes_kinds))
            .or_else(|| round.clone().filter(|_| is_rounds_turn))
            .or_else(|| self.sequence(situation))
            .or_else(|| self.missing_kind(Duration::ZERO).filter(|turn| owes_kinds || fits(turn)))
            .or(round)
    }

    fn observe(&mut self, episode: &Episode) {
        self.rounds.observe(episode);
        self.knowledge.observe(episode);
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
