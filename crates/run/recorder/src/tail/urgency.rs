//! Whether anyone is waiting for a tail's watermark.
//!
//! Every checker polls every stream, so a tail polls seldom. But the end of a run waits for the watermark three times
//! in a row, and would spend most of a second in those pauses.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

const SHORTEST_PAUSE: Duration = Duration::from_millis(5);
/// A wait that takes longer is not one for the pauses.
const HURRY_TIME: Duration = Duration::from_millis(200);

#[derive(Clone, Default)]
pub struct Urgency(watch::Sender<Option<Instant>>);

impl Urgency {
    /// Shortens the pauses that are under way, and those of the next 200 ms.
    pub fn hurry(&self) {
        self.0.send_replace(Some(Instant::now() + HURRY_TIME));
    }

    /// Returns at the end of a pause of this `length` that `began` then.
    pub(super) async fn pause(&self, began: Instant, length: Duration) {
        let mut hurried_until = self.0.subscribe();
        let hurried = async {
            hurried_until.wait_for(|until| *until > Some(Instant::now())).await.ok();
            sleep_until(began + SHORTEST_PAUSE).await;
        };
        timeout_at(began + length, hurried).await.ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_hurry_ends_the_pause_under_way_and_wears_off() {
        let urgency = Urgency::default();
        let pause = async || {
            let began = Instant::now();
            urgency.pause(began, Duration::from_millis(100)).await;
            began.elapsed().as_millis()
        };
        let hurry = async {
            tokio::time::sleep(Duration::from_millis(30)).await;
            urgency.hurry();
        };
        assert_eq!([tokio::join!(pause(), hurry).0, pause().await], [30, 5]);
        tokio::time::sleep(HURRY_TIME).await;
        assert_eq!(pause().await, 100);
    }
}
