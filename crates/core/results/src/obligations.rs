//! What a run must have tested before it can pass.
//!
//! A store that refuses a class of request, or has a node or a shard that nobody asks, gives a legal history. So a plan
//! yields a list of [`Obligation`]s, each of which needs a success after every heal. Each dimension is checked alone: a
//! large value on some shard and some write on every shard, but not a large value on every shard.
//!
//! This is the only definition. Drivers send what is still owed, the nemesis holds the next fault until it has been
//! served, and the verdict and `faultline-verify` check the record. What a client can't produce at will is owed once in a
//! run, as a [`RequiredCount`](history::RequiredCount).

mod shards;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;

use history::{Call, Class, Feature, GroupModel, Model, NodeId, Reply, Value};
use plan::Workload;
use serde::{Deserialize, Serialize};

pub use self::shards::ShardWrites;
use crate::Payloads;

/// Something that must succeed after each heal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "usize", into = "usize")]
pub enum Obligation {
    /// The store accepts new data.
    Writes,
    Reads,
    /// Any operation on this node that a client can't answer alone.
    Node(NodeId),
    Class(Class),
    /// A write to a shard, by the adapter's number for it.
    Shard(u16),
}

/// Tells which obligations an operation meets.
#[derive(Clone, Debug)]
pub struct Classifier {
    model: Model,
    /// As [`Model::operations`].
    operations: Vec<&'static str>,
    /// `None` unless the plan asks for a range of sizes.
    payloads: Option<Payloads>,
}

/// The obligations that follow from the plan alone. The adapter names the nodes and the shards as the run goes on.
pub fn after_each_heal(workload: &Workload) -> Vec<Obligation> {
    let classifier = Classifier::of(workload);
    let (operations, features) = match workload.model.group() {
        Some(model) => (model.owed_operations(), model.owed_features()),
        None => single_key_classes(workload),
    };
    let operations = operations.into_iter().filter_map(|name| classifier.operation(name));
    let has_values = workload.model.group().is_some() || workload.mix().writes_values();
    let bands = classifier.payloads.filter(|_| has_values).map_or(0, Payloads::bands);
    let classes =
        operations.chain(features.into_iter().map(Class::Feature)).chain((0..bands).map(Class::Size));
    let reads = workload.observes().then_some(Obligation::Reads);
    [Obligation::Writes].into_iter().chain(reads).chain(classes.map(Obligation::Class)).collect()
}

/// [`Obligation::Writes`] already stands for the only operation that writes a value, and `Reads` for the only read.
fn single_key_classes(workload: &Workload) -> (Vec<&'static str>, Vec<Feature>) {
    let mix = workload.mix();
    let has_two_writes = mix.write > 0 && mix.cas > 0;
    let operations = [("write", has_two_writes), ("cas", has_two_writes), ("delete", mix.delete > 0)];
    let operations = operations.into_iter().filter_map(|(name, is_owed)| is_owed.then_some(name));
    (operations.collect(), Vec::from_iter((mix.enqueue > 0 && mix.dequeue > 0).then_some(Feature::Delivery)))
}

impl Classifier {
    pub fn of(workload: &Workload) -> Classifier {
        Classifier::new(workload.model, Payloads::of(workload))
    }

    pub fn new(model: Model, payloads: Payloads) -> Classifier {
        let has_bands = payloads.bands() > 0 && model.group().is_none_or(|model| model.has_payloads());
        Classifier { model, operations: model.operations(), payloads: has_bands.then_some(payloads) }
    }

    /// Visits each obligation that a `call` to `node` met with its `reply`, or with no reply, each that it asked for in
    /// vain. An answer that shows nothing, such as an empty dequeue for a delivery, is neither. Only a driver knows shards.
    #[inline]
    pub fn each(
        &self,
        call: &Call,
        reply: Option<&Reply>,
        node: Option<NodeId>,
        mut visit: impl FnMut(Obligation),
    ) {
        let history::Service { read, write } = match reply {
            Some(reply) => call.service(reply),
            None => history::Service { read: call.observes(), write: !call.observes() },
        };
        let node = node.filter(|_| !call.is_buffered()).map(Obligation::Node);
        let operation = self.operation(call.kind()).map(Obligation::Class);
        let plain = [write.then_some(Obligation::Writes), read.then_some(Obligation::Reads), node, operation];
        plain.into_iter().flatten().for_each(&mut visit);
        call.features(reply, &mut |feature| visit(Obligation::Class(Class::Feature(feature))));
        if write && self.payloads.is_some() {
            call.written_values(&mut |value| {
                self.size_of(value).map(Obligation::Class).into_iter().for_each(&mut visit)
            });
        }
    }

    /// Whether a success of this `call` may meet the `obligation`, wherever it is sent.
    pub fn asks_for(&self, call: &Call, obligation: Obligation) -> bool {
        match obligation {
            Obligation::Node(_) => !call.is_buffered(),
            Obligation::Shard(_) => self.asks_for(call, Obligation::Writes),
            _ => {
                let mut is_asked = false;
                self.each(call, None, None, |asked| is_asked |= asked == obligation);
                is_asked
            }
        }
    }

    /// The class of a value's size, if the plan has a range of sizes.
    pub fn size_of(&self, value: &Value) -> Option<Class> {
        let Value::Int(value) = *value else { return None };
        Some(Class::Size(self.payloads?.band_of(value)))
    }

    /// The class of the largest value that a call writes, if the plan has a range of sizes.
    pub fn largest_size(&self, call: &Call) -> Option<Class> {
        self.payloads?;
        let mut largest = None;
        call.written_values(&mut |value| largest = largest.max(self.size_of(value)));
        largest
    }

    /// The class of the operations of this [kind](Call::kind).
    #[inline]
    pub fn operation(&self, kind: &str) -> Option<Class> {
        // Comparing addresses nearly always finds the name, and is quicker than comparing text.
        let same_address = self.operations.iter().position(|&known| std::ptr::eq(known, kind));
        let index = same_address.or_else(|| self.operations.iter().position(|&known| known == kind))?;
        u8::try_from(index).ok().map(Class::Operation)
    }

    /// The kind of operation that a class stands for, if it is such a class.
    pub fn kind_of(&self, class: Class) -> Option<&'static str> {
        let Class::Operation(index) = class else { return None };
        self.operations.get(usize::from(index)).copied()
    }

    /// Whether the requests that meet one of the plan's obligations write. A read is enough for a node's.
    pub fn writes(&self, obligation: Obligation) -> bool {
        match obligation {
            Obligation::Writes | Obligation::Shard(_) | Obligation::Class(Class::Size(_)) => true,
            Obligation::Reads | Obligation::Node(_) => false,
            Obligation::Class(Class::Feature(feature)) => feature.writes(),
            Obligation::Class(class) => !self
                .model
                .group()
                .zip(self.kind_of(class))
                .is_some_and(|(model, kind)| model.is_owed_read(kind)),
        }
    }

    /// What it means that an obligation was not met, as in "no delete succeeded".
    pub fn lack(&self, obligation: Obligation) -> String {
        let is_log = matches!(self.model.group(), Some(GroupModel::Log(_)));
        let request = match obligation {
            Obligation::Writes => "write".to_owned(),
            Obligation::Reads => "read".to_owned(),
            Obligation::Node(node) => return format!("no operation succeeded on {node}"),
            Obligation::Shard(shard) => format!("write to shard {shard}"),
            Obligation::Class(Class::Feature(feature)) => match feature {
                Feature::Delivery if self.model.properties().redelivers => {
                    return "no dequeue returned a message that could be acknowledged".into();
                }
                Feature::Delivery => return "no dequeue returned a message".into(),
                Feature::WatchFromNow => return "no watch from now delivered an event".into(),
                Feature::PartialWatch => return "no watch of a part of a group delivered an event".into(),
                Feature::SeveralKeys if is_log => "transaction over several partitions".to_owned(),
                Feature::SeveralKeys => "write of several keys".to_owned(),
                Feature::Deletion => "delete".to_owned(),
                Feature::RangeRead => "range read".to_owned(),
            },
            Obligation::Class(Class::Size(band)) => {
                let sizes = self.payloads.map_or(0..=0, |payloads| payloads.band(band));
                format!("write of {}", in_bytes(sizes))
            }
            Obligation::Class(class) => self.kind_of(class).unwrap_or("such operation").to_owned(),
        };
        format!("no {request} succeeded")
    }
}

fn in_bytes(sizes: RangeInclusive<usize>) -> String {
    let [least, most] = [sizes.start(), sizes.end()].map(|&size| history::thousands(size as u64));
    format!("{least} to {most} bytes")
}

/// How many sorts of obligation are numbered: nodes, shards, operations, sizes and features.
const SORTS: usize = 5;

/// A small number that no other obligation has. It is the serialized form too, since JSON's keys can't be enums with fields.
impl From<Obligation> for usize {
    #[inline]
    fn from(obligation: Obligation) -> usize {
        let (sort, number) = match obligation {
            Obligation::Writes => return 0,
            Obligation::Reads => return 1,
            Obligation::Node(node) => (0, node.0),
            Obligation::Shard(shard) => (1, shard),
            Obligation::Class(Class::Operation(index)) => (2, index.into()),
            Obligation::Class(Class::Size(band)) => (3, band.into()),
            Obligation::Class(Class::Feature(feature)) => (4, feature as u16),
        };
        2 + usize::from(number) * SORTS + sort
    }
}

impl From<usize> for Obligation {
    fn from(index: usize) -> Obligation {
        let Some(index) = index.checked_sub(2) else {
            return if index == 0 { Obligation::Writes } else { Obligation::Reads };
        };
        let number = index / SORTS;
        match index % SORTS {
            0 => Obligation::Node(NodeId(number as u16)),
            1 => Obligation::Shard(number as u16),
            2 => Obligation::Class(Class::Operation(number as u8)),
            3 => Obligation::Class(Class::Size(number as u8)),
            _ => Obligation::Class(Class::Feature(Feature::ALL[number % Feature::ALL.len()])),
        }
    }
}
