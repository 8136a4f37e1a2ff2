//! A node's first process, which outlives each restart of the store.
//!
//! Init does one thing at a time, so a fault never interrupts a half-handled `exec`. When init exits, the
//! kernel kills every other process in the node, and then frees the mounts and the loop device.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use disk_model::Fate;
use history::count;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::sys::stat::{Mode, umask};
use nix::unistd::{dup2_stdin, setsid};
use node_model::damage;
use node_model::preparation::Preparation;
use node_model::triggers::Triggers;
use results::DeviationKind;
use serde::Serialize;

use super::boot::Boot;
use super::clock::NodeClock;
use super::command::{self, SideCommand};
use super::damage::NodeFiles;
use super::deviations::Scope;
use super::disk::{self, NodeDisk};
use super::exceptions::{Deliveries, NewProcesses};
use super::exits::SavedExits;
use super::fuse::Daemon;
use super::installed::Installed;
use super::mappings::Mappings;
use super::pause::Freezer;
use super::processes::list_processes;
use super::root::Root;
use super::saved_preparation::SavedPreparation;
use super::store::Store;
use super::throttle::Throttle;
use super::tracer::Tracer;
use super::traps::Traps;
use super::unread_damage::UnreadDamage;
use super::volatile_state::VolatileState;
use super::{deviations, launch, log, stack_samples, tracer};
use crate::channel::{Channel, InitConfig, Observation, Request};
use crate::daemon::protocol::Command;
use crate::events::{Hit, Traced};
use crate::health::{Cause, Counters, Problem, Refusals, Report, count_failed_syncs};
use crate::network::{self, HalfOpen, HeldPorts, Outage, Resetter};
use crate::{
    Action, Clock, Condition, Configuration, Disk, DiskFaultKind, Evidence, NodeCommand, Reaction, State,
    Status,
};

/// A waiter that is dropped early asks again.
const MAX_FIRING_WAITERS: usize = 64;

/// The store comes first, so that it is stopped before its disk is dropped.
struct Init {
    store: Store,
    mappings: Option<Mappings>,
    disk: NodeDisk,
    boot: Boot,
    saved_preparation: SavedPreparation,
    traps: Traps,
    triggers: Triggers,
    resetter: Resetter,
    throttle: Throttle,
    /// From a power loss until the next start.
    outage: Option<Outage>,
    half_open: HalfOpen,
    held_ports: HeldPorts,
    /// The pipes that are closed when a trigger next fires.
    firing_waiters: VecDeque<OwnedFd>,
    child_ended: SignalFd,
    health_checked: Instant,
    /// Counts only if the disk is a directory, whose room the host can take for less time than any sample would show.
    refusals: Refusals,
    /// Likewise for the syncs that the host fails, of which only ext4 keeps a count.
    failed_syncs: Counters,
}

#[derive(PartialEq)]
enum WakeCause {
    /// A request, and perhaps more.
    Request,
    /// A trapped call, of which a store may make thousands a second, and nothing else.
    OnlyTrap,
    Other,
}

pub fn run() -> Result<()> {
    ensure!(std::process::id() == 1, "this command is started by an agent, and not by hand");
    // Whatever started the agent may have left it descriptors of the host's files.
    launch::close_descriptors_but(None)?;
    let mut channel = Channel::new(io::stdin().as_fd().try_clone_to_owned()?.into());
    dup2_stdin(File::open("/dev/null")?)?;
    let Some(init_config) = channel.receive()? else { return Ok(()) };
    let exit_saved = channel.take_descriptor()?;
    let daemon = channel.take_descriptor().ok().map(|socket| Daemon::new(socket.into())).transpose()?;
    match Init::build(init_config, exit_saved, daemon) {
        Ok(init) => reply(&mut channel, Ok(())).and_then(|()| init.serve(channel)),
        Err(error) => reply::<()>(&mut channel, Err(error)),
    }
}

fn reply<T: Serialize>(channel: &mut Channel, outcome: Result<T>) -> Result<()> {
    channel.send(&outcome.map_err(|error| format!("{error:#}")))
}

fn reply_with_root<T: Serialize>(channel: &mut Channel, outcome: Result<T>) -> Result<()> {
    match outcome.and_then(|answer| Ok((answer, crate::Beneath::open("/")?))) {
        Ok((answer, root)) => channel.send_with(&Ok::<T, String>(answer), &[root.as_fd()]),
        Err(error) => reply::<T>(channel, Err(error)),
    }
}

impl Init {
    fn build(
        InitConfig { sandbox, mut node }: InitConfig,
        exit_saved: OwnedFd,
        daemon: Option<Daemon>,
    ) -> Result<Init> {
        // Detach from the user's terminal and its Ctrl-C.
        setsid()?;
        umask(Mode::S_IWGRP | Mode::S_IWOTH);
        let children = SigSet::from(Signal::SIGCHLD);
        children.thread_block()?;
        // The freezer clones a mount, which takes a mount namespace of our own.
        unshare(CloneFlags::CLONE_NEWNS)?;
        let freezer = Arc::new(Freezer::best());
        let exits = SavedExits::at(&sandbox.exits_file(node.id))?.announced_on(exit_saved.into());
        // A node that died during an upgrade begins with the image that its disk has, and changes it at its next start.
        let (installed, next_image) =
            (node.persistent.as_deref().and_then(Installed::read), node.program.image_index());
        if let Some(image) = installed.as_ref().and_then(|it| node.program.build_images.get(it.image?)) {
            node.program.image = Some(image.clone());
        }
        let root = Root::build(&node.id.to_string(), sandbox.nodes, &sandbox.host, &node.program)?;
        command::add_shared_folder(&sandbox.folder, &root)?;
        // Tracepoints are slow to close, so a node that serves nobody does without.
        let deliveries = node.port.and_then(|_| Deliveries::open());
        let (mut refusals, mut failed_syncs) = (Refusals::default(), Counters::default());
        if node.port.is_some() && node.disk == Disk::Directory {
            // Without root, only the host's samples are left.
            refusals.count_calls().ok();
            failed_syncs = count_failed_syncs().unwrap_or_default();
        }
        let mut disk = NodeDisk::create(&node, installed, &sandbox.folder, &root, daemon, freezer.clone())?;
        disk.space_watch().into_iter().for_each(|space| space.count_failed_calls());
        let boot = Boot::open(node.persistent.as_deref(), &root)?;
        let mappings = node.persistent.as_deref().zip(disk.fuse());
        let mappings =
            mappings.map(|(folder, fuse)| Mappings::open(folder, fuse.daemon.clone())).transpose()?;
        let mut saved_preparation = SavedPreparation::open(node.persistent.as_deref())?;
        root.enter()?;
        disk.prepare()?;
        crate::vsock::advice_on_rings().into_iter().for_each(log::note);
        let clock = (node.settable_clock || node.variable_clock_rate)
            .then(|| NodeClock::new(node.variable_clock_rate))
            .transpose()?;

        let child_ended = SignalFd::with_flags(&children, SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC)?;
        let preparation = saved_preparation.resume(disk.is_new())?;
        let daemon = disk.fuse().map(|fuse| fuse.daemon.clone());
        let tracer = Tracer { exits: Vec::new(), freezer: freezer.clone(), next_survey: None };
        let meets_processes = node.port.is_some() && deliveries.is_none();
        let held_ports = HeldPorts::new(node.port);
        let mut store = Store::new(node, exits, freezer.clone(), daemon.clone(), deliveries)?;
        store.choose_image(next_image);
        store.unread_damage = UnreadDamage::new(disk.is_new());
        let new_processes = meets_processes.then(|| NewProcesses::new(store.needs_tracing()));
        store.preparation = preparation;
        let mapped_pages = mappings.as_ref().map(|it| it.marker.clone());
        let volatile_state = boot.has_memory.clone().map(|memory| VolatileState::new(memory, mapped_pages));
        let traps =
            Traps::new(clock, daemon, disk.space_watch().cloned(), new_processes, volatile_state, tracer);
        Ok(Init {
            saved_preparation,
            throttle: Throttle::new(freezer),
            store,
            disk,
            mappings,
            boot,
            traps,
            triggers: Triggers::default(),
            resetter: Resetter::default(),
            outage: None,
            half_open: HalfOpen::default(),
            held_ports,
            firing_waiters: VecDeque::new(),
            child_ended,
            health_checked: Instant::now(),
            refusals,
            failed_syncs,
        })
    }

    /// Notes what a kill would keep, and the node's end may not.
    fn note_volatile_state(&mut self, is_ending: bool) -> Result<()> {
        if is_ending || !self.traps.volatile_state.iter().any(VolatileState::may_have_unlisted_segment) {
            self.boot.note_shared_memory()?;
        }
        self.mappings.iter_mut().try_for_each(Mappings::note)
    }

    fn serve(mut self, mut channel: Channel) -> Result<()> {
        loop {
            self.throttle.enforce(&self.store.state())?;
            let cause = self.sleep(&channel)?;
            if cause == WakeCause::OnlyTrap {
                self.traps.serve_one()?;
                self.store.watch_new_processes(&mut self.traps);
                if self.traps.tracer.exits.is_empty() {
                    continue;
                }
            }
            self.run_due_tasks()?;
            if cause == WakeCause::Request {
                match channel.receive()? {
                    None => return self.note_volatile_state(true),
                    Some(Request::Status) => reply(&mut channel, self.status())?,
                    Some(Request::Health) => reply(&mut channel, Ok(self.check_health()))?,
                    Some(Request::TakeTrace) => reply(&mut channel, self.take_trace())?,
                    Some(Request::Firing(id)) => {
                        self.firing_waiters.push_front(channel.take_descriptor()?);
                        self.firing_waiters.truncate(MAX_FIRING_WAITERS);
                        reply(&mut channel, Ok(self.triggers.firing(id)))?
                    }
                    Some(Request::Act(action)) => {
                        reply(&mut channel, self.act(action).map(Observation::from))?
                    }
                    Some(Request::Probe(condition)) => reply(&mut channel, self.probe(condition))?,
                    Some(Request::Snapshot(limit)) => {
                        self.throttle.lift()?;
                        let outcome = channel.send_stream(|to| {
                            self.store.while_frozen(|| disk::write(self.disk.written()?, limit, to))
                        })?;
                        reply(&mut channel, outcome)?
                    }
                    Some(Request::ListFiles) => {
                        let names = |files: Vec<_>| {
                            Vec::from_iter(files.into_iter().map(std::path::PathBuf::into_os_string))
                        };
                        reply_with_root(&mut channel, self.disk.written().map(names))?
                    }
                    Some(Request::StopTracing) => {
                        reply(&mut channel, tracer::release_all(&mut self.traps.tracer))?
                    }
                    Some(Request::SampleStacks) => {
                        reply_with_root(&mut channel, stack_samples::take(&mut self.traps.tracer))?
                    }
                    Some(Request::SaveDisk(limit)) => {
                        let outcome = channel.send_stream(|to| {
                            ensure!(!self.store.is_alive(), "the store is running");
                            if let Err(error) = self.store.unread_damage.write_list() {
                                log::note(format_args!("cannot list the damaged files: {error:#}"));
                            }
                            self.disk.save_whole(limit, to)
                        })?;
                        reply(&mut channel, outcome)?
                    }
                }
                // A start is an event too.
                self.triggers.take_hits().into_iter().for_each(|hit| self.react(hit));
            }
        }
    }

    /// Sleeps until there is something to do.
    fn sleep(&self, channel: &Channel) -> Result<WakeCause> {
        let traps =
            self.traps.listener().into_iter().chain(self.disk.space_watch().and_then(|space| space.closes()));
        let sources =
            [channel.as_fd(), self.child_ended.as_fd(), self.store.output().as_fd()].into_iter().chain(traps);
        let mut sources: Vec<PollFd> = sources.map(|fd| PollFd::new(fd, PollFlags::POLLIN)).collect();
        sources.extend(self.store.server_end());
        let of_command = self.store.side_command.iter().flat_map(SideCommand::pipes);
        sources.extend(of_command.map(|fd| PollFd::new(fd, PollFlags::POLLIN)));
        sources.extend(self.outage.iter().map(|outage| PollFd::new(outage.as_fd(), PollFlags::POLLIN)));
        let alarms = [
            self.traps.clock.as_ref().and_then(NodeClock::next_jump),
            self.traps.next_look().filter(|_| !self.is_store_stopped()),
            self.traps.next_slowed_sync(),
            self.throttle.next_switch(&self.store.state()),
            self.disk.next_check_at(),
            self.resetter.schedule.next_reset(),
            self.half_open.next_probe(),
            self.store.next_check(),
            self.triggers.hold.limit(),
        ];
        let alarm = alarms.into_iter().flatten().min();
        let timeout = alarm.map(|at| at.saturating_duration_since(Instant::now()).into());
        let is_trap = |source: &PollFd| {
            source.revents() == Some(PollFlags::POLLIN)
                && self.traps.listener().map(|it| it.as_raw_fd()) == Some(source.as_fd().as_raw_fd())
        };
        match ppoll(&mut sources, timeout, None) {
            Ok(_) if sources[0].any() != Some(false) => Ok(WakeCause::Request),
            Ok(1) if sources.iter().any(is_trap) && alarm.is_none_or(|at| at > Instant::now()) => {
                Ok(WakeCause::OnlyTrap)
            }
            Ok(_) | Err(Errno::EINTR) => Ok(WakeCause::Other),
            Err(error) => Err(error.into()),
        }
    }

    fn is_store_stopped(&self) -> bool {
        self.store.state() == State::Paused || self.throttle.is_imposed()
    }

    fn run_due_tasks(&mut self) -> Result<()> {
        if let Some(clock) = &mut self.traps.clock {
            clock.look();
            if clock.next_jump().is_some_and(|at| at <= Instant::now()) {
                self.throttle.lift()?;
                clock.jump_if_due(self.store.state(), &mut self.traps.tracer);
            }
        }
        self.traps.serve_one()?;
        if self.store.needs_tracing() {
            deviations::take_newly_affected()
                .into_iter()
                .for_each(|it| tracer::attach(it, &mut self.traps.tracer));
        }
        self.traps.finish_slowed_syncs(|due| due <= Instant::now())?;
        if !self.is_store_stopped() {
            self.traps.look()?;
        }
        self.child_ended.read_signal()?;
        // Reap first, so that a trigger on a crash's last log line can't make the crash look like a kill.
        self.store.reap(&mut self.traps)?;
        self.store.watch_server(&mut self.traps.tracer)?;
        self.store.enforce_limits()?;
        self.store.stop_orphans()?;
        let hits = self.disk.fuse().map_or(Ok(Vec::new()), |fuse| fuse.alerts.take_hits())?;
        hits.into_iter().for_each(|hit| self.react(hit));
        if self.store.take_stop() {
            self.triggers.note_stop();
            self.disk.evict_failed_syncs()?;
        }
        self.finish_preparation()?;
        self.triggers.observe_lines(self.store.new_lines(), Instant::now());
        self.triggers.take_hits().into_iter().for_each(|hit| self.react(hit));
        if self.triggers.hold.limit().is_some_and(|limit| limit <= Instant::now()) {
            self.end_hold()?;
        }
        if let Err(error) = self.resetter.reset_if_due() {
            log::note(format_args!("stopped resetting connections: {error:#}"));
        }
        self.outage.iter_mut().for_each(Outage::note_segments);
        self.half_open.probe_if_due(Instant::now());
        self.disk.look(std::mem::take(&mut self.traps.has_flushed));
        Ok(())
    }

    fn react(&mut self, hit: Hit) {
        // Their next requests are served once the reaction is over.
        self.firing_waiters.clear();
        let outcome = match hit.reaction {
            Reaction::Kill => self.act(Action::Kill),
            Reaction::PowerLoss { seed } => self.act(Action::PowerLoss { seed }),
            Reaction::Pause => self.act(Action::Pause),
            Reaction::Hold => self.begin_hold(hit.id),
            Reaction::Report => Ok(Evidence::confirmed("seen")),
        };
        // The trigger is armed for both sources of events, and must fire only once.
        let outcome = self.disarm(Some(hit.id)).and(outcome);
        self.triggers
            .record(hit, outcome.unwrap_or_else(|error| Evidence::unconfirmed(format!("{error:#}"))));
    }

    /// Pauses a running store for the trigger of this `id`.
    fn begin_hold(&mut self, id: u64) -> Result<Evidence> {
        self.throttle.lift()?;
        let is_ours = self.store.state() == State::Running || self.triggers.hold.is_in_force();
        let paused = self.store.pause();
        self.store.settle_hold()?;
        if is_ours && self.store.state() == State::Paused {
            self.triggers.hold.add(id, Instant::now());
        }
        paused
    }

    fn end_hold(&mut self) -> Result<()> {
        if self.triggers.hold.clear() { self.act(Action::Resume).map(drop) } else { Ok(()) }
    }

    /// A held store counts as running, since it goes on by itself.
    fn status(&mut self) -> Result<Status> {
        self.note_volatile_state(false)?;
        if !self.is_store_stopped() {
            self.store.note_unattributed_stop()?;
        }
        let status = self.store.status()?;
        let is_held = self.triggers.hold.is_in_force() && status.state == State::Paused;
        Ok(if is_held { Status { state: State::Running, ..status } } else { status })
    }

    fn take_trace(&mut self) -> Result<Vec<Traced>> {
        let mut trace: Vec<Traced> = self.disk.ask_daemon(Command::TakeTrace)?;
        trace.extend(self.triggers.take_trace(Instant::now()));
        trace.sort_by_key(|entry| std::cmp::Reverse(entry.age));
        Ok(trace)
    }

    fn check_health(&mut self) -> Vec<Report> {
        let absent_ago = std::mem::replace(&mut self.health_checked, Instant::now()).elapsed();
        let unlogged = log::error().map(|error| Problem::new(Cause::Log, error));
        let refused =
            self.refusals.take().then(|| Problem::new(Cause::DiskFull, "a call of the store's did not fit"));
        let failed = (self.failed_syncs.take() > 0)
            .then(|| Problem::new(Cause::DiskError, "a sync of the store's got EIO"));
        let problems = unlogged.into_iter().chain(refused).chain(failed).chain(deviations::take_problems());
        let reports = problems.map(|problem| Report { problem, absent_ago, seen_ago: Duration::ZERO });
        self.disk.check_health().into_iter().chain(reports).collect()
    }

    fn act(&mut self, action: Action) -> Result<Evidence> {
        if self.triggers.hold.must_end_before(&action) {
            self.end_hold()?;
        }
        self.throttle.lift()?;
        match action {
            Action::Start => {
                self.outage.take().map_or(Ok(()), |outage| outage.end(&mut self.half_open))?;
                if self.store.is_alive() { self.store.probe_running() } else { self.start() }
            }
            Action::Kill => self.store.kill(),
            Action::Terminate => self.store.terminate(&mut self.traps),
            Action::Configure(Configuration { init, command, env, rendered, outdated, image }) => {
                self.store.choose_image(image);
                self.disk.configure(&rendered, &outdated)?;
                self.store.configure(init, command, env);
                Ok(Evidence::confirmed("the node is configured for its next start"))
            }
            Action::Pause => self.store.pause(),
            Action::Resume => match &mut self.traps.clock {
                Some(clock) => clock.around_resume(&mut self.traps.tracer, || self.store.resume()),
                None => self.store.resume(),
            },
            Action::PowerLoss { seed } => self.lose_power(seed),
            Action::Flush => self.disk.write_back().map(|()| Evidence::confirmed("the disk is flushed")),
            Action::Wipe => {
                let wiped = self.while_dead(|disk, _| disk.wipe())?;
                if wiped.confirmed {
                    self.reboot()?;
                    self.store.preparation = Preparation::default();
                    self.store.unread_damage = UnreadDamage::new(true);
                    self.saved_preparation.write(&self.store.preparation)?;
                }
                Ok(wiped)
            }
            Action::FlipBits { bits, files, seed } => self.while_dead(|disk, on_disk| {
                damage::flip_bits(on_disk, &damage::matching(disk.written()?, &files), bits, seed)
            }),
            Action::Truncate { bytes, files, seed } => self.while_dead(|disk, on_disk| {
                damage::truncate(on_disk, &damage::matching(disk.written()?, &files), bytes, seed)
            }),
            Action::LoseWrite { is_misdirected, seed } => self.while_dead(|disk, on_disk| {
                let fuse = disk.fuse().context("only a FUSE disk can lose a write")?;
                on_disk.lose_write(fuse.daemon.ask(Command::DrawLostWrite { is_misdirected, seed })?)
            }),
            Action::StallThreads { .. } => anyhow::bail!("only a simulation can stall a thread"),
            Action::SetCpuShare { percent } => {
                self.throttle.set(percent)?;
                self.store.probe_not_stopped()
            }
            Action::SetClock(setting) => {
                let clock = self.traps.clock.as_mut().context("the node's clock was not made settable")?;
                clock.set(setting, self.store.state(), &mut self.traps.tracer)?;
                Ok(clock.probe(setting, self.store.state())?.evidence)
            }
            Action::SetClockRate { percent } => {
                let clock = self.traps.clock.as_mut().context("the node's clock was not made settable")?;
                clock.set_rate(percent, self.store.state(), &mut self.traps.tracer)?;
                Ok(clock.probe_rate(percent, self.store.state())?.evidence)
            }
            Action::ResetConnections(resets) => self.resetter.start(resets),
            Action::StopResets => Ok(self.resetter.schedule.stop()),
            Action::Arm { id, trigger } => {
                self.triggers.note_armed(id);
                self.disk.ask_daemon::<()>(Command::Arm(id, trigger.clone()))?;
                let (is_crash_point, armed) =
                    (trigger.reaction.fate() != Fate::Survives, Evidence::confirmed("the trigger is armed"));
                self.triggers.watch.arm(id, trigger);
                if is_crash_point { self.unless_served_from_outside(armed) } else { Ok(armed) }
            }
            Action::Disarm { id } => self.disarm(Some(id)),
            Action::DisarmAll => self.disarm(None),
            Action::Command(command) => self.command(command),
            Action::InjectDiskFault(fault) => self.unless_served_from_outside(self.disk.inject(fault)?),
            Action::HealDiskFault(kind) => match self.disk.fuse() {
                Some(fuse) => {
                    let healed = fuse.heal(kind)?;
                    self.traps.finish_slowed_syncs(|_| kind == DiskFaultKind::Slow).map(|()| healed)
                }
                None => Ok(Evidence::confirmed("this disk can't misbehave")),
            },
        }
    }

    /// For a fault that waits to be met. Whether or not it is met in time, it can't reach a server outside the node.
    fn unless_served_from_outside(&self, injected: Evidence) -> Result<Evidence> {
        Ok(self.store.unless_served_from_outside(injected.into())?.evidence)
    }

    /// Puts the next build's image and files in place, durably, since a power loss must not undo half of an upgrade.
    fn install_build(&mut self) -> Result<()> {
        if let Some(switch) = self.store.switch_image()? {
            self.disk.note_image(self.store.image_index(), switch)?;
        }
        if self.disk.may_be_mixed() {
            deviations::record(DeviationKind::MixedFiles, Scope::Node, Instant::now());
        }
        self.disk.rewrite_outdated()
    }

    /// Starts the store, which must be dead, or the command that takes its place.
    fn start(&mut self) -> Result<Evidence> {
        self.install_build()?;
        if self.held_ports.would_refuse_the_store() {
            deviations::record(DeviationKind::SurvivingSocket, Scope::Node, Instant::now());
        }
        self.triggers.observe_start(Instant::now());
        let (has_init, state) = (self.store.has_init(), self.store.state());
        if self.store.preparation.begin_start(has_init, &state) {
            drop(self.disk.wipe()?);
        }
        self.saved_preparation.write(&self.store.preparation)?;
        let started = self.store.start(&mut self.traps)?;
        self.finish_preparation().map(|()| started)
    }

    /// Starts the store if the command that took its place has just succeeded.
    fn finish_preparation(&mut self) -> Result<()> {
        if !self.store.has_finished_init() {
            return Ok(());
        }
        if self.store.has_unpacked_a_saved_disk() {
            self.store.unread_damage.take_list();
        }
        self.disk.flush()?;
        self.store.preparation.finish();
        self.saved_preparation.write(&self.store.preparation)?;
        if let Err(error) = self.store.start(&mut self.traps) {
            self.store.fail(format!("{error:#}"));
        }
        if self.store.has_failed_prelude {
            deviations::record(DeviationKind::UnfinishedRepair, Scope::Node, Instant::now());
        }
        Ok(())
    }

    fn command(&mut self, command: NodeCommand) -> Result<Evidence> {
        let side_command = self.store.side_command.as_ref();
        let (evidence, prelude) = match command {
            NodeCommand::Begin(command) => return self.store.begin_side_command(command),
            NodeCommand::Poll => return Ok(side_command.context("no command has begun")?.outcome()),
            NodeCommand::Cancel => {
                side_command.into_iter().for_each(SideCommand::cancel);
                return Ok(Evidence::confirmed("the command was killed"));
            }
            NodeCommand::ProbePrelude => return Ok(self.store.preparation.probe_prelude()),
            NodeCommand::Restore(command) => (self.act(Action::Wipe)?, command),
            NodeCommand::Repair(command) => match self.store.preparation.refusal_of_a_repair() {
                Some(refusal) => return Ok(refusal),
                None => (self.store.probe_dead()?, command),
            },
        };
        if evidence.confirmed {
            self.store.preparation.set_prelude(prelude);
            self.saved_preparation.write(&self.store.preparation)?;
        }
        Ok(evidence)
    }

    /// The store must be dead.
    fn reboot(&mut self) -> Result<()> {
        self.boot.again(self.traps.clock.as_ref().map_or(0, NodeClock::time_lost))?;
        self.traps.clock.iter_mut().for_each(NodeClock::note_reboot);
        Ok(())
    }

    fn lose_power(&mut self, seed: u64) -> Result<Evidence> {
        ensure!(self.disk.can_lose_power(), "the node's disk is a directory, which can't lose power");
        let _silence = network::silence()?;
        self.disk.cut_power()?;
        self.store.stop_as_fault()?;
        self.store.note_power_loss();
        log::note("cut the power");
        self.reboot()?;
        // The disk comes back whatever the probe finds.
        let dead = self.store.probe_dead()?;
        let outage = Outage::begin(self.outage.take())?;
        let outage = self.outage.insert(outage);
        // A server outside the node has lost no power, and nothing would restart it if it lost its listener.
        let surviving_sockets = if dead.confirmed { outage.destroy_sockets()? } else { Vec::new() };
        self.held_ports.note(&surviving_sockets);
        let mut lost = self.disk.lose_power(seed)?;
        if !surviving_sockets.is_empty() {
            lost.detail += &format!(
                "; this kernel could not destroy {}",
                count(surviving_sockets.len() as u64, "closed socket")
            );
        }
        Ok(if dead.confirmed { lost } else { dead })
    }

    fn disarm(&mut self, id: Option<u64>) -> Result<Evidence> {
        self.triggers.disarm(id);
        self.disk.ask_daemon::<()>(Command::Disarm(id))?;
        Ok(Evidence::confirmed("the trigger is disarmed"))
    }

    fn while_dead(
        &mut self,
        damage: impl FnOnce(&mut NodeDisk, &mut NodeFiles) -> Result<Evidence>,
    ) -> Result<Evidence> {
        let dead = self.store.probe_dead()?;
        if dead.confirmed {
            damage(&mut self.disk, &mut NodeFiles(&mut self.store.unread_damage))
        } else {
            Ok(dead)
        }
    }

    fn probe(&mut self, condition: Condition) -> Result<Observation> {
        if !matches!(condition, Condition::DiskFaultMet(_) | Condition::ConnectionsReset) {
            self.end_hold()?;
        }
        match condition {
            Condition::Running => {
                self.throttle.lift().and_then(|()| self.store.probe_running()).map(Observation::from)
            }
            Condition::ThreadStalled => anyhow::bail!("only a simulation can stall a thread"),
            Condition::CpuStarved => {
                self.store.unless_served_from_outside(self.throttle.probe(&self.store.state()))
            }
            Condition::Dead => self.store.probe_dead().map(Observation::from),
            Condition::Paused => self.store.unless_served_from_outside(self.store.probe_paused()?.into()),
            Condition::DiskFaultMet(kind) => {
                let fuse = self.disk.fuse().context("only a FUSE disk can misbehave")?;
                // A fault that has not been met is probed every few milliseconds.
                match fuse.daemon.ask::<Evidence>(Command::WasMet(kind))? {
                    met if met.confirmed => self.store.unless_served_from_outside(met.into()),
                    unmet => Ok(unmet.into()),
                }
            }
            Condition::FullDiskUnnoticed => {
                let fuse = self.disk.fuse().context("only a FUSE disk can be filled")?;
                Ok(fuse.daemon.ask::<Evidence>(Command::WasFullUnnoticed)?.into())
            }
            Condition::Hold { .. } => bail!("a node can't see the network's rules"),
            Condition::ConnectionsReset => Ok(self.resetter.schedule.probe().into()),
            Condition::ClockRate { percent } => {
                let clock = self.traps.clock.as_ref().context("the node's clock was not made settable")?;
                match clock.probe_rate(percent, self.store.state())? {
                    waiting if !waiting.settled => self.unless_stalled(waiting, percent == 0),
                    observation => self.store.unless_served_from_outside(observation),
                }
            }
            Condition::Clock(setting) => {
                let clock = self.traps.clock.as_mut().context("the node's clock was not made settable")?;
                let seen = clock.probe(setting, self.store.state())?;
                self.store.unless_served_from_outside(self.unless_stalled(seen, setting == Clock::True)?)
            }
        }
    }

    fn unless_stalled(&self, seen: Observation, is_heal: bool) -> Result<Observation> {
        let has_slowed_call = self.traps.next_slowed_sync().is_some();
        if seen.settled || !(has_slowed_call || self.disk.ask_daemon(Command::HoldsSlowedSync)?) {
            return Ok(seen);
        }
        let threads: usize = list_processes()?.iter().map(|process| process.threads.len()).sum();
        Ok(node_model::clocks::while_stalled(is_heal, threads))
    }
}
