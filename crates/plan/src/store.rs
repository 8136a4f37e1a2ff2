//! The store under test, and how one of its nodes is started.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use history::NodeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::template::Scope;
use crate::{Adapter, Mistake, Plan, Template};

/// The system under test.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Store {
    /// How many nodes it has. They are named `n1`, `n2` and so on.
    pub nodes: u16,
    /// Runs one node in the foreground, at its first start and after each crash.
    pub command: Vec<Template>,
    /// The port on which a node serves clients.
    pub port: u16,
    pub adapter: Adapter,
    #[serde(default)]
    pub env: BTreeMap<String, Template>,
    /// Put in each node's home folder, by name, before its first start.
    #[serde(default)]
    pub files: BTreeMap<String, File>,
    /// The size of each node's disk.
    #[serde(default = "default_disk")]
    #[schemars(with = "String")]
    pub disk: ByteSize,
    #[serde(default)]
    pub ready: Ready,
    #[serde(default)]
    pub tolerates: Tolerance,
}

/// A file that a node needs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum File {
    /// Shipped as it is from this path, which is relative to the plan.
    Source(PathBuf),
    /// Rendered for each node.
    Text(Template),
}

/// How long the store may take until its adapter says that it serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Ready {
    /// From its first start.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub start: Duration,
    /// From the moment that every fault is healed.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub heal: Duration,
}

/// The harm to disks that the store claims to survive. The nemesis never does more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Tolerance {
    /// How many nodes may have a wiped or damaged disk at once.
    pub damaged_disks: u16,
    /// Whether a node that is ready again has made good its damage, so that another may be harmed.
    /// If not, the same nodes take all the damage of a run.
    pub repairs: bool,
}

/// Where a node is, as the node itself sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    pub address: Ipv4Addr,
    /// On its disk, which faults act on.
    pub data: PathBuf,
    /// Holds the plan's files. No fault touches it.
    pub home: PathBuf,
}

/// How to start one node, with every placeholder filled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Launch {
    pub command: Vec<String>,
    pub env: BTreeMap<String, String>,
    /// By their names in the node's home folder.
    pub files: BTreeMap<String, RenderedFile>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RenderedFile {
    /// An absolute path on the machine where the plan was loaded.
    Source(PathBuf),
    Text(String),
}

fn default_disk() -> ByteSize {
    ByteSize::gib(1)
}

impl Default for Ready {
    fn default() -> Self {
        Ready { start: Duration::from_secs(60), heal: Duration::from_secs(30) }
    }
}

impl Store {
    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes).map(NodeId)
    }
}

impl Plan {
    /// How to start `node`, given the places of all nodes in order.
    pub fn launch(&self, node: NodeId, places: &[Place]) -> Result<Launch, Mistake> {
        let scope = Scope::of_node(self, node, places);
        let render = |template: &Template, path: String| {
            scope.render(template.source()).map_err(|problem| Mistake::at(path, problem))
        };
        let mut launch = Launch { command: Vec::new(), env: BTreeMap::new(), files: BTreeMap::new() };
        for (index, template) in self.store.command.iter().enumerate() {
            let argument = render(template, format!("store.command.{index}"))?;
            // So that `{% if … %}--flag{% endif %}` can leave its flag out.
            if !argument.is_empty() || template.source().is_empty() {
                launch.command.push(argument);
            }
        }
        for (name, template) in &self.store.env {
            launch.env.insert(name.clone(), render(template, format!("store.env.{name}"))?);
        }
        for (name, file) in &self.store.files {
            let file = match file {
                File::Source(path) => RenderedFile::Source(path.clone()),
                File::Text(text) => RenderedFile::Text(render(text, format!("store.files.{name}.text"))?),
            };
            launch.files.insert(name.clone(), file);
        }
        Ok(launch)
    }
}
