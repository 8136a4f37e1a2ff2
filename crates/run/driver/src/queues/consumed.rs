//! The messages that the drivers have taken from FIFO queues for good.
//!
//! A delivery whose acknowledgement fails is recorded as unknown, since the queue may deliver it again. If its message had
//! been taken before it was asked for, it is a duplicate all the same. So the driver looks among the last messages that it
//! took itself, and asks the other drivers about theirs.

use std::collections::VecDeque;
use std::time::Duration;

use coordination::{Entry, Role, RoleContext, RoleKind};
use history::Time;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::bounded::push_within;
use crate::requests::WhenTaken;

const MAX_MESSAGES: usize = 1 << 16;
/// The worker waits meanwhile, so a driver that is slower than this is taken not to know the message.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const LISTING_RETRY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ConsumedMessages {
    /// Each with when its acknowledgement had succeeded, by this driver's clock and at the latest by the run's.
    messages: Mutex<VecDeque<(i64, Instant, Time)>>,
    other_drivers: Mutex<Vec<rpc::Client>>,
}

impl ConsumedMessages {
    pub fn note(&self, value: i64, latest: Time) {
        push_within(&mut self.messages.lock(), (value, Instant::now(), latest), MAX_MESSAGES);
    }

    pub fn when(&self, value: i64) -> Option<(Instant, Time)> {
        self.messages.lock().iter().find(|it| it.0 == value).map(|&(_, at, latest)| (at, latest))
    }

    /// Whether some driver took the message before it was `asked` for, which was not before `earliest` by the run's clock.
    pub async fn was_before(&self, value: i64, asked: Instant, earliest: Time) -> bool {
        if self.when(value).is_some_and(|(at, _)| at < asked) {
            return true;
        }
        let ask =
            |other: rpc::Client| async move { other.call_within(&WhenTaken { value }, ANSWER_TIMEOUT).await };
        let asking = JoinSet::from_iter(self.other_drivers.lock().iter().cloned().map(ask));
        let answers = asking.join_all().await;
        answers.into_iter().flatten().flatten().any(|taken| taken.0 < earliest.0)
    }

    pub async fn follow_drivers(&self, context: &RoleContext) -> ! {
        let mut changes = context.store.watch_dir(&Role::of_kind(RoleKind::Driver));
        loop {
            match changes.next().await {
                Ok(roles) => {
                    let others = roles.into_values().filter(|role| role.value.name != context.name);
                    let dial = |role: Entry<Role>| context.dialer.client(role.value.address);
                    *self.other_drivers.lock() = others.map(dial).collect();
                }
                // The driver's lease decides whether an outage of the coordination store ends it.
                Err(_) => sleep(LISTING_RETRY).await,
            }
        }
    }
}
