//! The ways in which the sandbox may depart from Linux for a store.
//!
//! A correct store may crash or hang at behaviour that Linux rules out. The sandbox reports only that it happened, or could
//! not be ruled out. What follows from that is for the verdict to say.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DeviationKind {
    /// A traced thread took an ignored signal that may have woken another thread, or that cut its own transfer short.
    InterruptedWait,
    /// The store traced its own thread, so init could not restart a trapped call that a signal ended.
    InterruptedCall,
    /// As `InterruptedCall`, in a store that calls `sync` or `syncfs`.
    InterruptedSync,
    /// A timer that the kernel keeps in true time expired after the node's clock had run slow.
    EarlyTimer,
    /// An `io_uring` had an absolute deadline on a clock that was not true.
    RingDeadline,
    /// Init could not read an `io_uring`'s requests, and the wall clock was not true.
    UnreadRing,
    /// Init sent SIGTERM to a server whose wrapper may have passed the first on.
    SecondSigterm,
    /// An upgrade replaced files of the old image that may be part of the store's data.
    MixedFiles,
    /// A fault interrupted the plan's `repair`, and the store was started although the repetition had failed.
    UnfinishedRepair,
    /// A closed socket outlived a power loss, and kept the store from binding its port at a start.
    SurvivingSocket,
    /// A signal stopped a process of the store, and the host does not show who sent it.
    UnattributedStop,
}

impl DeviationKind {
    /// Whether a correct store may also lose data or answer wrongly, even after a restart.
    pub fn may_lose_data(self) -> bool {
        matches!(self, Self::InterruptedSync | Self::RingDeadline | Self::MixedFiles)
    }
}

impl fmt::Display for DeviationKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::InterruptedWait => {
                "the store was traced, which lets signals that it ignores end a wait with EINTR or cut a transfer short"
            }
            Self::InterruptedCall => {
                "the store traced its own thread, which lets a signal end a trapped call with EINTR"
            }
            Self::InterruptedSync => "the store traced its own thread, which lets a signal end its sync",
            Self::EarlyTimer => {
                "the store used setitimer, alarm, a timer's interval, or the timeout of a socket or an io_uring, \
                 which clock-rate lets end early by a slow clock"
            }
            Self::RingDeadline => "an absolute deadline in an io_uring does not follow a clock's jump or rate",
            Self::SecondSigterm => {
                "the server may have had a second SIGTERM, since its wrapper caught the first and did not wait for it"
            }
            Self::UnfinishedRepair => "a fault interrupted store.repair, which failed when it was run again; make it safe to repeat",
            Self::SurvivingSocket => {
                "this kernel kept a closed socket through a power loss, and the store's port could not be bound \
                 again; use a kernel for which `faultline doctor` accepts the sockets, or bind with SO_REUSEADDR"
            }
            Self::UnattributedStop => {
                "a signal stopped a process of the store, and the host may have sent it, which Faultline can rule out \
                 only as root on a host that allows BPF"
            }
            Self::MixedFiles => {
                "an upgrade replaced files of the old image that may be part of the store's data; add the store's \
                 data directory to store.volumes"
            }
            Self::UnreadRing => {
                "the store used an io_uring that could not be read, whose absolute deadlines do not follow a \
                 clock's jump"
            }
        })
    }
}
