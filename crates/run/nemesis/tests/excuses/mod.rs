//! Which exits of a node are excused, and that none of the others is lost.

use std::time::Duration;

use history::NodeId;
use nemesis::Cluster;
use plan::{ExpectedExit, FaultKind};
use sandbox::{Action, ExitStatus, State};
use tokio::time::{Instant, sleep};
use verdict::attribution::Answer;

use super::model::RECENT_EXITS;
use super::{NO_RECOVERY, Run, failures, script, segfault, step};

const N1: NodeId = NodeId(0);
const WIPE: &str = "wipe = 'n1'";

fn abort() -> ExitStatus {
    ExitStatus::Signal("SIGABRT".into())
}

#[tokio::test(start_paused = true)]
async fn a_fault_excuses_no_exit_that_came_before_it() {
    let declared =
        ExpectedExit { helper: false, code: None, signal: None, after: [FaultKind::ClockJump].into() };
    for later in [WIPE, "disk-full = { nodes = 'n1' }", "clock-jump = { nodes = 'n1', by = '+1s' }"] {
        for (is_replaced, exits_at, crashes) in [(false, 1000, 1), (true, 1000, 1), (false, 3050, 0)] {
            let mut run =
                Run::new(&script("", &(step(0, 20, "pause = 'n2'") + &step(3000, 3020, later)))).await;
            run.plan.store.expected_exits = vec![declared.clone()];
            let first = run.start_nemesis().await;
            sleep(Duration::from_millis(exits_at)).await;
            run.model.facts().exit(N1, abort());
            let nemesis = if is_replaced { (drop(first), run.start_nemesis().await).1 } else { first };
            let journal = run.run_to_end(nemesis).await;
            assert_eq!(failures(&journal).len(), crashes, "{later} {is_replaced} {exits_at}");
        }
    }
}

async fn crashes_if_exiting_at(fault: &str) -> usize {
    let run = Run::new(&script("", &step(0, 20, fault))).await;
    run.model.facts().exiting = Some(abort());
    failures(&run.run_once().await).len()
}

#[tokio::test(start_paused = true)]
async fn a_kill_does_not_excuse_a_crash_that_was_under_way() {
    assert_eq!(crashes_if_exiting_at("kill = 'n1'").await, 1);
}

#[tokio::test(start_paused = true)]
async fn damage_to_a_disk_does_not_excuse_a_crash_that_was_under_way() {
    for fault in [WIPE, "bit-flip = { nodes = 'n1', bits = 1 }", "truncate = { nodes = 'n1', bytes = 4 }"] {
        assert_eq!(crashes_if_exiting_at(fault).await, 1, "{fault}");
    }
}

/// The nemesis is lost just after the kill, or just after the wipe.
#[tokio::test(start_paused = true)]
async fn a_successor_excuses_an_exit_only_if_the_wipe_followed_its_kill() {
    for (last, crashes) in [(Action::Kill, 1), (Action::Wipe, 0)] {
        let run = Run::new(&script("", &step(0, 500, WIPE))).await;
        run.model.facts().status_takes = Duration::from_millis(100);
        let first = run.start_nemesis().await;
        run.model.until(|facts| !facts.victims_of(&last).is_empty()).await;
        drop(first);
        let second = run.start_nemesis().await;
        run.model.facts().exit(N1, abort());
        assert_eq!(second.nemesis.poll_exits().await.count, crashes, "{last:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn losing_unsynced_data_does_not_excuse_a_crash_that_was_under_way() {
    for syncs in [true, false] {
        let mut run = Run::new(&script("", &step(0, 20, "power-loss = 'n1'"))).await;
        run.plan.store.syncs = syncs;
        run.model.facts().exiting = Some(abort());
        assert_eq!(failures(&run.run_once().await).len(), 1, "syncs = {syncs}");
    }
}

const POWER_LOSS: &str = "power-loss = 'n1'";
const POWER_CUT: &str = "crash-point = { nodes = 'n1', at = ['write *'], effect = 'power-loss' }";

async fn without_syncs(steps: &str) -> Run {
    Run::with_store("syncs = false", &script("", steps)).await
}

#[tokio::test(start_paused = true)]
async fn losing_unsynced_data_excuses_the_exit_of_the_next_process() {
    for fault in [POWER_LOSS, POWER_CUT] {
        for is_replaced in [false, true] {
            let run = without_syncs(&step(0, 500, fault)).await;
            let first = run.start_nemesis().await;
            run.model.until(|facts| facts.states[&N1] == State::Stopped).await;
            let nemesis = if is_replaced { (drop(first), run.start_nemesis().await).1 } else { first };
            run.model.until(|facts| facts.states[&N1] == State::Running).await;
            run.model.facts().exit(N1, abort());
            assert_eq!(nemesis.nemesis.poll_exits().await.count, 0, "{fault} {is_replaced}");
        }
    }
}

/// The node's clock is fast by 200 ppm, so it dates its power loss before the excuse.
#[tokio::test(start_paused = true)]
async fn a_fast_clock_does_not_cost_a_node_the_excuse_of_its_power_loss() {
    let run = without_syncs(&step(0, 5000, POWER_LOSS)).await;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.victims_of(&Action::Start).is_empty()).await;
    run.model.facts().exit(N1, abort());
    run.model.facts().exits.get_mut(&N1).unwrap()[0].0.uptime += Duration::from_millis(1);
    assert_eq!(nemesis.nemesis.poll_exits().await.count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_crash_point_that_has_yet_to_cut_the_power_excuses_no_exit() {
    let run = without_syncs(&step(0, 5000, POWER_CUT)).await;
    run.model.facts().leaves_its_disk_alone = true;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.armed.is_empty()).await;
    sleep(Duration::from_secs(1)).await;
    run.model.facts().exit(N1, abort());
    assert_eq!(nemesis.nemesis.poll_exits().await.count, 1);
}

#[tokio::test(start_paused = true)]
async fn crash_points_that_never_fire_do_not_replace_the_excuse_of_a_power_loss() {
    let steps = step(0, 20, POWER_LOSS) + &step(1000, 9000, POWER_CUT) + &step(7000, 9000, POWER_CUT);
    let run = without_syncs(&steps).await;
    run.model.facts().leaves_its_disk_alone = true;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| facts.armed.len() == 2).await;
    run.model.facts().exit(N1, abort());
    assert_eq!(nemesis.nemesis.poll_exits().await.count, 0);
}

/// The nemesis is lost before the journal says that the step has begun.
#[tokio::test(start_paused = true)]
async fn a_successor_excuses_an_exit_on_a_disk_that_had_only_just_been_filled() {
    let steps = step(0, 20, "pause = 'n2'") + &step(50, 500, "disk-full = { nodes = 'n1' }");
    let run = Run::new(&script("", &steps)).await;
    let first = run.start_nemesis().await;
    run.model.until(|facts| !facts.disk_faults.is_empty()).await;
    drop(first);
    run.model.facts().exit(N1, abort());
    assert_eq!(failures(&run.run_once().await), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn the_excuse_of_a_wipe_ends_for_good_once_a_process_has_run_for_10_s() {
    for (kill_at, is_replaced, crashes) in [(15, false, 1), (15, true, 1), (5, false, 0), (5, true, 0)] {
        let kill = script("", &step(0, 7000, "kill = 'n1'")) + &format!("start = '{kill_at}s'");
        let run = Run::new(&(script("", &step(0, 20, WIPE)) + &kill)).await;
        let first = run.start_nemesis().await;
        run.model.until(|facts| facts.victims_of(&Action::Start).len() == 2).await;
        first.until(|progress| progress.done).await;
        let nemesis = if is_replaced { (drop(first), run.start_nemesis().await).1 } else { first };
        run.model.facts().exit(N1, abort());
        assert_eq!(nemesis.nemesis.poll_exits().await.count, crashes, "{kill_at} {is_replaced}");
    }
}

#[tokio::test(start_paused = true)]
async fn every_crash_is_kept_however_many_there_are() {
    let run = Run::new("").await;
    let first = run.start_nemesis().await;
    for status in std::iter::repeat_n(abort(), 1020).chain([segfault()]) {
        run.model.facts().exit(N1, status);
        first.nemesis.poll_exits().await;
    }
    drop(first);
    let second = run.start_nemesis().await;
    assert_eq!(second.nemesis.poll_exits().await.count, 1021);
    let journal = run.journal().await;
    assert_eq!(failures(&journal).last(), Some(&"n1 crashed with SIGSEGV"));
    assert_eq!((journal.failures.len(), run.timeline().forgotten_exits()), (1021, 0));
}

#[tokio::test(start_paused = true)]
async fn a_sigterm_from_the_host_may_explain_an_exit_code_but_no_abort() {
    for (status, may_be_from_the_host) in
        [(ExitStatus::Code(0), true), (ExitStatus::Code(134), false), (abort(), false)]
    {
        let run = Run::new(&script("", &step(0, 20, r#"pause = "n1""#))).await;
        let nemesis = run.start_nemesis().await;
        nemesis.until(|progress| progress.done).await;
        run.model.facts().exit(N1, status.clone());
        run.model.facts().exits.get_mut(&N1).unwrap()[0].0.outside_signal = results::OutsideSignal::Seen;
        assert_eq!(nemesis.nemesis.poll_exits().await.count, u64::from(!may_be_from_the_host));
        assert_eq!(run.timeline().exits()[0].answer.may_be_from_the_host(), may_be_from_the_host, "{status}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_supervised_servers_orderly_stop_is_no_failure_and_excuses_lost_data_unless_the_plan_kills() {
    for (fault, is_excess) in [("pause = 'n2'", true), ("kill = 'n2'", false)] {
        let run = Run::new(&script("", &step(0, 20, fault))).await;
        let nemesis = run.start_nemesis().await;
        nemesis.until(|progress| progress.done).await;
        run.model.facts().exit(N1, ExitStatus::Code(0));
        run.model.facts().states.insert(N1, State::Running);
        run.model.facts().exits.get_mut(&N1).unwrap()[0].0.process = results::StoreProcess::Server;
        let journal = run.run_to_end(nemesis).await;
        run.assert_valid(&journal);
        assert_eq!((failures(&journal).len(), run.excess_kill().is_some()), (0, is_excess), "{fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn exits_that_a_node_forgot_before_it_was_asked_are_counted() {
    let mut run = Run::new("").await;
    run.plan.store.expected_exits =
        vec![ExpectedExit { helper: false, code: Some(3), signal: None, after: [].into() }];
    run.model.facts().exit(N1, segfault());
    (0..RECENT_EXITS).for_each(|_| run.model.facts().exit(N1, ExitStatus::Code(3)));
    for _ in 0..2 {
        run.run_once().await;
        assert_eq!(run.timeline().forgotten_exits(), 1);
    }
}

/// The step is due, or has just begun, when the nemesis is lost.
#[tokio::test(start_paused = true)]
async fn a_successor_expects_an_exit_only_after_a_fault_that_was_injected() {
    for (lost_at, crashes) in [(1000, 1), (3060, 0)] {
        let jump = step(3050, 4000, "clock-jump = { nodes = 'n1', by = '+1s' }");
        let mut run = Run::new(&script("", &(step(0, 3000, "pause = 'n2'") + &jump))).await;
        run.plan.store.expected_exits = vec![ExpectedExit {
            helper: false,
            code: None,
            signal: None,
            after: [FaultKind::ClockJump].into(),
        }];
        let first = run.start_nemesis().await;
        sleep(Duration::from_millis(lost_at)).await;
        drop(first);
        sleep(Duration::from_secs(3)).await;
        run.model.facts().exit(N1, abort());
        assert_eq!(failures(&run.run_once().await).len(), crashes, "{lost_at}");
    }
}

const FULL: &str = "disk-full = { nodes = 'all' }";

/// The store of n1 either watches its free space or never touches its disk. No request of its own fails.
#[tokio::test(start_paused = true)]
async fn a_full_disk_excuses_no_exit_of_a_node_that_did_not_notice_it() {
    for (notices, is_replaced) in [(true, false), (true, true), (false, false), (false, true)] {
        for exits_at in [300, 3000] {
            let run = Run::new(&script("", &step(0, 500, FULL))).await;
            run.model.facts().leaves_its_disk_alone = notices;
            run.model.facts().diskless.extend((!notices).then_some(N1));
            let first = run.start_nemesis().await;
            run.model.until(|facts| !facts.disk_faults.is_empty()).await;
            let nemesis = if is_replaced { (drop(first), run.start_nemesis().await).1 } else { first };
            sleep(Duration::from_millis(exits_at)).await;
            run.model.facts().exit(N1, abort());
            let crashes = nemesis.nemesis.poll_exits().await.count;
            assert_eq!(crashes, u64::from(!notices), "{notices} {is_replaced} {exits_at}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_earns_no_restart_for_a_node_that_did_not_notice_it() {
    for is_replaced in [false, true] {
        let run = Run::new(&script("", &step(0, 500, FULL))).await;
        run.model.facts().diskless.insert(N1);
        let first = run.start_nemesis().await;
        run.model.until(|facts| !facts.disk_faults.is_empty()).await;
        run.model.facts().await_a_restart.insert(N1);
        let nemesis = if is_replaced { (drop(first), run.start_nemesis().await).1 } else { first };
        assert_eq!(failures(&run.run_to_end(nemesis).await), [NO_RECOVERY], "{is_replaced}");
    }
}

/// A node reports the exit of a supervised server only after `WRAPPER_DELAY`.
#[tokio::test(start_paused = true)]
async fn an_exit_that_is_reported_late_is_excused_however_many_faults_have_followed() {
    let steps: String = (0..8).map(|each| step(each * 100, each * 100 + 50, FULL)).collect();
    let run = Run::new(&script("", &steps)).await;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.disk_faults.is_empty()).await;
    let exited = Instant::now();
    sleep(sandbox::WRAPPER_DELAY).await;
    run.model.facts().exit(N1, abort());
    run.model.facts().exits.get_mut(&N1).unwrap()[0].1 = exited;
    assert_eq!(nemesis.nemesis.poll_exits().await.count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_its_supervisor_has_restarted_counts_as_a_start_for_the_final_reads() {
    let mut run = Run::new("").await;
    run.plan.store.expected_exits =
        vec![ExpectedExit { helper: false, code: Some(9), signal: None, after: [].into() }];
    let nemesis = run.start_nemesis().await;
    drop(nemesis.finish().await);
    sleep(Duration::from_secs(1)).await;
    let (before, exited) = (nemesis.nemesis.collect_exits(Duration::ZERO).await, run.model.now().earliest);
    run.model.facts().exit(N1, ExitStatus::Code(9));
    run.model.facts().states.insert(N1, State::Running);
    let after = nemesis.nemesis.collect_exits(Duration::ZERO).await;
    assert!(before.last_start.0 < exited.0 && exited.0 <= after.last_start.0, "{before:?} {after:?}");
    assert_ne!(before.starts, after.starts);

    run.model.facts().own_restarts = 1;
    assert_ne!(nemesis.nemesis.collect_exits(Duration::ZERO).await.starts, after.starts);
}

#[tokio::test(start_paused = true)]
async fn the_store_is_found_ready_again_after_an_exit_between_faults() {
    let mut run = Run::new("").await;
    run.plan.store.expected_exits =
        vec![ExpectedExit { helper: false, code: Some(7), signal: None, after: [].into() }];
    let _nemesis = run.start_nemesis().await;
    sleep(Duration::from_secs(1)).await;
    run.model.facts().exit(N1, ExitStatus::Code(7));
    sleep(Duration::from_secs(2)).await;
    assert_eq!((run.timeline().exits().len(), run.timeline().has_recovered_from_exits()), (1, true));
}

#[tokio::test(start_paused = true)]
async fn refusals_of_readiness_are_logged_if_the_plan_limits_the_recovery() {
    use results::event_log::{RunEvent, ServiceEvent};

    let mut run = Run::new(&script("", &step(0, 1000, "pause = 'n2'"))).await;
    run.plan.store.ready.heal = Duration::from_secs(10);
    run.plan.store.objectives.recovery = Some(Duration::from_secs(1));
    let nemesis = run.start_nemesis().await;
    run.until_journalled(|journal| !journal.episodes.is_empty()).await;
    run.model.facts().never_ready = true;
    sleep(Duration::from_secs(3)).await;
    run.model.facts().never_ready = false;
    run.run_to_end(nemesis).await;
    let refusals = run.log.events().into_iter().filter(|logged| {
        matches!(logged.event, RunEvent::Service(ServiceEvent::Readiness { is_ready: false, .. }))
    });
    let lasted = Vec::from_iter(refusals.map(|it| it.during.until.since(it.during.from).as_millis()));
    assert!(matches!(lasted[..], [1500..=2200]), "{lasted:?}");
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_stands_still_is_logged() {
    use results::event_log::{HealthEvent, RunEvent};

    let regions =
        "[network]\nregions = { a.nodes = 'n1', b.nodes = 'n2..n5' }\nbetween_regions.delay = '5ms'";
    let run = Run::with_store("objectives.latency = '200ms'", regions).await;
    let _nemesis = run.start_nemesis().await;
    for (takes, lasts) in [(0, 1), (2, 1), (0, 3)] {
        run.model.facts().ping_takes = Duration::from_secs(takes);
        sleep(Duration::from_secs(lasts)).await;
    }
    let lags =
        run.log.events().into_iter().filter(|it| it.event == RunEvent::Health(HealthEvent::RelayLagged));
    assert_eq!(Vec::from_iter(lags.map(|it| it.during.until.since(it.during.from).as_secs())), [2]);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_begins_only_once_a_steep_slew_is_over() {
    for (percent, limit_s, slew_s) in [(50, 5, 4), (50, 2, 2), (10, 5, 0), (-50, 5, 0)] {
        let fault = format!("clock-rate = {{ nodes = 'n1', percent = {percent} }}");
        let mut run =
            Run::with_store("tolerates.clock_rate_percent = 50", &script("", &step(0, 4100, &fault))).await;
        run.plan.store.ready.heal = Duration::from_secs(limit_s);
        let journal = run.run_once().await;
        assert_eq!(journal.episodes[0].recovery_time().unwrap().as_secs(), slew_s, "{percent}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slew_delays_a_recovery_limit_by_no_more_than_it_can_cost() {
    for (percent, delay_s) in [(50, 2), (1, 0)] {
        let fault = format!("clock-rate = {{ nodes = 'n1', percent = {percent} }}");
        let mut run =
            Run::with_store("tolerates.clock_rate_percent = 50", &script("", &step(0, 4100, &fault))).await;
        run.plan.store.objectives.recovery = Some(Duration::from_millis(2100));
        let journal = run.run_once().await;
        assert_eq!(journal.episodes[0].recovery_time().unwrap().as_secs(), delay_s, "{percent}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_store_is_found_ready_again_after_its_host_paused_it() {
    use results::event_log::{ProcessEvent, RunEvent};

    let run = Run::new("").await;
    let _nemesis = run.start_nemesis().await;
    let checks = || {
        let events = run.log.events().into_iter();
        events.filter(|it| matches!(it.event, RunEvent::Process(ProcessEvent::StoreReady { .. }))).count()
    };
    sleep(Duration::from_secs(1)).await;
    let before = checks();
    run.model.facts().states.insert(N1, State::Paused);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(checks(), before + 1);
}

/// n1 is ready at once, aborts 3 s later, and aborts again 20 s after that.
#[tokio::test(start_paused = true)]
async fn damage_that_is_found_after_readiness_gets_the_plans_repair_and_excuses_one_exit() {
    for damage in [WIPE, "bit-flip = { nodes = 'n1', bits = 1 }"] {
        for (repair, is_replaced, repairs) in
            [("['fsck']", false, 1), ("['fsck']", true, 1), ("[]", false, 0)]
        {
            let store = format!("tolerates.repairs = true\nrepair = {repair}");
            let run = Run::with_store(&store, &script("", &step(0, 20, damage))).await;
            let first = run.start_nemesis().await;
            first.until(|progress| progress.done).await;
            let nemesis = if is_replaced { (drop(first), run.start_nemesis().await).1 } else { first };
            for (after, crashes) in [(3, 1 - repairs), (20, 2 - repairs)] {
                sleep(Duration::from_secs(after)).await;
                run.model.facts().exit(N1, abort());
                assert_eq!(
                    nemesis.nemesis.poll_exits().await.count,
                    crashes,
                    "{damage} {repair} {is_replaced}"
                );
            }
            let fsck = Action::Command(sandbox::NodeCommand::Repair(vec!["fsck".into()]));
            assert_eq!(run.model.facts().victims_of(&fsck).len() as u64, repairs);
        }
    }
}

/// The step holds the node, so its heal starts the store again, and not the watchdog's poll.
#[tokio::test(start_paused = true)]
async fn a_damaged_node_that_exits_during_a_disk_error_gets_the_plans_repair() {
    for (damaged, repairs) in [("n1", 1), ("n2", 0)] {
        let steps = step(0, 20, &format!("bit-flip = {{ nodes = '{damaged}', bits = 1 }}"))
            + &step(1000, 3000, "disk-error = { nodes = 'n1', operation = 'sync' }");
        let run = Run::with_store("tolerates.repairs = true\nrepair = ['fsck']", &script("", &steps)).await;
        let nemesis = run.start_nemesis().await;
        nemesis.until(|progress| progress.in_force.iter().any(|fault| fault.contains("disk-error"))).await;
        sleep(Duration::from_millis(500)).await;
        run.model.facts().exit(N1, abort());
        nemesis.until(|progress| progress.done).await;
        let fsck = Action::Command(sandbox::NodeCommand::Repair(vec!["fsck".into()]));
        assert_eq!(run.model.facts().victims_of(&fsck).len(), repairs, "{damaged}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_finds_the_store_ready_after_its_predecessor_resumed_a_node() {
    use results::event_log::{ProcessEvent, RunEvent};

    let run = Run::new("").await;
    let first = run.start_nemesis().await;
    sleep(Duration::from_secs(1)).await;
    run.model.facts().states.insert(N1, State::Paused);
    run.model.facts().never_ready = true;
    run.until_journalled(|journal| !journal.incidents.is_empty()).await;
    drop(first);
    run.model.facts().never_ready = false;
    let known = run.log.events().len();
    let _second = run.start_nemesis().await;
    sleep(Duration::from_millis(250)).await;
    let is_ready = |event: &RunEvent| matches!(event, RunEvent::Process(ProcessEvent::StoreReady { .. }));
    assert!(run.log.events()[known..].iter().any(|it| is_ready(&it.event)));
}

#[tokio::test(start_paused = true)]
async fn a_lost_question_does_not_make_a_node_aware_of_its_full_disk() {
    let run = Run::new(&script("", &step(0, 500, FULL))).await;
    run.model.facts().diskless.insert(N1);
    run.model.facts().dropped_full_disk_probes = 1;
    let nemesis = run.start_nemesis().await;
    sleep(Duration::from_secs(3)).await;
    run.model.facts().exit(N1, abort());
    assert_eq!(nemesis.nemesis.poll_exits().await.count, 1);
}

/// n1 dies with its agent during the `fault`, and aborts as soon as it has been created again.
async fn answer_to_an_abort_after_an_outage(fault: &str, is_met: bool) -> Answer {
    let kill = script("", &step(0, 20, "kill = 'n1'")) + "start = '10m'";
    let run = Run::with_store("syncs = false", &(script("", &step(0, 60_000, fault)) + &kill)).await;
    run.model.facts().leaves_its_disk_alone = !is_met;
    let _nemesis = run.start_nemesis().await;
    sleep(Duration::from_secs(2)).await;
    // A dead node takes no order.
    run.model.facts().refuses_once = Some(Action::HealDiskFault(sandbox::DiskFaultKind::Full));
    run.model.facts().dead.insert(N1, agent::SurvivingState::Disk);
    run.model.until(|facts| !facts.recreated.is_empty()).await;
    run.model.facts().exit(N1, abort());
    sleep(Duration::from_secs(3)).await;
    run.timeline().exits()[0].answer.clone()
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_created_again_has_not_noticed_a_full_disk() {
    assert_eq!(answer_to_an_abort_after_an_outage("disk-full = { nodes = 'n1' }", true).await, Answer::Crash);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_created_again_is_excused_only_by_a_crash_point_that_was_seen_to_fire() {
    let fault = "crash-point = { nodes = 'n1', at = ['fsync *'], effect = 'power-loss' }";
    let unseen = answer_to_an_abort_after_an_outage(fault, false).await;
    assert!(matches!(unseen, Answer::Inconclusive(_)), "{unseen:?}");
    for fault in [fault, "power-loss = 'n1'"] {
        let seen = answer_to_an_abort_after_an_outage(fault, true).await;
        assert!(matches!(seen, Answer::Accounted(_)), "{fault}: {seen:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn damage_that_a_node_never_read_excuses_no_exit() {
    let run = Run::new(&script("", &step(0, 20, "bit-flip = { nodes = 'n1', bits = 1 }"))).await;
    run.model.facts().diskless.insert(N1);
    let nemesis = run.start_nemesis().await;
    sleep(Duration::from_secs(30)).await;
    run.model.facts().exit(N1, abort());
    assert_eq!(nemesis.nemesis.poll_exits().await.count, 1);
}

/// n1, n2 and n3 each have a bit flipped in turn, and run on. The store tolerates two damaged disks.
async fn after_three_unnoticed_flips() -> (Run, super::RunningNemesis) {
    let flip = |node| script("", &step(0, 20, &format!("bit-flip = {{ nodes = '{node}', bits = 1 }}")));
    let store = "tolerates.repairs = true\nrepair = ['fsck']\nexpected_exits = [{ code = 7 }]";
    let run = Run::with_store(store, &["n1", "n2", "n3"].map(flip).concat()).await;
    let nemesis = run.start_nemesis().await;
    nemesis.until(|progress| progress.done).await;
    (run, nemesis)
}

#[tokio::test(start_paused = true)]
async fn an_abort_long_after_damage_that_awaits_its_repair_is_inconclusive() {
    let (run, nemesis) = after_three_unnoticed_flips().await;
    sleep(Duration::from_secs(12)).await;
    run.model.facts().exit(N1, abort());
    assert_eq!(nemesis.nemesis.poll_exits().await.count, 1);
    assert!(matches!(run.timeline().exits()[0].answer, Answer::Inconclusive(_)));
}

#[tokio::test(start_paused = true)]
async fn late_repairs_follow_only_unexplained_exits_and_too_many_at_once_excuse_a_loss() {
    for (status, nodes, repairs, is_excess) in
        [(ExitStatus::Code(7), 3, 0, false), (abort(), 2, 2, false), (abort(), 3, 3, true)]
    {
        let (run, nemesis) = after_three_unnoticed_flips().await;
        (0..nodes).for_each(|node| run.model.facts().exit(NodeId(node), status.clone()));
        assert_eq!(nemesis.nemesis.poll_exits().await.count, 0);
        let fsck = Action::Command(sandbox::NodeCommand::Repair(vec!["fsck".into()]));
        assert_eq!(run.model.facts().victims_of(&fsck).len(), repairs, "{status}");
        assert_eq!(run.excess_kill().is_some(), is_excess, "{status} {nodes}");
    }
}
