//! The state of the store in one node: started, paused, killed, or exited by itself.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use nix::errno::Errno;
use nix::poll::PollFd;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::signal::{Signal, kill};
use nix::sys::time::TimeValLike;
use nix::unistd::Pid;
use node_model::exits::Exits;
use node_model::io_errors::IoErrors;
use node_model::orphans::{Orphans, StopRequest};
use node_model::preparation::Preparation;
use node_model::processes::evidence_of_kill;
use results::{DeviationKind, EXIT_LOG_LINE, OutsideSignal, StoreProcess, exit_id};

use super::command::{self, SideCommand};
use super::core_dump::CoreDumps;
use super::deviations::Scope;
use super::exceptions::{Deliveries, Exceptions};
use super::exits::SavedExits;
use super::fuse::Daemon;
use super::image::Switch;
use super::limits::Limiter;
use super::log::{self, Output};
use super::orphans::{self, NodeProcesses};
use super::outside_signals::OutsideSignals;
use super::pause::{Freezer, PauseBaseline, signal_all};
use super::processes::{Event, dump_status, has_begun_to_exit};
use super::supervised::SupervisedServer;
use super::tracer::Tracer;
use super::traps::Traps;
use super::unread_damage::UnreadDamage;
use super::workers::Workers;
use super::{deviations, image, launch, processes, tracer};
use crate::channel::Observation;
use crate::daemon::protocol::{Command, SlowedSyncs};
use crate::{Evidence, Exit, ExitStatus, NodeSpec, Program, State, Status, UNPACK_DISK, wait};

pub struct Store {
    program: Program,
    /// The index of the build whose image the next start uses, if that may not be the one in place.
    next_image: Option<usize>,
    pub preparation: Preparation,
    pub has_failed_prelude: bool,
    /// The last command that was started beside the store.
    pub side_command: Option<SideCommand>,
    pub unread_damage: UnreadDamage,
    freezer: Arc<Freezer>,
    /// The daemon of a FUSE disk.
    daemon: Option<Rc<Daemon>>,
    output: Output,
    limiter: Limiter,
    supervised: SupervisedServer,
    workers: Workers,
    run_state: RunState,
    /// What is left of a store whose first process has stopped at SIGTERM. The store runs until these have ended.
    orphans: Option<Orphans>,
    /// Set once that process has been sent SIGTERM.
    stop_request: Option<StopRequest>,
    outside_signals: OutsideSignals,
    has_stopped: bool,
    /// How the first process ended, if it was reaped between the disk's kill and the trigger's reaction.
    end_after_disk_kill: Option<Event>,
    /// Unused with a FUSE disk: see [`Self::dumps`].
    dumps: CoreDumps,
    exits: SavedExits,
    own_restarts: u32,
    /// Whether a server has been found since the store was last started.
    has_had_server: bool,
    exceptions: Exceptions,
    io_errors: IoErrors,
    /// When the node was created, or last lost power.
    booted_at: Instant,
    /// The CPU time of init's children before the store first started.
    setup_cpu: Duration,
}

enum RunState {
    Stopped,
    /// The `init` command has succeeded, and the store is about to be started.
    Initialised,
    Running(Pid),
    Paused(Pid, PauseBaseline),
    Exited(String),
}

impl Store {
    pub fn new(
        node: NodeSpec,
        exits: SavedExits,
        freezer: Arc<Freezer>,
        daemon: Option<Rc<Daemon>>,
        deliveries: Option<Arc<Deliveries>>,
    ) -> Result<Store> {
        let setup_cpu = cpu(UsageWho::RUSAGE_CHILDREN)?;
        // Detaching the BPF programs is slow, so the survey's nodes, which serve nobody, have none.
        let outside_signals =
            node.port.map(|_| OutsideSignals::watch(freezer.cgroup_id())).unwrap_or_default();
        let exceptions = Exceptions::new(deliveries, daemon.as_ref().map(|daemon| daemon.kill.clone()));
        Ok(Store {
            program: node.program,
            next_image: None,
            preparation: Preparation::default(),
            has_failed_prelude: false,
            side_command: None,
            unread_damage: UnreadDamage::new(false),
            freezer,
            daemon,
            output: Output::new(node.limits.log_bytes.unwrap_or(u64::MAX))?,
            limiter: Limiter::new(node.id, node.limits)?,
            supervised: SupervisedServer::new(node.port)?,
            workers: Workers::default(),
            run_state: RunState::Stopped,
            orphans: None,
            stop_request: None,
            outside_signals,
            has_stopped: false,
            end_after_disk_kill: None,
            dumps: CoreDumps::default(),
            exits,
            own_restarts: 0,
            has_had_server: false,
            exceptions,
            io_errors: IoErrors::default(),
            booted_at: Instant::now(),
            setup_cpu,
        })
    }

    pub fn state(&self) -> State {
        match &self.run_state {
            RunState::Stopped => State::Stopped,
            RunState::Running(_) | RunState::Initialised => State::Running,
            RunState::Paused(..) => State::Paused,
            RunState::Exited(how) => State::Exited(how.clone()),
        }
    }

    pub fn configure(&mut self, init: Vec<String>, command: Vec<String>, env: BTreeMap<String, String>) {
        (self.program.init, self.program.command, self.program.env) = (init, command, env);
    }

    pub fn choose_image(&mut self, index: Option<usize>) {
        self.next_image = index;
    }

    /// The index of the build whose image is in place, if the builds have different images.
    pub fn image_index(&self) -> Option<usize> {
        self.program.image_index()
    }

    /// `None` if the chosen image is in place already. No process of the store may be alive.
    pub fn switch_image(&mut self) -> Result<Option<Switch>> {
        let Some(index) = self.next_image.take() else { return Ok(None) };
        let next =
            self.program.build_images.get(index).ok_or_else(|| anyhow!("the node has no image {index}"))?;
        let Some(current) = self.program.image.as_ref().filter(|current| current.root != next.root) else {
            return Ok(None);
        };
        let volumes = [&current.volumes[..], &next.volumes].concat();
        let switch = self.expedited(SlowedSyncs::Finish, || image::switch_to(index, &volumes))?;
        self.program.image = Some(next.clone());
        log::note("changed the node's image");
        Ok(Some(switch))
    }

    pub fn begin_side_command(&mut self, command: Vec<String>) -> Result<Evidence> {
        self.side_command.take().iter().for_each(SideCommand::cancel);
        if self.supervisor().is_none() {
            return Ok(Evidence::unconfirmed("the store is not running"));
        }
        let confine = || self.freezer.fit().and_then(|()| self.limiter.pin_this_process());
        let watch = |first_process| self.exceptions.begin_command(first_process);
        self.side_command =
            Some(SideCommand::begin(&Program { command, ..self.program.clone() }, confine, watch)?);
        Ok(Evidence::confirmed("the command has begun"))
    }

    pub fn has_init(&self) -> bool {
        !self.program.init.is_empty()
    }

    pub fn has_finished_init(&self) -> bool {
        matches!(self.run_state, RunState::Initialised)
    }

    /// Call it when the init command has finished.
    pub fn has_unpacked_a_saved_disk(&self) -> bool {
        self.preparation.prelude().is_none()
            && self.program.init.first().is_some_and(|name| name == UNPACK_DISK)
    }

    pub fn is_alive(&self) -> bool {
        self.main_process().is_some()
    }

    /// Whether the store has died since the last call, and is still dead.
    pub fn take_stop(&mut self) -> bool {
        std::mem::take(&mut self.has_stopped) && !self.is_alive()
    }

    /// Notes a start that failed with nobody waiting for its outcome.
    pub fn fail(&mut self, why: String) {
        log::note(&why);
        self.run_state = RunState::Exited(why);
    }

    /// Logs what the store has written, and returns it line by line.
    pub fn new_lines(&mut self) -> Vec<String> {
        self.output.copy_to_log();
        self.output.take_lines()
    }

    pub fn output(&self) -> &Output {
        &self.output
    }

    pub fn status(&mut self) -> Result<Status> {
        self.exceptions.look_closely();
        // A store that is frozen has yet to get its signals.
        if let Some(port) = self.supervised.port.filter(|_| self.state() == State::Running) {
            self.outside_signals.look(port);
        }
        let living: Duration =
            processes::list_briefly()?.iter().map(|process| process.cpu() + process.children_cpu()).sum();
        let daemon_cpu = self.daemon.as_deref().map_or(Ok(Duration::ZERO), Daemon::cpu)?;
        let (has_pending_exit, unplanned_exits) = (
            self.exits.noted.is_pending(Instant::now()) || self.exceptions.due().is_some(),
            self.exits.noted.count(Instant::now()),
        );
        Ok(Status {
            state: if self.is_stopped_by_host()? { State::Paused } else { self.state() },
            unplanned_exits,
            own_restarts: self.own_restarts,
            log_error: log::error(),
            recent_exits: self.exits.noted.recent(Instant::now()),
            has_pending_exit,
            is_terminating: self.stop_request.is_some() && self.is_alive(),
            stop_delay: self.orphans.as_ref().map_or(Duration::ZERO, Orphans::delay),
            deviations: deviations::recent(),
            store_cpu: living + cpu(UsageWho::RUSAGE_CHILDREN)? - self.setup_cpu,
            init_cpu: self.setup_cpu + cpu(UsageWho::RUSAGE_SELF)? + daemon_cpu,
        })
    }

    /// A store that stops itself has hung.
    fn is_stopped_by_host(&self) -> Result<bool> {
        Ok(self.outside_signals.has_seen(Signal::SIGSTOP) && !self.stopped_by_signal()?.is_empty())
    }

    /// Without BPF, a stopped store may have hung or been stopped by its host. Don't call it while init has it stopped.
    pub fn note_unattributed_stop(&self) -> Result<()> {
        let stopped =
            if self.outside_signals.are_all_seen() { Vec::new() } else { self.stopped_by_signal()? };
        for process in stopped.into_iter().filter(|_| !self.is_held_for_trigger()) {
            deviations::record(DeviationKind::UnattributedStop, Scope::Process(process), Instant::now());
        }
        Ok(())
    }

    /// The processes of a running store that a signal has stopped.
    fn stopped_by_signal(&self) -> Result<Vec<Pid>> {
        let is_stopped = |process: &processes::Process| {
            matches!(self.run_state, RunState::Running(_))
                && process
                    .threads
                    .iter()
                    .any(|thread| thread.is_stopped() || tracer::is_stopped_by_signal(thread))
        };
        Ok(processes::list_processes()?.into_iter().filter(is_stopped).map(|process| process.pid).collect())
    }

    /// Starts what the preparation has come to, and returns once its program has been loaded, so that a load failure is an
    /// error here. The store must be dead.
    pub fn start(&mut self, traps: &mut Traps) -> Result<Evidence> {
        self.take_io_error()?;
        let (mut complaints, mut complain) = io::pipe()?;
        let error_pipe = complain.as_raw_fd();
        let handover = traps.handover(self.supervised.needs_tracing())?;
        self.outside_signals.reset();
        self.unread_damage.watch();
        (self.stop_request, self.has_had_server) = (None, false);
        let prelude = self.preparation.prelude();
        let program = match self.preparation.is_done() {
            true => &self.program,
            false => {
                &Program { command: prelude.unwrap_or(&self.program.init).clone(), ..self.program.clone() }
            }
        };
        let become_store = || -> Result<Infallible> {
            self.freezer.fit()?;
            self.output.redirect()?;
            self.limiter.pin_this_process()?;
            prelude.map_or(Ok(()), |_| command::reveal_shared_folder())?;
            launch::drop_privilege(program)?;
            handover.as_ref().map_or(Ok(()), |handover| handover.trap_this_process())?;
            launch::exec(program, Some(error_pipe))
        };
        let pid = launch::fork(become_store, move |why| drop(complain.write_all(why.as_bytes())))?;
        self.run_state = RunState::Running(pid);
        self.daemon.iter().for_each(|daemon| daemon.kill.first_process.store(pid.as_raw(), SeqCst));

        if let Some(handover) = handover {
            traps.serve_until(handover, pid, complaints.as_fd())?;
        }
        let mut error_text = String::new();
        complaints.read_to_string(&mut error_text)?;
        if !error_text.is_empty() {
            self.stop()?;
            return Err(anyhow!(error_text));
        }
        log::note(format_args!("started {}", self.preparation.describe()));
        self.reap(traps)?;
        let running = self.probe_running()?;
        Ok(if self.is_killed_by_disk() {
            Evidence::confirmed("the store ran until a trigger fired")
        } else {
            running
        })
    }

    pub fn kill(&mut self) -> Result<Evidence> {
        let (victims, began) = (processes::list_names()?, Instant::now());
        let already = self.main_process().is_none().then(|| self.state());
        self.stop_as_fault()?;
        log::note("killed the store");
        let (took, dead) = (began.elapsed(), self.probe_dead()?);
        Ok(evidence_of_kill(already, victims, &format!("reaped in {took:.1?}"), dead))
    }

    pub fn terminate(&mut self, traps: &mut Traps) -> Result<Evidence> {
        let RunState::Running(pid) = self.run_state else {
            return Ok(self.state().refutation());
        };
        if self.orphans.is_some() {
            return Ok(Evidence::confirmed("the store has been sent SIGTERM already"));
        }
        self.stop_request = Some(StopRequest::new(&NodeProcesses, pid.as_raw(), Instant::now()));
        log::note("sent SIGTERM to the store");
        traps.signals.expect(libc::SIGTERM, &mut traps.tracer);
        kill(pid, Signal::SIGTERM)?;
        Ok(Evidence::confirmed("the store was sent SIGTERM"))
    }

    /// Kills and reaps everything.
    pub fn stop(&mut self) -> Result<()> {
        self.exceptions.begin_kill();
        self.stop_and_judge(None, self.supervised.awaits_reaping())
    }

    /// As [`Self::stop`], but notes the crash of a process that had begun to exit. An exit takes as long as the memory
    /// takes to free, and SIGKILL does not change its status.
    pub fn stop_as_fault(&mut self) -> Result<()> {
        self.exceptions.begin_kill();
        if let Err(error) = self.note_workers_exits() {
            log::note(format_args!("cannot note a worker's exit: {error:#}"));
        }
        let first_process = self.main_process().filter(|_| self.orphans.is_none());
        // Before a kill at the disk's request, init's second thread has looked at the server.
        let may_have_ended = |server| self.is_killed_by_disk() || has_begun_to_exit(server);
        let has_server_ended =
            self.supervised.awaits_reaping() || self.supervised.pid().is_some_and(may_have_ended);
        if !self.is_killed_by_disk() {
            self.dumps().note(first_process, self.supervised.pid());
        }
        let is_server_dumping = self.supervised.pid().is_some_and(|server| self.dumps().has(server));
        self.stop_and_judge(first_process, has_server_ended || is_server_dumping)
    }

    /// Call it once the store has been stopped, since the exits until then owe nothing to the lost data.
    pub fn note_power_loss(&mut self) {
        self.booted_at = Instant::now();
    }

    fn stop_and_judge(&mut self, first_process: Option<Pid>, has_server_ended: bool) -> Result<()> {
        (self.run_state, self.orphans) = (RunState::Stopped, None);
        signal_all(Signal::SIGKILL)?;
        let mut ends = Vec::from_iter(self.end_after_disk_kill.take());
        self.expedited(SlowedSyncs::Abandon, || wait::until(|| kill_and_reap(&mut ends)))?;
        self.side_command.iter_mut().for_each(|command| command.observe(&ends));
        ends.iter().for_each(|end| self.exceptions.note_reaped(*end));
        if has_server_ended && let Err(error) = self.note_servers_exit() {
            log::note(format_args!("cannot note the server's exit: {error:#}"));
        }
        if let Some(end) = ends.into_iter().find(|end| Some(end.pid) == first_process) {
            self.note_exit_before_kill(end);
        }
        self.note_helpers_exceptions();
        self.exceptions.end_kill();
        self.unread_damage.stop_watching();
        self.dumps().forget();
        self.daemon.iter().for_each(|daemon| daemon.kill.has_begun.store(false, SeqCst));
        self.has_stopped = true;
        self.supervised.reset();
        self.workers = Workers::default();
        deviations::forget_processes();
        self.exits.noted.settle();
        self.io_errors = IoErrors::default();
        self.output.drain();
        self.freezer.release()
    }

    /// Linux signals the first process before its children, and a disk fails no request of a store that it has yet to
    /// kill. So no other status than SIGKILL is the kill's doing.
    fn note_exit_before_kill(&mut self, end: Event) {
        let status = self.dumps().restore(end.pid, end.exit_status());
        let is_planned = status.is_sigkill()
            || (self.stop_request.is_some() && status.is_graceful())
            || self.preparation.is_completed_by(&status);
        if is_planned {
            return;
        }
        // A daemon that has ended may have caused the exit.
        let Ok(exit) = self.exit(StoreProcess::Command, end.pid, status.clone()) else { return };
        let id = exit_id(self.exits.note(Exits::note_end, exit));
        self.output.copy_last_words();
        log::note(format_args!("{EXIT_LOG_LINE}, with {status}, just before a kill {id}"));
    }

    pub fn pause(&mut self) -> Result<Evidence> {
        if let RunState::Running(pid) = self.run_state {
            self.freezer.begin()?;
            self.run_state = RunState::Paused(pid, self.settle()?);
            self.output.copy_to_log();
        }
        self.probe_paused()
    }

    /// A pause leaves a slow disk's syncs as they are.
    fn settle(&self) -> Result<PauseBaseline> {
        let is_disk_slow = self.daemon.as_ref().map_or(Ok(false), |daemon| daemon.ask(Command::IsSlow))?;
        self.expedited(SlowedSyncs::Keep, || self.freezer.settle(is_disk_slow))
    }

    pub fn resume(&mut self) -> Result<Evidence> {
        if let RunState::Paused(pid, _) = self.run_state {
            self.freezer.release()?;
            self.run_state = RunState::Running(pid);
            wait::within(Duration::from_secs(2), || Ok(!self.is_stopped(&processes::list_processes()?)?))?;
        }
        if self.is_stopped_by_host()? {
            self.outside_signals.forget(Signal::SIGSTOP);
            signal_all(Signal::SIGCONT)?;
        }
        self.probe_running()
    }

    /// Takes over a freeze that init's second thread began for a hold. If the store has died since, the next must not start frozen.
    pub fn settle_hold(&mut self) -> Result<()> {
        self.daemon.iter().for_each(|daemon| daemon.kill.is_holding.store(false, SeqCst));
        if self.is_alive() { Ok(()) } else { self.freezer.release() }
    }

    /// Whether any of the `processes` is stopped, other than for a hold that has only just begun.
    fn is_stopped(&self, processes: &[processes::Process]) -> Result<bool> {
        Ok(self.freezer.holds_any(processes)? && !self.is_held_for_trigger())
    }

    /// Whether init's second thread has begun a hold that the first has yet to take over.
    fn is_held_for_trigger(&self) -> bool {
        self.daemon.as_ref().is_some_and(|daemon| daemon.kill.is_holding.load(SeqCst))
    }

    /// Does `work` while no process of the store can run, and leaves the store in the state that it was in. Any stalled
    /// sync ends, since `work` may need a directory that it has locked.
    pub fn while_frozen<T>(&mut self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        if !self.is_alive() {
            return work();
        }
        // A store that is already paused is probed too, since its pause may never have taken hold.
        let was_running = matches!(self.run_state, RunState::Running(_));
        let paused = self.pause()?;
        let outcome = match paused.confirmed {
            true => self.expedited(SlowedSyncs::Finish, work),
            false => Err(anyhow!("can't freeze the store: {}", paused.detail)),
        };
        if was_running { self.resume().and(outcome) } else { outcome }
    }

    /// Whether only a tracer learns how another's child has ended.
    pub fn needs_tracing(&self) -> bool {
        self.supervised.needs_tracing()
    }

    pub fn watch_new_processes(&mut self, traps: &mut Traps) {
        traps.new_processes.iter_mut().for_each(|new| self.exceptions.watch(new));
    }

    /// Records the children that have exited, and those that the `traps` have reaped.
    pub fn reap(&mut self, traps: &mut Traps) -> Result<()> {
        self.watch_new_processes(traps);
        let mut seen = traps.take_exits();
        while let Ok(Some(event)) = Event::next(libc::WNOHANG) {
            seen.push(event);
        }
        seen.extract_if(.., |event| event.is_stop()).for_each(tracer::resume);
        self.side_command.iter_mut().for_each(|command| command.observe(&seen));
        if self.is_killed_by_disk() {
            // The trigger's reaction will stop the store.
            let end = seen.into_iter().find(|event| Some(event.pid) == self.main_process());
            self.end_after_disk_kill = self.end_after_disk_kill.or(end);
            return Ok(());
        }
        seen.iter().for_each(|end| self.exceptions.note_reaped(*end));
        if let Some(end) = seen.iter().find(|event| Some(event.pid) == self.main_process()) {
            let status = end.exit_status();
            self.note_servers_exit()?;
            if let Some(request) = self.stop_request.clone().filter(|_| status.is_graceful()) {
                self.orphans = Some(Orphans::new(status, request));
                if !self.supervised.is_known() {
                    // A server that has only just begun to listen must be looked for at once.
                    self.supervised.reset();
                }
                return Ok(());
            }
            if self.preparation.is_completed_by(&status) {
                self.has_failed_prelude = status != ExitStatus::Code(0);
                return self.stop().map(|()| self.run_state = RunState::Initialised);
            }
            self.end_unplanned(end.pid, status)?;
        }
        Ok(())
    }

    /// Reports the exceptions that are not those of the first process or of the server, once that is certain.
    fn watch_helpers(&mut self) {
        self.exceptions.look_if_due();
        if !self.side_command.as_ref().is_some_and(SideCommand::is_running) {
            self.exceptions.end_command();
        }
        if self.exceptions.due().is_none_or(|due| due > Instant::now()) {
            return;
        }
        let mut watched = self.main_process().into_iter().chain(self.supervised.pid());
        match self.exits.noted.is_pending(Instant::now())
            || watched.any(|pid| dump_status(pid).is_some() || has_begun_to_exit(pid))
        {
            true => self.exceptions.put_off(),
            false => self.note_helpers_exceptions(),
        }
    }

    fn note_helpers_exceptions(&mut self) {
        for (status, age) in self.exceptions.take() {
            // A daemon that has ended may have caused the crash.
            let Ok(delivered_ago) = self.take_io_error() else { return };
            let exit = Exit {
                process: StoreProcess::Helper,
                age,
                uptime: self.booted_at.elapsed().saturating_sub(age),
                io_error: self.io_errors.at_helpers_exit(delivered_ago, Instant::now()),
                unread_damage: self.unread_damage.at_exit(age),
                deviation: deviations::of_any(),
                ..Exit::new(rand::random(), status.clone())
            };
            let id = exit_id(self.exits.note(Exits::note_alone, exit));
            self.output.copy_last_words();
            log::note(format_args!("{EXIT_LOG_LINE}, with {status}, in a process beside its server {id}"));
        }
    }

    /// Goes on with a stop by SIGTERM that the first process has left unfinished. Call it after [`Self::watch_server`].
    pub fn stop_orphans(&mut self) -> Result<()> {
        let is_killed = self.is_killed_by_disk();
        let Some(orphans) = self.orphans.as_mut().filter(|_| !is_killed) else { return Ok(()) };
        if !orphans::are_reaped() {
            return orphans.terminate(
                &mut NodeProcesses,
                self.supervised.pid().map(Pid::as_raw),
                Instant::now(),
            );
        }
        let status = orphans.status.clone();
        self.note_servers_exit()?;
        self.note_workers_exits()?;
        self.stop()?;
        log::note(format_args!("the store stopped, with {status}"));
        Ok(())
    }

    /// When [`Self::watch_server`], [`Self::enforce_limits`] or [`Self::stop_orphans`] is next due.
    pub fn next_check(&self) -> Option<Instant> {
        let server = self.supervisor().and(self.supervised.next_search());
        matches!(self.run_state, RunState::Running(_))
            .then(|| self.limiter.next_check())
            .into_iter()
            .chain(server)
            .chain(self.supervisor().and(self.supervised.served_port()).map(|_| self.workers.next_look()))
            .chain(self.supervisor().and(self.supervised.reaping_deadline()))
            .chain(self.supervisor().and(self.orphans.as_ref()).and_then(|orphans| orphans.next_due))
            .chain(self.exits.next_save())
            .chain(self.exceptions.due())
            .chain(self.exceptions.next_look())
            .min()
    }

    /// Ready when [`Self::watch_server`] has an exit to record.
    pub fn server_end(&self) -> Option<PollFd<'_>> {
        self.supervisor().and(self.supervised.end())
    }

    /// Notes a crash that the store's first process has survived.
    pub fn watch_server(&mut self, tracer: &mut Tracer) -> Result<()> {
        self.exits.save_due();
        self.watch_helpers();
        let Some(supervisor) = self.supervisor() else { return Ok(()) };
        self.note_servers_exit()?;
        self.note_workers_exits()?;
        let was_known = self.supervised.is_known();
        self.supervised.search(supervisor, tracer)?;
        if let Some(port) = self.supervised.served_port() {
            self.workers.look(self.supervised.pid().unwrap_or(supervisor), port)?;
        }
        // Any number of short-lived servers may have come and gone unseen since the last one.
        if !was_known && self.supervised.is_known() && std::mem::replace(&mut self.has_had_server, true) {
            self.own_restarts += 1;
        }
        self.daemon.iter().for_each(|daemon| daemon.kill.watch(self.supervised.pid()));
        // A socket that listened when the disk failed is not that of a server which was started in answer.
        if let Some(daemon) = self.daemon.as_ref().filter(|_| self.io_errors.pending().is_some())
            && self.supervised.is_new(&daemon.kill.sockets_at_error())
        {
            self.io_errors
                .note_new_server(daemon.kill.ran_at_error(self.supervised.pid().unwrap_or(supervisor)));
        }
        Ok(())
    }

    /// The first process, unless the disk has killed the store.
    fn supervisor(&self) -> Option<Pid> {
        let RunState::Running(pid) = self.run_state else { return None };
        (self.preparation.is_done() && !self.is_killed_by_disk()).then_some(pid)
    }

    /// A server may replace its workers in good order. A crash signal is reported as that of any process.
    fn note_workers_exits(&mut self) -> Result<()> {
        for (worker, status) in self.workers.take_exits() {
            let may_be_asked = status == ExitStatus::Unknown && self.stop_request.is_some();
            let is_exception = status.is_crash_signal() && matches!(status, ExitStatus::Signal(_));
            if !(status.is_graceful() || is_exception || may_be_asked) {
                self.note_exit_of_server(worker, status, Duration::ZERO)?;
            }
        }
        Ok(())
    }

    fn note_servers_exit(&mut self) -> Result<()> {
        let Some((server, status, age)) = self.supervised.take_exit()? else { return Ok(()) };
        self.note_exit_of_server(server, status, age)
    }

    fn note_exit_of_server(&mut self, server: Pid, status: ExitStatus, age: Duration) -> Result<()> {
        if self.daemon.as_ref().is_some_and(|daemon| daemon.kill.explains_exit_of(server)) {
            return Ok(());
        }
        let status = self.dumps().restore(server, status);
        let outside_signal = self.outside_signals.at_exit(&status);
        let is_asked = match status.is_forced() {
            // Init itself has just killed every process.
            true => !self.is_alive() && outside_signal != OutsideSignal::Seen,
            // A supervisor may restart its server.
            false => outside_signal == OutsideSignal::None || self.stop_request.is_some(),
        };
        if status.is_orderly() && is_asked {
            self.own_restarts += u32::from(self.stop_request.is_none());
            return Ok(());
        }
        let exit = self.exit(StoreProcess::Server, server, status.clone())?;
        let unread_damage = self.unread_damage.at_exit(age);
        let exit = Exit { age, uptime: exit.uptime.saturating_sub(age), unread_damage, ..exit };
        if status.is_orderly() && outside_signal != OutsideSignal::None {
            self.exits.note(Exits::note_alone, exit);
            return Ok(());
        }
        let id = exit_id(self.exits.note(Exits::note_supervised, exit));
        self.output.copy_last_words();
        log::note(format_args!("{EXIT_LOG_LINE}, with {status}, under a supervisor or a wrapper {id}"));
        Ok(())
    }

    pub fn enforce_limits(&mut self) -> Result<()> {
        if let RunState::Running(first_process) = self.run_state
            && !self.is_killed_by_disk()
            && let Some(limit_bytes) = self.limiter.check()?
        {
            self.exits.noted.settle();
            self.end_unplanned(first_process, ExitStatus::OverMemory { limit_bytes })?;
        }
        Ok(())
    }

    fn end_unplanned(&mut self, first_process: Pid, status: ExitStatus) -> Result<()> {
        let exit = self.exit(StoreProcess::Command, first_process, status.clone())?;
        let id = exit_id(self.exits.note(Exits::note_end, exit));
        self.stop()?;
        let how =
            format!("{status}{}", if self.preparation.is_done() { "" } else { " from its init command" });
        log::note(format_args!("{EXIT_LOG_LINE}, with {how} {id}"));
        self.run_state = RunState::Exited(how);
        Ok(())
    }

    /// All that is known of a process that has just ended, and whose exit is to be reported.
    fn exit(&mut self, process: StoreProcess, pid: Pid, status: ExitStatus) -> Result<Exit> {
        let delivered_ago = self.take_io_error()?;
        self.exceptions.note_reported(pid, &status);
        Ok(Exit {
            process,
            uptime: self.booted_at.elapsed(),
            io_error: self.io_errors.at_exit(delivered_ago, Instant::now()),
            was_terminating: self.stop_request.is_some(),
            outside_signal: self.outside_signals.at_exit(&status),
            is_self_inflicted: (self.stop_request.is_none() || status.is_sigkill())
                && self.outside_signals.is_from_inside(&status),
            was_memory_tight: self.limiter.was_memory_tight(),
            unread_damage: self.unread_damage.at_exit(Duration::ZERO),
            deviation: deviations::of(pid),
            ..Exit::new(rand::random(), status)
        })
    }

    pub fn probe_running(&self) -> Result<Evidence> {
        let processes = processes::list_processes()?;
        Ok(match self.run_state {
            RunState::Running(pid) if !processes.iter().any(|it| it.pid == pid || self.orphans.is_some()) => {
                match self.preparation.is_done() {
                    // An init command is meant to end, and its exit status is checked when it is reaped.
                    false => Evidence::confirmed("the node's init command has just ended"),
                    true => Evidence::unconfirmed("the store has just ended by itself"),
                }
            }
            RunState::Running(_) if self.is_stopped(&processes)? => {
                Evidence::unconfirmed("something else has stopped the store")
            }
            RunState::Running(_) => {
                Evidence::confirmed(format!("{} running", processes::describe(&processes)))
            }
            RunState::Initialised => Evidence::confirmed("the node's init command has succeeded"),
            _ => self.state().refutation(),
        })
    }

    /// Whether nothing but a pause keeps any process from running.
    pub fn probe_not_stopped(&self) -> Result<Evidence> {
        let is_free = || Ok(!self.is_stopped(&processes::list_processes()?)?);
        Ok(
            match !matches!(self.run_state, RunState::Running(_))
                || wait::within(Duration::from_secs(2), is_free)?
            {
                true => Evidence::confirmed("no process is kept from the CPU"),
                false => Evidence::unconfirmed("something else has stopped the store"),
            },
        )
    }

    pub fn probe_paused(&self) -> Result<Evidence> {
        match &self.run_state {
            RunState::Paused(_, baseline) => self.freezer.probe(baseline),
            _ => Ok(self.state().refutation()),
        }
    }

    /// A fault on the node's processes is unconfirmed if a process outside the node serves its clients.
    pub fn unless_served_from_outside(&self, observation: Observation) -> Result<Observation> {
        let refuted =
            |port| Evidence::unconfirmed(format!("a process outside the node listens on its port {port}"));
        Ok(processes::foreign_port(self.supervised.port)?.map(refuted).map_or(observation, Observation::from))
    }

    pub fn probe_dead(&self) -> Result<Evidence> {
        let processes = processes::list_processes()?;
        Ok(if !processes.is_empty() {
            Evidence::unconfirmed(format!("{} still alive", processes::describe(&processes)))
        } else if let Some(port) = processes::open_port(self.supervised.port)? {
            Evidence::unconfirmed(format!("a process outside the node still listens on its port {port}"))
        } else {
            Evidence::confirmed("no process is left and no port is open")
        })
    }

    /// A thread that waits for a FUSE disk can neither die nor freeze.
    fn expedited<T>(&self, slowed: SlowedSyncs, work: impl FnOnce() -> Result<T>) -> Result<T> {
        match &self.daemon {
            Some(daemon) => daemon.expedited(slowed, work),
            None => work(),
        }
    }

    fn take_io_error(&self) -> Result<Option<Duration>> {
        self.daemon.as_ref().map_or(Ok(None), |daemon| daemon.ask(Command::TakeIoError))
    }

    /// With a FUSE disk, they are shared with init's second thread.
    fn dumps(&self) -> &CoreDumps {
        self.daemon.as_ref().map_or(&self.dumps, |daemon| &daemon.kill.dumps)
    }

    fn is_killed_by_disk(&self) -> bool {
        self.daemon.as_ref().is_some_and(|daemon| daemon.kill.has_begun.load(SeqCst))
    }

    fn main_process(&self) -> Option<Pid> {
        match self.run_state {
            RunState::Running(pid) | RunState::Paused(pid, _) => Some(pid),
            RunState::Stopped | RunState::Initialised | RunState::Exited(_) => None,
        }
    }
}

impl Drop for Store {
    /// Stops the store, since its cgroup and its disk can be removed only when they are unused.
    fn drop(&mut self) {
        if let Err(error) = self.stop() {
            log::note(format_args!("cannot stop the store: {error:#}"));
        }
    }
}

/// Adds to `ends`, and returns whether nothing is left.
fn kill_and_reap(ends: &mut Vec<Event>) -> Result<bool> {
    signal_all(Signal::SIGKILL)?;
    loop {
        match Event::next(libc::WNOHANG) {
            Ok(Some(event)) if event.is_stop() => tracer::detach(event),
            Ok(Some(end)) => ends.push(end),
            Ok(None) => return Ok(false),
            Err(Errno::ECHILD) => return Ok(processes::list_processes()?.is_empty()),
            Err(error) => return Err(error.into()),
        }
    }
}

fn cpu(who: UsageWho) -> Result<Duration> {
    let usage = getrusage(who)?;
    Ok(Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64))
}
