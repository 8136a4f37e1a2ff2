//! Ends the connections that a lost driver may have left open.
//!
//! If a driver's whole machine dies, nothing closes its connections, and a queue that ties deliveries to a connection holds
//! them for ever. A node can't tell such a connection from an idle one, so it resets those of every client.

use std::time::Duration;

use anyhow::{Result, bail};
use coordination::RoleKind;
use futures::future::join_all;
use sandbox::{Action, Resets};

use crate::placement::Slot;
use crate::run::Run;

pub(crate) const ONCE: Resets = Resets { of_nodes: false, of_clients: true, every: Duration::MAX };

impl Run {
    /// Grows each time that a driver is replaced, from 0.
    pub(crate) async fn driver_replacements(&self) -> u32 {
        let plan = &self.run_spec.plan;
        let live = join_all(Slot::all(RoleKind::Driver, plan).map(|slot| self.roles.live_role(slot))).await;
        live.iter().map(|role| role.instance.number / plan.role_counts().drivers).sum()
    }

    /// Tries every node, even if one fails.
    pub(crate) async fn reset_client_connections(&self) -> Result<()> {
        let reset = async |place: &agent::Place| {
            let agent = self.machines.agent(&place.machine.name)?;
            let evidence = agent.act(&place.nodes, &Action::ResetConnections(ONCE)).await?;
            match place.nodes.iter().zip(evidence).find(|(_, evidence)| !evidence.confirmed) {
                Some((node, evidence)) => bail!("{node}: {}", evidence.detail),
                None => Ok(()),
            }
        };
        let layout = self.machines.layout();
        join_all(layout.places.iter().filter(|place| !place.nodes.is_empty()).map(reset))
            .await
            .into_iter()
            .collect()
    }
}
