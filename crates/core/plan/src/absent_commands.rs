//! A command that renders to nothing for every node is one that the plan leaves out.
//!
//! The rules of a plan, of the nemesis and of a verdict all ask whether a command is there, and only some of them render
//! it. Removing such a command as the plan is read gives them one answer.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use crate::rules::MAX_NODES;
use crate::{CommandTemplate, Group, NodeGroup, Plan, Store, Topology};

impl Plan {
    pub(crate) fn remove_absent_commands(&mut self) {
        if self.store.provisioned().len() > MAX_NODES.into() {
            return;
        }
        let (original, mut names) = (self.clone(), BTreeSet::new());
        for (index, group) in original.store.groups().iter().enumerate() {
            for command in optional_commands(&mut self.store, index) {
                if !command.is_empty() && original.never_gives(group, command) {
                    names.extend(std::mem::take(command).names());
                }
            }
        }
        // A saved plan lacks the command, so another value of these could not bring it back.
        self.substituted.extend(original.vars.into_iter().filter(|(name, _)| names.contains(name)));
    }

    fn never_gives(&self, group: &NodeGroup, command: &CommandTemplate) -> bool {
        let builds = 0..self.store.spec(group).builds.len().max(1);
        group.provisioned().all(|node| {
            let at_build =
                |build| Topology { builds: [(node, build)].into(), ..Topology::founded(&self.store) };
            let mut topologies = builds.clone().map(at_build).chain([Topology::founding(&self.store)]);
            topologies.all(|it| self.renderer(node, &it, |_| Ipv4Addr::LOCALHOST).gives_nothing(command))
        })
    }
}

/// Those of the group with this `index`, or of a store that declares no groups.
fn optional_commands(store: &mut Store, index: usize) -> impl Iterator<Item = &mut CommandTemplate> {
    let (args, own, actions) = match store.groups.get_mut(index) {
        Some(Group { args, init, repair, readiness, setup, leads, actions, .. }) => {
            (args, vec![init, repair, readiness, setup, leads], actions)
        }
        None => {
            let own = vec![&mut store.init, &mut store.repair, &mut store.readiness, &mut store.setup];
            (&mut store.args, own, &mut store.actions)
        }
    };
    // A list of arguments replaces the image's own even if each of them is left out.
    let args = Some(args).filter(|args| matches!(args, CommandTemplate::Expression(_)));
    own.into_iter().chain(args).chain(actions.values_mut().flat_map(|it| [&mut it.run, &mut it.probe]))
}
