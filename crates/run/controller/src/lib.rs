//! Takes a run from its plan to its verdict.
//!
//! The user's command calls [`provision`], or on a fleet [`Submission::start`]. That builds the run's network and nodes,
//! and starts two controllers, after which the run does not depend on the command. One controller leads ([`serve`]) and
//! the other is its standby. The leader keeps its state in the coordination store, and every request that it sends is
//! idempotent. So a takeover is the same as a start: read the phase, and continue from there.
//!
//! No operation passes through a controller, and neither the load nor the faults wait for one.
//!
//! The leader takes the run through its `phases`. Meanwhile its `supervisor` keeps the `placement` filled from the
//! `machines` that are left, and it publishes the run's `status`. The `simulation` tests all of that from a seed.
//!
//! An incident that may have harmed the store ends one of the run's `segments`. After the cluster's `replacement`, the
//! leader begins again as if it had just taken over a new run.

mod abandoned;
mod abilities;
mod account;
mod announcements;
mod availability;
mod checking;
mod deadline;
mod disk_needs;
mod disk_room;
mod drain;
mod early_copy;
mod early_drain;
mod evictions;
mod fail_fast;
mod fallback;
mod false_starts;
mod final_reads;
mod first_start;
mod idle;
mod known_account;
mod known_journal;
mod known_starvation;
mod last_retries;
mod machine_polls;
mod machines;
mod network_checks;
mod orphaned_connections;
mod phases;
mod placement;
mod prefixes;
mod provision;
mod read_batches;
mod replacement;
mod retirements;
mod roles;
mod run;
mod run_spec;
mod saved_disks;
mod saved_keys;
mod segment_files;
mod segments;
mod settled_reads;
mod shares;
#[cfg(test)]
mod simulation;
mod spare_machine;
mod standby;
mod startup;
mod starvation;
mod starved_probes;
mod status;
mod stored_state;
mod submission;
mod supervisor;
mod suspensions;
mod unanswered;
mod unsent_load;
mod whole_reads;
mod world;

use std::sync::Arc;

use anyhow::{Context, Result};
use coordination::{Key, RoleContext, RoleName};
use futures::future::LocalBoxFuture;
use tracing::info;

use self::early_copy::EarlyCopy;
use self::run::Run;
use self::supervisor::Supervisor;
use self::world::{RealWorld, World};

pub use abandoned::seal_abandoned;
pub use agent::WORK;
pub use fallback::fallback_copies;
pub use provision::{Unfit, abilities_needed, machines_for, provision};
pub use run::last_known;
pub use run_spec::{Mode, OnFailure, RunSpec};
pub use segments::follow_violations;
pub use status::STATUS;
pub use submission::Submission;

/// Held by the controller that leads.
const LEADER_KEY: Key<RoleName> = Key::new("controller");

/// Runs the `controller` role: a standby, until it leads the run.
pub fn serve(context: RoleContext) -> LocalBoxFuture<'static, Result<()>> {
    Box::pin(lead_or_stand_by(context))
}

async fn lead_or_stand_by(context: RoleContext) -> Result<()> {
    let early_copy = Arc::new(EarlyCopy::new(&context));
    let start_world = |context: &RoleContext, policy| RealWorld::start(context, policy, early_copy.clone());
    tokio::select! {
        biased;
        ended = serve_in(context.clone(), start_world) => ended,
        Err(error) = clock_sync::hand_over_time(&context) => Err(error),
        never = segments::keep_copies(&context) => match never {},
        never = live_check::copy_checkpoints(&context) => match never {},
        never = Box::pin(early_copy.keep_up(stored_state::announce_saving)) => match never {},
    }
}

/// As [`serve`]. `start_world` is called once this controller leads, and again for each later segment.
async fn serve_in<W: World + 'static>(
    context: RoleContext,
    start_world: impl Fn(&RoleContext, recorder::Policy) -> Result<W>,
) -> Result<()> {
    let leader_key = LEADER_KEY;
    let store = tokio::select! {
        biased;
        store = context.lead(&leader_key) => store?,
        Err(error) = standby::watch_leader(&context) => return Err(error),
    };
    loop {
        replacement::complete(&context, &store).await?;
        let run_spec = RunSpec::load(&store).await?.context("the run has no spec")?;
        let world = Box::new(start_world(&context, run_spec.policy())?);
        // A leader's futures are too large to be moved about on a thread's stack.
        Box::pin(lead(Run::take_over(context.clone(), store.clone(), run_spec, world).await?)).await?;
    }
}

/// Returns once the segment has ended, if another is to follow.
async fn lead(run: Run) -> Result<()> {
    info!("leading from the phase \"{}\"", run.phase());
    tokio::select! {
        biased;
        Err(error) = Supervisor::supervise(&run) => Err(error),
        Err(error) = run.evict_silent_roles() => Err(error),
        Err(error) = run.world.maintain_record() => Err(error),
        Err(error) = run.publish_statuses() => Err(error),
        never = Box::pin(run.announce_failures()) => match never {},
        never = Box::pin(run.mark_prefixes()) => match never {},
        Err(error) = run.date_logs() => Err(error),
        Err(error) = run.watch_health() => Err(error),
        never = Box::pin(run.watch_starvation()) => match never {},
        never = run.watch_availability() => match never {},
        Err(error) = run.watch_disk_room() => Err(error),
        ended = Box::pin(run.run_phases()) => ended,
    }
}
