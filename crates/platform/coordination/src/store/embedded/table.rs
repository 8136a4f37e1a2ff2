//! The embedded store's state: keys, revisions and leases, with no I/O and no clock.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use crate::store::backend::{Batch, Snapshot, Span, Stored, Write};
use crate::store::{Error, LeaseId, Revision};

pub struct Table {
    revision: Revision,
    keys: BTreeMap<String, Stored>,
    leases: HashMap<LeaseId, Term>,

    /// Deleted keys leave no trace, so a deletion anywhere counts as a change everywhere.
    last_deletion: Revision,
}

struct Term {
    whole: Duration,
    left: Duration,
}

impl Table {
    pub fn new() -> Self {
        Self {
            revision: Revision(1),
            keys: BTreeMap::new(),
            leases: HashMap::new(),

            last_deletion: Revision::ABSENT,
        }
    }

    pub fn revision(&self) -> Revision {
        self.revision
    }

    pub fn read(&self, span: &Span) -> Snapshot {
        Snapshot { revision: self.revision, stored: self.within(span).cloned().collect() }
    }

    pub fn may_have_changed(&self, span: &Span, since: Revision) -> bool {
        self.last_deletion > since || self.within(span).any(|stored| stored.revision > since)
    }

    fn within(&self, span: &Span) -> impl Iterator<Item = &Stored> {
        let from_start = self.keys.range(span.start().to_owned()..).map(|(_, stored)| stored);
        from_start.take_while(|stored| span.contains(&stored.key))
    }

    pub fn apply(&mut self, batch: Batch) -> Result<Option<Revision>, Error> {
        let revision_of = |key| self.keys.get(key).map_or(Revision::ABSENT, |stored| stored.revision);
        if batch.conditions.iter().any(|condition| revision_of(&condition.key) != condition.revision) {
            return Ok(None);
        }
        let is_under_ended_lease = |write: &Write| match write {
            Write::Put { lease: Some(lease), .. } => !self.leases.contains_key(lease),
            Write::Put { lease: None, .. } | Write::Delete(_) => false,
        };
        if batch.writes.iter().any(is_under_ended_lease) {
            return Err(Error::Fenced);
        }
        self.revision.0 += i64::from(!batch.writes.is_empty());
        for write in batch.writes {
            match write {
                Write::Put { key, json, lease } => {
                    let revision = self.revision;
                    let created = self.keys.get(&key).map_or(revision, |old| old.created);
                    self.keys.insert(key.clone(), Stored { key, json, revision, created, lease });
                }
                Write::Delete(span) => self.delete(|stored| span.contains(&stored.key)),
            }
        }
        Ok(Some(self.revision))
    }

    fn delete(&mut self, doomed: impl Fn(&Stored) -> bool) {
        self.keys.retain(|_, stored| !doomed(stored));
        self.last_deletion = self.revision;
    }

    pub fn grant(&mut self, ttl: Duration) -> LeaseId {
        let lease = LeaseId::random();
        self.leases.insert(lease, Term { whole: ttl, left: ttl });
        lease
    }

    pub fn renew(&mut self, lease: LeaseId, new_ttl: Option<Duration>) -> bool {
        let Some(term) = self.leases.get_mut(&lease) else { return false };
        term.whole = new_ttl.unwrap_or(term.whole);
        term.left = term.whole;
        true
    }

    pub fn revoke(&mut self, lease: LeaseId) {
        if self.leases.remove(&lease).is_some() {
            self.revision.0 += 1;
            self.delete(|stored| stored.lease == Some(lease));
        }
    }

    /// A lease ends on the tick after it has run out, since its first tick may have been short.
    pub fn tick(&mut self, elapsed: Duration) {
        let ended: Vec<_> =
            self.leases.iter().filter(|(_, ttl)| ttl.left.is_zero()).map(|(id, _)| *id).collect();
        ended.into_iter().for_each(|lease| self.revoke(lease));
        self.leases.values_mut().for_each(|ttl| ttl.left = ttl.left.saturating_sub(elapsed));
    }
}
