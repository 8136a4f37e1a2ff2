//! A group model's counters, over time.
//!
//! When the faults were in force is known only at the end, so each counter is kept for each 34 ms: 2.6 MB a night.

use std::collections::BTreeMap;
use std::ops::Range;

use history::{Call, Counts, Interval, Op};
use rustc_hash::FxHashMap;

use crate::streaming::nanos;
use crate::streaming::outcomes::{TICK_BITS, TICKS_A_PAGE, inside};

#[derive(Default)]
pub(crate) struct Counters {
    /// By name, and then by page.
    pages: BTreeMap<String, FxHashMap<i64, Box<[u32; TICKS_A_PAGE as usize]>>>,
    total: Counts,
    /// The tick of the last operation. `recent` has the counts that are yet to be added to that tick.
    tick: i64,
    recent: Counts,
}

impl Counters {
    #[inline]
    pub fn note(&mut self, op: &Op) {
        if let Call::Group(_) = op.call {
            let tick = nanos(op.earliest()) >> TICK_BITS;
            if tick != self.tick {
                self.flush();
                self.tick = tick;
            }
            op.count(&mut self.recent);
        }
    }

    /// The totals, and those of the operations that began within one of `faults`.
    pub fn conclude(mut self, faults: &[Interval]) -> (Counts, Counts) {
        self.flush();
        // A fault's window may be far longer than the record.
        let pages = self.pages.values().flat_map(FxHashMap::keys);
        let (first, last) =
            (pages.clone().min().map_or(0, |first| *first), pages.max().map_or(-1, |last| *last));
        let recorded = |ticks: Range<i64>| {
            ticks.start.max(first * TICKS_A_PAGE)..ticks.end.min((last + 1) * TICKS_A_PAGE)
        };
        let mut ticks: Vec<i64> = faults.iter().flat_map(|&fault| recorded(inside(fault))).collect();
        ticks.sort_unstable();
        ticks.dedup();
        let mut during_faults = Counts::default();
        for (name, pages) in self.pages {
            let at = |tick: &i64| {
                Some(pages.get(&tick.div_euclid(TICKS_A_PAGE))?[tick.rem_euclid(TICKS_A_PAGE) as usize])
            };
            during_faults.add(name, ticks.iter().filter_map(at).map(u64::from).sum());
        }
        (self.total, during_faults)
    }

    fn flush(&mut self) {
        let recent = std::mem::take(&mut self.recent);
        for (name, number) in recent.iter() {
            let pages = self.pages.entry(name.to_owned()).or_default();
            let page = pages.entry(self.tick.div_euclid(TICKS_A_PAGE)).or_insert_with(|| Box::new([0; _]));
            let count = &mut page[self.tick.rem_euclid(TICKS_A_PAGE) as usize];
            *count = count.saturating_add(number.try_into().unwrap_or(u32::MAX));
        }
        self.total += &recent;
    }
}
