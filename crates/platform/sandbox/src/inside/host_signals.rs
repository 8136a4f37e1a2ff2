//! Counts the signals that processes outside the node send to the store's, as they are sent.
//!
//! So it does not matter how the store takes a signal. No tracepoint's filter can tell a node's process by its id, so three
//! BPF programs do that: two keep a set of the node's tasks, and one looks up each signal's target there. They run for
//! every process on the machine, and end with init. They read no kernel structure, so they fit any kernel since 5.7.
//!
//! A sender in a PID namespace that the store has made is told by its cgroup. Where the store has none, a fourth program
//! keeps the ids of such processes, as each forks, loads a program or exits.

use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;

use anyhow::Result;
use nix::sys::signal::Signal;

use super::bpf::Instruction::*;
use super::bpf::{self, Helper, Map};

/// A thread that is started while the node has this many is left out, and counted at [`LEFT_OUT`].
const MAX_TASKS: u32 = 16_384;
const MAX_NESTED_PROCESSES: u32 = 4096;
/// The counter that no signal has.
const LEFT_OUT: u32 = SIGNALS;
const SIGNALS: u32 = 65;
/// The `result` of `signal_generate` for a signal that its target ignores.
const IGNORED: i32 = 1;
/// The `siginfo` of a signal that the kernel sends for its own reasons, as the OOM killer does.
const SEND_SIG_PRIV: i32 = 1;

pub struct HostSignals {
    /// By signal.
    counts: Map,
    /// The same for the kernel, which may send one while a task of the node is running.
    from_kernel: Map,
    _attachments: Vec<OwnedFd>,
}

impl HostSignals {
    /// Covers all that init starts later. Fails without root. `cgroup` is the id of the store's, if it has one.
    pub fn new(cgroup: Option<u64>) -> Result<HostSignals> {
        HostSignals::attach("/proc/self/ns/pid", cgroup, false)
    }

    /// Covers all that is started later in the PID namespace at this `path`, and its first process once that has forked.
    pub fn of_namespace(path: &str) -> Result<HostSignals> {
        HostSignals::attach(path, None, true)
    }

    fn attach(path: &str, cgroup: Option<u64>, covers_first: bool) -> Result<HostSignals> {
        let (tasks, counts, from_kernel) =
            (Map::set(MAX_TASKS)?, Map::counters(SIGNALS + 1)?, Map::counters(SIGNALS)?);
        let namespace = fs::metadata(path)?;
        // The kernel's own encoding of a device.
        let device = u64::from(libc::major(namespace.dev())) << 20 | u64::from(libc::minor(namespace.dev()));
        let is_in_namespace = Call(Helper::IsInNamespace { device, inode: namespace.ino() });

        // The arguments are the parent and the child. The store may make a PID namespace of its own.
        // A removal can fail if it interrupts another use of the set, and the task's address is then reused elsewhere.
        let parent = if covers_first { vec![Argument(0), Call(Helper::Insert(&tasks))] } else { Vec::new() };
        let if_parent_is_inside = [
            Argument(1),
            Call(Helper::Remove(&tasks)),
            Argument(0),
            Call(Helper::Find(&tasks)),
            SkipUnless(0, 2 + parent.len()),
            is_in_namespace,
            EndUnless(0),
        ];
        let child = [
            Argument(1),
            Call(Helper::Insert(&tasks)),
            EndIf(0),
            Constant(LEFT_OUT as i32),
            Call(Helper::Find(&counts)),
            EndIf(0),
            Increment,
        ];
        let on_fork = [&if_parent_is_inside[..], &parent, &child].concat();
        let on_free = [Argument(0), Call(Helper::Remove(&tasks))];
        // The arguments are the signal, its `siginfo`, its target, its scope and the result. The current task is the
        // sender, even if it is a dying parent.
        // A timer's signal comes from whichever task is running, but only a timer's `siginfo` is allocated in advance.
        let if_sent_from_outside = [
            Argument(2),
            Call(Helper::Find(&tasks)),
            EndIf(0),
            Argument(4),
            EndIf(IGNORED),
            Argument(1),
            SkipUnless(SEND_SIG_PRIV, 4),
            Argument(0),
            Call(Helper::Find(&from_kernel)),
            EndIf(0),
            Increment,
            Argument(1),
            EndIfOffStack,
            is_in_namespace,
            EndIf(0),
        ];
        let mut _attachments = Vec::new();
        let nested = Map::recent_set(if cgroup.is_some() { 1 } else { MAX_NESTED_PROCESSES })?;
        let unless_nested = match cgroup {
            Some(id) => vec![Call(Helper::IsInCgroup(id)), EndIf(0)],
            None => {
                // The first argument is the current task. A process of the host's may have the id of one that has ended.
                let on_activity = [
                    Argument(0),
                    Call(Helper::Find(&tasks)),
                    SkipUnless(0, 3),
                    Call(Helper::ProcessId),
                    Call(Helper::Remove(&nested)),
                    End,
                    is_in_namespace,
                    EndIf(0),
                    Call(Helper::ProcessId),
                    Call(Helper::Insert(&nested)),
                ];
                for tracepoint in [c"sched_process_fork", c"sched_process_exec", c"sched_process_exit"] {
                    _attachments.push(bpf::attach(tracepoint, &on_activity)?);
                }
                vec![Call(Helper::ProcessId), Call(Helper::Find(&nested)), EndUnless(0)]
            }
        };
        let count = [Argument(0), Call(Helper::Find(&counts)), EndIf(0), Increment];
        let on_signal = [&if_sent_from_outside[..], &unless_nested, &count].concat();
        _attachments.extend([
            bpf::attach(c"sched_process_free", &on_free)?,
            bpf::attach(c"sched_process_fork", &on_fork)?,
            bpf::attach(c"signal_generate", &on_signal)?,
        ]);
        Ok(HostSignals { counts, from_kernel, _attachments })
    }

    pub fn reset(&self) {
        (0..=LEFT_OUT).for_each(|signal| self.counts.clear(signal));
        self.from_kernel.clear(Signal::SIGKILL as u32);
    }

    pub fn forget(&self, signal: Signal) {
        self.counts.clear(signal as u32);
    }

    /// Whether every task since the last reset has been watched.
    pub fn is_complete(&self) -> bool {
        self.counts.get(LEFT_OUT) == 0
    }

    pub fn has_kill_from_kernel(&self) -> bool {
        self.from_kernel.get(Signal::SIGKILL as u32) > 0
    }

    pub fn has(&self, signal: Signal) -> bool {
        self.counts.get(signal as u32) > 0
    }
}
