//! Compares the operations that a file holds with those that its trailer says were issued.
//!
//! Memory use depends on the operations that are present, never on the numbers that they or the trailer
//! claim.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::{Error, OpId, count};

#[derive(Default)]
pub(super) struct SeenOps {
    workers: FxHashMap<i64, Worker>,
}

/// A set of `seq`s, as 64-bit words.
#[derive(Default)]
struct Worker {
    /// How many words are full, from the first on. These are not stored.
    full_words: u64,
    /// The first word that is not full, which takes every `seq` of a file that is in order.
    open_word: u64,
    later_words: BTreeMap<u64, u64>,
    present: u64,
    /// The highest `seq`, and its line.
    highest: (u64, u64),
}

impl SeenOps {
    pub fn add(&mut self, id: OpId, line: u64) -> Result<(), Error> {
        let worker = self.workers.entry(id.worker).or_default();
        if !worker.insert(id.seq) {
            return Err(Error::at(
                line,
                format!("{id} appears twice; give each operation of a worker its own `seq`"),
            ));
        }
        worker.highest = worker.highest.max((id.seq, line));
        Ok(())
    }

    /// Describes the operations that were issued and are not there. One that is there and was not
    /// issued is an error.
    pub fn missing(&self, issued: &BTreeMap<i64, u64>) -> Result<Option<String>, Error> {
        let uncounted = self.workers.iter().filter_map(|(&worker, &Worker { highest: (seq, line), .. })| {
            let issued = issued.get(&worker).copied().unwrap_or(0);
            (seq >= issued).then_some((line, OpId { worker, seq }, issued))
        });
        if let Some((line, id, issued)) = uncounted.min() {
            let issued = count(issued, "operation");
            let message =
                format!("{id} is not counted: the trailer gives that worker {issued}; correct `issued`");
            return Err(Error::at(line, message));
        }

        let (mut first, mut total) = (None, 0u64);
        let absent = Worker::default();
        for (&id, &issued) in issued {
            let worker = self.workers.get(&id).unwrap_or(&absent);
            if worker.present < issued {
                first.get_or_insert(OpId { worker: id, seq: worker.first_missing() });
                total = total.saturating_add(issued - worker.present);
            }
        }
        Ok(first
            .map(|id| format!("{} issued and not recorded, the first being {id}", count(total, "operation"))))
    }
}

impl Worker {
    /// Adds `seq`, and returns whether it is new.
    fn insert(&mut self, seq: u64) -> bool {
        let (index, bit) = (seq / 64, 1 << (seq % 64));
        if index < self.full_words {
            return false;
        }
        let word = if index == self.full_words {
            &mut self.open_word
        } else {
            self.later_words.entry(index).or_default()
        };
        if *word & bit != 0 {
            return false;
        }
        *word |= bit;
        self.present += 1;
        while self.open_word == u64::MAX {
            self.full_words += 1;
            self.open_word = self.later_words.remove(&self.full_words).unwrap_or(0);
        }
        true
    }

    fn first_missing(&self) -> u64 {
        self.full_words * 64 + u64::from(self.open_word.trailing_ones())
    }
}
