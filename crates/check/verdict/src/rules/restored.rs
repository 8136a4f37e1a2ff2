//! Restores the violations that were confirmed during a run, and that its last analysis lacks.
//!
//! A witness stays valid when the tester later loses the checker that found it, or the part of the record that holds it.

use std::collections::BTreeSet;

use history::count;

use crate::{ClockReport, Facts, Tally};

pub(crate) struct Restored {
    /// A reason against a pass for each key that has a witness, and passed all the same, and one for the violations that
    /// the clocks put in doubt.
    pub doubts: Vec<String>,
    pub note: Option<String>,
}

impl Restored {
    /// `is_whole` says that `tally` counts every key of the run.
    pub fn add_to(tally: &mut Tally, facts: &Facts, clock: &ClockReport, is_whole: bool) -> Restored {
        let before = tally.keys().violated;
        let trusts_clocks =
            !facts.clocks_are_suspect && clock.hosts.iter().all(|host| host.contradictions == 0);
        let doubts = if trusts_clocks {
            let contradicted = facts.confirmed.iter().filter(|violation| !tally.restore(violation, is_whole));
            // A message that an early drain did not find may still have been delivered afterwards.
            let was_drained = |name: &str| facts.drained_at.keys().any(|&key| record::key_name(key) == name);
            contradicted
                .filter(|found| !was_drained(&found.key))
                .map(|found| {
                    format!("a bug in Faultline: {} has both a witness and a legal order", found.key)
                })
                .collect()
        } else {
            Vec::from_iter(left_out(tally, facts))
        };
        let restored = tally.keys().violated - before;
        let note = (restored > 0).then(|| {
            format!(
                "The verifier confirmed the violation of {} during the run, and that could not be repeated from the \
                 record afterwards. The checkers may have found more than they kept.",
                count(restored, "key")
            )
        });
        Restored { doubts, note }
    }
}

/// Each violation was confirmed under the measured skew bounds, in the part of its history that those put first. Once a
/// clock has broken its limit, even a value that nobody wrote may be that of a write which seemed to come later.
fn left_out(tally: &Tally, facts: &Facts) -> Option<String> {
    let listed: BTreeSet<_> = tally.violations().iter().map(|violation| &violation.key).collect();
    let keys = facts.confirmed.iter().filter(|violation| !listed.contains(&violation.key)).count();
    (keys > 0).then(|| {
        format!(
            "the history of {} seemed illegal during the run, but a clock of the tester's broke the drift limit, and \
             the record does not show that without trusting the clocks",
            count(keys as u64, "key")
        )
    })
}
