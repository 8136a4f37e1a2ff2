//! A real store, from its plan to its verdict. `make stores` runs the rest, on more seeds.

use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

fn run(plan: &str) -> Value {
    let (examples, folder) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples"), TempDir::new().unwrap());
    let mut command = Command::new(env!("CARGO_BIN_EXE_faultline"));
    command.arg("run").arg(examples.join(plan)).args(["--json", "--seed", "1", "--out"]);
    let output = command.arg(folder.path().join("run")).output().unwrap();
    let result: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("no result: {}", String::from_utf8_lossy(&output.stderr)));
    assert!(
        result["faults"].as_array().unwrap().iter().all(|fault| fault["confirmed"] == true),
        "{result:#}"
    );
    assert_eq!(result["record"]["issued"], result["record"]["recorded"]);
    result
}

#[test]
fn as_root_etcd_passes_under_all_five_faults() {
    let result = run("etcd.toml");
    assert_eq!(result["verdict"], "pass", "{result:#}");
    assert!(result["load"]["unknown"].as_u64() > Some(0), "some operations should have timed out");
}

#[test]
fn serializable_reads_of_etcd_are_stale() {
    let result = run("etcd-serializable.toml");
    assert_eq!(result["verdict"], "violation", "{result:#}");
    assert!(
        result["violations"].as_array().unwrap().iter().any(|violation| violation["kind"] == "stale-read")
    );
}

#[test]
fn etcd_passes_through_the_adapter_in_python() {
    let result = run("etcd-program.toml");
    assert_eq!(result["verdict"], "pass", "{result:#}");
}
