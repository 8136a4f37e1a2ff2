//! Runs three nodes on real threads in one process, with simulated disks and links. `programs test` runs these.
//!
//! A killed node's threads are parked and never freed, so each scenario needs a process of its own.

mod clients;
mod cluster;
mod machine;
mod scenarios;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{process, thread};

/// The exit code that tells `programs` that a client saw the broker go wrong.
const VIOLATION: i32 = 3;

static PREEMPTS: AtomicBool = AtomicBool::new(false);

/// Called before every lock, to widen the gaps between locked sections.
pub fn maybe_preempt() {
    if PREEMPTS.load(Ordering::Relaxed) && fastrand::u32(..40) == 0 {
        thread::sleep(Duration::from_micros(100 << fastrand::u32(..8)));
    }
}

fn violation(what: &str) -> ! {
    eprintln!("VIOLATION {what}");
    process::exit(VIOLATION)
}

fn sleep_ms(milliseconds: u64) {
    thread::sleep(Duration::from_millis(milliseconds));
}
