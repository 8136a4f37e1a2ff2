//! The violations that a checker has confirmed, as it keeps them in the coordination store.
//!
//! The checker commits each violation before it reports it. The violation then reaches the result even if the checker, both
//! controllers and the record are lost. The store's values are small, so a share keeps only its first violations, and
//! no large witness. The record has the rest.

use analysis::streaming::Share;
use coordination::{Coordinator, Dir, Entries, Error, Key};
use serde::{Deserialize, Serialize};
use verdict::Violation;

/// What all shares may take together, unless there are over 64. etcd takes requests of 1.5 MiB.
const TOTAL_BYTES: usize = 1 << 20;
const MAX_SHARE_BYTES: usize = 256 << 10;
const MAX_WITNESS_BYTES: usize = 16 << 10;
/// For the first violation of a kind, which is kept even if there is no room.
const MAX_LATE_WITNESS_BYTES: usize = 2 << 10;
/// More than any model has.
const MAX_KINDS: usize = 32;
const MAX_EXPLANATION_CHARS: usize = 2000;

/// The violations of one share of the keys, in the order in which they were confirmed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Confirmed(Vec<Violation>);

impl Confirmed {
    pub const ALL: Dir<Confirmed> = Dir::new("violations");
    /// Set once a clock has broken the drift limit, so that the doubt lasts as long as the violations that it touches.
    pub const CLOCKS_ARE_SUSPECT: Key<bool> = Key::new("clocks-are-suspect");

    /// The violations of every share.
    pub fn merge(shares: Entries<Confirmed>) -> Vec<Violation> {
        shares.into_values().flat_map(|entry| entry.value.0).collect()
    }

    /// Adds to what `share` has in the store. `new` is called with that, and its items are taken while there is room,
    /// and so is any among the next few that is of a new kind.
    /// Returns whether any room is left. Violations under causal bounds repeat earlier ones, and have a quarter more.
    pub async fn commit<I: IntoIterator<Item = Violation>>(
        store: &Coordinator,
        share: Share,
        new: impl Fn(Confirmed) -> I,
    ) -> Result<bool, Error> {
        let key: Key<Confirmed> = Confirmed::ALL.key(share.index);
        let limit = (TOTAL_BYTES / share.of as usize).clamp(MAX_WITNESS_BYTES, MAX_SHARE_BYTES);
        let mut has_room = true;
        let add = |old: Option<Confirmed>| {
            let mut all = old.unwrap_or_default();
            let (before, mut bytes) = (all.0.len(), json_bytes(&all));
            let mut skips = 0..MAX_KINDS;
            for new in new(all.clone()) {
                let fits = bytes < if new.under_causal_bounds { limit + limit / 4 } else { limit };
                let is_like = |old: &Violation| {
                    old.kind == new.kind && old.under_causal_bounds >= new.under_causal_bounds
                };
                if !fits && all.0.iter().any(is_like) {
                    match skips.next() {
                        Some(_) => continue,
                        None => break,
                    }
                }
                let violation = shorten(new, if fits { MAX_WITNESS_BYTES } else { MAX_LATE_WITNESS_BYTES });
                bytes += json_bytes(&violation);
                all.0.push(violation);
            }
            has_room = bytes < limit;
            (all.0.len() > before).then_some(all)
        };
        store.update(&key, add).await?;
        Ok(has_room)
    }

    pub fn has(&self, key: &str) -> bool {
        self.0.iter().any(|violation| violation.key == key)
    }

    /// Whether `new` would add nothing.
    pub(crate) fn covers(&self, new: &Violation) -> bool {
        self.0.iter().any(|old| old.key == new.key && old.under_causal_bounds >= new.under_causal_bounds)
    }
}

/// Leaves a large witness out whole, since a part of it would prove nothing.
fn shorten(mut violation: Violation, max_witness_bytes: usize) -> Violation {
    if let Some((end, _)) = violation.explanation.char_indices().nth(MAX_EXPLANATION_CHARS) {
        violation.explanation.replace_range(end.., "…");
    }
    let bytes = json_bytes(&violation.witness);
    if bytes > max_witness_bytes {
        violation.witness.clear();
        violation.explanation += &format!(" Only the record has the witness, which takes {bytes} bytes.");
    }
    violation
}

fn json_bytes(value: &impl Serialize) -> usize {
    serde_json::to_vec(value).expect("a violation is JSON").len()
}

#[cfg(test)]
mod tests {
    use history::Anomaly;

    use super::*;

    const SHARE: Share = Share { index: 0, of: 1 };

    fn violation(key: usize, value_bytes: usize) -> Violation {
        let value = "\0".repeat(value_bytes);
        let witness = vec![serde_json::json!({ "value": value })];
        Violation::new(format!("k{key}"), Anomaly::CorruptValue, value, witness)
    }

    async fn stored(store: &Coordinator) -> Vec<Violation> {
        Confirmed::merge(store.list(&Confirmed::ALL).await.unwrap())
    }

    #[tokio::test]
    async fn a_huge_witness_is_left_out_and_its_violation_is_kept() {
        let store = Coordinator::embedded();
        assert!(Confirmed::commit(&store, SHARE, |_| [violation(0, 1 << 20)]).await.unwrap());
        assert!(Confirmed::commit(&store, SHARE, |_| [violation(1, 10)]).await.unwrap());

        let [huge, small] = &stored(&store).await[..] else { panic!("a violation is missing") };
        assert!(huge.key == "k0" && huge.witness.is_empty() && json_bytes(huge) < MAX_WITNESS_BYTES);
        assert_eq!(*small, violation(1, 10));
    }

    #[tokio::test]
    async fn a_new_kind_is_kept_even_if_there_is_no_room() {
        let store = Coordinator::embedded();
        assert!(!Confirmed::commit(&store, SHARE, |_| (0..).map(|key| violation(key, 100))).await.unwrap());
        let mut expected = stored(&store).await;

        let loss = Violation { kind: Anomaly::LostWrite, ..violation(90_001, 10) };
        Confirmed::commit(&store, SHARE, |_| [violation(90_000, 10), loss.clone()]).await.unwrap();
        expected.push(loss);
        assert_eq!(stored(&store).await, expected);
    }

    #[tokio::test]
    async fn any_number_of_violations_fits_in_one_value_of_etcd() {
        let store = Coordinator::embedded();
        assert!(!Confirmed::commit(&store, SHARE, |_| (0..).map(|key| violation(key, 100))).await.unwrap());

        let stored = stored(&store).await;
        assert!(stored.len() > 100 && json_bytes(&stored) < 512 << 10);
    }
}
