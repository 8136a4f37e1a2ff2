//! Restores the violations that were confirmed during a run, and that its last analysis lacks.
//!
//! A witness stays valid when the tester later loses the checker that found it, or the part of the record that holds it.

use history::count;

use crate::{ClockReport, Facts, Tally};

pub(crate) struct Restored {
    /// A reason against a pass for each key that has a witness, and passed all the same.
    pub contradictions: Vec<String>,
    pub note: Option<String>,
}

impl Restored {
    /// `is_whole` says that `tally` counts every key of the run.
    pub fn add_to(tally: &mut Tally, facts: &Facts, clock: &ClockReport, is_whole: bool) -> Restored {
        let (before, mut contradictions) = (tally.keys().violated, Vec::new());
        // These were confirmed under the measured skew bounds, which can't be trusted once a clock has broken its limit.
        let clocks_held = clock.hosts.iter().all(|host| host.contradictions == 0);
        for violation in facts.confirmed.iter().filter(|found| clocks_held || !found.kind.depends_on_time()) {
            if !tally.restore(violation, is_whole) {
                contradictions.push(format!(
                    "a bug in Faultline: {} has both a witness and a legal order",
                    violation.key
                ));
            }
        }
        let restored = tally.keys().violated - before;
        let note = (restored > 0).then(|| {
            format!(
                "The verifier confirmed the violation of {} during the run, and that could not be repeated from the \
                 record afterwards. The checkers may have found more than they kept.",
                count(restored, "key")
            )
        });
        Restored { contradictions, note }
    }
}
