//! What a run's processes saw, apart from its operations: heals, starts, exits, health, readiness and odd replies.
//!
//! A process that judges what it sees must hand each half-made judgement to its successor, and its conclusion can
//! never be checked again. So processes only append typed events to the record, and the `verdict` crate's pure
//! functions judge them. Health is logged as the intervals in which it was seen, so that a stall or a failover needs no
//! event: it is a missing interval. Text in an event is for people, and no rule reads it.

mod check;
mod control;
mod health;
mod incident;
mod latency;
mod load;
mod memory;
mod process;
mod reply;
mod service;

use std::fmt;
use std::pin::Pin;

use history::Interval;
use serde::{Deserialize, Serialize};

pub use self::check::{CheckEnding, CheckEvent, CheckStart};
pub use self::control::ControlEvent;
pub use self::health::{Controls, HealthEvent, Tally};
pub use self::incident::{IncidentEvent, IncidentKind};
pub use self::latency::{LatencyEvent, ProbeOutcome, Probes};
pub use self::load::{LoadEvent, SuspensionCause};
pub use self::memory::MemoryLog;
pub use self::process::{Conclusion, Hazard, ProcessEvent, Roles};
pub use self::reply::{Arrival, ReplyEvent, with_redeliveries};
pub use self::service::{Failures, ServiceEvent, Subject};

/// One entry of the log. Entries of one source are in the order that it appended them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoggedEvent {
    /// The process that saw it, such as `nemesis-0`.
    pub source: String,
    /// A momentary event happened somewhere within this interval. A state held throughout it.
    pub during: Interval,
    pub event: RunEvent,
}

impl LoggedEvent {
    /// The event as the record holds it.
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("an event is plain data")
    }

    /// Whether this only repeats an episode of the journal, for a record that has to do without one. These are most of a
    /// night's events by size, and no rule reads them.
    pub fn repeats_episode(&self) -> bool {
        matches!(self.event, RunEvent::Control(ControlEvent::Episode { .. }))
    }

    /// Fails on a kind of event that this build does not know. Skipping it could hide what rules out a pass.
    pub fn from_json(json: &[u8]) -> serde_json::Result<LoggedEvent> {
        serde_json::from_slice(json)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RunEvent {
    Process(ProcessEvent),
    Service(ServiceEvent),
    Health(HealthEvent),
    Reply(ReplyEvent),
    CheckBegins(CheckStart),
    Check(CheckEvent),
    Incident(IncidentEvent),
    Control(ControlEvent),
    Latency(LatencyEvent),
    Load(LoadEvent),
}

impl RunEvent {
    pub fn incident(kind: IncidentKind, what: impl Into<String>) -> RunEvent {
        RunEvent::Incident(IncidentEvent { kind, what: what.into() })
    }
}

/// The future of an [`EventLog`]'s method.
pub type Pending<'a, T> = Pin<Box<dyn Future<Output = Result<T, LogError>> + Send + 'a>>;

/// One process's access to the run's events.
pub trait EventLog: Send + Sync {
    /// Queues an event, and never waits. It is lost if this process ends before a [`flush`](Self::flush) returns.
    fn append(&self, during: Interval, event: RunEvent);

    /// Returns once all that has been appended is durable. Call it before acting on an event that excuses the store.
    fn flush(&self) -> Pending<'_, ()>;

    /// The durable events of every process, after the first `known` that this handle has returned. The first call
    /// includes all that a lost predecessor had flushed.
    fn read(&self, known: usize) -> Pending<'_, Vec<LoggedEvent>>;

    /// As [`read`](Self::read), with only the events that are wanted. Also returns how many are known then, of any kind.
    fn read_where(
        &self,
        known: usize,
        is_wanted: fn(&LoggedEvent) -> bool,
    ) -> Pending<'_, (Vec<LoggedEvent>, usize)> {
        Box::pin(async move {
            let events = self.read(known).await?;
            let known = known + events.len();
            Ok((events.into_iter().filter(is_wanted).collect(), known))
        })
    }

    /// Every event that a rule may read. That takes a second or two late in a night.
    fn read_all(&self) -> Pending<'_, Vec<LoggedEvent>> {
        Box::pin(async { Ok(self.read_where(0, |logged| !logged.repeats_episode()).await?.0) })
    }
}

/// Why events can't be written or read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogError(pub String);

impl fmt::Display for LogError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the run's events are out of reach: {}", self.0)
    }
}

impl std::error::Error for LogError {}
