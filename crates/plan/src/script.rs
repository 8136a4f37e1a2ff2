//! Faults with their timing written out.
//!
//! A script is the only thing that the nemesis knows how to run. Those that a plan writes, those that
//! are drawn from the seed and those that a finished run saves are all of this one type.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use history::NodeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Fault, Names};

/// A sequence of faults that begins and ends with a healthy store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Script {
    pub name: String,
    /// How far into the load it begins, at the earliest. By default, when its turn comes.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub start: Option<Duration>,
    /// Run it again and again while the load lasts, and not just once.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repeat: bool,
    /// Names for its steps to use. Each is bound to a different node whenever the script begins.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub roles: BTreeMap<String, Role>,
    pub steps: Vec<Step>,
}

/// Which node a script's name for one is bound to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// The one that the adapter says leads.
    Leader,
    /// Any other.
    Follower,
    Any,
}

/// One fault of a script. Steps may overlap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// When it is injected, from the beginning of the script.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub at: Duration,
    /// When it is healed, likewise.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub until: Duration,
    pub fault: Fault<Names>,
}

impl Script {
    /// From its beginning to its last heal.
    pub fn length(&self) -> Duration {
        self.steps.iter().map(|step| step.until).max().unwrap_or_default()
    }
}

impl Step {
    /// A fault that is any shorter is over before a probe can see it.
    pub const SHORTEST: Duration = Duration::from_millis(20);

    pub fn overlaps(&self, other: &Step) -> bool {
        self.at < other.until && other.at < self.until
    }
}

impl Names {
    pub const ALL: &str = "all";
    pub const REST: &str = "rest";

    /// The node that `name` is the name of, in a store of `nodes`.
    pub fn node(name: &str, nodes: u16) -> Option<NodeId> {
        NodeId::named(name).filter(|node| node.0 < nodes)
    }
}

impl Fault<Names> {
    /// The fault as it falls on a store of `nodes`, when the script's roles are bound as in `cast`.
    pub fn bind(&self, cast: &BTreeMap<String, NodeId>, nodes: u16) -> Fault<BTreeSet<NodeId>> {
        let one = |name: &String| cast.get(name).copied().or_else(|| Names::node(name, nodes));
        let named: BTreeSet<NodeId> =
            self.groups().into_iter().flat_map(|names| names.0.iter().filter_map(one)).collect();
        let includes = |name: &String, node: &NodeId| match name.as_str() {
            Names::ALL => true,
            Names::REST => !named.contains(node),
            _ => one(name) == Some(*node),
        };
        self.map(|names| {
            (0..nodes).map(NodeId).filter(|node| names.0.iter().any(|name| includes(name, node))).collect()
        })
    }
}
