//! A team that holds no machine can't make an agent hold much memory.

use std::fs;
use std::time::{Duration, SystemTime};

use agent::archive::Archived;
use coordination::backend::{QUIET_LIMIT, Span};
use coordination::{Access, Key, Machine, Revision, RunId};
use futures::future::{join_all, try_join_all};
use rpc::Link;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Fleet, write};

/// The agent's request of that name: a team, a run and a depth.
#[derive(Serialize, Deserialize)]
struct RestoreCopy(String, RunId, String);

rpc::requests! { RestoreCopy => String, within e2e::WAIT_LIMIT; }

async fn m1(access: &Access) -> Machine {
    access.store.value(&Machine::ALL.key("m1")).await.unwrap().unwrap()
}

fn peak_mib_of_m1(fleet: &Fleet) -> u64 {
    let status = fs::read_to_string(fleet.agent("m1").path("status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

/// Returns once m1 is ready for the file.
async fn begin_deposit(access: &Access) -> Link<(u8, u8, RunId, String, Option<String>), u8> {
    const REQUEST: u8 = 0;
    const DEPOSIT: u8 = 3;
    let mut link = access.dialer.link(&m1(access).await.agent).await.unwrap();
    link.send(&(REQUEST, DEPOSIT, RunId::random(), "file".into(), None)).await.unwrap();
    link.recv().await.unwrap();
    link
}

/// Has m1 restore a run of team blue whose only copy, on m2, is a manifest of that size. An entry with a single keeper would
/// mean a bucket.
async fn restore_on_m1(fleet: &Fleet, manifest_mib: usize, times_listed: usize) {
    let run = RunId::random();
    let manifest = fleet.data("m2").join(format!("archive/blue/{run}/attempt-1/.manifest.json"));
    write(&manifest, &("{}".to_owned() + &" ".repeat(manifest_mib << 20)));
    assert_eq!(restore(fleet, run, "m2", times_listed).await, "Whole");
}

/// Returns the condition of m1's copy.
async fn restore(fleet: &Fleet, run: RunId, keeper: &str, times_listed: usize) -> String {
    let blue = fleet.access("team-blue");
    let archived = Archived {
        keepers: vec![keeper.parse().unwrap(); times_listed],
        bytes: 0,
        at: SystemTime::now(),
        attempt: "attempt-1".parse().unwrap(),
        manifest: None,
        coverage: Default::default(),
        result_machine: None,
        superseded: Vec::new(),
        checked: None,
    };
    blue.team().unwrap().put(&Archived::ALL.key(&run), &archived).await.unwrap();
    let client = blue.dialer.client(m1(&blue).await.agent);
    client.call(&RestoreCopy("blue".into(), run, "Names".into())).await.unwrap()
}

#[tokio::test]
async fn a_teams_deposits_wait_once_their_buffers_have_reached_its_quota() {
    let fleet = Fleet::up(1, 1);
    let (red, blue) = (fleet.access("team-red"), fleet.access("team-blue"));
    let held = join_all((0..51).map(|_| begin_deposit(&blue))).await;
    assert!(timeout(Duration::from_secs(1), begin_deposit(&blue)).await.is_err());
    begin_deposit(&red).await;
    drop(held);
    begin_deposit(&blue).await;
}

#[tokio::test]
async fn a_watch_does_not_hold_the_values_that_changed() {
    let fleet = Fleet::up(1, 1);
    let blue = fleet.access("team-blue").team().unwrap();
    let (name, value) = (&*"k".repeat(100).leak(), "x".repeat(1_000_000));
    // Each span has a stream of its own, and all cover the key.
    let spans =
        Vec::from_iter((0..100).map(|end| Span::Prefix(format!("/faultline/teams/blue/{}", &name[..end]))));
    let backend = blue.backend();
    // From this revision no wait ends before the change, so every stream is open for it.
    let start: Revision = serde_json::from_value((i64::MAX - 1).into()).unwrap();
    let before = peak_mib_of_m1(&fleet);
    let change = async {
        sleep(QUIET_LIMIT / 3).await;
        blue.put(&Key::new(name), &value).await.unwrap();
    };
    let (waits, ()) =
        tokio::join!(try_join_all(spans.iter().map(|span| backend.await_change(span, start))), change);
    waits.unwrap();
    let grown = peak_mib_of_m1(&fleet).saturating_sub(before);
    assert!(grown < 40, "{grown} MiB");
}

#[tokio::test]
async fn a_keeper_that_is_listed_many_times_is_read_once() {
    let fleet = Fleet::up_with(2, 1, &[("FAULTLINE_KEEP", "1h")]);
    let before = peak_mib_of_m1(&fleet);
    restore_on_m1(&fleet, 4, 60).await;
    let grown = peak_mib_of_m1(&fleet).saturating_sub(before);
    assert!(grown < 120, "{grown} MiB");
}

#[tokio::test]
async fn the_manifests_of_a_teams_restores_share_a_quota() {
    let fleet = Fleet::up_with(2, 1, &[("FAULTLINE_KEEP", "1h")]);
    let before = peak_mib_of_m1(&fleet);
    join_all((0..12).map(|_| restore_on_m1(&fleet, 64, 2))).await;
    let grown = peak_mib_of_m1(&fleet).saturating_sub(before);
    assert!(grown < 512, "{grown} MiB");
}

#[tokio::test]
async fn a_million_short_names_are_restored_within_the_quota() {
    let fleet = Fleet::up_with(1, 1, &[("FAULTLINE_KEEP", "1h")]);
    let (before, hash) = (peak_mib_of_m1(&fleet), ["0"; 32].join(","));
    // An entry has 75 bytes, so the manifests have 67 and 79 MiB.
    for files in [940_000, 1_110_000] {
        let entries: Vec<_> = (0..files).map(|name| format!(r#""{name:06x}":[{hash}]"#)).collect();
        let (run, manifest) = (RunId::random(), format!("{{{}}}", entries.join(",")));
        for name in [".manifest.json", ".damaged.json"] {
            write(&fleet.data("m1").join(format!("archive/blue/{run}/attempt-1/{name}")), &manifest);
        }
        assert_eq!(restore(&fleet, run, "m1", 2).await, "Partial");
    }
    let grown = peak_mib_of_m1(&fleet).saturating_sub(before);
    assert!(grown < 512, "{grown} MiB");
}

/// The parser's error would quote the string, with six bytes for each of these characters.
#[tokio::test]
async fn a_manifest_that_is_one_long_string_is_restored_within_the_quota() {
    let fleet = Fleet::up_with(1, 1, &[("FAULTLINE_KEEP", "1h")]);
    let (before, run) = (peak_mib_of_m1(&fleet), RunId::random());
    let manifest = fleet.data("m1").join(format!("archive/blue/{run}/attempt-1/.manifest.json"));
    write(&manifest, &format!("\"{}\"", "\u{7f}".repeat(79 << 20)));
    assert_eq!(restore(&fleet, run, "m1", 2).await, "Damaged");
    let grown = peak_mib_of_m1(&fleet).saturating_sub(before);
    assert!(grown < 512, "{grown} MiB");
}
