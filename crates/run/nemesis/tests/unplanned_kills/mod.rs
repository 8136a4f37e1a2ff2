//! Kills by an outage or by a node's host, which the plan's own faults may not stand for.

use std::time::Duration;

use agent::SurvivingState;
use history::{NodeId, Time};
use nemesis::Cluster;
use sandbox::{Action, ExitStatus, State};
use tokio::time::sleep;

use super::{Run, RunningNemesis, script, step};

const FOLLOWER: NodeId = NodeId(0);
const LEADER: NodeId = NodeId(1);
const NEXT_LEADER: NodeId = NodeId(4);

fn kills(targets: &str) -> String {
    format!("kinds = ['kill']\ntune.kill.targets = [{targets}]\nscheduler = 'rounds'")
}

/// A run that is between two episodes, of a store that tolerates the loss of so many disks.
async fn after_an_episode(faults: &str, damaged_disks: u16) -> (Run, RunningNemesis) {
    let mut run = Run::new(faults).await;
    run.plan.store.tolerates.damaged_disks = damaged_disks;
    (run.plan.faults.quiet.least, run.plan.faults.quiet.most) =
        (Duration::from_secs(15), Duration::from_secs(15));
    run.load.end = Time(i64::MAX / 2);
    let nemesis = run.start_nemesis().await;
    run.until_journalled(|journal| journal.episodes.iter().any(|episode| episode.ending.is_some())).await;
    sleep(Duration::from_secs(2)).await;
    (run, nemesis)
}

#[tokio::test(start_paused = true)]
async fn a_kill_of_followers_does_not_stand_for_an_outage_of_a_node_in_no_shard() {
    let (run, nemesis) = after_an_episode(&kills("'follower'"), 0).await;
    run.model.facts().in_no_shard.insert(FOLLOWER);
    sleep(Duration::from_secs(1)).await;
    run.model.facts().unreachable = Some(FOLLOWER);
    run.model.facts().dead.insert(FOLLOWER, SurvivingState::Disk);
    sleep(Duration::from_secs(8)).await;
    run.model.facts().unreachable = None;
    run.model.until(|facts| !facts.recreated.is_empty()).await;
    assert!(nemesis.finish().await.confirmed);
    assert!(run.excess_kill().is_some());
}

/// Another node has long been the leader when the machine returns.
#[tokio::test(start_paused = true)]
async fn an_outage_that_kills_a_node_in_a_role_that_the_plan_never_kills_is_journalled() {
    use SurvivingState::{Disk, DiskAfterPowerLoss};
    let cuts_followers = "kinds = ['kill', 'power-loss']\ntune.power-loss.targets = ['follower']";
    for (faults, damaged_disks, node, state, is_excess) in [
        (kills("'follower'"), 0, LEADER, Disk, true),
        (kills("'follower'"), 0, FOLLOWER, Disk, false),
        (kills("'follower'"), 1, LEADER, Disk, false),
        (kills("'leader'"), 0, LEADER, Disk, false),
        (kills("'leader'"), 0, FOLLOWER, Disk, true),
        (kills("'one'"), 0, LEADER, Disk, false),
        ("kinds = ['kill']".to_owned(), 0, LEADER, Disk, false),
        (script("", &step(0, 20, "kill = 'n3'")), 0, FOLLOWER, Disk, true),
        (cuts_followers.to_owned(), 0, LEADER, DiskAfterPowerLoss, true),
        (cuts_followers.to_owned(), 0, FOLLOWER, DiskAfterPowerLoss, false),
    ] {
        let (run, nemesis) = after_an_episode(&faults, damaged_disks).await;
        let died = run.model.now().latest;
        run.model.facts().unreachable = Some(node);
        run.model.facts().dead.insert(node, state);
        run.model.facts().leaders = vec![if node == LEADER { NEXT_LEADER } else { LEADER }];
        sleep(Duration::from_secs(8)).await;
        run.model.facts().unreachable = None;
        run.model.until(|facts| !facts.recreated.is_empty()).await;
        assert!(nemesis.finish().await.confirmed);
        let journal = run.journal().await;
        assert_eq!((&journal.given_up, &journal.unserved), (&None, &None));
        let is_just_before = |at: Time| at.0 <= died.0 && died.since(at) < Duration::from_secs(1);
        let excess = run.excess_kill().map(is_just_before);
        assert_eq!(excess, is_excess.then_some(true), "{faults} {damaged_disks} {node}");
    }
}

/// A violation that was shown before the sighting would otherwise be withdrawn.
#[tokio::test(start_paused = true)]
async fn no_nemesis_dates_the_loss_of_a_node_before_a_sighting() {
    for (since_poll, is_replaced) in [(130, false), (370, false), (130, true)] {
        let (run, first) = after_an_episode(&kills("'follower'"), 0).await;
        sleep(Duration::from_millis(since_poll)).await;
        // Later than the nemesis's own lower bound on the time.
        let asked = run.model.now().latest;
        assert!(first.nemesis.sight_nodes(asked).await.unwrap());
        run.model.facts().dead.insert(LEADER, SurvivingState::Disk);
        let _second = match is_replaced {
            true => {
                drop(first);
                run.start_nemesis().await
            }
            false => first,
        };
        run.model.until(|facts| !facts.recreated.is_empty()).await;
        assert!(run.excess_kill().unwrap().0 >= asked.0, "{since_poll} {is_replaced}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_does_not_take_a_node_that_died_before_it_began_for_a_follower() {
    for (targets, is_excess) in [("'follower'", true), ("'follower', 'leader'", false)] {
        let (run, first) = after_an_episode(&kills(targets), 0).await;
        drop(first);
        run.model.facts().dead.insert(LEADER, SurvivingState::Disk);
        run.model.facts().leaders = vec![NEXT_LEADER];
        let _second = run.start_nemesis().await;
        run.model.until(|facts| !facts.recreated.is_empty()).await;
        assert_eq!(run.excess_kill().is_some(), is_excess, "{targets}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_kill_from_the_host_is_journalled_if_the_plan_kills_other_nodes_or_fewer() {
    let three = [NodeId(0), NodeId(2), NodeId(3)];
    for (targets, nodes, is_excess) in [
        ("'follower'", &[LEADER][..], true),
        ("'follower'", &[FOLLOWER], false),
        ("'leader'", &[LEADER], false),
        ("'minority'", &three[..2], false),
        ("'minority'", &three, true),
        ("'all'", &three, false),
    ] {
        for how in ["SIGKILL", "an orderly stop", "SIGABRT"] {
            let (run, nemesis) = after_an_episode(&kills(targets), 0).await;
            for node in nodes {
                let mut facts = run.model.facts();
                if how.starts_with("SIG") {
                    facts.exit(*node, ExitStatus::Signal(how.into()));
                } else {
                    facts.exit(*node, ExitStatus::Code(0));
                    facts.states.insert(*node, State::Running);
                    facts.exits.get_mut(node).unwrap()[0].0.process = results::StoreProcess::Server;
                }
            }
            nemesis.nemesis.poll_exits().await;
            let is_journalled = run.excess_kill().is_some();
            assert_eq!(is_journalled, is_excess && how != "SIGABRT", "{targets} {nodes:?} {how}");
        }
    }
}

/// The plan kills one node at a time. The store is not ready for so many seconds after the host has killed another.
#[tokio::test(start_paused = true)]
async fn a_planned_kill_waits_for_the_store_to_recover_from_a_kill_from_the_host_or_counts_with_it() {
    let kill = |node, start| script("", &step(0, 20, &format!("kill = '{node}'"))) + start;
    for (unready_for, is_excess) in [(0, false), (4, false), (9, true)] {
        let mut run = Run::new(&(kill("n1", "") + &kill("n2", "start = '20s'"))).await;
        (run.plan.store.tolerates.damaged_disks, run.plan.store.ready.heal) = (0, Duration::from_secs(5));
        run.load.end = Time(0) + Duration::from_secs(30);
        let nemesis = run.start_nemesis().await;
        sleep(Duration::from_secs(18)).await;
        run.model.facts().exit(NodeId(0), ExitStatus::Signal("SIGKILL".into()));
        run.model.facts().never_ready = true;
        sleep(Duration::from_secs(unready_for)).await;
        let kills = run.model.facts().victims_of(&Action::Kill).len();
        run.model.facts().never_ready = false;
        let journal = run.run_to_end(nemesis).await;
        assert_eq!((kills == 2, run.excess_kill().is_some()), (is_excess, is_excess), "{unready_for}");
        assert_eq!(journal.faults().len(), 2);
    }
}

/// As above, but the nemesis is replaced after it has journalled the host's kill, 1 s before the planned one.
#[tokio::test(start_paused = true)]
async fn a_successor_knows_of_a_kill_from_the_host_from_which_the_store_has_not_recovered() {
    let kill = |node, start| script("", &step(0, 20, &format!("kill = '{node}'"))) + start;
    for (unready_for, is_excess) in [(0, false), (3, false), (30, true)] {
        let mut run = Run::new(&(kill("n1", "") + &kill("n2", "start = '20s'"))).await;
        (run.plan.store.tolerates.damaged_disks, run.plan.store.ready.heal) = (0, Duration::from_secs(5));
        run.load.end = Time(0) + Duration::from_secs(60);
        let first = run.start_nemesis().await;
        sleep(Duration::from_secs(17)).await;
        run.model.facts().exit(NodeId(0), ExitStatus::Signal("SIGKILL".into()));
        run.model.facts().never_ready = true;
        sleep(Duration::from_secs(2)).await;
        assert_eq!(run.journal().await.failures.len(), 1);
        drop(first);
        let second = run.start_nemesis().await;
        sleep(Duration::from_secs(unready_for)).await;
        let kills = run.model.facts().victims_of(&Action::Kill).len();
        run.model.facts().never_ready = false;
        run.run_to_end(second).await;
        assert_eq!((kills == 2, run.excess_kill().is_some()), (is_excess, is_excess), "{unready_for}");
    }
}
