//! Now and then keeps one node away for long, so that the store's state ages.
//!
//! Stores expire sessions, purge tombstones and replace a missing node's replicas only after many elections' time, and the
//! node then returns with its old data, or its old messages arrive.
//! No ordinary episode lasts that long. In a store with several shards the others'
//! episodes go on meanwhile. With one shard nothing else can run, so absences are rarer, and a short run has none.

use std::time::Duration;

use history::{Interval, NodeId};
use plan::{Cut, Fault, FaultKind, HoldScope, Names, Plan, Role, Script, Step};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use results::journal::{Episode, Origin};

use super::draw::duration;
use super::transitions::SCRIPT_NAME;
use super::{Scheduler, Situation, Turn, damages_a_disk};
use crate::faults::log_uniform;

const KINDS: [FaultKind; 4] = [FaultKind::Partition, FaultKind::Kill, FaultKind::LinkHold, FaultKind::Pause];
/// By default, the longest absence is the load's duration divided by this.
const LOAD_DIVISOR: u32 = 10;
/// One absence begins in each period of this many times the longest, if other episodes can go on, and if none can.
const PERIODS: (u32, u32) = (5, 30);
/// The stream of random numbers, which no other scheduler uses.
const STREAM: u64 = 0xa6 << 56;

#[derive(Clone)]
pub(super) struct Ageing<'a, S> {
    plan: &'a Plan,
    scheduler: S,
    absences: u32,
    /// From the beginning of the last absence, or else of the first episode, to that of the latest episode.
    since_last: Option<Interval>,
}

impl<'a, S> Ageing<'a, S> {
    pub fn among(scheduler: S, plan: &'a Plan) -> Self {
        Ageing { plan, scheduler, absences: 0, since_last: None }
    }

    /// A plan that sets `hold` may be saying for how long its store can do without a node. And a node must catch up
    /// within `ready.heal`, which may take as long as it was away.
    fn longest(&self) -> Duration {
        let Plan { faults, workload, store, .. } = self.plan;
        let scaled = (workload.duration / LOAD_DIVISOR).min(store.ready.heal);
        let is_long = faults.has_default_hold() && scaled >= 3 * faults.hold.most;
        faults.absence.unwrap_or(if is_long { scaled } else { Duration::ZERO })
    }

    fn absence(&self, situation: &Situation) -> Option<Turn> {
        let (faults, longest) = (&self.plan.faults, self.longest());
        let leaves_a_shard = |node: &NodeId| situation.shards.iter().any(|shard| !shard.nodes.contains(node));
        let is_sharded =
            situation.shards[0].nodes.iter().any(leaves_a_shard) && self.plan.store.groups().len() == 1;
        let period = longest * if is_sharded { PERIODS.0 } else { PERIODS.1 };
        let elapsed = self.since_last.map_or(Duration::ZERO, |it| it.until.since(it.from));
        let is_due = elapsed >= if self.absences == 0 { period / 3 } else { period };
        if longest.is_zero() || !is_due || !situation.under_way.is_empty() || self.plan.store.nodes < 2 {
            return None;
        }

        let mut rng = ChaCha8Rng::seed_from_u64(self.plan.seed);
        rng.set_stream(STREAM | u64::from(self.absences));
        let length = log_uniform(&mut rng, longest / 2, longest).max(Step::SHORTEST);
        let script = Script {
            name: "long absence".to_owned(),
            roles: [("A".to_owned(), if rng.random() { Role::Leader } else { Role::Follower })].into(),
            shard: Some(rng.random_range(0..situation.shards.len())),
            optional: true,
            steps: vec![Step::new(Duration::ZERO, length, self.fault(Names(vec!["A".to_owned()]))?)],
            ..Script::default()
        };
        let quiet = duration(&mut rng, faults.quiet);
        // The node's old data does its harm only after it has returned.
        (quiet + 2 * length <= situation.time_left).then(|| Turn {
            script,
            origin: Origin::Ageing,
            covers: Vec::new(),
            quiet,
            is_required: false,
            needs_named_roles: false,
            seed: rng.random(),
        })
    }

    /// The kinds take turns. One for which the plan names targets or a hold is left out.
    fn fault(&self, node: Names) -> Option<Fault<Names>> {
        let kinds =
            Vec::from_iter(KINDS.into_iter().filter(|kind| self.plan.faults.leaves_to_the_search(*kind)));
        let place = self.plan.seed.wrapping_add(self.absences.into()).checked_rem(kinds.len() as u64)?;
        let (from, to, one_way) = (node, Names(vec![Names::REST.to_owned()]), false);
        Some(match kinds[place as usize] {
            FaultKind::Kill => Fault::Kill(from),
            FaultKind::Pause => Fault::Pause(from),
            FaultKind::LinkHold => Fault::LinkHold { from, to, one_way, of: HoldScope::Link },
            _ => Fault::Partition(vec![Cut { from, to, one_way }]),
        })
    }
}

/// A store moves data off an absent node, and an episode that aims at moves takes all the nodes. So the two are one episode.
fn laid_over(absence: Turn, mut turn: Turn) -> Turn {
    let Some(role) = turn.script.roles.keys().next().cloned() else { return absence };
    let rename =
        |names: &Names| if names.0 == [Names::REST] { names.clone() } else { Names(vec![role.clone()]) };
    let steps =
        absence.script.steps.iter().map(|step| Step { fault: step.fault.map(rename), ..step.clone() });
    turn.script.steps.extend(steps);
    Turn { script: turn.script, ..absence }
}

impl<S: Scheduler> Scheduler for Ageing<'_, S> {
    fn propose(&self, situation: &Situation) -> Option<Turn> {
        let turn = self.scheduler.propose(situation)?;
        let absence = self.absence(situation).filter(|_| turn.is_dispensable());
        Some(match absence {
            Some(absence) if turn.script.name != SCRIPT_NAME => absence,
            // A store may have given up the absent node's replicas, so no disk is damaged meanwhile.
            Some(absence) if !damages_a_disk(self.plan, &turn.script) => laid_over(absence, turn),
            _ => turn,
        })
    }

    fn observe(&mut self, episode: &Episode) {
        self.scheduler.observe(episode);
        let is_absence = episode.origin == Origin::Ageing && episode.stands();
        let from = self.since_last.filter(|_| !is_absence).map_or(episode.began, |it| it.from);
        self.since_last = Some(Interval { from, until: episode.began });
        self.absences += u32::from(is_absence);
    }
}
