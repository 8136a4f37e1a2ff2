//! What can be done at a step of a transition, in terms of the event's node.
//!
//! A step is a node telling others to do something. So either that node fails, or the others do, or their answer is lost, or
//! the step takes longer than some timeout. A run is too short for every effect at every step, so each of these classes
//! comes before a second effect of any one.

use std::time::Duration;

use history::NodeId;
use plan::FaultKind::{
    self, ClockJump, ConnectionReset, CrashPoint, DiskError, Kill, LinkHold, Partition, Pause, PowerLoss,
    SlowDisk,
};
use plan::{Connections, Cut, Fault, HoldScope, Names, Party, Shape};
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use results::events::LOG_LINES;

use super::Setting;
use crate::faults::log_uniform;
use crate::schedule::draw;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Class {
    NodeFails,
    OthersFail,
    MessageLost,
    Stall,
    /// The only class for file operations.
    Crash,
}

#[derive(Clone, Copy, PartialEq)]
enum Victims {
    Node,
    Peer,
    NodeAndPeer,
    Leaders,
    All,
    /// For a fault on links: only what is sent to the node, or only what it sends.
    Inbound,
    Outbound,
    /// For a partition: the node is cut off from the leaders alone, or from a few other nodes.
    FromLeaders,
    FromSome,
}

pub(super) struct Effect {
    pub name: &'static str,
    pub class: Class,
    /// Relative to the others of its class.
    pub weight: f64,
    pub kind: FaultKind,
    victims: Victims,
    /// The range of its length, in elections. A store's other timeouts tend to be of that order.
    length: [f64; 2],
    /// Whether the node's connections are reset just before the heal, so that what it has missed is not sent again.
    pub ends_in_a_reset: bool,
}

/// About how many file operations it takes to replace a few files safely.
const LONGEST_TASK: u32 = 12;

const INSTANT: [f64; 2] = [0.0, 0.0];
const ROUND_TRIP: [f64; 2] = [0.15, 0.3];
/// Too short for the node to be replaced, and long enough for it.
const BRIEF: [f64; 2] = [0.5, 1.0];
const LONG: [f64; 2] = [1.4, 2.4];
/// The event's own step may be over before a disk is slow, so the next few are slowed too.
const SEVERAL_STEPS: [f64; 2] = [2.0, 4.0];

const fn effect(
    name: &'static str,
    class: Class,
    weight: f64,
    kind: FaultKind,
    victims: Victims,
    length: [f64; 2],
) -> Effect {
    Effect { name, class, weight, kind, victims, length, ends_in_a_reset: false }
}

pub(super) static EFFECTS: [Effect; 25] = {
    use Class::*;
    use Victims::*;
    [
        effect("kill", NodeFails, 1.0, Kill, Node, INSTANT),
        effect("power-loss", NodeFails, 2.5, PowerLoss, Node, INSTANT),
        effect("power-loss-of-all", NodeFails, 3.0, PowerLoss, All, INSTANT),
        effect("crash-soon-after", NodeFails, 1.5, CrashPoint, Node, INSTANT),
        effect("long-pause", NodeFails, 2.0, Pause, Node, LONG),
        effect("isolation", NodeFails, 2.0, Partition, Node, LONG),
        effect("late-requests", NodeFails, 1.5, LinkHold, Outbound, LONG),
        effect("disk-error", NodeFails, 0.7, DiskError, Node, INSTANT),
        effect("isolation-with-peer", OthersFail, 4.0, Partition, NodeAndPeer, LONG),
        effect("kill-of-leaders", OthersFail, 0.7, Kill, Leaders, INSTANT),
        effect("power-loss-of-leaders", OthersFail, 2.0, PowerLoss, Leaders, INSTANT),
        effect("pause-of-leaders", OthersFail, 1.0, Pause, Leaders, [0.5, 2.0]),
        effect("power-loss-of-peer", OthersFail, 1.0, PowerLoss, Peer, INSTANT),
        effect("cut-from-leaders", OthersFail, 1.5, Partition, FromLeaders, LONG),
        effect("cut-from-some", OthersFail, 1.5, Partition, FromSome, LONG),
        Effect {
            ends_in_a_reset: true,
            ..effect("lost-reply", MessageLost, 1.5, Partition, Inbound, ROUND_TRIP)
        },
        // A node has mostly sent its request by the time that it is held at a line, and a quick reply beats a cut.
        Effect { ends_in_a_reset: true, ..effect("unread-reply", MessageLost, 3.0, Pause, Node, ROUND_TRIP) },
        effect("reset", MessageLost, 1.0, ConnectionReset, Node, INSTANT),
        effect("slow-disk", Stall, 3.0, SlowDisk, Node, SEVERAL_STEPS),
        effect("slow-disks", Stall, 1.0, SlowDisk, All, [1.0, 2.5]),
        effect("late-replies", Stall, 1.5, LinkHold, Inbound, [0.7, 1.8]),
        effect("short-pause", Stall, 1.0, Pause, Node, BRIEF),
        effect("clock-jump", Stall, 0.3, ClockJump, Node, BRIEF),
        effect("kill-in-a-task", Crash, 1.0, Kill, Node, INSTANT),
        effect("power-loss-in-a-task", Crash, 2.0, PowerLoss, Node, INSTANT),
    ]
};

impl Effect {
    pub fn is_allowed(&self, Setting { plan, kinds, shards, .. }: &Setting) -> bool {
        let (victims, shape) = match self.victims {
            Victims::Node | Victims::Peer => (1, Shape::Isolate),
            Victims::NodeAndPeer => (2, Shape::Isolate),
            Victims::Leaders | Victims::All => (plan.store.nodes, Shape::Isolate),
            Victims::Inbound | Victims::Outbound => (1, Shape::OneWay),
            Victims::FromLeaders | Victims::FromSome => (2, Shape::Bridge),
        };
        let needs_leaders = matches!(self.victims, Victims::Leaders | Victims::FromLeaders);
        kinds.contains(&self.kind)
            && victims <= plan.store.max_victims(self.kind)
            && !plan.store.is_damaged_by(self.kind)
            && (!matches!(self.kind, Partition | LinkHold)
                || plan.faults.shapes.as_ref().is_none_or(|shapes| shapes.contains(&shape)))
            && (!self.ends_in_a_reset || kinds.contains(&ConnectionReset))
            && (!needs_leaders || shards.iter().any(|shard| shard.leader.is_some()))
            && plan.store.nodes > 1
    }

    pub fn length(&self, setting: &Setting, rng: &mut ChaCha8Rng) -> Duration {
        let [least, most] =
            self.length.map(|elections| setting.election.mul_f64(elections).max(plan::Step::SHORTEST));
        log_uniform(rng, least, most)
    }

    /// The fault, on the nodes of `event`. `roles` are bound to random nodes.
    pub fn fault(
        &self,
        event: &str,
        roles: &[String],
        setting: &Setting,
        rng: &mut ChaCha8Rng,
    ) -> Fault<Names> {
        let of = |parties: &[Party]| Names(parties.iter().map(|party| party.of(event)).collect());
        let (node, rest) = (of(&[Party::Node]), Names(vec![Names::REST.to_owned()]));
        let (victims, others) = match self.victims {
            Victims::Node | Victims::Outbound => (node, rest),
            Victims::Peer => (of(&[Party::Peer]), rest),
            Victims::NodeAndPeer => (of(&[Party::Node, Party::Peer]), rest),
            Victims::Leaders => (of(&[Party::Leaders]), rest),
            // With `all`, the fault would be injected even if the event did not occur.
            Victims::All => (Names([node.0, rest.0].concat()), Names::default()),
            Victims::Inbound => (rest, node),
            Victims::FromLeaders => (node, of(&[Party::Leaders])),
            Victims::FromSome => {
                let count = rng.random_range(1..=1 + roles.len() / 4);
                (
                    node,
                    Names(roles.iter().cloned().chain([Party::Peer.of(event)]).choose_multiple(rng, count)),
                )
            }
        };
        let one_way = matches!(self.victims, Victims::Inbound | Victims::Outbound);
        match self.kind {
            Partition => Fault::Partition(vec![Cut { from: victims, to: others, one_way }]),
            LinkHold => Fault::LinkHold { from: victims, to: others, one_way, of: HoldScope::Link },
            kind => sized(kind, &victims, setting, rng),
        }
    }
}

/// A fault whose size suits one step, unless the plan has given it one.
pub(super) fn sized(
    kind: FaultKind,
    victims: &Names,
    setting: &Setting,
    rng: &mut ChaCha8Rng,
) -> Fault<Names> {
    let Setting { plan, election, .. } = *setting;
    let mut fault = draw::fault(plan, kind, [NodeId(0)].into(), Shape::Isolate, rng).map(|_| victims.clone());
    match &mut fault {
        _ if plan.faults.tuned_size(kind).is_some() => {}
        Fault::CrashPoint { at, except, nth, .. } => {
            (*at, *except) = (vec!["*".to_owned()], vec![format!("{LOG_LINES}*")]);
            *nth = rng.random_range(1..=LONGEST_TASK);
        }
        Fault::SlowDisk { by, .. } => *by = log_uniform(rng, election, election * 2),
        Fault::ConnectionReset { of, every, .. } => {
            (*of, *every) = (Connections::Peers, Duration::from_secs(1))
        }
        _ => {}
    }
    fault
}
