//! The plan's own scripts and single faults on a timer, in an endless sequence that the seed alone decides.
//!
//! Faults are drawn without replacement. Each round holds every kind once, and the first
//! also holds every target and shape that the plan names, so a short run can't miss one by bad luck. The seed
//! decides the order, the targets, the shapes, the lengths, the sizes and the nodes.
//!
//! Nothing here depends on how the run goes, so a successor finds its place by counting.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use history::NodeId;
use plan::{ActionKind, Between, Fault, FaultKind, Names, NodeGroup, Plan, Role, Script, Step, Target};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use results::journal::{Covers, Episode, Nodes, Origin};

use super::aim::Aims;
use super::draw::{Draw, duration, needs_a_group, needs_named_roles};
use super::{Scheduler, Situation, Turn};

/// Maximum faults at once. More would leave little of the store working, and so little to observe.
const MAX_AT_ONCE: usize = 3;

/// Follows a [`Schedule`].
#[derive(Clone)]
pub(super) struct Rounds<'a> {
    due: Option<Turn>,
    later: Schedule<'a>,
}

impl<'a> Rounds<'a> {
    pub fn new(mut schedule: Schedule<'a>) -> Rounds<'a> {
        Rounds { due: schedule.next(), later: schedule }
    }
}

impl Scheduler for Rounds<'_> {
    fn propose(&self, situation: &Situation) -> Option<Turn> {
        let end = |turn: &Turn| turn.quiet + turn.script.length() + self.later.plan.faults.quiet.least;
        self.due.clone().filter(|turn| turn.is_required || end(turn) <= situation.time_left)
    }

    fn observe(&mut self, episode: &Episode) {
        if episode.stands() && episode.origin == Origin::Rounds {
            self.due = self.later.next();
        }
    }
}

#[derive(Clone)]
pub struct Schedule<'a> {
    plan: &'a Plan,
    /// The kinds that each round has.
    all_scripts: &'a [Script],
    all_kinds: Vec<FaultKind>,
    rng: ChaCha8Rng,
    rounds: usize,
    /// What is left of this round.
    scripts: VecDeque<&'a Script>,
    kinds: Vec<FaultKind>,
    aims: BTreeMap<FaultKind, Aims>,
    /// A separate random stream for aims, so that naming one more target does not change the lengths and the nodes.
    aim_rng: ChaCha8Rng,
    /// Whether the load is too short for the first round to take the most that the plan allows.
    hurried: bool,
    /// The group that every drawn fault must reach, if any.
    group: Option<NodeGroup>,
}

/// A drawn fault. Its victims are node slots, which become the script's roles; slot 0 is the target's.
struct Placed {
    at: Duration,
    until: Duration,
    fault: Fault<Nodes>,
    covers: Covers,
}

impl<'a> Schedule<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        Schedule::of(plan, &plan.faults.scripts, plan.faults.kinds.to_vec(), plan.seed)
    }

    pub(super) fn of(
        plan: &'a Plan,
        all_scripts: &'a [Script],
        all_kinds: Vec<FaultKind>,
        seed: u64,
    ) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut aim_rng = rng.clone();
        aim_rng.set_stream(1);
        let aims = all_kinds.iter().map(|&kind| (kind, Aims::new(plan, kind, &mut aim_rng))).collect();
        let (scripts, kinds) = Default::default();
        Schedule {
            plan,
            all_scripts,
            all_kinds,
            rng,
            rounds: 0,
            scripts,
            kinds,
            aims,
            aim_rng,
            hurried: false,
            group: None,
        }
    }

    pub(super) fn aimed_at(self, group: Option<NodeGroup>) -> Self {
        Schedule { group, ..self }
    }

    fn deal_round(&mut self) {
        let faults = &self.plan.faults;
        self.scripts = self.all_scripts.iter().filter(|script| self.rounds == 0 || script.repeat).collect();
        self.kinds.clone_from(&self.all_kinds);
        self.kinds.shuffle(&mut self.rng);
        // A kind is repeated only after each has had its first turn.
        let more = |(kind, aims): (&FaultKind, &Aims)| vec![*kind; aims.required().saturating_sub(1)];
        let mut repeats: Vec<FaultKind> = self.aims.iter().flat_map(more).collect();
        repeats.shuffle(&mut self.aim_rng);
        let longest = |kind: &FaultKind| faults.hold_of(*kind).most + faults.quiet.most;
        let spare = |between: Between| between.most - between.least;
        let holds: Duration = faults.kinds.iter().map(|kind| spare(faults.hold_of(*kind))).sum();
        let quiets = spare(faults.quiet) * (faults.kinds.len() + faults.scripts.len()) as u32;
        let most = faults.least_duration() + holds + quiets + repeats.iter().map(longest).sum::<Duration>();
        self.hurried = self.rounds == 0 && most > self.plan.workload.duration;
        self.kinds.splice(..0, repeats);
        // No member is removed while a disk is damaged, and some stores never repair one. The last kind is drawn first.
        let store = &self.plan.store;
        let changes_members =
            store.required_actions().iter().any(|name| ActionKind::of(name).changes_membership());
        if self.rounds == 0 && changes_members && self.kinds.contains(&FaultKind::Action) {
            self.kinds.sort_by_key(|kind| !store.is_damaged_by(*kind));
        }
        self.rounds += 1;
    }

    fn length(&mut self, between: Between) -> Duration {
        if self.hurried { between.least } else { duration(&mut self.rng, between) }
    }

    fn draw(&mut self, kind: FaultKind) -> Draw {
        let aims = self.aims.get_mut(&kind).expect("only the plan's kinds are dealt");
        Draw::new(self.plan, kind, aims.next(&mut self.aim_rng), self.group.as_ref(), &mut self.rng)
    }

    /// The next kind to join `placed`, if the draw adds one. Damage is never added to damage,
    /// since together they could be more than the store tolerates. And only the first fault of an episode
    /// can choose any node, so one whose target the plan names waits for the next. So does a second of the
    /// same kind, since two shapes at once are neither, and a second that kills if the plan's targets limit either.
    fn joiner(&mut self, placed: &[Placed]) -> Option<FaultKind> {
        let store = &self.plan.store;
        // An episode's damage counts from its beginning, so it would also rule out a change of members.
        let damages = placed.iter().any(|each| match &each.fault {
            Fault::Action { name, .. } => ActionKind::of(name).changes_membership(),
            fault => store.is_damaged_by(fault.kind()),
        });
        let joins = placed.len() < MAX_AT_ONCE && self.rng.random_bool(self.plan.faults.overlap);
        let repeats = |kind| placed.iter().any(|each| each.fault.kind() == kind);
        let is_limited = |kind| !self.plan.faults.limiting_targets(kind).is_empty();
        let adds_up = |kind: FaultKind| {
            let mut others = placed.iter().map(|each| each.fault.kind());
            others.any(|other| kind.kills() && other.kills() && (is_limited(kind) || is_limited(other)))
        };
        let fits = |kind: FaultKind| {
            let must_be_first = needs_named_roles(self.plan, kind) || needs_a_group(self.plan, kind);
            !(damages && store.is_damaged_by(kind) || must_be_first || repeats(kind) || adds_up(kind))
        };
        self.kinds.pop_if(|kind| joins && fits(*kind))
    }

    /// Lays a fault over those already placed: on the same nodes or on others, or where it would
    /// hide one of them either way, directly after them.
    fn join(&mut self, placed: &[Placed], draw: &Draw) -> Placed {
        let hold = self.length(self.plan.faults.hold_of(draw.kind));
        let mut seatings = [draw.fault.clone(), mirrored(&draw.fault, self.plan.store.nodes)];
        seatings.shuffle(&mut self.rng);
        // The first round may be a kind's only turn.
        let hides = |one: &Fault<Nodes>, other: &Fault<Nodes>| {
            one.clashes_with(other)
                || self.rounds == 1 && (may_preempt(one, other) || may_preempt(other, one))
        };
        let clear = seatings.iter().find(|fault| placed.iter().all(|each| !hides(&each.fault, fault)));
        let (at, fault) = match clear {
            Some(fault) => (duration(&mut self.rng, Between::up_to(placed[0].until / 2)), fault),
            None => (placed.iter().map(|each| each.until).max().unwrap_or_default(), &draw.fault),
        };
        Placed { at, until: at + hold, fault: fault.clone(), covers: draw.covers }
    }

    fn drawn(&mut self, kind: FaultKind) -> (Script, Vec<Covers>, bool) {
        let first = self.draw(kind);
        let until = self.length(self.plan.faults.hold_of(kind));
        let mut placed =
            vec![Placed { at: Duration::ZERO, until, fault: first.fault.clone(), covers: first.covers }];
        while let Some(kind) = self.joiner(&placed) {
            let draw = self.draw(kind);
            placed.push(self.join(&placed, &draw));
        }
        (
            Script { group: first.group, ..script(&placed, first.target) },
            placed.iter().map(|each| each.covers).collect(),
            needs_named_roles(self.plan, kind),
        )
    }
}

impl Iterator for Schedule<'_> {
    type Item = Turn;

    fn next(&mut self) -> Option<Turn> {
        if self.scripts.is_empty() && self.kinds.is_empty() {
            self.deal_round();
        }
        let (script, covers, needs_named_roles) = match self.scripts.pop_front() {
            Some(script) => {
                (script.clone(), Vec::new(), !script.optional || keeps_to_roles(self.plan, script))
            }
            None => {
                let kind = self.kinds.pop()?;
                self.drawn(kind)
            }
        };
        let quiet = self.plan.faults.quiet;
        let quiet = if script.start.is_some() { quiet.least } else { self.length(quiet) };
        Some(Turn {
            script,
            origin: Origin::Rounds,
            covers,
            quiet,
            is_required: self.rounds == 1,
            needs_named_roles,
            seed: self.rng.random(),
        })
    }
}

/// Whether a shrunk plan's `script` has a fault that the original plan allowed only on a leader, or only on a follower.
fn keeps_to_roles(plan: &Plan, script: &Script) -> bool {
    let mut kinds = script.steps.iter().map(|step| step.fault.kind());
    plan.faults.limits_crash_points_of(script) && kinds.any(|kind| needs_named_roles(plan, kind))
}

/// Whether `one` may stop a node that `other` needs to be running, and so leave `other` with nothing to do.
fn may_preempt(one: &Fault<Nodes>, other: &Fault<Nodes>) -> bool {
    let kind = one.kind();
    let shares = |ours: &&Nodes| other.groups().iter().any(|theirs| !ours.is_disjoint(theirs));
    (kind.stops_node() || kind.fails_disk_requests() || kind == FaultKind::CrashPoint)
        && !other.kind().is_network()
        && one.groups().iter().any(shares)
}

/// The same fault, counting slots from the other end.
fn mirrored(fault: &Fault<Nodes>, nodes: u16) -> Fault<Nodes> {
    fault.map(|slots| slots.iter().map(|slot| NodeId(nodes - 1 - slot.0)).collect())
}

fn script(placed: &[Placed], target: Target) -> Script {
    let name =
        |slot: &NodeId| if target.is_location() { slot.to_string() } else { format!("slot{}", slot.0) };
    let role = |slot: &NodeId| match (slot.0, target) {
        (0, Target::Leader) => Role::Leader,
        (0, Target::Follower) => Role::Follower,
        _ => Role::Any,
    };
    let slots = placed.iter().flat_map(|each| each.fault.groups()).flatten().chain([&NodeId(0)]);
    let step = |Placed { at, until, fault, .. }: &Placed| {
        Step::new(*at, *until, fault.map(|slots| Names(slots.iter().map(name).collect())))
    };
    Script {
        name: placed.iter().map(|each| each.fault.kind().name()).collect::<Vec<_>>().join(" with "),
        roles: slots.filter(|_| !target.is_location()).map(|slot| (name(slot), role(slot))).collect(),
        steps: placed.iter().map(step).collect(),
        ..Script::default()
    }
}
