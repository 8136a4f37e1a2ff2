//! Decides which silent roles to give up.
//!
//! A silent role may be dead or only frozen. Replacing it takes a second or two, so it is evicted at once unless the run
//! would lose something with it: the only copy of a part of the record, or the run's timeline. The run then pauses until
//! the role is back or its lease expires. The supervisor fills the slot of a role that has lost its lease either way.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::future::ready;
use std::time::Duration;

use anyhow::Result;
use coordination::{DETECTION_DELAY, Role, RoleKind};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use results::Phase;
use results::event_log::{IncidentKind, RunEvent};
use tokio::time::{Instant, sleep};

use crate::run::Run;

const RETRY_PAUSE: Duration = Duration::from_millis(250);

impl Run {
    /// Returns only if the coordination store fails.
    pub(crate) async fn evict_silent_roles(&self) -> Result<Infallible> {
        loop {
            let silent = self.context.active_time().await_silent_roles().await;
            let (recorders, others): (Vec<_>, Vec<_>) =
                silent.into_iter().partition(|role| role.kind == RoleKind::Recorder);
            for role in &others {
                if role.kind != RoleKind::Clock || clock_sync::can_spare(&self.context, role).await? {
                    self.evict(role).await?;
                }
            }
            if !recorders.is_empty()
                && self.world.can_spare_recorders(&recorders).await?
                && self.has_machines_for_a_quorum(&recorders).await
            {
                for role in &recorders {
                    self.evict(role).await?;
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn evict(&self, role: &Role) -> Result<()> {
        let since = Instant::now().checked_sub(DETECTION_DELAY).unwrap_or_else(Instant::now);
        // The load and the faults do not wait for a role of another kind.
        let is_incident =
            matches!(role.kind, RoleKind::Driver | RoleKind::Nemesis) && self.phase() == Phase::Loading;
        if self.context.evict_if_silent(role).await? && is_incident {
            let what = format!("{} stopped answering", role.name);
            self.log_incident(since, Instant::now(), RunEvent::incident(IncidentKind::Stall, what));
        }
        Ok(())
    }

    /// Whether the record could be written without the machines of the `silent` recorders, if those are frozen too.
    async fn has_machines_for_a_quorum(&self, silent: &[Role]) -> bool {
        let policy = self.run_spec.policy();
        let others: BTreeSet<_> = (self.roles.live.borrow().values().map(|live| &live.instance))
            .filter(|it| {
                it.slot.kind == RoleKind::Recorder && silent.iter().all(|role| role.name != it.name())
            })
            .map(|instance| instance.machine.clone())
            .collect();
        if !policy.spread || others.len() >= policy.quorum {
            return true;
        }
        let candidates = self.machines.candidates(&self.run_spec, RoleKind::Recorder);
        let answers: FuturesUnordered<_> =
            candidates.iter().map(|it| self.machines.answers(&it.machine)).collect();
        answers.filter(|answers| ready(*answers)).take(policy.quorum).count().await == policy.quorum
    }
}
