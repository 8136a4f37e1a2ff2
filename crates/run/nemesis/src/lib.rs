//! The nemesis: it draws faults from the seed, injects them, and gathers the evidence that they took effect.
//!
//! A [`Scheduler`] proposes scripts. The [`Nemesis`] runs them against a [`Cluster`], one at a time on each shard, and
//! waits for the store to serve again. Each run of a script is an episode in the [journal](read_journal), from which
//! the verdict learns whether the run tested what its plan asked for.
//!
//! Each module imports only from those after it in this list: `nemesis`, `batch`, `schedule_state`, `experiment`, `episode`, `deadlines`,
//! `schedule`, `faults`, `executor`, `windows`, `wait_pace`, `observe`, `requests`, `supervise`, `journal`, `cluster`.

mod batch;
mod bursts;
mod cluster;
mod deadlines;
mod executor;
mod experiment;
mod fault_budget;
mod faults;
mod idleness;
mod journal;
mod nemesis;
mod peer_names;
mod requests;
mod retries;
mod schedule;
mod schedule_state;
mod stalls;
mod starved_attempts;
mod suspension;
mod wait_pace;
mod windows;

/// One run of a script, from binding its roles to nodes until the store serves again.
mod episode {
    pub mod action_trials;
    pub mod binding;
    mod checks;
    mod final_reads;
    mod harm;
    mod held_checks;
    pub mod incidents;
    pub mod load_end;
    pub mod node_event;
    mod readiness;
    mod recovery;
    mod recovery_window;
    mod relays;
    mod script;
    mod slew;
    mod step;
    mod timed_heals;
    mod tolerance;
    mod unplanned_kills;
}

/// What the nemesis learns of the store and the load.
mod observe {
    pub mod leaders;
    pub mod traffic;
}

/// Keeps the nodes running between faults, and journals their crashes and the outages of their machines.
mod supervise {
    pub mod desired;
    pub mod evidence;
    pub mod failed_checks;
    pub mod failures;
    pub mod holds;
    pub mod machine_monitor;
    pub mod open_checks;
    pub mod watchdog;
}

use std::sync::Arc;

use coordination::{Key, RoleContext, RoleName};
use futures::future::BoxFuture;
use recorder::RecordedLog;
use rpc::Router;

pub use cluster::Cluster;
pub use cluster::world::{StartNodes, World};
pub use deadlines::{finish_timeout, outage_timeout, schedule_timeout};
pub use executor::stop_timeout;
pub use experiment::{Alteration, Experiment, Turns};
pub use journal::{HARM, SURVIVORS_HEALED, read_journal, read_journal_from, read_journal_without_episodes};
pub use nemesis::Nemesis;
pub use requests::FailureSummary;
pub use requests::{
    AwaitOutage, AwaitsReport, Begin, CollectExits, CollectedExits, DriverReport, ExamineCluster, Examined,
    Finish, FlushEvents, FoundCluster, Founding, Hold, PollExits, Progress, Settings, SightNodes, Starved,
};
pub use schedule::{Learned, Schedule, Scheduler, Situation, Turn, scheduler};

/// Held by the one nemesis that may write the journal.
pub const LEADER_KEY: Key<RoleName> = Key::new("faults/nemesis");

/// Runs the `nemesis` role.
pub async fn serve(context: RoleContext) -> anyhow::Result<()> {
    serve_on(context, Arc::new(sandbox::Launcher::inherited()?), Arc::default()).await
}

/// As [`serve`], with clients and commands that run where the `launcher` puts them.
pub fn serve_on(
    context: RoleContext,
    launcher: Arc<dyn adapters::Launcher>,
    experiment: Arc<Experiment>,
) -> BoxFuture<'static, anyhow::Result<()>> {
    Box::pin(async move {
        let log = Arc::new(RecordedLog::open(&context, context.settings::<Settings>()?.policy));
        let start_world = |context: &_, plan: &_| {
            cluster::world::RealWorld::start(context, plan, launcher.clone(), log.clone())
        };
        tokio::select! {
            biased;
            ended = serve_in(&context, experiment, start_world, async |router| context.listener.serve(router).await) => ended,
            error = log.broken() => Err(error),
        }
    })
}

/// As [`serve`]. `start_world` is called once this nemesis leads, and `listen` answers the controller's calls.
pub async fn serve_in<W: World + 'static>(
    context: &RoleContext,
    experiment: Arc<Experiment>,
    start_world: impl FnOnce(&RoleContext, &plan::Plan) -> anyhow::Result<W>,
    listen: impl AsyncFnOnce(Router<Nemesis>),
) -> anyhow::Result<()> {
    let settings: Settings = context.settings()?;
    let journal = context.lead(&LEADER_KEY).await?;
    let world = Arc::new(start_world(context, &settings.plan)?);
    let agents =
        Arc::new(cluster::agents::Agents::take_over(context, &journal, &settings.plan, world.clone()).await?);
    let nemesis = Nemesis::new(settings.plan, agents.clone(), journal, world.log()).await?;
    let nemesis = Arc::new(nemesis.making(experiment));
    let agents = agents.clone();
    let log = world.log();
    let router = Router::new(nemesis.clone())
        .on(move |_, _: FlushEvents| {
            let log = log.clone();
            async move { Ok(log.flush().await?) }
        })
        .on(move |_, _: FoundCluster| {
            let agents = agents.clone();
            async move { Ok(agents.found().await) }
        })
        .on(|nemesis, load: Begin| async move { Ok(nemesis.begin(load)) })
        .on(|nemesis, report: DriverReport| async move { Ok(nemesis.note_report(report)) })
        .on(|nemesis, AwaitsReport { within }| async move { Ok(nemesis.awaits_report(within).await) })
        .on(|nemesis, Starved(news)| async move { Ok(nemesis.hear_of_starvation(news)) })
        .on(|nemesis, Hold { is_held }| async move { Ok(nemesis.hold(is_held)) })
        .on(|nemesis, AwaitOutage { since, lost }| async move { Ok(nemesis.await_outage(since, lost).await) })
        .on(|nemesis, SightNodes { after }| async move { nemesis.sight_nodes(after).await })
        .on(|nemesis, _: PollExits| async move { Ok(nemesis.poll_exits().await) })
        .on(|nemesis, CollectExits { within }| async move { Ok(nemesis.collect_exits(within).await) })
        .on(|nemesis, ExamineCluster { since }| async move { nemesis.examine_cluster(since).await })
        .on(|nemesis, _: Finish| async move { Ok(nemesis.finish().await) });
    tokio::select! {
        biased;
        failed = nemesis.run() => failed,
        _ = futures::future::join(world.track_leaders(), listen(router)) => unreachable!("neither returns"),
    }
}
