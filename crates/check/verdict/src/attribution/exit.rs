//! The answer for one exit: the store's crash, accounted for, or inconclusive.

use std::collections::BTreeSet;
use std::fmt;

use history::{Interval, NodeId};
use plan::{ExpectedExit, FaultKind, Plan};
use results::event_log::Hazard;
use results::journal::Incident;
use results::{
    DeviationKind, Exit, ExitStatus, OutsideSignal, StoreFailure, StoreFailureKind, StoreProcess, exit_id,
};

use super::exposure::DISK_ERROR_GRACE;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JudgedExit {
    pub node: NodeId,
    pub exit: Exit,
    /// The exit happened within this interval.
    pub during: Interval,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The store's own, unless an [`Excuse`](super::Excuse) covers it.
    Crash,
    Accounted(Account),
    /// It may be the store's crash, so the run is invalid.
    Inconclusive(Doubt),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Account {
    /// The node's disk had failed or was full, or the node was joining or leaving.
    PartOfFault,
    DamagedDisk,
    /// The plan declares it.
    Expected,
    /// A supervised server stopped in good order, and may have been asked to from outside its node.
    OutsideStop,
    /// A process on the host was seen to send the signal.
    HostKill,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// Linux does not tell a parent who sent the signal that ended its child.
    HostSignal,
    /// The store may have been answering a signal, on a host where the sender of one can't be seen.
    UnwatchedSignal,
    /// The store answered the tester's SIGTERM with status 1. It failed as it stopped, or always stops so.
    UndeclaredStop,
    UnknownStatus,
    Deviation(DeviationKind),
    /// The process ran when the server before it had a disk error, and may have been that server's worker.
    EarlierServersError,
    /// The node has kept stopping since its disk lost data, and the store was never ready again.
    RefusedDisk,
    /// The node died in an outage while a crash point was armed that would have made its disk lose data.
    UnseenPowerLoss,
    /// The node had long run on a corrupted disk that the plan's `repair` has yet to see.
    OldDamage,
    /// A deviation, as an old run's folder describes it.
    Stored(String),
}

/// `hazards` are those that permit the exit, and `faults` those that were active or just healed.
///
/// Who ended the process comes first, since no fault and no declaration makes a host's kill the store's own decision.
pub(super) fn answer(plan: &Plan, exit: &Exit, hazards: &[Hazard], faults: &BTreeSet<FaultKind>) -> Answer {
    if exit.was_caused_by_host() {
        Answer::Accounted(Account::HostKill)
    } else if exit.was_memory_tight && (exit.answers_outside_signal() || exit.is_orderly_stop()) {
        // The host may have stopped the store for its leak.
        Answer::Inconclusive(Doubt::HostSignal)
    } else if exit.is_orderly_stop() {
        Answer::Accounted(Account::OutsideStop)
    } else if hazards.iter().any(|hazard| !hazard.is_damage()) {
        Answer::Accounted(Account::PartOfFault)
    } else if !hazards.is_empty() {
        Answer::Accounted(Account::DamagedDisk)
    } else if is_expected(plan, exit, faults) {
        Answer::Accounted(Account::Expected)
    } else {
        doubt(plan, exit).map_or(Answer::Crash, Answer::Inconclusive)
    }
}

/// Why an exit that nothing accounts for may still not be the store's crash.
pub(super) fn doubt(plan: &Plan, exit: &Exit) -> Option<Doubt> {
    let Exit { status, outside_signal, .. } = exit;
    // The tester's own restart is a SIGTERM, so a plan declares how its store answers one.
    let answers_sigterm =
        || *status == ExitStatus::Code(0) || is_expected(plan, exit, &[FaultKind::Action].into());
    let may_answer_a_signal =
        !status.is_crash_signal() && !matches!(status, ExitStatus::OverMemory { .. } | ExitStatus::Unknown);
    match status {
        _ if status.is_hardware_exception() => None,
        ExitStatus::Code(1) if exit.was_terminating => Some(Doubt::UndeclaredStop),
        _ if may_answer_a_signal && *outside_signal == OutsideSignal::Unknown => Some(Doubt::UnwatchedSignal),
        _ if may_answer_a_signal && *outside_signal == OutsideSignal::Other => Some(Doubt::HostSignal),
        _ if status.is_sigkill_or_sigterm() && !exit.is_self_inflicted => Some(Doubt::HostSignal),
        _ if status.is_stop_signal()
            && matches!(outside_signal, OutsideSignal::Unwatched | OutsideSignal::Survived) =>
        {
            Some(Doubt::HostSignal)
        }
        // From 128 on, a code is a shell's report of a signal.
        ExitStatus::Code(..128)
            if matches!(outside_signal, OutsideSignal::Seen | OutsideSignal::Survived) =>
        {
            Some(Doubt::HostSignal)
        }
        ExitStatus::Code(..128) if *outside_signal == OutsideSignal::Unwatched && answers_sigterm() => {
            Some(Doubt::UnwatchedSignal)
        }
        ExitStatus::Unknown => Some(Doubt::UnknownStatus),
        _ if exit.io_error.is_some_and(|error| !error.is_its_own && error.age <= DISK_ERROR_GRACE) => {
            Some(Doubt::EarlierServersError)
        }
        _ => exit.deviation.map(Doubt::Deviation),
    }
}

/// Whether the exit may count as a kill that nobody planned, for which the nodes' roles matter.
pub fn may_be_foreign(plan: &Plan, exit: &Exit) -> bool {
    answer(plan, exit, &[], &BTreeSet::new()).is_foreign()
}

/// Whether `store.expected_exits` allows the exit while these kinds of fault are active or just healed.
pub fn is_expected(plan: &Plan, Exit { status, process, .. }: &Exit, faults: &BTreeSet<FaultKind>) -> bool {
    plan.store.expected_exits.iter().any(|ExpectedExit { code, signal, after, helper }| {
        (!helper || *process == StoreProcess::Helper)
            && code.is_none_or(|code| *status == ExitStatus::Code(code))
            && signal.clone().is_none_or(|name| *status == ExitStatus::Signal(name))
            && (after.is_empty() || !after.is_disjoint(faults))
    })
}

impl Answer {
    /// Whether the host or the sandbox may have ended the process, which is then a kill that nobody planned.
    pub fn is_foreign(&self) -> bool {
        self.may_be_from_the_host()
            || matches!(self, Answer::Inconclusive(Doubt::Deviation(_) | Doubt::Stored(_)))
    }

    pub fn may_be_from_the_host(&self) -> bool {
        matches!(
            self,
            Answer::Accounted(Account::OutsideStop | Account::HostKill)
                | Answer::Inconclusive(Doubt::HostSignal | Doubt::UnwatchedSignal)
        )
    }
}

impl JudgedExit {
    /// As in "n1 crashed with SIGABRT".
    pub fn describe(&self) -> String {
        let JudgedExit { node, exit: Exit { status, process, outside_signal, .. }, answer, .. } = self;
        match answer {
            Answer::Accounted(account) => format!("{node} stopped with {status}, {account}"),
            Answer::Inconclusive(Doubt::UndeclaredStop) => {
                format!("{node} ended with {status} in answer to SIGTERM")
            }
            Answer::Inconclusive(Doubt::HostSignal)
                if *outside_signal == OutsideSignal::Seen && !status.is_stop_signal() =>
            {
                format!("{node} ended with {status} after a SIGTERM from outside its node")
            }
            Answer::Inconclusive(Doubt::HostSignal) if *outside_signal == OutsideSignal::Other => {
                format!("{node} ended with {status} after a signal from outside its node")
            }
            Answer::Inconclusive(Doubt::UnknownStatus) => format!("{node}'s server ended with {status}"),
            _ if *process == StoreProcess::Helper => format!("a process of {node} crashed with {status}"),
            _ => format!("{node} crashed with {status}"),
        }
    }

    pub fn as_failure(&self) -> StoreFailure {
        StoreFailure {
            exit_id: Some(exit_id(self.exit.id)),
            exit_status: Some(self.exit.status.to_string()),
            ..StoreFailure::new(StoreFailureKind::Crash, [self.node], self.during, self.describe())
        }
    }

    pub(super) fn as_incident(&self) -> Option<Incident> {
        let Answer::Accounted(account) = self.answer else { return None };
        let what = format!("the store stopped with {}, {account}", self.exit.status);
        (account != Account::PartOfFault).then(|| Incident {
            at: self.during.until,
            nodes: vec![self.node.to_string()],
            what,
        })
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Account::PartOfFault => "as it may during that fault",
            Account::DamagedDisk => "as it may on a damaged disk",
            Account::Expected => "as store.expected_exits allows",
            Account::OutsideStop | Account::HostKill => "after a signal from outside its node",
        })
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Doubt::HostSignal => "a process on the host, such as earlyoom or systemd-oomd, may have sent the signal",
            Doubt::UnwatchedSignal => {
                "a process on the host may have sent the store a signal, which Faultline can rule out only as root on a \
                 host that allows BPF, and for a node of up to 16,384 threads"
            }
            Doubt::UndeclaredStop => {
                r#"some stores always stop like this, which a plan declares in store.expected_exits with { code = 1, after = ["action"] }"#
            }
            Doubt::UnknownStatus => {
                "before Linux 6.15 only a tracer learns how a supervised server ended, and this one could not be traced"
            }
            Doubt::Deviation(kind) => return kind.fmt(f),
            Doubt::EarlierServersError => "the process may be a worker of a server that had just stopped at a disk error",
            Doubt::RefusedDisk => "the node may refuse to run on a disk that has lost data, for which store.repair can name a command",
            Doubt::UnseenPowerLoss => "a crash point may have cut the node's power just before its outage",
            Doubt::OldDamage => "the node may only now have found the damage of an earlier fault, for which store.repair had not run",
            Doubt::Stored(why) => why,
        })
    }
}
