//! A standing network: regions and zones of nodes, with the delay and the bandwidth between them.
//!
//! A region or a zone is a *location*. Clients are in none, and reach every node at once, as a client beside that node would.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;
use std::time::Duration;

use history::NodeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Target;
use crate::rules::MAX_NODES;
use crate::units::written_as_text;

type Nodes = BTreeSet<NodeId>;

/// Where the nodes are. By default they are all on one fast network.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// The regions, by name. Every node must be in one.
    pub regions: BTreeMap<String, Region>,
    /// The default link between regions.
    pub between_regions: Option<LinkQuality>,
    /// The default link between a region's zones.
    pub between_zones: Option<LinkQuality>,
    /// Up to 64 links that differ from the defaults.
    pub links: Vec<Link>,
}

/// A region has either `nodes` or `zones`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Region {
    /// Its nodes, such as `"n5 n7..n9"`, if it has no zones.
    pub nodes: Option<NodeSet>,
    /// The nodes of each zone, by name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub zones: BTreeMap<String, NodeSet>,
}

/// A link is the same in both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct LinkQuality {
    /// One way, up to 500 ms.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub delay: Duration,
    /// Each way. By default, unlimited.
    pub bandwidth: Option<Bandwidth>,
}

/// The link between two regions, or two zones of one region.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Link {
    /// Two regions, or two zones of one region.
    pub between: [String; 2],
    /// One way, up to 500 ms.
    #[serde(default, with = "humantime_serde")]
    #[schemars(with = "String")]
    pub delay: Duration,
    /// Each way. By default, unlimited.
    #[serde(default)]
    pub bandwidth: Option<Bandwidth>,
}

/// Nodes by name and by range: `"n1 n4..n9"`.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeSet(pub Nodes);

/// `"100 Mbit/s"`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bandwidth {
    pub bits_per_second: NonZeroU64,
}

written_as_text!(NodeSet, "NodeSet");
written_as_text!(Bandwidth, "Bandwidth");

impl Network {
    pub fn is_empty(&self) -> bool {
        *self == Network::default()
    }

    pub fn region_of(&self, node: NodeId) -> Option<&String> {
        let has_it = |region: &Region| region.node_sets().any(|nodes| nodes.contains(&node));
        self.regions.iter().find(|(_, region)| has_it(region)).map(|(name, _)| name)
    }

    pub fn zone_of(&self, node: NodeId) -> Option<&String> {
        let mut zones = self.regions.values().flat_map(|region| &region.zones);
        zones.find(|(_, nodes)| nodes.0.contains(&node)).map(|(name, _)| name)
    }

    /// Every region or every zone, with its nodes. Empty for any other `target`.
    pub fn locations(&self, target: Target) -> Vec<(&String, Nodes)> {
        match target {
            Target::Region => self
                .regions
                .iter()
                .map(|(name, it)| (name, it.node_sets().flatten().copied().collect()))
                .collect(),
            Target::Zone => self.regions.values().flat_map(Region::zones).collect(),
            _ => Vec::new(),
        }
    }

    /// The senders and the receivers of each direction of each link that delays or limits anything.
    pub fn directed_links(&self) -> Vec<(Nodes, Nodes, LinkQuality)> {
        let zones = self.regions.values().map(|region| (region.zones().collect(), self.between_zones));
        let mut links = Vec::new();
        for (peers, default) in zones.chain([(self.locations(Target::Region), self.between_regions)]) {
            for ((from, senders), (to, receivers)) in
                peers.iter().flat_map(|a| peers.iter().map(move |b| (a, b)))
            {
                let quality = self.listed_link(from, to).or(default);
                let quality = quality.filter(|it| from != to && *it != LinkQuality::default());
                links.extend(quality.map(|quality| (senders.clone(), receivers.clone(), quality)));
            }
        }
        links
    }

    pub(crate) fn listed_link(&self, one: &String, other: &String) -> Option<LinkQuality> {
        let link = self.links.iter().find(|link| link.joins(one, other))?;
        Some(LinkQuality { delay: link.delay, bandwidth: link.bandwidth })
    }
}

impl Region {
    fn node_sets(&self) -> impl Iterator<Item = &Nodes> {
        self.nodes.iter().chain(self.zones.values()).map(|nodes| &nodes.0)
    }

    fn zones(&self) -> impl Iterator<Item = (&String, Nodes)> {
        self.zones.iter().map(|(name, nodes)| (name, nodes.0.clone()))
    }
}

impl Link {
    pub(crate) fn joins(&self, one: &String, other: &String) -> bool {
        self.between.contains(one) && self.between.contains(other)
    }
}

impl Target {
    /// Whether the target is a whole region or zone.
    pub fn is_location(self) -> bool {
        matches!(self, Target::Region | Target::Zone)
    }
}

impl FromStr for NodeSet {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let node = |name| NodeId::named(name).filter(|node| node.0 < MAX_NODES);
        let mut nodes = Nodes::new();
        for word in text.split_whitespace() {
            let (first, last) = word.split_once("..").unwrap_or((word, word));
            let ends = node(first).zip(node(last)).filter(|(first, last)| first <= last);
            let (first, last) =
                ends.ok_or_else(|| format!("`{word}` names no node; write them as in \"n1 n4..n9\""))?;
            nodes.extend((first.0..=last.0).map(NodeId));
        }
        Ok(NodeSet(nodes))
    }
}

impl fmt::Display for NodeSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nodes = Vec::from_iter(&self.0);
        let range = |run: &[&NodeId]| match run {
            [first, .., last] => format!("{first}..{last}"),
            _ => run[0].to_string(),
        };
        f.write_str(&Vec::from_iter(nodes.chunk_by(|one, next| one.0 + 1 == next.0).map(range)).join(" "))
    }
}

impl FromStr for Bandwidth {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bits = [("kbit/s", 1e3), ("Mbit/s", 1e6), ("Gbit/s", 1e9)]
            .into_iter()
            .find_map(|(unit, bits)| Some(text.strip_suffix(unit)?.trim().parse::<f64>().ok()? * bits));
        let bits =
            bits.filter(|bits| (1e6..=1e12).contains(bits)).and_then(|it| NonZeroU64::new(it.round() as u64));
        bits.map(|bits_per_second| Bandwidth { bits_per_second })
            .ok_or("give a bandwidth from \"1 Mbit/s\" to \"1000 Gbit/s\"")
    }
}

impl fmt::Display for Bandwidth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} Mbit/s", self.bits_per_second.get() as f64 / 1e6)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::IndexedRandom;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn reads_back<T: FromStr + ToString + PartialEq>(text: &str) -> bool {
        let Ok(value) = text.parse::<T>() else { return false };
        assert!(value.to_string().parse().ok() == Some(value), "{text}");
        true
    }

    #[test]
    fn any_text_is_refused_or_reads_back_the_same() {
        let pieces =
            ["n1", "n7", "n", "0", "3", "99", ".", "..", " ", "-", "e", "é", "inf", "Mbit/s", "Gbit/s"];
        let (mut rng, mut accepted) = (ChaCha8Rng::seed_from_u64(1), [0, 0]);
        for length in (1..7).cycle().take(50_000) {
            let text = String::from_iter((0..length).filter_map(|_| pieces.choose(&mut rng).copied()));
            accepted[0] += u32::from(reads_back::<NodeSet>(&text));
            accepted[1] += u32::from(reads_back::<Bandwidth>(&text));
        }
        assert!(accepted.iter().all(|&count| count > 100), "{accepted:?}");
    }
}
