//! The store of a node: prepared, started, paused, stopped, or exited by itself.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fault_protocol::{Configuration, Evidence, ExitStatus, FILES, State, UNPACK_DISK};
use node_model::orphans::{self, Orphans, StopRequest};
use node_model::preparation::Preparation;
use node_model::processes::{describe_names, evidence_of_kill};
use results::DeviationKind;
use sim_supervisor::{GuestId, GuestSpec, NodeIndex, ProcessEntry, Role, Simulation};

use super::Node;
use crate::world::guest_spec;

/// How often the processes that have outlived a stopping store's first are looked at.
const ORPHAN_INTERVAL: Duration = Duration::from_millis(5);

/// The shipped file that unpacks a saved disk, as a guest. It is the `faultline` program.
pub const UNPACKER: &str = ".faultline";

#[derive(Default)]
pub struct Store {
    init: Vec<String>,
    unpacks_a_disk: bool,
    command: Vec<String>,
    env: BTreeMap<String, String>,
    pub preparation: Preparation,
    run_state: RunState,
}

#[derive(Default)]
enum RunState {
    #[default]
    Stopped,
    Alive(Box<Incarnation>),
    Exited(String),
}

/// The store, or the command that takes its place, from one start until its stop.
struct Incarnation {
    guest: GuestId,
    /// How many calls the node had made when it was paused.
    paused_after: Option<u64>,
    stop_request: Option<StopRequest>,
    /// What is left once the first process has stopped at SIGTERM, and when that is next looked at.
    orphans: Option<(Orphans, Instant)>,
}

impl Store {
    pub fn state(&self) -> State {
        match &self.run_state {
            RunState::Stopped => State::Stopped,
            RunState::Alive(alive) if alive.paused_after.is_some() => State::Paused,
            RunState::Alive(_) => State::Running,
            RunState::Exited(how) => State::Exited(how.clone()),
        }
    }

    fn alive(&self) -> Option<&Incarnation> {
        if let RunState::Alive(alive) = &self.run_state { Some(alive) } else { None }
    }

    fn alive_mut(&mut self) -> Option<&mut Incarnation> {
        if let RunState::Alive(alive) = &mut self.run_state { Some(alive) } else { None }
    }

    pub fn guest(&self) -> Option<GuestId> {
        self.alive().map(|alive| alive.guest)
    }

    pub fn is_running(&self) -> bool {
        self.alive().is_some_and(|alive| alive.paused_after.is_none())
    }

    /// Whether what runs, or ran last, is a command that takes the store's place.
    pub fn is_preparing(&self) -> bool {
        !self.preparation.is_done()
    }

    pub fn is_terminating(&self) -> bool {
        self.alive().is_some_and(|alive| alive.stop_request.is_some())
    }

    pub fn stop_delay(&self) -> Duration {
        self.alive()
            .and_then(|alive| alive.orphans.as_ref())
            .map_or(Duration::ZERO, |(orphans, _)| orphans.delay())
    }

    /// When [`Node::stop_orphans`] is next due.
    pub fn next_check(&self) -> Option<Instant> {
        Some(self.alive()?.orphans.as_ref()?.1).filter(|_| self.is_running())
    }

    /// A program with the store's environment.
    pub fn guest_spec(&self, node: NodeIndex, command: &[String], sees_shared_folder: bool) -> GuestSpec {
        GuestSpec { sees_shared_folder, ..guest_spec(node, Role::Store, command, &self.env) }
    }
}

impl Node {
    pub(super) fn configure(&mut self, configuration: Configuration) -> Result<()> {
        let Configuration { mut init, command, env, rendered, outdated, image } = configuration;
        ensure!(image.is_none(), "a simulated node can't run an image; use the real engine");
        self.disk.configure(&rendered, &outdated)?;
        self.store.unpacks_a_disk = init.first().is_some_and(|name| name == UNPACK_DISK);
        if self.store.unpacks_a_disk {
            init.splice(..1, [format!("{FILES}/{UNPACKER}"), "node".to_owned(), "--unpack-disk".to_owned()]);
        }
        (self.store.init, self.store.command, self.store.env) = (init, command, env);
        Ok(())
    }

    pub(super) fn start(&mut self, simulation: &mut Simulation) -> Result<Evidence> {
        if self.store.alive().is_none() {
            simulation.set_outage(self.index, false)?;
            self.disk.rewrite_outdated(simulation)?;
            self.triggers.observe_start(self.now(simulation));
            let (has_init, state) = (!self.store.init.is_empty(), self.store.state());
            if self.store.preparation.begin_start(has_init, &state) {
                drop(self.disk.wipe(simulation)?);
            }
            self.launch(simulation)?;
        }
        self.probe_running(simulation)
    }

    fn launch(&mut self, simulation: &mut Simulation) -> Result<()> {
        simulation.take_io_error(self.index)?;
        let (store, what) = (&self.store, self.store.preparation.describe());
        let prelude = store.preparation.prelude();
        let command = prelude.unwrap_or(if store.is_preparing() { &store.init } else { &store.command });
        let guest = simulation.spawn(store.guest_spec(self.index, command, prelude.is_some()))?;
        simulation.close_stdin(guest);
        let incarnation = Incarnation { guest, paused_after: None, stop_request: None, orphans: None };
        self.store.run_state = RunState::Alive(Box::new(incarnation));
        self.note(format_args!("started {what}"));
        Ok(())
    }

    /// Kills every process of the node.
    fn stop(&mut self, simulation: &mut Simulation) -> Result<()> {
        self.store.run_state = RunState::Stopped;
        self.report_helpers_exits(self.now(simulation));
        self.exits.note_stop();
        self.log.note_stop();
        self.triggers.note_stop();
        self.triggers.hold.clear();
        self.throttle.note_release();
        Ok(simulation.kill(self.index).map(drop)?)
    }

    pub(super) fn kill(&mut self, simulation: &mut Simulation) -> Result<Evidence> {
        let victims = simulation.list_processes(self.index)?;
        let already = self.store.alive().is_none().then(|| self.store.state());
        self.stop(simulation)?;
        self.note("killed the store");
        Ok(evidence_of_kill(already, names_of(&victims), "killed", self.probe_dead(simulation)?))
    }

    /// The simulator has just cut the power, and `loss` is what that did to the disk.
    pub(super) fn note_power_loss(
        &mut self,
        simulation: &mut Simulation,
        loss: Evidence,
    ) -> Result<Evidence> {
        self.stop(simulation)?;
        self.exits.booted_at = self.now(simulation);
        self.note("cut the power");
        simulation.set_outage(self.index, true)?;
        let dead = self.probe_dead(simulation)?;
        Ok(if dead.confirmed { loss } else { dead })
    }

    pub(super) fn wipe(&mut self, simulation: &mut Simulation) -> Result<Evidence> {
        let dead = self.probe_dead(simulation)?;
        if !dead.confirmed {
            return Ok(dead);
        }
        self.store.preparation = Preparation::default();
        self.exits.unpacked_at = None;
        self.disk.wipe(simulation)
    }

    pub(super) fn pause(&mut self, simulation: &mut Simulation) -> Result<Evidence> {
        if let Some(alive) = self.store.alive_mut() {
            simulation.pause(self.index)?;
            alive.paused_after = alive.paused_after.or(Some(simulation.inspect(self.index)?.calls));
            self.throttle.note_release();
        }
        self.probe_paused(simulation)
    }

    pub(super) fn resume(&mut self, simulation: &mut Simulation) -> Result<Evidence> {
        if self.store.alive_mut().and_then(|alive| alive.paused_after.take()).is_some() {
            simulation.resume(self.index)?;
        }
        self.probe_running(simulation)
    }

    pub(super) fn terminate(&mut self, simulation: &mut Simulation) -> Result<Evidence> {
        let (now, state) = (self.now(simulation), self.store.state());
        let Some(alive) = self.store.alive_mut().filter(|_| state == State::Running) else {
            return Ok(state.refutation());
        };
        if alive.orphans.is_some() {
            return Ok(Evidence::confirmed("the store has been sent SIGTERM already"));
        }
        let processes = Processes::of(simulation, self.index)?;
        let first = processes
            .list
            .iter()
            .filter(|it| it.guest == alive.guest && it.parent.is_none())
            .map(|it| it.pid)
            .min();
        alive.stop_request = Some(StopRequest::new(&processes, first.unwrap_or(0).cast_signed(), now));
        simulation.signal(alive.guest, nix::libc::SIGTERM)?;
        self.note("sent SIGTERM to the store");
        Ok(Evidence::confirmed("the store was sent SIGTERM"))
    }

    pub(super) fn note_first_exit(&mut self, simulation: &mut Simulation, status: ExitStatus) -> Result<()> {
        let now = self.now(simulation);
        if let Some(alive) = self.store.alive_mut().filter(|_| status.is_graceful())
            && let Some(request) = alive.stop_request.clone()
        {
            alive.orphans = Some((Orphans::new(status, request), now));
            return self.stop_orphans(simulation);
        }
        let is_preparing = self.store.is_preparing();
        if self.store.preparation.is_completed_by(&status) {
            return self.finish_preparation(simulation, status != ExitStatus::Code(0));
        }
        let id = self.note_end(simulation, status.clone())?;
        self.stop(simulation)?;
        let how = format!("{status}{}", if is_preparing { " from its init command" } else { "" });
        self.note(format_args!("{}, with {how} {id}", results::EXIT_LOG_LINE));
        self.store.run_state = RunState::Exited(how);
        Ok(())
    }

    fn finish_preparation(&mut self, simulation: &mut Simulation, has_failed: bool) -> Result<()> {
        self.stop(simulation)?;
        simulation.flush(self.index)?;
        if self.store.unpacks_a_disk && self.store.preparation.prelude().is_none() {
            self.exits.unpacked_at = Some(simulation.now());
        }
        self.store.preparation.finish();
        if let Err(error) = self.launch(simulation) {
            self.note(format_args!("{error:#}"));
            self.store.run_state = RunState::Exited(format!("{error:#}"));
        }
        if has_failed {
            self.note_deviation(DeviationKind::UnfinishedRepair, self.now(simulation));
        }
        Ok(())
    }

    /// Goes on with a stop by SIGTERM that the first process has left unfinished.
    pub(super) fn stop_orphans(&mut self, simulation: &mut Simulation) -> Result<()> {
        let now = self.now(simulation);
        let Some((orphans, next_check)) = self.store.alive_mut().and_then(|alive| alive.orphans.as_mut())
        else {
            return Ok(());
        };
        *next_check = now + ORPHAN_INTERVAL;
        let mut processes = Processes::of(simulation, self.index)?;
        if processes.list.is_empty() {
            let status = orphans.status.clone();
            self.stop(simulation)?;
            self.note(format_args!("the store stopped, with {status}"));
            return Ok(());
        }
        let server = processes.list.iter().find(|it| it.is_server).map(|it| it.pid.cast_signed());
        orphans.terminate(&mut processes, server, now)?;
        if processes.has_sent_second_sigterm {
            self.note_deviation(DeviationKind::SecondSigterm, now);
        }
        Ok(())
    }

    pub(super) fn probe_running(&self, simulation: &mut Simulation) -> Result<Evidence> {
        if !self.store.is_running() {
            return Ok(self.store.state().refutation());
        }
        let processes = simulation.list_processes(self.index)?;
        Ok(if processes.is_empty() && !self.store.is_terminating() {
            Evidence::unconfirmed("the store has no process")
        } else if simulation.inspect(self.index)?.is_paused && !self.throttle.is_imposed() {
            Evidence::unconfirmed("something else has stopped the store")
        } else {
            Evidence::confirmed(format!("{} running", describe(&processes)))
        })
    }

    pub(super) fn probe_paused(&self, simulation: &mut Simulation) -> Result<Evidence> {
        let Some(before) = self.store.alive().and_then(|alive| alive.paused_after) else {
            return Ok(self.store.state().refutation());
        };
        let (state, all) =
            (simulation.inspect(self.index)?, describe(&simulation.list_processes(self.index)?));
        Ok(match state.calls == before && state.is_paused {
            true => Evidence::confirmed(format!("{all} stopped, and no call has been made since")),
            false => Evidence::unconfirmed(format!("{all} can run, or ran during the pause")),
        })
    }

    pub(super) fn probe_dead(&self, simulation: &mut Simulation) -> Result<Evidence> {
        let state = simulation.inspect(self.index)?;
        Ok(match state.listening_ports.first() {
            _ if state.processes > 0 => Evidence::unconfirmed(format!(
                "{} still alive",
                describe(&simulation.list_processes(self.index)?)
            )),
            Some(port) => Evidence::unconfirmed(format!("the node's port {port} is still open")),
            None => Evidence::confirmed("no process is left and no port is open"),
        })
    }
}

pub fn describe(processes: &[ProcessEntry]) -> String {
    describe_names(names_of(processes))
}

fn names_of(processes: &[ProcessEntry]) -> Vec<String> {
    let name = |process: &ProcessEntry| {
        Path::new(&process.program).file_name().unwrap_or_default().display().to_string()
    };
    processes.iter().map(name).collect()
}

/// The node's processes at one instant.
struct Processes<'a> {
    simulation: &'a mut Simulation,
    node: NodeIndex,
    list: Vec<ProcessEntry>,
    has_sent_second_sigterm: bool,
}

impl Processes<'_> {
    fn of(simulation: &mut Simulation, node: NodeIndex) -> Result<Processes<'_>> {
        Ok(Processes {
            list: simulation.list_processes(node)?,
            simulation,
            node,
            has_sent_second_sigterm: false,
        })
    }

    fn find(&self, pid: orphans::Pid) -> Option<&ProcessEntry> {
        self.list.iter().find(|process| process.pid.cast_signed() == pid)
    }
}

impl orphans::Processes for Processes<'_> {
    fn all(&self) -> Result<Vec<orphans::Pid>> {
        Ok(self.list.iter().map(|process| process.pid.cast_signed()).collect())
    }

    fn parent(&self, pid: orphans::Pid) -> Option<orphans::Pid> {
        Some(self.find(pid)?.parent.map_or(orphans::INIT, u32::cast_signed))
    }

    fn program(&self, pid: orphans::Pid) -> Option<PathBuf> {
        Some(self.find(pid)?.program.clone().into())
    }

    fn catches_sigterm(&self, pid: orphans::Pid) -> bool {
        self.find(pid).is_some_and(|process| process.catches_sigterm)
    }

    fn blocks_sigterm(&self, pid: orphans::Pid) -> bool {
        self.find(pid).is_some_and(|process| process.blocks_sigterm)
    }

    fn terminate(&mut self, pid: orphans::Pid) -> Result<()> {
        Ok(self.simulation.terminate(self.node, pid.cast_unsigned())?)
    }

    fn note_second_sigterm(&mut self, _: orphans::Pid) {
        self.has_sent_second_sigterm = true;
    }
}
