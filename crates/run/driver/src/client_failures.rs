//! Failures of this driver's own client, which the verdict must know of.
//!
//! An adapter that crashes, a reply that can't be parsed and a panic all leave only unknown outcomes in the record. So
//! the driver commits each to the coordination store, where it outlives the driver and the controller.

use std::iter::repeat;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use adapters::AdapterFailure;
use clock_sync::Follower;
use coordination::{Coordinator, Dir, RoleName};
use history::{Interval, Time};
use results::ClientFailure;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

/// Each driver's failures, by its name.
const CLIENT_FAILURES: Dir<Vec<ClientFailure>> = Dir::new("client-failures");
/// Beyond this many, a failure is merged with the last, which can only add doubt.
const MAX_FAILURES: usize = 64;
/// An unanswered operation is never merged, since the verdict looks for a fault that explains each. This many are one
/// in every 11 s of six hours. Any more count as lost replies.
const MAX_UNANSWERED: usize = 2048;
/// Failures that are closer together than this are merged. It is also the least time between two commits.
const RESOLUTION: Duration = Duration::from_secs(1);
const LONGEST_TEXT: usize = 400;

/// The failures that all of a run's drivers have committed, each with its driver's name.
pub async fn read_client_failures(store: &Coordinator) -> anyhow::Result<Vec<(String, ClientFailure)>> {
    let mut failures = Vec::new();
    for (driver, entry) in store.list(&CLIENT_FAILURES).await? {
        failures.extend(entry.value.into_iter().map(|failure| (driver.to_string(), failure)));
    }
    Ok(failures)
}

#[derive(Clone, Default)]
pub struct ClientFailures(Arc<watch::Sender<State>>);

#[derive(Clone, Default)]
struct State {
    failures: Vec<Noted>,
    unanswered: Vec<Noted>,
    /// How many failures have been noted, and how many of those are committed.
    noted: u64,
    committed: u64,
}

#[derive(Clone)]
struct Noted {
    what: String,
    during: Range<Instant>,
    lost_reply: bool,
}

impl ClientFailures {
    pub fn note(
        &self,
        AdapterFailure { what, lasted, lost_reply, unanswered: is_unanswered }: AdapterFailure,
    ) {
        let (now, what) = (Instant::now(), format!("{what:.LONGEST_TEXT$}"));
        self.0.send_modify(|State { failures, unanswered, noted, .. }| {
            let (from, is_full) = (now - lasted, failures.len() == MAX_FAILURES);
            *noted += 1;
            if is_unanswered && unanswered.len() < MAX_UNANSWERED {
                return unanswered.push(Noted { what, during: from..now, lost_reply });
            }
            let lost_reply = lost_reply || is_unanswered;
            match failures.last_mut().filter(|last| is_full || from < last.during.end + RESOLUTION) {
                Some(last) => {
                    last.during = last.during.start.min(from)..now;
                    if lost_reply && !last.lost_reply {
                        (last.what, last.lost_reply) = (what, true);
                    }
                }
                None => failures.push(Noted { what, during: from..now, lost_reply }),
            }
        });
    }

    pub fn note_lost_reply(&self, what: String) {
        self.note(AdapterFailure::lost_reply(what));
    }

    /// Notes every later panic of this process, since a client library's own task may panic at a damaged reply.
    pub fn note_panics(&self) {
        let (failures, print) = (self.clone(), std::panic::take_hook());
        std::panic::set_hook(Box::new(move |panic| {
            print(panic);
            failures.note_lost_reply(format!("the driver {}", panic.to_string().replace('\n', " ")));
        }));
    }

    /// Returns once every failure that was noted before this call is committed.
    pub async fn flush(&self) {
        let noted = self.0.borrow().noted;
        self.0.subscribe().wait_for(|state| state.committed >= noted).await.expect("we are the sender");
    }

    pub async fn keep_committing(&self, store: &Coordinator, driver: &RoleName, follower: &Follower) -> ! {
        let mut states = self.0.subscribe();
        loop {
            states.wait_for(|state| state.committed < state.noted).await.expect("we are the sender");
            follower.fresh().await;
            let State { failures, unanswered, noted, .. } = states.borrow().clone();
            let (time, now) = (follower.now().middle(), Instant::now());
            let place = |then: Instant| Time(time.0 - (now - then).as_nanos() as i64);
            let all = failures.into_iter().zip(repeat(false)).chain(unanswered.into_iter().zip(repeat(true)));
            let placed = all.map(|(Noted { what, during, lost_reply }, unanswered)| {
                let during = Interval { from: place(during.start), until: place(during.end) };
                ClientFailure { what, during, lost_reply, unanswered }
            });
            match store.put(&CLIENT_FAILURES.key(driver), &placed.collect()).await {
                Ok(()) => {
                    info!(noted, "committed the client's failures");
                    self.0.send_modify(|state| state.committed = noted);
                }
                // The driver's lease decides whether an outage of the coordination store ends it.
                Err(error) => warn!("can't commit the client's failures: {error}"),
            }
            sleep(RESOLUTION).await;
        }
    }
}
