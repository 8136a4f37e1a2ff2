//! A set of keys by name, which has room for all the keys of a night.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

const WORD: u64 = u64::BITS as u64;

/// A run's keys are numbered, and mostly consecutive, so each takes one bit. Only a history file has other names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KeySet {
    /// No word is zero.
    words: BTreeMap<u64, u64>,
    names: BTreeSet<Box<str>>,
}

impl KeySet {
    pub fn insert(&mut self, key: &str) {
        match locate(key) {
            Some((word, bit)) => *self.words.entry(word).or_default() |= bit,
            None => _ = self.names.insert(key.into()),
        }
    }

    pub fn contains(&self, key: &str) -> bool {
        match locate(key) {
            Some((word, bit)) => self.words.get(&word).is_some_and(|bits| bits & bit != 0),
            None => self.names.contains(key),
        }
    }

    pub fn len(&self) -> u64 {
        self.words.values().map(|bits| u64::from(bits.count_ones())).sum::<u64>() + self.names.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty() && self.names.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = String> {
        let numbers = self.words.iter().flat_map(|(word, bits)| {
            (0..WORD).filter(move |bit| bits >> bit & 1 == 1).map(move |bit| word * WORD + bit)
        });
        numbers.map(record::key_name).chain(self.names.iter().map(|name| name.to_string()))
    }

    pub fn merge(&mut self, other: KeySet) {
        other.words.into_iter().for_each(|(word, bits)| *self.words.entry(word).or_default() |= bits);
        self.names.extend(other.names);
    }

    /// Removes and returns the keys that `other` has too.
    pub fn take_shared(&mut self, other: &KeySet) -> KeySet {
        let mut words = BTreeMap::new();
        self.words.retain(|word, bits| {
            let shared = *bits & other.words.get(word).unwrap_or(&0);
            words.extend((shared != 0).then_some((*word, shared)));
            *bits ^= shared;
            *bits != 0
        });
        KeySet { words, names: self.names.extract_if(.., |name| other.names.contains(name)).collect() }
    }
}

impl<S: AsRef<str>> FromIterator<S> for KeySet {
    fn from_iter<I: IntoIterator<Item = S>>(keys: I) -> KeySet {
        let mut set = KeySet::default();
        keys.into_iter().for_each(|key| set.insert(key.as_ref()));
        set
    }
}

/// The word and the bit of a numbered key. `k07` is not one, since it differs from `k7`.
fn locate(key: &str) -> Option<(u64, u64)> {
    let number = record::key_number(key).filter(|&number| record::key_name(number) == key)?;
    Some((number / WORD, 1 << (number % WORD)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_only_look_alike_are_different_keys() {
        let mut set = KeySet::from_iter(["k7", "k07", "k+7", "7", "k64", "k18446744073709551615", "k7"]);
        assert_eq!(set.len(), 6);
        let shared = set.take_shared(&KeySet::from_iter(["k64", "k07", "k8"]));
        assert_eq!(Vec::from_iter(shared.iter()), ["k64", "k07"]);
        assert_eq!(Vec::from_iter(set.iter()), ["k7", "k18446744073709551615", "7", "k+7"]);
        assert!(set.contains("k7") && !set.contains("k64") && !set.contains("k07"));
    }
}
