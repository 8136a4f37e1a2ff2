//! The episodes whose steps are running, and each step's view of its own.
//!
//! Steps are numbered across the whole run. So the network's rules, the holds on nodes and the limits on overlapping
//! faults treat two episodes' steps exactly as they treat two steps of one script.

use std::sync::{Arc, Weak};

use history::{Interval, NodeId};
use parking_lot::Mutex;
use results::journal::{Episode, Injection};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::cluster::Cluster;
use crate::executor::Executor;
use crate::supervise::holds::Holds;

#[derive(Default)]
pub(crate) struct RunningEpisodes(Mutex<Registry>);

#[derive(Default)]
struct Registry {
    episodes: Vec<Weak<RunningEpisode>>,
    /// The steps of every episode so far.
    steps: usize,
}

#[derive(Default)]
pub(crate) struct RunningEpisode {
    /// Its steps write their evidence here, and watch each other's.
    pub episode: watch::Sender<Episode>,
    /// The [`StepContext::index`] of its first step.
    pub first_step: usize,
    /// Once this is cancelled, each step is healed without waiting for its end.
    pub cut_short: CancellationToken,
}

impl RunningEpisodes {
    /// The `episode` is listed until the result is dropped.
    pub fn add(&self, episode: Episode, cut_short: CancellationToken) -> Arc<RunningEpisode> {
        let mut registry = self.0.lock();
        let first_step = registry.steps;
        registry.steps += episode.faults.len();
        let running =
            Arc::new(RunningEpisode { episode: watch::Sender::new(episode), first_step, cut_short });
        registry.episodes.retain(|earlier| earlier.strong_count() > 0);
        registry.episodes.push(Arc::downgrade(&running));
        running
    }

    pub fn count(&self) -> usize {
        self.all().len()
    }

    pub fn cut_short(&self, is_wanted: impl Fn(&Episode) -> bool) {
        self.all().iter().filter(|it| is_wanted(&it.episode.borrow())).for_each(|it| it.cut_short.cancel());
    }

    fn all(&self) -> Vec<Arc<RunningEpisode>> {
        self.0.lock().episodes.iter().filter_map(Weak::upgrade).collect()
    }

    /// Describes each fault that has taken effect and has not been healed.
    pub fn faults_in_force(&self) -> Vec<String> {
        let mut faults = Vec::new();
        for running in self.all() {
            let is_in_force = |fault: &&Injection| fault.window.is_some() && fault.healed.is_none();
            faults
                .extend(running.episode.borrow().faults.iter().filter(is_in_force).map(Injection::to_string));
        }
        faults
    }
}

/// What a fault's mechanism may use.
pub(crate) struct StepContext<'a> {
    pub executor: &'a Executor,
    pub running: &'a RunningEpisode,
    /// The index of the step among those of all episodes.
    pub index: usize,
}

impl StepContext<'_> {
    pub fn cluster(&self) -> &dyn Cluster {
        &*self.executor.cluster
    }

    pub fn holds(&self) -> &Holds {
        &self.executor.watchdog.holds
    }

    /// Whether another step holds the node, or has taken it out of the cluster.
    pub fn is_taken_by_another(&self, node: NodeId) -> bool {
        self.holds().is_held_by_another(self.index, node) || !self.executor.desired.should_run(node)
    }

    /// The index of the step in its script, and so of its fault in the episode.
    pub fn place(&self) -> usize {
        self.index - self.running.first_step
    }

    /// Notes that the fault is in force from now, unless that has been noted.
    pub fn open_window(&self) {
        if self.read(|injection| injection.window.is_none()) {
            let now = self.cluster().now().latest;
            self.note(|injection| injection.window = Some(Interval { from: now, until: now }));
        }
    }

    pub fn close_window(&self) {
        let until = self.cluster().now().earliest;
        self.note(|injection| injection.window = injection.window.map(|window| Interval { until, ..window }));
    }

    pub fn read<T>(&self, read: impl FnOnce(&Injection) -> T) -> T {
        read(&self.running.episode.borrow().faults[self.place()])
    }

    /// The journal is rewritten only if something has changed.
    pub fn note(&self, change: impl FnOnce(&mut Injection)) {
        self.running.episode.send_if_modified(|episode| {
            let injection = &mut episode.faults[self.place()];
            let before = injection.clone();
            change(injection);
            *injection != before
        });
    }
}
