//! The nodes never have more faults at once than the script and the plan allow.

use std::time::Duration;

use history::{NodeId, Time};
use plan::{CrashEffect, Fault, Strategy};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use results::journal::{Injection, Journal, Nodes};
use sandbox::Action;
use tokio::time::{advance, sleep};

use super::{Run, script, step};

/// The most nodes that had a fault which is `wanted` at one time.
fn most_at_once(journal: &Journal, wanted: impl Fn(&Fault<Nodes>) -> bool) -> usize {
    most_at_once_among(journal, &(0..5).map(NodeId).collect(), wanted)
}

pub fn most_at_once_among(journal: &Journal, nodes: &Nodes, wanted: impl Fn(&Fault<Nodes>) -> bool) -> usize {
    let faults = journal.episodes.iter().flat_map(|episode| &episode.faults);
    let faults: Vec<(&Injection, Time, Time)> = (faults.filter(|each| wanted(&each.fault)))
        .filter_map(|each| Some((each, each.begun?, each.healed_at?)))
        .collect();
    let at = |time: Time| {
        let in_force = faults.iter().filter(|(_, from, until)| (from.0..until.0).contains(&time.0));
        in_force.flat_map(|(each, ..)| each.nodes()).collect::<Nodes>().intersection(nodes).count()
    };
    faults.iter().map(|(_, from, _)| at(*from)).max().unwrap_or_default()
}

pub fn cuts_power(fault: &Fault<Nodes>) -> bool {
    matches!(fault, Fault::PowerLoss(_) | Fault::CrashPoint { effect: CrashEffect::PowerLoss, .. })
}

/// The nemesis stalls for 1.7 s, from 0.3 s into the script.
async fn valid_despite_a_stall(run: &Run) -> super::Judged {
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.actions_done.is_empty()).await;
    sleep(Duration::from_millis(300)).await;
    advance(Duration::from_millis(1700)).await;
    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    journal
}

/// How long the `outer` step of the last episode stayed in force after the `inner` one had begun.
fn overlap(journal: &Journal, outer: usize, inner: usize) -> Duration {
    let faults = &journal.episodes.last().unwrap().faults;
    faults[outer].window.unwrap().until.since(faults[inner].window.unwrap().from)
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
async fn a_stall_during_an_action_keeps_the_overlap_of_a_later_step() {
    let steps = step(0, 1500, "pause = 'n1'")
        + &step(100, 600, "action = { name = 'restart', nodes = 'n4' }")
        + &step(900, 1300, "kill = 'n2'");
    let mut run = Run::new(&(script("", &steps) + "[store.actions]\nrestart = {}")).await;
    run.plan.store.ready.heal = Duration::from_secs(6);
    let journal = valid_despite_a_stall(&run).await;
    let overlap = overlap(&journal, 0, 2);
    assert!(overlap >= Duration::from_millis(200), "the overlap was {overlap:?}");
}

/// The restart waits 3 s for the store to be ready, in every attempt. If the script is optional, or leaves the restart
/// that long, no attempt is repeated.
#[tokio::test(start_paused = true)]
async fn a_slow_action_costs_a_retry_and_not_the_overlap_of_a_later_step() {
    for (late, is_optional, attempts) in [(0, false, 2), (0, true, 1), (4000, false, 1)] {
        let steps = step(0, 1500 + late, "client-cut = 'n1'")
            + &step(100, 600, "action = { name = 'restart', nodes = 'n3 n4' }")
            + &step(900 + late, 1300 + late, "kill = 'n2'");
        let faults =
            script("", &steps) + &format!("optional = {is_optional}\n[store.actions]\nrestart = {{}}");
        let mut run = Run::new(&faults).await;
        run.plan.store.ready.heal = Duration::from_secs(20);
        let nemesis = run.start_nemesis().await;
        for attempt in 0..attempts {
            run.model
                .until(|facts| {
                    facts.victims_of(&Action::Start).len() >= 3 * attempt && !facts.rules.is_empty()
                })
                .await;
            run.model.facts().never_ready = true;
            sleep(Duration::from_secs(3)).await;
            run.model.facts().never_ready = false;
        }
        let journal = run.run_to_end(nemesis).await;
        run.assert_valid(&journal);
        assert_eq!(journal.episodes.len(), attempts);
        assert!(overlap(&journal, 0, 2) >= Duration::from_millis(200));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stall_keeps_the_overlap_of_steps_that_count_from_an_event() {
    let steps = "{ at = '0s', until = 'led + 1s', fault.pause = 'n1' },
        { at = 'led + 400ms', until = 'led + 800ms', fault.kill = 'n3' }";
    let event = "events.led = { on.leader-outside = 'n1', from = '100ms', within = '5s' }";
    let run = Run::new(&(script("", steps) + event)).await;
    let journal = valid_despite_a_stall(&run).await;
    assert!(overlap(&journal, 0, 1) >= Duration::from_millis(200), "{:?}", overlap(&journal, 0, 1));
}

/// No heal waits for 50 s.
#[tokio::test(start_paused = true)]
async fn a_run_is_invalid_if_every_attempt_loses_an_overlap() {
    let steps = step(0, 1500, "client-cut = 'n1'")
        + &step(100, 600, "action = { name = 'restart', nodes = 'n3 n4' }")
        + &step(900, 1300, "kill = 'n2'");
    let mut run = Run::new(&(script("", &steps) + "[store.actions]\nrestart = {}")).await;
    run.plan.store.ready.heal = Duration::from_secs(100);
    let nemesis = run.start_nemesis().await;
    for _ in 0..4 {
        run.model.until(|facts| !facts.rules.is_empty()).await;
        run.model.facts().never_ready = true;
        sleep(Duration::from_secs(50)).await;
        run.model.facts().never_ready = false;
    }
    let journal = run.run_to_end(nemesis).await;
    run.assert_invalid(&journal, "client-cut of n1 was healed before it had overlapped kill of n2");
    assert_eq!(journal.invalid_reasons(&run.plan).len(), 1);
}

/// Each step has a node of its own, so only a stall can keep two of them apart.
#[tokio::test(start_paused = true)]
async fn no_stall_costs_a_script_an_overlap() {
    let faults =
        ["pause = 'n1'", "kill = 'n2'", "client-cut = 'n3'", "action = { name = 'restart', nodes = 'n4' }"];
    for seed in 0..100 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let times =
            faults.map(|_| rng.random_range(0..10) * 200).map(|at| (at, at + rng.random_range(1..10) * 200));
        let steps: String =
            times.iter().zip(faults).map(|((at, until), fault)| step(*at, *until, fault)).collect();
        let mut run = Run::new(&(script("", &steps) + "[store.actions]\nrestart = {}")).await;
        run.plan.store.ready.heal = Duration::from_secs(20);
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions_done.is_empty() || !facts.rules.is_empty()).await;
        run.model.facts().orders_take = Duration::from_millis(rng.random_range(0..50));
        for _ in 0..2 {
            sleep(Duration::from_millis(rng.random_range(0..1500))).await;
            advance(Duration::from_millis(rng.random_range(0..3000))).await;
        }
        let journal = run.run_to_end(nemesis).await;
        run.assert_valid(&journal);
        for (outer, inner) in (0..4).flat_map(|outer| (0..4).map(move |inner| (outer, inner))) {
            let ((at, until), (inner_at, inner_until)) = (times[outer], times[inner]);
            let planned = Duration::from_millis(until.min(inner_until).saturating_sub(inner_at.max(at)));
            assert!(
                overlap(&journal, outer, inner) >= planned / 2,
                "seed {seed}: {outer} and {inner} of {steps}"
            );
        }
    }
}

/// The second step can't end before the first has been healed, and the third follows the second. A plan's tolerances may
/// keep two steps apart, but a script whose own action does so can't be run as it is written.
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
        assert!(journal.episodes[0].faults.iter().all(Injection::is_confirmed));
        if second.starts_with("action") {
            let why = &journal.faults()[0].earlier_attempts[0].why;
            assert!(why.starts_with("kill of n1 was healed before it had overlapped pause of n3"), "{why}");
            run.assert_invalid(&journal, "action restart at n2 n4 was not confirmed");
        } else {
            run.assert_valid(&journal);
        }
        let window = journal.episodes[0].faults[0].window.unwrap();
        assert!(window.until.since(window.from) < Duration::from_millis(2100), "{second}: {window:?}");
    }
}

/// The second disk error has no room until the first is healed, and each later step waits for the one before it.
#[tokio::test(start_paused = true)]
async fn no_overlap_is_owed_for_the_steps_that_are_cued_by_one_with_no_room() {
    let error = |node: &str| format!("fault.disk-error = {{ nodes = '{node}', operation = 'sync' }}");
    let steps = format!(
        "{{ at = '0s', until = 'up + 5s', {} }},
        {{ name = 'second', at = 'up + 100ms', until = 'up + 500ms', {} }},
        {{ name = 'third', at = 'second.end', until = 'second.end + 200ms', fault.pause = 'n3' }},
        {{ at = 'third.end', until = 'third.end + 200ms', fault.kill = 'n4' }}",
        error("n1"),
        error("n2")
    );
    let event = "events.up = { on = 'ready', from = '0s', within = '1s' }";
    let run = Run::with_store("tolerates.failing_disks = 1", &(script("", &steps) + event)).await;
    let journal = run.run_once().await;
    run.assert_valid(&journal);
    assert_eq!(journal.episodes.len(), 1);
    assert!(overlap(&journal, 0, 0) < Duration::from_millis(5100));
}

/// The third disk error is due while the first is being healed, and the second has been waiting for longer.
#[tokio::test(start_paused = true)]
async fn no_overlap_is_owed_for_a_step_whose_room_another_takes() {
    let error = |node: &str| format!("disk-error = {{ nodes = '{node}', operation = 'sync' }}");
    for due in (1000..1600).step_by(100) {
        let steps = step(0, 1000, &error("n1"))
            + &step(50, 5000, &error("n2"))
            + &format!("{{ at = 'up + {due}ms', until = 'up + 3s', fault.{} }}", error("n3"));
        let event = "events.up = { on = 'ready', from = '0s', within = '1s' }";
        let run = Run::with_store("tolerates.failing_disks = 1", &(script("", &steps) + event)).await;
        run.model.facts().orders_take = Duration::from_millis(300);
        let journal = run.run_once().await;
        run.assert_valid(&journal);
        assert_eq!(journal.episodes.len(), 1, "{due}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_at_the_end_of_a_disk_error_waits_for_the_node_that_the_error_stopped() {
    let steps =
        step(0, 500, "disk-error = { nodes = 'n1', operation = 'sync' }") + &step(500, 900, "pause = 'n1'");
    let run = Run::new(&script("", &steps)).await;
    run.model.facts().exits_on_disk_errors = true;
    run.model.facts().orders_take = Duration::from_millis(4);
    run.assert_valid(&run.run_once().await);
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
async fn the_optional_scripts_of_a_shrunk_plan_keep_to_its_limit_on_power_losses() {
    let cut = |node: &str| step(0, 500, &format!("power-loss = '{node}'"));
    for (optional, most) in [(true, 2), (false, 3)] {
        let scripts = script("", &(cut("n1") + &cut("n2") + &cut("n3")));
        let mut run = Run::new(&format!("tune.power-loss.targets = ['minority']\n{scripts}")).await;
        run.plan.faults.scripts[0].optional = optional;
        let journal = run.run_once().await;
        run.assert_valid(&journal);
        assert_eq!(most_at_once(&journal, cuts_power), most);
    }
}

#[tokio::test(start_paused = true)]
async fn the_crash_points_of_a_shrunk_plan_keep_to_the_targets_of_its_kills() {
    for (nodes, optional, is_injected) in [("n1", true, true), ("all", true, false), ("all", false, true)] {
        let crash = format!("crash-point = {{ nodes = '{nodes}', at = ['*'], effect = 'kill' }}");
        let mut run =
            Run::new(&format!("tune.kill.targets = ['one']\n{}", script("", &step(0, 500, &crash)))).await;
        run.plan.faults.scripts[0].optional = optional;
        assert_eq!(run.run_once().await.injections().any(Injection::is_confirmed), is_injected, "{nodes}");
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
    run.assert_invalid(&run.run_to_end(nemesis).await.journal, "the store never reached crash-point");
}

#[tokio::test(start_paused = true)]
async fn a_step_on_an_events_nodes_fails_no_more_disks_than_the_store_tolerates() {
    let step =
        "{ at = 'e', until = 'e + 1s', fault.disk-error = { nodes = 'e.others', operation = 'sync' } }";
    let event = "events.e = { on.node = { nodes = 'n1', matches = ['*'], hold = true }, within = '5s' }";
    let run = Run::with_store("tolerates.failing_disks = 3", &(script("", step) + event)).await;
    run.assert_invalid(&run.run_once().await.journal, "allows a disk-error on 3 nodes at once");
    assert!(run.model.facts().disk_faults_met.is_empty());

    let run = Run::with_store("tolerates.failing_disks = 4", &(script("", step) + event)).await;
    run.assert_valid(&run.run_once().await);
}

#[tokio::test(start_paused = true)]
async fn a_drawn_crash_point_cuts_the_power_only_of_a_role_that_may_lose_it() {
    for target in ["follower", "leader"] {
        let mut cut = Nodes::new();
        for (seed, scheduler) in (0..6).zip(["search", "rounds"].into_iter().cycle()) {
            let kinds = format!("kinds = ['power-loss', 'crash-point']\nscheduler = '{scheduler}'");
            let mut run = Run::new(&format!("{kinds}\ntune.power-loss.targets = ['{target}']")).await;
            (run.plan.seed, run.load.end) = (seed, Time(0) + Duration::from_secs(10));
            let journal = run.run_once().await;
            run.assert_valid(&journal);
            let is_cut = |each: &&Injection| cuts_power(&each.fault) && !each.fired.is_empty();
            cut.extend(journal.injections().filter(is_cut).flat_map(Injection::nodes));
        }
        assert!(!cut.is_empty(), "{target}");
        assert!(cut.iter().all(|node| (*node == NodeId(1)) == (target == "leader")), "{target}: {cut:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_drawn_crash_point_kills_only_nodes_that_a_kill_may() {
    for (seed, scheduler) in (0..6).zip(["search", "rounds"].into_iter().cycle()) {
        let kinds = format!("kinds = ['kill', 'crash-point']\nscheduler = '{scheduler}'");
        let mut run = Run::new(&format!("{kinds}\noverlap = 0.7\ntune.kill.targets = ['follower']")).await;
        (run.plan.seed, run.load.end) = (seed, Time(0) + Duration::from_secs(seed / 2 * 5));
        let journal = run.run_once().await;
        run.assert_valid(&journal);
        let crashed =
            Vec::from_iter(journal.injections().map(|each| &each.fired).filter(|it| !it.is_empty()));
        assert!(!crashed.is_empty());
        assert!(crashed.iter().all(|nodes| nodes.len() == 1 && !nodes.contains_key(&NodeId(1))), "{seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_power_cuts_of_one_episode_add_up_although_each_is_healed_before_the_next() {
    let cut = |at, node: &str| step(at, at + 100, &format!("power-loss = '{node}'"));
    let scripts = script("", &(cut(0, "n1") + &cut(200, "n2") + &cut(400, "n3") + &cut(600, "n1")));
    let run = Run::new(&format!("tune.power-loss.targets = ['minority']\n{scripts}optional = true")).await;
    let journal = run.run_once().await;
    run.assert_valid(&journal);
    let cut = journal.injections().filter(|each| each.is_confirmed()).flat_map(Injection::nodes);
    assert_eq!(Vec::from_iter(cut), [0, 1, 0].map(NodeId));
}
