//! Waits and timers that are under way when a clock changes.
//!
//! The kernel was given each deadline in true time, by the clock as it was. So init remembers the deadlines by the node's
//! clock, and gives the kernel new ones: a later one before the change, and an earlier one after it. None is then early at
//! any moment.

use std::collections::HashMap;
use std::os::fd::AsRawFd;
use std::time::Duration;

use nix::errno::Errno;
use nix::unistd::Pid;

use super::page::{Clocks, monotonic_now};
use super::shim::FRAME_DEPTH;
use super::vdso;
use super::waits::{self, Request, Timeout};
use super::{Pass, Reach};
use crate::inside::interruption::locks_with_priority;
use crate::inside::processes::{self, status_field};
use crate::inside::tracee::{self, Tracee};
use crate::inside::tracer::{
    self, ERESTART_RESTARTBLOCK, ERESTARTNOHAND, ERESTARTNOINTR, ERESTARTSYS, Tracer,
};
use crate::inside::uptime;

/// A deadline that would be no later than this is left as it is.
const TOLERATED_LATENESS: i128 = 1_000_000;
/// How long a thread may take to set a relative timer, once init has let it.
const LONGEST_SETTING: i128 = 1_000_000_000;
/// How long it may take to reach a POSIX timer, once a pause has ended.
const REARMING_TIME: i128 = 100_000_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Owner {
    Thread(Pid),
    /// A process, the call that sets the timer, and the timer's descriptor or id.
    Timer(Pid, i64, i32),
}

struct Armed {
    request: Request,
    /// The deadline that the kernel has.
    due: i128,
}

/// Each thread's last timed wait, and each timer's last setting. A wait may have ended since.
#[derive(Default)]
pub struct Deadlines {
    armed: HashMap<Owner, Armed>,
    /// The process of each thread that has set a timer.
    processes: HashMap<Pid, Pid>,
    prune_at: usize,
}

impl Deadlines {
    /// Notes a trapped call. `request` is `None` if the call has no deadline that init converts.
    pub fn note(&mut self, thread: Pid, call: &libc::seccomp_data, request: Option<Request>, clocks: Clocks) {
        let number = i64::from(call.nr);
        let owner = if waits::TIMERS.contains(&number) {
            let process = |status: String| status_field(&status, "Tgid")?.parse().ok().map(Pid::from_raw);
            let known = self.processes.get(&thread).copied();
            let Some(process) = known.or_else(|| processes::read(thread, "status").and_then(process)) else {
                return;
            };
            self.processes.insert(thread, process);
            Owner::Timer(process, number, call.args[0] as i32)
        } else {
            Owner::Thread(thread)
        };
        match request {
            Some(request) => self.armed.insert(owner, Armed { request, due: request.due(clocks) }),
            None => self.armed.remove(&owner),
        };
        if self.armed.len().max(self.processes.len()) > self.prune_at {
            self.processes.clear();
            let exists =
                |(Owner::Thread(id) | Owner::Timer(id, ..)): Owner| processes::read(id, "comm").is_some();
            self.armed.retain(|&owner, armed| !armed.is_over(clocks) && exists(owner));
            self.prune_at = 2 * self.armed.len() + 1000;
        }
    }

    /// `clocks` are those in force, and `stub` is as for [`waits::serve`].
    pub fn rearm(&mut self, pass: Pass, clocks: Clocks, stub: Option<u64>, tracer: &mut Tracer) {
        self.armed.retain(|&owner, armed| {
            let due = armed.request.due(pass.clocks);
            let is_late = !pass.is_forecast && due < armed.due - TOLERATED_LATENESS;
            let needs = match owner {
                Owner::Timer(_, libc::SYS_timerfd_settime, _) => Reach::Descriptors,
                Owner::Thread(_) => Reach::Threads,
                Owner::Timer(..) => Reach::All,
            };
            if armed.is_over(clocks) || (due <= armed.due && !is_late) || pass.reach < needs {
                return !armed.is_over(clocks);
            }
            let was_in_call =
                pass.reach >= Reach::Threads && armed.rearm_call(pass.clocks, stub, tracer) == Ok(true);
            let is_under_way = match owner {
                Owner::Timer(process, libc::SYS_timerfd_settime, descriptor) if !was_in_call => {
                    armed.rearm_descriptor(process, descriptor, pass.clocks) == Ok(true)
                }
                Owner::Timer(process, _, id) if !was_in_call => {
                    armed.rearm_posix_timer(process, id, pass.clocks, stub, tracer) == Ok(true)
                }
                _ => was_in_call,
            };
            armed.due = due;
            is_under_way
        });
    }

    /// A POSIX timer can be set only by a thread that runs. If one fires early during a pause, the pause must last until
    /// the node's clock has caught up. A wall clock needs no such care, since it might have jumped just after.
    pub fn catching_up(&self, clocks: Clocks) -> Duration {
        let left = |(owner, Armed { request, due }): (&Owner, &Armed)| {
            let (now, is_wall) = (request.kind.true_now(), matches!(request.kind, Timeout::WallDeadline(_)));
            let is_early = *due < request.due(clocks) && *due < now + REARMING_TIME;
            (matches!(owner, Owner::Timer(_, libc::SYS_timer_settime, _)) && is_early && !is_wall)
                .then(|| request.due(clocks) - now)
        };
        Duration::from_nanos(self.armed.iter().filter_map(left).max().unwrap_or(0).try_into().unwrap_or(0))
    }
}

impl Armed {
    fn is_over(&self, clocks: Clocks) -> bool {
        self.due.max(self.request.due(clocks)) <= self.request.kind.true_now()
    }

    /// Has the thread make its call again with a new timeout. Returns false if the call has ended.
    fn rearm_call(&self, clocks: Clocks, stub: Option<u64>, tracer: &mut Tracer) -> nix::Result<bool> {
        let Request { thread, call, .. } = self.request;
        let is_ours = |number: i64| [call.nr.into(), libc::SYS_restart_syscall].contains(&number);
        if blocked_in(thread).is_some_and(|number| !is_ours(number)) {
            return Ok(false);
        }
        let trampoline = waits::trampoline(thread, stub).ok_or(Errno::ESRCH)?;
        let mut tracee = Tracee::seize(thread, tracer)?;
        if !tracee.stops_soon()? {
            return Ok(false);
        }
        let mut registers = tracee.registers()?;
        // A thread that has not run since its last rearming has yet to be stepped back to its call.
        if registers.rax.cast_signed() == ERESTARTNOINTR
            && registers.rip == trampoline + vdso::SYSCALL.len() as u64
        {
            (registers.rip, registers.rax) = (trampoline, registers.orig_rax);
        }
        let libc::user_regs_struct { rip, rax, orig_rax, rdi, rsi, rdx, r10, r8, .. } = registers;
        let is_interrupted = is_ours(tracer::call_number(orig_rax))
            && [ERESTARTNOHAND, ERESTART_RESTARTBLOCK, -i64::from(libc::EINTR)].contains(&rax.cast_signed());
        let is_locking = locks_with_priority(&registers) && rax.cast_signed() == ERESTARTNOINTR;
        // Unlike the older waits, these go on after a handler with `SA_RESTART`.
        let is_restartable = waits::DEADLINES.iter().any(|it| it.0 == tracer::call_number(orig_rax))
            && is_ours(tracer::call_number(orig_rax))
            && rax.cast_signed() == ERESTARTSYS;
        let is_about_to_call = |instruction: u64| rip == instruction && is_ours(tracer::call_number(rax));
        let (is_in_call, length) =
            (is_interrupted || is_locking || is_restartable, vdso::SYSCALL.len() as u64);
        // The setter of a timer may have gone on to a wait, or to another timer.
        if waits::TIMERS.contains(&call.nr.into())
            && (rax != call.nr as u64 || rdi != waits::marked(call.args[0]))
        {
            return Ok(false);
        }
        if is_about_to_call(trampoline) || (is_in_call && rip == trampoline + length) {
            registers.rsp += FRAME_DEPTH;
        } else {
            let is_resuming = is_about_to_call(call.instruction_pointer - length) && rax != call.nr as u64;
            let is_here = is_resuming || (is_in_call && rip == call.instruction_pointer);
            if !is_here || [rdi, rsi, rdx, r10, r8] != call.args[..5] {
                return Ok(false);
            }
        }
        let mut registers = self.request.redirect(&tracee, registers, clocks)?;
        // The kernel steps back to the call, unless a signal's handler is about to end the wait.
        let result = if is_interrupted && rax.cast_signed() < 0 { ERESTARTNOHAND } else { ERESTARTNOINTR };
        let result = if is_restartable { ERESTARTSYS } else { result };
        (registers.rip, registers.rax, registers.orig_rax) =
            (trampoline + length, result as u64, call.nr as u64);
        tracee.set_registers(registers).map(|()| true)
    }

    /// Whether a timer with this time left, as an `itimerspec` has it, is still on its way to this deadline.
    fn is_counting_down(&self, [.., seconds, nanos]: [i64; 4], asked_at: i128) -> bool {
        let left = i128::from(seconds) * waits::NANOS + i128::from(nanos);
        let (earliest, latest) = (asked_at + left, self.request.kind.true_now() + left);
        // The kernel cuts a distant deadline short.
        let due = self.due.min(i64::MAX.into());
        let slack = if self.request.kind == Timeout::Duration { LONGEST_SETTING } else { TOLERATED_LATENESS };
        left > 0 && asked_at < due && latest >= due - TOLERATED_LATENESS && earliest <= due + slack
    }

    fn rearm_descriptor(&self, process: Pid, descriptor: i32, clocks: Clocks) -> nix::Result<bool> {
        let timer = tracee::descriptor(process, descriptor)?;
        self.reset_timer(clocks, |setting| {
            let (timer, mut old) = (timer.as_raw_fd(), [0_i64; 4]);
            // SAFETY: the kernel reads at most one `itimerspec`, which is four words, and writes one.
            let result = unsafe {
                match setting {
                    None => libc::syscall(libc::SYS_timerfd_gettime, timer, &mut old),
                    Some((flags, new)) => {
                        let new = self.for_init(flags, new);
                        libc::syscall(libc::SYS_timerfd_settime, timer, flags, &new, &mut old)
                    }
                }
            };
            Errno::result(result).map(|_| old)
        })
    }

    /// The kernel takes a deadline by its caller's clock, and init's uptime is [ahead](uptime) of the node's.
    fn for_init(&self, flags: u64, setting @ [a, b, seconds, nanos]: [i64; 4]) -> [i64; 4] {
        if self.request.kind != Timeout::BootDeadline || flags & libc::TFD_TIMER_ABSTIME as u64 == 0 {
            return setting;
        }
        let [seconds, nanos] =
            waits::timespec(i128::from(seconds) * waits::NANOS + i128::from(nanos + uptime::lag()));
        [a, b, seconds, nanos]
    }

    /// `exchange` gives the timer any flags and setting, and returns the time that it had left.
    fn reset_timer(
        &self,
        clocks: Clocks,
        mut exchange: impl FnMut(Option<(u64, [i64; 4])>) -> nix::Result<[i64; 4]>,
    ) -> nix::Result<bool> {
        let asked_at = self.request.kind.true_now();
        if !self.is_counting_down(exchange(None)?, asked_at) {
            return Ok(false);
        }
        let old =
            exchange(Some((self.request.call.args[1], self.request.for_kernel(clocks, monotonic_now()))))?;
        // A setting that is not trapped may have come between the two calls.
        if self.request.kind.true_now() < self.due && !self.is_counting_down(old, asked_at) {
            return exchange(Some((0, old))).map(|_| false);
        }
        Ok(true)
    }

    /// Only its own process can set a POSIX timer, so one of its threads is made to.
    fn rearm_posix_timer(
        &self,
        process: Pid,
        id: i32,
        clocks: Clocks,
        stub: Option<u64>,
        tracer: &mut Tracer,
    ) -> nix::Result<bool> {
        let mut threads = processes::Process::read(process).ok_or(Errno::ESRCH)?.threads;
        // A thread in an `epoll_wait` with a timeout would have to stay traced.
        let polls = [libc::SYS_epoll_wait, libc::SYS_epoll_pwait, libc::SYS_epoll_pwait2];
        let is_polling = |thread| blocked_in(thread).is_some_and(|call| polls.contains(&call));
        threads.sort_by_cached_key(|it| (it.state == 'D', is_polling(it.id), it.state != 'S'));
        // A thread may end meanwhile, and the timer outlives it.
        let mut tries =
            threads.iter().map(|thread| self.set_posix_timer(thread.id, id, clocks, stub, tracer));
        tries.find(|outcome| *outcome != Err(Errno::ESRCH)).unwrap_or(Ok(false))
    }

    fn set_posix_timer(
        &self,
        thread: Pid,
        id: i32,
        clocks: Clocks,
        stub: Option<u64>,
        tracer: &mut Tracer,
    ) -> nix::Result<bool> {
        let instruction = waits::trampoline(thread, stub).ok_or(Errno::ESRCH)?;
        let mut tracee = Tracee::seize(thread, tracer)?;
        if !tracee.stops_soon()? {
            return Ok(false);
        }
        let (place, id) = (tracee.registers()?.rsp - FRAME_DEPTH, u64::from(id.cast_unsigned()));
        tracee.interject(|tracee| {
            self.reset_timer(clocks, |setting| {
                let (mut old, old_at) = ([[0; 8]; 4], place + size_of::<libc::itimerspec>() as u64);
                let (flags, new) = setting.unwrap_or_default();
                tracee.write(place, new.map(i64::to_ne_bytes).as_flattened())?;
                let (number, arguments) = match setting {
                    None => (libc::SYS_timer_gettime, [id, old_at, 0, 0, 0, 0]),
                    Some(_) => (libc::SYS_timer_settime, [waits::marked(id), flags, place, old_at, 0, 0]),
                };
                tracee.call(instruction, number, arguments)?;
                tracee::read(thread, old_at, old.as_flattened_mut()).map(|()| old.map(i64::from_ne_bytes))
            })
        })
    }
}

/// The system call in which a thread sleeps.
fn blocked_in(thread: Pid) -> Option<i64> {
    processes::read(thread, "syscall")?.split(' ').next()?.parse().ok().filter(|&number| number >= 0)
}
