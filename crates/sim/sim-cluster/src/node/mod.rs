//! One simulated node, which does for its store what init does in a sandbox.
//!
//! The node is part of the supervisor, and acts on its machine through commands that take no virtual time. So a fault and its
//! probe are at one instant, and the store never runs between an event and the reaction to it.

mod archives;
mod clocks;
mod connections;
mod disk;
mod exits;
mod log_file;
mod operator;
mod stalls;
mod store;
mod throttle;

use std::cmp::Reverse;
use std::num::NonZeroU16;
use std::time::{Duration, Instant};

use anyhow::Result;
use fault_protocol::events::Hit;
use fault_protocol::{
    Action, Condition, Configuration, Evidence, Firing, Party, Reaction, State, Status, Traced,
    evidence_of_disk_fault, evidence_of_unnoticed_full_disk, node_address,
};
use history::NodeId;
use node_model::Observation;
use node_model::log::{Log, LogFile as _};
use node_model::resets::ResetSchedule;
use node_model::triggers::Triggers;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use results::health::{Cause, Problem};
use sim_supervisor::{Damage, DiskSpec, Event, NodeIndex, Simulation};

use self::clocks::Clocks;
use self::disk::Disk;
use self::exits::{ExitLog, exit_status};
use self::log_file::LogFile;
use self::operator::SideCommand;
use self::store::Store;
pub use self::store::UNPACKER;
use self::throttle::Throttle;
use crate::world::World;

/// The most processors that a guest can be told of.
const MAX_CORES: u16 = 64;
/// The kernel's streams of the seed have lower numbers.
const FIRST_STREAM: u64 = 1 << 32;

pub struct NodeSpec {
    pub id: NodeId,
    /// It must name no image.
    pub configuration: Configuration,
    pub disk: DiskSpec,
    /// The port on which the store serves clients. A crash of the process that listens there is noted even under a supervisor.
    pub port: Option<u16>,
    /// How many processors the store is told of. The default is 2.
    pub cores: Option<NonZeroU16>,
    pub log_bytes: Option<u64>,
}

pub struct Node {
    id: NodeId,
    pub index: NodeIndex,
    /// The instant that stands for virtual time 0.
    origin: Instant,
    random: ChaCha8Rng,
    store: Store,
    side_command: Option<SideCommand>,
    exits: ExitLog,
    log: Log<LogFile>,
    pub disk: Disk,
    clocks: Clocks,
    throttle: Throttle,
    resets: ResetSchedule,
    triggers: Triggers,
    /// How many triggers have fired.
    pub firings: u64,
    /// The first of each cause since they were last taken.
    problems: Vec<(Duration, Problem)>,
}

impl Node {
    pub fn new(spec: NodeSpec, world: &mut World) -> Result<Node> {
        let NodeSpec { id, configuration, disk, port, cores, log_bytes } = spec;
        let log =
            Log::new(LogFile::open(&world.logs.join(format!("{id}.log")))?, log_bytes.unwrap_or(u64::MAX));
        let mut machine = sim_supervisor::NodeSpec::new(&id.to_string(), node_address(id), Party::Node(id));
        (machine.disk, machine.port, machine.mounts) = (disk, port, world.mounts.clone());
        machine.cpus = cores.map_or(machine.cpus, |cores| cores.get().min(MAX_CORES) as u8);
        let (simulation, mut random) = (&mut world.simulation, ChaCha8Rng::seed_from_u64(world.seed));
        random.set_stream(FIRST_STREAM + u64::from(id.0));
        let index = world.vacant.remove(&id).map_or_else(|| simulation.add_node(machine), Ok)?;
        let mut node = Node {
            id,
            index,
            origin: world.origin,
            random,
            store: Store::default(),
            side_command: None,
            exits: ExitLog::new(world.origin + simulation.now()),
            log,
            disk: Disk::new(index),
            clocks: Clocks::default(),
            throttle: Throttle::default(),
            resets: ResetSchedule::default(),
            triggers: Triggers::default(),
            firings: 0,
            problems: Vec::new(),
        };
        node.configure(configuration)?;
        node.disk.render(simulation).map(|()| node)
    }

    fn now(&self, simulation: &Simulation) -> Instant {
        self.origin + simulation.now()
    }

    fn note(&mut self, line: impl std::fmt::Display) {
        self.log.file.note(line);
    }

    /// Does work whose failure has no caller to go to. Unless the whole simulation has failed, that is the node's problem.
    pub fn attend(
        &mut self,
        simulation: &mut Simulation,
        work: impl FnOnce(&mut Node, &mut Simulation) -> Result<()>,
    ) {
        if let Err(error) = work(self, simulation)
            && simulation.failure().is_none()
        {
            self.note_problem(simulation.now(), Cause::NodeLost, format!("{error:#}"));
        }
        if let Some(error) = self.log.file.take_new_error() {
            self.note_problem(simulation.now(), Cause::Log, error);
        }
    }

    fn note_problem(&mut self, time: Duration, cause: Cause, detail: impl Into<String>) {
        if self.problems.iter().all(|(_, problem)| problem.cause != cause) {
            self.problems.push((time, Problem::new(cause, detail).of_node(self.id)));
        }
    }

    pub fn take_problems(&mut self) -> Vec<(Duration, Problem)> {
        std::mem::take(&mut self.problems)
    }

    pub fn is_concerned_by(&self, event: &Event) -> bool {
        match *event {
            Event::Output { guest, .. }
            | Event::Exited { guest, .. }
            | Event::ChildExited { guest, .. }
            | Event::NewServer { guest, .. } => {
                self.store.guest() == Some(guest)
                    || self.side_command.as_ref().is_some_and(|it| it.guest == guest)
            }
            Event::TriggerFired { node, .. } | Event::IoError { node } | Event::DiskTooSmall { node } => {
                node == self.index
            }
            Event::MayNotReplay { .. } => false,
        }
    }

    pub fn handle(&mut self, simulation: &mut Simulation, time: Duration, event: Event) -> Result<()> {
        let store = self.store.guest();
        match event {
            Event::Output { guest, bytes, .. } if Some(guest) == store => {
                self.log.write(&bytes);
                self.triggers.observe_lines(self.log.take_lines(), self.origin + time);
            }
            Event::Exited { guest, exit } if Some(guest) == store => {
                self.note_first_exit(simulation, exit_status(exit))?
            }
            Event::ChildExited { guest, exit, is_server } if Some(guest) == store => match is_server {
                true => self.note_servers_exit(simulation, exit_status(exit))?,
                false => self.note_helpers_exit(simulation, exit_status(exit))?,
            },
            Event::NewServer { guest, started_at } if Some(guest) == store => {
                self.exits.note_new_server(self.origin + started_at.min(time));
            }
            Event::Output { stream, bytes, .. } => self.note_commands_output(stream, bytes),
            Event::Exited { exit, .. } => self.note_commands_exit(simulation, exit_status(exit))?,
            Event::TriggerFired { hit, loss, .. } => self.react(simulation, hit, loss),
            Event::DiskTooSmall { .. } => {
                self.note_problem(time, Cause::NodeDiskFull, "a request of the store's did not fit");
            }
            Event::ChildExited { .. }
            | Event::NewServer { .. }
            | Event::IoError { .. }
            | Event::MayNotReplay { .. } => {}
        }
        self.react_to_own_hits(simulation);
        Ok(())
    }

    /// When [`Self::run_due_tasks`] is next due.
    pub fn next_alarm(&self) -> Option<Instant> {
        let throttle = self.throttle.next_switch().filter(|_| self.store.is_running());
        let alarms = [
            self.clocks.next_jump,
            self.resets.next_reset(),
            self.triggers.hold.limit(),
            self.store.next_check(),
        ];
        alarms.into_iter().chain([throttle, self.exits.next_report()]).flatten().min()
    }

    /// Each task moves its alarm before it does anything that can fail.
    pub fn run_due_tasks(&mut self, simulation: &mut Simulation) -> Result<()> {
        let now = self.now(simulation);
        let is_due = |alarm: Option<Instant>| alarm.is_some_and(|at| at <= now);
        if is_due(self.clocks.next_jump) {
            self.clocks.strobe(simulation, self.index, now)?;
        }
        if let Some(resets) = self.resets.take_due(now) {
            self.reset_connections(simulation, resets, now)?;
        }
        if is_due(self.triggers.hold.limit()) {
            self.end_hold(simulation)?;
        }
        if is_due(self.store.next_check()) {
            self.stop_orphans(simulation)?;
        }
        if is_due(self.throttle.next_switch()) && self.store.is_running() {
            self.throttle.switch(simulation, self.index, now, &mut self.random)?;
        }
        if is_due(self.exits.next_report()) {
            self.report_helpers_exits(now);
        }
        Ok(())
    }

    /// A held store counts as running, since it goes on by itself.
    pub fn status(&self, simulation: &Simulation) -> Status {
        let (state, now) = (self.store.state(), self.now(simulation));
        Status {
            state: if self.triggers.hold.is_in_force() && state == State::Paused {
                State::Running
            } else {
                state
            },
            unplanned_exits: self.exits.noted.count(now),
            own_restarts: self.exits.own_restarts,
            log_error: self.log.file.error.clone(),
            recent_exits: self.exits.noted.recent(now),
            has_pending_exit: self.exits.noted.is_pending(now) || self.exits.next_report().is_some(),
            is_terminating: self.store.is_terminating(),
            stop_delay: self.store.stop_delay(),
            deviations: self.exits.deviations(now),
            store_cpu: Duration::ZERO,
            init_cpu: Duration::ZERO,
        }
    }

    pub fn take_trace(&mut self, simulation: &mut Simulation) -> Result<Vec<Traced>> {
        let mut trace = simulation.take_file_events(self.index)?;
        trace.iter_mut().for_each(|entry| entry.age = entry.age.min(simulation.now()));
        trace.extend(self.triggers.take_trace(self.now(simulation)));
        trace.sort_by_key(|entry| Reverse(entry.age));
        Ok(trace)
    }

    pub fn firing(&self, id: u64) -> Option<&Firing> {
        self.triggers.firing(id)
    }

    pub fn obey(&mut self, simulation: &mut Simulation, action: Action) -> Result<Evidence> {
        let evidence = self.act(simulation, action);
        self.react_to_own_hits(simulation);
        evidence
    }

    fn act(&mut self, simulation: &mut Simulation, action: Action) -> Result<Evidence> {
        if self.triggers.hold.must_end_before(&action) {
            self.end_hold(simulation)?;
        }
        let (index, now) = (self.index, self.now(simulation));
        match action {
            Action::Start => self.start(simulation),
            Action::Kill => self.kill(simulation),
            Action::Terminate => self.terminate(simulation),
            Action::Configure(configuration) => self
                .configure(configuration)
                .map(|()| Evidence::confirmed("the node is configured for its next start")),
            Action::Pause => self.pause(simulation),
            Action::Resume => self.resume(simulation),
            Action::PowerLoss { seed } => {
                let loss = simulation.lose_power(index, seed)?;
                self.note_power_loss(simulation, loss)
            }
            Action::Wipe => self.wipe(simulation),
            Action::FlipBits { bits, files, seed } => {
                let files = self.disk.written(simulation, &files)?;
                self.damage(simulation, Damage::FlipBits { bits, files }, seed)
            }
            Action::Truncate { bytes, files, seed } => {
                let files = self.disk.written(simulation, &files)?;
                self.damage(simulation, Damage::Truncate { bytes, files }, seed)
            }
            Action::LoseWrite { is_misdirected, seed } => {
                self.damage(simulation, Damage::LoseWrite { is_misdirected }, seed)
            }
            Action::SetCpuShare { percent } => {
                self.throttle.set(simulation, index, percent, self.store.is_running(), now)
            }
            Action::StallThreads { longest } => stalls::set(simulation, index, longest),
            // Each of these two is answered by the probe that follows it.
            Action::SetClock(setting) => {
                self.clocks.set(simulation, index, setting, now).map(|()| unprobed())
            }
            Action::SetClockRate { percent } => {
                self.clocks.set_rate(simulation, index, percent).map(|()| unprobed())
            }
            Action::ResetConnections(resets) => self.start_resets(simulation, resets, now),
            Action::StopResets => Ok(self.resets.stop()),
            Action::Flush => {
                Ok(simulation.flush(index).map(|()| Evidence::confirmed("the disk is flushed"))?)
            }
            Action::Arm { id, trigger } => {
                self.triggers.note_armed(id);
                self.triggers.watch.arm(id, trigger.clone());
                simulation.arm(index, id, trigger)?;
                Ok(simulation.watch_log(index, true).map(|()| Evidence::confirmed("the trigger is armed"))?)
            }
            Action::Disarm { id } => self.disarm(simulation, Some(id)),
            Action::DisarmAll => self.disarm(simulation, None),
            Action::InjectDiskFault(fault) => self.disk.inject(simulation, fault),
            Action::HealDiskFault(kind) => self.disk.heal(simulation, kind),
            Action::Command(command) => self.command(simulation, command),
        }
    }

    pub fn probe(&mut self, simulation: &mut Simulation, condition: Condition) -> Result<Observation> {
        if !matches!(
            condition,
            Condition::DiskFaultMet(_)
                | Condition::ConnectionsReset
                | Condition::Hold { .. }
                | Condition::ThreadStalled
        ) {
            self.end_hold(simulation)?;
        }
        let (index, state) = (self.index, self.store.state());
        Ok(match condition {
            Condition::Running => self.probe_running(simulation)?.into(),
            Condition::Dead => self.probe_dead(simulation)?.into(),
            Condition::Paused => self.probe_paused(simulation)?.into(),
            Condition::CpuStarved => self.throttle.probe(&state),
            Condition::ThreadStalled => stalls::probe(simulation, index)?.into(),
            Condition::Clock(setting) => self.clocks.probe(simulation, index, setting, state)?,
            Condition::ClockRate { percent } => self.clocks.probe_rate(simulation, index, percent, state)?,
            Condition::ConnectionsReset => self.resets.probe().into(),
            Condition::DiskFaultMet(kind) => {
                evidence_of_disk_fault(kind, simulation.disk_fault_met(index, kind)?).into()
            }
            Condition::FullDiskUnnoticed => {
                evidence_of_unnoticed_full_disk(simulation.inspect(index)?.is_full_disk_unnoticed).into()
            }
            Condition::Hold { id, state } => connections::probe_hold(simulation, index, id, state)?,
        })
    }

    fn damage(&mut self, simulation: &mut Simulation, damage: Damage, seed: u64) -> Result<Evidence> {
        let dead = self.probe_dead(simulation)?;
        Ok(if dead.confirmed { simulation.damage(self.index, damage, seed)? } else { dead })
    }

    fn react_to_own_hits(&mut self, simulation: &mut Simulation) {
        self.triggers.take_hits().into_iter().for_each(|hit| self.react(simulation, hit, None));
    }

    /// If the event was a file operation, the simulator has already killed or paused the store, or cut its power with this `loss`.
    fn react(&mut self, simulation: &mut Simulation, hit: Hit, loss: Option<Evidence>) {
        let outcome = match (hit.reaction, loss) {
            (Reaction::PowerLoss { .. }, Some(loss)) => self.note_power_loss(simulation, loss),
            (Reaction::PowerLoss { seed }, None) => self.act(simulation, Action::PowerLoss { seed }),
            (Reaction::Kill, _) => self.act(simulation, Action::Kill),
            (Reaction::Pause, _) => self.act(simulation, Action::Pause),
            (Reaction::Hold, _) => self.begin_hold(simulation, hit.id),
            (Reaction::Report, _) => Ok(Evidence::confirmed("seen")),
        };
        // The trigger is armed for both sources of events, and must fire only once.
        let outcome = self.disarm(simulation, Some(hit.id)).and(outcome);
        self.triggers
            .record(hit, outcome.unwrap_or_else(|error| Evidence::unconfirmed(format!("{error:#}"))));
        self.firings += 1;
    }

    fn disarm(&mut self, simulation: &mut Simulation, id: Option<u64>) -> Result<Evidence> {
        self.triggers.disarm(id);
        simulation.disarm(self.index, id)?;
        simulation.watch_log(self.index, self.triggers.watch.is_armed())?;
        Ok(Evidence::confirmed("the trigger is disarmed"))
    }

    fn begin_hold(&mut self, simulation: &mut Simulation, trigger: u64) -> Result<Evidence> {
        if self.store.is_running() || self.triggers.hold.is_in_force() {
            self.triggers.hold.add(trigger, self.now(simulation));
        }
        self.pause(simulation)
    }

    fn end_hold(&mut self, simulation: &mut Simulation) -> Result<()> {
        if self.triggers.hold.clear() { self.resume(simulation).map(drop) } else { Ok(()) }
    }
}

fn unprobed() -> Evidence {
    Evidence::unconfirmed("the store has yet to read its clock")
}
