//! The writes whose revisions no reply gives, which must fill the revisions that no acknowledged write has.
//!
//! Requests that nothing in the report tells apart are of one kind, and a search counts how many of each it has used.

use std::collections::{BTreeMap, BTreeSet};

use super::Store;
use super::request::{Answer, Condition, Request, Step};
use super::state::State;
use crate::Value;

pub(super) struct Unanswered<'a> {
    /// Each with the times at which its requests were called, in order.
    pub kinds: Vec<(Kind<'a>, Vec<i64>)>,
    /// The keys that the report shows to have been put at each revision, with the value if it has that.
    shown: BTreeMap<u64, BTreeMap<&'a str, Option<&'a Value>>>,
    /// The keys and revisions that conditions name.
    named: BTreeSet<(&'a str, u64)>,
    /// The revision that the report shows for a value which only one put has.
    revisions: BTreeMap<(&'a str, &'a Value), u64>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Kind<'a> {
    conditions: &'a [Condition],
    on_success: Vec<Write<'a>>,
    on_failure: Vec<Write<'a>>,
    /// An answered revocation does not say whether it changed a key. If it did, its reply has the revision.
    revision: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Write<'a> {
    /// With no value if no reply shows it.
    Put {
        key: &'a str,
        value: Option<&'a Value>,
        lease: i64,
    },
    Delete {
        key: &'a str,
    },
    Revoke {
        lease: i64,
    },
}

impl<'a> Unanswered<'a> {
    pub fn of(requests: &'a [Request], store: &Store<'a>) -> Unanswered<'a> {
        let (mut shown, mut seen) = (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeMap::new());
        for found in requests.iter().flat_map(Request::found) {
            let value = shown.entry(found.revision).or_default().entry(found.key.as_str()).or_default();
            *value = found.value.as_ref().or(*value);
            seen.extend(found.value.iter().map(|value| ((found.key.as_str(), value), found.revision)));
        }
        let named = requests
            .iter()
            .flat_map(|it| &it.conditions)
            .filter_map(|it| Some((it.key.as_str(), it.revision()?)));
        let write = |step: &'a Step| match step {
            Step::Put { key, value, lease } => {
                let value = seen.contains_key(&(key.as_str(), value)).then_some(value);
                Some(Write::Put { key, value, lease: *lease })
            }
            Step::Delete { key, .. } => Some(Write::Delete { key }),
            Step::Revoke { lease } => Some(Write::Revoke { lease: *lease }),
            Step::Range { .. } | Step::Impossible { .. } => None,
        };
        let mut kinds = BTreeMap::<Kind, Vec<i64>>::new();
        for request in requests {
            let revision = match request.answer {
                Answer::Missing => None,
                Answer::Ok { revision, .. } if request.is_revocation() => Some(revision),
                _ => continue,
            };
            let [on_success, on_failure] =
                request.branches().map(|it| Vec::from_iter(it.iter().filter_map(write)));
            if on_success.len() + on_failure.len() > 0 {
                let kind = Kind { conditions: &request.conditions, on_success, on_failure, revision };
                kinds.entry(kind).or_default().push(request.call);
            }
        }
        kinds.values_mut().for_each(|calls| calls.sort_unstable());
        seen.retain(|&(key, value), _| store.is_written_once(key, value));
        Unanswered { kinds: Vec::from_iter(kinds), shown, named: named.collect(), revisions: seen }
    }

    /// The least revision at which a reply shows a key to have been put.
    pub fn first_shown(&self) -> Option<u64> {
        self.shown.keys().next().copied()
    }

    /// The state and the changed keys if a request of this `kind` made `revision`. `None` if it can't have.
    pub fn apply(
        &self,
        kind: &Kind<'a>,
        before: &State<'a>,
        revision: u64,
    ) -> Option<(State<'a>, Vec<&'a str>)> {
        let writes = if before.meets(kind.conditions) { &kind.on_success } else { &kind.on_failure };
        let shown = self.shown.get(&revision);
        let puts = writes.iter().filter_map(|write| match *write {
            Write::Put { key, value, .. } => Some((key, value)),
            _ => None,
        });
        let has_shown_puts = shown.into_iter().flatten().all(|(&key, &seen)| {
            puts.clone().any(|(put_key, value)| put_key == key && (seen.is_none() || seen == value))
        });
        let mut own_revisions =
            puts.filter_map(|(key, value)| self.revisions.get(&(key, value?))).chain(&kind.revision);
        if !has_shown_puts || own_revisions.any(|&own| own != revision) {
            return None;
        }
        let (mut state, mut changed) = (before.clone(), Vec::new());
        for &write in writes {
            let deleted = match write {
                Write::Put { key, value, lease } => {
                    let is_shown = shown.is_some_and(|keys| keys.contains_key(key));
                    let is_mentioned = is_shown || self.named.contains(&(key, revision));
                    state.put(key, value.filter(|_| is_shown), is_mentioned.then_some(revision), lease);
                    changed.push(key);
                    continue;
                }
                Write::Delete { key } => vec![key],
                Write::Revoke { lease } => state.leased(lease),
            };
            changed.extend(deleted.into_iter().filter(|key| state.delete(key)));
        }
        (!changed.is_empty()).then_some((state, changed))
    }
}
