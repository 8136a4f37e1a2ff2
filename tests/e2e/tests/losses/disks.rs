//! The disks under the store's nodes fill up or fail, while the tester's own stay sound.

use e2e::{HostDisk, eventually};
use verdict::{Reason, RunResult, Verdict};

use crate::rack::{AGENTS, Rack};
use crate::run::{Run, Subject};

#[tokio::test]
async fn as_root_a_store_whose_machines_disks_fill_up_is_not_blamed() {
    let (mut run, disk) = start(256, &[]).await;
    disk.fill();
    eventually("the store fails", async || run.status().await.cannot_pass.is_some()).await;
    disk.free();
    run.cancel().await;
    let result = run.result().await;
    assert_blames_a_machine(&mut run, &result, "had a full disk");
}

#[tokio::test]
async fn as_root_the_load_ends_before_the_disks_of_the_stores_machines_fill_up() {
    let (mut run, disk) = start(256, &[]).await;
    disk.fill_but(80);
    let mut folders = (1..=AGENTS).map(|number| run.rack.path(&format!("m{number}/disks/red/{}", run.id)));
    let growing = folders.find(|folder| folder.join("n1").exists()).unwrap().join("growing");
    // As a store that writes 2 MiB a second. A disk counts as full with 16 MiB free.
    let mut growing = std::fs::File::create(growing).unwrap();
    while run.phase().await == results::Phase::Loading {
        std::io::Write::write_all(&mut growing, &[1; 1 << 20]).unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    }
    let result = run.result().await;
    let reasons = result.run_verdict.reasons();
    assert!(
        reasons[0].why.contains("filled up") && !format!("{reasons:?}").contains("full disk"),
        "{reasons:#?}"
    );
    assert_eq!(result.run_verdict.verdict(), Verdict::Invalid);
    e2e::assert_whole(&result);
}

/// No call of the store's fails. Its synced writes are gone when it next reads its disk, or its node is lost first.
#[tokio::test]
async fn as_root_a_store_whose_machines_drop_its_synced_writes_is_not_blamed() {
    let (mut run, disk) = start(4096, &["--var=faults=power-loss", "--var=zipf=2"]).await;
    let fails = async || {
        disk.drop_cached_writes();
        run.status().await.cannot_pass.is_some()
    };
    eventually("the store fails", fails).await;
    run.cancel().await;
    let result = run.result().await;
    assert_blames_a_machine(&mut run, &result, "had disk errors");
}

/// The load lasts until it is cancelled. Every machine keeps its nodes' disks on the one that is returned.
async fn start(mebibytes: u32, variables: &[&str]) -> (Run, HostDisk) {
    let disk = HostDisk::new(mebibytes);
    let rack = Rack::up(1).await;
    (1..=AGENTS).for_each(|number| disk.mount_on(&rack.path(&format!("m{number}/disks"))));
    (Run::of_plan(rack, Subject::Correct, "10m", variables).await, disk)
}

#[track_caller]
fn assert_blames_a_machine(run: &mut Run, result: &RunResult, cause: &str) {
    let run_verdict = &result.run_verdict;
    assert_eq!(run_verdict.verdict(), Verdict::Invalid, "{:#?}", run_verdict.reasons());
    // The hosts' problems come last, after the reasons that they explain. Those may name machines too.
    let names_a_machine = |reason: &&Reason| reason.why.starts_with("machine m");
    let from_the_end = run_verdict.reasons().iter().skip(1).rev().skip_while(|it| !names_a_machine(it));
    let of_host = from_the_end.take_while(names_a_machine).last();
    assert!(of_host.is_some_and(|reason| reason.why.contains(cause)), "{:#?}", run_verdict.reasons());
    assert_eq!((run_verdict.violations(), &result.store_failures[..]), (&[][..], &[][..]));
    run.assert_checks_again_as(Verdict::Invalid);
}
