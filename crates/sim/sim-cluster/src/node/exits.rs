//! Notes each exit of a node's store that the tester did not cause, with all that the verdict needs to attribute it.
//!
//! No signal comes from outside a simulated node, and the node sees every process end. So nothing here is uncertain.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use fault_protocol::{Deviation, Exit, ExitStatus, WRAPPER_DELAY};
use nix::sys::signal::Signal;
use node_model::exits::Exits;
use node_model::io_errors::IoErrors;
use rand::Rng;
use results::{DeviationKind, EXIT_LOG_LINE, StoreProcess, exit_id};
use sim_supervisor::Simulation;

use super::Node;

const MAX_DEVIATIONS: usize = 32;
/// The crashes of helpers beyond this many in one [`WRAPPER_DELAY`] add nothing.
const MAX_UNREPORTED: usize = 32;

pub struct ExitLog {
    pub noted: Exits,
    pub own_restarts: u32,
    /// When the node was made, or last lost power.
    pub booted_at: Instant,
    /// When the disk was filled from a saved one, which may have had any damage.
    pub unpacked_at: Option<Duration>,
    io_errors: IoErrors,
    /// Whether a process has listened on the store's port since the store was started.
    has_had_server: bool,
    /// The crashes of helpers, with their times. The exit of the server or of a wrapper may yet turn out to be the same crash.
    unreported: Vec<(Exit, Instant)>,
    deviations: VecDeque<(u64, DeviationKind, Instant)>,
    /// The first since the store was started.
    deviation: Option<DeviationKind>,
}

pub fn exit_status(exit: sim_supervisor::Exit) -> ExitStatus {
    match exit {
        sim_supervisor::Exit::Code(code) => ExitStatus::Code(code),
        sim_supervisor::Exit::Signal(number) => ExitStatus::Signal(
            Signal::try_from(number).map_or_else(|_| format!("SIG{number}"), |it| it.to_string()),
        ),
    }
}

impl ExitLog {
    pub fn new(booted_at: Instant) -> ExitLog {
        let (noted, io_errors, unreported, deviations) = Default::default();
        ExitLog {
            noted,
            own_restarts: 0,
            booted_at,
            unpacked_at: None,
            io_errors,
            has_had_server: false,
            unreported,
            deviations,
            deviation: None,
        }
    }

    /// When [`Node::report_helpers_exits`] is due.
    pub fn next_report(&self) -> Option<Instant> {
        self.unreported.first().map(|(_, at)| *at + WRAPPER_DELAY)
    }

    pub fn deviations(&self, now: Instant) -> Vec<Deviation> {
        self.deviations.iter().map(|&(id, kind, at)| Deviation { id, kind, age: now - at }).collect()
    }

    pub fn note_new_server(&mut self, started_at: Instant) {
        self.own_restarts += u32::from(std::mem::replace(&mut self.has_had_server, true));
        if let Some(delivered) = self.io_errors.pending() {
            self.io_errors.note_new_server(started_at <= delivered);
        }
    }

    pub fn note_stop(&mut self) {
        self.noted.settle();
        (self.io_errors, self.has_had_server, self.deviation) = Default::default();
    }

    /// A correct helper may abort when it loses another process, and a wrapper passes on the crash of a server that had yet to
    /// listen. So beside a reported exit only a helper's hardware exception counts, unless that exit has one too.
    fn absorb_helpers_exits(&mut self, reported: &ExitStatus) {
        self.unreported
            .retain(|(exit, _)| exit.status.is_hardware_exception() && !reported.is_hardware_exception());
    }
}

impl Node {
    /// Notes the exit of the first process, and returns its id as the log has it.
    pub(super) fn note_end(&mut self, simulation: &mut Simulation, status: ExitStatus) -> Result<String> {
        self.exits.absorb_helpers_exits(&status);
        let exit = self.exit(simulation, StoreProcess::Command, status)?;
        Ok(exit_id(self.exits.noted.note_end(exit, self.now(simulation))))
    }

    pub(super) fn note_servers_exit(
        &mut self,
        simulation: &mut Simulation,
        status: ExitStatus,
    ) -> Result<()> {
        if self.store.is_preparing() {
            return self.note_helpers_exit(simulation, status);
        }
        // A supervisor may restart its server.
        if status.is_graceful() {
            self.exits.own_restarts += u32::from(!self.store.is_terminating());
            return Ok(());
        }
        self.exits.absorb_helpers_exits(&status);
        let exit = self.exit(simulation, StoreProcess::Server, status.clone())?;
        let id = exit_id(self.exits.noted.note_supervised(exit, self.now(simulation)));
        self.log.keep_last_words();
        self.note(format_args!("{EXIT_LOG_LINE}, with {status}, under a supervisor or a wrapper {id}"));
        Ok(())
    }

    /// A helper may exit with an error in a healthy store, so only its death by a crash signal counts.
    pub(super) fn note_helpers_exit(
        &mut self,
        simulation: &mut Simulation,
        status: ExitStatus,
    ) -> Result<()> {
        let now = self.now(simulation);
        let is_crash = match self.exits.noted.is_pending(now) {
            true => status.is_hardware_exception(),
            false => status.is_crash_signal(),
        };
        if is_crash && matches!(status, ExitStatus::Signal(_)) && self.exits.unreported.len() < MAX_UNREPORTED
        {
            let exit = self.exit(simulation, StoreProcess::Helper, status)?;
            self.exits.unreported.push((exit, now));
        }
        Ok(())
    }

    pub(super) fn report_helpers_exits(&mut self, now: Instant) {
        for (exit, at) in std::mem::take(&mut self.exits.unreported) {
            let status = exit.status.clone();
            let id = exit_id(self.exits.noted.note_alone(Exit { age: now - at, ..exit }, now));
            self.log.keep_last_words();
            self.note(format_args!("{EXIT_LOG_LINE}, with {status}, in a process beside its server {id}"));
        }
    }

    pub(super) fn note_deviation(&mut self, kind: DeviationKind, now: Instant) {
        if self.exits.deviations.len() == MAX_DEVIATIONS {
            self.exits.deviations.pop_front();
        }
        self.exits.deviations.push_back((self.random.random(), kind, now));
        self.exits.deviation.get_or_insert(kind);
    }

    /// All that is known of a process that has just ended.
    fn exit(
        &mut self,
        simulation: &mut Simulation,
        process: StoreProcess,
        status: ExitStatus,
    ) -> Result<Exit> {
        let (now, since_start) = (self.now(simulation), simulation.now());
        let delivered_ago = simulation.take_io_error(self.index)?.map(|age| age.min(since_start));
        let read_damage_at = simulation.inspect(self.index)?.read_damage_at.max(self.exits.unpacked_at);
        let was_terminating = self.store.is_terminating();
        Ok(Exit {
            process,
            uptime: now - self.exits.booted_at,
            io_error: match process {
                StoreProcess::Helper => self.exits.io_errors.at_helpers_exit(delivered_ago, now),
                StoreProcess::Command | StoreProcess::Server => {
                    self.exits.io_errors.at_exit(delivered_ago, now)
                }
            },
            was_terminating,
            is_self_inflicted: status.is_sigkill() || !was_terminating && status.is_sigkill_or_sigterm(),
            unread_damage: read_damage_at.map_or(Duration::MAX, |at| since_start.saturating_sub(at)),
            deviation: self.exits.deviation,
            ..Exit::new(self.random.random(), status)
        })
    }
}
