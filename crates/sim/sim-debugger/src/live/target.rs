//! One guest process, as gdb's remote protocol sees it.

use std::collections::BTreeSet;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

use anyhow::{Context, Result};
use gdbstub::common::{Pid, Signal, Tid};
use gdbstub::stub::run_blocking::{BlockingEventLoop, Event, WaitForStopReasonError};
use gdbstub::stub::{GdbStub, MultiThreadStopReason};
use gdbstub::target::ext::auxv::{Auxv, AuxvOps};
use gdbstub::target::ext::base::BaseOps;
use gdbstub::target::ext::base::multithread::{
    MultiThreadBase, MultiThreadResume, MultiThreadResumeOps, MultiThreadSchedulerLocking,
    MultiThreadSchedulerLockingOps, MultiThreadSingleStep, MultiThreadSingleStepOps,
};
use gdbstub::target::ext::breakpoints::{Breakpoints, BreakpointsOps, SwBreakpoint, SwBreakpointOps};
use gdbstub::target::ext::exec_file::{ExecFile, ExecFileOps};
use gdbstub::target::{Target, TargetError, TargetResult};
use gdbstub_arch::x86::X86_64_SSE;
use gdbstub_arch::x86::reg::X86_64CoreRegs;
use sim_protocol::ProcessImage;
use sim_supervisor::Simulation;

use super::{Order, Stop};
use crate::core_file::auxiliary_vector;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Where FXSAVE stores the SSE registers.
const XMM_AT: usize = 160;

pub struct Guest {
    pid: u32,
    /// On this machine.
    program: PathBuf,
    orders: Sender<Order>,
    stops: Receiver<Stop>,
    is_interrupted: Arc<AtomicBool>,
    /// As of the last stop.
    image: Option<ProcessImage>,
    breakpoints: BTreeSet<u64>,
    stepped_thread: Option<u32>,
    /// Whether gdb takes all other threads to stand still.
    is_locked: bool,
}

impl Guest {
    pub(super) fn new(
        pid: u32,
        program: PathBuf,
        orders: Sender<Order>,
        stops: Receiver<Stop>,
        is_interrupted: Arc<AtomicBool>,
    ) -> Guest {
        let (image, breakpoints, stepped_thread, is_locked) = Default::default();
        Guest { pid, program, orders, stops, is_interrupted, image, breakpoints, stepped_thread, is_locked }
    }

    /// However this ends, the simulation's thread learns of it as the channel closes, and gdb tells the user.
    pub fn serve(mut self, connection: UnixStream) {
        if self.look().is_ok() {
            GdbStub::new(connection).run_blocking::<Guest>(&mut self).ok();
        }
    }

    fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Simulation) -> T + Send + 'static,
    ) -> Result<T> {
        let (answer, answered) = channel();
        self.orders.send(Order::Ask(Box::new(move |simulation| _ = answer.send(question(simulation))))).ok();
        answered.recv().context("the simulation has ended")
    }

    fn look(&mut self) -> Result<()> {
        let pid = self.pid;
        self.image = Some(self.ask(move |simulation| simulation.describe_process(pid))??);
        Ok(())
    }

    fn image(&self) -> &ProcessImage {
        self.image.as_ref().expect("nothing is served before the first look")
    }

    fn reason_for(&mut self, stop: Stop) -> Result<MultiThreadStopReason<u64>> {
        let id = |thread: u32| Tid::new(thread as usize).context("a thread has no id");
        if let Stop::Ended = stop {
            return Ok(MultiThreadStopReason::Terminated(Signal::SIGKILL));
        }
        self.look()?;
        Ok(match stop {
            Stop::Breakpoint { thread } => MultiThreadStopReason::SwBreak(id(thread)?),
            Stop::Stepped { thread } => {
                MultiThreadStopReason::SignalWithThread { tid: id(thread)?, signal: Signal::SIGTRAP }
            }
            _ => MultiThreadStopReason::Signal(Signal::SIGINT),
        })
    }
}

/// The part of `all` that gdb has asked for.
fn copy_part(all: &[u8], offset: u64, length: usize, buffer: &mut [u8]) -> usize {
    let part = all.iter().skip(offset as usize).take(length);
    buffer.iter_mut().zip(part).map(|(to, byte)| *to = *byte).count()
}

impl BlockingEventLoop for Guest {
    type Target = Guest;
    type Connection = UnixStream;
    type StopReason = MultiThreadStopReason<u64>;

    fn wait_for_stop_reason(
        guest: &mut Guest,
        connection: &mut UnixStream,
    ) -> Result<Event<Self::StopReason>, WaitForStopReasonError<anyhow::Error, std::io::Error>> {
        loop {
            let stop = match guest.stops.recv_timeout(POLL_INTERVAL) {
                Err(RecvTimeoutError::Timeout) => {
                    match read_if_ready(connection).map_err(WaitForStopReasonError::Connection)? {
                        Some(byte) => return Ok(Event::IncomingData(byte)),
                        None => continue,
                    }
                }
                stop => stop.unwrap_or(Stop::Ended),
            };
            return guest.reason_for(stop).map(Event::TargetStopped).map_err(WaitForStopReasonError::Target);
        }
    }

    fn on_interrupt(guest: &mut Guest) -> Result<Option<Self::StopReason>> {
        guest.is_interrupted.store(true, Ordering::Relaxed);
        Ok(None)
    }
}

fn read_if_ready(connection: &mut UnixStream) -> std::io::Result<Option<u8>> {
    connection.set_nonblocking(true)?;
    let mut byte = [0];
    let outcome = std::io::Read::read_exact(connection, &mut byte);
    connection.set_nonblocking(false)?;
    match outcome {
        Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => Ok(None),
        outcome => outcome.map(|()| Some(byte[0])),
    }
}

impl Target for Guest {
    type Arch = X86_64_SSE;
    type Error = anyhow::Error;

    fn base_ops(&mut self) -> BaseOps<'_, X86_64_SSE, anyhow::Error> {
        BaseOps::MultiThread(self)
    }

    fn support_breakpoints(&mut self) -> Option<BreakpointsOps<'_, Self>> {
        Some(self)
    }

    fn support_auxv(&mut self) -> Option<AuxvOps<'_, Self>> {
        Some(self)
    }

    fn support_exec_file(&mut self) -> Option<ExecFileOps<'_, Self>> {
        Some(self)
    }
}

impl MultiThreadBase for Guest {
    fn read_registers(&mut self, registers: &mut X86_64CoreRegs, id: Tid) -> TargetResult<(), Self> {
        let thread =
            self.image().threads.iter().find(|it| it.id as usize == id.get()).ok_or(TargetError::NonFatal)?;
        let [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15] = thread.registers;
        registers.regs = [rax, rbx, rcx, rdx, rsi, rdi, rbp, rsp, r8, r9, r10, r11, r12, r13, r14, r15];
        (registers.rip, registers.eflags) = (thread.rip, thread.flags as u32);
        let vectors = thread.floating_point.get(XMM_AT..).unwrap_or_default().as_chunks().0;
        registers.xmm.iter_mut().zip(vectors).for_each(|(to, bytes)| *to = u128::from_le_bytes(*bytes));
        Ok(())
    }

    fn write_registers(&mut self, _: &X86_64CoreRegs, _: Tid) -> TargetResult<(), Self> {
        Err(TargetError::NonFatal)
    }

    fn read_addrs(&mut self, start: u64, buffer: &mut [u8], _: Tid) -> TargetResult<usize, Self> {
        let mapping = self
            .image()
            .mappings
            .iter()
            .find(|it| it.addresses.contains(&start))
            .ok_or(TargetError::NonFatal)?;
        let (pid, length) = (self.pid, buffer.len().min((mapping.addresses.end - start) as usize));
        buffer.fill(0);
        let mut done = 0;
        while done < length {
            let rest = start + done as u64..start + length as u64;
            let piece =
                self.ask(move |simulation| simulation.read_memory(pid, rest)).and_then(|piece| Ok(piece?));
            let piece = piece.map_err(TargetError::Fatal)?;
            let at = (piece.address - start) as usize;
            done = at + piece.bytes.len();
            buffer[at..done].copy_from_slice(&piece.bytes);
        }
        Ok(length)
    }

    fn write_addrs(&mut self, _: u64, _: &[u8], _: Tid) -> TargetResult<(), Self> {
        Err(TargetError::NonFatal)
    }

    fn list_active_threads(&mut self, add: &mut dyn FnMut(Tid)) -> Result<()> {
        self.image().threads.iter().filter_map(|thread| Tid::new(thread.id as usize)).for_each(add);
        Ok(())
    }

    fn support_resume(&mut self) -> Option<MultiThreadResumeOps<'_, Self>> {
        Some(self)
    }
}

impl MultiThreadResume for Guest {
    fn resume(&mut self) -> Result<()> {
        // gdb locks the scheduler to step over a breakpoint, and then can't take a stop of another thread.
        let is_alone = self.is_locked && self.stepped_thread.is_some();
        let breakpoints = if is_alone { BTreeSet::new() } else { self.breakpoints.clone() };
        self.orders.send(Order::Resume { breakpoints, stepped_thread: self.stepped_thread }).ok();
        Ok(())
    }

    fn clear_resume_actions(&mut self) -> Result<()> {
        (self.stepped_thread, self.is_locked) = (None, false);
        Ok(())
    }

    fn set_resume_action_continue(&mut self, _: Tid, _: Option<Signal>) -> Result<()> {
        Ok(())
    }

    fn support_single_step(&mut self) -> Option<MultiThreadSingleStepOps<'_, Self>> {
        Some(self)
    }

    fn support_scheduler_locking(&mut self) -> Option<MultiThreadSchedulerLockingOps<'_, Self>> {
        Some(self)
    }
}

impl MultiThreadSingleStep for Guest {
    fn set_resume_action_step(&mut self, thread: Tid, _: Option<Signal>) -> Result<()> {
        self.stepped_thread = Some(thread.get().try_into()?);
        Ok(())
    }
}

impl MultiThreadSchedulerLocking for Guest {
    fn set_resume_action_scheduler_lock(&mut self) -> Result<()> {
        self.is_locked = true;
        Ok(())
    }
}

impl Breakpoints for Guest {
    fn support_sw_breakpoint(&mut self) -> Option<SwBreakpointOps<'_, Self>> {
        Some(self)
    }
}

impl SwBreakpoint for Guest {
    fn add_sw_breakpoint(&mut self, address: u64, _: usize) -> TargetResult<bool, Self> {
        let pid = self.pid;
        let is_set =
            self.ask(move |it| it.set_breakpoint(pid, address).is_ok()).map_err(TargetError::Fatal)?;
        self.breakpoints.extend(is_set.then_some(address));
        Ok(is_set)
    }

    fn remove_sw_breakpoint(&mut self, address: u64, _: usize) -> TargetResult<bool, Self> {
        Ok(self.breakpoints.remove(&address))
    }
}

impl Auxv for Guest {
    fn get_auxv(&self, offset: u64, length: usize, buffer: &mut [u8]) -> TargetResult<usize, Self> {
        Ok(copy_part(&auxiliary_vector(self.image()), offset, length, buffer))
    }
}

impl ExecFile for Guest {
    fn get_exec_file(
        &self,
        _: Option<Pid>,
        offset: u64,
        length: usize,
        buffer: &mut [u8],
    ) -> TargetResult<usize, Self> {
        Ok(copy_part(self.program.as_os_str().as_encoded_bytes(), offset, length, buffer))
    }
}
