//! etcd's keys at one revision: what a write does to them, and whether a reply agrees with them.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::request::{Answer, Condition, Expected, Found, Request, Step};
use crate::Value;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct State<'a>(BTreeMap<&'a str, Held<'a>>);

/// A value or a revision that the report never mentions is `None`, so that states which differ only in those are equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Held<'a> {
    value: Option<&'a Value>,
    revision: Option<u64>,
    /// How many puts the key has had since it was created.
    pub version: u64,
    lease: i64,
}

/// What a reply shows that the state does not give.
pub(super) type Mismatch = String;

impl<'a> State<'a> {
    pub fn get(&self, key: &str) -> Option<&Held<'a>> {
        self.0.get(key)
    }

    pub fn put(&mut self, key: &'a str, value: Option<&'a Value>, revision: Option<u64>, lease: i64) {
        let version = self.get(key).map_or(1, |held| held.version + 1);
        self.0.insert(key, Held { value, revision, version, lease });
    }

    /// Whether the key was there.
    pub fn delete(&mut self, key: &str) -> bool {
        self.0.remove(key).is_some()
    }

    pub fn leased(&self, lease: i64) -> Vec<&'a str> {
        self.0.iter().filter(|(_, held)| lease != 0 && held.lease == lease).map(|(&key, _)| key).collect()
    }

    /// For a report that has no versions, in which nothing would tell two of them apart.
    pub fn forget_versions(&mut self) {
        self.0.values_mut().for_each(|held| held.version = 0);
    }

    pub fn meets(&self, conditions: &[Condition]) -> bool {
        conditions.iter().all(|Condition { key, expected }| match (*expected, self.get(key)) {
            (Expected::Revision(revision), None) => revision == 0,
            (Expected::Revision(revision), Some(held)) => held.revision == Some(revision),
            (Expected::Version(version), held) => held.is_some_and(|held| held.version == version),
        })
    }

    /// Runs an answered request, whose writes get `revision`.
    pub fn run(&mut self, request: &'a Request, revision: u64) -> Result<(), Mismatch> {
        if let Answer::Ok { conditions_held, .. } = request.answer
            && self.meets(&request.conditions) != conditions_held
        {
            return Err("the wrong branch of a transaction".into());
        }
        for step in &request.steps {
            match step {
                Step::Put { key, value, lease } => self.put(key, Some(value), Some(revision), *lease),
                Step::Delete { key, was_absent } => match (self.delete(key), was_absent) {
                    (false, false) => return Err(format!("the deletion of {key}, which was absent")),
                    (true, true) => return Err(format!("no deletion of {key}, which was present")),
                    _ => {}
                },
                Step::Range { start, end, found, is_cut_short, count } => {
                    self.require_range(start, end, found, *is_cut_short, *count)?;
                }
                Step::Revoke { lease } => {
                    if let Some(key) = self.leased(*lease).first() {
                        return Err(format!("a revocation that left the key {key}"));
                    }
                }
                Step::Impossible { .. } => {}
            }
        }
        Ok(())
    }

    fn require_range(
        &self,
        start: &str,
        end: &str,
        found: &[Found],
        is_cut_short: bool,
        count: Option<i64>,
    ) -> Result<(), Mismatch> {
        let until = match end {
            "" => Bound::Included(start),
            "\0" => Bound::Unbounded,
            _ => Bound::Excluded(end.max(start)),
        };
        let mut covered = self.0.range::<str, _>((Bound::Included(start), until));
        for found in found {
            self.require(found)?;
            if let Some((key, _)) = covered.next().filter(|&(&key, _)| key != found.key) {
                return Err(format!("a range without the key {key}"));
            }
        }
        if let Some((key, _)) = covered.clone().next().filter(|_| !is_cut_short) {
            return Err(format!("a range without the key {key}"));
        }
        match count.map(|count| (count, (found.len() + covered.count()) as i64)) {
            Some((count, keys)) if count != keys => Err(format!("a count of {count} for {keys} keys")),
            _ => Ok(()),
        }
    }

    fn require(&self, Found { key, value, revision, version }: &Found) -> Result<(), Mismatch> {
        match (self.get(key).filter(|held| held.revision == Some(*revision)), version) {
            (None, _) => Err(format!("{key} as last written at revision {revision}")),
            (Some(held), _) if value.is_some() && held.value != value.as_ref() => {
                Err(format!("a value of {key} that revision {revision} did not write"))
            }
            (Some(held), Some(version)) if held.version != *version => {
                Err(format!("version {version} of {key}, which had version {}", held.version))
            }
            _ => Ok(()),
        }
    }
}
