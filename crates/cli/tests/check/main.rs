//! `faultline check`, `faultline export` and `faultline-verify`, as a team's scripts use them.

mod contract;
mod corpus;
mod export;
mod pages;

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

const FAULTLINE: &str = env!("CARGO_BIN_EXE_faultline");

fn faultline(command: &str, path: &Path, flags: &[&str]) -> Output {
    Command::new(FAULTLINE).arg(command).arg(path).args(flags).output().unwrap()
}

/// The exit code, and the one object that `--json` prints.
fn check(path: &Path, flags: &[&str]) -> (i32, Value) {
    let output = faultline("check", path, &[flags, &["--json"]].concat());
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
}

fn verify(dir: &Path) -> i32 {
    let program = Path::new(FAULTLINE).with_file_name("faultline-verify");
    let output = Command::new(program).arg(dir).output().expect("run `cargo build --workspace` first");
    output.status.code().unwrap()
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}
