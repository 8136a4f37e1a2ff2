//! Takes the registers of each of the store's threads, from which [another process](crate::evidence) unwinds their stacks.
//!
//! One thread is stopped at a time, for some microseconds, and goes on with the call that it was in.

use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use stacks::{Registers, Sample, Thread};

use super::processes::{self, status_field};
use super::tracee::{self, Tracee};
use super::tracer::Tracer;

/// Init does nothing else meanwhile, so the threads that are left after this long get no stack.
const MAX_TIME: Duration = Duration::from_millis(500);
const MAX_PROCESSES: usize = 64;
const MAX_THREADS: usize = 2048;
const TOP_OF_STACK_WORDS: usize = 1024;

pub fn take(tracer: &mut Tracer) -> Result<Vec<Sample>> {
    let (began, mut samples) = (Instant::now(), Vec::new());
    for process in processes::list_processes()?.into_iter().take(MAX_PROCESSES) {
        let maps = processes::read(process.threads[0].id, "maps").unwrap_or_default();
        let sample = |thread: &processes::Thread| {
            let (id, is_running) = (thread.id, thread.state == 'R');
            let name = processes::read(id, "comm").unwrap_or_default().trim_end().to_owned();
            let state = match (thread.state, processes::read(id, "wchan").filter(|it| it.len() > 1)) {
                ('R', _) => "running".to_owned(),
                ('S', place) => format!("sleeping in {}", place.unwrap_or("the kernel".into())),
                ('D', place) => format!("blocked in {}", place.unwrap_or("the kernel".into())),
                _ => "stopped".to_owned(),
            };
            let can_stop = matches!(thread.state, 'R' | 'S') && began.elapsed() < MAX_TIME;
            let (registers, top_of_stack) =
                can_stop.then(|| stop_and_look(id, is_running, tracer)).flatten().unzip();
            let (registers, top_of_stack) =
                (registers.or_else(|| registers_in_call(id)), top_of_stack.unwrap_or_default());
            Thread { id: id.as_raw(), name, state, registers, top_of_stack }
        };
        let threads = process.threads.iter().take(MAX_THREADS).map(sample).collect();
        if process.name == "java" && maps.contains("/libjvm.so") {
            ask_for_thread_dump(process.pid);
        }
        samples.push(Sample { pid: process.pid.as_raw(), name: process.name, maps, threads });
    }
    Ok(samples)
}

#[cfg(target_arch = "x86_64")]
fn stop_and_look(thread: Pid, is_running: bool, tracer: &mut Tracer) -> Option<(Registers, Vec<u64>)> {
    let mut tracee = Tracee::seize(thread, tracer).ok()?;
    let found = tracee.stops_soon().ok()?.then(|| tracee.registers())?.ok()?;
    let pairs = (found.rsp..).step_by(16).take(if is_running { TOP_OF_STACK_WORDS / 2 } else { 0 });
    let top_of_stack = pairs.map_while(|address| tracee::read_words(thread, address)).flatten().collect();
    Some((Registers { instruction: found.rip, stack: found.rsp, frame: found.rbp }, top_of_stack))
}

#[cfg(not(target_arch = "x86_64"))]
fn stop_and_look(_: Pid, _: bool, _: &mut Tracer) -> Option<(Registers, Vec<u64>)> {
    None
}

/// Linux shows these two of any thread that is not running. Without the frame pointer a stack may end early.
fn registers_in_call(thread: Pid) -> Option<Registers> {
    let call = processes::read(thread, "syscall")?;
    let mut last =
        call.split_whitespace().rev().map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok());
    Some(Registers { instruction: last.next()??, stack: last.next()??, frame: 0 })
}

/// Only a JVM can name its generated code. It logs its threads at SIGQUIT and runs on, unless it was told not to catch that.
fn ask_for_thread_dump(process: Pid) {
    let status = processes::read(process, "status").unwrap_or_default();
    let caught = status_field(&status, "SigCgt").and_then(|mask| u64::from_str_radix(mask, 16).ok());
    if caught.is_some_and(|mask| mask & 1 << (Signal::SIGQUIT as i32 - 1) != 0) {
        kill(process, Signal::SIGQUIT).ok();
    }
}
