//! How far behind the reads of a legal key were.
//!
//! A read's staleness runs from the first acknowledgement of a write that it missed to its own start, less both skews. A
//! run's counters are sums, so they hold a histogram, and no maximum.

use history::{Counts, Moment, thousands};

const STALE_READS: &str = "stale_reads";
const BOUNDS_MS: [i128; 14] = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10_000, 60_000];

/// Counts a read that `began` then, if its value had been `replaced` earlier.
pub(crate) fn count_read(replaced: Moment, began: Moment, counts: &mut Counts) {
    if replaced < began {
        counts.add(STALE_READS, 1);
    }
    for bound in BOUNDS_MS.into_iter().take_while(|bound| began.0 - replaced.0 > bound * 1_000_000) {
        counts.add(name(bound), 1);
    }
}

pub(crate) fn describe(allowed: &str, counts: &Counts) -> String {
    let mut over = BOUNDS_MS.into_iter().map(|bound| (bound, counts.get(&name(bound))));
    let seen = match (counts.get(STALE_READS), over.rfind(|(_, reads)| *reads > 0)) {
        (0, _) => "No read was seen to be".to_owned(),
        (stale, None) => format!("{} seen to be, by under 1 ms", were(stale)),
        (stale, Some((bound, worst))) => {
            let bound = if bound < 1000 { format!("{bound} ms") } else { format!("{} s", bound / 1000) };
            format!("{} seen to be, {} of them by over {bound}", were(stale), thousands(worst))
        }
    };
    format!("This model lets a read be stale by {allowed}. {seen}.")
}

fn were(reads: u64) -> String {
    format!("{} {}", history::count(reads, "read"), if reads == 1 { "was" } else { "were" })
}

fn name(bound_ms: i128) -> String {
    format!("reads_stale_by_over_{bound_ms}_ms")
}
