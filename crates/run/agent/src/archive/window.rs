//! Flow control for the uploads of one copy of a run.
//!
//! The files that are sent at once share the keeper's link to its bucket, and a sender gives up on a part that takes
//! 20 s. So the window begins at one part, and opens only as far as the measured rate allows.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use super::{FILES_AT_ONCE, PART_BYTES};

/// The window holds what the archive takes in this time.
const DRAIN_TIME: Duration = Duration::from_secs(5);
const MAX_BYTES: u64 = FILES_AT_ONCE as u64 * PART_BYTES;

pub(super) struct Window {
    /// One permit for each byte.
    room: Semaphore,
    began: Instant,
    state: Mutex<State>,
}

struct State {
    size: u64,
    stored: u64,
}

impl Window {
    pub fn new() -> Window {
        let state = Mutex::new(State { size: PART_BYTES, stored: 0 });
        Window { room: Semaphore::new(PART_BYTES as usize), began: Instant::now(), state }
    }

    /// Waits until a file of that size may be sent. A file has at most one part in flight.
    pub async fn admit(&self, bytes: u64) -> SemaphorePermit<'_> {
        self.room.acquire_many(bytes.min(PART_BYTES) as u32).await.expect("the semaphore is never closed")
    }

    pub fn note_stored(&self, bytes: u64) {
        let mut state = self.state.lock();
        state.stored += bytes;
        let drained = state.stored as f64 * DRAIN_TIME.div_duration_f64(self.began.elapsed());
        let size = (drained as u64).clamp(state.size, MAX_BYTES);
        self.room.add_permits((size - state.size) as usize);
        state.size = size;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Sends 8 files of 4 parts over one link, and returns how many parts' time the slowest part took.
    async fn most_parts_in_flight(part_time: Duration) -> u32 {
        let (window, link) = (Window::new(), Semaphore::new(1));
        let send = async |_| {
            let (_room, mut longest) = (window.admit(4 * PART_BYTES).await, Duration::ZERO);
            for _ in 0..4 {
                let (began, _turn) = (Instant::now(), link.acquire().await);
                sleep(part_time).await;
                window.note_stored(PART_BYTES);
                longest = longest.max(began.elapsed());
            }
            longest
        };
        let longest = join_all((0..FILES_AT_ONCE).map(send)).await.into_iter().max().unwrap();
        longest.div_duration_f64(part_time).round() as u32
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_link_carries_one_file_at_a_time_and_a_fast_one_all() {
        assert_eq!(most_parts_in_flight(Duration::from_secs(10)).await, 1);
        assert_eq!(most_parts_in_flight(Duration::from_millis(100)).await, 8);
    }
}
