//! The endless sequence of scripts that a plan and its seed stand for.
//!
//! Faults are dealt like cards and not thrown like dice. Each round holds every kind once, and each
//! kind takes its targets and shapes in turn, so a short run can't miss a kind by bad luck. The seed
//! decides the order, the lengths, the sizes and the nodes.
//!
//! Nothing here depends on how the run goes, so a successor finds its place by counting.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use history::NodeId;
use plan::{Between, Fault, FaultKind, Names, Plan, Role, Script, Step, Target};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::draw::{Draw, duration, insists};
use crate::journal::Nodes;

/// More than this leaves little of the store working, and so little to observe.
const MOST_AT_ONCE: usize = 3;

/// One script, and what is needed to run it.
#[derive(Clone, Debug, PartialEq)]
pub struct Turn {
    pub script: Script,
    /// How long the store is left alone first.
    pub quiet: Duration,
    /// Whether it is of the first round, without which the plan has not been carried out.
    pub owed: bool,
    /// Whether the plan itself asked for its leaders and followers. If not, and the adapter can't
    /// say who leads, any node will do.
    pub insists: bool,
    /// For the choices that must wait until it runs.
    pub seed: u64,
}

pub struct Schedule<'a> {
    plan: &'a Plan,
    rng: ChaCha8Rng,
    rounds: usize,
    /// What is left of this round.
    scripts: VecDeque<&'a Script>,
    kinds: Vec<FaultKind>,
    /// How often each kind has been dealt.
    dealt: BTreeMap<FaultKind, usize>,
}

/// A drawn fault. It falls on seats, which become the script's roles; seat 0 is the target's.
struct Placed {
    at: Duration,
    until: Duration,
    fault: Fault<Nodes>,
}

impl<'a> Schedule<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(plan.seed);
        Schedule { plan, rng, rounds: 0, scripts: VecDeque::new(), kinds: Vec::new(), dealt: BTreeMap::new() }
    }

    fn deal_round(&mut self) {
        let faults = &self.plan.faults;
        self.scripts = faults.scripts.iter().filter(|script| self.rounds == 0 || script.repeat).collect();
        self.kinds = faults.kinds.clone();
        self.kinds.shuffle(&mut self.rng);
        self.rounds += 1;
    }

    /// The first round takes the least that the plan allows, unless the load has room for the most.
    fn length(&mut self, between: Between) -> Duration {
        let faults = &self.plan.faults;
        let spare = |between: Between| between.most - between.least;
        let holds: Duration = faults.kinds.iter().map(|kind| spare(faults.hold_of(*kind))).sum();
        let quiets = spare(faults.quiet) * (faults.kinds.len() + faults.scripts.len()) as u32;
        let hurried =
            self.rounds == 1 && faults.least_duration() + holds + quiets > self.plan.workload.duration;
        if hurried { between.least } else { duration(&mut self.rng, between) }
    }

    fn draw(&mut self, kind: FaultKind) -> Draw {
        let dealt = self.dealt.entry(kind).or_default();
        *dealt += 1;
        Draw::new(self.plan, kind, *dealt - 1, &mut self.rng)
    }

    /// The next kind to join `placed`, if chance will have one. Damage is never added to damage,
    /// since together they could be more than the store tolerates. And only the first fault of an episode
    /// has its pick of the nodes, so one that insists on its target waits for the next.
    fn joiner(&mut self, placed: &[Placed]) -> Option<FaultKind> {
        let damages = placed.iter().any(|each| each.fault.kind().damages_disk());
        let joins = placed.len() < MOST_AT_ONCE && self.rng.random_bool(self.plan.faults.overlap);
        let fits = |kind: FaultKind| !(damages && kind.damages_disk() || insists(self.plan, kind));
        self.kinds.pop_if(|kind| joins && fits(*kind))
    }

    /// Lays a fault over those already placed: on the same nodes or on others, or where it would
    /// hide one of them either way, hard on their heels.
    fn join(&mut self, placed: &[Placed], draw: &Draw) -> Placed {
        let hold = self.length(self.plan.faults.hold_of(draw.kind));
        let mut seatings = [draw.fault.clone(), mirrored(&draw.fault, self.plan.store.nodes)];
        seatings.shuffle(&mut self.rng);
        let clear = seatings.iter().find(|fault| placed.iter().all(|each| !each.fault.clashes_with(fault)));
        let (at, fault) = match clear {
            Some(fault) => (duration(&mut self.rng, Between::up_to(placed[0].until / 2)), fault),
            None => (placed.iter().map(|each| each.until).max().unwrap_or_default(), &draw.fault),
        };
        Placed { at, until: at + hold, fault: fault.clone() }
    }

    fn drawn(&mut self, kind: FaultKind) -> (Script, bool) {
        let first = self.draw(kind);
        let until = self.length(self.plan.faults.hold_of(kind));
        let mut placed = vec![Placed { at: Duration::ZERO, until, fault: first.fault.clone() }];
        while let Some(kind) = self.joiner(&placed) {
            let draw = self.draw(kind);
            placed.push(self.join(&placed, &draw));
        }
        (script(&placed, first.target), insists(self.plan, kind))
    }
}

impl Iterator for Schedule<'_> {
    type Item = Turn;

    fn next(&mut self) -> Option<Turn> {
        if self.scripts.is_empty() && self.kinds.is_empty() {
            self.deal_round();
        }
        let (script, insists) = match self.scripts.pop_front() {
            Some(script) => (script.clone(), true),
            None => {
                let kind = self.kinds.pop()?;
                self.drawn(kind)
            }
        };
        let quiet = self.plan.faults.quiet;
        let quiet = if script.start.is_some() { quiet.least } else { self.length(quiet) };
        Some(Turn { script, quiet, owed: self.rounds == 1, insists, seed: self.rng.random() })
    }
}

/// The same fault, counting seats from the other end.
fn mirrored(fault: &Fault<Nodes>, nodes: u16) -> Fault<Nodes> {
    fault.map(|seats| seats.iter().map(|seat| NodeId(nodes - 1 - seat.0)).collect())
}

fn script(placed: &[Placed], target: Target) -> Script {
    let name = |seat: &NodeId| format!("seat{}", seat.0);
    let role = |seat: &NodeId| match (seat.0, target) {
        (0, Target::Leader) => Role::Leader,
        (0, Target::Follower) => Role::Follower,
        _ => Role::Any,
    };
    let seats = placed.iter().flat_map(|each| each.fault.groups()).flatten().chain([&NodeId(0)]);
    let step = |Placed { at, until, fault }: &Placed| Step {
        at: *at,
        until: *until,
        fault: fault.map(|seats| Names(seats.iter().map(name).collect())),
    };
    Script {
        name: placed.iter().map(|each| each.fault.kind().name()).collect::<Vec<_>>().join(" with "),
        roles: seats.map(|seat| (name(seat), role(seat))).collect(),
        steps: placed.iter().map(step).collect(),
        ..Script::default()
    }
}
