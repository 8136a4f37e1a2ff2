//! Keeps a signal from interrupting a trapped call.
//!
//! Until init has received a trapped call, a signal withdraws it. If the handler lacks `SA_RESTART` the call then fails
//! with `EINTR`, even one that Linux never interrupts, such as `sync`. Only a tracer can restart it instead. So init
//! traps `sigaction`, and [traces](super::tracer) a process before it has such a handler for a signal that may come.
//!
//! Most programs have one for a request to stop or for a fault, and are never sent that. So for those signals init traps the
//! sender, and traces nothing until then. These traps can be interrupted too, but only in a process that is traced already.

use std::cell::Cell;
use std::collections::HashSet;
use std::time::Instant;

use libc::sock_filter;
use nix::errno::Errno;
use nix::unistd::Pid;
use results::DeviationKind;

use super::deviations::{self, Scope};
use super::processes::{self, Process, status_field};
use super::seccomp::{Call, Test, compile};
use super::tracee::{self, Tracee};
use super::tracer::{self, Tracer};

/// These come during a trapped call only if they are sent: the requests to stop, and those that a thread brings on itself.
const SELDOM_SENT: [i32; 13] = [
    libc::SIGHUP,
    libc::SIGINT,
    libc::SIGQUIT,
    libc::SIGTERM,
    libc::SIGILL,
    libc::SIGTRAP,
    libc::SIGABRT,
    libc::SIGBUS,
    libc::SIGFPE,
    libc::SIGSEGV,
    libc::SIGPIPE,
    libc::SIGXFSZ,
    libc::SIGSYS,
];
/// The calls that send a signal, and the argument that names it.
const SENDERS: [(i64, usize); 6] = [
    (libc::SYS_kill, 1),
    (libc::SYS_tkill, 1),
    (libc::SYS_tgkill, 2),
    (libc::SYS_rt_sigqueueinfo, 1),
    (libc::SYS_rt_tgsigqueueinfo, 2),
    (libc::SYS_pidfd_send_signal, 1),
];
/// The calls that reap a child, and the argument that may have `WNOHANG`. See [`tracer::release_ended`].
pub const REAPERS: [(i64, usize); 2] = [(libc::SYS_wait4, 2), (libc::SYS_waitid, 3)];

thread_local! {
    /// The traced process that was last given SIGABRT.
    static ABORTING: Cell<Option<Pid>> = const { Cell::new(None) };
}

/// What is known since the store was last started. Sets of signals are as `/proc` shows them.
#[derive(Default)]
pub struct Signals {
    /// Those for which some process has set a handler without `SA_RESTART`.
    interrupting: u64,
    /// Those that have been sent, or may be at any time.
    sent: u64,
    /// The threads that init has let go of, for the store to trace.
    lent: HashSet<Pid>,
    /// The processes that the store has traced, until a signal could interrupt them.
    self_traced: HashSet<Pid>,
    /// Whether any thread has called `sync` or `syncfs`.
    has_synced: bool,
    /// Whether any thread has been out of init's tracing while a signal could have interrupted it.
    was_exposed: bool,
    /// The id that the next trapped call will have, if a thread was lent when the last was served.
    next_call: Option<u64>,
}

/// Call it as a traced thread is given a signal.
pub fn note_delivery(thread: Pid, signal: i32) {
    if signal == libc::SIGABRT {
        ABORTING.set(processes::process_of(thread));
    }
}

pub fn filter() -> Vec<sock_filter> {
    use Test::Is;
    if !cfg!(target_arch = "x86_64") {
        return Vec::new();
    }
    let (is, argument) = (|call: i64| Is(0, call as u32), |index: usize| 16 + 8 * index as u32);
    let (trap, allow) = (libc::SECCOMP_RET_USER_NOTIF, libc::SECCOMP_RET_ALLOW);
    let sigaction = is(libc::SYS_rt_sigaction);
    let mut clauses = vec![(vec![sigaction, Is(argument(1), 0), Is(argument(1) + 4, 0)], allow)];
    clauses.extend([(vec![sigaction], trap), (vec![is(libc::SYS_timer_create)], trap)]);
    let never_blocks = |index| Test::HasBit(argument(index), libc::WNOHANG as u32);
    clauses.extend(REAPERS.map(|(call, index)| (vec![is(call), never_blocks(index)], trap)));
    for signal in SELDOM_SENT.map(i32::cast_unsigned) {
        clauses.extend(SENDERS.map(|(call, index)| (vec![is(call), Is(argument(index), signal)], trap)));
        let on_parents_death = Is(argument(0), libc::PR_SET_PDEATHSIG as u32);
        clauses.push((vec![is(libc::SYS_prctl), on_parents_death, Is(argument(1), signal)], trap));
    }
    for request in [libc::PTRACE_TRACEME, libc::PTRACE_ATTACH, libc::PTRACE_SEIZE, libc::PTRACE_DETACH] {
        clauses.push((vec![is(libc::SYS_ptrace), Is(argument(0), request as _)], trap));
    }
    clauses.into_iter().flat_map(|(tests, action)| compile(&tests, action)).collect()
}

impl Signals {
    /// Returns the call if it is none of those in the [`filter`].
    pub fn serve<'a>(&mut self, call: Call<'a>, tracer: &mut Tracer) -> Option<Call<'a>> {
        let (number, arguments) = (i64::from(call.data.nr), call.data.args);
        match number {
            libc::SYS_rt_sigaction => self.note_handler(&call, tracer),
            libc::SYS_wait4 | libc::SYS_waitid => tracer::release_ended(tracer),
            libc::SYS_prctl => self.expect(arguments[1] as i32, tracer),
            // As `abort` does. The thread is given the signal before it makes another call.
            libc::SYS_tgkill if arguments[1] as i32 == call.thread.as_raw() => {}
            // A `sigevent` has a value, and then its signal.
            libc::SYS_timer_create => tracee::read_words(call.thread, arguments[1])
                .into_iter()
                .for_each(|[_, signal]| self.expect(signal as i32, tracer)),
            libc::SYS_ptrace if arguments[0] == libc::PTRACE_DETACH as u64 => {
                return self.take_back(call, tracer);
            }
            libc::SYS_ptrace => return self.give_way(call, tracer),
            _ => match SENDERS.iter().find(|(sender, _)| *sender == number) {
                Some(&(_, index)) => self.expect(arguments[index] as i32, tracer),
                None => return Some(call),
            },
        }
        call.proceed();
        None
    }

    /// Call it before one of the [`SELDOM_SENT`] signals is sent.
    pub fn expect(&mut self, signal: i32, tracer: &mut Tracer) {
        let is_new = SELDOM_SENT.contains(&signal) && self.sent & bit(signal) == 0;
        self.sent |= bit(signal);
        self.record_deviations();
        if !is_new || self.interrupting & bit(signal) == 0 {
            return;
        }
        // A process that is not traced yet may fork meanwhile, and the call that sets a handler may not have run yet.
        for _ in 0..2 {
            let mut all = processes::numbered("/proc").unwrap_or_default();
            all.retain(|process| process.as_raw() != 1);
            all.into_iter().for_each(|process| tracer::attach(process, tracer));
        }
    }

    /// Whether a lent thread may have lost a call since the last was [served](Self::note_served). Linux numbers the
    /// trapped calls, so one that a signal withdrew leaves a gap. A tracer's own `PTRACE_DETACH` is only made again.
    pub fn has_missed_call(&self, next: &Call) -> bool {
        let is_detach =
            i64::from(next.data.nr) == libc::SYS_ptrace && next.data.args[0] == libc::PTRACE_DETACH as u64;
        !is_detach && self.next_call.is_some_and(|id| id != next.id)
    }

    pub fn note_served(&mut self, call: u64) {
        self.next_call = (!self.lent.is_empty()).then(|| call.wrapping_add(1));
    }

    /// Call it for each trapped call that is, or may have been, a `sync` or `syncfs`.
    pub fn note_sync(&mut self) {
        self.has_synced = true;
        self.record_deviations();
    }

    /// Init can't restart the calls of a thread that the store traces, and `sync` has no error by which the store could tell.
    fn record_deviations(&mut self) {
        let unsent = SELDOM_SENT.into_iter().map(bit).sum::<u64>() & !self.sent;
        if self.interrupting & !unsent == 0 {
            return;
        }
        for process in self.self_traced.drain() {
            deviations::record(DeviationKind::InterruptedCall, Scope::Process(process), Instant::now());
            self.was_exposed = true;
        }
        if self.has_synced && self.was_exposed {
            deviations::record(DeviationKind::InterruptedSync, Scope::Node, Instant::now());
        }
    }

    fn note_handler(&mut self, call: &Call, tracer: &mut Tracer) {
        let signal = call.data.args[0] as i32;
        let Some([handler, flags]) = tracee::read_words(call.thread, call.data.args[1]) else { return };
        if handler <= libc::SIG_IGN as u64 || flags & libc::SA_RESTART as u64 != 0 {
            return;
        }
        self.interrupting |= bit(signal);
        self.record_deviations();
        if !SELDOM_SENT.contains(&signal) || self.sent & bit(signal) != 0 {
            tracer::attach(call.thread, tracer);
        }
    }

    /// A thread can have only one tracer, so init lets go of one that the store wants to trace, as LeakSanitizer does.
    fn give_way<'a>(&mut self, call: Call<'a>, tracer: &mut Tracer) -> Option<Call<'a>> {
        let is_caller = call.data.args[0] == libc::PTRACE_TRACEME as u64;
        let thread = if is_caller { call.thread } else { Pid::from_raw(call.data.args[1] as i32) };
        // A crash reporter dumps the stacks once an abort has begun, and so is not its cause.
        self.self_traced.extend(processes::process_of(thread).filter(|&it| ABORTING.get() != Some(it)));
        self.record_deviations();
        let is_ours = processes::read(thread, "status")
            .is_some_and(|status| status_field(&status, "TracerPid") == Some("1"));
        if let Some(Ok(mut tracee)) = is_ours.then(|| Tracee::seize(thread, tracer)) {
            tracee.let_go();
            self.lent.insert(thread);
            if is_caller {
                // The thread can stop only once it has left the call, so it makes the call again.
                call.answer_raw(tracer::ERESTARTNOINTR);
                let _: Result<_, Errno> = tracee.wait();
                return None;
            }
            let _: Result<_, Errno> = tracee.stops_soon();
        }
        // Or else init might trace the thread again before the store has.
        if is_caller {
            call.proceed()
        } else {
            drop(complete(call, tracer))
        }
        None
    }

    /// Traces a thread again as its other tracer detaches, before that tracer goes on.
    fn take_back<'a>(&mut self, call: Call<'a>, tracer: &mut Tracer) -> Option<Call<'a>> {
        let thread = Pid::from_raw(call.data.args[1] as i32);
        let caller = complete(call, tracer);
        if let (Some(mut caller), true) = (caller, self.lent.contains(&thread)) {
            caller.meanwhile(|tracer| tracer::attach_thread(thread, tracer));
        }
        None
    }

    /// Traces each sleeping thread that has slipped away: one whose other tracer ended without detaching, or that was
    /// being made while init attached to its process. A running one may be exiting, which a tracer would hold up.
    /// Returns whether any thread is traced, or should be.
    pub fn trace_strays(&mut self, processes: &[Process], tracer: &mut Tracer) -> bool {
        let threads = || processes.iter().flat_map(|process| &process.threads);
        self.lent.retain(|&id| threads().any(|thread| thread.id == id && thread.tracer != Some(Pid::this())));
        let is_wanted = |process: &&Process| {
            process.threads.iter().any(|it| it.tracer == Some(Pid::this()) || self.lent.contains(&it.id))
        };
        let wanted: Vec<_> =
            processes.iter().filter(is_wanted).flat_map(|process| &process.threads).collect();
        for stray in wanted.iter().filter(|thread| thread.tracer.is_none() && thread.state == 'S') {
            tracer::attach_thread(stray.id, tracer);
        }
        !wanted.is_empty()
    }
}

/// Lets the kernel carry a call out, and holds its thread afterwards if init can trace it.
fn complete<'a>(call: Call, tracer: &'a mut Tracer) -> Option<Tracee<'a>> {
    let seized = Tracee::seize(call.thread, tracer);
    call.proceed();
    let mut caller = seized.ok()?;
    caller.wait().ok().map(|_| caller)
}

/// 0 for a number that is no signal's.
fn bit(signal: i32) -> u64 {
    1_u64.checked_shl(signal.wrapping_sub(1).cast_unsigned()).unwrap_or(0)
}
