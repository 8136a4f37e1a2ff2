//! Whether an agent that relays the nodes' packets has stood still lately.

use history::Time;
use parking_lot::Mutex;

/// When the last lag ended, or the greatest time while it lasts.
#[derive(Default)]
pub(crate) struct RelayLags(pub Mutex<Option<Time>>);

impl RelayLags {
    pub fn any_since(&self, time: Time) -> bool {
        self.0.lock().is_some_and(|ended| ended.0 >= time.0)
    }
}
