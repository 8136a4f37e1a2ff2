//! Threads of the store that init traces for longer than a moment, and what it does at their stops.
//!
//! Such a thread stops for each signal, each new thread or child, each `exec` and its exit. Init lets it go on at once, after
//! undoing any interruption that Linux would not have made. [`signals`](super::signals) says which are traced.

use std::cell::{Cell, RefCell};
use std::mem;
use std::sync::Arc;
use std::time::Instant;

use nix::errno::Errno;
use nix::sys::ptrace::{self, Options};
use nix::sys::signal::{SigHandler, SigSet, Signal, kill, signal};
use nix::unistd::Pid;

use super::pause::Freezer;
use super::processes::{self, Event, Thread};

/// The kernel's own results for an interrupted call. The first becomes `EINTR` if a handler without `SA_RESTART` runs,
/// the second never does, and the last two do if any handler runs.
pub const ERESTARTSYS: i64 = -512;
pub const ERESTARTNOINTR: i64 = -513;
pub const ERESTARTNOHAND: i64 = -514;
pub const ERESTART_RESTARTBLOCK: i64 = -516;

pub const OPTIONS: Options = Options::PTRACE_O_TRACEEXEC
    .union(Options::PTRACE_O_TRACEEXIT)
    .union(Options::PTRACE_O_TRACESYSGOOD)
    .union(Options::PTRACE_O_TRACECLONE)
    .union(Options::PTRACE_O_TRACEFORK)
    .union(Options::PTRACE_O_TRACEVFORK);
pub const AT_SYSCALL: i32 = libc::SIGTRAP | 0x80;

thread_local! {
    /// Whether a process stays traced when it loads a program.
    static FOLLOWS_EXEC: Cell<bool> = const { Cell::new(false) };
}

/// What init needs in order to wait for a thread.
pub struct Tracer {
    /// Children of init that ended meanwhile.
    pub exits: Vec<Event>,
    pub freezer: Arc<Freezer>,
    /// When init next [looks at every thread](super::traps::Traps::look). `None` while none is traced.
    pub next_survey: Option<Instant>,
}

/// Traces a process's threads and its later children, each until its next `exec`. No thread is stopped for this.
/// Leaves out any thread that is ending or has a tracer already.
pub fn attach(process: Pid, tracer: &mut Tracer) {
    seize_all(|| processes::numbered(&format!("/proc/{process}/task")).unwrap_or_default(), tracer)
}

/// As [`attach`], for a store's first process. From now on every traced process stays traced when it loads a program.
pub fn attach_for_good(first_process: Pid, tracer: &mut Tracer) {
    FOLLOWS_EXEC.set(true);
    attach(first_process, tracer)
}

/// Whether init traces this thread, and has left it in the stop that a signal such as SIGSTOP began. Linux refuses
/// requests for such a thread, unlike for one that waits for its tracer.
pub fn is_stopped_by_signal(thread: &Thread) -> bool {
    thread.is_in_trace_stop()
        && thread.tracer == Some(Pid::this())
        && ptrace::getevent(thread.id) == Err(Errno::ESRCH)
}

/// As [`attach`], for one thread.
pub fn attach_thread(thread: Pid, tracer: &mut Tracer) {
    seize_all(|| vec![thread], tracer)
}

fn seize_all(threads: impl Fn() -> Vec<Pid>, tracer: &mut Tracer) {
    thread_local!(static SEEN: RefCell<Vec<Event>> = const { RefCell::new(Vec::new()) });
    // A seize waits for any `exec` in the process, which waits for init to release the threads that it kills. Linux
    // restarts the seize after any signal, so only a handler can do that.
    extern "C" fn release_dying(_: libc::c_int) {
        while let Ok(Some(event)) = Event::next(libc::WNOHANG) {
            if is_at_exit(event) { detach(event) } else { SEEN.with_borrow_mut(|seen| seen.push(event)) }
        }
    }
    // SAFETY: SIGCHLD is blocked except around one system call, so the handler interrupts no code that holds anything.
    let _ = unsafe { signal(Signal::SIGCHLD, SigHandler::Handler(release_dying)) };
    let children = SigSet::from(Signal::SIGCHLD);
    let seize = |&thread: &Pid| {
        let seized = children.thread_unblock().and_then(|()| ptrace::seize(thread, OPTIONS));
        children.thread_block().and(seized).is_ok()
    };
    while threads().into_iter().filter(seize).count() > 0 {}
    tracer.next_survey.get_or_insert_with(Instant::now);
    for event in SEEN.take() {
        if event.is_stop() { resume(event) } else { tracer.exits.push(event) }
    }
    wake_init();
}

/// Stops tracing every thread that is not blocked in the kernel. A signal may then interrupt a call that Linux would not.
pub fn release_all(tracer: &mut Tracer) -> anyhow::Result<()> {
    let threads = processes::list_processes()?.into_iter().flat_map(|process| process.threads);
    for thread in threads.filter(|thread| thread.tracer == Some(Pid::this())) {
        if let Ok(mut tracee) = super::tracee::Tracee::seize(thread.id, tracer) {
            tracee.let_go();
            tracee.stops_soon().ok();
        }
    }
    // A survey would trace them again.
    tracer.next_survey = None;
    Ok(())
}

/// Lets their parents reap the traced processes that have ended.
///
/// A process that is killed in a stop may reach the stop at its exit just before init resumes it, and so end while traced.
/// Its pidfd is then ready, but a wait that does not block finds nothing until init has waited for it.
pub fn release_ended(tracer: &mut Tracer) {
    let seen: Vec<Event> = std::iter::from_fn(|| Event::next(libc::WNOHANG).ok().flatten()).collect();
    for event in seen {
        if event.is_stop() { resume(event) } else { tracer.exits.push(event) }
    }
}

/// Init's loop must still wake for whatever a wait for SIGCHLD took that signal from.
pub fn wake_init() {
    let _ = kill(Pid::this(), Signal::SIGCHLD);
}

/// The system call that a register names. The kernel reads only its lower half.
#[cfg(target_arch = "x86_64")]
pub fn call_number(register: u64) -> i64 {
    (register as i32).into()
}

/// Even a thread that has been killed stops here.
pub fn is_at_exit(event: Event) -> bool {
    event.status >> 16 == libc::PTRACE_EVENT_EXIT
}

/// Lets a stopped thread go on as if it were not traced.
pub fn resume(stop: Event) {
    match stop.status >> 16 {
        // The new program has no handlers yet, but a server's may end at once.
        libc::PTRACE_EVENT_EXEC if !FOLLOWS_EXEC.get() && !super::supervised::is_traced_server(stop.pid) => {
            detach(stop)
        }
        // Or else its pidfd would be ready before its parent could reap it.
        libc::PTRACE_EVENT_EXIT => {
            super::deviations::note_exit(stop.pid);
            super::exceptions::note_exit(stop.pid);
            detach(stop)
        }
        // A stop by SIGSTOP lasts until SIGCONT.
        libc::PTRACE_EVENT_STOP if libc::WSTOPSIG(stop.status) != libc::SIGTRAP => {
            leave_stop(libc::PTRACE_LISTEN, stop)
        }
        _ => leave_stop(libc::PTRACE_CONT, stop),
    }
}

pub fn detach(stop: Event) {
    leave_stop(libc::PTRACE_DETACH, stop)
}

/// Resumes every thread that is waiting for init, and reaps none. Returns whether there were any.
pub fn resume_all() -> bool {
    let stops: Vec<Event> = std::iter::from_fn(next_stop).inspect(super::supervised::observe).collect();
    stops.iter().copied().for_each(resume);
    !stops.is_empty()
}

fn next_stop() -> Option<Event> {
    loop {
        // SAFETY: the structure is all integers. The kernel writes one, with a pid and a status, or leaves it as zeros.
        let (code, pid, status) = unsafe {
            let mut info: libc::siginfo_t = mem::zeroed();
            libc::waitid(libc::P_ALL, 0, &mut info, libc::WSTOPPED | libc::WNOHANG | libc::__WALL);
            (info.si_code, info.si_pid(), info.si_status())
        };
        if code != libc::CLD_STOPPED {
            return (pid != 0).then(|| Event { pid: Pid::from_raw(pid), status: libc::W_STOPCODE(status) });
        }
    }
}

/// The signal that the thread was about to be given, or 0.
pub fn signal_at(stop: Event) -> i32 {
    let signal = libc::WSTOPSIG(stop.status);
    if stop.status >> 16 == 0 && signal != AT_SYSCALL { signal } else { 0 }
}

/// A request that resumes a thread. The usual wrappers refuse real-time signals.
pub fn request(request: libc::c_uint, thread: Pid, signal: i32) -> nix::Result<()> {
    // SAFETY: these requests take no pointer.
    Errno::result(unsafe {
        libc::syscall(libc::SYS_ptrace, request, thread.as_raw(), 0_usize, i64::from(signal))
    })
    .map(drop)
}

fn leave_stop(how: libc::c_uint, stop: Event) {
    #[cfg(target_arch = "x86_64")]
    super::woken::note_stop(stop, how != libc::PTRACE_DETACH);
    super::signals::note_delivery(stop.pid, signal_at(stop));
    #[cfg(target_arch = "x86_64")]
    if how != libc::PTRACE_CONT {
        super::short_write::give_up(stop);
    } else if super::short_write::go_on(stop) {
        let _ = request(libc::PTRACE_SYSCALL, stop.pid, signal_at(stop));
        return;
    }
    #[cfg(target_arch = "x86_64")]
    if signal_at(stop) != 0 || stop.status >> 16 == libc::PTRACE_EVENT_STOP {
        let _ = super::interruption::undo(stop.pid, how != libc::PTRACE_DETACH);
    }
    // This fails only if the thread has been killed, and then init reaps it with the rest.
    let _ = request(how, stop.pid, signal_at(stop));
}
