//! Jepsen's `set` and `set-full`, and Maelstrom's `g-set` and `broadcast`.

use rustc_hash::{FxHashMap, FxHashSet};

use super::stale_reads::{Chosen, Held, StaleReads, reads_after_the_load};
use super::{Completion, Decoder, Operation, list, member, misfit, written};
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::foreign::syntax::Edn;
use crate::set::{Call, Reply, Settings};
use crate::{Model, Options, Value};

pub(in crate::foreign) struct Sets(StaleReads<Settings>);

impl Sets {
    pub fn new(options: &Options) -> Sets {
        Sets(StaleReads::new(options, |read, _| *read != Reply::Values(Vec::new())))
    }
}

impl Decoder for Sets {
    type Call = Call;

    fn call(&self, Parts { f, value, .. }: &Parts) -> Result<Call, String> {
        match *f {
            "add" | "broadcast" => Ok(Call::Add { value: written(value)? }),
            "read" | "final-read" => Ok(Call::Read),
            _ => Err(misfit(f, "a set", ":add and :read")),
        }
    }

    fn decode(
        &mut self,
        operation: Operation<Call>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        let is_read = operation.call == Call::Read;
        let reply = |value: &Edn| match value {
            _ if !is_read => Ok(Reply::Done),
            Edn::Set(items) => items.iter().map(member).collect::<Result<_, _>>().map(Reply::Values),
            _ => list(value).map(Reply::Values),
        };
        self.0.add(operation, completion, reply, output)
    }

    fn finish(self, output: &mut Output) -> Model {
        let rule = "a set's last read must have each value that had been acknowledged or read before it, and no read may \
                    invent or repeat a value";
        let may_lack_marks = !output.has_all_fields();
        self.0.finish(rule, |ops| choose(ops, may_lack_marks), output);
        Settings::default().into()
    }
}

fn choose(ops: &mut [Held<Settings>], may_lack_marks: bool) -> Chosen {
    const UNMARKED: &str = "no read was answered after the last add, so the one that lacks a value may be stale, and \
                            Jepsen's table does not mark final reads; check the run's history.edn";
    // An earlier read may be stale, so it can't stand in for a final one.
    let are_unanswered =
        |reads: Vec<&Held<Settings>>| !reads.is_empty() && reads.iter().all(|read| read.reply.is_none());
    let final_reads = Vec::from_iter(ops.iter().filter(|op| op.is_final && op.call == Call::Read));
    if may_lack_marks && final_reads.is_empty() && are_unanswered(reads_after_the_load(ops).collect()) {
        return match deciding_reads(ops, false) {
            wrong if wrong.is_empty() => Chosen::Sufficient(deciding_reads(ops, true), UNMARKED),
            wrong => Chosen::Decisive(wrong),
        };
    }
    let shows_losses = !are_unanswered(final_reads);
    Chosen::Decisive(deciding_reads(ops, shows_losses))
}

/// A final read that lacks a value or else the last read to begin, and the first with a value that is invented, repeated or lost.
fn deciding_reads(ops: &mut [Held<Settings>], shows_losses: bool) -> Vec<usize> {
    let reads = ops.iter().enumerate().filter_map(|(index, op)| match &op.reply {
        Some(Reply::Values(values)) => Some((index, op.origin, values)),
        _ => None,
    });
    let short = short_final_read(ops);
    let deciding = reads.clone().max_by_key(|&(index, read, _)| (Some(index) == short, read.start.0));
    let Some((last_index, last, kept)) = deciding else {
        return Vec::new();
    };
    let kept: FxHashSet<&Value> = kept.iter().collect();
    // For each value, the start of its first add, and the latest read that had it.
    let mut added: FxHashMap<&Value, (i64, Option<usize>)> = FxHashMap::default();
    for op in ops.iter().filter(|op| !op.has_failed) {
        if let Call::Add { value } = &op.call {
            let (start, _) = added.entry(value).or_insert((i64::MAX, None));
            *start = op.origin.start.0.min(*start);
        }
    }
    let wrong = reads.clone().find(|&(index, read, values)| {
        values.iter().any(|value| {
            let Some((start, reader)) = added.get_mut(value) else { return true };
            let is_lost = shows_losses && read.end.0 < last.start.0 && !kept.contains(value);
            is_lost || read.end.0 < *start || reader.replace(index) == Some(index)
        })
    });
    let chosen =
        wrong.map(|(index, ..)| index).into_iter().chain(shows_losses.then_some(last_index)).collect();
    // The last read need not be a snapshot, so the adds that end during it may take effect in any order.
    for add in ops.iter_mut().filter(|op| op.call != Call::Read) {
        if (last.start.0..last.end.0).contains(&add.origin.end.0) {
            add.origin.end = last.end;
        }
    }
    chosen
}

/// The first final read that lacks a value which had been acknowledged or read before it began.
fn short_final_read(ops: &[Held<Settings>]) -> Option<usize> {
    let (mut known_since, mut times) = (FxHashMap::<&Value, i64>::default(), Vec::new());
    ops.iter().position(|op| {
        let values = match (&op.call, &op.reply) {
            (_, Some(Reply::Values(values))) => values.as_slice(),
            (Call::Add { value }, Some(_)) => std::slice::from_ref(value),
            _ => return false,
        };
        let (start, end) = (op.origin.start.0, op.origin.end.0);
        let known = values.iter().filter(|&value| *known_since.entry(value).or_insert(end) < start).count();
        times.resize(known_since.len(), end);
        op.is_final && op.call == Call::Read && known < times.partition_point(|&time| time < start)
    })
}
