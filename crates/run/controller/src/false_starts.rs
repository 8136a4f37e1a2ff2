//! Sets a cluster up again if an incident disturbs its start.
//!
//! No plan says that a store survives a kill during its setup, so the node is not simply restarted. No operation
//! has been issued yet, so the attempt is dropped whole, and is no segment. An exit of the store's own still ends the run.

use std::fmt;
use std::time::Duration;

use agent::{Place, SurvivingState};
use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use results::{Exit, Phase};
use tokio::time::{sleep, timeout};
use verdict::Load;

use crate::first_start::{NotCrashed, NotUp};
use crate::replacement::Replacement;
use crate::run::Run;

/// A host that disturbs so many starts in a row will disturb the next.
const MAX_FALSE_STARTS: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a killed node's processes may outlive the first call that fails.
const DYING_TIME: Duration = Duration::from_millis(500);

/// What has happened on one machine, the least decisive first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    /// It is an incident only if the start fails.
    Silence(String),
    Kill(String),
    OwnExit,
}

#[derive(Debug)]
pub(crate) struct InterruptedSetup;

impl fmt::Display for InterruptedSetup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the nemesis was lost during the store's setup")
    }
}

/// Why a start says nothing of the store.
#[derive(Debug)]
pub(crate) struct AdapterFailed(pub String);

impl fmt::Display for AdapterFailed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl Run {
    /// Commits the start of the load, or else the phase [`Phase::Replacing`].
    pub(crate) async fn start(&self) -> Result<()> {
        let started = tokio::select! {
            biased;
            started = self.start_store() => started,
            kill = self.await_kill() => Err(anyhow!(kill)),
        };
        let incident = match (self.trouble().await, started) {
            (Some(Trouble::Kill(what)), _) | (Some(Trouble::Silence(what)), Err(_)) => what,
            (None, Err(error)) if error.is::<InterruptedSetup>() => InterruptedSetup.to_string(),
            (None, Err(error)) if error.is::<NotCrashed>() => NotCrashed.to_string(),
            (_, Err(error)) if error.is::<AdapterFailed>() && !self.state().first_crashes.is_empty() => {
                format!("the adapter failed after a crash ({:.400})", error.to_string())
            }
            (_, Err(error)) if error.is::<NotUp>() && !self.state().first_crashes.is_empty() => {
                let failure = self.failure_of_first_start(&error).await?;
                self.update_state(|state| state.failed_first_start.clone_from(&failure)).await?;
                let host = if failure.is_some() { "" } else { ", on an unhealthy host," };
                format!("the store did not come up after a crash{host}")
            }
            (_, started) => {
                started?;
                for crash in self.state().first_crashes.into_values() {
                    self.note_event(format!("the store survived a {crash} in its first start")).await?;
                }
                let start = self.stamp().await?;
                return self.update_state(|state| state.load = Some(Load { start, end: None })).await;
            }
        };
        let (what, attempts) = (format!("{incident} before the load began"), self.state().false_starts + 1);
        ensure!(attempts < MAX_FALSE_STARTS, "{what}, and {attempts} starts in a row have been disturbed");
        let replacement = Replacement::new(&self.context, &self.store, &self.run_spec).await?;
        replacement
            .await_machines()
            .await
            .with_context(|| format!("{what}, and no fresh cluster was set up"))?;
        self.note_event(format!("{what}, so the cluster was set up again")).await?;
        self.update_state(|state| {
            (state.phase, state.load, state.false_starts) = (Phase::Replacing, None, attempts)
        })
        .await
    }

    async fn await_kill(&self) -> String {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Some(Trouble::Kill(what)) = self.trouble().await {
                return what;
            }
        }
    }

    async fn trouble(&self) -> Option<Trouble> {
        let layout = self.machines.layout();
        let examine = async |place: &Place| match timeout(QUERY_TIMEOUT, self.trouble_at(place)).await {
            Ok(Ok(trouble)) => trouble,
            _ => Some(Trouble::Silence(format!("machine {} stopped answering", place.machine.name))),
        };
        let hosts = layout.places.iter().filter(|place| !place.nodes.is_empty());
        join_all(hosts.map(examine)).await.into_iter().flatten().max()
    }

    async fn trouble_at(&self, place: &Place) -> Result<Option<Trouble>> {
        let (agent, mut troubles) = (self.machines.agent(&place.machine.name)?, Vec::new());
        let statuses = agent.statuses().await.unwrap_or_default();
        if statuses.len() < place.nodes.len() {
            sleep(DYING_TIME).await;
        }
        for &node in &place.nodes {
            let exits = match statuses.iter().find(|(listed, _)| *listed == node) {
                Some((_, status)) => status.recent_exits.clone(),
                None => {
                    let is_gone = agent.surviving_state(node).await? != SurvivingState::Node;
                    troubles.extend(is_gone.then(|| Trouble::Kill(format!("{node} was lost to its host"))));
                    agent.saved_exits(node).await.unwrap_or_default()
                }
            };
            let classify = |exit: &Exit| match exit.was_caused_by_host() {
                true => Some(Trouble::Kill(format!("{node} was killed by its host"))),
                false => (!exit.is_orderly_stop()).then_some(Trouble::OwnExit),
            };
            troubles.extend(exits.iter().filter_map(classify));
        }
        Ok(troubles.into_iter().max())
    }
}
