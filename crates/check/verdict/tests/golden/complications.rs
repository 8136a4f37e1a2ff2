//! Properties that hold for every case of every script, whatever else happens in its run.
//!
//! Each wrong pass of this sort took two features that had been tested only apart. Add to [`COMPLICATIONS`] whatever can
//! excuse, repeat or discard a part of a run.

use std::fs;

use verdict::{Reason, RunResult, Verdict};

use self::Property::*;
use crate::FOLDER;
use crate::run::Run;
use crate::segments::with_fresh_cluster;

struct Complication {
    name: &'static str,
    /// The lines that it adds to a case.
    lines: &'static str,
}

/// No case has an event before 0 s or after 900 s.
const COMPLICATIONS: [Complication; 6] = [
    Complication {
        name: "a later kill by the host",
        lines: "1000 exit n1 137 outside_signal = 'seen'
                facts harm = { since = '@1000', lost = [], what = 'a kill' }",
    },
    Complication {
        name: "a known crash",
        lines: "plan known_failures = [{ signature = 'crash/sigill', note = 'filed' }]
                1000 exit n1 SIGILL",
    },
    Complication {
        name: "a known violation",
        lines: "plan known_failures = [{ signature = 'register/future-read', note = 'filed' }, \
                                       { signature = 'eventual/future-read', note = 'filed' }]
                violation future-read",
    },
    Complication {
        name: "a supervisor's restart before the load",
        lines: "-50 exit n1 SIGTERM process = 'server'",
    },
    Complication { name: "a frozen role", lines: "1000..1005 incident stall" },
    Complication {
        name: "a lost machine of the tester",
        lines: "0.5 host-checked machine = 'tester', nodes = []",
    },
];

/// What no complication may change.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Property {
    ViolationsStand,
    SuspicionLasts,
    PassRemains,
}

/// The cases in which a complication rightly breaks one property.
const EXCEPTIONS: [(&str, &str, Property); 6] = [
    // The time of the first witness may be the known violation's.
    ("The message never came", "a known violation", ViolationsStand),
    ("A violation had been confirmed before the drain", "a known violation", ViolationsStand),
    // The case's own kill or wipe may have caused the crash, which is then a suspicion.
    ("A wiped node may stop until it has run for 10 s in a ready store", "a known crash", PassRemains),
    ("The host kills a follower's store, as the plan does", "a known crash", PassRemains),
    ("The store owes no service after a harm", "a known crash", PassRemains),
    // The outage that nobody saw end may have lasted until the harm.
    (
        "If nobody saw the outage end, the tester and the store get one limit each",
        "a later kill by the host",
        SuspicionLasts,
    ),
];

#[test]
fn nothing_that_was_seen_is_forgotten_and_no_pass_is_lost() {
    let files = |folder| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut wrong = Vec::new();
    for path in files(FOLDER.into()).flat_map(files) {
        let text = fs::read_to_string(&path).unwrap();
        let (shared, cases) = text.split_once("\ncase ").unwrap();
        for (title, body) in cases.split("\ncase ").map(|case| case.split_once('\n').unwrap()) {
            let lines = || shared.lines().chain(body.split_once("  =>").unwrap().0.lines());
            let plain = Run::of(lines());
            let before = whole_result(&plain);
            for Complication { name, lines: more } in COMPLICATIONS {
                let mut run = Run::of(lines().chain(more.lines()));
                run.facts.harm = plain.facts.harm.clone().or(run.facts.harm);
                run.facts.plan.known_failures.extend(plain.facts.plan.known_failures.clone());
                let after = whole_result(&run);
                for property in [ViolationsStand, SuspicionLasts, PassRemains] {
                    let holds = property.holds(&before, &after);
                    if holds == EXCEPTIONS.contains(&(title, name, property)) {
                        let reasons = after.run_verdict.reasons();
                        wrong.push(format!("{title}, with {name}: {property:?} is {holds}: {reasons:?}"));
                    }
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

fn whole_result(run: &Run) -> RunResult {
    if run.facts.harm.is_some() { with_fresh_cluster(run) } else { run.result() }
}

/// Whether the run has a reason that neither `--allow-known` nor a hunt's other runs can remove.
fn is_suspect(result: &RunResult) -> bool {
    let lasts = |reason: &Reason| !result.is_known(reason.verdict);
    result.lasting_reasons().iter().any(lasts) && !result.only_lacks_coverage
}

impl Property {
    fn holds(self, before: &RunResult, after: &RunResult) -> bool {
        let mut violations = before.run_verdict.violated_by_kind().keys();
        let is_pass = |result: &RunResult| result.verdict_of_new_failures() == Verdict::Pass;
        match self {
            ViolationsStand => violations.all(|kind| after.run_verdict.violated_by_kind().contains_key(kind)),
            SuspicionLasts => !is_suspect(before) || is_suspect(after) && !is_pass(after),
            PassRemains => !is_pass(before) || is_pass(after),
        }
    }
}
