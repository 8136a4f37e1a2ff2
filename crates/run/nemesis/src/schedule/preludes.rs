//! What a follower goes through before a rotation has it lead.
//!
//! The rest of its shard serves meanwhile, so a prelude takes no election, and one election then shows the harm of several faults.

use std::time::Duration;

use plan::FaultKind::{ConnectionReset, CrashPoint, Delay, HalfOpen, Kill, LinkHold, Partition};
use plan::{Connections, Cue, Cut, Fault, HoldScope, Shape};
use results::journal::Nodes;

use super::background::{maybe_strobe, mild};
use super::choices::Axis;
use super::disk_failures::{DiskFailure, TIME_TO_EXIT};
use super::draft::{Draft, LEADER, VICTIM};
use super::interruptions::tear_a_write;

/// Only some power losses tear a record, and a torn one does its harm at the restart after the next.
const REPEATED_CRASHES: usize = 4;
const LINK_FAULTS: usize = 3;
const DISK_FAILURES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Prelude {
    None,
    /// Nothing comes before the rotation, whose first lag lasts until a checkpoint.
    LongLag,
    RepeatedCrashes,
    /// With no restart, which would rebuild whatever a mishandled error had left in memory.
    FailingDisk,
    FlakyLink,
}

impl Prelude {
    pub fn choose(draft: &mut Draft) -> Option<Prelude> {
        let victim = [VICTIM].into();
        let failures = DiskFailure::weighted(draft, &victim).map(|(_, interest)| interest.min(1.0));
        let values = [
            (Prelude::None, 0.3),
            (Prelude::LongLag, 3.0 * f64::from(draft.knowledge.can_time_a_long_lag())),
            (Prelude::RepeatedCrashes, draft.weight(CrashPoint, &victim, 1.3)),
            (Prelude::FailingDisk, failures.into_iter().fold(0.0, f64::max) * 1.2),
            (Prelude::FlakyLink, draft.weight(ConnectionReset, &victim, 2.2)),
        ];
        draft.choose(Axis::Prelude, values)
    }

    /// Returns when the prelude is over.
    pub fn draw(self, draft: &mut Draft) -> Option<Cue> {
        let (victim, mut now) = (Nodes::from([VICTIM]), Cue::default());
        match self {
            Prelude::None | Prelude::LongLag => return Some(now),
            _ if draft.all().len() == draft.majority() => return None,
            Prelude::RepeatedCrashes => {
                for _ in 0..REPEATED_CRASHES {
                    now = tear_a_write(draft, &victim, &now).end;
                }
            }
            Prelude::FailingDisk => {
                for _ in 0..DISK_FAILURES {
                    let failure = draft.choose(Axis::DiskFailure, DiskFailure::weighted(draft, &victim))?;
                    let fault = failure.draw(draft, &victim);
                    let healed = draft.hold(fault, &now, TIME_TO_EXIT).end;
                    now = draft.ready(&healed);
                }
            }
            Prelude::FlakyLink => {
                for _ in 0..LINK_FAULTS {
                    now = disturb_link(draft, &now)?.plus(draft.few_writes());
                }
                maybe_strobe(draft, &Cue::default(), &now);
            }
        }
        draft.note(Axis::OwesExposure, true);
        Some(draft.ready(&now))
    }
}

/// The ways in which a message between the leader and a follower comes to be sent twice, or to arrive after a newer one.
#[derive(Clone, Copy, Debug, PartialEq)]
enum LinkFault {
    Resets,
    /// The follower hears nothing, and then loses its connections.
    RepliesLost,
    /// One end loses its connections, and what it had sent on them arrives after it has made new ones.
    LateFromFollower,
    LateFromLeader,
    /// The same, where the follower has been restarted, and may use the ids of its requests again.
    LateFromOldProcess,
    HalfOpen,
}

/// Returns when the link works again.
fn disturb_link(draft: &mut Draft, at: &Cue) -> Option<Cue> {
    let (leader, follower) = (Nodes::from([LEADER]), Nodes::from([VICTIM]));
    let weight = |kind, weight| draft.weight(kind, &follower, weight);
    let values = [
        (LinkFault::Resets, 2.0),
        (LinkFault::RepliesLost, weight(Partition, 2.0 * f64::from(draft.allows_shape(Shape::OneWay)))),
        (LinkFault::LateFromFollower, weight(LinkHold, 1.0)),
        (LinkFault::LateFromLeader, weight(LinkHold, 1.0)),
        (LinkFault::LateFromOldProcess, weight(LinkHold, weight(Kill, 1.0))),
        (LinkFault::HalfOpen, weight(HalfOpen, 0.7)),
    ];
    let reset =
        |nodes: &Nodes, every| Fault::ConnectionReset { nodes: nodes.clone(), of: Connections::Peers, every };
    let hold = |from: &Nodes, to: &Nodes| Fault::LinkHold {
        from: from.clone(),
        to: to.clone(),
        one_way: true,
        of: HoldScope::OpenConnections,
    };
    let (once, length) = (Duration::from_secs(1), draft.moment());
    let (silence, breach) = match draft.choose(Axis::LinkFault, values)? {
        LinkFault::Resets => {
            // A slow link has more messages in flight.
            if draft.allows(Delay, &follower) && draft.chance(0.5) {
                let delay = mild(draft, Delay, &follower);
                draft.hold(delay, at, length * 3 / 2);
            }
            let fault = reset(if draft.chance(0.5) { &leader } else { &follower }, draft.few_writes() * 2);
            return Some(draft.hold(fault, at, length * 3 / 2).end);
        }
        LinkFault::HalfOpen => return Some(draft.apply(HalfOpen, &follower, at, length).end),
        LinkFault::RepliesLost => {
            let cut = Fault::Partition(vec![Cut { from: leader, to: follower.clone(), one_way: true }]);
            let cut = draft.inject(cut, at);
            let unanswered = cut.start.plus(draft.few_writes());
            let reset = draft.inject(reset(&follower, once), &unanswered);
            draft.heal(&cut, &unanswered);
            return Some(reset.end);
        }
        LinkFault::LateFromFollower => (hold(&follower, &leader), reset(&follower, once)),
        LinkFault::LateFromLeader => (hold(&leader, &follower), reset(&leader, once)),
        LinkFault::LateFromOldProcess => (hold(&follower, &leader), Fault::Kill(follower.clone())),
    };
    let silence = draft.inject(silence, at);
    let held = silence.start.plus(draft.few_writes() / 2);
    let breach = draft.inject(breach, &held);
    draft.heal(&silence, &breach.end.plus(length * 3 / 4));
    Some(silence.end)
}
