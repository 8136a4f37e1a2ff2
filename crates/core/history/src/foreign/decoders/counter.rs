//! Jepsen's `counter`, and Maelstrom's `g-counter` and `pn-counter`.

use super::stale_reads::{Chosen, Held, StaleReads, reads_after_the_load};
use super::{Completion, Decoder, Operation, misfit};
use crate::counter::{Call, Reply, Settings};
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::foreign::syntax::Edn;
use crate::{Model, Options};

pub(in crate::foreign) struct Counters(StaleReads<Settings>);

impl Counters {
    pub fn new(options: &Options) -> Counters {
        Counters(StaleReads::new(options, |read, _| *read != Reply::Count(0)))
    }
}

impl Decoder for Counters {
    type Call = Call;

    fn call(&self, Parts { f, value, .. }: &Parts) -> Result<Call, String> {
        match *f {
            "add" => Ok(Call::Add { amount: value.int().ok_or("this is not an amount; use an integer")? }),
            "read" | "final-read" => Ok(Call::Read),
            _ => Err(misfit(f, "a counter", ":add and :read")),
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
            Edn::Nil => Ok(Reply::Count(0)),
            Edn::Int(count) => Ok(Reply::Count(*count)),
            _ => Err("this is not a count; use a signed 64-bit integer".into()),
        };
        self.0.add(operation, completion, reply, output)
    }

    fn finish(self, output: &mut Output) -> Model {
        let rule = "a count must be within the bounds that the acknowledged and the attempted adds give, or if some reads \
                    are marked as final, only those must";
        let may_lack_marks = !output.has_all_fields();
        self.0.finish(rule, |ops| choose(ops, may_lack_marks), output);
        Settings::default().into()
    }
}

/// The first read that is out of bounds, or else one that shows just the adds that had been acknowledged. Final reads must
/// also be sums of whole adds, which only the checker's search can tell.
fn choose(ops: &[Held<Settings>], may_lack_marks: bool) -> Chosen {
    const UNMARKED: &str = "a count was stale, which is legal if only final reads must be right, and Jepsen's table does \
                            not mark those; check the run's history.edn";
    const UNDECIDED: &str = "its reads are within Jepsen's bounds, and not linearizable";
    let begun = running_sums(ops, |add| (!add.has_failed).then_some(add.origin.start.0));
    let acknowledged = running_sums(ops, |add| add.reply.map(|_| add.origin.end.0));
    let has_final_reads = ops.iter().any(|op| op.is_final && op.call == Call::Read);
    let (mut reads, mut exact, mut stale) = (Vec::new(), None, None);
    let may_lack_marks = may_lack_marks && !has_final_reads && reads_after_the_load(ops).next().is_some();
    let last_read =
        reads_after_the_load(ops).filter(|read| read.reply.is_some()).last().map(|read| read.origin.end);
    for (index, op) in ops.iter().enumerate().filter(|(_, op)| op.is_final == has_final_reads) {
        let Some(Reply::Count(count)) = op.reply else { continue };
        let ([least, most], [falls, rises]) = (begun(op.origin.end.0), acknowledged(op.origin.start.0));
        if !(least + rises..=most + falls).contains(&i128::from(count)) {
            let may_be_stale =
                (least..=most).contains(&i128::from(count)) && Some(op.origin.end) != last_read;
            if !(may_lack_marks && may_be_stale) {
                return Chosen::Decisive(vec![index]);
            }
            stale.get_or_insert(index);
        }
        exact = exact.or((i128::from(count) == falls + rises).then_some(index));
        reads.push(index);
    }
    if let Some(stale) = stale {
        return Chosen::Sufficient(vec![stale], UNMARKED);
    }
    match exact {
        _ if has_final_reads => Chosen::Sufficient(reads, UNDECIDED),
        Some(read) => Chosen::Decisive(vec![read]),
        None => Chosen::Sufficient(reads.into_iter().take(1).collect(), UNDECIDED),
    }
}

/// For any time, the sums of the negative and of the positive adds whose `time_of` is before it.
fn running_sums(
    ops: &[Held<Settings>],
    time_of: fn(&Held<Settings>) -> Option<i64>,
) -> impl Fn(i64) -> [i128; 2] + use<> {
    let adds = ops.iter().filter_map(|op| match op.call {
        Call::Add { amount } => Some((time_of(op)?, [amount.min(0), amount.max(0)].map(i128::from))),
        Call::Read => None,
    });
    let (mut sums, mut total) = (Vec::from_iter(adds), [0, 0]);
    sums.sort_unstable();
    for (_, each) in &mut sums {
        total = [total[0] + each[0], total[1] + each[1]];
        *each = total;
    }
    move |time| sums[..sums.partition_point(|&(at, _)| at < time)].last().map_or([0, 0], |&(_, total)| total)
}
