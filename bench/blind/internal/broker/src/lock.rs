//! A mutex and a condition variable without poisoning, since a panic ends the process.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

const POISONED: &str = "another thread panicked";

#[derive(Default)]
pub struct Lock<T>(Mutex<T>);

impl<T> Lock<T> {
    pub fn new(value: T) -> Self {
        Lock(Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        #[cfg(test)]
        crate::tests::maybe_preempt();
        self.0.lock().expect(POISONED)
    }
}

#[derive(Default)]
pub struct Signal(Condvar);

impl Signal {
    pub fn notify(&self) {
        self.0.notify_all();
    }

    pub fn wait_until<'a, T>(&self, lock: &'a Lock<T>, done: impl Fn(&T) -> bool) -> MutexGuard<'a, T> {
        self.0.wait_while(lock.lock(), |value| !done(value)).expect(POISONED)
    }

    /// Returns after `limit` even if `done` is still false.
    pub fn wait_at_most<'a, T>(
        &self,
        lock: &'a Lock<T>,
        limit: Duration,
        done: impl Fn(&T) -> bool,
    ) -> MutexGuard<'a, T> {
        self.0.wait_timeout_while(lock.lock(), limit, |value| !done(value)).expect(POISONED).0
    }
}
