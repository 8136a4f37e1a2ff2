//! Lets gdb run one process of a stopped simulation onwards, by breakpoints and steps. It can change nothing.
//!
//! gdb's protocol is served by a thread of its own. Only the simulation's thread can reach the simulator, so during a pause
//! that one carries out the other's orders.

mod target;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use anyhow::{Context, Result};
use sim_protocol::{Interest, NodeIndex, Observation, Observed, ProcessEntry};
use sim_supervisor::Simulation;

use crate::GdbSetup;

/// How often a running simulation is paused, to see whether the user has interrupted it or the process has ended.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

enum Order {
    Ask(Box<dyn FnOnce(&mut Simulation) + Send>),
    /// The simulator keeps every breakpoint that it was ever given, and only these count.
    Resume {
        breakpoints: BTreeSet<u64>,
        stepped_thread: Option<u32>,
    },
}

enum Stop {
    Breakpoint { thread: u32 },
    Stepped { thread: u32 },
    Interrupted,
    Ended,
}

pub struct Live {
    node: NodeIndex,
    pid: u32,
    program: std::ffi::OsString,
    breakpoints: BTreeSet<u64>,
    orders: Receiver<Order>,
    stops: Sender<Stop>,
    is_interrupted: Arc<AtomicBool>,
}

impl Live {
    /// Waits for gdb to connect, and serves it until it resumes the process. `None` if it has left instead.
    pub fn begin(
        setup: &GdbSetup,
        node: NodeIndex,
        process: ProcessEntry,
        simulation: &mut Simulation,
    ) -> Result<Option<Live>> {
        let listener = UnixListener::bind(&setup.socket).context("can't make the socket for gdb")?;
        let ((order, orders), (stops, stopped), (connection, _)) = (channel(), channel(), listener.accept()?);
        let is_interrupted = Arc::<AtomicBool>::default();
        let program = match Path::new(&process.program).strip_prefix(fault_protocol::FILES) {
            Ok(name) => setup.shipped.join(name),
            Err(_) => process.program.clone().into(),
        };
        let target = target::Guest::new(process.pid, program, order, stopped, is_interrupted.clone());
        std::thread::Builder::new().spawn(move || target.serve(connection))?;
        let (pid, program, breakpoints) = (process.pid, process.program, BTreeSet::new());
        let mut live = Live { node, pid, program, breakpoints, orders, stops, is_interrupted };
        Ok(live.obey(simulation)?.is_continue().then_some(live))
    }

    /// Breaks once gdb has left, or the process has ended.
    pub fn attend(
        &mut self,
        simulation: &mut Simulation,
        observations: Vec<Observation>,
    ) -> Result<ControlFlow<()>> {
        let stop_at = |observation: &Observation| match &observation.what {
            Observed::Call(call) if call.process == self.pid && self.breakpoints.contains(&call.address) => {
                Some(Stop::Breakpoint { thread: call.thread })
            }
            &Observed::Stepped { thread } => Some(Stop::Stepped { thread }),
            _ => None,
        };
        let is_there = |process: &ProcessEntry| process.pid == self.pid && process.program == self.program;
        let stop = match observations.iter().find_map(stop_at) {
            Some(stop) => stop,
            None if !simulation.list_processes(self.node)?.iter().any(is_there) => Stop::Ended,
            None if self.is_interrupted.load(Ordering::Relaxed) => Stop::Interrupted,
            None => return watch(simulation).map(ControlFlow::Continue),
        };
        self.is_interrupted.store(false, Ordering::Relaxed);
        self.stops.send(stop).ok();
        self.obey(simulation)
    }

    fn obey(&mut self, simulation: &mut Simulation) -> Result<ControlFlow<()>> {
        for order in &self.orders {
            match order {
                Order::Ask(question) => question(simulation),
                Order::Resume { breakpoints, stepped_thread } => {
                    self.breakpoints = breakpoints;
                    simulation.single_step(stepped_thread)?;
                    return watch(simulation).map(ControlFlow::Continue);
                }
            }
        }
        simulation.single_step(None)?;
        Ok(ControlFlow::Break(()))
    }

    /// Tells gdb that the run has ended, and waits for it to leave.
    pub fn finish(self) {
        self.stops.send(Stop::Ended).ok();
        self.orders.iter().for_each(drop);
    }
}

fn watch(simulation: &mut Simulation) -> Result<()> {
    let pause_at = Some(simulation.now() + CHECK_INTERVAL);
    Ok(simulation.observe(Interest { pause_at, pauses_at_calls: true, ..Interest::default() })?)
}
