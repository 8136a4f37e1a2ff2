//! Values that failed calls received from groups whose writes this driver does not know.
//!
//! Such a group has retired, or is another driver's. Its checker has every write, so the driver commits these values to
//! the coordination store, where they outlive it, and the controller asks that checker. A failed read is repeated, and a
//! value that a recorded reply then holds is judged with that reply. So few are left.
//!
//! A driver may be killed at any time. So a call's outcome is recorded only after its values are committed, and a value
//! is dropped only after the reply that holds it is durable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use adapters::{Key, visit_reply_values};
use anyhow::{Result, ensure};
use coordination::{Coordinator, Dir, RoleName};
use history::{GroupCall, GroupReply, Value};
use record::UnrecordedValue;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::warn;

/// By the driver's name.
const UNJUDGED_VALUES: Dir<Vec<UnrecordedValue>> = Dir::new("unjudged-values");
/// The most that one driver may leave, which take 300 kB. It commits one more if it has more.
const MAX_VALUES: usize = 4096;
/// The pause after a commit. If a call is waiting, it is cut to the share of [`MAX_VALUES`] that the commit held.
const COMMIT_INTERVAL: Duration = Duration::from_millis(250);

/// The values that all of a run's drivers have committed. Fails if a driver had more than it could commit.
pub async fn read_unjudged_values(store: &Coordinator) -> Result<BTreeSet<UnrecordedValue>> {
    let lists = store.values(&UNJUDGED_VALUES).await?;
    ensure!(
        lists.iter().all(|values| values.len() <= MAX_VALUES),
        "calls that failed had read over {MAX_VALUES} values that no later reply held, which is too many to check"
    );
    Ok(lists.into_iter().flatten().collect())
}

#[derive(Default)]
pub struct UnjudgedValues(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// Each with the number of the change that added it.
    values: BTreeMap<UnrecordedValue, u64>,
    /// How often the values have changed, and how many of those changes are committed.
    changes: u64,
    committed: u64,
}

impl UnjudgedValues {
    /// Returns the change to [wait for](Self::committed). Values that an earlier call received need no new commit.
    pub fn note(&self, values: impl Iterator<Item = UnrecordedValue>) -> Option<u64> {
        let mut last = None;
        self.change(|known, change| last = values.map(|value| *known.entry(value).or_insert(change)).max());
        last
    }

    pub fn has_any_of(&self, Key(group): Key) -> bool {
        let first = UnrecordedValue { group, value: i64::MIN, key: None };
        self.0.borrow().values.range(first..).next().is_some_and(|(next, _)| next.group == group)
    }

    /// Drops the values that this `reply` holds in the same place. The reply must be durable.
    pub fn note_recorded(&self, Key(group): Key, call: &GroupCall, reply: &GroupReply) {
        self.change(|known, _| {
            visit_reply_values(call, reply, |key, value| {
                if let Value::Int(value) = *value {
                    known.remove(&UnrecordedValue { group, value, key });
                    known.remove(&UnrecordedValue { group, value, key: None });
                }
            })
        });
    }

    /// The `change` only adds values, or only removes them. It is given its number.
    fn change(&self, change: impl FnOnce(&mut BTreeMap<UnrecordedValue, u64>, u64)) {
        self.0.send_if_modified(|State { values, changes, .. }| {
            let before = values.len();
            change(values, *changes + 1);
            *changes += u64::from(values.len() != before);
            values.len() != before
        });
    }

    /// Returns once every change that was made before this call is committed.
    pub async fn flush(&self) {
        let changes = self.0.borrow().changes;
        self.committed(changes).await;
    }

    pub async fn committed(&self, change: u64) {
        self.0.subscribe().wait_for(|state| state.committed >= change).await.expect("we are the sender");
    }

    pub async fn keep_committing(&self, store: &Coordinator, driver: &RoleName) -> ! {
        let mut states = self.0.subscribe();
        loop {
            let (values, changes): (Vec<_>, _) = {
                let state = states.wait_for(|it| it.committed < it.changes).await.expect("we are the sender");
                (state.values.keys().copied().take(MAX_VALUES + 1).collect(), state.changes)
            };
            if let Err(error) = store.put(&UNJUDGED_VALUES.key(driver), &values).await {
                // The driver's lease decides whether an outage of the coordination store ends it.
                warn!("can't commit the values that failed calls received: {error}");
                sleep(COMMIT_INTERVAL).await;
                continue;
            }
            self.0.send_modify(|state| state.committed = changes);
            let awaited = async {
                sleep(COMMIT_INTERVAL.mul_f64(values.len() as f64 / MAX_VALUES as f64)).await;
                states.wait_for(|it| it.values.values().any(|&added| added > changes)).await.ok();
            };
            timeout(COMMIT_INTERVAL, awaited).await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use history::transaction::{Call, Reply, Step, StepResult};

    use super::*;

    #[test]
    fn only_a_reply_that_holds_a_value_at_the_same_key_of_the_same_group_judges_it() {
        let seen = [(1, 7, Some(3)), (1, 7, None), (1, 7, Some(4)), (1, 8, Some(3)), (2, 7, Some(3))]
            .map(|(group, value, key)| UnrecordedValue { group, value, key });
        let unjudged = UnjudgedValues::default();
        unjudged.note(seen.into_iter());
        let call = Call::Txn { steps: vec![Step::Read { key: 3.into() }] };
        let reply = Reply { refused: false, results: vec![StepResult::List(vec![7.into()])] };
        unjudged.note_recorded(Key(1), &GroupCall::Transaction(call), &reply.into());
        assert_eq!(Vec::from_iter(unjudged.0.borrow().values.keys().copied()), seen[2..]);
    }

    #[test]
    fn a_call_waits_only_for_the_change_that_added_its_values() {
        let unjudged = UnjudgedValues::default();
        let note = |values: &[i64]| {
            unjudged.note(values.iter().map(|&value| UnrecordedValue { group: 1, value, key: None }))
        };
        assert_eq!([note(&[7]), note(&[8, 7]), note(&[7]), note(&[])], [Some(1), Some(2), Some(1), None]);
    }
}
