//! Node groups: a store's kinds of node, such as brokers and controllers.
//!
//! A plan without `[[store.groups]]` has one group, which `[store]` itself describes. Nodes are numbered
//! through the groups in order, and every group's spares come after all the members. So `0..store.nodes` is
//! always the cluster as it first starts, and as it is again after each heal.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use history::NodeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{ActionCommands, CommandTemplate, FaultKind, Plan, Store, Template, Tolerance};

/// How many builds a group may have, if they have different images. Each is mounted in every node.
pub const MAX_BUILD_IMAGES: usize = 16;

/// One kind of node. A field that `[store]` has too means the same here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// Templates find the group's nodes at `groups.NAME`.
    pub name: String,
    pub nodes: u16,
    #[serde(default)]
    pub command: CommandTemplate,
    #[serde(default, skip_serializing_if = "CommandTemplate::is_empty")]
    pub args: CommandTemplate,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub volumes: Vec<String>,
    /// Added to `store.env`.
    #[serde(default)]
    pub env: BTreeMap<String, Template>,
    /// Added to `store.files`.
    #[serde(default)]
    pub files: BTreeMap<String, Template>,
    /// Whether clients are sent to its nodes.
    #[serde(default = "yes")]
    pub serves: bool,
    /// Whether its nodes form a quorum, so that faults target its leader, minority and majority.
    #[serde(default = "yes")]
    pub votes: bool,
    /// Kinds of fault that need not reach this group, such as disk faults for a proxy.
    // A listed kind can't make the run invalid by missing this group; no gain was measured. Empty by default, or a
    // fault that only a sidecar met would count for the store. List a kind only if the group can never meet it. See
    // journal/bugs/L-1-sidecar-confirms-a-kind.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exempt: Vec<FaultKind>,
    /// Earlier groups that must be ready and set up before this one is first started.
    #[serde(default)]
    pub after: Vec<String>,
    #[serde(default)]
    pub init: CommandTemplate,
    #[serde(default, skip_serializing_if = "CommandTemplate::is_empty")]
    pub repair: CommandTemplate,
    #[serde(default)]
    pub readiness: CommandTemplate,
    #[serde(default)]
    pub setup: CommandTemplate,
    /// For a group that serves no clients: a command that exits with 0 for its leader.
    #[serde(default)]
    pub leads: CommandTemplate,
    #[serde(default)]
    pub spares: u16,
    #[serde(default)]
    pub builds: Vec<String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub build_images: BTreeMap<String, String>,
    #[serde(default)]
    pub actions: BTreeMap<String, ActionCommands>,
    /// By default, `store.tolerates`.
    #[serde(default)]
    pub tolerates: Option<Tolerance>,
}

/// A group's nodes: the set within which a fault is aimed at the leader, a minority or a majority.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeGroup {
    pub name: String,
    /// The group's members, when no action is in force.
    pub nodes: Vec<NodeId>,
    /// Nodes that run only while an `add-member` action holds.
    pub spares: Vec<NodeId>,
    pub votes: bool,
    pub serves: bool,
    pub tolerates: Tolerance,
    /// The group's index in `store.groups`.
    index: usize,
}

fn yes() -> bool {
    true
}

impl Group {
    /// The group with the image of the build that has this index.
    pub fn at_build(mut self, build: usize) -> Group {
        self.image =
            self.builds.get(build).and_then(|name| self.build_images.get(name)).cloned().or(self.image);
        self
    }
}

impl NodeGroup {
    /// The group's members and then its spares.
    pub fn provisioned(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().chain(&self.spares).copied()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.provisioned().any(|own| own == node)
    }
}

impl Plan {
    /// The groups that a drawn `kind` must reach before it counts, so that no group confirms it for another. A group that
    /// serves no client may be the one that holds the data, so it is spared only the faults of clients' links.
    /// Operator actions are declared for each group, and required by their names.
    pub fn groups_owed(&self, kind: FaultKind) -> Vec<NodeGroup> {
        let store = &self.store;
        if store.groups.len() < 2 || kind == FaultKind::Action || !self.faults.kinds.contains(&kind) {
            return Vec::new();
        }
        let tolerates = |group: &NodeGroup| !store.is_damaged_by(kind) || group.tolerates.damaged_disks > 0;
        let applies = |group: &NodeGroup| group.serves || kind != FaultKind::ClientCut;
        let exempts = |exempt: &FaultKind| *exempt == kind || kind.implies().contains(exempt);
        let is_owed = |group: &NodeGroup| applies(group) && !store.spec(group).exempt.iter().any(exempts);
        store.groups().into_iter().filter(is_owed).filter(tolerates).collect()
    }
}

impl Store {
    /// There is always at least one.
    pub fn groups(&self) -> Vec<NodeGroup> {
        let (mut members, mut spares) = (0..u16::MAX, self.nodes..u16::MAX);
        let number = |(index, group): (usize, &Group)| NodeGroup {
            name: group.name.clone(),
            nodes: members.by_ref().take(group.nodes.into()).map(NodeId).collect(),
            spares: spares.by_ref().take(group.spares.into()).map(NodeId).collect(),
            votes: group.votes,
            serves: group.serves,
            tolerates: group.tolerates.unwrap_or(self.tolerates),
            index,
        };
        self.declared_groups().iter().enumerate().map(number).collect()
    }

    /// Panics unless `node` is [provisioned](Self::provisioned).
    pub fn group_of(&self, node: NodeId) -> NodeGroup {
        self.groups().into_iter().find(|group| group.contains(node)).expect("every node is in a group")
    }

    /// What the plan says of `group`.
    pub fn spec(&self, group: &NodeGroup) -> Group {
        self.declared_groups()[group.index].clone()
    }

    /// Every node that is given a machine and a disk: the members, and then the spares.
    pub fn provisioned(&self) -> impl ExactSizeIterator<Item = NodeId> + use<> {
        let spares = self.groups.iter().map(|group| group.spares).fold(self.spares, u16::saturating_add);
        (0..self.nodes.saturating_add(spares)).map(NodeId)
    }

    /// Whether every group claims to survive wiped or damaged disks on its share of these nodes.
    pub fn tolerates_damage(&self, damaged: &BTreeSet<NodeId>) -> bool {
        self.groups().iter().all(|group| {
            damaged.iter().filter(|node| group.contains(**node)).count()
                <= group.tolerates.damaged_disks.into()
        })
    }

    /// Where `group`'s fields are in the plan, as in `store.groups.1`.
    pub(crate) fn path_of(&self, group: &NodeGroup) -> String {
        if self.groups.is_empty() { "store".to_owned() } else { format!("store.groups.{}", group.index) }
    }

    pub(crate) fn members_in_groups(&self) -> u16 {
        self.groups.iter().map(|group| group.nodes).fold(0, u16::saturating_add)
    }

    fn declared_groups(&self) -> Cow<'_, [Group]> {
        if !self.groups.is_empty() {
            return Cow::Borrowed(&self.groups);
        }
        Cow::Owned(vec![Group {
            name: "store".to_owned(),
            nodes: self.nodes,
            command: self.command.clone(),
            args: self.args.clone(),
            image: self.image.clone(),
            volumes: self.volumes.clone(),
            env: BTreeMap::new(),
            files: BTreeMap::new(),
            serves: true,
            votes: true,
            exempt: Vec::new(),
            after: Vec::new(),
            init: self.init.clone(),
            repair: self.repair.clone(),
            readiness: self.readiness.clone(),
            setup: self.setup.clone(),
            leads: CommandTemplate::default(),
            spares: self.spares,
            builds: self.builds.clone(),
            build_images: self.build_images.clone(),
            actions: self.actions.clone(),
            tolerates: None,
        }])
    }
}
