//! Withdraws the confirmation of an action that turns out not to need the store.
//!
//! An action's commands are also tried with no network, where a real client may retry for 30 s. An episode does not wait
//! for that, so the end of the run does.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::join_all;
use history::NodeId;
use plan::{Fault, Plan};
use results::journal::Episode;
use sandbox::Evidence;

use crate::executor::Executor;
use crate::journal;

/// The first confirmed use of each action, by its name and the group's.
#[derive(Clone, Default)]
pub(crate) struct FirstActions(BTreeMap<(String, String), FirstUse>);

#[derive(Clone)]
struct FirstUse {
    /// The episode's place in the journal.
    number: usize,
    episode: Episode,
    step: usize,
    node: NodeId,
}

impl FirstActions {
    pub fn observe(&mut self, plan: &Plan, number: usize, episode: &Episode) {
        for (step, injection) in episode.faults.iter().enumerate() {
            let Fault::Action { name, nodes } = &injection.fault else { continue };
            let has_it = |node: &NodeId| plan.store.actions_of(&plan.store.group_of(*node)).contains(name);
            for node in nodes
                .iter()
                .copied()
                .filter(|node| has_it(node) && episode.stands() && injection.is_confirmed())
            {
                self.0.entry((name.clone(), plan.store.group_of(node).name)).or_insert_with(|| FirstUse {
                    number,
                    episode: episode.clone(),
                    step,
                    node,
                });
            }
        }
    }
}

impl Executor {
    pub(crate) async fn finish_trials(&self, actions: &FirstActions) -> Result<()> {
        let trials = actions.0.iter().map(|((name, _), first)| self.cluster.finish_trial(name, first.node));
        let mut corrected = BTreeMap::new();
        for (first, trial) in actions.0.values().zip(join_all(trials).await) {
            if let Err(error) = trial {
                let episode = corrected.entry(first.number).or_insert_with(|| first.episode.clone());
                episode.faults[first.step].held = Some(Evidence::unconfirmed(format!("{error:#}")));
            }
        }
        for (number, episode) in corrected {
            journal::write_episode(&self.store, number, &episode).await?;
        }
        Ok(())
    }
}
