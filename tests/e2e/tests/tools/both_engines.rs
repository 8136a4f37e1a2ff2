//! A hunt with no `--engine`, which makes simulated runs beside its real ones.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::process::{Child, Stdio};

use e2e::{Process, printed, wait_until};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::hunt::{CORRUPTS, SIGNATURE, user_dir};
use crate::user_dir::UserDir;

/// Each node first runs `script`, in which `simulated` succeeds only in a simulation.
fn starting_with(script: &str) -> UserDir {
    let (user_dir, simulated) = (user_dir(), "simulated() { [ ! -e /proc/self/attr ]; }");
    user_dir.edit(
        "p.toml",
        "command = [",
        &format!(r#"command = ['sh', '-c', '{simulated}; {script}; exec "$0" "$@"',"#),
    );
    user_dir
}

/// Interrupts the hunt once its progress has had each of the `texts` in turn. It must then exit with `code`.
fn hunt_until(user_dir: &UserDir, flags: &str, texts: &[&str], code: i32) -> Value {
    let mut command = user_dir.shell(&format!("exec faultline hunt p.toml --for 24h --json {flags}"));
    let mut hunt = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(hunt.stderr.take().unwrap()).lines().map(Result::unwrap);
    for text in texts {
        progress.find(|line| line.contains(text)).unwrap();
    }
    process_of(&hunt).signal(Signal::SIGINT);
    progress.for_each(drop);
    serde_json::from_str(&printed(hunt.wait_with_output().unwrap(), code)).unwrap()
}

fn process_of(child: &Child) -> Process {
    Process::find(child.id().cast_signed()).unwrap()
}

#[test]
fn a_violation_that_only_a_simulation_shows_stands_is_tried_for_real_and_is_known_to_a_later_gate() {
    let user_dir = starting_with(r#"if simulated; then exec "$0" "$@" --bug=wrong-key:1/20; fi"#);
    user_dir.edit("p.toml", r#""--bug={{ bug }}","#, "");
    let base = hunt_until(&user_dir, "--jobs 3 --out base", &["on the real engine"], 1);
    let finding = &base["findings"][0];
    assert_eq!(
        (&finding["signature"], &finding["engine"]),
        (&json!(SIGNATURE), &json!("simulated")),
        "{base:#}"
    );
    let tried = &finding["simulation"];
    assert!(tried["recurred"] == false && tried["real_replays"].as_u64() >= Some(1), "{base:#}");
    assert!(user_dir.text("base/summary.md").contains("did not recur in"));
    assert_eq!(user_dir.against_schema("hunt", &["base/hunt.json"]), [""; 0]);
    assert_eq!(user_dir.json(&format!("faultline replay {}", finding["run"]), 1)["identical"], true);

    let gate = hunt_until(&user_dir, "--jobs 3 --against base --out gate", &["found "], 1);
    assert_eq!(gate["findings"][0]["simulation"]["not_replayed"], "it is known", "{gate:#}");
}

#[test]
fn a_store_that_cannot_be_simulated_has_only_real_runs_and_the_result_says_why() {
    for (script, why) in
        [("! simulated || ipcmk -Q", "msgget"), ("! simulated || exit 3", "could not be made")]
    {
        let user_dir = starting_with(script);
        let hunt = hunt_until(&user_dir, "--jobs 2 --out h", &["making only real runs", " pass"], 5);
        assert_eq!(hunt["problems"], json!(["the hunt was interrupted"]));
        assert_eq!(hunt["verdicts"], json!({"pass": hunt["runs"]}));
        let simulation = &hunt["simulation"];
        assert!(simulation["problem"].as_str().unwrap().contains(why) && simulation["runs"] == 0, "{hunt:#}");
        assert!(user_dir.path(simulation["run"].as_str().unwrap()).join("logs/n1.log").exists());
    }
}

#[test]
fn a_hunt_is_only_real_if_its_plan_says_so_or_its_baseline_was() {
    let (user_dir, hunt) = (user_dir(), "faultline hunt p.toml --for 1s --jobs 2");
    let plan = user_dir.text("p.toml");
    user_dir.write("p.toml", &format!("engine = 'real'\n{plan}"));
    let base = user_dir.json(&format!("{hunt} --out base"), 0);
    assert_eq!((&base["simulation"], &base["runs"]), (&Value::Null, &json!(2)));

    user_dir.write("p.toml", &plan);
    let gate = user_dir.json(&format!("{hunt} --against base --out gate"), 0);
    assert!(gate["simulation"]["problem"].as_str().unwrap().contains("hunt in that build again"), "{gate:#}");
    assert_eq!((&gate["simulation"]["runs"], &gate["runs"]), (&json!(0), &json!(2)));
}

#[test]
fn the_simulated_runs_that_a_hunt_keeps_share_one_copy_of_the_store() {
    let user_dir = user_dir();
    user_dir
        .run(&format!("faultline hunt p.toml --engine simulated {CORRUPTS} --for 0s --jobs 2 --out h"), 1);
    let copy =
        |run| fs::metadata(user_dir.path(&format!("h/{run}/simulation/files/faultline-refstore"))).unwrap();
    assert_eq!(copy("0001-seed-1").ino(), copy("0002-seed-2").ino());
    assert_eq!(user_dir.json("faultline replay h/0002-seed-2", 1)["identical"], true);
}

/// The store needs a minute to restart, and a cancelled run waits 5 s for it.
#[test]
fn a_simulation_that_is_cancelled_during_a_slow_recovery_does_not_count() {
    let user_dir = starting_with("[ ! -e /data/ran ] || sleep 60; touch /data/ran");
    user_dir.edit("p.toml", "command = [", "ready.heal = '100s'\ncommand = [");
    user_dir.edit(
        "p.toml",
        "quiet = \"500ms\"",
        "quiet = '0s'\nkinds = ['kill']\ntune.kill.targets = ['all']",
    );
    let hunt = hunt_until(
        &user_dir,
        "--engine simulated --duration 10h --rate 40 --jobs 2 --out h",
        &["hunting ·"],
        5,
    );
    assert_eq!(
        (&hunt["runs"], &hunt["problems"]),
        (&json!(0), &json!(["the hunt was interrupted"])),
        "{hunt:#}"
    );
}

/// A stopped supervisor stands for a simulation whose last virtual seconds take minutes.
#[test]
fn an_interrupted_hunt_does_not_wait_for_a_simulation_that_has_found_nothing() {
    let user_dir = user_dir();
    let script =
        "exec faultline hunt p.toml --engine simulated --for 24h --duration 10h --jobs 1 --out h --json";
    let hunt = user_dir.shell(script).stdout(Stdio::piped()).spawn().unwrap();
    let log = user_dir.path("h/0001-seed-1/logs/n1.log");
    wait_until("the simulation to begin", || log.exists());
    let supervisor = process_of(&hunt).children().remove(0);
    supervisor.signal(Signal::SIGSTOP);
    process_of(&hunt).signal(Signal::SIGINT);

    let result: Value = serde_json::from_str(&printed(hunt.wait_with_output().unwrap(), 5)).unwrap();
    assert!(
        result["problems"] == json!(["the hunt was interrupted"]) && !supervisor.is_alive(),
        "{result:#}"
    );
}
