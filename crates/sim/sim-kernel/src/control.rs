//! Carries out the supervisor's requests, and gathers what it is to be told.

use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use fault_protocol::MAX_CLOCK_RATE_PERCENT;
use sim_protocol::{
    Answer, Command, Event, Exit, Failure, GuestId, GuestSpec, NodeIndex, NodeSpec, Report, Request, Role,
    Stream, Timed, WORK_PER_REPORT,
};

use crate::Kernel;
use crate::abi::{Outcome, Stop};
use crate::clock::{Nanos, nanos};
use crate::files::PipeId;
use crate::process::{MAX_SIGNAL, Pid, SignalInfo};

const BYTES_PER_UNIT_OF_WORK: usize = 1024;
const OUTPUT_BYTES_PER_REPORT: usize = 1 << 20;
const MAX_NODES: usize = 2048;
const MAX_CPUS: u8 = 64;
const MAX_NAME_BYTES: usize = 64;

pub struct Guest {
    pub node: NodeIndex,
    pub role: Role,
    pub sees_shared_folder: bool,
    pub first_process: Pid,
    pub stdin: PipeId,
}

#[derive(Default)]
pub struct Outbox {
    /// The true time at which the simulation stops for the next request.
    pub until: Nanos,
    pub is_finished: bool,
    is_urgent: bool,
    pub answer: Option<Answer>,
    pub events: Vec<Timed>,
    output_bytes: usize,
    work: u64,
    failure: Option<Failure>,
}

impl Kernel {
    pub(crate) fn is_report_due(&self) -> bool {
        let outbox = &self.outbox;
        let is_for_debugger = self.debugging.is_paused || self.is_pause_due();
        outbox.is_urgent || self.now >= outbox.until || outbox.work >= WORK_PER_REPORT || is_for_debugger
    }

    pub(crate) fn charge(&mut self, units: u64) {
        self.outbox.work += units;
        if !self.work.spend(units, Duration::from_nanos(self.now)) {
            let busiest =
                self.nodes.iter().max_by_key(|node| node.state.calls).map(|node| node.spec.name.clone());
            self.end_with(Failure::Storm { busiest: busiest.unwrap_or_default() });
        }
    }

    pub(crate) fn charge_for_bytes(&mut self, bytes: usize) {
        self.charge((bytes / BYTES_PER_UNIT_OF_WORK) as u64);
    }

    pub fn report(&mut self) -> Report {
        let mut report = Report {
            now: Duration::from_nanos(self.now),
            idle_until: Duration::from_nanos(self.idle_until()),
            pause: self.debugging.is_paused.then(|| self.take_observations()),
            answer: self.outbox.answer.take(),
            events: Vec::new(),
            trace: self.trace.hash,
            calls: Vec::new(),
            counters: self.counters,
            failure: None,
        };
        if report.pause.is_none() {
            let outbox = &mut self.outbox;
            (outbox.is_urgent, outbox.output_bytes, outbox.work) = (outbox.failure.is_some(), 0, 0);
            report.events = std::mem::take(&mut outbox.events);
            report.calls = std::mem::take(&mut self.trace.records);
            report.failure = outbox.failure.clone();
        }
        report
    }

    /// `at` is when the request is made. The supervisor may have skipped idle time since the last report.
    pub fn obey(&mut self, at: Duration, request: Request) {
        self.now = nanos(at).clamp(self.now, self.idle_until());
        match request {
            Request::Command(command) => {
                self.outbox.answer = Some(self.carry_out(command).unwrap_or_else(Answer::Refused));
                self.outbox.is_urgent |= !self.debugging.is_paused;
            }
            Request::Resume => self.debugging.is_paused = false,
            Request::Run { inputs, until } => {
                for (guest, bytes) in inputs {
                    if let Some(guest) = self.guests.get(&guest) {
                        self.feed_pipe(guest.stdin, &bytes);
                    }
                }
                self.outbox.until = nanos(until);
            }
            Request::Finish => {
                for node in 0..self.nodes.len() {
                    for pid in self.live_processes(NodeIndex(node as u16)) {
                        self.host.end_space(self.processes[pid].space);
                    }
                }
                self.outbox.is_finished = true;
            }
        }
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.outbox.events.push(Timed { time: Duration::from_nanos(self.now), event });
        self.outbox.is_urgent = true;
    }

    pub(crate) fn emit_output(&mut self, id: GuestId, stream: Stream, bytes: Vec<u8>) {
        let (guest, was_urgent) = (&self.guests[&id], self.outbox.is_urgent);
        let is_awaited = match guest.role {
            Role::Client => stream == Stream::Stdout,
            Role::Store => self.nodes[guest.node].is_log_watched,
        };
        if guest.role == Role::Store {
            self.observe_output(guest.node, stream, &bytes);
        }
        self.outbox.output_bytes += bytes.len();
        self.emit(Event::Output { guest: id, stream, bytes });
        self.outbox.is_urgent =
            was_urgent || is_awaited || self.outbox.output_bytes >= OUTPUT_BYTES_PER_REPORT;
    }

    pub(crate) fn end_with(&mut self, failure: Failure) {
        self.outbox.failure.get_or_insert(failure);
        self.outbox.is_urgent = true;
    }

    /// For work in the current thread whose failure can't be returned to the guest.
    pub(crate) fn end_if_failed(&mut self, call: &str, outcome: Outcome<()>) {
        match outcome {
            Ok(()) => {}
            Err(Stop::Unsupported(what)) => {
                let (node, program) = self.whereabouts();
                self.end_with(Failure::Unsupported { node, program, call: call.to_owned(), what });
            }
            Err(Stop::Host(error)) => self.end_with(Failure::Host(format!("{call}: {error}"))),
            Err(other) => self.end_with(Failure::Host(format!("{call}: {other:?}"))),
        }
    }

    /// The names of the current node and program.
    pub(crate) fn whereabouts(&self) -> (String, String) {
        let program = self.processes.get(self.current.process).map(|process| &process.program[..]);
        (self.node().spec.name.clone(), String::from_utf8_lossy(program.unwrap_or_default()).into_owned())
    }

    fn carry_out(&mut self, command: Command) -> Result<Answer, String> {
        if let Some(NodeIndex(node)) =
            node_of(&command).filter(|node| usize::from(node.0) >= self.nodes.len())
        {
            return Err(format!("there is no node {node}"));
        }
        match command {
            Command::AddNode(spec) => {
                return self.check_node(&spec).map(|()| Answer::Node(self.add_node(spec)));
            }
            Command::Spawn(spec) => {
                let cannot_run =
                    |stop| describe(&format!("run {:?}", spec.command.first().map_or("", |it| it)), stop);
                return self.spawn(&spec).map(Answer::Guest).map_err(cannot_run);
            }
            Command::Signal(guest, signal) => {
                let pid = self.guest(guest)?.first_process;
                if !(1..=MAX_SIGNAL).contains(&signal) {
                    return Err(format!("there is no signal {signal}"));
                }
                self.signal_process(pid, SignalInfo::sent(signal, libc::SI_USER, Pid(0)));
            }
            Command::KillGuest(guest) => {
                let mut victims = self.live_processes(self.guest(guest)?.node);
                victims.retain(|&pid| self.processes[pid].guest == guest);
                victims.iter().for_each(|&pid| self.end_process(pid, Exit::Signal(libc::SIGKILL)));
                return Ok(Answer::Count(victims.len() as u64));
            }
            Command::Kill(node) => return Ok(Answer::Count(self.kill_node(node))),
            Command::SetPaused(node, is_paused) => self.set_paused(node, is_paused),
            Command::SetStalls(node, longest) => self.set_stalls(node, nanos(longest)),
            Command::Terminate(node, pid) => {
                if self.live_processes(node).contains(&Pid(pid)) {
                    self.signal_process(Pid(pid), SignalInfo::sent(libc::SIGTERM, libc::SI_USER, Pid(0)));
                }
            }
            Command::PowerLoss { node, seed } => return Ok(Answer::Evidence(self.lose_power(node, seed))),
            Command::SetOutage(node, is_off) => self.set_outage(node, is_off),
            Command::Damage { node, damage, seed } => {
                return self
                    .damage(node, damage, seed)
                    .map(Answer::Evidence)
                    .map_err(|error| error.to_string());
            }
            Command::Survey(pairs) => return self.survey(&pairs).map(Answer::Transits),
            Command::CountHeld(node, hold) => return Ok(Answer::Held(self.count_held(node, hold))),
            Command::TryCanary(node, request) => {
                return Ok(Answer::Count(
                    self.try_canary(node, request).map_or_else(|errno| errno as u64, |()| 0),
                ));
            }
            Command::TakeIoError(node) => {
                return Ok(Answer::Age(self.with_disk(node, |disk| disk.take_io_error())));
            }
            Command::AddProbes { path, offsets } => {
                return self
                    .add_probes(&path, &offsets)
                    .map(Answer::Count)
                    .map_err(|stop| describe(&format!("probe {path}"), stop));
            }
            Command::FirstHits(file) => {
                return self.first_hits(file).map(Answer::Hits).ok_or(format!("there is no program {file}"));
            }
            Command::ListFiles(node) => return Ok(Answer::Files(self.list_files(node))),
            Command::ListProcesses(node) => return Ok(Answer::Processes(self.list_processes(node))),
            Command::Debug(command) => return self.carry_out_for_debugger(command),
            Command::Wipe(node) => self.wipe(node),
            Command::Reseed(seed) => self.reseed(seed),
            Command::SetRules(rules) => self.set_rules(rules),
            Command::ResetConnections { node, of_nodes, of_clients } => {
                return Ok(Answer::Count(self.reset_connections(node, of_nodes, of_clients)));
            }
            Command::SetClockOffset(node, millis) => {
                self.set_clocks(node, |clocks, _| clocks.set_offset(millis))
            }
            Command::SetClockRate(node, percent) => {
                if percent.unsigned_abs() > MAX_CLOCK_RATE_PERCENT {
                    return Err(format!("a clock's rate can change by {MAX_CLOCK_RATE_PERCENT}% at most"));
                }
                self.set_clocks(node, |clocks, now| clocks.set_rate(now, percent));
            }
            Command::InjectDiskFault(node, fault) => self.with_disk(node, |disk| disk.inject(fault)),
            Command::HealDiskFault(node, kind) => self.with_disk(node, |disk| disk.heal(kind)),
            Command::DiskFaultMet(node, kind) => {
                return Ok(Answer::DiskFaultMet(self.with_disk(node, |disk| disk.met(kind))));
            }
            Command::Flush(node) => self.flush_disk(node),
            Command::WriteFile { node, path, contents } => {
                self.put_file(node, &path, &contents)
                    .map_err(|stop| describe(&format!("write {path}"), stop))?;
            }
            Command::ReadFile { node, path, offset } => {
                let bytes = self.get_file(node, path.as_bytes(), offset);
                return bytes
                    .map(Answer::Bytes)
                    .map_err(|stop| describe(&format!("read {}", path.display()), stop));
            }
            Command::Arm { node, id, trigger } => {
                self.with_disk(node, |disk| disk.node.watch.arm(id, trigger))
            }
            Command::Disarm(node, id) => self.with_disk(node, |disk| disk.node.watch.disarm(id)),
            Command::TakeFileEvents(node) => {
                let now = Duration::from_nanos(self.now);
                return Ok(Answer::FileEvents(self.with_disk(node, |disk| disk.node.watch.take_trace(now))));
            }
            Command::HashHostFiles { except } => return Ok(Answer::Hashes(self.hash_host_files(&except))),
            Command::ListMissingFiles => return Ok(Answer::Paths(self.host_files.missing.list())),
            Command::WatchLog(node, is_watched) => self.nodes[node].is_log_watched = is_watched,
            Command::Inspect(node) => return Ok(Answer::State(self.inspect(node))),
        }
        Ok(Answer::Done)
    }

    fn guest(&self, id: GuestId) -> Result<&Guest, String> {
        self.guests.get(&id).ok_or_else(|| format!("there is no guest {}", id.0))
    }

    fn check_node(&self, spec: &NodeSpec) -> Result<(), String> {
        let NodeSpec { name, address, .. } = spec;
        let paths = || spec.mounts.iter().flat_map(|mount| [&mount.guest_path, &mount.host_path]);
        if self.nodes.len() >= MAX_NODES {
            Err(format!("a simulation has {MAX_NODES} nodes at most"))
        } else if self.network.addresses.contains_key(address)
            || address.is_loopback()
            || address.is_unspecified()
        {
            Err(format!("the address {address} is not free"))
        } else if !(1..=MAX_CPUS).contains(&spec.cpus) || name.len() > MAX_NAME_BYTES {
            Err(format!(
                "a node has 1 to {MAX_CPUS} processors, and a name of {MAX_NAME_BYTES} bytes at most"
            ))
        } else if spec.disk.capacity < 1 << 20 {
            Err("a node's disk has 1 MiB at least".to_owned())
        } else if let Some(path) = paths().find(|path| !path.starts_with('/') || path.ends_with('/')) {
            Err(format!("the mount's path {path:?} must begin with a slash, and end without one"))
        } else {
            Ok(())
        }
    }
}

pub fn describe(action: &str, stop: Stop) -> String {
    match stop {
        Stop::Errno(errno) => format!("cannot {action}: {}", std::io::Error::from_raw_os_error(errno)),
        Stop::Unsupported(what) => format!("cannot {action}: the simulator does not emulate {what}"),
        other => format!("cannot {action}: {other:?}"),
    }
}

fn node_of(command: &Command) -> Option<NodeIndex> {
    use Command::*;
    match *command {
        AddNode(_) | Signal(..) | KillGuest(_) | SetRules(_) | Survey(_) | HashHostFiles { .. } => None,
        ListMissingFiles | AddProbes { .. } | FirstHits(_) | Debug(_) | Reseed(_) => None,
        Spawn(GuestSpec { node, .. })
        | Kill(node)
        | SetPaused(node, _)
        | SetStalls(node, _)
        | PowerLoss { node, .. }
        | Wipe(node) => Some(node),
        ResetConnections { node, .. }
        | SetClockOffset(node, _)
        | SetClockRate(node, _)
        | WatchLog(node, _)
        | Inspect(node) => Some(node),
        InjectDiskFault(node, _) | HealDiskFault(node, _) | DiskFaultMet(node, _) | Flush(node) => Some(node),
        Terminate(node, _) | SetOutage(node, _) | Damage { node, .. } | CountHeld(node, _) => Some(node),
        TryCanary(node, _) | TakeIoError(node) | ListFiles(node) | ListProcesses(node) => Some(node),
        WriteFile { node, .. } | ReadFile { node, .. } => Some(node),
        Arm { node, .. } | Disarm(node, _) | TakeFileEvents(node) => Some(node),
    }
}
