//! Lets a script leave the store idle while its faults stay in force. The controller polls for that, and suspends the load.
//!
//! No limit on an operation runs in such a stretch, and a store is blamed only for time in which it was asked. So no verdict depends on this.

use std::future::pending;

use history::Time;
use parking_lot::Mutex;

/// When each of the stretches that are under way ends.
#[derive(Default)]
pub(crate) struct Idleness(Mutex<Vec<Time>>);

impl Idleness {
    pub fn until(&self) -> Option<Time> {
        self.0.lock().iter().copied().max_by_key(|end| end.0)
    }

    /// Has the load idle until the future is dropped, which is to be at `end`. It calls `announce` at both changes.
    pub async fn stay(&self, end: Time, announce: impl Fn()) -> ! {
        self.0.lock().push(end);
        announce();
        let _stretch = Stretch { idleness: self, end, announce };
        pending().await
    }
}

struct Stretch<'a, F: Fn()> {
    idleness: &'a Idleness,
    end: Time,
    announce: F,
}

impl<F: Fn()> Drop for Stretch<'_, F> {
    fn drop(&mut self) {
        self.idleness.0.lock().retain(|end| *end != self.end);
        (self.announce)();
    }
}
