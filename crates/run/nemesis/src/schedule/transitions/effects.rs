//! What can be done at a step of a transition, in terms of the event's node.
//!
//! A step is a node telling others to do something. So either that node crashes, or is replaced and acts late, or the others
//! do, or their answer is lost, or the step takes longer than some timeout. A run is too short for every effect at every step,
//! so each of these classes comes before a second effect of any one.
//!
//! A coordinator's line does not say which nodes are the source and the target. So there a fault falls on all the leaders, or on
//! all other nodes. Their groups elect at the same time, so that takes no longer than a fault on the right one.

use plan::FaultKind::{self, *};
use plan::Shape;

use super::Setting;
use super::targets::Form;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Class {
    NodeCrashes,
    NodeIsReplaced,
    NodeStalls,
    OthersCrash,
    OthersAreCutOff,
    OthersStall,
    MessageLost,
    /// An operator acts on the node.
    Maintenance,
    /// Lasts for a whole occurrence, and holds none of it up.
    Backdrop,
    /// Goes with another fault, so that a deadline by the wall clock passes in the middle of the step.
    Clock,
    /// The only class of fault for file operations.
    Crash,
}

impl Class {
    /// The classes that each line is to meet.
    pub const AT_LINES: [Class; 7] = {
        use Class::*;
        [NodeCrashes, NodeIsReplaced, NodeStalls, OthersCrash, OthersAreCutOff, OthersStall, MessageLost]
    };

    /// Those, and the class that only a plan with operator actions has.
    pub fn at_lines_with_actions() -> Vec<Class> {
        [&Class::AT_LINES[..], &[Class::Maintenance]].concat()
    }

    /// Whether a coordinator is likely to lose its place, so that its successor abandons the transition.
    pub fn is_terminal(self) -> bool {
        matches!(self, Class::NodeCrashes | Class::NodeIsReplaced | Class::NodeStalls)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Victims {
    Node,
    Peer,
    NodeAndPeer,
    /// The node, its peer and its shard's other replicas.
    Group,
    Leaders,
    Others,
    Bystander,
    /// The node and a few others at random.
    NodeAndSome,
    All,
    /// For a fault on links: only what is sent to the node, only what it sends, or only what it sends to those.
    Inbound,
    Outbound,
    ToPeer,
    ToLeaders,
    /// For a partition that leaves some nodes in reach of both sides.
    NodeFromLeaders,
    NodeFromPeer,
    LeadersFromFollowers,
    /// The bystander reaches only the leaders, so it routes by an old map.
    BystanderFromFollowers,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ending {
    Heal,
    /// The node's connections are reset just before the heal, so that what it has missed is not sent again.
    Reset,
    /// The victims lose power just before the heal, and so whatever they have acknowledged and not saved.
    PowerCut,
    /// The heal waits for a step of the transition's next occurrence, which so gets this one's messages.
    NextOccurrence,
}

pub(super) struct Effect {
    pub name: &'static str,
    pub class: Class,
    /// How often it comes, in a coordinated transition and in any other.
    weights: [f64; 2],
    pub kind: FaultKind,
    pub victims: Victims,
    /// The range of its length, in elections. A store's other timeouts tend to be of that order.
    pub length: [f64; 2],
    pub ending: Ending,
}

const INSTANT: [f64; 2] = [0.0, 0.0];
const ROUND_TRIP: [f64; 2] = [0.15, 0.3];
/// Too short for a node to be replaced, and long enough for it.
const BRIEF: [f64; 2] = [0.4, 0.8];
pub(super) const LONG: [f64; 2] = [1.4, 2.2];
pub(super) const SEVERAL_STEPS: [f64; 2] = [1.8, 2.6];
const WHOLE_TRANSITION: [f64; 2] = [3.0, 4.5];

const fn effect(
    name: &'static str,
    class: Class,
    weights: [f64; 2],
    kind: FaultKind,
    victims: Victims,
    length: [f64; 2],
) -> Effect {
    Effect { name, class, weights, kind, victims, length, ending: Ending::Heal }
}

#[rustfmt::skip]
pub(super) static EFFECTS: &[Effect] = {
    use Class::*;
    use Ending::*;
    use Victims::*;
    &[
        effect("kill", NodeCrashes, [1.0, 1.0], Kill, Node, INSTANT),
        effect("power-loss", NodeCrashes, [5.0, 5.0], PowerLoss, Node, INSTANT),
        effect("power-loss-of-group", NodeCrashes, [0.0, 4.0], PowerLoss, Group, INSTANT),
        effect("power-loss-of-all", NodeCrashes, [5.0, 0.5], PowerLoss, All, INSTANT),
        effect("kill-of-all", NodeCrashes, [0.5, 0.2], Kill, All, INSTANT),
        effect("crash-soon-after", NodeCrashes, [0.5, 2.0], CrashPoint, Node, INSTANT),
        effect("disk-error", NodeCrashes, [0.5, 1.0], DiskError, Node, INSTANT),
        effect("disk-full", NodeCrashes, [0.2, 0.6], DiskFull, Node, ROUND_TRIP),
        effect("wipe", NodeCrashes, [0.2, 0.8], Wipe, Node, INSTANT),
        effect("bit-flip", NodeCrashes, [0.05, 0.1], BitFlip, Node, INSTANT),
        effect("truncate", NodeCrashes, [0.05, 0.1], Truncate, Node, INSTANT),
        effect("lost-write", NodeCrashes, [0.05, 0.1], LostWrite, Node, INSTANT),

        effect("long-pause", NodeIsReplaced, [3.5, 1.5], Pause, Node, LONG),
        effect("outlasting-pause", NodeIsReplaced, [3.0, 0.5], Pause, Node, LONG).then(NextOccurrence),
        effect("isolation", NodeIsReplaced, [1.0, 2.5], Partition, Node, LONG),
        effect("deafness", NodeIsReplaced, [0.5, 2.0], Partition, Inbound, LONG),
        effect("late-requests", NodeIsReplaced, [2.0, 2.0], LinkHold, Outbound, LONG),
        effect("outlasting-requests", NodeIsReplaced, [3.0, 1.0], LinkHold, Outbound, LONG).then(NextOccurrence),

        effect("slow-disk", NodeStalls, [5.5, 1.5], SlowDisk, Node, SEVERAL_STEPS),
        effect("slow-disks", NodeStalls, [0.7, 0.1], SlowDisk, All, LONG),
        effect("late-replies", NodeStalls, [1.0, 1.0], LinkHold, Inbound, [0.7, 1.8]),
        effect("short-pause", NodeStalls, [0.7, 0.3], Pause, Node, BRIEF),
        effect("starved-cpu", NodeStalls, [0.1, 0.1], CpuStarvation, Node, LONG),
        effect("unsynced-node", NodeStalls, [0.3, 1.5], SlowDisk, Node, ROUND_TRIP).then(PowerCut),

        effect("kill-of-leaders", OthersCrash, [1.0, 0.1], Kill, Leaders, INSTANT),
        effect("power-loss-of-leaders", OthersCrash, [5.0, 0.3], PowerLoss, Leaders, INSTANT),
        effect("power-loss-of-others", OthersCrash, [4.0, 0.2], PowerLoss, Others, INSTANT),
        effect("unsynced-others", OthersCrash, [2.0, 0.1], SlowDisk, Others, ROUND_TRIP).then(PowerCut),
        effect("disk-error-of-leaders", OthersCrash, [1.5, 0.1], DiskError, Leaders, ROUND_TRIP),
        effect("disk-full-of-others", OthersCrash, [1.0, 0.1], DiskFull, Others, ROUND_TRIP),
        effect("kill-of-peer", OthersCrash, [0.0, 0.7], Kill, Peer, LONG),
        effect("power-loss-of-peer", OthersCrash, [0.0, 2.0], PowerLoss, Peer, INSTANT),
        effect("crash-of-peer-soon-after", OthersCrash, [0.0, 2.0], CrashPoint, Peer, INSTANT),

        effect("cut-from-leaders", OthersAreCutOff, [3.0, 0.3], Partition, NodeFromLeaders, [1.4, 3.0]),
        effect("leaders-cut-off", OthersAreCutOff, [3.0, 0.3], Partition, LeadersFromFollowers, LONG),
        effect("pause-of-leaders", OthersAreCutOff, [1.5, 0.1], Pause, Leaders, LONG),
        effect("split", OthersAreCutOff, [1.0, 0.5], Partition, NodeAndSome, LONG),
        effect("late-orders", OthersAreCutOff, [3.0, 0.1], LinkHold, ToLeaders, LONG).then(NextOccurrence),
        effect("isolation-with-peer", OthersAreCutOff, [0.0, 10.0], Partition, NodeAndPeer, SEVERAL_STEPS),
        effect("isolation-of-peer", OthersAreCutOff, [0.0, 2.5], Partition, Peer, SEVERAL_STEPS),
        effect("cut-from-peer", OthersAreCutOff, [0.0, 1.0], Partition, NodeFromPeer, LONG),
        effect("late-at-peer", OthersAreCutOff, [0.0, 2.5], LinkHold, ToPeer, SEVERAL_STEPS),

        effect("slow-leaders", OthersStall, [2.0, 0.1], SlowDisk, Leaders, LONG),
        effect("slow-others", OthersStall, [2.0, 0.1], SlowDisk, Others, LONG),
        effect("slow-peer", OthersStall, [0.0, 1.5], SlowDisk, Peer, LONG),

        // A node has mostly sent its request by the time that it is held at a line, and a quick reply beats a cut.
        effect("unread-reply", MessageLost, [11.0, 1.5], Pause, Node, ROUND_TRIP).then(Reset),
        effect("lost-reply", MessageLost, [1.0, 0.7], Partition, Inbound, ROUND_TRIP).then(Reset),
        effect("resets", MessageLost, [2.5, 1.5], ConnectionReset, All, INSTANT),
        effect("half-open", MessageLost, [0.3, 0.3], HalfOpen, Node, BRIEF),

        effect("action", Maintenance, [6.0, 8.0], Action, Node, INSTANT),

        effect("stale-router", Backdrop, [5.0, 0.0], Partition, BystanderFromFollowers, WHOLE_TRANSITION),
        effect("lagging-replica", Backdrop, [2.5, 0.0], Partition, Bystander, WHOLE_TRANSITION),
        effect("paused-router", Backdrop, [1.0, 0.0], Pause, Bystander, SEVERAL_STEPS),
        effect("skewed-clocks", Backdrop, [2.0, 0.0], ClockJump, NodeAndSome, WHOLE_TRANSITION),
        effect("strobing-clocks", Backdrop, [0.3, 0.0], ClockStrobe, Leaders, LONG),
        effect("drifting-clocks", Backdrop, [0.3, 0.0], ClockRate, Leaders, LONG),
        effect("clients-cut-off", Backdrop, [0.1, 0.0], ClientCut, Leaders, BRIEF),
        // The network's probe is slow under these two, and holds up the heals of other faults.
        effect("lossy-links", Backdrop, [0.05, 0.0], PacketLoss, Node, LONG),
        effect("slow-links", Backdrop, [0.05, 0.0], Delay, Node, LONG),

        effect("clock-jump", Clock, [1.0, 1.0], ClockJump, Node, LONG),
        effect("clock-jump-of-others", Clock, [2.0, 0.3], ClockJump, Others, LONG),

        effect("kill-in-a-task", Crash, [1.0, 1.0], Kill, Node, INSTANT),
        effect("power-loss-in-a-task", Crash, [2.0, 2.0], PowerLoss, Node, INSTANT),
    ]
};

impl Effect {
    const fn then(self, ending: Ending) -> Effect {
        Effect { ending, ..self }
    }

    /// Unless the step `knows_its_peer`, that is only some replica of one of the node's shards.
    pub fn weight(&self, form: Form, knows_its_peer: bool) -> f64 {
        use Victims::*;
        let is_a_guess =
            !knows_its_peer && matches!(self.victims, Peer | NodeAndPeer | Group | ToPeer | NodeFromPeer);
        self.weights[usize::from(form != Form::Coordinated)] * if is_a_guess { 0.1 } else { 1.0 }
    }

    /// Whether a coordinator may lose its place, if only because its own group's other nodes are among the victims.
    pub fn may_depose(&self) -> bool {
        self.class.is_terminal()
            || matches!(
                (self.victims, self.kind),
                (Victims::Others | Victims::NodeAndSome, _) | (Victims::Leaders, Pause)
            )
    }

    pub fn last_kind(&self) -> Option<FaultKind> {
        match self.ending {
            Ending::Reset => Some(ConnectionReset),
            Ending::PowerCut => Some(PowerLoss),
            Ending::Heal | Ending::NextOccurrence => None,
        }
    }

    pub fn is_allowed(&self, setting: &Setting) -> bool {
        use Victims::*;
        let Setting { plan, shards, .. } = setting;
        let (victims, shape) = match self.victims {
            Node | Peer | Bystander => (1, Shape::Isolate),
            NodeAndPeer => (2, Shape::Isolate),
            NodeAndSome => (plan.store.nodes / 2, Shape::Halves),
            Group | Leaders | Others | All => (plan.store.nodes, Shape::Isolate),
            Inbound | Outbound | ToPeer | ToLeaders => (1, Shape::OneWay),
            NodeFromLeaders | NodeFromPeer | LeadersFromFollowers | BystanderFromFollowers => {
                (2, Shape::Bridge)
            }
        };
        let needs_leaders = matches!(
            self.victims,
            Leaders | ToLeaders | NodeFromLeaders | LeadersFromFollowers | BystanderFromFollowers
        );
        [self.kind].into_iter().chain(self.last_kind()).all(|kind| setting.allows(kind, victims))
            && (!matches!(self.kind, Partition | LinkHold)
                || plan.faults.shapes.as_ref().is_none_or(|shapes| shapes.contains(&shape)))
            && (!needs_leaders || shards.iter().any(|shard| shard.leader.is_some()))
    }
}
