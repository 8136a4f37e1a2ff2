//! The record of where the sandbox has departed from Linux for the store, or can't rule that out.
//!
//! Init concludes nothing from it. A deviation has no expiry, since a store may act on a wrong result at any later time: it
//! holds until the store stops. So each is recorded beside its cause, on the narrowest evidence that init has. Those causes
//! are in [`signals`](super::signals), `woken` and `clock::unconverted`.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::os::fd::OwnedFd;
use std::time::Instant;

use nix::sys::ptrace;
use nix::unistd::Pid;
use results::DeviationKind;
use results::health::{Cause, Problem};

use super::log;
use super::processes::{self, Process};
use super::supervised::{open_pidfd, wait_status};
use crate::Deviation;

/// Enough for every kind over a few restarts between two polls.
const MAX_RECENT: usize = 32;
/// Beyond this many processes, a deviation counts for the whole node.
const MAX_PROCESSES: usize = 10_000;
const MAX_PIDFDS: usize = 256;

thread_local! {
    static SINCE_START: RefCell<SinceStart> = RefCell::default();
    static RECENT: RefCell<VecDeque<(u64, DeviationKind, Instant)>> = RefCell::default();
    static UNREPORTED: RefCell<BTreeMap<Cause, String>> = RefCell::default();
}

#[derive(Clone, Copy)]
pub enum Scope {
    Process(Pid),
    /// The cause is a descriptor or the disk, which any process may share.
    Node,
}

#[derive(Default)]
struct SinceStart {
    kinds: BTreeSet<DeviationKind>,
    of_node: Option<DeviationKind>,
    of_processes: HashMap<Pid, Affected>,
    newly_affected: Vec<Pid>,
}

struct Affected {
    kind: DeviationKind,
    /// False once init has seen the process end in a way that no failed check causes.
    may_have_failed: bool,
    /// Gives the status of a process that init does not trace.
    pidfd: Option<OwnedFd>,
}

impl Affected {
    fn may_have_failed(&self) -> bool {
        self.pidfd.as_ref().and_then(wait_status).map_or(self.may_have_failed, is_failure)
    }
}

fn is_failure(status: i32) -> bool {
    match libc::WIFEXITED(status) {
        true => libc::WEXITSTATUS(status) != 0,
        false => libc::WTERMSIG(status) == libc::SIGABRT,
    }
}

pub fn record(kind: DeviationKind, scope: Scope, at: Instant) {
    let is_first = SINCE_START.with_borrow_mut(|all| {
        match scope {
            Scope::Process(process) if all.of_processes.len() < MAX_PROCESSES => {
                let has_room = all.of_processes.len() < MAX_PIDFDS;
                if let Entry::Vacant(entry) = all.of_processes.entry(process) {
                    let pidfd = has_room.then(|| open_pidfd(process).ok()).flatten();
                    entry.insert(Affected { kind, may_have_failed: true, pidfd });
                    all.newly_affected.push(process);
                }
            }
            _ => _ = all.of_node.get_or_insert(kind),
        }
        all.kinds.insert(kind)
    });
    if !is_first {
        return;
    }
    log::note(format_args!("may have departed from Linux: {kind}"));
    RECENT.with_borrow_mut(|recent| {
        recent.push_back((rand::random(), kind, at));
        recent.drain(..recent.len().saturating_sub(MAX_RECENT));
    });
    if kind.may_lose_data() {
        report(Cause::Deviation, &kind.to_string());
    }
}

/// The processes that have met their first deviation since the last call. Before Linux 6.15, init must trace one to learn
/// whether it ends well, and so passes nothing on.
pub fn take_newly_affected() -> Vec<Pid> {
    SINCE_START.with_borrow_mut(|all| std::mem::take(&mut all.newly_affected))
}

/// The deviation that this process has met. A server may stop because a worker has failed, and a wrapper because its server
/// has, so a process that has ended passes its deviation on to all the others.
pub fn of(process: Pid) -> Option<DeviationKind> {
    SINCE_START.with_borrow(|all| {
        let reaches = |&(&other, affected): &(&Pid, &Affected)| {
            other == process || (affected.may_have_failed() && Process::read(other).is_none())
        };
        all.of_processes.iter().find(reaches).map(|(_, affected)| affected.kind).or(all.of_node)
    })
}

/// For a process that has ended unidentified.
pub fn of_any() -> Option<DeviationKind> {
    SINCE_START.with_borrow(|all| all.kinds.first().copied())
}

/// The first deviation of each kind after each of the store's last starts, oldest first.
pub fn recent() -> Vec<Deviation> {
    RECENT.with_borrow(|all| {
        all.iter().map(|&(id, kind, at)| Deviation { id, kind, age: at.elapsed() }).collect()
    })
}

/// Call it when a traced thread has stopped at its exit.
pub fn note_exit(thread: Pid) {
    SINCE_START.with_borrow_mut(|all| {
        // A process ends with the status of whichever of its threads is last.
        if !all.of_processes.is_empty()
            && let Some(affected) = processes::process_of(thread).and_then(|it| all.of_processes.get_mut(&it))
            && let Ok(status) = ptrace::getevent(thread)
        {
            affected.may_have_failed = is_failure(status as i32);
        }
    })
}

/// Call it once every process has ended.
pub fn forget_processes() {
    SINCE_START.take();
}

/// Keeps a problem for the node's next report of its health.
pub fn report(cause: Cause, detail: &str) {
    UNREPORTED.with_borrow_mut(|all| _ = all.entry(cause).or_insert_with(|| detail.to_owned()))
}

pub fn take_problems() -> impl Iterator<Item = Problem> {
    UNREPORTED.take().into_iter().map(|(cause, detail)| Problem::new(cause, detail))
}
