//! Ends the process with a message, if a computation that can't be interrupted overflows its stack or takes too long.
//!
//! Signals do the work, so it needs no second thread and no child process, which a role can't start. Time is the
//! thread's CPU time, so a process that is frozen or starved is never ended.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::time::Duration;

use nix::sys::signal::{SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use nix::unistd::gettid;

/// How the process ends. The texts are made in advance, since a signal handler can't allocate.
pub struct FatalError {
    pub stdout: String,
    pub stderr: String,
    pub code: u8,
}

pub struct WatchdogErrors {
    pub stack_overflow: FatalError,
    pub timeout: FatalError,
}

/// Watches the calling thread until it is dropped. The thread must run only safe code meanwhile, since any
/// segmentation fault is taken for a stack overflow.
pub struct Watchdog {
    outer: Option<&'static WatchdogErrors>,
    /// `None` if the user has reached the kernel's limit on pending signals.
    timer: Option<Timer>,
}

thread_local! {
    static ERRORS: Cell<Option<&'static WatchdogErrors>> = const { Cell::new(None) };
}

/// The standard library's handler, which reports any other stack overflow.
static EARLIER_HANDLER: OnceLock<Option<SigAction>> = OnceLock::new();

impl Watchdog {
    pub fn arm(cpu_time: Duration, errors: &'static WatchdogErrors) -> Watchdog {
        EARLIER_HANDLER.get_or_init(|| {
            // The standard library gives each thread an alternate stack.
            let action = SigAction::new(SigHandler::SigAction(handle), SaFlags::SA_ONSTACK, SigSet::empty());
            // SAFETY: the handler makes only calls that are async-signal-safe.
            unsafe { sigaction(Signal::SIGVTALRM, &action).and(sigaction(Signal::SIGSEGV, &action)).ok() }
        });
        let outer = ERRORS.replace(Some(errors));
        let start = || {
            let thread_id = gettid().as_raw();
            let event = SigevNotify::SigevThreadId { signal: Signal::SIGVTALRM, thread_id, si_value: 0 };
            let mut timer = Timer::new(ClockId::CLOCK_THREAD_CPUTIME_ID, SigEvent::new(event))?;
            timer.set(Expiration::OneShot(cpu_time.into()), TimerSetTimeFlags::empty()).map(|()| timer)
        };
        Watchdog { outer, timer: start().ok() }
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        self.timer = None;
        ERRORS.set(self.outer);
    }
}

extern "C" fn handle(signal: c_int, _: *mut libc::siginfo_t, _: *mut c_void) {
    match (ERRORS.get(), signal == libc::SIGSEGV) {
        (Some(errors), true) => errors.stack_overflow.exit(),
        (Some(errors), false) => errors.timeout.exit(),
        (None, true) => {
            let default = SigAction::new(SigHandler::SigDfl, SaFlags::empty(), SigSet::empty());
            let earlier = EARLIER_HANDLER.get().copied().flatten().unwrap_or(default);
            // SAFETY: that handler was installed before. The instruction is retried on return, and faults again.
            unsafe { sigaction(Signal::SIGSEGV, &earlier) }.ok();
        }
        (None, false) => {}
    }
}

impl FatalError {
    fn exit(&self) -> ! {
        for (descriptor, text) in [(libc::STDERR_FILENO, &self.stderr), (libc::STDOUT_FILENO, &self.stdout)] {
            // SAFETY: the kernel only reads the text, which outlives the call.
            unsafe { libc::write(descriptor, text.as_ptr().cast(), text.len()) };
        }
        // SAFETY: it only ends the process.
        unsafe { libc::_exit(self.code.into()) }
    }
}
