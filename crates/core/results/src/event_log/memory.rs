//! An event log in memory, for simulations.

use std::sync::{Arc, Mutex, MutexGuard};

use history::Interval;

use super::{EventLog, LoggedEvent, Pending, RunEvent};

/// One process's handle. Like a real one, it loses what it has not flushed when it is dropped.
#[derive(Default)]
pub struct MemoryLog {
    source: String,
    queued: Mutex<Vec<LoggedEvent>>,
    durable: Arc<Mutex<Vec<LoggedEvent>>>,
}

impl MemoryLog {
    /// A handle on the same log, for the process named `source`.
    pub fn open(&self, source: impl Into<String>) -> MemoryLog {
        MemoryLog { source: source.into(), queued: Mutex::default(), durable: self.durable.clone() }
    }

    /// Every event that has been flushed through any handle.
    pub fn events(&self) -> Vec<LoggedEvent> {
        lock(&self.durable).clone()
    }
}

impl EventLog for MemoryLog {
    fn append(&self, during: Interval, event: RunEvent) {
        lock(&self.queued).push(LoggedEvent { source: self.source.clone(), during, event });
    }

    fn flush(&self) -> Pending<'_, ()> {
        Box::pin(async {
            lock(&self.durable).append(&mut lock(&self.queued));
            Ok(())
        })
    }

    fn read(&self, known: usize) -> Pending<'_, Vec<LoggedEvent>> {
        Box::pin(async move { Ok(lock(&self.durable).get(known..).unwrap_or_default().to_vec()) })
    }
}

fn lock(events: &Mutex<Vec<LoggedEvent>>) -> MutexGuard<'_, Vec<LoggedEvent>> {
    events.lock().expect("no holder of this lock panics")
}
