//! A script can leave the store idle for minutes while a fault stays in force. These runs are simulated.

use std::fs;

use e2e::{Outcome, Setup};
use verdict::Verdict;

use crate::simulated::assert_replays;

const AWAY_FOR_MINUTES: &str = r#"
    workload = { rate = 100, duration = "6s" }
    [[faults.scripts]]
    name = "away"
    start = "1s"
    events.quiet = { on = "idle", from = "gone.start + 300ms", within = "2m" }
    steps = [{ name = "gone", at = "0s", until = "quiet + 200ms", fault.kill = "n3" }]
    [[faults.scripts]]
    name = "later"
    start = "4s"
    steps = [{ at = "0s", until = "300ms", fault.pause = "n1" }]
"#;

fn simulated(setup: Setup) -> Outcome {
    setup.flags(&["--engine", "simulated"]).finish()
}

#[track_caller]
fn assert_idle_under_its_fault(outcome: &Outcome) {
    outcome.assert_pass();
    let (load, faults) = (&outcome.result.load, &outcome.result.faults);
    assert!((126.0..135.0).contains(&load.seconds) && load.longest_stall_s >= 118.0, "{load:?}");
    assert!(load.median_ops_per_s >= 50 && load.ok < 3000, "{load:?}");
    let [kill, pause] = [0, 1].map(|index| faults[index].window.unwrap());
    assert!(kill.until.since(kill.from).as_secs() >= 120, "{faults:?}");
    assert!((2..4).contains(&pause.from.since(kill.until).as_secs()), "{faults:?}");
}

#[test]
fn the_stretch_adds_to_the_load_and_is_in_the_saved_schedule() {
    let outcome = simulated(Setup::new(AWAY_FOR_MINUTES));
    assert_idle_under_its_fault(&outcome);
    assert!(outcome.verify());
    assert_replays(&outcome);
    let schedule = fs::read_to_string(outcome.folder().join("schedule.toml")).unwrap();
    assert_idle_under_its_fault(&simulated(Setup::exactly(&schedule)));
}

/// Each node deletes a log that has not been written for two minutes as it starts, as a careless retention would.
#[test]
fn the_search_finds_what_a_timer_of_minutes_breaks() {
    let plan = |idle: &str| {
        format!(
            r#"store.command = ["bash", "-c", """
                if [ -z "$(find /data/db -type f -mmin -2)" ]; then rm -rf /data/db; fi
                exec faultline-refstore --node={{{{ node.number }}}} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data/db"""]
            workload = {{ rate = 100, duration = "20s" }}
            faults = {{ kinds = ["kill"], idle = "{idle}" }}"#
        )
    };
    let run = |idle, seed: u32| {
        simulated(Setup::new(&plan(idle)).flags(&["--fail-fast", "--seed", &seed.to_string()]))
    };
    run("0s", 1).assert_pass();
    assert!((1..=20).any(|seed| run("150s", seed).verdict() == Verdict::Violation));
}
