//! How the controller's [`State`] is kept in the coordination store, where a value may have 1.5 MiB.
//!
//! The problems of a large fleet's machines would not fit in that, and all would be rewritten with every change. So each
//! machine's have a key of their own.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use coordination::{Coordinator, Dir, Transaction};
use results::Phase;
use tokio::sync::Notify;
use tokio::time::sleep;
use verdict::HostProblem;

use crate::run::{STATE, State};

/// By machine.
pub(crate) const HOST_PROBLEMS: Dir<Vec<HostProblem>> = Dir::new("host-problems");

const RETRY_PAUSE: Duration = Duration::from_secs(10);

/// Notifies of each state in which the run is saving. Never returns.
pub(crate) async fn announce_saving(store: &Coordinator, saving: &Notify) -> Infallible {
    let mut states = store.watch(&STATE);
    loop {
        match states.next().await {
            Ok(Some(state)) if state.value.phase == Phase::Saving => saving.notify_one(),
            Ok(_) => {}
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

impl State {
    /// The problems are read last, so they are complete up to each machine's last check.
    pub async fn load(store: &Coordinator) -> Result<State> {
        let mut state = store.value(&STATE).await?.unwrap_or_default();
        for (machine, problems) in store.list(&HOST_PROBLEMS).await? {
            problems.value.into_iter().for_each(|found| _ = state.hosts.record(&machine, found));
        }
        Ok(state)
    }

    /// Adds the writes that make this the stored state, in place of the one `before`.
    pub fn add_to<'a>(&self, writes: Transaction<'a>, before: &State) -> Transaction<'a> {
        let (mut rest, stored) = (self.clone(), before.hosts.clone().take_problems());
        let changed =
            rest.hosts.take_problems().into_iter().filter(|(name, all)| stored.get(name) != Some(all));
        changed
            .fold(writes, |writes, (name, all)| writes.put(&HOST_PROBLEMS.key(name), &all))
            .put(&STATE, &rest)
    }
}

#[cfg(test)]
mod tests {
    use history::{NodeId, Time};
    use results::health::{Cause, Problem};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_value_grows_with_the_problems_of_a_fleet_and_a_successor_has_them_all() {
        let (store, mut state) = (Coordinator::embedded(), State::default());
        for machine in 0..150 {
            let before = state.clone();
            for cause in
                [Cause::DiskStall, Cause::Network, Cause::BriefOutage, Cause::Log, Cause::NodeDiskLow]
            {
                let problem = Problem::new(cause, "what was seen ".repeat(200)).of_node(NodeId(machine));
                state.hosts.record(&format!("m{machine}"), HostProblem { problem, after: None, until: None });
            }
            state.hosts.checked(&format!("m{machine}"), &[NodeId(machine)], Some(Time(7)));
            state.add_to(store.transaction(), &before).commit().await.unwrap();
        }
        assert_eq!(State::load(&store).await.unwrap().hosts, state.hosts);
        assert!(serde_json::to_vec(&store.value(&STATE).await.unwrap()).unwrap().len() < 16 << 10);
        let stored = store.list(&HOST_PROBLEMS).await.unwrap();
        assert!(stored["m0"].revision < stored["m1"].revision, "an unchanged machine was written again");
    }
}
