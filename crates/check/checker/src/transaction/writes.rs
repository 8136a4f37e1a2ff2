//! An index of everything that a group's transactions tried to write.
//!
//! A *version* is what one transaction leaves in one key, however many values it appends there. Each key also
//! has an initial version, which has no writer.

use history::Value;
use history::transaction::Step;
use rustc_hash::FxHashMap;

use super::{KeyId, Transaction, TxnId};

pub(super) type VersionId = u32;

pub(super) struct Writes<'a> {
    /// Whether the group is written by appends, or by conditional writes. With neither, its writes are blind.
    pub appends: bool,
    pub has_conditions: bool,
    pub keys: Vec<Key<'a>>,
    pub versions: Vec<Version>,
    key_ids: FxHashMap<&'a Value, KeyId>,
    /// The integer keys, in order.
    integer_keys: Vec<(i64, KeyId)>,
    values: FxHashMap<(KeyId, &'a Value), Place>,
}

pub(super) struct Key<'a> {
    pub name: &'a Value,
    pub initial: VersionId,
}

pub(super) struct Version {
    pub key: KeyId,
    pub writer: Option<TxnId>,
    /// How many values the writer wrote to the key.
    pub values: u32,
}

/// The version that a value belongs to, and how many of that version's values come before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Place {
    pub version: VersionId,
    pub index: u32,
}

impl<'a> Writes<'a> {
    /// The error says why the group is outside the model.
    pub fn index(transactions: &[Transaction<'a>]) -> Result<Writes<'a>, String> {
        let steps =
            || (0..).zip(transactions).flat_map(|(id, txn)| txn.steps.iter().map(move |step| (id, step)));
        let mut writes = Writes {
            appends: steps().any(|(_, step)| matches!(step, Step::Append { .. })),
            has_conditions: steps().any(|(_, step)| matches!(step, Step::Cas { .. })),
            keys: Vec::new(),
            versions: Vec::with_capacity(2 * transactions.len()),
            key_ids: FxHashMap::default(),
            integer_keys: Vec::new(),
            values: FxHashMap::with_capacity_and_hasher(2 * transactions.len(), Default::default()),
        };
        let mut newest: Vec<VersionId> = Vec::new();
        for (txn, step) in steps() {
            let Some((name, value)) = step.written() else { continue };
            let key = writes.intern(name);
            if newest.len() == key as usize {
                newest.push(writes.keys[key as usize].initial);
            }
            let version = &mut newest[key as usize];
            if writes.versions[*version as usize].writer != Some(txn) {
                *version = writes.add_version(key, Some(txn));
            }
            let count = &mut writes.versions[*version as usize].values;
            let place = Place { version: *version, index: *count };
            *count += 1;
            if matches!(step, Step::Cas { .. }) && (writes.appends || place.index > 0) {
                return Err(format!("key {name} has a cas beside an append, or two in one transaction"));
            }
            if matches!(step, Step::Write { .. }) && (writes.appends || writes.has_conditions) {
                return Err(format!("key {name} has a blind write, in a group with writes of another kind"));
            }
            if writes.values.insert((key, value), place).is_some() {
                return Err(format!("{value} is written to key {name} twice"));
            }
        }
        writes.integer_keys.sort_unstable();
        Ok(writes)
    }

    /// `None` for a key that no transaction writes.
    pub fn key(&self, name: &Value) -> Option<KeyId> {
        self.key_ids.get(name).copied()
    }

    pub fn keys_in(&self, from: i64, to: i64) -> impl Iterator<Item = KeyId> {
        let first = self.integer_keys.partition_point(|&(name, _)| name < from);
        self.integer_keys[first..].iter().take_while(move |&&(name, _)| name < to).map(|&(_, key)| key)
    }

    pub fn place(&self, key: KeyId, value: &Value) -> Option<Place> {
        self.values.get(&(key, value)).copied()
    }

    pub fn version(&self, id: VersionId) -> &Version {
        &self.versions[id as usize]
    }

    fn intern(&mut self, name: &'a Value) -> KeyId {
        self.key(name).unwrap_or_else(|| {
            let key = self.keys.len() as KeyId;
            let initial = self.add_version(key, None);
            self.keys.push(Key { name, initial });
            self.key_ids.insert(name, key);
            if let Value::Int(number) = name {
                self.integer_keys.push((*number, key));
            }
            key
        })
    }

    fn add_version(&mut self, key: KeyId, writer: Option<TxnId>) -> VersionId {
        self.versions.push(Version { key, writer, values: 0 });
        self.versions.len() as VersionId - 1
    }
}
