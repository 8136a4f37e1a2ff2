//! Runs of two segments, each from a script.

use verdict::segments::{EarlierSegment, join};
use verdict::{RunResult, Verdict};

use crate::run::Run;

/// The result of a run whose harmed `first` segment is followed by a flawless one.
pub fn with_fresh_cluster(first: &Run) -> RunResult {
    let (earlier, plan) = (first.result(), &first.facts.plan);
    let mut last = Run::of(["2000..2030 load"].into_iter());
    last.facts.plan.known_failures.clone_from(&plan.known_failures);
    last.facts.plan.store.objectives = plan.store.objectives;
    last.log_probes();
    last.facts.earlier.push(EarlierSegment {
        report: earlier.segments[0].clone(),
        planned: last.facts.plan.workload.duration,
        max_extension: plan.tester.max_extension + std::time::Duration::from_secs(3000),
        reasons: earlier.lasting_reasons(),
        digest: String::new(),
    });
    join(last.result(), &last.facts, vec![Some(earlier)])
}

#[test]
fn the_headline_and_the_notes_of_a_pass_cover_every_segment() {
    let script = "0..70 load; 0..70 unsent read on n3; 10..12 skewed; 10..12 incident wide-skew; \
                  facts harm = { since = '@60', lost = [], what = 'a kill' }";
    let run = with_fresh_cluster(&Run::of(script.split("; "))).run_verdict;
    assert_eq!((run.verdict(), run.headline()), (Verdict::Pass, "pass, at 250 of the plan's 300 op/s"));
    assert!(run.notes().iter().any(|note| note.contains("stale by less than 400.0ms")), "{:#?}", run.notes());
}
