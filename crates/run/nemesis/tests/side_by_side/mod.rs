//! Episodes side by side, in a store of three shards with three nodes each.

use adapters::Shard;
use results::journal::{Episode, Origin};

use super::*;

const KINDS: &str = "kinds = ['partition', 'kill', 'pause']";

async fn sharded(faults: &str, seconds: u64) -> Run {
    let mut run = Run::with_store("tolerates.repairs = true", faults).await;
    (run.plan.store.nodes, run.model) = (9, Arc::new(Model::new(9)));
    run.drivers = Drivers::start(run.model.clone(), &run.log);
    let shard =
        |first| Shard { nodes: (first..first + 3).map(NodeId).collect(), leader: Some(NodeId(first)) };
    run.model.facts().shards = [0, 3, 6].map(shard).into();
    run.plan.workload.duration = Duration::from_secs(seconds);
    run.load.end = Time(0) + run.plan.workload.duration;
    run.report.nodes = (0..9).map(|node| (NodeId(node), Some(END))).collect();
    run
}

fn victims(episode: &Episode) -> Nodes {
    episode.faults.iter().filter(|fault| fault.is_confirmed()).flat_map(|fault| fault.nodes()).collect()
}

#[tokio::test(start_paused = true)]
async fn episodes_overlap_only_on_different_nodes_and_the_whole_store_keeps_getting_windows() {
    let run = sharded(KINDS, 45).await;
    let journal = run.run_once().await;
    run.assert_valid(&journal);
    let mut overlaps = 0;
    for (place, later) in journal.episodes.iter().enumerate() {
        for earlier in journal.episodes[..place].iter().filter(|it| it.ended().unwrap().0 > later.began.0) {
            assert!(
                later.joins_batch && victims(earlier).is_disjoint(&victims(later)),
                "{earlier:?} {later:?}"
            );
            overlaps += 1;
        }
    }
    assert!(overlaps >= 10, "{overlaps}");
    for batch in journal.batches() {
        assert!(batch.episodes().last().unwrap().began.since(batch.began()) < Duration::from_secs(11));
    }
    for free in journal.fault_free(Interval { from: Time(0), until: run.load.end }) {
        let mut windows = journal.injections().filter_map(|fault| fault.window);
        assert!(windows.all(|window| window.until.0 <= free.from.0 || window.from.0 >= free.until.0));
    }

    let saved = journal.replay(&run.plan, Time(0)).to_toml().unwrap();
    let replay = Plan::parse(&saved, Path::new("schedule.toml"), &Overrides::default()).unwrap();
    assert!(replay.faults.scripts.len() <= journal.batches().count());
    let steps = replay.faults.scripts.iter().flat_map(|script| &script.steps);
    assert_eq!(steps.count(), journal.injections().count());
}

#[tokio::test(start_paused = true)]
async fn the_limit_on_damage_holds_for_all_shards_together() {
    let mut run = sharded("kinds = ['wipe', 'truncate', 'kill']", 30).await;
    run.plan.store.tolerates.damaged_disks = 1;
    let journal = run.run_once().await;
    run.assert_valid(&journal);
    assert!(journal.episodes.iter().any(|episode| episode.joins_batch));
    for batch in journal.batches() {
        let faults = batch.episodes().iter().flat_map(|episode| &episode.faults);
        let damage = faults.filter(|each| each.begun.is_some() && each.fault.kind().damages_disk());
        assert!(damage.flat_map(|each| each.nodes()).collect::<Nodes>().len() <= 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_hangs_after_its_episode_gets_no_other_and_is_blamed() {
    let mut run = sharded(KINDS, 30).await;
    run.report.nodes.clear();
    let nemesis = run.start_nemesis().await;
    // The first node of the first episode that joins a batch, and that episode's place in the journal.
    let mut hung = None;
    bounded(async {
        while nemesis.nemesis.begin(run.load).stopped_waiting.is_none() {
            let episodes = nemesis::read_journal(&run.store).await.unwrap().episodes;
            let joined = episodes.iter().position(|episode| episode.joins_batch);
            hung = joined.map(|place| (NodeId(3 * episodes[place].script.shard.unwrap() as u16), place));
            let last =
                |node| Some(run.model.now().latest).filter(|_| hung.is_none_or(|(hung, _)| hung != node));
            let nodes = (0..9).map(NodeId).map(|node| (node, last(node))).collect();
            run.drivers.report(DriverReport { nodes, ..run.report.clone() });
            sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
    let (journal, (node, place)) = (run.journal().await, hung.unwrap());
    let failure = journal.failures.first().expect("the hang is blamed");
    assert_eq!(failure.nodes, [node.to_string()]);
    let mut later = journal.episodes[place + 1..].iter().filter(|it| it.began.0 < failure.during.until.0);
    assert!(later.all(|episode| !victims(episode).contains(&node)));
}

#[tokio::test(start_paused = true)]
async fn a_successor_heals_every_episode_that_was_under_way() {
    let run = sharded("kinds = ['partition', 'kill', 'pause', 'slow-disk']", 30).await;
    let nemesis = run.start_nemesis().await;
    let is_open = |episode: &&Episode| episode.ending.is_none();
    run.until_journalled(|journal| journal.episodes.iter().filter(is_open).count() == 3).await;
    drop(nemesis);
    let journal = run.run_once().await;
    run.assert_valid(&journal);
    let abandoned = journal.episodes.iter().filter(|it| matches!(it.ending, Some(Ending::Abandoned(_))));
    assert_eq!(abandoned.count(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_misfires_beside_others_is_retried_alone() {
    let run = sharded(KINDS, 30).await;
    let nemesis = run.start_nemesis().await;
    run.until_journalled(|journal| {
        let open = journal.episodes.iter().filter(|episode| episode.joins_batch && episode.ending.is_none());
        open.flat_map(|episode| &episode.faults)
            .any(|it| it.fault.kind() == FaultKind::Kill && it.begun.is_none())
    })
    .await;
    run.model.facts().refuses_once = Some(Action::Kill);
    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    let batches = Vec::from_iter(journal.batches().map(|batch| batch.episodes()));
    let place = batches.iter().position(|batch| !batch.iter().all(Episode::stands)).unwrap();
    let misfired = batches[place].iter().find(|episode| !episode.stands()).unwrap();
    let [retry] = batches[place + 1] else { panic!("{:?}", batches[place + 1]) };
    assert!(batches[place].len() > 1);
    assert_eq!((retry.turn, &retry.script), (misfired.turn, &misfired.script));
}

#[tokio::test(start_paused = true)]
async fn other_shards_have_episodes_and_no_damage_while_a_node_is_long_absent() {
    let run = sharded("kinds = ['partition', 'kill', 'wipe']\nabsence = '6s'", 50).await;
    let journal = run.run_once().await;
    run.assert_valid(&journal);
    let batch = journal.batches().find(|batch| batch.episodes()[0].origin == Origin::Ageing).unwrap();
    let (absence, others) = batch.episodes().split_first().unwrap();
    let away = absence.faults[0].window.unwrap();
    assert!(away.until.since(away.from) >= Duration::from_millis(2900) && others.len() >= 2, "{others:?}");
    assert!(others.iter().flat_map(|episode| &episode.faults).all(|each| !each.fault.kind().damages_disk()));
}

#[tokio::test(start_paused = true)]
async fn a_hold_ends_a_long_absence_and_no_episode_begins_until_it_is_over() {
    let run = sharded(&format!("{KINDS}\nabsence = '6s'"), 50).await;
    let nemesis = run.start_nemesis().await;
    run.until_journalled(|journal| journal.episodes.iter().any(|it| it.origin == Origin::Ageing)).await;
    assert!(!nemesis.nemesis.hold(true));
    sleep(Duration::from_secs(2)).await;
    let held = run.journal().await;
    assert!(nemesis.nemesis.hold(true) && run.model.facts().is_healthy());
    assert!(held.episodes.iter().all(|episode| episode.ending.is_some()));
    sleep(Duration::from_secs(5)).await;
    assert_eq!(run.journal().await.episodes, held.episodes);
    nemesis.nemesis.hold(false);
    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    assert!(journal.episodes.len() > held.episodes.len());
}

#[tokio::test(start_paused = true)]
async fn no_episodes_overlap_if_each_recovery_must_be_timed() {
    let mut run = sharded(KINDS, 45).await;
    run.plan.store.objectives.recovery = Some(Duration::from_secs(5));
    let journal = run.run_once().await;
    assert!(journal.episodes.len() > 5 && journal.episodes.iter().all(|episode| !episode.joins_batch));
}
