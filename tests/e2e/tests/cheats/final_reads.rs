//! Stores whose bug shows only to a final read at the right node, or at the right time.

use e2e::{Outcome, Setup};
use verdict::Verdict::Violation;

use crate::models::{KILLS, plan};

fn run(modes: &str, model: &str, workload: &str, faults: &str) -> Outcome {
    Setup::exactly(&plan("", modes, model, workload, faults)).flags(&["--seed=1"]).finish()
}

#[test]
fn as_root_a_queue_that_the_load_has_emptied_is_read_again() {
    run("refills-an-abandoned-queue", "fifo-queue", "model = 'fifo-queue'\nkeys = 4", KILLS)
        .assert_verdict(Violation);
}
