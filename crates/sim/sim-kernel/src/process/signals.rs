//! Sends, blocks and waits for signals. A thread takes one only where it has trapped, so the moment is the same in a replay.

use libc::*;
use sim_protocol::Exit;

use super::frames::SignalStack;
use super::{Pid, USER};
use crate::Kernel;
use crate::abi::{Outcome, Restart, ensure, fail, unsupported};

pub const MAX_SIGNAL: i32 = 64;
const FIRST_QUEUED_SIGNAL: i32 = 32;
pub const UNBLOCKABLE: u64 = bit(SIGKILL) | bit(SIGSTOP);
const IGNORED_BY_DEFAULT: u64 = bit(SIGCHLD) | bit(SIGURG) | bit(SIGWINCH) | bit(SIGCONT);
const STOPS_BY_DEFAULT: u64 = bit(SIGSTOP) | bit(SIGTSTP) | bit(SIGTTIN) | bit(SIGTTOU);
const DEFAULT: u64 = 0;
const IGNORE: u64 = 1;

pub const fn bit(signal: i32) -> u64 {
    1 << (signal - 1)
}

#[derive(Clone, Copy, Default)]
pub struct Action {
    pub handler: u64,
    pub flags: u64,
    pub restorer: u64,
    pub mask: u64,
}

impl Action {
    pub fn has(&self, flag: i32) -> bool {
        self.flags as i32 & flag != 0
    }

    pub fn has_handler(&self) -> bool {
        self.handler > IGNORE
    }

    fn ignores(&self, signal: i32) -> bool {
        self.handler == IGNORE || self.handler == DEFAULT && IGNORED_BY_DEFAULT & bit(signal) != 0
    }
}

/// By signal number.
pub type Actions = [Action; MAX_SIGNAL as usize + 1];

pub fn default_actions() -> Actions {
    [Action::default(); _]
}

pub fn reset_handlers(actions: &mut Actions) {
    *actions = actions.map(|it| Action {
        handler: if it.handler == IGNORE { IGNORE } else { DEFAULT },
        ..Action::default()
    });
}

pub fn discards_children(actions: &Actions) -> bool {
    actions[SIGCHLD as usize].handler == IGNORE || actions[SIGCHLD as usize].has(SA_NOCLDWAIT)
}

#[derive(Clone, Copy)]
pub struct SignalInfo {
    pub signal: i32,
    pub code: i32,
    /// The first two words of `siginfo_t`'s union.
    pub fields: [u64; 2],
}

impl SignalInfo {
    pub fn sent(signal: i32, code: i32, sender: Pid) -> SignalInfo {
        SignalInfo { signal, code, fields: [u64::from(sender.0) | u64::from(USER) << 32, 0] }
    }

    pub fn of_child(pid: Pid, exit: Exit) -> SignalInfo {
        let (code, status) = match exit {
            Exit::Code(code) => (CLD_EXITED, code.into()),
            Exit::Signal(signal) => (CLD_KILLED, signal as u64),
        };
        let mut info = SignalInfo::sent(SIGCHLD, code, pid);
        info.fields[1] = status;
        info
    }

    pub fn words(&self) -> [u64; 16] {
        let mut words = [0; 16];
        words[..4].copy_from_slice(&[
            self.signal as u64,
            u64::from(self.code as u32),
            self.fields[0],
            self.fields[1],
        ]);
        words
    }
}

#[derive(Clone, Default)]
pub struct ThreadSignals {
    pub mask: u64,
    /// The mask to go back to after a call such as `ppoll`, or after the handler that interrupts it.
    pub saved_mask: Option<u64>,
    pub stack: SignalStack,
    pending: Vec<SignalInfo>,
}

impl ThreadSignals {
    pub fn blocking(mask: u64) -> ThreadSignals {
        ThreadSignals { mask, ..Default::default() }
    }
}

fn enqueue(pending: &mut Vec<SignalInfo>, info: SignalInfo) {
    if info.signal >= FIRST_QUEUED_SIGNAL
        || info.timer().is_some()
        || pending.iter().all(|other| other.signal != info.signal)
    {
        pending.push(info);
    }
}

impl Kernel {
    /// As Linux does, it prefers the first thread.
    pub(crate) fn signal_process(&mut self, pid: Pid, info: SignalInfo) {
        let Some(process) = self.processes.get(pid).filter(|process| process.exit.is_none()) else { return };
        let takes_it = |&thread: &Pid| {
            let thread = &self.threads[thread];
            (!thread.signals.mask | thread.call.as_ref().map_or(0, |call| call.awaited_signals))
                & bit(info.signal)
                != 0
        };
        match process.threads.iter().copied().find(takes_it) {
            Some(thread) => self.signal_thread(thread, info),
            None => {
                enqueue(&mut self.processes[pid].pending, info);
                self.notify_signal_files(pid);
            }
        }
    }

    pub(crate) fn signal_thread(&mut self, id: Pid, info: SignalInfo) {
        let thread = &mut self.threads[id];
        let (pid, is_blocked) = (thread.process, thread.signals.mask & bit(info.signal) != 0);
        if info.signal == SIGKILL {
            self.end_process(pid, Exit::Signal(SIGKILL));
        } else if is_blocked || !self.processes[pid].actions[info.signal as usize].ignores(info.signal) {
            enqueue(&mut thread.signals.pending, info);
            if thread.call.is_some() {
                self.wake(id);
            }
            self.notify_signal_files(pid);
        }
    }

    /// Among the signals of the process and of each of its threads.
    pub(super) fn find_pending(
        &mut self,
        pid: Pid,
        is_it: impl Fn(&SignalInfo) -> bool,
    ) -> Option<&mut SignalInfo> {
        let has_it = |thread: &Pid| self.threads[*thread].signals.pending.iter().any(&is_it);
        let list = match self.processes[pid].threads.iter().copied().find(has_it) {
            Some(thread) => &mut self.threads[thread].signals.pending,
            None => &mut self.processes[pid].pending,
        };
        list.iter_mut().find(|info| is_it(info))
    }

    pub(super) fn pending_signals(&self) -> u64 {
        self.thread()
            .signals
            .pending
            .iter()
            .chain(&self.process().pending)
            .fold(0, |set, info| set | bit(info.signal))
    }

    pub(crate) fn deliverable_signals(&self) -> u64 {
        self.pending_signals() & !self.thread().signals.mask
    }

    /// Takes the pending signal of the set that has the lowest number.
    pub(super) fn take_signal(&mut self, set: u64) -> Option<SignalInfo> {
        let signal = (self.pending_signals() & set).trailing_zeros() as i32 + 1;
        let lists = [
            &mut self.threads[self.current.thread].signals.pending,
            &mut self.processes[self.current.process].pending,
        ];
        let taken = lists.into_iter().find_map(|list| {
            list.iter().position(|info| info.signal == signal).map(|index| list.remove(index))
        });
        taken.inspect(|&info| self.note_taken_signal(info))
    }

    /// Whether a call that the next signal interrupts is to be made again.
    pub(crate) fn restarts(&self, restart: Restart) -> bool {
        let action = self.process().actions.get(self.deliverable_signals().trailing_zeros() as usize + 1);
        action.is_none_or(|action| {
            !action.has_handler() || restart == Restart::IfAsked && action.has(SA_RESTART)
        })
    }

    pub(crate) fn deliver_signal(&mut self) {
        let Some(info) = self.take_signal(!self.thread().signals.mask) else { return };
        let action = self.process().actions[info.signal as usize];
        self.record("a signal", [0; 6], info.signal as u64);
        if action.has_handler() {
            self.enter_handler(info, action);
        } else if action.ignores(info.signal) {
            self.restore_signal_mask();
        } else if STOPS_BY_DEFAULT & bit(info.signal) != 0 {
            self.end_if_failed("kill", unsupported("stopping a process with a signal"));
        } else {
            self.end_process(self.current.process, Exit::Signal(info.signal));
        }
    }

    pub(crate) fn raise_fault(&mut self, signal: i32, code: i32, address: u64) {
        let action = self.process().actions[signal as usize];
        if action.has_handler() && self.thread().signals.mask & bit(signal) == 0 {
            self.enter_handler(SignalInfo { signal, code, fields: [address, 0] }, action);
        } else {
            self.end_process(self.current.process, Exit::Signal(signal));
        }
    }

    /// Fails with `EPIPE`, as a write does when nothing can read it.
    pub(crate) fn broken_pipe<T>(&mut self, raises_signal: bool) -> Outcome<T> {
        if raises_signal {
            self.signal_thread(self.current.thread, SignalInfo::sent(SIGPIPE, SI_USER, self.current.process));
        }
        fail(EPIPE)
    }

    pub(crate) fn sigaction(&mut self, signal: i32, new: u64, old: u64, set_size: u64) -> Outcome {
        ensure(set_size == 8 && (1..=MAX_SIGNAL).contains(&signal), EINVAL)?;
        let previous = self.process().actions[signal as usize];
        if new != 0 {
            ensure(UNBLOCKABLE & bit(signal) == 0, EINVAL)?;
            let [handler, flags, restorer, mask] = self.read_words(new)?;
            let action = Action { handler, flags, restorer, mask: mask & !UNBLOCKABLE };
            let process = &mut self.processes[self.current.process];
            process.actions[signal as usize] = action;
            if action.ignores(signal) {
                process.pending.retain(|info| info.signal != signal);
                for &thread in &process.threads {
                    self.threads[thread].signals.pending.retain(|info| info.signal != signal);
                }
            }
        }
        self.offer_words(old, [previous.handler, previous.flags, previous.restorer, previous.mask])
            .map(|()| 0)
    }

    fn read_set(&self, address: u64, size: u64) -> Outcome<u64> {
        ensure(size == 8, EINVAL)?;
        self.read_words(address).map(|[set]| set & !UNBLOCKABLE)
    }

    pub(crate) fn sigprocmask(&mut self, how: i32, new: u64, old: u64, set_size: u64) -> Outcome {
        let previous = self.thread().signals.mask;
        if new != 0 {
            let set = self.read_set(new, set_size)?;
            self.thread_mut().signals.mask = match how {
                SIG_BLOCK => previous | set,
                SIG_UNBLOCK => previous & !set,
                SIG_SETMASK => set,
                _ => return fail(EINVAL),
            };
        }
        self.offer_words(old, [previous]).map(|()| 0)
    }

    /// Sets the mask for the length of the current call, unless the address is null.
    pub(crate) fn mask_signals_in_call(&mut self, address: u64, set_size: u64) -> Outcome<()> {
        if address != 0 && self.thread().signals.saved_mask.is_none() {
            let set = self.read_set(address, set_size)?;
            let signals = &mut self.thread_mut().signals;
            signals.saved_mask = Some(std::mem::replace(&mut signals.mask, set));
        }
        Ok(())
    }

    pub(crate) fn restore_signal_mask(&mut self) {
        let signals = &mut self.thread_mut().signals;
        signals.mask = signals.saved_mask.take().unwrap_or(signals.mask);
    }

    pub(crate) fn sigpending(&mut self, address: u64) -> Outcome {
        self.write_words(address, [self.pending_signals() & self.thread().signals.mask]).map(|()| 0)
    }

    pub(crate) fn sigtimedwait(&mut self, set: u64, info: u64, timeout: u64, set_size: u64) -> Outcome {
        let (set, timeout) = (self.read_set(set, set_size)?, self.read_optional_time(timeout, 1)?);
        if let Some(taken) = self.take_signal(set) {
            return self.offer_words(info, taken.words()).map(|()| taken.signal as u64);
        }
        self.call_mut().awaited_signals = set;
        self.wait_until(timeout.map(|timeout| self.deadline_after(timeout)), Restart::Never).and(fail(EAGAIN))
    }

    pub(crate) fn kill(&mut self, target: i32, signal: i32) -> Outcome {
        ensure((0..=MAX_SIGNAL).contains(&signal), EINVAL)?;
        let (me, all) = (self.current.process, self.node().processes.iter().copied());
        let group = if target == 0 { self.process().group } else { Pid(target.unsigned_abs()) };
        let targets: Vec<Pid> = match target {
            1.. => vec![self.find_process(target)?],
            -1 => all.filter(|&pid| pid != me).collect(),
            _ => all.filter(|&pid| self.processes[pid].group == group).collect(),
        };
        ensure(!targets.is_empty(), ESRCH)?;
        if signal != 0 {
            targets
                .into_iter()
                .for_each(|pid| self.signal_process(pid, SignalInfo::sent(signal, SI_USER, me)));
        }
        Ok(0)
    }

    /// `process` is `None` for `tkill`.
    pub(crate) fn tgkill(&mut self, process: Option<i32>, thread: i32, signal: i32) -> Outcome {
        ensure(
            (0..=MAX_SIGNAL).contains(&signal) && thread > 0 && process.is_none_or(|pid| pid > 0),
            EINVAL,
        )?;
        let (owner, thread) = (self.find_process(thread)?, Pid(thread as u32));
        ensure(self.threads.get(thread).is_some() && process.is_none_or(|pid| pid as u32 == owner.0), ESRCH)?;
        if signal != 0 {
            self.signal_thread(thread, SignalInfo::sent(signal, SI_TKILL, self.current.process));
        }
        Ok(0)
    }
}
