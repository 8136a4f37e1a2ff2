//! The nodes never have more faults at once than the script and the plan allow.

use std::time::Duration;

use history::{NodeId, Time};
use plan::{CrashEffect, Fault, Strategy};
use results::journal::{Injection, Journal, Nodes};
use sandbox::Action;
use tokio::time::{advance, sleep};

use super::{Run, script, step};

/// The most nodes that had a fault which is `wanted` at one time.
fn most_at_once(journal: &Journal, wanted: impl Fn(&Fault<Nodes>) -> bool) -> usize {
    let faults = journal.episodes.iter().flat_map(|episode| &episode.faults);
    let faults: Vec<(&Injection, Time, Time)> = (faults.filter(|each| wanted(&each.fault)))
        .filter_map(|each| Some((each, each.begun?, each.healed_at?)))
        .collect();
    let at = |time: Time| {
        let in_force = faults.iter().filter(|(_, from, until)| (from.0..until.0).contains(&time.0));
        in_force.flat_map(|(each, ..)| each.nodes()).collect::<Nodes>().len()
    };
    faults.iter().map(|(_, from, _)| at(*from)).max().unwrap_or_default()
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_the_nemesis_keeps_the_order_of_a_scripts_steps_and_their_gaps() {
    let cut = |at, node: &str| step(at, at + 100, &format!("power-loss = '{node}'"));
    let steps = step(0, 50, "kill = 'n3'") + &cut(800, "n1") + &cut(1400, "n2") + &cut(2000, "n3");
    let run = Run::new(&script("", &steps)).await;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.victims_of(&Action::Start).is_empty()).await;
    sleep(Duration::from_millis(400)).await;
    advance(Duration::from_millis(1700)).await;
    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    for pair in journal.episodes[0].faults[1..].windows(2) {
        let gap = pair[1].begun.unwrap().since(pair[0].healed_at.unwrap());
        assert!(gap >= Duration::from_millis(500), "{gap:?} between {} and {}", pair[0], pair[1]);
    }
}

/// The stall begins at `stall_at`, and lasts until every step is due to have ended.
#[tokio::test(start_paused = true)]
async fn a_stall_of_the_nemesis_keeps_half_of_each_overlap_and_of_the_time_between_two_starts() {
    for stall_at in [200, 700] {
        let steps =
            step(0, 20, "kill = 'n3'") + &step(500, 1500, "pause = 'n1'") + &step(900, 1300, "kill = 'n2'");
        let run = Run::new(&script("", &steps)).await;
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions_done.is_empty()).await;
        sleep(Duration::from_millis(stall_at)).await;
        advance(Duration::from_millis(1700)).await;
        let journal = run.run_to_end(nemesis).await;
        run.assert_valid(&journal);
        let [pause, kill] = [1, 2].map(|step| journal.episodes[0].faults[step].window.unwrap());
        let (lead, overlap) = (kill.from.since(pause.from), pause.until.since(kill.from));
        assert!(lead.min(overlap) >= Duration::from_millis(200), "{stall_at}: {lead:?} {overlap:?}");
    }
}

/// The stall begins during the action, which needs no heal.
#[tokio::test(start_paused = true)]
async fn known_bug_d_191_a_stall_during_an_action_keeps_the_overlap_of_a_later_step() {
    let steps = step(0, 1500, "pause = 'n1'")
        + &step(100, 600, "action = { name = 'restart', nodes = 'n4' }")
        + &step(900, 1300, "kill = 'n2'");
    let mut run = Run::new(&(script("", &steps) + "[store.actions]\nrestart = {}")).await;
    run.plan.store.ready.heal = Duration::from_secs(6);
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.actions_done.is_empty()).await;
    sleep(Duration::from_millis(300)).await;
    advance(Duration::from_millis(1700)).await;
    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    let [pause, kill] = [0, 2].map(|step| journal.episodes.last().unwrap().faults[step].window.unwrap());
    let overlap = pause.until.since(kill.from);
    assert!(overlap >= Duration::from_millis(200), "the overlap was {overlap:?}");
}

/// The second step can't end before the first has been healed, and the third follows the second.
#[tokio::test(start_paused = true)]
async fn a_heal_does_not_wait_for_a_step_that_its_own_fault_holds_up() {
    let error = |node: &str| format!("disk-error = {{ nodes = '{node}', operation = 'sync' }}");
    let restart = "action = { name = 'restart', nodes = 'n2 n4' }".to_owned();
    for (first, second) in [(error("n1"), error("n2")), ("kill = 'n1'".to_owned(), restart)] {
        let steps = step(0, 2000, &first) + &step(100, 300, &second) + &step(500, 1000, "pause = 'n3'");
        let faults = script("", &steps) + "[store.actions]\nrestart = {}";
        let mut run = Run::with_store("tolerates.failing_disks = 1", &faults).await;
        run.plan.store.ready.heal = Duration::from_secs(5);
        let journal = run.run_once().await;
        run.assert_valid(&journal);
        let window = journal.episodes[0].faults[0].window.unwrap();
        assert!(window.until.since(window.from) < Duration::from_millis(2100), "{second}: {window:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_more_disks_fail_at_once_than_the_store_tolerates() {
    let error = |at, node: &str| {
        step(at, at + 500, &format!("disk-error = {{ nodes = '{node}', operation = 'sync' }}"))
    };
    let steps = error(0, "n1") + &error(100, "n2") + &error(200, "n3");
    // A schedule that an earlier release saved may have such steps in a script that is not optional.
    for (tolerated, is_optional) in [(1, true), (2, true), (3, true), (1, false), (2, false), (3, false)] {
        let faults = script("", &steps) + &format!("optional = {is_optional}");
        let run = Run::with_store(&format!("tolerates.failing_disks = {tolerated}"), &faults).await;
        let journal = run.run_once().await;
        run.assert_valid(&journal);
        assert_eq!((journal.faults().len(), most_at_once(&journal, |_| true)), (3, tolerated));
    }
}

#[tokio::test(start_paused = true)]
async fn drawn_crash_points_cut_the_power_of_no_more_nodes_than_power_losses_may() {
    let cuts_power = |fault: &Fault<Nodes>| {
        matches!(fault, Fault::PowerLoss(_) | Fault::CrashPoint { effect: CrashEffect::PowerLoss, .. })
    };
    for scheduler in [Strategy::Rounds, Strategy::Search] {
        let faults =
            "kinds = ['power-loss', 'crash-point']\noverlap = 0.7\ntune.power-loss.targets = ['minority']";
        let mut run = Run::new(faults).await;
        (run.plan.faults.scheduler, run.load.end) = (scheduler, Time(0) + Duration::from_secs(20));
        let journal = run.run_once().await;
        assert_eq!(most_at_once(&journal, cuts_power), 2, "{scheduler:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_damage_to_a_current_leader_counts_against_the_node_that_had_it() {
    let cut = |at, role: &str| step(at, at + 1000, &format!("power-loss = '{role}'"));
    let roles = "A = 'leader', B = 'current-leader', C = 'current-leader'";
    let steps = cut(0, "A") + &cut(3000, "B") + &cut(6000, "C");
    let run = Run::with_store("syncs = false", &script(roles, &steps)).await;
    let nemesis = run.start_nemesis().await;
    for leader in [2, 3] {
        sleep(Duration::from_millis(500)).await;
        run.model.facts().leaders = vec![NodeId(leader)];
        sleep(Duration::from_millis(2600)).await;
    }
    let journal = run.run_to_end(nemesis).await;
    let damaged: Nodes = journal.injections().flat_map(Injection::nodes).collect();
    assert_eq!(damaged, Nodes::from([NodeId(1), NodeId(2)]));
    run.assert_invalid(&journal, "more than the store tolerates");
}

#[tokio::test(start_paused = true)]
async fn a_step_that_is_never_reached_is_named_although_another_script_has_the_same_name() {
    let crash_point =
        |at: &str| script("", &step(0, 50, &format!("crash-point = {{ nodes = 'n1', at = ['{at}'] }}")));
    let run = Run::new(&(crash_point("fsync *") + &crash_point("rename *") + "start = '1s'")).await;
    let nemesis = run.start_nemesis().await;
    sleep(Duration::from_millis(500)).await;
    run.model.facts().leaves_its_disk_alone = true;
    run.assert_invalid(&run.run_to_end(nemesis).await, "the store never reached crash-point");
}
