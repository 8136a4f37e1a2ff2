//! The nemesis's own loop: take over from any predecessor, run the schedule, and heal everything.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use history::Time;
use plan::Plan;
use sandbox::Evidence;
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::cast::damaged_by;
use crate::cluster::Cluster;
use crate::journal::{Ending, Episode, Injection, Journal, Nodes};
use crate::mechanism::Mechanism;
use crate::network::Network;
use crate::rpc::{Begin, Progress};
use crate::schedule::{Schedule, Turn};
use crate::step::RunningStep;
use crate::watchdog::Watchdog;

pub struct Nemesis {
    store: fleet::Store,
    /// What predecessors wrote.
    inherited: Vec<Episode>,
    load: SetOnce<Begin>,
    done: SetOnce<()>,
    finished: SetOnce<Evidence>,
    pub(crate) plan: Plan,
    pub(crate) cluster: Arc<dyn Cluster>,
    pub(crate) network: Network,
    pub(crate) watchdog: Watchdog,
    pub(crate) running: watch::Sender<Option<Episode>>,
    pub(crate) finishing: CancellationToken,
}

impl Nemesis {
    /// `store` must be fenced, so that this is the journal's only writer.
    pub async fn new(plan: Plan, cluster: Arc<dyn Cluster>, store: fleet::Store) -> Result<Nemesis> {
        let Journal { episodes, incidents } = Journal::read(&store).await?;
        Ok(Nemesis {
            watchdog: Watchdog::new(cluster.clone(), store.clone(), plan.store.nodes, incidents.len()),
            plan,
            store,
            inherited: episodes,
            load: SetOnce::new(),
            done: SetOnce::new(),
            finished: SetOnce::new(),
            cluster,
            network: Network::default(),
            running: watch::Sender::new(None),
            finishing: CancellationToken::new(),
        })
    }

    /// Answers [`Begin`].
    pub fn begin(&self, load: Begin) -> Progress {
        self.load.set(load).ok();
        let running = self.running.borrow();
        let faults = running.iter().flat_map(|episode| &episode.faults);
        let in_force = faults.filter(|fault| fault.window.is_some() && fault.healed.is_none());
        Progress { in_force: in_force.map(Injection::to_string).collect(), done: self.done.initialized() }
    }

    /// Answers [`Finish`](crate::Finish).
    pub async fn finish(&self) -> Evidence {
        self.finishing.cancel();
        self.finished.wait().await.clone()
    }

    /// Returns only if the journal can't be written, for then no fault may be injected.
    pub async fn run(&self) -> Result<()> {
        let past = self.take_over().await?;
        // Until then, the controller may still be starting the nodes.
        let load = self.finishing.run_until_cancelled(self.load.wait()).await;
        let work = async {
            if let Some(load) = load {
                self.follow_schedule(*load, past).await?;
            }
            self.done.set(()).ok();
            self.finishing.cancelled().await;
            self.finished.set(self.restore().await).ok();
            // The final reads need every node too.
            std::future::pending().await
        };
        tokio::select! {
            failed = work => failed,
            never = self.watchdog.patrol() => never,
        }
    }

    /// Heals what a predecessor may have left in force. How much of its episode happened is not
    /// known, so none of it counts, and its turn is taken again.
    async fn take_over(&self) -> Result<Past> {
        let mut past = Past::default();
        for episode in &self.inherited {
            let mut episode = episode.clone();
            if episode.ending.is_none() {
                tracing::warn!("taking over in the middle of \"{}\"", episode.name);
                self.undo(&episode).await;
                let restored = self.restore().await;
                episode.ending = Some(match restored.confirmed {
                    true => Ending::Abandoned(self.cluster.now().latest),
                    false => Ending::Stuck(restored.detail),
                });
                episode.write(&self.store, past.episodes).await?;
            }
            past.add(&self.plan, &episode);
        }
        Ok(past)
    }

    async fn follow_schedule(&self, load: Begin, mut past: Past) -> Result<()> {
        let (end, quiet) = (self.instant(load.end), self.plan.faults.quiet);
        // The shortest of them is the best guess at how long the store takes to come back.
        let mut recovery: Option<Duration> = None;
        for (number, turn) in Schedule::new(&self.plan).enumerate().skip(past.turns) {
            let earliest = self.instant(load.start) + turn.script.start.unwrap_or_default();
            let begins = earliest.max(Instant::now() + turn.quiet);
            let healed = begins + turn.script.length();
            let fits = healed + recovery.unwrap_or_default() + quiet.least <= end;
            if past.stuck || !(fits || turn.owed) || !self.rest_until(begins).await {
                break;
            }
            let episode = self.perform(number, &turn, &past).await?;
            past.add(&self.plan, &episode);
            recovery = Some(healed.elapsed().min(recovery.unwrap_or(Duration::MAX)));
        }
        self.rest_until(Instant::now() + quiet.least).await;
        Ok(())
    }

    async fn perform(&self, number: usize, turn: &Turn, past: &Past) -> Result<Episode> {
        let leaders = if turn.needs_leader() { self.leaders().await } else { Vec::new() };
        let cast = turn.cast(&self.plan, &leaders, &past.damaged);
        let mut episode = Episode {
            turn: number,
            name: turn.script.name.clone(),
            began: self.cluster.now().earliest,
            faults: cast.faults.into_iter().map(Injection::intended).collect(),
            ending: cast.objection.map(Ending::Skipped),
        };
        episode.write(&self.store, past.episodes).await?;
        if episode.ending.is_none() {
            episode = self.play(turn, episode, past.episodes).await?;
            episode.ending = Some(self.recover_from(&episode).await);
            episode.write(&self.store, past.episodes).await?;
        }
        for injection in &episode.faults {
            tracing::info!(confirmed = injection.is_confirmed(), "{injection}");
        }
        Ok(episode)
    }

    /// Runs the steps, while the journal follows behind as fast as it can.
    async fn play(&self, turn: &Turn, episode: Episode, number: usize) -> Result<Episode> {
        let (all, began) = (self.all(), Instant::now());
        let steps =
            turn.script.steps.iter().zip(&episode.faults).enumerate().map(|(index, (step, injection))| {
                let mechanism = Mechanism::of(&injection.fault, &all, turn.seed);
                RunningStep { nemesis: self, index, mechanism }.run(began + step.at, began + step.until)
            });
        let steps = join_all(steps);
        self.running.send_replace(Some(episode));
        let mut updates = self.running.subscribe();
        let journalling = async {
            while updates.changed().await.is_ok() {
                let Some(episode) = updates.borrow_and_update().clone() else { break };
                episode.write(&self.store, number).await?;
            }
            anyhow::Ok(())
        };
        let playing = async {
            steps.await;
            self.running.send_replace(None).context("the episode has vanished")
        };
        let (played, journalled) = tokio::join!(playing, journalling);
        journalled.and(played)
    }

    /// False if the run is finishing instead.
    pub(crate) async fn rest_until(&self, instant: Instant) -> bool {
        self.finishing.run_until_cancelled(sleep_until(instant)).await.is_some()
    }

    fn instant(&self, time: Time) -> Instant {
        let ahead = time.0.saturating_sub(self.cluster.now().latest.0);
        let (now, gap) = (Instant::now(), Duration::from_nanos(ahead.unsigned_abs()));
        if ahead >= 0 { now + gap } else { now.checked_sub(gap).unwrap_or(now) }
    }

    pub(crate) fn all(&self) -> Nodes {
        self.plan.store.node_ids().collect()
    }
}

/// What the episodes so far mean for the next.
#[derive(Default)]
struct Past {
    episodes: usize,
    turns: usize,
    damaged: Nodes,
    /// More faults would tell nothing about a store that did not come back from the last.
    stuck: bool,
}

impl Past {
    fn add(&mut self, plan: &Plan, episode: &Episode) {
        self.episodes += 1;
        self.turns = episode.turn + usize::from(!matches!(episode.ending, Some(Ending::Abandoned(_))));
        self.stuck |= matches!(episode.ending, Some(Ending::Stuck(_)));
        if !plan.store.tolerates.repairs && !matches!(episode.ending, Some(Ending::Skipped(_))) {
            self.damaged.extend(damaged_by(episode.faults.iter().map(|injection| &injection.fault)));
        }
    }
}
