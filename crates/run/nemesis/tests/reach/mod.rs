//! A fault counts only for the nodes that met it.

use super::*;

const ON_ALL: [&str; 4] = [
    "crash-point = { nodes = 'all', at = ['fsync *'] }",
    "slow-disk = { nodes = 'all', by = '1s' }",
    "disk-error = { nodes = 'all', operation = 'sync' }",
    "disk-full = { nodes = 'all' }",
];

/// Runs it with only the first `writers` of the five nodes using their disks.
async fn with_writers(run: &Run, writers: u16) -> super::Judged {
    run.model.facts().diskless = (writers..5).map(NodeId).collect();
    run.run_once().await
}

/// n1 to n3 are sidecars, and n4 and n5 serve.
async fn beside_sidecars(db: &str, faults: &str, seed: u64) -> Run {
    let text = format!(
        r#"seed = {seed}
        workload.duration = "1h"
        [store]
        port = 1
        adapter.kind = "refstore"
        ready.heal = "300ms"
        groups = [
            {{ name = "sidecar", nodes = 3, command = ["agent"], serves = false }},
            {{ name = "db", nodes = 2, command = ["db"]{db} }},
        ]
        [faults]
        hold = "30ms..60ms"
        quiet = "1ms"
        {faults}"#
    );
    let plan = Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap();
    Run { plan, ..Run::new("").await }
}

#[tokio::test(start_paused = true)]
async fn a_step_or_a_named_target_is_covered_only_if_most_of_its_nodes_met_the_fault() {
    let scripts = ON_ALL.map(|fault| script("", &step(0, 50, fault)));
    let targets = ON_ALL
        .map(|fault| fault.split(' ').next().unwrap())
        .map(|kind| format!("kinds = ['{kind}']\nscheduler = 'rounds'\ntune.{kind}.targets = ['all']"));
    for faults in scripts.iter().chain(&targets) {
        let run = Run::new(faults).await;
        let journal = with_writers(&run, 2).await;
        run.assert_invalid(&journal, "fell short: only n1 n2 met it");
        assert_eq!(journal.faults()[0].nodes, ["n1", "n2"], "{faults}");

        let run = Run::new(faults).await;
        let journal = with_writers(&run, 3).await;
        run.assert_valid(&journal);
        assert!(journal.faults()[0].description.contains("of n1 n2 n3"), "{faults}");
        assert_eq!(journal.faults()[0].nodes.len(), 3, "{faults}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_kind_that_only_a_sidecar_met_does_not_count_unless_the_group_is_exempt() {
    for scheduler in ["search", "rounds"] {
        let faults = format!("kinds = ['slow-disk']\nscheduler = '{scheduler}'");
        let run = beside_sidecars("", &faults, 1).await;
        run.assert_invalid(
            &with_writers(&run, 3).await.journal,
            "no node of the group db met the planned slow-disk",
        );

        let run = beside_sidecars("", &faults, 1).await;
        run.assert_valid(&with_writers(&run, 4).await);
        let run = beside_sidecars(", exempt = ['slow-disk']", &faults, 1).await;
        run.assert_valid(&with_writers(&run, 3).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_kind_that_was_drawn_only_for_sidecars_is_then_aimed_at_the_group_that_serves() {
    let kinds = "kinds = ['kill', 'pause', 'partition', 'clock-jump', 'delay', 'client-cut']\ntune.kill.targets = ['one']";
    for (seed, scheduler) in (0..10).zip(["search", "rounds"].into_iter().cycle()) {
        let run = beside_sidecars("", &format!("{kinds}\nscheduler = '{scheduler}'"), seed).await;
        let journal = run.run_once().await;
        run.assert_valid(&journal);
        for kind in run.plan.faults.kinds.iter() {
            let mut of_kind = journal.injections().filter(|each| each.fault.kind() == *kind);
            assert!(of_kind.any(|each| each.nodes().last() >= Some(&NodeId(3))), "{kind}, seed {seed}");
        }
    }
}

/// A full disk with a little room left, for example, may be met by only one node, by chance.
#[tokio::test(start_paused = true)]
async fn a_named_target_that_fell_short_is_aimed_at_again() {
    for scheduler in ["search", "rounds"] {
        let faults =
            format!("kinds = ['disk-full']\nscheduler = '{scheduler}'\ntune.disk-full.targets = ['all']");
        let run = Run::new(&faults).await;
        let all_write_after_the_first_heal = async {
            for is_healed in [false, true] {
                while run.model.facts().disk_faults.is_empty() != is_healed {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            }
            run.model.facts().diskless.clear();
        };
        let (journal, ()) = tokio::join!(with_writers(&run, 1), bounded(all_write_after_the_first_heal));
        run.assert_valid(&journal);
        assert_eq!(Vec::from_iter(journal.faults().iter().map(|fault| fault.nodes.len())), [1, 5]);
    }
}

/// A store of two groups that both serve, the `first` and the `second`.
async fn with_groups(first: &str, second: &str, faults: &str, seed: u64) -> Run {
    let mut run = Run::new(faults).await;
    let groups = format!(
        "seed = {seed}\nstore = {{ port = 1, adapter.kind = 'refstore', groups = [
            {{ name = 'first', command = ['db'], {first} }},
            {{ name = 'second', command = ['db'], {second} }},
        ] }}"
    );
    let grouped = Plan::parse(&groups, Path::new("groups.toml"), &Overrides::default()).unwrap();
    run.model = Arc::new(Model::new(grouped.store.nodes));
    (run.plan.seed, run.plan.store) = (grouped.seed, grouped.store);
    run
}

/// n1 to n4 are replicas, and n5 is a proxy.
async fn assert_valid_beside_a_proxy(kind: &str, tuning: &str, seed: u64) {
    let faults = format!("kinds = ['{kind}']\n{tuning}");
    let run = with_groups("nodes = 4", "nodes = 1, votes = false", &faults, seed).await;
    assert_eq!(run.run_once().await.invalid_reasons(&run.plan), [""; 0], "{kind}, {tuning}, seed {seed}");
}

const TARGETS: [&str; 6] = ["one", "leader", "follower", "minority", "majority", "all"];

#[tokio::test(start_paused = true)]
async fn a_kind_reaches_a_proxy_whatever_its_named_target() {
    let kinds = ["kill", "pause", "partition", "delay", "clock-jump", "slow-disk"].into_iter().chain([
        "power-loss",
        "client-cut",
        "packet-loss",
        "clock-strobe",
        "clock-rate",
        "connection-reset",
        "crash-point",
        "disk-error",
        "disk-full",
    ]);
    for (seed, kind) in (0..).zip(kinds) {
        for target in TARGETS {
            assert_valid_beside_a_proxy(kind, &format!("tune.{kind}.targets = ['{target}']"), seed).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_of_all_nodes_reaches_every_group() {
    assert_valid_beside_a_proxy("partition", "tune.partition.targets = ['all']", 2).await;
}

#[tokio::test(start_paused = true)]
async fn a_partition_reaches_every_group_whatever_its_target_and_shape() {
    for (target, seed) in TARGETS.into_iter().flat_map(|target| (0..6).map(move |seed| (target, seed))) {
        for shape in Shape::ALL {
            let tuning = format!("tune.partition.targets = ['{target}']\nshapes = ['{shape}']");
            assert_valid_beside_a_proxy("partition", &tuning, seed).await;
        }
    }
}

/// A store that claims to survive the power loss of a minority may lose data if a group has more.
#[tokio::test(start_paused = true)]
async fn a_minority_that_is_aimed_at_a_group_is_a_minority_of_that_group() {
    for (seed, scheduler) in (0..24).zip(["rounds", "rounds", "search"].into_iter().cycle()) {
        let faults = format!(
            "kinds = ['power-loss']\ntune.power-loss.targets = ['minority']\nscheduler = '{scheduler}'"
        );
        let mut run = with_groups("nodes = 7", "nodes = 3", &faults, seed).await;
        run.load.end = Time(0) + Duration::from_secs(if seed < 12 { 0 } else { 10 });
        let journal = run.run_once().await;
        run.assert_valid(&journal);
        for (fault, group) in journal
            .injections()
            .flat_map(|fault| run.plan.store.groups().into_iter().map(move |group| (fault, group)))
        {
            let victims = fault.nodes().into_iter().filter(|node| group.contains(*node)).count();
            assert!(2 * victims < group.nodes.len(), "{fault}, seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_drawn_faults_cut_the_power_of_more_than_a_minority_of_a_small_group() {
    for (other, scheduler) in [("crash-point", "search"), ("crash-point", "rounds"), ("delay", "rounds")] {
        let faults = format!(
            "kinds = ['power-loss', '{other}']\ntune.power-loss.targets = ['minority']\n\
             scheduler = '{scheduler}'\noverlap = 0.7"
        );
        for seed in 0..4 {
            let mut run = with_groups("nodes = 7", "nodes = 3", &faults, seed).await;
            run.load.end = Time(0) + Duration::from_secs(10);
            let journal = run.run_once().await;
            run.assert_valid(&journal);
            let most = |nodes: std::ops::Range<u16>| {
                tolerance::most_at_once_among(&journal, &nodes.map(NodeId).collect(), tolerance::cuts_power)
            };
            assert_eq!([most(0..7), most(7..10)], [3, 1], "{other}, {scheduler}, seed {seed}");
        }
    }
}

/// An object store's data nodes serve no client, and look like sidecars in its plan.
#[tokio::test(start_paused = true)]
async fn every_kind_reaches_a_group_that_serves_no_client_unless_it_is_exempt() {
    let kinds = "kinds = ['kill', 'partition', 'crash-point', 'disk-error', 'clock-jump', 'client-cut']";
    for (seed, scheduler) in (0..10).zip(["search", "rounds"].into_iter().cycle()) {
        let faults = format!("{kinds}\nscheduler = '{scheduler}'");
        let mut run =
            with_groups("nodes = 6", "nodes = 1, serves = false, votes = false", &faults, seed).await;
        run.load.end = Time(0);
        let journal = run.run_once().await;
        run.assert_valid(&journal);
        for kind in run.plan.faults.kinds.iter().filter(|kind| kind.name() != "client-cut") {
            let mut of_kind = journal.injections().filter(|each| each.fault.kind() == *kind);
            assert!(of_kind.any(|each| each.affected().contains(&NodeId(6))), "{kind}, seed {seed}");
        }
    }
    for exempt in ["", ", exempt = ['slow-disk']"] {
        let second = format!("nodes = 1, serves = false{exempt}");
        let run = with_groups("nodes = 4", &second, "kinds = ['slow-disk']", 1).await;
        let reasons = with_writers(&run, 4).await.invalid_reasons(&run.plan).join("; ");
        assert_eq!(reasons.contains("no node of the group second met"), exempt.is_empty(), "{reasons}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_action_is_owed_to_each_group_that_has_it() {
    let group = |nodes: u16| {
        format!(
            "nodes = {nodes}, builds = ['v1', 'v2'], env.V = '{{{{ node.build }}}}', actions.restart = {{}}"
        )
    };
    let tunings = ["", "scheduler = 'rounds'\noverlap = 0.7", "tune.action.targets = ['follower']"];
    for (seed, tuning) in (0..12).zip(tunings.into_iter().cycle()) {
        let faults = format!("kinds = ['action', 'delay']\n{tuning}\n[store.actions]\nrestart = {{}}");
        let run = with_groups(&group(4), &group(1), &faults, seed).await;
        let mut judged = run.run_once().await;
        run.assert_valid(&judged);
        let upgrade = Fault::Action { name: "upgrade".into(), nodes: Nodes::from([NodeId(4)]) };
        assert!(judged.injections().any(|each| each.fault == upgrade), "seed {seed}");
        judged.journal.episodes.retain(|episode| episode.faults.iter().all(|each| each.fault != upgrade));
        run.assert_invalid(&judged, "the declared action upgrade was never carried out in the group second");
    }
}

/// The others have no reason to stop using their disks, since the store has its quorum.
#[tokio::test(start_paused = true)]
async fn a_step_that_only_a_minority_of_the_store_met_is_owed_to_all_of_its_nodes() {
    for fault in ON_ALL {
        let faults = script("", &step(0, 50, &fault.replace("'all'", "'n1 n2 n3'")));
        let run = Run::new(&faults).await;
        run.assert_invalid(
            &with_writers(&run, 2).await.journal,
            "only n1 n2 met it, and all of n1 n2 n3 must",
        );
        let run = Run::new(&faults).await;
        run.assert_valid(&with_writers(&run, 3).await);
    }
}

#[tokio::test(start_paused = true)]
async fn all_leaves_out_only_a_kind_that_had_nothing_to_act_on_more_than_once() {
    let mut run = Run::new("kinds = 'all'\nscheduler = 'rounds'").await;
    run.load.end = Time(0);
    let judged = with_writers(&run, 0).await;
    run.assert_valid(&judged);
    let is_owed = |kind: FaultKind, change: &dyn Fn(usize, &mut results::journal::Injection)| {
        let mut journal = judged.journal.clone();
        let faults = journal.episodes.iter_mut().flat_map(|episode| &mut episode.faults);
        faults.filter(|each| each.fault.kind() == kind).enumerate().for_each(|(nth, each)| change(nth, each));
        journal
            .invalid_reasons(&run.plan)
            .iter()
            .any(|reason| reason.why.contains(&format!("planned {kind}")))
    };
    let owed = [
        is_owed(FaultKind::DiskFull, &|_, _| {}),
        is_owed(FaultKind::DiskFull, &|nth, each| _ = each.begun.take_if(|_| nth > 0)),
        is_owed(FaultKind::ClockJump, &|_, each| each.forgo_for_lack_of_load()),
        is_owed(FaultKind::Pause, &|_, each| each.forgo("another fault had stopped these nodes")),
    ];
    assert_eq!(owed, [false, true, true, true]);
}
