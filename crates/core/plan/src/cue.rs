//! When a step of a script begins or ends: a delay after the script's beginning, an event, or another step.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use humantime::{format_duration, parse_duration};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Names;
use crate::units::written_as_text;

/// A moment in a script: `"200ms"`, `"elected"`, `"cut.start + 50ms"` or `"cut.end"`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cue {
    pub after: Anchor,
    pub delay: Duration,
}

written_as_text!(Cue, "Cue");

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Anchor {
    /// The script's beginning.
    #[default]
    Begin,
    /// When the event of this name occurs, or the wait for it ends.
    Event(String),
    /// When the step of this name takes effect, or the wait for that ends.
    Start(String),
    /// When the step of this name has been healed.
    End(String),
}

/// Something that the store does, and that steps can wait for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Event {
    /// What to wait for.
    pub on: Occurrence,
    /// When the wait begins. By default, with the script.
    #[serde(default)]
    pub from: Cue,
    /// How long to wait before the script goes on without the event.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub within: Duration,
    /// A time that ends the wait sooner.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline: Option<Cue>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Occurrence {
    /// The adapter names one of these nodes as the leader. It may do so already.
    LeaderAmong(Names),
    /// The adapter names a leader that is none of these nodes.
    LeaderOutside(Names),
    /// The store acknowledges a write that was sent after the wait began. The nemesis learns of it about 100
    /// ms later.
    Write,
    /// The adapter finds the store ready, as it must after each heal.
    Ready,
    /// The clients send nothing until `within` has passed, and the load is longer by as much. Faults stay in force meanwhile.
    Idle,
    /// One of the nodes makes its `nth` file operation, log line or `start` that matches one of the patterns.
    Node {
        nodes: Names,
        matches: Vec<String>,
        #[serde(default = "first")]
        nth: u32,
        /// Freeze that node until the steps that begin at this event are in force, for 500 ms at most.
        // On, the fault meets the node within microseconds of the event, and not a round trip later. Off because a
        // freeze is a short pause, which a plan may not allow. Turn it on to aim between two steps of a protocol. See
        // journal/transitions.md.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        hold: bool,
    },
    /// The adapter names a new leader for any shard. The event's node is that leader, and its peer the old one.
    LeaderChange,
    /// The adapter names other replicas for any shard. The event's node is one that has joined or else left, and its peer
    /// the shard's leader.
    PlacementChange,
}

/// What a step can call the nodes of an event once that has occurred, as in `EVENT.node`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    /// The node where it occurred.
    Node,
    /// The other node that it names, or else the leader or a follower of the node's shard.
    Peer,
    /// The other replicas of the node's shard.
    Replicas,
    /// The leaders of all shards, but for the node.
    Leaders,
    /// The nodes that lead no shard, but for the node.
    Followers,
    /// One of those, at random.
    Bystander,
    /// All nodes but the node.
    Others,
}

impl Party {
    const SUFFIXES: [(Party, &str); 7] = [
        (Party::Node, "node"),
        (Party::Peer, "peer"),
        (Party::Replicas, "replicas"),
        (Party::Leaders, "leaders"),
        (Party::Followers, "followers"),
        (Party::Bystander, "bystander"),
        (Party::Others, "others"),
    ];

    /// The event and the party that `name` stands for.
    pub fn parse(name: &str) -> Option<(&str, Party)> {
        let (event, suffix) = name.rsplit_once('.')?;
        Party::SUFFIXES.into_iter().find(|(_, known)| *known == suffix).map(|(party, _)| (event, party))
    }

    pub fn of(self, event: &str) -> String {
        format!("{event}.{}", Party::SUFFIXES[self as usize].1)
    }
}

fn first() -> u32 {
    1
}

impl Occurrence {
    pub fn nodes(&self) -> Option<&Names> {
        match self {
            Self::LeaderAmong(nodes) | Self::LeaderOutside(nodes) | Self::Node { nodes, .. } => Some(nodes),
            Self::Write | Self::Ready | Self::Idle | Self::LeaderChange | Self::PlacementChange => None,
        }
    }

    /// Whether it occurs at a node, which steps can then name.
    pub fn has_parties(&self) -> bool {
        matches!(self, Self::Node { .. } | Self::LeaderChange | Self::PlacementChange)
    }
}

impl Cue {
    pub fn plus(&self, delay: Duration) -> Cue {
        Cue { after: self.after.clone(), delay: self.delay.saturating_add(delay) }
    }
}

impl From<Duration> for Cue {
    fn from(delay: Duration) -> Cue {
        Cue { after: Anchor::Begin, delay }
    }
}

impl From<Anchor> for Cue {
    fn from(after: Anchor) -> Cue {
        Cue { after, delay: Duration::ZERO }
    }
}

impl FromStr for Cue {
    type Err = String;

    fn from_str(text: &str) -> Result<Cue, String> {
        let duration = |text: &str| {
            parse_duration(text.trim()).map_err(|error| {
                format!(
                    "{error}; write a time like \"2s\", \"EVENT + 50ms\", \"STEP.start\" or \"STEP.end + 1s\""
                )
            })
        };
        if !text.trim_start().starts_with(char::is_alphabetic) {
            return duration(text).map(Cue::from);
        }
        let (name, delay) = text.split_once('+').unwrap_or((text, "0s"));
        let after = match name.trim().rsplit_once('.') {
            Some((step, "start")) => Anchor::Start(step.to_owned()),
            Some((step, "end")) => Anchor::End(step.to_owned()),
            _ => Anchor::Event(name.trim().to_owned()),
        };
        Ok(Cue { after, delay: duration(delay)? })
    }
}

impl fmt::Display for Cue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let delay = format_duration(self.delay);
        match &self.after {
            Anchor::Begin => return delay.fmt(f),
            Anchor::Event(event) => write!(f, "{event}")?,
            Anchor::Start(step) => write!(f, "{step}.start")?,
            Anchor::End(step) => write!(f, "{step}.end")?,
        }
        if self.delay.is_zero() { Ok(()) } else { write!(f, " + {delay}") }
    }
}
