//! The processes of a simulated run.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use clock::{Exchange, Local};
use coordination::{RoleKind, RoleName};
use futures::future::join_all;
use history::{Call, NodeId, Reply, Time, Value};
use record::{Answer, Finish, Start};
use tokio::time::sleep;

use super::disk::Memory;
use super::environment::{Process, Sent, Simulation};
use super::events;
use crate::server::{AUDIT_INTERVAL, Recorder, Storage};
use crate::writer::Opening;
use crate::{Stopped, StreamManager, WorkerHandle, Writer};

const DRIVERS: usize = 2;
pub const WORKERS: i64 = 3;
/// Small, so that every run has many files and checkpoints.
pub const CHUNK_BYTES: usize = 3000;

/// Replaces whoever has lost its lease, as the controller and the agents would.
pub async fn keep_replacing(simulation: Simulation, stopping: Arc<AtomicBool>) {
    let lacks =
        |kind, wanted| simulation.state().leases.values().filter(|role| role.kind == kind).count() < wanted;
    loop {
        while lacks(RoleKind::Recorder, simulation.policy.copies + 1) {
            launch_recorder(&simulation, Memory::default());
        }
        while lacks(RoleKind::Driver, DRIVERS) && !stopping.load(Ordering::Relaxed) {
            launch_driver(&simulation, stopping.clone());
        }
        if lacks(RoleKind::Controller, 1) {
            launch_controller(&simulation);
        }
        sleep(Duration::from_millis(250)).await;
    }
}

fn launch<F>(
    simulation: &Simulation,
    kind: RoleKind,
    name: RoleName,
    recorder: Option<(Recorder, Memory)>,
    incarnation: F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let task = tokio::spawn(incarnation).abort_handle();
    simulation.state().processes.insert(name, Process { kind, task, recorder });
}

pub fn launch_recorder(simulation: &Simulation, disk: Memory) {
    let (name, world) = simulation.register(RoleKind::Recorder);
    let storage = Arc::new(Storage::new(Box::new(disk.clone()), None));
    let recorder = Recorder { storage: storage.clone(), world, blocks: false };
    launch(simulation, RoleKind::Recorder, name, Some((recorder, disk)), async move {
        loop {
            sleep(AUDIT_INTERVAL).await;
            storage.periodic_audit();
        }
    });
}

fn launch_controller(simulation: &Simulation) {
    let (name, world) = simulation.register(RoleKind::Controller);
    let (clock, own) = (simulation.clone(), simulation.clone());
    let stream_manager =
        StreamManager::new_in(world.clone(), simulation.policy, move || std::future::ready(clock.now()));
    launch(simulation, RoleKind::Controller, name.clone(), None, async move {
        // A controller's events are few, so its stream is idle through most faults.
        tokio::select! {
            biased;
            Err(error) = stream_manager.tend() => panic!("the stream manager gave up: {error:#}"),
            () = events::write(&own, &name, world, 5) => {}
        }
    });
}

fn launch_driver(simulation: &Simulation, stopping: Arc<AtomicBool>) {
    let (name, world) = simulation.register(RoleKind::Driver);
    let first = simulation.state().launched as i64 * WORKERS;
    let (workers, salt) = (first..first + WORKERS, simulation.draw(1 << 32) as u32);
    let opening = Opening { driver: name.clone(), workers: workers.clone(), salt, chunk_bytes: CHUNK_BYTES };
    let driver = Driver { simulation: simulation.clone(), offset: simulation.draw(1 << 40) as i64, stopping };

    launch(simulation, RoleKind::Driver, name.clone(), None, async move {
        // It is refused if the record was sealed first.
        if let Ok(writer) =
            Writer::open_in(world.clone(), driver.simulation.policy, opening, || driver.now()).await
        {
            // The driver ends either way. The oracle checks whether it stopped in time.
            tokio::select! {
                biased;
                _ = driver.drive(&writer, workers) => {}
                () = events::write(&driver.simulation, &name, world, usize::MAX) => {}
            }
        }
        driver.simulation.state().leases.remove(&name);
    });
}

struct Driver {
    simulation: Simulation,
    offset: i64,
    stopping: Arc<AtomicBool>,
}

impl Driver {
    fn now(&self) -> Local {
        Local(self.simulation.now().0 + self.offset)
    }

    async fn drive(&self, writer: &Writer, workers: std::ops::Range<i64>) -> Result<(), Stopped> {
        let keep_time = async {
            loop {
                self.exchange(writer).await;
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            biased;
            _ = join_all(workers.map(|worker| self.work(writer.handle(worker)))) => {}
            () = keep_time => {}
        }
        writer.close(self.exchange(writer).await).await
    }

    async fn exchange(&self, writer: &Writer) -> Time {
        let sent = self.now();
        self.simulation.pause(2).await;
        let stamp = self.simulation.now();
        self.simulation.pause(2).await;
        writer.exchange(Exchange { sent, received: self.now(), stamp, leap_ns: 0 });
        stamp
    }

    async fn work(&self, mut handle: WorkerHandle) -> Result<(), Stopped> {
        let simulation = &self.simulation;
        while !self.stopping.load(Ordering::Relaxed) {
            let (call, reply) = match simulation.draw(2) {
                0 => (Call::Write(handle.next_id().value().into()), Reply::Done),
                _ => (Call::Read, Reply::Saw(Some(Value::Int(simulation.draw(1 << 50) as i64)))),
            };
            let start =
                Start { key: simulation.draw(1000), call, node: NodeId(0), is_final: false, at_home: false };
            let id = handle.start(&start).await?;

            let (sent, at) = (self.now(), simulation.now());
            let fact = Sent { start, at, reply: reply.clone(), answered: None, flushed: false };
            simulation.state().truth.insert(id, fact);
            simulation.pause(40).await;
            handle.finish(
                &Finish { sent, received: self.now(), answer: Answer::Ok(reply), revisions: None },
                &[],
            );
            simulation.state().truth.entry(id).and_modify(|fact| fact.answered = Some(simulation.now()));

            if simulation.draw(4) == 0 {
                handle.flush().await?;
                simulation.state().truth.entry(id).and_modify(|fact| fact.flushed = true);
            }
            simulation.pause(80).await;
        }
        Ok(())
    }
}
