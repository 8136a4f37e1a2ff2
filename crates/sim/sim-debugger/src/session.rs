//! Hands each observation to whatever wants it, and saves the nodes at the stop.

use std::fs;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fault_protocol::Party;
use history::NodeId;
use parking_lot::Mutex;
use results::timeline::MESSAGE_START_BYTES;
use sim_protocol::{Interest, NodeIndex, Observation, Observed};
use sim_supervisor::{Debugger, Simulation};

use crate::live::Live;
use crate::pcap::Capture;
use crate::timeline::{Lines, Timeline};
use crate::{CoreFile, Findings, Inspection, Until, core_file, disks};

/// Entries and calls are kept in memory.
const MAX_ENTRIES: usize = 1_000_000;
/// These two bound the time that a simulator can waste, and the size of a capture.
const MAX_OBSERVATIONS: u64 = 100_000_000;
const MAX_OBSERVED_BYTES: u64 = 16 << 30;

/// A handle to the debugger of one simulation.
#[derive(Clone)]
pub struct Session(Arc<Mutex<State>>);

struct State {
    inspection: Inspection,
    findings: Findings,
    lines: Lines,
    timeline: Timeline,
    capture: Option<Capture>,
    /// Set while gdb runs the simulation on from the stop.
    live: Option<Live>,
    observations: u64,
    observed_bytes: u64,
}

impl Session {
    /// Call it before any guest is started.
    pub fn attach(inspection: Inspection, simulation: &mut Simulation) -> Result<Session> {
        for (index, program) in inspection.probes.iter().enumerate() {
            let number = simulation.probe_calls(&program.path, program.offsets.clone())?;
            ensure!(number == index as u64, "the simulator lost count of the probed programs");
        }
        let (until, has_timeline) = (inspection.until.as_ref(), inspection.has_timeline);
        let stops_at_line = matches!(until, Some(Until::LogLine(_)));
        let whole_packets = inspection.pcap.as_ref().map(|_| u32::MAX);
        let interest = Interest {
            from: inspection.from,
            packet_bytes: whole_packets.or(has_timeline.then_some(MESSAGE_START_BYTES as u32)),
            has_syncs: has_timeline,
            has_output: has_timeline || stops_at_line,
            pause_at: if let Some(&Until::Time(time)) = until { Some(time) } else { None },
            pauses_at_output: stops_at_line,
            pauses_at_calls: until == Some(&Until::Call),
        };
        let session = Session(Arc::new(Mutex::new(State {
            capture: inspection.pcap.as_deref().map(Capture::create).transpose()?,
            live: None,
            inspection,
            findings: Findings::default(),
            lines: Lines::default(),
            timeline: Timeline::default(),
            observations: 0,
            observed_bytes: 0,
        })));
        simulation.attach(session.clone(), interest)?;
        Ok(session)
    }

    /// Whether it has reached its stop or given up, so that the rest of the run would show nothing.
    pub fn is_over(&self) -> bool {
        self.0.lock().is_over()
    }

    /// If there was no stop to wait for, the nodes are saved now.
    pub fn finish(self, simulation: &mut Simulation) -> Findings {
        let state = &mut *self.0.lock();
        state.live.take().into_iter().for_each(Live::finish);
        let saves_now = state.inspection.until.is_none() && !state.is_over();
        let saved = if saves_now { state.save_nodes(simulation) } else { Ok(()) };
        let flushed = state.capture.take().map_or(Ok(()), Capture::finish);
        state.note(saved.and(flushed));
        Findings {
            timeline: std::mem::take(&mut state.timeline.entries),
            ..std::mem::take(&mut state.findings)
        }
    }
}

impl Debugger for Session {
    fn attend(&mut self, simulation: &mut Simulation, observations: Vec<Observation>) -> ControlFlow<()> {
        let state = &mut *self.0.lock();
        let outcome = state.attend(simulation, observations);
        state.note(outcome);
        if state.is_over() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

impl State {
    fn is_over(&self) -> bool {
        self.findings.stopped_at.is_some() && self.live.is_none() || self.findings.error.is_some()
    }

    fn note(&mut self, outcome: Result<()>) {
        if let Err(error) = outcome {
            self.findings.error.get_or_insert(format!("{error:#}"));
        }
    }

    fn attend(&mut self, simulation: &mut Simulation, observations: Vec<Observation>) -> Result<()> {
        if let Some(live) = &mut self.live {
            if live.attend(simulation, observations)?.is_break() {
                self.live = None;
            }
            return Ok(());
        }
        let mut cause = None;
        let mut stops = matches!(self.inspection.until, Some(Until::Time(time)) if time <= simulation.now());
        for observation in observations {
            self.check_limits(&observation)?;
            let pid = if let Observed::Call(call) = &observation.what { Some(call.process) } else { None };
            let origin = (observation.node, pid);
            if self.take(simulation.hosts(), observation)? {
                (stops, cause) = (true, Some(origin));
            }
        }
        if stops {
            self.findings.stopped_at = Some(simulation.now());
            self.save_nodes(simulation)?;
            self.attach_gdb(simulation, cause)?;
        }
        Ok(())
    }

    /// `cause` is the node that has caused the stop, and the process if it has made a call.
    fn attach_gdb(
        &mut self,
        simulation: &mut Simulation,
        cause: Option<(NodeIndex, Option<u32>)>,
    ) -> Result<()> {
        let Some(setup) = &self.inspection.gdb else { return Ok(()) };
        let first = simulation.hosts().iter().position(|host| self.chosen(host).is_some());
        let (node, pid) =
            cause.or(first.map(|index| (NodeIndex(index as u16), None))).context("there is no node yet")?;
        let processes =
            simulation.list_processes(node)?.into_iter().filter(|it| pid.is_none_or(|pid| pid == it.pid));
        let process = processes
            .min_by_key(|process| !process.is_server)
            .context("the node has no process at the stop")?;
        self.live = Live::begin(setup, node, process, simulation)?;
        Ok(())
    }

    fn check_limits(&mut self, observation: &Observation) -> Result<()> {
        self.observations += 1;
        self.observed_bytes += observation.bytes() as u64;
        let limit = if self.timeline.entries.len() + self.findings.calls.len() >= MAX_ENTRIES {
            format!("{MAX_ENTRIES} entries to list")
        } else if self.observations > MAX_OBSERVATIONS || self.observed_bytes > MAX_OBSERVED_BYTES {
            format!("{MAX_OBSERVATIONS} events or {} GiB", MAX_OBSERVED_BYTES >> 30)
        } else {
            return Ok(());
        };
        let time = observation.time.as_secs_f64();
        anyhow::bail!("the limit of {limit} was reached at {time:.3} s; choose a shorter window")
    }

    /// The store's node that a host is, unless that is left out.
    fn chosen(&self, (_, party): &(String, Party)) -> Option<NodeId> {
        let Party::Node(node) = *party else { return None };
        (self.inspection.nodes.is_empty() || self.inspection.nodes.contains(&node)).then_some(node)
    }

    /// Returns whether it is what the session stops at.
    fn take(&mut self, hosts: &[(String, Party)], observation: Observation) -> Result<bool> {
        let Observation { time, node: index, what } = observation;
        let host = |NodeIndex(index)| &hosts[usize::from(index)];
        let (name, lists) = (&host(index).0, self.inspection.has_timeline);
        match (what, self.chosen(host(index))) {
            (Observed::Packet(packet), sender) => {
                let receiver = host(packet.receiver);
                if sender.or(self.chosen(receiver)).is_none() && !self.inspection.nodes.is_empty() {
                    return Ok(false);
                }
                if let Some(capture) = &mut self.capture {
                    self.findings.packets += capture.write(time, index, &packet)?;
                }
                if lists && packet.receiver != index {
                    self.timeline.add_packet(time, name, &receiver.0, packet);
                }
            }
            (Observed::Release(packet), _) => self.timeline.release(&packet),
            (_, None) | (Observed::Stepped { .. }, _) => {}
            (Observed::SyncBegan { thread, path }, _) => self.timeline.begin_sync(time, name, thread, path),
            (Observed::SyncEnded { thread, has_failed }, _) => {
                self.timeline.end_sync(time, thread, has_failed)
            }
            (Observed::Output { stream, bytes }, Some(node)) => {
                let lines = self.lines.completed_by(node, stream, &bytes);
                let is_awaited = |text: &str| lines.iter().any(|line| line.contains(text));
                let stops = matches!(&self.inspection.until, Some(Until::LogLine(text)) if is_awaited(text));
                lines.into_iter().filter(|_| lists).for_each(|line| self.timeline.add_line(time, name, line));
                return Ok(stops);
            }
            (Observed::Call(call), Some(node)) => return self.take_call(time, node, call),
        }
        Ok(false)
    }

    fn take_call(&mut self, time: Duration, node: NodeId, call: sim_protocol::Call) -> Result<bool> {
        let program = self.inspection.probes.get(call.program as usize);
        let program = program.filter(|program| program.offsets.binary_search(&call.offset).is_ok());
        let stops = program
            .context("the simulator told of a probe that does not exist")?
            .stops
            .contains(&call.offset);
        self.findings.calls.push((time, node, call));
        Ok(stops)
    }

    fn save_nodes(&mut self, simulation: &mut Simulation) -> Result<()> {
        let nodes = (0..).map(NodeIndex).zip(simulation.hosts());
        let nodes =
            Vec::from_iter(nodes.filter_map(|(index, host)| Some((index, self.chosen(host)?.to_string()))));
        for (index, node) in nodes {
            if let Some(folder) = self.inspection.disks.as_ref().map(|all| all.join(&node)) {
                disks::save(simulation, index, &folder)
                    .with_context(|| format!("can't save the disk of {node}"))?;
                self.findings.disks.push(folder);
            }
            let Some(folder) = self.inspection.cores.as_ref().map(|all| all.join(&node)) else { continue };
            fs::create_dir_all(&folder).with_context(|| format!("can't make {}", folder.display()))?;
            let mut room = core_file::MAX_BYTES_PER_NODE;
            for process in simulation.list_processes(index)? {
                let path = folder.join(format!("core.{}", process.pid));
                let threads = core_file::save(simulation, &process, &path, &mut room)
                    .with_context(|| format!("can't write {}", path.display()))?;
                let program = process.program.to_string_lossy().into_owned();
                self.findings.cores.push(CoreFile {
                    node: node.clone(),
                    pid: process.pid,
                    program,
                    threads,
                    path,
                });
            }
        }
        Ok(())
    }
}
