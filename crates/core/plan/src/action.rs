//! Operator actions: administrative changes to a running cluster, scheduled as faults are.

use std::collections::BTreeSet;

use history::{GroupModel, NodeId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{CommandTemplate, Fault, FaultKind, NodeGroup, Plan, Step, Store};

pub const ADD_MEMBER: &str = "add-member";
pub const REMOVE_MEMBER: &str = "remove-member";
pub const BACKUP: &str = "backup";
pub const RESTORE: &str = "restore";
const REPLACE_MEMBER: &str = "replace-member";
pub(crate) const TRANSFER_LEADER: &str = "transfer-leader";
pub(crate) const COMPACT: &str = "compact";
const UPGRADE: &str = "upgrade";

/// How an action is carried out for one node. With neither command, the adapter carries it out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ActionCommands {
    /// The command, which must be safe to repeat. Without it, the adapter performs the action.
    pub run: CommandTemplate,
    /// Exits with 0 only if the action took effect. `{{ output }}` is what `run` printed.
    pub probe: CommandTemplate,
    /// Whether both commands run inside the node. By default they run on the clients' network.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub inside: bool,
}

/// What Faultline does for an action, which its name decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActionKind {
    /// Only runs the action and its probe, as for a compaction, a snapshot or a transfer of leadership.
    Command,
    /// A spare joins the node's group, and the heal removes it.
    AddMember,
    /// The node is removed, stopped and wiped, and the heal adds it again.
    RemoveMember,
    /// The node is removed, stopped and wiped, and added again at once.
    ReplaceMember,
    /// Each node in turn is stopped with SIGTERM, and started.
    Restart,
    /// A restart into the next of the group's `builds`, if there is one.
    Upgrade,
    /// A restart into the previous build.
    Downgrade,
    /// Every node is killed and wiped, and runs the action in place of `init` before it starts.
    Restore,
}

impl ActionKind {
    pub fn of(name: &str) -> ActionKind {
        match name {
            ADD_MEMBER => ActionKind::AddMember,
            REMOVE_MEMBER => ActionKind::RemoveMember,
            REPLACE_MEMBER => ActionKind::ReplaceMember,
            "restart" => ActionKind::Restart,
            UPGRADE => ActionKind::Upgrade,
            "downgrade" => ActionKind::Downgrade,
            RESTORE => ActionKind::Restore,
            _ => ActionKind::Command,
        }
    }

    /// Whether the action of this `name` may discard old revisions. A new member may begin from a snapshot.
    pub fn may_compact(name: &str) -> bool {
        !ActionKind::of(name).is_rolling() && name != TRANSFER_LEADER
    }

    pub fn changes_membership(self) -> bool {
        matches!(self, ActionKind::AddMember | ActionKind::RemoveMember | ActionKind::ReplaceMember)
    }

    pub fn is_rolling(self) -> bool {
        matches!(self, ActionKind::Restart | ActionKind::Upgrade | ActionKind::Downgrade)
    }
}

impl Plan {
    /// The adapter compacts to the newest revision, and so past updates that no watch has delivered, which then can't be
    /// checked. Only the drivers know how far is safe, and under `watch` they compact by themselves.
    pub(crate) fn withhold_unsafe_compaction(&mut self) {
        let is_compaction =
            |step: &Step| matches!(&step.fault, Fault::Action { name, .. } if name == COMPACT);
        self.store.withholds_compaction = matches!(self.workload.model.group(), Some(GroupModel::Watch(_)))
            && self.store.adapter.actions().contains(&COMPACT)
            && !self.faults.scripts.iter().flat_map(|script| &script.steps).any(is_compaction);
    }
}

impl Store {
    /// Whether the commands of this action run inside `node`.
    pub fn runs_inside(&self, action: &str, node: NodeId) -> bool {
        self.spec(&self.group_of(node)).actions.get(action).is_some_and(|it| it.inside || action == RESTORE)
    }

    pub fn has_restore(&self) -> bool {
        self.groups
            .iter()
            .map(|group| &group.actions)
            .chain([&self.actions])
            .any(|it| it.contains_key(RESTORE))
    }

    /// The actions that the plan asks for, and that a run which draws actions must therefore carry out. The adapter's
    /// own may be left out.
    pub fn required_actions(&self) -> Vec<String> {
        let is_declared = |name: &String| {
            !self.adapter.actions().contains(&name.as_str())
                || self.groups().iter().any(|group| self.spec(group).actions.contains_key(name))
        };
        self.action_names().into_iter().filter(|name| self.require_actions && is_declared(name)).collect()
    }

    /// The groups in each of which a [required action](Self::required_actions) must be carried out. Each has its own
    /// commands and builds, so one shows nothing of another's.
    pub fn groups_owed_action(&self, name: &str) -> Vec<NodeGroup> {
        let is_owed = |group: &NodeGroup| {
            let spec = self.spec(group);
            self.can_carry_out(name, group)
                && (spec.actions.contains_key(name) || !self.adapter.actions().contains(&name))
                && !spec.exempt.contains(&FaultKind::Action)
        };
        self.groups().into_iter().filter(is_owed).collect()
    }

    /// Whether `group` has the action, and what that needs.
    pub fn can_carry_out(&self, name: &str, group: &NodeGroup) -> bool {
        self.actions_of(group).contains(name)
            && (ActionKind::of(name) != ActionKind::Downgrade || self.spec(group).builds.len() > 1)
    }

    /// The names of every group's actions.
    pub fn action_names(&self) -> BTreeSet<String> {
        self.groups().iter().flat_map(|group| self.actions_of(group)).collect()
    }

    /// The actions that can be drawn for `group`: those that it declares, those that follow from them, and
    /// those that the adapter offers by default.
    pub fn actions_of(&self, group: &NodeGroup) -> BTreeSet<String> {
        let spec = self.spec(group);
        let mut names: BTreeSet<String> = spec.actions.into_keys().collect();
        if names.contains(REMOVE_MEMBER) {
            names.insert(REPLACE_MEMBER.to_owned());
        }
        if group.spares.is_empty() {
            names.remove(ADD_MEMBER);
        }
        if spec.builds.len() > 1 {
            names.insert(UPGRADE.to_owned());
        }
        if group.serves {
            let is_possible = |name: &&&str| match **name {
                TRANSFER_LEADER => group.nodes.len() > 1,
                COMPACT => !self.withholds_compaction,
                _ => true,
            };
            names.extend(self.adapter.actions().iter().filter(is_possible).map(|name| name.to_string()));
        }
        names
    }
}
