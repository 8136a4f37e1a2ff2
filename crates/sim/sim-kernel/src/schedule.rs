//! Chooses the thread that runs next, and advances virtual time.
//!
//! Address spaces take turns, and one keeps its turn until all of its threads wait or its quantum ends, since a switch
//! between real processes costs many times what a call does. Within a space the seed picks the thread.
//!
//! A stop for the supervisor draws nothing and changes no choice. So the trace does not depend on where a run was stopped.

use std::collections::VecDeque;

use rand::Rng;
use sim_protocol::NodeIndex;

use crate::abi::{Outcome, Restart, Stop};
use crate::clock::{Clock, Deadline, MICROSECOND, NEVER, Nanos};
use crate::process::{Pid, Process, Thread};
use crate::random::{Random, log_uniform};
use crate::timers::Timer;
use crate::{Context, Kernel, SpaceId};

/// The virtual time of a call or a trap. Computing takes none, so this is what ends a loop that polls a clock.
pub const CALL_COST: Nanos = 500;
const QUANTUM: Nanos = 200 * MICROSECOND;
/// Linux's default, by which a timeout may be late.
const TIMER_SLACK: Nanos = 50 * MICROSECOND;

/// What the process that has the baton is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Run [`Kernel::context`] until it traps, and pass that to [`Kernel::handle`].
    Run,
    /// Pass the baton to the process of this space.
    Switch(SpaceId),
    /// Copy this process. The copy is that space's, and waits for the baton.
    Fork(SpaceId),
    /// Send [`Kernel::report`], and pass the next request to [`Kernel::obey`].
    Report,
    /// Every other process has been dismissed.
    Exit,
}

#[derive(Clone, Copy, Default)]
pub struct Current {
    pub thread: Pid,
    pub process: Pid,
    pub space: SpaceId,
    pub node: NodeIndex,
}

pub struct Scheduler {
    /// Spaces that may have a runnable thread. The first has the turn.
    queue: VecDeque<SpaceId>,
    turn_ends: Option<Nanos>,
    /// Whether the current thread keeps the processor, if it can run and its space has the turn.
    keeps_thread: bool,
    /// One call in so many lets another thread run. Each seed has its own, since some races need long undisturbed stretches.
    calls_per_switch: u32,
    /// How many more calls do not, of those that are made while another thread could run.
    calls_before_switch: u32,
    /// One call in so many sets a breakpoint at an atomic instruction again.
    pub calls_per_breakpoint: u32,
}

impl Scheduler {
    pub fn new(random: &mut Random) -> Scheduler {
        let [calls_per_switch, calls_per_breakpoint] =
            [1..6, 5..9].map(|bits| log_uniform(random, bits) as u32);
        Scheduler {
            queue: VecDeque::new(),
            turn_ends: None,
            keeps_thread: false,
            calls_per_switch,
            calls_before_switch: 0,
            calls_per_breakpoint,
        }
    }
}

impl Kernel {
    /// `me` is the space whose process is asking.
    pub fn step(&mut self, me: SpaceId) -> Step {
        loop {
            match self.pending_forks.front() {
                Some(&(parent, _)) if parent != me => return Step::Switch(parent),
                Some(&(_, child)) => {
                    self.pending_forks.pop_front();
                    return Step::Fork(child);
                }
                None => {}
            }
            if self.outbox.is_finished {
                return if me == SpaceId::ROOT { Step::Exit } else { Step::Switch(SpaceId::ROOT) };
            }
            if self.is_report_due() {
                return self.prepare_report(me).map_or(Step::Report, Step::Switch);
            }
            if let Some(timer) = self.timers.take_due(self.now) {
                self.fire(timer);
            } else if !self.choose_thread() {
                self.now = self
                    .timers
                    .next_time()
                    .unwrap_or(NEVER)
                    .min(self.outbox.until.min(self.debugging.pause_at));
            } else if self.current.space != me {
                return Step::Switch(self.current.space);
            } else if self.prepare_to_run()
                && (self.debugging.single_step.is_none() || self.prepare_single_step())
            {
                self.grant_quick_reads();
                return Step::Run;
            }
        }
    }

    /// The registers of the thread that is to run.
    pub fn context(&mut self) -> &mut Context {
        &mut self.thread_mut().context
    }

    pub(crate) fn idle_until(&self) -> Nanos {
        match self.scheduler.queue.is_empty() {
            true => self.timers.next_time().unwrap_or(NEVER).max(self.now),
            false => self.now,
        }
    }

    /// Returns `false` if every thread waits.
    fn choose_thread(&mut self) -> bool {
        let scheduler = &mut self.scheduler;
        while let Some(&id) = scheduler.queue.front() {
            let space = self.spaces.get_mut(id);
            let can_run = space
                .as_ref()
                .is_some_and(|it| !it.runnable.is_empty() && !self.nodes[it.node].state.is_paused);
            if !can_run {
                space.into_iter().for_each(|space| space.is_queued = false);
                scheduler.queue.pop_front();
                scheduler.turn_ends = None;
            } else if self.now >= *scheduler.turn_ends.get_or_insert(self.now + QUANTUM) {
                scheduler.queue.rotate_left(1);
                (scheduler.turn_ends, scheduler.keeps_thread) = (None, false);
            } else {
                let (space, previous) = (&self.spaces[id], self.current);
                if !(scheduler.keeps_thread
                    && previous.space == id
                    && space.runnable.contains(&previous.thread))
                {
                    let thread = match space.runnable[..] {
                        [only] => only,
                        ref several => several[self.random.schedule.random_range(0..several.len())],
                    };
                    let process = self.threads[thread].process;
                    self.current = Current { thread, process, space: id, node: space.node };
                    self.counters.thread_switches += u64::from(thread != previous.thread);
                    self.counters.process_switches += u64::from(id != previous.space);
                    scheduler.keeps_thread = true;
                }
                return true;
            }
        }
        false
    }

    /// Does what the current thread needs done in its own address space. Returns whether it can run at once.
    fn prepare_to_run(&mut self) -> bool {
        // The end of a process can write to the disk outside any call, and so fire a trigger.
        if self.attend_to_disk(self.current.node) {
            return false;
        }
        let outcome = self.update_guards();
        self.end_if_failed("mprotect", outcome);
        if let Some(program) = self.space_mut().unloaded.take() {
            let outcome = self.load(*program);
            self.end_if_failed("execve", outcome);
        } else if let Some(address) = self.thread_mut().id_to_store.take() {
            // Linux ignores a bad address here too.
            let _ = self.write_u32(address, self.current.thread.0);
        } else if self.thread().call.is_some() {
            self.attempt_call();
        } else if self.deliverable_signals() != 0 {
            self.deliver_signal();
        } else {
            return true;
        }
        false
    }

    /// Charges the current thread for a call or a trap, and perhaps lets another run after it.
    pub(crate) fn tick(&mut self) {
        self.spend(1);
    }

    pub(crate) fn spend(&mut self, calls: u32) {
        let time = Nanos::from(calls) * CALL_COST;
        self.now += time;
        self.process_mut().cpu_time += time;
        self.charge(calls.into());
        if self.space().runnable.len() > 1 {
            let Scheduler { calls_before_switch, calls_per_switch, keeps_thread, .. } = &mut self.scheduler;
            *calls_before_switch = calls_before_switch.checked_sub(calls).unwrap_or_else(|| {
                *keeps_thread = false;
                (0..).take_while(|_| !self.random.schedule.random_ratio(1, *calls_per_switch)).count() as u32
            });
        }
    }

    /// How many calls the current thread can make before the scheduler acts on one.
    pub(crate) fn uneventful_calls(&self) -> u32 {
        if self.space().runnable.len() > 1 { self.scheduler.calls_before_switch } else { u32::MAX }
    }

    pub(crate) fn wake(&mut self, id: Pid) {
        let Some(thread) = self.threads.get_mut(id).filter(|it| it.stall.until <= self.now) else { return };
        self.timers.cancel(&mut thread.timer);
        let space = self.processes[thread.process].space;
        if !std::mem::replace(&mut thread.is_runnable, true) {
            self.spaces[space].runnable.push(id);
        }
        self.enqueue(space);
        self.end_naps(space);
    }

    pub(crate) fn enqueue(&mut self, space: SpaceId) {
        if !std::mem::replace(&mut self.spaces[space].is_queued, true) {
            self.scheduler.queue.push_back(space);
        }
    }

    /// Takes a thread off the processor until it is woken, or until a true time.
    pub(crate) fn suspend(&mut self, id: Pid, until: Nanos) {
        let thread = &mut self.threads[id];
        thread.is_runnable = false;
        self.timers.cancel(&mut thread.timer);
        thread.timer = (until < NEVER).then(|| self.timers.set(until, Timer::Wake(id)));
        self.spaces[self.processes[thread.process].space].runnable.retain(|&other| other != id);
    }

    /// Returns `Ok` only once the deadline has passed. That of the call's first attempt holds for all.
    pub(crate) fn wait_until(&mut self, deadline: Option<Deadline>, restart: Restart) -> Outcome<()> {
        let call = self.call_mut();
        call.deadline = call.deadline.or(deadline);
        let deadline = call.deadline;
        let due = deadline.map_or(NEVER, |deadline| self.node().clocks.true_time(deadline));
        if due <= self.now {
            return Ok(());
        }
        if self.deliverable_signals() != 0 {
            return Err(Stop::Interrupted(restart));
        }
        self.forget_stall();
        self.suspend(self.current.thread, due + TIMER_SLACK);
        Err(Stop::Blocked)
    }

    /// Waits with no deadline.
    pub(crate) fn wait<T>(&mut self, restart: Restart) -> Outcome<T> {
        self.wait_until(None, restart).and(Err(Stop::Blocked))
    }

    /// Waits as for a disk, which no handler interrupts.
    pub(crate) fn wait_uninterruptibly<T>(&mut self, until: Nanos) -> Outcome<T> {
        self.suspend(self.current.thread, until);
        Err(Stop::Blocked)
    }

    pub(crate) fn read_clock(&self, clock: Clock) -> Nanos {
        self.node().clocks.read(clock, self.now)
    }

    pub(crate) fn deadline_after(&self, timeout: Nanos) -> Deadline {
        Deadline { clock: Clock::Monotonic, time: self.read_clock(Clock::Monotonic).saturating_add(timeout) }
    }

    pub(crate) fn thread(&self) -> &Thread {
        &self.threads[self.current.thread]
    }

    pub(crate) fn thread_mut(&mut self) -> &mut Thread {
        &mut self.threads[self.current.thread]
    }

    pub(crate) fn process(&self) -> &Process {
        &self.processes[self.current.process]
    }

    pub(crate) fn process_mut(&mut self) -> &mut Process {
        &mut self.processes[self.current.process]
    }
}
