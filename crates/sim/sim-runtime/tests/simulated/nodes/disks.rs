//! Power losses, damage and a disk that misbehaves.

use std::collections::BTreeSet;
use std::io::Read;

use fault_protocol::{Circumstance, DiskFault, DiskFaultKind, DiskOperation, State};
use results::health::Cause;

use super::*;

/// Syncs three records of 100 bytes.
const WRITER: &str = "for it in a b c; do printf %100s | tr ' ' $it >> log; sync log; done; exec sleep 1000";

#[tokio::test(start_paused = true)]
async fn a_power_loss_keeps_what_was_synced_wherever_that_is_and_may_drop_the_rest() {
    let script = "for it in /data /var /tmp; do echo -n old > $it/file; sync $it/file; done; echo -n new >> file; sleep 1000";
    let (nodes, mut outcomes) = (Nodes::start(script).await, BTreeSet::new());
    for seed in 0..20 {
        nodes.confirm(Action::PowerLoss { seed }).await;
        assert_eq!(["/var/file", "/tmp/file"].map(|path| nodes.file(path).unwrap()), [b"old"; 2]);
        outcomes.insert(String::from_utf8(nodes.file("/data/file").unwrap()).unwrap());
        nodes.confirm(Action::Start).await;
        sleep(millis(100)).await;
    }
    assert!(outcomes.contains("old") && outcomes.iter().all(|it| it.starts_with("old")), "{outcomes:?}");
    nodes.confirm(Action::Flush).await;
    assert!(nodes.confirm(Action::PowerLoss { seed: 0 }).await.ends_with("lost nothing"));
}

#[tokio::test(start_paused = true)]
async fn each_kind_of_damage_changes_the_stores_file_durably_and_spares_the_rendered_one() {
    let intact = [[b'a'; 100], [b'b'; 100], [b'c'; 100]].concat();
    let nodes = Nodes::new([Configuration {
        rendered: [("/data/settings".into(), "a = 1".into())].into(),
        ..running(WRITER)
    }]);
    for seed in 0..5 {
        for (damage, changed_bytes, lengths) in [
            (Action::FlipBits { bits: 3, files: vec![], seed }, 3, 300..301),
            (Action::Truncate { bytes: 10, files: vec!["log".into()], seed }, 0, 290..300),
            (Action::LoseWrite { is_misdirected: false, seed }, 100, 300..301),
            (Action::LoseWrite { is_misdirected: true, seed }, 200, 300..301),
        ] {
            assert!(nodes.act(damage.clone()).await.has(Circumstance::NothingToDamage));
            nodes.confirm(Action::Start).await;
            sleep(millis(1000)).await;
            assert!(!nodes.act(damage.clone()).await.confirmed && nodes.file("/data/log").unwrap() == intact);

            nodes.confirm(Action::Kill).await;
            nodes.confirm(damage.clone()).await;
            nodes.confirm(Action::PowerLoss { seed }).await;
            let found = nodes.file("/data/log").unwrap();
            assert_eq!(
                found.iter().zip(&intact).filter(|(new, old)| new != old).count(),
                changed_bytes,
                "{damage:?}"
            );
            assert!(lengths.contains(&found.len()) && nodes.file("/data/settings").unwrap() == b"a = 1");
            assert!(nodes.confirm(Action::Wipe).await.contains("held 1 of"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_fault_is_confirmed_by_a_canary_and_counts_only_once_the_store_has_met_it() {
    let error = |operation| DiskFault::Error { operation, count: None, any_of: vec![] };
    for fault in [
        error(DiskOperation::Read),
        error(DiskOperation::Write),
        error(DiskOperation::Sync),
        DiskFault::Full { free_bytes: 4096 },
        DiskFault::Slow { latency: millis(5000) },
    ] {
        let script = "echo data > old; sleep 2; cat old && head -c 9000 /dev/zero > new && sync new && echo saved; sleep 1000";
        let (nodes, kind) = (Nodes::start(script).await, fault.kind());
        nodes.confirm(Action::InjectDiskFault(fault.clone())).await;
        assert!(!nodes.holds(Condition::DiskFaultMet(kind)).await);
        assert_eq!(nodes.holds(Condition::FullDiskUnnoticed).await, kind == DiskFaultKind::Full);
        sleep(millis(2000)).await;
        assert!(
            nodes.holds(Condition::DiskFaultMet(kind)).await && !nodes.log().contains("saved"),
            "{fault:?}"
        );
        assert!(!nodes.holds(Condition::FullDiskUnnoticed).await);

        for action in [Action::HealDiskFault(kind), Action::Kill, Action::Start] {
            nodes.confirm(action).await;
        }
        sleep(millis(2100)).await;
        assert!(nodes.log().contains("saved") && nodes.cluster.take_problems().is_empty(), "{}", nodes.log());
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_too_small_is_the_plans_problem() {
    let nodes = Nodes::start("fallocate -l 2G big; exec sleep 100").await;
    assert!(
        matches!(&nodes.cluster.take_problems()[..], [(_, problem)] if problem.cause == Cause::NodeDiskFull)
    );
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_has_the_newest_files_that_fit_and_names_the_rest() {
    let nodes =
        Nodes::start("seq 400000 > old; sleep 0.1; mkdir empty; seq 400000 > new; exec sleep 100").await;
    let mut archive = Vec::new();
    nodes.cluster.snapshot(N1, 3 << 20, &mut archive).unwrap();
    let mut archive = tar::Archive::new(&archive[..]);
    let entries = Vec::from_iter(archive.entries().unwrap().map(|entry| {
        let (mut entry, mut text) = (entry.unwrap(), String::new());
        entry.read_to_string(&mut text).unwrap();
        format!("{} {:?}", entry.path().unwrap().display(), text.lines().last())
    }));
    assert_eq!(
        entries,
        [r#"data/new Some("400000")"#, "data/empty None", r#"OMITTED.txt Some("/data/old (2688895 bytes)")"#]
    );
    assert_eq!(nodes.status().state, State::Running);
}

#[tokio::test(start_paused = true)]
async fn a_node_starts_from_the_disk_that_another_has_saved() {
    let rendered =
        |text: &str| ["kept", "edited", "removed"].map(|name| (name.to_owned(), text.to_owned())).into();
    let script = "mkdir -m 750 deep; seq 300000 > deep/file; ln deep/file hard; ln -s 'n1:7' /var/lock; truncate -s 1M sparse
        echo state >> /config/edited; rm /config/removed; exec sleep 100";
    let init = [fault_protocol::UNPACK_DISK, "/files/saved/n1.tar.zst", "kept", "edited", "removed"]
        .map(String::from)
        .into();
    let nodes = Nodes::new([
        Configuration { rendered: rendered("a = 1\n"), ..running(script) },
        Configuration { init, rendered: rendered("a = 1\n"), ..running("exec sleep 100") },
    ]);
    nodes.confirm(Action::Start).await;
    sleep(millis(1000)).await;
    let list = "stat -c '%N %a %h %s %b %.9Y' deep deep/file hard sparse /var/lock /config/edited; cksum hard /config/*";
    let before = nodes.run(N1, list).await;
    assert!(before.confirmed && nodes.cluster.save_disk(N1, 1 << 30, Vec::new()).is_err(), "{before:?}");

    nodes.confirm(Action::Kill).await;
    assert!(
        format!("{:#}", nodes.cluster.save_disk(N1, 1 << 20, Vec::new()).unwrap_err())
            .contains("exceed the 1 MiB")
    );
    let file = std::fs::File::create(nodes.logs.path().join("n1.tar.zst")).unwrap();
    nodes.cluster.save_disk(N1, 1 << 30, zstd::Encoder::new(file, 1).unwrap().auto_finish()).unwrap();
    nodes.cluster.act(&[N2], &Action::Start).await.unwrap();
    sleep(millis(1000)).await;
    assert_eq!(nodes.run(N2, list).await, before);
}
