//! `faultline check`, `faultline export` and `faultline-verify`, as a team's scripts use them.

mod contract;
mod corpus;
mod damaged_numbers;
mod elle;
mod export;
mod models;
mod pages;
mod shapes;
mod versions;

use std::path::Path;
use std::process::Output;

use serde_json::Value;

fn faultline(command: &str, path: &Path, flags: &[&str]) -> Output {
    e2e::faultline().arg(command).arg(path).args(flags).output().unwrap()
}

/// The exit code, and the one object that `--json` prints. It is read as plain JSON, since our own types
/// would follow a change to the format and hide it.
fn check(path: &Path, flags: &[&str]) -> (i32, Value) {
    let output = faultline("check", path, &[flags, &["--json"]].concat());
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}
