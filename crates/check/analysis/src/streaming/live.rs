//! The three ways to check a share of a growing record in bounded memory.

use std::io::{self, Write};

use history::Time;
use verdict::{Analysis, CheckConfig, Questions};

use crate::streaming::arrivals::{Due, Frontier};
use crate::streaming::at_least_once::QueueShard;
use crate::streaming::groups::GroupShard;
use crate::streaming::recheck::{Suspect, UnresolvedKey, drop_unused_windows};
use crate::streaming::shard::{Shard, lowest};
use crate::streaming::{Scratch, Share, checkpoint};

pub enum LiveCheck<W> {
    /// Keys that last the whole run are certified a piece at a time.
    InPieces(Box<Shard<W>>),
    /// Short-lived key groups are certified whole.
    AtRetirement(Box<GroupShard<W>>),
    /// At-least-once queues are certified a message at a time.
    ByMessage(Box<QueueShard<W>>),
}

impl<W: Write> LiveCheck<W> {
    pub fn new(check_config: CheckConfig, share: Share, evidence: W, scratch: &Scratch) -> LiveCheck<W> {
        match check_config.model.group() {
            None if check_config.model.properties().redelivers => {
                LiveCheck::ByMessage(Box::new(QueueShard::new(check_config, evidence, scratch.folder())))
            }
            None => LiveCheck::InPieces(Box::new(Shard::new(check_config, share, evidence, scratch))),
            Some(_) => LiveCheck::AtRetirement(Box::new(GroupShard::new(check_config, evidence, scratch))),
        }
    }

    /// Appends what another process needs to go on looking for violations and unread keys.
    pub fn save(&self, out: &mut Vec<u8>) {
        match self {
            LiveCheck::InPieces(shard) => shard.save(out),
            LiveCheck::AtRetirement(shard) => shard.save(out),
            LiveCheck::ByMessage(shard) => shard.save(out),
        }
    }

    /// Goes on from what [`save`](Self::save) wrote. No certificate is restored, so this check can't conclude with a pass.
    pub fn restore(&mut self, bytes: &mut &[u8]) -> checkpoint::Result<()> {
        match self {
            LiveCheck::InPieces(shard) => shard.restore(bytes),
            LiveCheck::AtRetirement(shard) => shard.restore(bytes),
            LiveCheck::ByMessage(shard) => shard.restore(bytes),
        }
    }

    /// Whether this was restored from a checkpoint that left out what was on disk. If so, it can still find violations,
    /// but can't list keys.
    pub fn is_partial(&self) -> bool {
        match self {
            LiveCheck::InPieces(shard) => shard.is_partial(),
            LiveCheck::AtRetirement(shard) => shard.is_partial(),
            LiveCheck::ByMessage(_) => false,
        }
    }

    /// Takes in the operations that are `due` at `frontier`. Returns the keys that now need a recheck.
    pub fn advance<'a>(
        &mut self,
        frontier: Frontier,
        due: impl Iterator<Item = Due<'a>>,
    ) -> io::Result<Vec<Suspect>> {
        let mut suspects = match self {
            LiveCheck::InPieces(shard) => shard.advance(frontier, due),
            LiveCheck::AtRetirement(shard) => shard.advance(frontier, due),
            LiveCheck::ByMessage(shard) => shard.advance(frontier, due),
        }?;
        drop_unused_windows(&mut suspects);
        Ok(suspects)
    }

    /// The first queues from the one numbered `from` that an operation has named, up to `limit` of them, in no order.
    pub fn used_queues(&self, from: u64, limit: usize) -> io::Result<Vec<u64>> {
        match self {
            LiveCheck::InPieces(shard) => shard.used_keys(from, limit),
            LiveCheck::AtRetirement(_) => Ok(Vec::new()),
            LiveCheck::ByMessage(shard) => {
                Ok(lowest(shard.used_queues().filter(|&key| key >= from).collect(), limit))
            }
        }
    }

    /// The first keys from the one numbered `from` that lack a final read, up to `limit` of them, in no order.
    pub fn unread(&self, healed: Time, from: u64, limit: usize) -> io::Result<Vec<u64>> {
        match self {
            LiveCheck::InPieces(shard) => shard.unread(Some(healed), from, limit),
            LiveCheck::AtRetirement(shard) => shard.unread(Some(healed), from, limit),
            LiveCheck::ByMessage(_) => Ok(Vec::new()),
        }
    }

    /// Returns the share's analysis, and the keys that the recheck must decide.
    pub fn conclude(self, questions: &Questions) -> io::Result<(Analysis, Vec<UnresolvedKey>)> {
        match self {
            LiveCheck::InPieces(shard) => shard.conclude(questions),
            LiveCheck::AtRetirement(shard) => shard.conclude(questions),
            LiveCheck::ByMessage(shard) => shard.conclude(questions),
        }
    }
}
