//! Values and directories that are too large for one request to etcd.

use std::process::Stdio;

use agent::archive::{self, Archived};
use coordination::RunId;
use e2e::output;
use serde_json::Value;

use crate::runs::{MACHINES, PLAN, result};
use crate::{Fleet, write};

/// A long note stands for the scripts of a night's `schedule.toml`, or the hashes of 10,000 shipped files.
#[tokio::test]
async fn as_root_a_plan_of_two_megabytes_runs() {
    let fleet = Fleet::up(MACHINES, 1);
    let text = std::fs::read_to_string(PLAN).unwrap();
    let known = format!(
        "[[known_failures]]\nsignature = \"register/stale-read\"\nnote = \"{}\"\n",
        "é".repeat(1 << 20)
    );
    let plan = fleet.folder.path("large.toml");
    write(&plan, &format!("{text}{known}"));
    let arguments =
        ["run", plan.to_str().unwrap(), "--seed=1", "--rate=200", "--var=faults=", "--duration=2s"];
    let result = result(fleet.command("team-red", &arguments).stdout(Stdio::piped()).spawn().unwrap());
    assert!(result["operations"].as_u64() > Some(0), "{}", result["error"]);
}

#[tokio::test]
async fn archived_runs_are_listed_although_their_entries_exceed_one_reply() {
    let fleet = Fleet::up(2, 1);
    let (red, here) = (fleet.access("team-red"), tempfile::tempdir().unwrap());
    let mut entry = archive::save(&red, &RunId::random(), here.path(), &[]).await.unwrap();
    // 100 entries of 200 kB stand for 75,000 ordinary ones.
    entry.manifest = Some("0".repeat(200_000));
    for _ in 0..100 {
        red.team().unwrap().put(&Archived::ALL.key(RunId::random()), &entry).await.unwrap();
    }
    let listed: Value =
        serde_json::from_str(&output(&mut fleet.command("team-red", &["fleet", "runs"]))).unwrap();
    assert_eq!(listed["runs"].as_array().unwrap().len(), 101);
}
