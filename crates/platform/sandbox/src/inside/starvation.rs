//! Lets a thread that the store itself traces run among frequent signals.
//!
//! Each signal stops that thread, wakes its tracer, and has the tracer [wait for init](super::signals) at least once. If the
//! next signal is due sooner than that takes, the thread never runs its program again. Init can't block the signal, since the
//! thread could see that. So for part of the time it holds the threads that may be sending it, as a scheduler might.

use std::cell::RefCell;
use std::collections::HashSet;
use std::time::{Duration, Instant};

use nix::sys::ptrace;
use nix::unistd::Pid;
use results::DeviationKind;

use super::deviations::{self, Scope};
use super::processes::{self, Event, Thread};

/// A hold begins once the store's tracers have passed on this many signals that had another waiting behind them.
const OVERTAKEN_SIGNALS: u32 = 16;
/// The count begins again after this many in a row that had none, or after this long.
const LONE_SIGNALS: u32 = 16;
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// A hold lasts as long as those signals took, up to this.
const LONGEST_HOLD: Duration = Duration::from_millis(100);
/// The waits that Linux takes up again exactly after a stop. A thread in any other call is left alone.
const RESUMABLE: [i64; 4] =
    [libc::SYS_nanosleep, libc::SYS_clock_nanosleep, libc::SYS_futex, libc::SYS_restart_syscall];

thread_local!(static PHASE: RefCell<Phase> = const { RefCell::new(Phase::Idle) });

enum Phase {
    Idle,
    Counting { count: u32, lone: u32, first: Instant, last: Instant },
    Holding { until: Instant, stopping: HashSet<Pid>, stopped: Vec<Pid> },
}

/// Notes that `tracer`, which is the store's, passes a signal on to `thread`.
pub fn note_signal(thread: Pid, tracer: Pid) {
    let is_lone = Thread::read(thread, thread).is_none_or(|it| it.signals_due == 0);
    let now = Instant::now();
    PHASE.with_borrow_mut(|phase| {
        let (count, first) = match *phase {
            Phase::Holding { .. } => return,
            Phase::Idle if is_lone => return,
            Phase::Counting { ref mut lone, .. } if is_lone => return *lone = lone.saturating_add(1),
            Phase::Counting { count, lone, first, last }
                if lone < LONE_SIGNALS && now - last <= LONGEST_GAP =>
            {
                (count + 1, first)
            }
            _ => (1, now),
        };
        *phase = if count < OVERTAKEN_SIGNALS {
            Phase::Counting { count, lone: 0, first, last: now }
        } else {
            // No hold stops a timer or a thread that init does not trace, and one may cut a running thread's call short.
            deviations::record(DeviationKind::HeldThreads, Scope::Node, now);
            let stopping = interrupt_all_but(tracer);
            Phase::Holding {
                until: Instant::now() + LONGEST_HOLD.min(now - first),
                stopping,
                stopped: Vec::new(),
            }
        };
    })
}

fn interrupt_all_but(tracer: Pid) -> HashSet<Pid> {
    let can_stop = |thread: &Thread| {
        let call = || processes::read(thread.id, "syscall")?.split(' ').next()?.parse().ok();
        thread.state == 'R' || (thread.state == 'S' && call().is_none_or(|call| RESUMABLE.contains(&call)))
    };
    let threads = processes::list_processes().unwrap_or_default().into_iter().flat_map(|it| it.threads);
    let ours = threads.filter(|it| it.id != tracer && it.tracer == Some(Pid::this()));
    ours.filter(|it| can_stop(it) && ptrace::interrupt(it.id).is_ok()).map(|it| it.id).collect()
}

/// Returns whether the thread is to stay in this stop. `PTRACE_LISTEN` keeps it there in such a way that any later
/// interruption has it stop afresh, so no other part of init can wait for it in vain.
pub fn holds(stop: Event) -> bool {
    let is_interruption = stop.status >> 8 == libc::PTRACE_EVENT_STOP << 8 | libc::SIGTRAP;
    PHASE.with_borrow_mut(|phase| {
        let Phase::Holding { stopping, stopped, .. } = phase else { return false };
        let is_held = stopping.remove(&stop.pid)
            && is_interruption
            && super::tracer::request(libc::PTRACE_LISTEN, stop.pid, 0).is_ok();
        stopped.extend(is_held.then_some(stop.pid));
        is_held
    })
}

pub fn next_release() -> Option<Instant> {
    PHASE.with_borrow(|phase| if let Phase::Holding { until, .. } = phase { Some(*until) } else { None })
}

pub fn release_if_due() {
    if next_release().is_some_and(|until| until <= Instant::now())
        && let Phase::Holding { stopped, .. } = PHASE.replace(Phase::Idle)
    {
        // This fails if init no longer traces the thread.
        stopped.into_iter().for_each(|thread| _ = ptrace::interrupt(thread));
    }
}
