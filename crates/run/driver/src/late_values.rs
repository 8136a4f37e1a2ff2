//! The values of the answers that an adapter's program gave after the timeout, which the record does not have.
//!
//! Only the record has every write. So the driver commits these values to the coordination store, where they outlive it,
//! and the controller looks them up once the record is sealed. No later reply lets the driver drop one, so they are
//! committed in pages, of which only the last is ever rewritten.

use std::collections::BTreeSet;
use std::time::Duration;

use adapters::{Key, Received};
use anyhow::Result;
use coordination::{Coordinator, Dir, RoleName};
use history::Value;
use record::UnrecordedValue;
use results::Payloads;
use rustc_hash::FxHashSet;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::warn;

use crate::client_failures::ClientFailures;

/// The fields of each [`UnrecordedValue`], by the page's number and the driver's name.
const LATE_VALUES: Dir<Vec<(u64, i64, Option<i64>)>> = Dir::new("late-values");
/// A page takes up to 40 kB.
const PAGE_VALUES: usize = 1024;
/// The most distinct values that one driver commits, which take up to 20 MB. Any more rule out a pass.
const MAX_VALUES: usize = 512 * PAGE_VALUES;
/// The pause before the last page is rewritten.
const COMMIT_INTERVAL: Duration = Duration::from_millis(25);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The values that all of a run's drivers have committed.
pub async fn read_late_values(store: &Coordinator) -> Result<BTreeSet<UnrecordedValue>> {
    let values = store.list_in_pages(&LATE_VALUES).await?.into_values().flat_map(|page| page.value);
    Ok(values.map(|(group, value, key)| UnrecordedValue { group, value, key }).collect())
}

pub(crate) struct LateValues {
    payloads: Payloads,
    client_failures: ClientFailures,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    /// In the order of their arrival.
    values: Vec<(u64, i64, Option<i64>)>,
    seen: FxHashSet<(u64, i64, Option<i64>)>,
    /// How many of the `values` are committed.
    committed: usize,
}

impl LateValues {
    pub fn new(payloads: Payloads, client_failures: ClientFailures) -> LateValues {
        LateValues { payloads, client_failures, state: watch::Sender::default() }
    }

    /// Takes the values of one late answer. One that is no payload rules out a pass at once.
    pub fn note(&self, Key(group): Key, received: Vec<Received>) {
        let mut problem = None;
        self.state.send_modify(|State { values, seen, .. }| {
            problem = received.into_iter().find_map(|Received { key, mut value }| {
                self.payloads.decode(&mut value);
                match value {
                    Value::Text(damaged) => Some(format!(
                        "a reply that came after the timeout held \"{damaged:.80}\", which no client wrote"
                    )),
                    Value::Int(value) if seen.contains(&(group, value, key)) => None,
                    Value::Int(_) if values.len() == MAX_VALUES => Some(format!(
                        "replies that came after the timeout held over {MAX_VALUES} values, which is too many to check; \
                         have the adapter's client give up within workload.timeout"
                    )),
                    Value::Int(value) => {
                        seen.insert((group, value, key));
                        values.push((group, value, key));
                        None
                    }
                }
            });
        });
        if let Some(problem) = problem {
            self.client_failures.note_lost_reply(problem);
        }
    }

    /// Returns once every value that was noted before this call is committed.
    pub async fn flush(&self) {
        let noted = self.state.borrow().values.len();
        self.state.subscribe().wait_for(|state| state.committed >= noted).await.expect("we are the sender");
    }

    pub async fn keep_committing(&self, store: &Coordinator, driver: &RoleName) -> ! {
        let mut states = self.state.subscribe();
        loop {
            let (number, page): (_, Vec<_>) = {
                let state =
                    states.wait_for(|it| it.committed < it.values.len()).await.expect("we are the sender");
                let number = state.committed / PAGE_VALUES;
                (number, state.values[number * PAGE_VALUES..].iter().copied().take(PAGE_VALUES).collect())
            };
            if let Err(error) = store.put(&LATE_VALUES.key(format!("{number}-{driver}")), &page).await {
                // The driver's lease decides whether an outage of the coordination store ends it.
                warn!("can't commit the values of late answers: {error}");
                sleep(RETRY_PAUSE).await;
                continue;
            }
            self.state.send_modify(|state| state.committed = number * PAGE_VALUES + page.len());
            if page.len() < PAGE_VALUES {
                sleep(COMMIT_INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use coordination::{RoleKind, TestCluster};
    use futures::FutureExt;

    use super::*;

    fn note(late: &LateValues, values: Range<usize>) {
        let received = values.map(|value| {
            let mut value = Value::Int(value as i64);
            late.payloads.encode(&mut value);
            Received { key: None, value }
        });
        late.note(Key(7), received.collect());
    }

    #[tokio::test]
    async fn every_value_is_committed_however_the_answers_fall_on_the_pages() {
        let (cluster, folder) = (TestCluster::start().await.unwrap(), tempfile::tempdir().unwrap());
        let context =
            cluster.context(RoleKind::Driver, "driver-1", "here", folder.path(), &()).await.unwrap();
        let late = LateValues::new(Payloads::of_size(16), ClientFailures::default());
        let check = async {
            for values in [0..3, 2..PAGE_VALUES, 0..PAGE_VALUES + 1, 5..12 * PAGE_VALUES + 5] {
                note(&late, values.clone());
                late.flush().await;
                let all = (0..values.end as i64).map(|value| UnrecordedValue { group: 7, value, key: None });
                assert!(read_late_values(&context.store).await.unwrap().into_iter().eq(all), "{values:?}");
            }
        };
        tokio::select! {
            () = check => {}
            never = late.keep_committing(&context.store, &context.name) => never,
        }
    }

    #[tokio::test]
    async fn only_a_new_value_beyond_the_limit_rules_out_a_pass() {
        let late = LateValues::new(Payloads::of_size(16), ClientFailures::default());
        let has_failure = || late.client_failures.flush().now_or_never().is_none();
        note(&late, 0..MAX_VALUES);
        note(&late, 0..1);
        assert!(!has_failure());
        note(&late, MAX_VALUES..MAX_VALUES + 1);
        assert!(has_failure());
    }
}
