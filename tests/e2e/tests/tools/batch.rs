//! `--seeds` and `--each`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use e2e::{SMALL_PLAN, printed};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::user_dir::UserDir;

#[test]
fn the_worst_verdict_decides_wherever_it_comes() {
    // No measured bound is as small as a nanosecond, so the first run of each seed is invalid.
    let plan = SMALL_PLAN
        .replace("[vars]", "[vars]\nlimit = \"\"")
        .replace("skew_limit = \"5s\"", "skew_limit = \"{{ limit }}\"");
    let user_dir = UserDir::with("p.toml", &plan);
    let flags = "--seed 7 --seeds 2 --each limit=1ns --each limit=5s --duration 1s --out all";
    let batch = user_dir.json(&format!("faultline run p.toml {flags}"), 5);

    let brief = |run: &Value| json!([run["variant"], run["result"]["run"]["seed"], run["result"]["verdict"]]);
    assert_eq!(
        batch["runs"].as_array().unwrap().iter().map(brief).collect::<Value>(),
        json!([
            ["limit=1ns #1", 7, "invalid"],
            ["limit=5s #1", 7, "pass"],
            ["limit=1ns #2", 8, "invalid"],
            ["limit=5s #2", 8, "pass"]
        ])
    );
    let (junit, metrics) =
        (user_dir.read(&["junit", "all/junit.xml"]), user_dir.read(&["metrics", "all/metrics.prom"]));
    assert_eq!((&junit["p limit=1ns #2"][0][0], &junit["p limit=5s #2"]), (&json!("Error"), &json!([])));
    assert_eq!(metrics["faultline_verdict p limit=5s #2 pass"], 1);
    user_dir.write("batch.json", &batch.to_string());
    assert_eq!(user_dir.against_schema("batch", &["batch.json"]), [""; 0]);
    user_dir.run("faultline-verify all/04-limit-5s-seed-8", 0);
}

#[test]
fn an_interrupt_ends_the_batch_and_what_was_left_out_is_not_green() {
    let user_dir = UserDir::with("p.toml", SMALL_PLAN);
    let mut command = user_dir.shell("exec faultline run p.toml --seeds 3 --duration 60s --out all --json");
    let mut run = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    progress.find(|line| line.starts_with("running")).unwrap();
    kill(Pid::from_raw(run.id() as i32), Signal::SIGTERM).unwrap();

    let batch: Value = serde_json::from_str(&printed(run.wait_with_output().unwrap(), 5)).unwrap();
    assert_eq!(batch["left_out"], json!(["#2", "#3"]));
    assert_eq!(user_dir.read(&["junit", "all/junit.xml"])["p #3"][0][0], "Error");
}

/// Simulated, since a starved host extends the load, and four workers can't earn a pass of a longer one at this rate.
#[test]
fn the_summaries_say_at_what_rate_each_run_passed() {
    let mut plan: toml::Table = SMALL_PLAN.parse().unwrap();
    let load: toml::Table = "rate = 30000\nworkers = 4\nmin_rate = 0.0".parse().unwrap();
    plan["workload"].as_table_mut().unwrap().extend(load);
    let user_dir = UserDir::with("p.toml", &plan.to_string());
    user_dir.run("faultline run p.toml --engine simulated --seeds 2 --duration 3s --out all", 0);
    for name in ["summary.md", "junit.xml", "index.html"] {
        let text = std::fs::read_to_string(user_dir.path(&format!("all/{name}"))).unwrap();
        assert!(text.contains("30,000 op/s"), "{name}");
    }
}

#[test]
fn an_interrupt_between_two_runs_ends_the_batch() {
    let plan = SMALL_PLAN.replace("[vars]", "[vars]\nload = ''");
    let duration = plan.lines().find(|line| line.starts_with("duration")).unwrap();
    let user_dir = UserDir::with("p.toml", &plan.replace(duration, "duration = '{{ load }}'"));
    let mut command =
        user_dir.shell("exec faultline run p.toml --each load=1s --each load=30s --out all --json");
    let mut run = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    // The first run's report is written next.
    while !user_dir.path("all/01-load-1s-seed-1/junit.xml").exists() {
        assert!(run.try_wait().unwrap().is_none(), "the first run left no summary");
        std::thread::sleep(Duration::from_micros(200));
    }
    kill(Pid::from_raw(run.id() as i32), Signal::SIGTERM).unwrap();
    printed(run.wait_with_output().unwrap(), 5);
}

#[test]
fn a_plan_error_in_the_last_variant_is_found_before_the_first_runs() {
    let user_dir = UserDir::with("p.toml", &SMALL_PLAN.replace("[vars]", "[vars]\nsize = 1"));
    for flags in ["--each size=3 --each size=many", "--seeds 0", "--seeds 65535"] {
        user_dir.run(&format!("faultline run p.toml {flags} --out all"), 2);
        assert!(!user_dir.path("all").exists());
    }
}

#[test]
fn an_error_hides_no_earlier_verdict_and_every_index_lists_the_runs_that_it_prevented() {
    let plan = SMALL_PLAN
        .replace("[vars]", "[vars]\nprogram = ''")
        .replace("    \"faultline-refstore\",", "    \"{{ program }}\",");
    let user_dir = UserDir::with("p.toml", &plan);
    let run =
        "faultline run p.toml --each program=faultline-refstore --each program=no-such-build --duration 2s";
    let batch = user_dir.json(&format!("{run} --var bug=wrong-key:1/2 --out nights/failed"), 1);
    assert_eq!(
        (&batch["verdict"], &batch["left_out"]),
        (&json!("violation"), &json!(["program=no-such-build"]))
    );
    assert!(user_dir.text("nights/failed/index.html").contains("0 of 2 passed"));
    user_dir.run("faultline report nights", 0);
    assert!(user_dir.text("nights/index.html").contains("0 of 2 passed"));
}
