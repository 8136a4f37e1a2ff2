//! `faultline shrink`. The search itself is tested in simulation, in its own crate.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use e2e::{SMALL_PLAN, printed};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::user_dir::UserDir;

/// Only the kill loses anything.
pub const SCRIPT: &str = r#"
[[faults.scripts]]
name = "three"
roles = { victim = "any" }
steps = [
    { at = "0s", until = "200ms", fault.pause = "victim" },
    { at = "300ms", until = "500ms", fault.clock-jump = { nodes = "victim", by = "+1s" } },
    { at = "600ms", until = "800ms", fault.kill = "all" },
]
"#;

fn failed_run() -> UserDir {
    let user_dir = UserDir::with("p.toml", &(SMALL_PLAN.replace("keys = 20", "keys = 200") + SCRIPT));
    user_dir.run("faultline run p.toml --var bug=replay-skips-log --duration 3s --out run", 1);
    user_dir
}

#[test]
fn an_interrupt_leaves_the_smallest_plan_so_far_which_fails_from_anywhere() {
    let user_dir = failed_run();
    let mut command = user_dir.shell("exec faultline shrink run --out small/plan.toml --jobs 2 --json");
    let mut shrink = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(shrink.stderr.take().unwrap()).lines().map(Result::unwrap);
    progress.find(|line| line.starts_with("reproduced with 1 step")).expect("it never came down to one step");
    kill(Pid::from_raw(shrink.id() as i32), Signal::SIGTERM).unwrap();

    let printed = printed(shrink.wait_with_output().unwrap(), 0);
    let shrunk: Value = serde_json::from_str(&printed).unwrap();
    assert_eq!((&shrunk["steps"], &shrunk["original_steps"]), (&json!(1), &json!(3)));
    assert_eq!(shrunk["kinds"], json!(["kill"]));
    assert!((1..=shrunk["tries"].as_u64().unwrap()).contains(&shrunk["reproduced"].as_u64().unwrap()));
    let plan = user_dir.text("small/plan.toml");
    assert!(
        plan.contains("kill = \"all\"") && !plan.contains("victim") && !plan.contains("ship = [\"/"),
        "{plan}"
    );
    user_dir.write("shrunk.json", &printed);
    assert_eq!(user_dir.against_schema("shrink", &["shrunk.json"]), [""; 0]);
    for other in shrunk["other_failures"].as_array().unwrap() {
        user_dir.run(&format!("rm -rf {}", other["run"]), 0);
    }
    assert_eq!(user_dir.run("ls -A small", 0), "plan.run\nplan.toml\n");
    user_dir.run("mv small/plan.toml moved.toml; rm -r run small; faultline run moved.toml --fail-fast", 1);
}

#[test]
fn a_second_shrink_keeps_its_failed_run_beside_the_first_ones() {
    let user_dir = failed_run();
    user_dir.run("mkdir run/shrunk.run; touch run/shrunk.run/earlier", 0);
    let mut command = user_dir.shell("exec faultline shrink run --jobs 1 --json");
    let mut shrink = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(shrink.stderr.take().unwrap()).lines().map(Result::unwrap);
    progress.find(|line| line.starts_with("reproduced with")).expect("it never reproduced the failure");
    kill(Pid::from_raw(shrink.id() as i32), Signal::SIGTERM).unwrap();

    let shrunk: Value = serde_json::from_str(&printed(shrink.wait_with_output().unwrap(), 0)).unwrap();
    user_dir.run(&format!("test -f {}/result.json -a -f run/shrunk.run/earlier", shrunk["run"]), 0);
}

#[test]
fn a_failure_that_does_not_return_is_said_to_be_so_and_gives_no_plan() {
    let user_dir = failed_run();
    user_dir.edit("run/plan.toml", "\"replay-skips-log\"", "\"none\"");
    let shrunk = user_dir.json("faultline shrink run --for 3s --jobs 1", 3);
    assert_eq!((&shrunk["plan"], &shrunk["reproduced"]), (&json!(null), &json!(0)));
    assert!(!user_dir.path("run/shrunk.toml").exists());
    user_dir.run("faultline shrink run --signature no-recovery", 2);
    user_dir.run("faultline shrink nowhere", 2);
    user_dir.run("faultline shrink run --for 3s --jobs 1 --out p.toml", 2);
}

#[test]
fn a_run_that_shows_another_failure_is_kept() {
    let user_dir = failed_run();
    let mut result: Value = serde_json::from_str(&user_dir.text("run/result.json")).unwrap();
    for failure in result["failures"].as_array_mut().unwrap() {
        failure["signature"] = json!("no-recovery");
    }
    user_dir.write("run/result.json", &result.to_string());

    let mut command = user_dir.shell("exec faultline shrink run --for 2m --jobs 1 --json");
    let mut shrink = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(shrink.stderr.take().unwrap()).lines().map(Result::unwrap);
    progress.find(|line| line.starts_with("another failure")).expect("no other failure was reported");
    kill(Pid::from_raw(shrink.id() as i32), Signal::SIGTERM).unwrap();

    let shrunk: Value = serde_json::from_str(&printed(shrink.wait_with_output().unwrap(), 3)).unwrap();
    let other = &shrunk["other_failures"][0];
    let kept = user_dir.text(&format!("{}/result.json", other["run"].as_str().unwrap()));
    let kept: Value = serde_json::from_str(&kept).unwrap();
    assert_eq!(
        (&kept["verdict"], &kept["failures"][0]["signature"]),
        (&json!("violation"), &other["signature"])
    );
}

#[test]
fn the_step_that_touched_the_lost_keys_leads_the_page_and_is_tried_first() {
    let user_dir = failed_run();
    let page = user_dir.text("run/report.html");
    assert!(
        page.contains(r#"<ol class="suspects"><li><b>kill of n1 n2 n3</b>"#),
        "the kill is no case's first suspect"
    );
    assert!(page.contains("names no cause") && page.contains("in-witness"));

    let mut command = user_dir.shell("exec faultline shrink run --jobs 1");
    let mut shrink = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(shrink.stderr.take().unwrap()).lines().map(Result::unwrap);
    let first =
        progress.find(|line| line.starts_with("reproduced with")).expect("it never reproduced the failure");
    kill(Pid::from_raw(shrink.id() as i32), Signal::SIGTERM).unwrap();
    printed(shrink.wait_with_output().unwrap(), 0);
    assert!(first.starts_with("reproduced with 1 step"), "{first}");
}
