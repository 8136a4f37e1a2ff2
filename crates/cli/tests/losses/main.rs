//! What becomes of a run on a fleet when its machines are lost.
//!
//! Each machine is a network namespace, etcd is real, and the product has no hooks for any of this.

mod ending;
mod load;
mod machine;
mod rack;
mod ruin;
mod run;

use std::process::Command;
use std::time::{Duration, Instant};

const FAULTLINE: &str = env!("CARGO_BIN_EXE_faultline");
/// Only so that a hang ends. Nothing should come near it, however busy the machine.
const PATIENCE: Duration = Duration::from_secs(240);

async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await {
        assert!(Instant::now() < deadline, "never came about: {what}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

fn shell(script: &str) {
    let output = Command::new("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
}
