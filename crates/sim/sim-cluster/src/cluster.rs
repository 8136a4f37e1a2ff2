//! The handle that a run's tasks share.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use sim_supervisor::{Config, Counters, Failure, Launcher, Simulation, Simulator, TraceRecord};
use tokio::time::Instant;

use crate::pump::pump;
use crate::world::World;

pub struct ClusterSpec {
    pub config: Config,
    /// Files or directories that guests see under [`FILES`](fault_protocol::FILES), by their relative paths there. Each is
    /// named as the simulator sees it, by an absolute path with no link. A simulator in a sandbox has its own `/files`.
    pub shipped: BTreeMap<String, PathBuf>,
    /// Holds each node's output, as `n1.log`, `n2.log` and so on.
    pub logs: PathBuf,
}

/// Dropping the last handle, guests' included, kills the simulator.
#[derive(Clone)]
pub struct Cluster {
    pub(crate) world: Arc<Mutex<World>>,
    /// Tokio's time at the start of the simulation.
    origin: Instant,
}

impl Cluster {
    /// Call it on a paused runtime whose clock has only ever advanced by itself.
    pub fn start(launcher: Launcher, spec: ClusterSpec) -> Result<Cluster> {
        Cluster::on(Simulator::start(launcher)?, spec)
    }

    /// As [`start`](Self::start), on a `simulator` that was started beforehand.
    pub fn on(simulator: Simulator, spec: ClusterSpec) -> Result<Cluster> {
        let origin = Instant::now();
        let world = World::new(Simulation::on(simulator, &spec.config)?, spec, origin)?;
        let (wake_pump, world) = (world.wake_pump.clone(), Arc::new(Mutex::new(world)));
        tokio::spawn(pump(Arc::downgrade(&world), wake_pump, origin));
        Ok(Cluster { world, origin })
    }

    /// The virtual time since the start.
    pub fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    /// A hash of every call, trap, input and written byte so far.
    pub fn trace(&self) -> u64 {
        self.world.lock().simulation.trace()
    }

    pub fn counters(&self) -> Counters {
        self.world.lock().simulation.counters()
    }

    /// The calls since this was last asked, if [`Config::lists_calls`].
    pub fn take_calls(&self) -> Vec<TraceRecord> {
        self.world.lock().simulation.take_calls()
    }

    /// Whether a guest has generated code on a processor that can't trap `cpuid` there.
    pub fn may_not_replay(&self) -> bool {
        self.world.lock().may_not_replay
    }

    /// Why the simulation could not go on, and when that was.
    pub fn failure(&self) -> Option<(Duration, Failure)> {
        self.world.lock().failure.clone()
    }

    pub async fn failed(&self) -> (Duration, Failure) {
        self.until(|world| world.failure.clone()).await
    }

    /// Ends every process in order, so that this process's children's CPU time includes the guests'.
    pub fn finish(&self) -> Result<(), Failure> {
        self.with(World::finish)
    }

    /// For a command that the cluster has no method for. The simulation must not be run.
    pub fn with_simulation<T>(&self, command: impl FnOnce(&mut Simulation) -> T) -> T {
        self.with(|world| command(&mut world.simulation))
    }

    /// Acts on the simulation at the present time.
    pub(crate) fn with<T>(&self, act: impl FnOnce(&mut World) -> T) -> T {
        let mut world = self.world.lock();
        world.catch_up(self.now());
        let outcome = act(&mut world);
        world.settle();
        outcome
    }

    /// Asks again whenever a guest exits, a trigger fires or the simulation ends.
    pub(crate) async fn until<T>(&self, ask: impl Fn(&World) -> Option<T>) -> T {
        let changed = self.world.lock().changed.clone();
        loop {
            let change = changed.notified();
            if let Some(answer) = ask(&self.world.lock()) {
                return answer;
            }
            change.await;
        }
    }
}

impl clock::TimeSource for Cluster {
    fn nanos(&self) -> i64 {
        self.now().as_nanos() as i64
    }
}
