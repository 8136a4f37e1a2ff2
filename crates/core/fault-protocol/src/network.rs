//! What can be done to the network.

use std::num::NonZeroU64;
use std::time::Duration;

use history::NodeId;
use serde::{Deserialize, Serialize};

/// What happens to packets from any of `from` to any of `to`, in that direction only.
///
/// Where rules overlap, a cut wins over a hold, losses multiply, and the longest delay is added to that of a
/// standing link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    pub from: Vec<Party>,
    pub to: Vec<Party>,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Party {
    Node(NodeId),
    /// Every client, including those added later.
    Clients,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    /// Drops everything, silently.
    Cut,
    /// Drops this share, from 0.001 to 1, at random.
    Loss(f64),
    Delay(Duration),
    /// Keeps packets until no rule has this id, and then delivers them in order, whatever has become of their sender.
    Hold {
        id: u64,
        scope: HoldScope,
    },
    /// No fault, but the link between two regions or zones, which lasts for the whole run.
    Standing(StandingLink),
}

/// One direction of a link. All of its rule's senders and receivers share its bandwidth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StandingLink {
    pub delay: Duration,
    pub bits_per_second: Option<NonZeroU64>,
}

impl StandingLink {
    /// How long the link is busy with so many bytes.
    pub fn transmission_time(self, bytes: usize) -> Duration {
        Duration::from_nanos(self.bits_per_second.map_or(0, |rate| bytes as u64 * 8_000_000_000 / rate))
    }
}

/// Which of the packets from one node to another are held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldScope {
    Link,
    /// Those of the TCP connections that were open when the hold began.
    OpenConnections,
    /// Those of the first TCP connection to carry data.
    OneConnection,
}

impl Rule {
    pub fn covers(&self, from: impl Into<Party>, to: impl Into<Party>) -> bool {
        self.from.contains(&from.into()) && self.to.contains(&to.into())
    }

    pub fn hold(&self) -> Option<(u64, HoldScope)> {
        if let Effect::Hold { id, scope } = self.effect { Some((id, scope)) } else { None }
    }

    /// Whether the rule keeps packets for later, by a delay or a hold.
    pub fn defers_packets(&self) -> bool {
        self.is_delay() || self.hold().is_some()
    }

    pub fn is_delay(&self) -> bool {
        matches!(self.effect, Effect::Delay(_) | Effect::Standing(_))
    }

    pub fn is_standing(&self) -> bool {
        matches!(self.effect, Effect::Standing(_))
    }

    pub fn parties(&self) -> impl Iterator<Item = Party> {
        self.from.iter().chain(&self.to).copied()
    }
}
