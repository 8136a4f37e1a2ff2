//! Confirms the keys whose orders were not replayed in step with a record.
//!
//! Most are held whole. A long key's witnesses are each confirmed against an [`Excerpt`], its order is replayed while
//! its operations are read, and a long at-least-once queue is confirmed in parts.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::io;
use std::time::Duration;

use history::evidence::{Evidence, Name};
use history::{Bucket, Call, Groups, KeyHistory, Model, Op, Reply};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use verifier::{Excerpt, Rejection, Replay, as_write, confirm_order, confirm_witness, needless_operation};

use crate::audit::{MEMORY, Objection};
use crate::long_order::{LongOrder, Watermarks};
use crate::restores::CheckedRestores;
use crate::source::Source;

/// A key with more operations than this is long.
const MAX_HELD: usize = 100_000;
/// An operation counts once more for each so many bytes, so that a key of large replies is long too.
const BYTES_OF_AN_OPERATION: usize = 1280;

/// Something that the folder says about a key.
#[derive(Clone, Serialize, Deserialize)]
pub enum Item {
    Op(Op),
    Evidence(Evidence),
    /// A witness as `result.json` shows it.
    Shown(Vec<Op>),
}

/// Whether the evidence proves a key legal or illegal.
type IsLegal = Result<bool, Objection>;

pub struct Keys<'a> {
    pub source: &'a Source,
    /// The time for one search.
    pub limit: Duration,
    pub checks_minimality: bool,
    /// What the legal keys so far show.
    pub restores: RefCell<CheckedRestores>,
}

impl Keys<'_> {
    /// Calls `enter` once for each key of the `bucket`.
    pub fn confirm(&self, bucket: Bucket<Item>, mut enter: impl FnMut(&str, IsLegal)) -> io::Result<()> {
        let mut short = vec![];
        // A list takes up to four times its packed size.
        let is_small =
            bucket.items() <= MAX_HELD && bucket.footprint() <= MAX_HELD * BYTES_OF_AN_OPERATION / 4;
        if is_small || self.source.header.model.group().is_some() {
            short.push(bucket);
        } else {
            let (mut lengths, mut rest) = (FxHashMap::<String, usize>::default(), Groups::new(MEMORY));
            bucket.each(|key, item| {
                let bytes = if let Item::Op(op) = item { op.footprint() } else { 0 };
                *lengths.entry(key.to_owned()).or_default() += 1 + bytes / BYTES_OF_AN_OPERATION;
                Ok(())
            })?;
            let mut entered = FxHashSet::default();
            for (key, &length) in lengths.iter().filter(|(_, length)| **length > MAX_HELD) {
                if let Some(is_legal) = self.confirm_long(key, length, &bucket)? {
                    enter(key, is_legal);
                    entered.insert(key.as_str());
                }
            }
            bucket.each(|key, item| if entered.contains(key) { Ok(()) } else { rest.add(key, &item) })?;
            short = rest.into_buckets();
        }
        for bucket in short {
            bucket.visit(|key, items| {
                enter(key, self.confirm_whole(key, items));
                io::Result::Ok(())
            })?;
        }
        Ok(())
    }

    fn confirm_whole(&self, key: &str, items: &[Item]) -> IsLegal {
        let op = |item: &Item| if let Item::Op(op) = item { Some(op.clone()) } else { None };
        let ops: Vec<Op> = items.iter().filter_map(op).collect();
        if ops.is_empty() {
            return Err(Objection::NoOperations);
        }
        let indexes: FxHashMap<Name, u32> = ops.iter().map(|op| op.id.into()).zip(0..).collect();
        let index = |name: &Name| indexes.get(name).copied().ok_or(Objection::NoSuchOperation(*name));
        let witnesses = witnesses(items, |name| Ok(&ops[index(name)? as usize]))?;
        if !witnesses.is_empty() {
            return witnesses
                .iter()
                .try_for_each(|witness| self.confirm_witness(key, &ops, witness))
                .map(|()| false);
        }
        let order = order(items)?.map(index).collect::<Result<Vec<_>, _>>()?;
        confirm_order(self.history(key, &ops, &ops), &order)?;
        self.restores.borrow_mut().add_key(self.source.header.model, &ops);
        Ok(true)
    }

    fn confirm_witness(&self, key: &str, ops: &[Op], witness: &[Op]) -> Result<(), Objection> {
        let history = self.history(key, ops, witness);
        confirm_witness(history, witness, self.limit)?;
        if !self.checks_minimality {
            return Ok(());
        }
        needless_operation(history, witness, self.limit)?.map_or(Ok(()), |op| Err(Objection::NotMinimal(op)))
    }

    /// The queue counts as drained if a drain followed each acknowledged enqueue among the operations `in_question`.
    fn history<'a>(&self, key: &str, ops: &'a [Op], in_question: &[Op]) -> KeyHistory<'a> {
        let enqueues = in_question.iter().filter(|op| matches!(op.call, Call::Enqueue(_)));
        let mut ends = enqueues.filter_map(Op::end);
        let drained = self.source.drained
            || self.source.last_drains.get(key).is_some_and(|drain| ends.all(|end| end.0 < drain.0));
        KeyHistory { model: self.source.header.model, drained, ops }
    }

    /// `None` if the key has to be held whole after all.
    fn confirm_long(&self, key: &str, length: usize, bucket: &Bucket<Item>) -> io::Result<Option<IsLegal>> {
        let (mut evidence, mut named) = (Vec::new(), FxHashMap::<Name, Option<Op>>::default());
        bucket.each(|of, item| {
            evidence.extend((of == key && !matches!(item, Item::Op(_))).then_some(item));
            Ok(())
        })?;
        for item in &evidence {
            if let Item::Evidence(Evidence::Witness { ops, .. }) = item {
                named.extend(ops.iter().map(|&name| (name, None)));
            }
        }
        let each_op = |visit: &mut dyn FnMut(&Op) -> io::Result<()>| {
            bucket.each(
                |of, item| if let (true, Item::Op(op)) = (of == key, item) { visit(&op) } else { Ok(()) },
            )
        };
        each_op(&mut |op| Ok(_ = named.entry(op.id.into()).and_modify(|found| *found = Some(op.clone()))))?;
        let found = |name: &Name| named[name].as_ref().ok_or(Objection::NoSuchOperation(*name));
        let witnesses = match witnesses(&evidence, found) {
            Ok(witnesses) => witnesses,
            Err(objection) => return Ok(Some(Err(objection))),
        };

        let model = self.source.header.model;
        for witness in &witnesses {
            let mut excerpt = Excerpt::new(model, witness);
            for take in [Excerpt::select, Excerpt::summarise] {
                each_op(&mut |op| {
                    take(&mut excerpt, op);
                    Ok(())
                })?;
            }
            match self.confirm_witness(key, &excerpt.into_ops(), witness) {
                Ok(()) => {}
                // Only a register's excerpt can excuse more than its history does.
                Err(Objection::Rejected(Rejection::Open)) if model == Model::Register => return Ok(None),
                Err(objection) => return Ok(Some(Err(objection))),
            }
        }
        if !witnesses.is_empty() {
            return Ok(Some(Ok(false)));
        }
        if let Some(initial) = Replay::new(model) {
            let (mut watermarks, mut has_revisions) = (Watermarks::default(), false);
            each_op(&mut |op| {
                has_revisions |= op.revisions.is_some();
                watermarks.add(op);
                Ok(())
            })?;
            // Old revisions can be forgotten only if no value is written twice.
            if watermarks.is_empty() || has_revisions && !self.source.has_unique_values {
                return Ok(None);
            }
            let mut replay = order(&evidence).map(|order| LongOrder::new(initial, order, watermarks));
            each_op(&mut |op| {
                let so_far = std::mem::replace(&mut replay, Err(Objection::NoEvidence));
                replay = so_far.and_then(|so_far| so_far.add(op));
                Ok(())
            })?;
            return Ok(Some(replay.and_then(LongOrder::finish).map(|()| true)));
        }

        let mut parts = Groups::new(MEMORY);
        each_op(&mut |op| {
            parts.add(
                &(message_hash(op) % length.div_ceil(MAX_HELD) as u64).to_string(),
                &Item::Op(op.clone()),
            )
        })?;
        let mut is_legal = if parts.items() == 0 { Err(Objection::NoOperations) } else { Ok(true) };
        for bucket in parts.into_buckets() {
            bucket.visit(|_, ops| {
                if is_legal.is_ok() {
                    is_legal = self.confirm_whole(key, &[ops, &evidence].concat());
                }
                io::Result::Ok(())
            })?;
        }
        Ok(Some(is_legal))
    }
}

/// Each message of an at-least-once queue is legal or not by itself, so a part needs only all the operations that name it.
fn message_hash(op: &Op) -> u64 {
    match (&op.call, op.reply()) {
        (Call::Enqueue(message), _) | (_, Some(Reply::Saw(Some(message)))) => FxBuildHasher.hash_one(message),
        _ => FxBuildHasher.hash_one(op.id),
    }
}

/// The last order that was begun among `items`.
fn order(items: &[Item]) -> Result<impl Iterator<Item = &Name>, Objection> {
    let afresh = items.iter().rposition(|item| matches!(item, Item::Evidence(Evidence::Afresh)));
    let mut pieces = items[afresh.unwrap_or(0)..]
        .iter()
        .filter_map(|item| if let Item::Evidence(Evidence::Order(piece)) = item { Some(piece) } else { None })
        .peekable();
    pieces.peek().ok_or(Objection::NoEvidence)?;
    Ok(pieces.flatten())
}

/// The different witnesses among `items`.
fn witnesses<'a>(
    items: &[Item],
    find: impl Fn(&Name) -> Result<&'a Op, Objection>,
) -> Result<Vec<Vec<Op>>, Objection> {
    let mut witnesses = Vec::new();
    for item in items {
        let witness = match item {
            Item::Evidence(Evidence::Witness { ops, writes }) => {
                let writes: FxHashSet<_> = writes.iter().collect();
                let show = |name| {
                    let op = find(name)?;
                    Ok(as_write(op).filter(|_| writes.contains(name)).unwrap_or_else(|| op.clone()))
                };
                ops.iter().map(show).collect::<Result<_, Objection>>()?
            }
            Item::Shown(witness) => witness.clone(),
            Item::Op(_) | Item::Evidence(_) => continue,
        };
        if !witnesses.contains(&witness) {
            witnesses.push(witness);
        }
    }
    Ok(witnesses)
}
