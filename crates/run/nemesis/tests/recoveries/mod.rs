//! The store's limit for a recovery, and the restart that it is owed after a disk fault.

use results::obligations::Obligation;
use std::time::Duration;

use history::{NodeId, Time};
use nemesis::{Cluster, DriverReport, Examined, Nemesis};
use plan::Serves;
use results::journal::{Ending, Nodes};
use sandbox::Action;
use tokio::time::{advance, sleep};

use super::{BEGINNING, DISK_FAULTS, END, Run, failures, script, served, step};

const N1: NodeId = NodeId(0);
const LIMIT: Duration = Duration::from_secs(6);

async fn with_steps(steps: &str) -> Run {
    let mut run = Run::new(&script("", steps)).await;
    run.plan.store.ready.heal = LIMIT;
    run
}

/// The drivers' report of a store that serves everything but the writes of one key.
fn with_a_read_only_key() -> DriverReport {
    DriverReport { nodes: vec![(N1, Some(END))], unserved_keys: vec![(7, BEGINNING)], ..served(END, END) }
}

fn with_every_key_served() -> DriverReport {
    DriverReport { unserved_keys: Vec::new(), ..with_a_read_only_key() }
}

#[tokio::test(start_paused = true)]
async fn a_new_nemesis_does_not_give_the_store_a_new_limit_to_be_ready_in() {
    for (down_for, expected) in [(12_000, (1, false)), (9000, (0, true)), (5500, (0, false))] {
        let run = with_steps(&step(0, 20, "kill = 'all'")).await;
        run.model.facts().never_ready = true;
        let first = run.start_nemesis().await;
        sleep(Duration::from_millis(4500)).await;
        drop(first);
        let second = run.start_nemesis().await;
        sleep(Duration::from_millis(down_for - 4500)).await;
        run.model.facts().never_ready = false;
        let journal = run.run_to_end(second).await;
        assert_eq!((failures(&journal).len(), journal.unserved.is_some()), expected, "{down_for}");
    }
}

/// The store may have stood still too, as in a frozen container. So it is blamed only once it has been watched for its
/// limit of 6 s since, and passes only if it was ready within 6 s in all.
#[tokio::test(start_paused = true)]
async fn a_store_that_misses_its_limit_by_no_more_than_a_stall_of_the_nemesis_is_in_doubt() {
    for (down_after_stall, expected) in
        [(500, (0, false)), (4500, (0, true)), (6000, (0, true)), (7000, (1, false))]
    {
        let run = with_steps(&step(0, 20, "kill = 'all'")).await;
        run.model.facts().never_ready = true;
        let nemesis = run.start_nemesis().await;
        sleep(Duration::from_secs(1)).await;
        advance(Duration::from_secs(4)).await;
        sleep(Duration::from_millis(down_after_stall)).await;
        run.model.facts().never_ready = false;
        let journal = run.run_to_end(nemesis).await;
        assert_eq!((failures(&journal).len(), journal.unserved.is_some()), expected, "{down_after_stall}");
    }
}

/// The store would be ready after 5.5 s of its own, and two stalls take 12 s.
#[tokio::test(start_paused = true)]
async fn a_stall_in_the_time_that_was_added_for_another_is_added_too() {
    let run = with_steps(&step(0, 20, "kill = 'all'")).await;
    run.model.facts().never_ready = true;
    let nemesis = run.start_nemesis().await;
    for (runs, stalls) in [(1, 4), (2, 8)] {
        sleep(Duration::from_secs(runs)).await;
        advance(Duration::from_secs(stalls)).await;
    }
    sleep(Duration::from_millis(2500)).await;
    run.model.facts().never_ready = false;
    let journal = run.run_to_end(nemesis).await;
    assert_eq!((failures(&journal).len(), journal.unserved.is_some()), (0, true));
}

/// The drivers' reports show no stall, as if it was shorter than their timeout.
#[tokio::test(start_paused = true)]
async fn a_store_that_serves_late_by_no_more_than_a_stall_of_the_nemesis_is_in_doubt() {
    for (down_after_stall, expected) in
        [(500, (0, false)), (4500, (0, true)), (6000, (0, true)), (7000, (1, false))]
    {
        let run = with_steps(&step(0, 20, "kill = 'all'")).await;
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions_done.is_empty()).await;
        run.drivers.report(with_a_read_only_key());
        sleep(Duration::from_secs(1)).await;
        advance(Duration::from_secs(4)).await;
        sleep(Duration::from_millis(down_after_stall)).await;
        run.drivers.report(with_every_key_served());
        let journal = run.run_to_end(nemesis).await;
        assert_eq!((failures(&journal).len(), journal.unserved.is_some()), expected, "{down_after_stall}");
    }
}

/// The store would be ready after 5 s of its own.
#[tokio::test(start_paused = true)]
async fn a_successor_allows_for_a_stall_that_its_predecessor_saw() {
    let run = with_steps(&step(0, 20, "kill = 'all'")).await;
    run.model.facts().never_ready = true;
    let first = run.start_nemesis().await;
    sleep(Duration::from_secs(1)).await;
    advance(Duration::from_secs(4)).await;
    sleep(Duration::from_millis(500)).await;
    let second = (drop(first), run.start_nemesis().await).1;
    sleep(Duration::from_millis(3500)).await;
    run.model.facts().never_ready = false;
    assert_eq!(failures(&run.run_to_end(second).await), [""; 0]);
}

/// The exit comes 1 s into the limit of 6 s. A slow node stands for whatever holds up the watchdog.
#[tokio::test(start_paused = true)]
async fn a_store_is_not_blamed_if_a_node_is_restarted_late_after_an_expected_exit() {
    for (delay, missed) in [(0, 1), (3, 0)] {
        let mut run = with_steps(&step(0, 20, "kill = 'all'")).await;
        run.plan.store.expected_exits =
            vec![plan::ExpectedExit { helper: false, code: Some(9), signal: None, after: [].into() }];
        run.model.facts().never_ready = true;
        let nemesis = run.start_nemesis().await;
        sleep(Duration::from_secs(1)).await;
        run.model.facts().exit(N1, sandbox::ExitStatus::Code(9));
        run.model.facts().status_takes = Duration::from_secs(delay);
        sleep(Duration::from_secs(1)).await;
        run.model.facts().status_takes = Duration::ZERO;
        sleep(Duration::from_secs(5)).await;
        run.model.facts().never_ready = false;
        let journal = run.run_to_end(nemesis).await;
        assert_eq!(failures(&journal).len(), missed, "{delay}");
        assert!(missed == 1 || journal.unserved.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_check_of_readiness_may_take_most_of_the_limit() {
    let run = with_steps(&step(0, 20, "kill = 'all'")).await;
    run.model.facts().ready_takes = LIMIT - Duration::from_millis(500);
    let journal = run.run_once().await;
    assert!(failures(&journal).is_empty());
    assert!(matches!(journal.episodes[0].ending, Some(Ending::Recovered(_))));
}

#[tokio::test(start_paused = true)]
async fn a_store_is_not_blamed_for_a_slow_check_that_its_limit_cut_short() {
    for (down_for, missed) in [(LIMIT / 2, 0), (LIMIT * 10, 1)] {
        let run = with_steps(&step(0, 20, "kill = 'all'")).await;
        run.model.facts().ready_takes = LIMIT - Duration::from_millis(500);
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions_done.is_empty()).await;
        run.model.facts().never_ready = true;
        sleep(down_for).await;
        run.model.facts().never_ready = false;
        assert_eq!(failures(&run.run_to_end(nemesis).await).len(), missed, "{down_for:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_nemesis_does_not_give_the_store_a_new_limit_to_serve_in() {
    for (down_for, expected) in [(12_000, (1, false)), (9000, (0, true)), (5500, (0, false))] {
        let mut run = with_steps(&step(0, 20, "kill = 'all'")).await;
        let first = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions_done.is_empty()).await;
        run.drivers.report(with_a_read_only_key());
        sleep(Duration::from_millis(4500)).await;
        drop(first);
        run.report = DriverReport { stretches: run.report.stretches, ..with_a_read_only_key() };
        let second = run.start_nemesis().await;
        sleep(Duration::from_millis(down_for - 4500)).await;
        run.drivers.report(with_every_key_served());
        let journal = run.run_to_end(second).await;
        assert_eq!((failures(&journal).len(), journal.unserved.is_some()), expected, "{down_for}");
    }
}

/// Nothing restarts a node while there is no nemesis, so that time is not the store's.
#[tokio::test(start_paused = true)]
async fn a_store_has_its_whole_limit_if_the_new_nemesis_had_to_start_a_node() {
    let run = with_steps(&step(0, 20, "bit-flip = { nodes = 'n1', bits = 1 }")).await;
    run.model.facts().never_ready = true;
    let first = run.start_nemesis().await;
    sleep(Duration::from_secs(1)).await;
    drop(first);
    run.model.facts().exit(N1, sandbox::ExitStatus::Code(1));
    sleep(Duration::from_secs(10)).await;
    let second = run.start_nemesis().await;
    sleep(Duration::from_secs(4)).await;
    run.model.facts().never_ready = false;
    let journal = run.run_to_end(second).await;
    assert!(matches!(journal.episodes[0].ending, Some(Ending::Abandoned(_))), "{journal:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_is_restarted_after_a_disk_fault_however_the_episode_ends() {
    for how in ["not reached", "failover", "outage", "unconfirmed"] {
        let run = with_steps(&(step(0, 500, DISK_FAULTS[3]) + &step(0, 500, "pause = 'n2'"))).await;
        run.model.facts().leaves_its_disk_alone = how == "not reached";
        run.model.facts().refuses_once = (how == "unconfirmed").then_some(Action::Pause);
        let mut nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.disk_faults.is_empty()).await;
        run.model.facts().await_a_restart.insert(N1);
        if how == "failover" {
            nemesis = (drop(nemesis), run.start_nemesis().await).1;
        } else if how == "outage" {
            run.model.facts().unreachable = Some(NodeId(2));
            sleep(Duration::from_secs(5)).await;
            run.model.facts().unreachable = None;
        }
        let journal = run.run_to_end(nemesis).await;
        assert_eq!(failures(&journal), [""; 0], "{how}");
        assert_eq!(run.model.facts().victims_of(&Action::Kill), [Nodes::from([N1])], "{how}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_found_read_only_long_after_a_disk_error_gets_one_restart() {
    for (fault, is_replaced, restart_helps, restarts, missed) in [
        (DISK_FAULTS[2], false, true, 1, 0),
        (DISK_FAULTS[2], true, true, 1, 0),
        (DISK_FAULTS[2], false, false, 1, 1),
        (DISK_FAULTS[1], false, true, 0, 1),
    ] {
        let mut run = with_steps(&step(0, 50, fault)).await;
        run.load.end = Time(0) + Duration::from_secs(20);
        let first = run.start_nemesis().await;
        sleep(Duration::from_secs(15)).await;
        let nemesis = if is_replaced { (drop(first), run.start_nemesis().await).1 } else { first };
        run.drivers.report(with_a_read_only_key());
        while run.model.now().latest.since(run.load.end) < 3 * LIMIT {
            sleep(Duration::from_millis(100)).await;
            if restart_helps && !run.model.facts().victims_of(&Action::Kill).is_empty() {
                run.drivers.report(with_every_key_served());
            }
        }
        let journal = run.run_to_end(nemesis).await;
        let kills = run.model.facts().victims_of(&Action::Kill).len();
        assert_eq!((kills, failures(&journal).len()), (restarts, missed), "{fault} {is_replaced}");
        assert_eq!(journal.unserved, None, "{fault} {is_replaced}");
    }
}

/// The store tolerates the loss of two disks, and repairs none. A quarter of its limit is 1.5 s.
#[tokio::test(start_paused = true)]
async fn a_restart_that_kills_more_nodes_than_the_plan_does_waits_for_the_whole_limit_and_is_journalled() {
    let error = |nodes: &str| {
        script("", &step(0, 50, &format!("disk-error = {{ nodes = '{nodes}', operation = 'sync' }}")))
    };
    let kill = |nodes: &str| script("", &step(0, 50, &format!("kill = '{nodes}'")));
    for (faults, is_excess) in [
        (error("all"), true),
        (error("all") + &kill("n1 n2"), true),
        (format!("kinds = ['kill']\ntune.kill.targets = ['minority']\n{}", error("all")), true),
        (error("n1 n2"), false),
        (error("all") + &kill("all"), false),
        (format!("kinds = ['kill']\n{}", error("all")), false),
    ] {
        for needs_it in [false, true] {
            let mut run = Run::new(&faults).await;
            run.plan.store.ready.heal = LIMIT;
            let nemesis = run.start_nemesis().await;
            run.model.until(|facts| !facts.disk_faults.is_empty()).await;
            run.model.facts().await_a_restart.insert(N1);
            sleep(LIMIT - Duration::from_secs(1)).await;
            assert_eq!(run.model.facts().victims_of(&Action::Kill).is_empty(), is_excess, "{faults}");
            run.model.facts().await_a_restart.retain(|_| needs_it);
            let journal = run.run_to_end(nemesis).await;
            run.assert_valid(&journal);
            assert_eq!(failures(&journal), [""; 0]);
            assert_eq!(run.excess_kill().is_some(), is_excess && needs_it, "{faults}");
        }
    }
}

/// The leader is n2, and the store tolerates the loss of no disk.
#[tokio::test(start_paused = true)]
async fn a_restart_of_a_node_that_the_plan_never_kills_is_journalled() {
    let drawn =
        |target: &str| (format!("kinds = ['kill']\ntune.kill.targets = ['{target}']\n"), String::new());
    let kill =
        |roles: &str, nodes: &str| (String::new(), script(roles, &step(0, 50, &format!("kill = '{nodes}'"))));
    for ((kinds, kills), node, is_excess) in [
        (drawn("follower"), NodeId(1), true),
        (drawn("follower"), NodeId(0), false),
        (drawn("one"), NodeId(1), false),
        (kill("", "n3"), NodeId(1), true),
        (kill("", "n2 n3"), NodeId(1), false),
        (kill("F = 'follower'", "F"), NodeId(1), true),
        (kill("F = 'follower'", "F"), NodeId(0), false),
        (kill("L = 'leader'", "L"), NodeId(1), false),
    ] {
        let error = step(0, 50, &format!("disk-error = {{ nodes = '{node}', operation = 'sync' }}"));
        let faults = kinds + &script("", &error) + &kills;
        let mut run = Run::new(&faults).await;
        run.plan.store.tolerates.damaged_disks = 0;
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.disk_faults.is_empty()).await;
        run.model.facts().await_a_restart.insert(node);
        run.run_to_end(nemesis).await;
        assert_eq!(run.excess_kill().is_some(), is_excess, "{faults}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_kill_of_the_leader_does_not_stand_for_the_restart_of_a_follower() {
    let drawn = "kinds = ['kill']\ntune.kill.targets = ['leader']\n";
    let scripted = script("L = 'leader'", &step(0, 50, "kill = 'L'"));
    for (node, is_excess) in [(NodeId(0), true), (NodeId(1), false)] {
        // By then the nemesis has asked who leads.
        let error =
            script("", &step(300, 350, &format!("disk-error = {{ nodes = '{node}', operation = 'sync' }}")));
        for faults in [format!("{drawn}{error}"), format!("{error}{scripted}")] {
            let mut run = Run::new(&faults).await;
            run.plan.store.tolerates.damaged_disks = 0;
            let nemesis = run.start_nemesis().await;
            run.model.until(|facts| !facts.disk_faults.is_empty()).await;
            run.model.facts().await_a_restart.insert(node);
            run.run_to_end(nemesis).await;
            assert_eq!(run.excess_kill().is_some(), is_excess, "{faults}");
        }
    }
}

/// n1 is restarted, and n2 leads. A follower is bound outside the shard only if that has too few.
#[tokio::test(start_paused = true)]
async fn a_kill_of_followers_does_not_stand_for_the_restart_of_a_node_in_no_shard() {
    let drawn = |target| (format!("kinds = ['kill']\ntune.kill.targets = ['{target}']\n"), String::new());
    let kill = |roles| (String::new(), script(roles, &step(0, 50, "kill = 'F'")));
    for ((kinds, kills), in_no_shard, is_excess) in [
        (drawn("follower"), &[0][..], true),
        (drawn("follower"), &[2], false),
        (drawn("follower"), &[0, 2, 3, 4], false),
        (drawn("one"), &[0], false),
        (kill("F = 'follower'"), &[0], true),
        (kill("F = 'lagging'"), &[0, 2, 3], true),
        (kill("F = 'follower', G = 'follower'"), &[0, 2, 3], false),
        (kill("F = 'any'"), &[0], false),
    ] {
        // By then the nemesis has asked who leads.
        let error = step(300, 350, "disk-error = { nodes = 'n1', operation = 'sync' }");
        let faults = kinds + &script("", &error) + &kills;
        let mut run = Run::new(&faults).await;
        run.plan.store.tolerates.damaged_disks = 0;
        run.model.facts().in_no_shard = in_no_shard.iter().copied().map(NodeId).collect();
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.disk_faults.is_empty()).await;
        run.model.facts().await_a_restart.insert(N1);
        run.run_to_end(nemesis).await;
        assert_eq!(run.excess_kill().is_some(), is_excess, "{in_no_shard:?} {faults}");
    }
}

#[tokio::test(start_paused = true)]
async fn restarts_that_count_as_damage_add_up_in_a_store_that_repairs_none() {
    let full = |nodes: &str| script("", &step(0, 50, &format!("disk-full = {{ nodes = '{nodes}' }}")));
    for (second, is_excess) in [("n1", false), ("n1 n3", true)] {
        let run = Run::new(&(full("n1 n2") + &full(second))).await;
        let nemesis = run.start_nemesis().await;
        for _ in 0..2 {
            run.model.until(|facts| !facts.disk_faults.is_empty()).await;
            run.model.facts().await_a_restart.insert(N1);
            run.model.until(|facts| facts.await_a_restart.is_empty()).await;
        }
        run.run_to_end(nemesis).await;
        assert_eq!(run.excess_kill().is_some(), is_excess, "{second}");
    }
}

/// The window's planned end is long past by then, and is no limit that went unwatched. The failover only begins a window.
#[tokio::test(start_paused = true)]
async fn a_shard_that_serves_once_it_is_restarted_early_in_a_window_leaves_no_limit_unwatched() {
    let mut run = with_steps(&step(0, 50, DISK_FAULTS[2])).await;
    run.start_nemesis().await.until(|progress| progress.done).await;
    run.report = DriverReport { stretches: run.report.stretches, ..with_a_read_only_key() };
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.victims_of(&Action::Kill).is_empty()).await;
    sleep(Duration::from_secs(1)).await;
    run.drivers.report(with_every_key_served());
    let journal = run.run_to_end(nemesis).await;
    assert_eq!((failures(&journal).len(), journal.unserved.as_deref()), (0, None));
}

#[tokio::test(start_paused = true)]
async fn a_key_that_serves_only_after_a_restart_that_an_earlier_episode_earned_does_not_pass() {
    let pause = script("", &step(0, 50, "pause = 'n1'"));
    let mut run = Run::new(&(script("", &step(0, 50, DISK_FAULTS[2])) + &pause)).await;
    run.plan.store.ready.heal = LIMIT;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.victims_of(&Action::Pause).is_empty()).await;
    run.drivers.report(with_a_read_only_key());
    run.model.until(|facts| !facts.victims_of(&Action::Kill).is_empty()).await;
    sleep(Duration::from_secs(1)).await;
    run.drivers.report(with_every_key_served());
    let journal = run.run_to_end(nemesis).await;
    assert_eq!(failures(&journal), [""; 0]);
    assert!(journal.unserved.as_ref().unwrap().contains("in an earlier episode"), "{:?}", journal.unserved);
}

/// The store may have recovered while there was no nemesis and failed again, but it may not.
#[tokio::test(start_paused = true)]
async fn a_store_that_a_new_nemesis_finds_down_after_its_limit_does_not_pass() {
    for (down_for, is_in_doubt) in [(6700, true), (5800, false)] {
        for is_ready in [false, true] {
            let mut run = with_steps(&step(0, 20, "kill = 'all'")).await;
            run.model.facts().never_ready = !is_ready;
            let first = run.start_nemesis().await;
            run.model.until(|facts| !facts.actions_done.is_empty()).await;
            if is_ready {
                run.report = DriverReport { stretches: run.report.stretches, ..with_a_read_only_key() };
                run.drivers.report(with_a_read_only_key());
            }
            sleep(Duration::from_millis(5500)).await;
            drop(first);
            let second = run.start_nemesis().await;
            sleep(Duration::from_millis(down_for - 5500)).await;
            run.model.facts().never_ready = false;
            run.drivers.report(with_every_key_served());
            let journal = run.run_to_end(second).await;
            assert_eq!(failures(&journal), [""; 0]);
            assert_eq!(journal.unserved.is_some(), is_in_doubt, "{down_for} {is_ready}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_misses_its_limit_while_there_is_no_nemesis_does_not_pass() {
    let run = with_steps(&step(0, 20, "kill = 'all'")).await;
    run.model.facts().never_ready = true;
    let first = run.start_nemesis().await;
    run.model.until(|facts| !facts.actions_done.is_empty()).await;
    sleep(LIMIT - Duration::from_millis(500)).await;
    drop(first);
    sleep(Duration::from_secs(3)).await;
    run.model.facts().never_ready = false;
    let second = run.start_nemesis().await;
    let journal = run.run_to_end(second).await;
    assert!(journal.unserved.is_some() || !failures(&journal).is_empty(), "it recovered 2.5 s late");
}

/// The failover lasts for twice the limit.
#[tokio::test(start_paused = true)]
async fn a_store_passes_across_a_long_failover_only_if_the_drivers_saw_it_serve_in_time() {
    // In ms: when the store served again, and for how long the drivers were stalled.
    for (served_at, stall, passes) in [(1000, 0, true), (5900, 0, true), (6700, 0, false), (8000, 5000, true)]
    {
        // Lost in the wait for readiness, just after it, and in the wait for service.
        for (is_ready, lost_at) in [(false, 500), (true, 100), (true, 500)] {
            let mut run = with_steps(&step(0, 20, "kill = 'all'")).await;
            run.model.facts().never_ready = !is_ready;
            let first = run.start_nemesis().await;
            run.model.until(|facts| !facts.actions_done.is_empty()).await;
            run.drivers.report(with_a_read_only_key());
            sleep(Duration::from_millis(lost_at)).await;
            drop(first);
            run.drivers.find_ready();
            run.drivers.stall_with_nemesis();
            advance(Duration::from_millis(stall)).await;
            sleep(Duration::from_millis(served_at - stall - lost_at)).await;
            run.drivers.report(with_every_key_served());
            sleep(2 * LIMIT - Duration::from_millis(served_at)).await;
            run.model.facts().never_ready = false;
            run.report.nodes = with_every_key_served().nodes;

            let journal = run.run_once().await;
            let is_late = journal.unserved.as_ref().map(|why| why.contains("no write of k7 succeeded"));
            assert_eq!(is_late, (!passes).then_some(true), "{served_at} {is_ready} {lost_at}");
            assert_eq!(failures(&journal), [""; 0]);
        }
    }
}

/// The store serves throughout, and there is no nemesis from 4 s until `down_for` has passed.
#[tokio::test(start_paused = true)]
async fn a_store_that_serves_must_also_have_been_found_ready_within_its_limit() {
    for (serves, down_for, is_found_ready, passes) in [
        (Serves::Leader, 9, false, false),
        (Serves::Leader, 5, false, true),
        (Serves::Leader, 9, true, true),
        (Serves::All, 9, false, false),
        (Serves::All, 9, true, true),
    ] {
        let mut run = with_steps(&step(0, 20, "kill = 'n3'")).await;
        run.plan.store.serves = Some(serves);
        run.model.facts().never_ready = true;
        let first = run.start_nemesis().await;
        sleep(Duration::from_secs(4)).await;
        drop(first);
        if is_found_ready {
            run.drivers.find_ready();
        }
        sleep(Duration::from_secs(down_for - 4)).await;
        run.model.facts().never_ready = false;

        let second = run.start_nemesis().await;
        let journal = run.run_to_end(second).await;
        assert_eq!((failures(&journal).len(), journal.unserved.is_none()), (0, passes), "{serves:?}");
    }
}

/// The store recovers within a second of each heal, and the drivers say so. No note may outlive its wait.
#[tokio::test(start_paused = true)]
async fn a_correct_store_passes_whenever_its_nemesis_is_lost() {
    for lost_at in (0..3000).step_by(53) {
        let scripts = script("", &step(0, 300, "kill = 'all'")) + &script("", &step(0, 300, "pause = 'n1'"));
        let mut run = Run::new(&scripts).await;
        run.plan.store.ready.heal = LIMIT;
        let needs_a_second = async {
            loop {
                run.model.until(|facts| !facts.is_healthy()).await;
                run.model.facts().never_ready = true;
                run.model.until(|facts| facts.is_healthy()).await;
                sleep(Duration::from_secs(1)).await;
                run.model.facts().never_ready = false;
            }
        };
        let failover = async {
            let first = run.start_nemesis().await;
            sleep(Duration::from_millis(lost_at)).await;
            drop(first);
            for _ in 0..8 {
                sleep(LIMIT / 4).await;
                run.model.ready().await.is_ok().then(|| run.drivers.find_ready());
            }
            let second = run.start_nemesis().await;
            run.run_to_end(second).await
        };
        let journal = tokio::select! { journal = failover => journal, never = needs_a_second => never };
        assert_eq!((failures(&journal).len(), &journal.unserved), (0, &None), "{lost_at}");
        run.assert_valid(&journal);
    }
}

/// The nemesis is lost as its wait begins, and as it examines a store that has missed its limit.
#[tokio::test(start_paused = true)]
async fn a_wait_is_inherited_from_its_first_moment_to_its_last() {
    for lost_at in [100, 6500] {
        let run = with_steps(&step(0, 20, "kill = 'all'")).await;
        run.model.facts().never_ready = true;
        let first = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions_done.is_empty()).await;
        sleep(Duration::from_millis(lost_at.min(5900))).await;
        run.model.facts().late_status_calls = if lost_at > 5900 { 3 } else { 0 };
        sleep(Duration::from_millis(lost_at.saturating_sub(5900))).await;
        drop(first);
        sleep(Duration::from_millis(9000 - lost_at)).await;
        run.model.facts().never_ready = false;
        run.model.facts().late_status_calls = 0;
        let journal = run.run_once().await;
        assert!(journal.unserved.is_some(), "{lost_at}");
    }
}

/// The store served after its disk error, and stopped after a pause. Either may be the cause.
#[tokio::test(start_paused = true)]
async fn a_hang_after_a_later_fault_does_not_pass_because_a_disk_error_earned_a_restart() {
    let silent_node = DriverReport { nodes: vec![(N1, Some(BEGINNING))], ..served(END, END) };
    for report in [None, Some(silent_node), Some(with_a_read_only_key())] {
        let pause = script("", &step(0, 50, "pause = 'n1'")) + "start = '20s'";
        let mut run = Run::new(&(script("", &step(0, 50, DISK_FAULTS[2])) + &pause)).await;
        (run.plan.store.ready.heal, run.load.end) = (LIMIT, Time(0) + Duration::from_secs(25));
        let first = run.start_nemesis().await;
        run.model.until(|facts| !facts.victims_of(&Action::Pause).is_empty()).await;
        let nemesis = match report.clone() {
            // A nemesis never forgets that a node has answered.
            Some(report) => {
                run.until_journalled(|journal| journal.episodes[1].ending.is_some()).await;
                run.report = DriverReport { stretches: run.report.stretches, ..report };
                (drop(first), run.start_nemesis().await).1
            }
            None => {
                run.model.facts().await_a_restart.insert(N1);
                first
            }
        };
        run.model.until(|facts| !facts.victims_of(&Action::Kill).is_empty()).await;
        run.drivers.report(with_every_key_served());
        let journal = run.run_to_end(nemesis).await;
        assert_eq!((failures(&journal).len(), journal.unserved.is_some()), (0, true), "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hang_after_a_later_fault_does_not_pass_if_the_nemesis_is_lost_after_the_restart() {
    let pause = script("", &step(0, 50, "pause = 'n1'")) + "start = '20s'";
    let mut run = Run::new(&(script("", &step(0, 50, DISK_FAULTS[2])) + &pause)).await;
    (run.plan.store.ready.heal, run.load.end) = (LIMIT, Time(0) + Duration::from_secs(25));
    let first = run.start_nemesis().await;
    run.model.until(|facts| !facts.victims_of(&Action::Pause).is_empty()).await;
    run.until_journalled(|journal| journal.episodes[1].ending.is_some()).await;
    let every_key_served = run.report.clone();
    run.report = DriverReport { stretches: run.report.stretches, ..with_a_read_only_key() };
    let second = (drop(first), run.start_nemesis().await).1;
    run.model.until(|facts| !facts.victims_of(&Action::Kill).is_empty()).await;
    sleep(Duration::from_millis(100)).await;
    run.report = every_key_served;
    let third = (drop(second), run.start_nemesis().await).1;
    let journal = run.run_to_end(third).await;
    assert_eq!((failures(&journal).len(), journal.unserved.is_some()), (0, true));
}

/// A driver is absent from 2 s to 10 s, so its key's limit ends at 14 s. Blame takes a whole limit after that. A replacement finds the key again.
#[tokio::test(start_paused = true)]
async fn a_key_waits_while_its_driver_is_absent_and_that_time_is_not_held_against_the_store() {
    for (is_replaced, served_at, expected) in [
        (false, 12, (0, false)),
        (false, 15, (0, true)),
        (false, 18, (1, false)),
        (true, 13, (0, false)),
        (true, 18, (1, false)),
    ] {
        let mut run = with_steps(&step(0, 20, "pause = 'n1'")).await;
        run.report = DriverReport {
            stretches: run.report.stretches,
            outstanding: run.report.outstanding,
            ..with_every_key_served()
        };
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions_done.is_empty()).await;
        for tenth in 0..200 {
            let is_partial = (20..100).contains(&tenth);
            let tried =
                if is_replaced && tenth >= 100 { Time(0) + Duration::from_secs(10) } else { BEGINNING };
            let unserved_keys = Vec::from_iter((!is_partial && tenth < 10 * served_at).then_some((7, tried)));
            let as_of = Some(run.model.now().latest);
            run.drivers.report(DriverReport { is_partial, unserved_keys, as_of, ..with_every_key_served() });
            sleep(Duration::from_millis(100)).await;
        }
        let journal = run.run_to_end(nemesis).await;
        assert_eq!(
            (failures(&journal).len(), journal.unserved.is_some()),
            expected,
            "{is_replaced} {served_at}"
        );
    }
}

/// The final reads of k7 fail for a little over the limit, and the controller then asks. `trouble` runs meanwhile. Returns
/// the reply, and the number of failures.
async fn fail_final_reads(
    run: &Run,
    nemesis: &Nemesis,
    trouble: impl Future<Output = ()>,
) -> (Examined, usize) {
    sleep(Duration::from_secs(1)).await;
    let since = run.model.now().latest;
    run.drivers.fail_final_reads(Some(7));
    tokio::join!(sleep(LIMIT * 5 / 4), trouble);
    let examined = nemesis.examine_cluster(since).await.unwrap();
    (examined, failures(&run.journal().await).len())
}

#[tokio::test(start_paused = true)]
async fn a_nemesis_that_takes_over_in_the_final_reads_vouches_only_for_what_it_watched() {
    for (has_watched, expected) in [(true, (Examined::Watched, 1)), (false, (Examined::Unwatched, 0))] {
        let run = with_steps(&step(0, 50, "pause = 'n1'")).await;
        run.run_once().await;
        let since = run.model.now().latest;
        run.drivers.fail_final_reads(Some(7));
        sleep(if has_watched { Duration::ZERO } else { LIMIT / 2 }).await;
        let successor = run.new_nemesis().await;
        let examine = async {
            sleep((LIMIT * 5 / 4).saturating_sub(run.model.now().latest.since(since))).await;
            (successor.examine_cluster(since).await.unwrap(), failures(&run.journal().await).len())
        };
        tokio::select! {
            examined = tokio::time::timeout(10 * LIMIT, examine) => assert_eq!(examined.unwrap(), expected),
            failed = successor.run() => panic!("{failed:?}"),
        }
    }
}

/// n1 is down for the whole of the first limit. The second is the control.
#[tokio::test(start_paused = true)]
async fn a_node_that_a_successor_left_down_in_the_final_reads_is_revived_and_the_limit_begins_again() {
    for is_paused in [true, false] {
        let run = with_steps(&step(0, 50, if is_paused { "pause = 'n1'" } else { DISK_FAULTS[2] })).await;
        run.run_once().await;
        let successor = run.new_nemesis().await;
        let judge = async {
            sleep(Duration::from_secs(1)).await;
            if is_paused {
                run.model.facts().states.insert(N1, sandbox::State::Paused);
            } else {
                run.model.facts().exit(N1, sandbox::ExitStatus::Code(1));
            }
            for expected in [(Examined::Restarted, 0), (Examined::Watched, 1)] {
                assert_eq!(fail_final_reads(&run, &successor, async {}).await, expected, "{is_paused}");
                assert!(run.model.facts().is_healthy());
            }
        };
        tokio::select! {
            judged = tokio::time::timeout(10 * LIMIT, judge) => judged.unwrap(),
            failed = successor.run() => panic!("{failed:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_unanswered_final_read_is_a_store_failure_unless_a_restart_is_owed_or_a_machine_was_out() {
    for (fault, has_outage, expected) in [
        ("pause = 'n1'", false, vec![(Examined::Watched, 1)]),
        ("pause = 'n1'", true, vec![(Examined::Unwatched, 0)]),
        (DISK_FAULTS[2], false, vec![(Examined::Restarted, 0), (Examined::Watched, 1)]),
    ] {
        let run = with_steps(&step(0, 50, fault)).await;
        let nemesis = run.start_nemesis().await;
        nemesis.until(|progress| progress.done).await;
        run.drivers.end_load();
        assert!(nemesis.finish().await.confirmed);
        for expected in expected {
            let outage = async {
                run.model.facts().unreachable = has_outage.then_some(NodeId(2));
                sleep(LIMIT).await;
                run.model.facts().unreachable = None;
            };
            assert_eq!(
                fail_final_reads(&run, &nemesis.nemesis, outage).await,
                expected,
                "{fault} {has_outage}"
            );
        }
    }
}

/// An outage is a fault too, so the store has one whole limit after it.
#[tokio::test(start_paused = true)]
async fn a_store_that_misses_its_limit_after_an_outage_does_not_pass() {
    for (down_for, is_late) in [(5, false), (9, true)] {
        let run = with_steps(&step(0, 20, "kill = 'all'")).await;
        run.model.facts().never_ready = true;
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions_done.is_empty()).await;
        sleep(Duration::from_secs(1)).await;
        run.model.facts().unreachable = Some(NodeId(2));
        sleep(2 * LIMIT).await;
        run.model.facts().unreachable = None;
        sleep(Duration::from_secs(down_for)).await;
        run.model.facts().never_ready = false;
        let journal = run.run_to_end(nemesis).await;
        assert_eq!((failures(&journal).len(), journal.unserved.is_some()), (0, is_late), "{down_for}");
    }
}

/// Runs a pause, and then 20 s of reports. For each tenth of a second, `report` says whether a driver is absent, and since
/// when the key has been waiting. Returns the number of failures, and whether the store is in doubt.
async fn after_reports(report: impl Fn(u32) -> (bool, Option<Time>)) -> (usize, bool) {
    let mut run = with_steps(&step(0, 20, "pause = 'n1'")).await;
    run.report.nodes = with_every_key_served().nodes;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.actions_done.is_empty()).await;
    for (is_partial, tried) in (0..200).map(report) {
        let (unserved_keys, as_of) = (Vec::from_iter(tried.map(|at| (7, at))), Some(run.model.now().latest));
        let report = DriverReport { is_partial, unserved_keys, as_of, ..with_every_key_served() };
        run.drivers.report(report);
        sleep(Duration::from_millis(100)).await;
    }
    let journal = run.run_to_end(nemesis).await;
    (failures(&journal).len(), journal.unserved.is_some())
}

/// The other driver is absent from 2 s to 10 s, and its clients may be what keeps the key from being served then.
#[tokio::test(start_paused = true)]
async fn the_absence_of_another_driver_does_not_extend_a_keys_limit() {
    for (served_at, expected) in [(50, (0, false)), (90, (0, true)), (190, (1, false))] {
        let report = |tenth| ((20..100).contains(&tenth), (tenth < served_at).then_some(BEGINNING));
        assert_eq!(after_reports(report).await, expected, "{served_at}");
    }
}

/// The first driver sees the key fail for 4 s, and its replacement from 10 s on.
#[tokio::test(start_paused = true)]
async fn a_key_that_two_drivers_in_turn_saw_fail_for_its_limit_does_not_pass() {
    for (served_at, is_late) in [(115, false), (140, true)] {
        let report = |tenth| match tenth {
            ..40 => (false, Some(BEGINNING)),
            40..100 => (true, None),
            _ => (false, (tenth < served_at).then_some(Time(0) + Duration::from_secs(10))),
        };
        assert_eq!(after_reports(report).await, (0, is_late), "{served_at}");
    }
}

/// Everything is served at first, and then nothing of one kind, or nothing on n1, after the second pause. If the store
/// `serves_probes`, it serves that whenever the load is paused.
async fn after_a_silence(
    which: usize,
    serves_probes: bool,
    serves_again: bool,
) -> (Vec<String>, Option<String>) {
    let second = script("", &step(0, 20, "pause = 'n1'")) + "start = '20s'";
    let mut run = Run::new(&(script("", &step(0, 20, "pause = 'n2'")) + &second)).await;
    (run.plan.store.ready.heal, run.load.end) = (LIMIT, Time(0) + Duration::from_secs(25));
    let report = |last| {
        let at = |nth| if nth == which { last } else { END };
        DriverReport { nodes: vec![(N1, Some(at(2)))], ..served(at(1), at(0)) }
    };
    let DriverReport { stretches, outstanding, .. } = run.report;
    run.report = DriverReport { stretches, outstanding, ..report(Time(0) + Duration::from_secs(20)) };
    let (nemesis, mut has_paused) = (run.start_nemesis().await, false);
    run.model.until(|facts| facts.victims_of(&Action::Pause).len() == 2).await;
    for _ in 0..400 {
        sleep(Duration::from_millis(50)).await;
        let is_paused = nemesis.nemesis.begin(run.load).is_load_paused;
        if is_paused && has_paused && serves_probes {
            run.drivers.report(report(if serves_again { END } else { run.model.now().latest }));
        }
        has_paused = is_paused;
    }
    let journal = run.run_to_end(nemesis).await;
    (failures(&journal).into_iter().map(str::to_owned).collect(), journal.unserved)
}

#[tokio::test(start_paused = true)]
async fn no_write_no_read_or_a_silent_node_is_blamed_only_if_it_is_silent_without_load_too() {
    for (which, what) in
        ["no write succeeded", "no read succeeded", "no operation succeeded on n1"].iter().enumerate()
    {
        let (failures, doubt) = after_a_silence(which, false, false).await;
        assert!(
            matches!((&failures[..], &doubt), ([failure], None) if failure.contains(what)),
            "{failures:?} {doubt:?}"
        );
        let (failures, doubt) = after_a_silence(which, true, false).await;
        assert!(failures.is_empty() && doubt.as_ref().is_some_and(|why| why.contains("paused")), "{doubt:?}");
        assert_eq!(after_a_silence(which, true, true).await, (vec![], None));
    }
}

/// The tester's own clients hold every connection that the store allows.
#[tokio::test(start_paused = true)]
async fn a_store_that_is_ready_once_the_load_is_paused_passes() {
    let run = with_steps(&step(0, 20, "pause = 'n1'")).await;
    run.model.facts().never_ready = true;
    let nemesis = run.start_nemesis().await;
    nemesis.until(|progress| progress.is_load_paused).await;
    sleep(Duration::from_millis(500)).await;
    run.model.facts().never_ready = false;
    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    assert_eq!(failures(&journal), [""; 0]);
}

/// After the last window, each tenth of a second has a report with the key that `tried` names, and since when it has been
/// waiting. Returns how many tenths the load went on for from 1 s on, the number of failures, and whether there is doubt.
async fn after_the_last_window(tried: impl Fn(u32) -> Option<u32>) -> (u32, usize, bool) {
    let run = with_steps(&step(0, 20, "pause = 'n1'")).await;
    let nemesis = run.start_nemesis().await;
    nemesis.until(|progress| progress.done).await;
    let (start, mut tenth) = (run.model.now().latest, 0);
    let at = |tenth| start + Duration::from_millis(100) * tenth;
    loop {
        let unserved_keys = Vec::from_iter(tried(tenth).map(|since| (since.into(), at(since))));
        let as_of = Some(at(tenth));
        run.drivers.report(DriverReport { unserved_keys, as_of, ..with_every_key_served() });
        if tenth >= 10 && nemesis.nemesis.begin(run.load).done {
            break;
        }
        sleep(Duration::from_millis(100)).await;
        tenth += 1;
        assert!(tenth < 600, "the load never ended");
    }
    run.drivers.end_load();
    drop(nemesis.finish().await);
    let journal = run.journal().await;
    (tenth - 10, failures(&journal).len(), journal.unserved.is_some())
}

#[tokio::test(start_paused = true)]
async fn the_load_goes_on_until_a_key_that_fails_after_the_last_window_is_served_or_has_had_its_limit() {
    let waits = |tenths: std::ops::Range<u32>| move |tenth| tenths.contains(&tenth).then_some(tenths.start);
    assert!(matches!(after_the_last_window(waits(7..40)).await, (30..=32, 0, false)));
    assert!(matches!(after_the_last_window(waits(7..600)).await, (64..=68, 1, false)));
    // The second key begins to fail while the first is being waited for.
    let in_turn = |tenth| waits(7..40)(tenth).or(waits(30..600)(tenth));
    assert!(matches!(after_the_last_window(in_turn).await, (_, 1, false)));
}

#[tokio::test(start_paused = true)]
async fn the_load_of_a_store_that_always_has_a_write_in_flight_or_some_key_waiting_ends_and_passes() {
    assert_eq!(after_the_last_window(Some).await, (0, 0, false));
    let (lasted, failures, is_in_doubt) = after_the_last_window(|tenth| tenth.checked_sub(10)).await;
    assert_eq!((lasted < 40, failures, is_in_doubt), (true, 0, false), "{lasted}");
}

/// The load first meets the read-only key at 5 s, after its planned end and the last recovery window, and goes on until 8 s.
#[tokio::test(start_paused = true)]
async fn a_key_that_is_still_failing_when_the_load_ends_does_not_pass() {
    let run = with_steps(&step(0, 20, "pause = 'n1'")).await;
    let nemesis = run.start_nemesis().await;
    sleep(Duration::from_secs(5)).await;
    let unserved_keys = vec![(7, run.model.now().latest)];
    run.drivers.report(DriverReport { unserved_keys, ..with_every_key_served() });
    sleep(Duration::from_secs(3)).await;
    let journal = run.run_to_end(nemesis).await;
    assert!(!failures(&journal).is_empty() || journal.unserved.is_some());
}

/// n1 answers nothing for so many tenths of a second from 5 s on, in a load of 30 s that has no fault. Returns the number of
/// failures, and whether the store is in doubt.
async fn after_a_silence_between_samples(tenths: u32) -> (usize, bool) {
    let mut run = Run::new("kinds = []").await;
    (run.plan.store.ready.heal, run.load.end) = (LIMIT, Time(0) + Duration::from_secs(30));
    let at = |tenth| Time(0) + Duration::from_millis(100) * tenth;
    run.report.nodes = vec![(N1, Some(at(50)))];
    let nemesis = run.start_nemesis().await;
    for tenth in 0..300 {
        let is_silent = (51..50 + tenths).contains(&tenth);
        run.drivers.report(DriverReport {
            nodes: vec![(N1, Some(if tenth < 50 + tenths { at(50) } else { END }))],
            first_failures: Vec::from_iter(is_silent.then_some((Obligation::Node(N1), at(51)))),
            as_of: Some(run.model.now().latest),
            ..served(END, END)
        });
        sleep(Duration::from_millis(100)).await;
    }
    let journal = run.run_to_end(nemesis).await;
    (failures(&journal).len(), journal.unserved.is_some())
}

#[tokio::test(start_paused = true)]
async fn a_node_is_watched_throughout_a_window_from_its_first_failure() {
    assert_eq!(after_a_silence_between_samples(55).await, (0, false));
    assert_eq!(after_a_silence_between_samples(65).await, (0, true));
    assert_eq!(after_a_silence_between_samples(120).await, (1, false));
}

/// The store has served all else by 300 ms after the first heal, and a write that was sent at 200 ms is never answered.
#[tokio::test(start_paused = true)]
async fn the_next_fault_waits_for_a_write_that_was_sent_after_the_sample() {
    let pause = |node| script("", &step(0, 20, &format!("pause = '{node}'")));
    let mut run = Run::new(&(pause("n1") + &pause("n2"))).await;
    run.plan.store.ready.heal = LIMIT;
    let first_fault = Time(0) + Duration::from_secs(2);
    run.plan.faults.scripts[0].start = Some(first_fault.since(Time(0)));
    run.report.nodes = vec![(N1, Some(first_fault))];
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| facts.actions_done.len() == 2).await;
    sleep(Duration::from_millis(200)).await;
    let unserved_keys = vec![(7, run.model.now().latest)];
    sleep(Duration::from_millis(100)).await;
    let as_of = Some(run.model.now().latest);
    run.drivers.report(DriverReport { unserved_keys, as_of, ..with_every_key_served() });
    sleep(LIMIT).await;
    assert_eq!(run.model.facts().victims_of(&Action::Pause).len(), 1);
    assert_eq!(failures(&run.run_to_end(nemesis).await).len(), 1);
}

/// The drivers know of two shards, and report writes only of the first.
#[tokio::test(start_paused = true)]
async fn a_shard_that_takes_no_write_after_a_fault_rules_out_a_pass() {
    let mut run = Run::new(&script("", &step(0, 50, "kill = 'all'"))).await;
    (run.report.shards, run.report.shard_writes) = (2, vec![(0, super::END)]);
    run.report.owed = vec![(Obligation::Shard(0), Some(super::END)), (Obligation::Shard(1), None)];
    let nemesis = run.start_nemesis().await;
    sleep(Duration::from_millis(100)).await;
    assert_eq!(nemesis.nemesis.note_report(run.report.clone()), [Obligation::Shard(1)]);
    assert!(run.run_to_end(nemesis).await.unserved.is_some());
}

/// In each case the first yes comes 4 s after the heal, and the objective is 2 s.
#[tokio::test(start_paused = true)]
async fn a_check_that_the_store_holds_beyond_the_objective_is_a_refusal_and_a_slow_check_is_none() {
    use results::event_log::{RunEvent, ServiceEvent};

    for (is_held, by_the_adapter) in [(true, false), (true, true), (false, false)] {
        let mut run = with_steps(&step(0, 1000, "kill = 'n1'")).await;
        run.model.facts().adapter_backs_off = by_the_adapter;
        run.plan.store.ready.heal = Duration::from_secs(30);
        run.plan.store.objectives.recovery = Some(Duration::from_secs(2));
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions_done.is_empty()).await;
        match is_held {
            true => {
                run.model.facts().holds_checks_until =
                    Some(tokio::time::Instant::now() + Duration::from_secs(5))
            }
            false => run.model.facts().ready_takes = Duration::from_secs(4),
        }
        run.run_to_end(nemesis).await;
        let refusals = run.log.events().into_iter().filter(|logged| {
            matches!(logged.event, RunEvent::Service(ServiceEvent::Readiness { is_ready: false, .. }))
        });
        let lasted = Vec::from_iter(refusals.map(|it| it.during.until.since(it.during.from).as_secs()));
        assert_eq!(lasted, Vec::from_iter((is_held && !by_the_adapter).then_some(3)));
    }
}

/// The store is ready 3 s after its restart, and the objective is 2 s.
#[tokio::test(start_paused = true)]
async fn a_recovery_is_timed_from_its_heal_although_the_script_goes_on() {
    use results::event_log::{RunEvent, ServiceEvent};

    let kill = "{ name = 'gone', at = '0s', until = '1s', fault.kill = 'n1' },";
    let idle = "events.quiet = { on = 'idle', from = 'gone.end', within = '6s' }";
    let paused_at = |at| script("", &format!("{kill}{}", step(at, at + 100, "pause = 'n2'")));
    for (faults, refused_for) in [(script("", kill) + idle, 2), (paused_at(9000), 2), (paused_at(2500), 1)] {
        let mut run = Run::new(&faults).await;
        run.plan.store.ready.heal = Duration::from_secs(30);
        run.plan.store.objectives.recovery = Some(Duration::from_secs(2));
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions_done.is_empty()).await;
        run.model.facts().never_ready = true;
        sleep(Duration::from_secs(4)).await;
        assert_eq!(nemesis.nemesis.begin(run.load).idle_until, None, "no write could show the recovery");
        run.model.facts().never_ready = false;
        let journal = run.run_to_end(nemesis).await;
        run.assert_valid(&journal);
        let is_refusal = |event: &RunEvent| {
            matches!(event, RunEvent::Service(ServiceEvent::Readiness { is_ready: false, .. }))
        };
        let first = run.log.events().into_iter().find(|logged| is_refusal(&logged.event)).unwrap().during;
        let healed = journal.episodes[0].faults[0].healed_at.unwrap();
        assert!(first.from.since(healed) < Duration::from_millis(100), "{faults}");
        assert_eq!(first.until.since(first.from).as_secs(), refused_for, "{faults}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_ends_the_window_that_a_script_left_open_where_it_began() {
    use results::event_log::{RunEvent, ServiceEvent};

    let mut run = with_steps(&(step(0, 1000, "kill = 'n1'") + &step(5000, 5100, "pause = 'n2'"))).await;
    run.plan.store.objectives.recovery = Some(Duration::from_secs(2));
    let first = run.start_nemesis().await;
    run.model.until(|facts| !facts.actions_done.is_empty()).await;
    run.model.facts().never_ready = true;
    sleep(Duration::from_secs(2)).await;
    drop(first);
    run.model.facts().never_ready = false;
    run.run_once().await;
    let began = |event| {
        let event = RunEvent::Service(event);
        run.log.events().into_iter().find(|logged| logged.event == event).unwrap().during.from
    };
    assert_eq!(began(ServiceEvent::Interrupted), began(ServiceEvent::HealedWithinScript));
}
