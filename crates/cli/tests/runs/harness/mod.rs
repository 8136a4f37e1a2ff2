//! Starts `faultline run`, finds its processes, and reads its result.

mod links;
mod outcome;
mod process;
mod run;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

pub use links::Links;
pub use outcome::{Outcome, frame_files};
pub use process::Process;
pub use run::{Run, Setup};

pub const FAULTLINE: &str = env!("CARGO_BIN_EXE_faultline");

/// Those of `plan.toml`.
pub const NODES: [&str; 3] = ["n1", "n2", "n3"];

/// Only so that a hang ends. Nothing should come near it, however busy the machine.
const PATIENCE: Duration = Duration::from_secs(240);

/// One of the programs that are built beside `faultline`.
pub fn program(name: &str) -> PathBuf {
    let path = Path::new(FAULTLINE).with_file_name(name);
    assert!(path.is_file(), "{name} is missing: run `cargo build --workspace` first");
    path
}

/// Looks until it finds.
pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}");
        sleep(Duration::from_millis(20));
    }
}

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}

/// What a command printed. It must succeed.
pub fn output(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}; run scripts/setup"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub fn is_root() -> bool {
    nix::unistd::geteuid().is_root()
}

pub fn require_root() {
    assert!(is_root(), "this test needs root; leave such tests out with `cargo test -- --skip as_root`");
}
