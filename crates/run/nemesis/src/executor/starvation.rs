//! The controller's news of [starvation](results::starvation), by which the nemesis's waits for the store run slowly.

use std::sync::Arc;
use std::time::Duration;

use history::Time;
use parking_lot::Mutex;
use results::starvation::{LimitClock, News};
use tokio::time::{sleep, timeout};

use super::Executor;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// News that takes longer has no controller to send it.
const NEWS_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct HeardStarvation {
    pub clock: Mutex<LimitClock>,
    /// The news is prompt and precise for as long as a clone lives.
    pub urgency: Arc<()>,
}

impl Executor {
    /// Answers [`Starved`](crate::Starved).
    pub(crate) fn hear_of_starvation(&self, news: News) -> bool {
        self.starvation.clock.lock().hear(news);
        self.windows.is_load_paused() || Arc::strong_count(&self.starvation.urgency) > 1
    }

    /// Whether starvation has kept a `limit` that began at `since` from running out.
    pub(crate) fn is_prolonged(&self, limit: Duration, since: Time) -> bool {
        self.starvation.clock.lock().prolongs(limit, self.since(since))
    }

    /// Gives `work` a `limit` that runs slowly in starved time.
    pub(crate) async fn within_limit<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let (since, mut work) = (self.cluster.now().latest, std::pin::pin!(work));
        let mut done = timeout(limit, &mut work).await.ok();
        let _urgent = self.starvation.urgency.clone();
        while done.is_none() && self.is_prolonged(limit, since) {
            done = timeout(POLL_INTERVAL, &mut work).await.ok();
        }
        done
    }

    /// Returns once it is known whether any machine was starved `since` then.
    pub(crate) async fn await_news_of_starvation(&self, since: Time) {
        let (wanted, _urgent) = (self.since(since), self.starvation.urgency.clone());
        let heard = async {
            while self.starvation.clock.lock().known(wanted) != wanted {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(NEWS_TIMEOUT, heard).await.ok();
    }
}
