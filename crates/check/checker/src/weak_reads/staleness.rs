//! How far behind the reads of a legal key were.
//!
//! A read's staleness runs from the first acknowledgement of a write that it missed to its own start, less both skews. A
//! run's counters are sums, so they hold a histogram, and no maximum.

use history::{Counts, Moment, Op, Value, thousands};
use rustc_hash::FxHashMap;

use super::{Effect, Step};

const STALE_READS: &str = "stale_reads";
const BOUNDS_MS: [i128; 14] = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10_000, 60_000];

/// `order` is the key's writes that took effect, as indexes into `ops`.
pub(super) fn count(ops: &[Op], steps: &[Step], order: &[u32], counts: &mut Counts) {
    // By each value, when it had certainly been replaced.
    let mut replaced: FxHashMap<Option<&Value>, Moment> = FxHashMap::default();
    let mut first_later_end = Moment::NEVER;
    for write in order.iter().rev().filter_map(|&index| Step::of(index, &ops[index as usize])) {
        replaced.insert(write.written(), first_later_end);
        first_later_end = first_later_end.min(write.op.latest());
    }
    replaced.insert(None, first_later_end);
    for step in steps {
        let Effect::Read(values) = step.effect else { continue };
        let began = step.op.earliest();
        let Some(since) = replaced.get(&values.last()).filter(|since| **since < began) else { continue };
        counts.add(STALE_READS, 1);
        for bound in BOUNDS_MS.into_iter().take_while(|bound| began.0 - since.0 > bound * 1_000_000) {
            counts.add(name(bound), 1);
        }
    }
}

pub(super) fn describe(counts: &Counts) -> String {
    let mut over = BOUNDS_MS.into_iter().map(|bound| (bound, counts.get(&name(bound))));
    let seen = match (counts.get(STALE_READS), over.rfind(|(_, reads)| *reads > 0)) {
        (0, _) => "No read was seen to be".to_owned(),
        (stale, None) => format!("{} seen to be, by under 1 ms", were(stale)),
        (stale, Some((bound, worst))) => {
            let bound = if bound < 1000 { format!("{bound} ms") } else { format!("{} s", bound / 1000) };
            format!("{} seen to be, {} of them by over {bound}", were(stale), thousands(worst))
        }
    };
    format!("This model lets a read be stale by any amount. {seen}.")
}

fn were(reads: u64) -> String {
    format!("{} {}", history::count(reads, "read"), if reads == 1 { "was" } else { "were" })
}

fn name(bound_ms: i128) -> String {
    format!("reads_stale_by_over_{bound_ms}_ms")
}
