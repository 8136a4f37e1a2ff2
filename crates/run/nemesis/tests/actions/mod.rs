//! Operator actions.

mod restores;

use std::path::Path;
use std::time::Duration;

use history::NodeId;
use plan::{ExpectedExit, Overrides, Plan, Strategy};
use results::journal::Ending;
use sandbox::{Action, ExitStatus, Resets, State};
use tokio::time::{advance, sleep};

use super::{NO_RECOVERY, Run, failures, script, step};

const SPARE: NodeId = NodeId(5);

/// A store of five members and a spare, with one step of this action.
async fn with_action(name: &str, nodes: &str, until: &str) -> Run {
    let step = format!(
        r#"{{ at = "0s", until = "{until}", fault.action = {{ name = "{name}", nodes = "{nodes}" }} }}"#
    );
    with_steps(&step).await
}

async fn with_steps(steps: &str) -> Run {
    let commands = r#"{ run = ["admin"], probe = ["admin"] }"#;
    let actions =
        format!("[store.actions]\nadd-member = {commands}\nremove-member = {commands}\nrestart = {{}}");
    let run = Run::with_store("spares = 1", &(script("", steps) + &actions)).await;
    run.model.facts().states.insert(SPARE, State::Stopped);
    run.model.facts().removed.insert(SPARE);
    run
}

/// The heal of an optional removal gives up, so the node is still out when the next step comes.
#[tokio::test(start_paused = true)]
async fn the_heal_of_a_kill_or_a_pause_does_not_start_a_removed_member() {
    let (n1, n2) = (NodeId(0), NodeId(1));
    for (fault, heal) in [("kill", Action::Start), ("pause", Action::Resume)] {
        let steps = format!(
            "{{ at = '0s', until = '1s', within = '1s', fault.action = {{ name = 'remove-member', nodes = 'n2' }} }},
             {{ at = '10s', until = '11s', fault.{fault} = 'n1 n2' }}"
        );
        let actions = "add-member = {}\nremove-member = {}";
        let run =
            Run::new(&format!("{}optional = true\n[store.actions]\n{actions}", script("", &steps))).await;
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| facts.topology.as_ref().is_some_and(|now| !now.members.contains(&n2))).await;
        run.model.facts().ignores_actions = true;
        run.model.until(|facts| facts.victims_of(&heal).iter().any(|nodes| nodes.contains(&n1))).await;
        assert_eq!(run.model.facts().states[&n2], State::Stopped, "{fault}");
        run.model.facts().ignores_actions = false;
        assert_eq!(run.run_to_end(nemesis).await.invalid_reasons(&run.plan), [""; 0], "{fault}");
        assert!(run.model.facts().is_healthy(), "{fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_member_is_not_restarted_until_the_heal_has_added_it_with_an_empty_disk() {
    let run = with_action("remove-member", "n2", "30m").await;
    let nemesis = run.start_nemesis().await;
    let n2 = NodeId(1);
    run.model.until(|facts| facts.topology.as_ref().is_some_and(|now| !now.members.contains(&n2))).await;
    run.model.facts().exit(n2, ExitStatus::Code(1));
    assert_eq!(nemesis.nemesis.poll_exits().await.count, 0);
    assert_eq!(run.model.facts().victims_of(&Action::Start), []);
    run.model.facts().states.insert(n2, State::Stopped);

    assert!(nemesis.finish().await.confirmed);
    assert_eq!(run.journal().await.invalid_reasons(&run.plan), [""; 0]);
    let facts = run.model.facts();
    assert_eq!(facts.actions, ["remove-member n2", "add-member n2"]);
    let actions_done =
        facts.actions_done.iter().map(|(done, _)| done).filter(|done| !matches!(done, Action::Configure(_)));
    assert_eq!(actions_done.collect::<Vec<_>>(), [&Action::Kill, &Action::Wipe, &Action::Start]);
    assert_eq!(facts.states[&SPARE], State::Stopped);
}

#[tokio::test(start_paused = true)]
async fn a_change_that_seemed_to_fail_counts_only_if_its_probe_sees_it() {
    for is_ignored in [false, true] {
        let run = with_action("replace-member", "n2", "20ms").await;
        (run.model.facts().loses_answers, run.model.facts().ignores_actions) = (true, is_ignored);
        let nemesis = run.start_nemesis().await;
        nemesis.until(|progress| progress.done).await;
        assert_eq!(run.journal().await.invalid_reasons(&run.plan).is_empty(), !is_ignored);
        assert_eq!(run.model.facts().victims_of(&Action::Wipe).is_empty(), is_ignored);
    }
}

#[tokio::test(start_paused = true)]
async fn an_adapters_action_may_take_most_of_its_limit() {
    let step = step(0, 20, "action = { name = 'compact', nodes = 'n1' }");
    let mut run =
        Run::new(&(script("", &step) + "[store.actions]\ncompact = { run = ['a'], probe = ['b'] }")).await;
    run.plan.store.actions.insert("compact".into(), Default::default());
    run.plan.store.ready.heal = Duration::from_secs(30);
    run.model.facts().action_takes = Duration::from_secs(25);
    assert_eq!(run.run_once().await.invalid_reasons(&run.plan), [""; 0]);
    assert_eq!(run.model.facts().actions, ["compact n1"]);
}

#[tokio::test(start_paused = true)]
async fn what_a_slow_probe_said_is_reported_although_the_attempt_ran_out_of_time() {
    let run = with_action("remove-member", "n2", "20ms").await;
    let takes = run.plan.store.ready.heal / 4;
    (run.model.facts().ignores_actions, run.model.facts().action_probe_takes) = (true, takes);
    run.start_nemesis().await.until(|progress| progress.done).await;
    let reasons = run.journal().await.invalid_reasons(&run.plan).join("; ");
    assert!(reasons.contains("not so"), "{reasons}");
}

#[tokio::test(start_paused = true)]
async fn a_successor_finishes_a_change_of_membership_and_then_undoes_it() {
    let run = with_action("add-member", "n1", "20ms").await;
    run.model.facts().ignores_actions = true;
    let first = run.start_nemesis().await;
    run.model.until(|facts| !facts.actions.is_empty()).await;
    drop(first);
    run.model.facts().ignores_actions = false;
    run.model.facts().actions.clear();

    assert_eq!(run.run_once().await.invalid_reasons(&run.plan), [""; 0]);
    let facts = run.model.facts();
    assert_eq!(facts.actions, ["add-member n6", "remove-member n6"].repeat(2));
    assert_eq!((facts.victims_of(&Action::Wipe).len(), &facts.states[&SPARE]), (2, &State::Stopped));
}

#[tokio::test(start_paused = true)]
async fn an_action_may_take_nearly_all_of_its_limit_in_one_attempt() {
    let compact = script("", &step(0, 20, "action = { name = 'compact', nodes = 'n1' }"));
    for (percent, is_confirmed) in [(90, true), (110, false)] {
        let mut run =
            Run::new(&format!("{compact}[store.actions]\ncompact = {{ run = ['a'], probe = ['b'] }}")).await;
        run.plan.store.ready.heal = Duration::from_secs(5);
        run.model.facts().action_probe_takes = run.plan.store.ready.heal * percent / 100;
        assert_eq!(run.run_once().await.injections().any(|each| each.is_confirmed()), is_confirmed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_that_draws_upgrades_must_reach_the_last_build() {
    let upgrade = script("", &step(0, 20, "action = { name = 'upgrade', nodes = 'n1' }"));
    let store = "builds = ['v1', 'v2', 'v3']\nenv.BUILD = '{{ node.build }}'";
    for (upgrades, is_missed) in [(1, true), (2, false)] {
        let mut run = Run::with_store(store, &upgrade.repeat(upgrades)).await;
        let journal = run.run_once().await;
        run.plan.faults.kinds = Run::with_store(store, "kinds = ['action']").await.plan.faults.kinds;
        let reasons = journal.invalid_reasons(&run.plan).join("; ");
        assert_eq!(reasons.contains("as far as the build v3"), is_missed, "{reasons}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_restart_of_a_rolling_action_is_counted() {
    let journal = with_action("restart", "all", "20ms").await.run_once().await;
    assert_eq!(results::journal::Coverage::of(&journal, Duration::from_secs(1)).restarts, 5);
}

#[tokio::test(start_paused = true)]
async fn a_restart_waits_until_the_store_is_ready_after_that_of_an_earlier_step() {
    let restart = |at, node| step(at, at + 20, &format!("action = {{ name = 'restart', nodes = '{node}' }}"));
    let mut run = with_steps(&(restart(0, "n1") + &restart(50, "n2"))).await;
    run.plan.store.ready.heal = Duration::from_secs(30);
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.victims_of(&Action::Terminate).is_empty()).await;
    run.model.facts().never_ready = true;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(run.model.facts().victims_of(&Action::Terminate).len(), 1);
    run.model.facts().never_ready = false;
    assert_eq!(run.run_to_end(nemesis).await.invalid_reasons(&run.plan), [""; 0]);
    assert_eq!(run.model.facts().victims_of(&Action::Terminate).len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_scripts_second_restart_does_not_wait_for_the_heal_of_the_fault_that_it_is_to_overlap() {
    let restart = |at, node| step(at, at + 20, &format!("action = {{ name = 'restart', nodes = '{node}' }}"));
    let steps = [step(0, 20_000, "pause = 'n5'"), restart(500, "n1"), restart(3000, "n2")];
    let mut run = with_steps(&steps.concat()).await;
    run.plan.store.ready.heal = Duration::from_secs(30);
    let _nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.victims_of(&Action::Terminate).is_empty()).await;
    run.model.facts().never_ready = true;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(run.model.facts().victims_of(&Action::Terminate).len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_rolling_restart_goes_no_further_than_a_node_that_does_not_come_back() {
    for (never_ready, restarted) in [(false, 5), (true, 1)] {
        let run = with_action("restart", "all", "20ms").await;
        run.model.facts().never_ready = never_ready;
        assert_eq!(run.run_once().await.invalid_reasons(&run.plan).is_empty(), !never_ready);
        assert_eq!(run.model.facts().victims_of(&Action::Terminate).len(), restarted);
    }
}

#[tokio::test(start_paused = true)]
async fn each_declared_action_occurs_however_short_the_load_and_a_run_without_one_is_invalid() {
    for scheduler in ["search", "rounds"] {
        let actions = "restart = {}\nflush = { run = ['db'], probe = ['db'] }\nvacuum = { run = ['db'], probe = ['db'] }";
        let run =
            Run::new(&format!("kinds = ['action']\nscheduler = '{scheduler}'\n[store.actions]\n{actions}"))
                .await;
        let mut journal = run.run_once().await;
        run.assert_valid(&journal);
        journal.journal.episodes.retain(|episode| !episode.faults[0].to_string().contains("vacuum"));
        run.assert_invalid(&journal, "the declared action vacuum was never carried out");
    }
}

/// n1 and n2 neither vote nor have the action, and the leader is one of them.
#[tokio::test(start_paused = true)]
async fn a_majority_is_of_one_group_and_an_action_falls_on_a_group_that_has_it() {
    for seed in 0..5 {
        let mut run = Run::new(
            "kinds = ['kill', 'action']\ntune.kill.targets = ['majority']\n[store.actions]\nrestart = {}",
        )
        .await;
        let groups = format!(
            "seed = {seed}\nstore = {{ port = 1, adapter.kind = 'refstore', groups = [
                {{ name = 'proxies', nodes = 2, command = ['db'], votes = false, exempt = ['kill'] }},
                {{ name = 'replicas', nodes = 3, command = ['db'], actions.restart = {{}} }},
            ] }}"
        );
        let grouped = Plan::parse(&groups, Path::new("groups.toml"), &Overrides::default()).unwrap();
        (run.plan.seed, run.plan.store) = (grouped.seed, grouped.store);
        run.assert_valid(&run.run_once().await);
        let facts = run.model.facts();
        let (killed, restarted) = (facts.victims_of(&Action::Kill), facts.victims_of(&Action::Terminate));
        assert_eq!((killed.len(), killed[0].len(), restarted.len()), (1, 2, 1));
        assert!(killed[0].union(&restarted[0]).all(|node| node.0 >= 2), "{killed:?} {restarted:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_member_is_not_removed_until_the_first_has_caught_up() {
    let step = |at: u64, node: &str| {
        let action = format!("{{ name = 'replace-member', nodes = '{node}' }}");
        format!("{{ at = '{at}ms', until = '{}ms', fault.action = {action} }},", at + 20)
    };
    let actions = "[store.actions]\nadd-member = {}\nremove-member = {}";
    for (never_ready, wiped) in [(false, 2), (true, 1)] {
        let run = Run::new(&(script("", &(step(0, "n1") + &step(100, "n2"))) + actions)).await;
        run.model.facts().never_ready = never_ready;
        assert_eq!(run.run_once().await.invalid_reasons(&run.plan).is_empty(), !never_ready);
        assert_eq!(run.model.facts().victims_of(&Action::Wipe).len(), wiped);
    }
}

/// The store carries out no action until the pause, which outlasts the action's limit, has been healed.
#[tokio::test(start_paused = true)]
async fn an_optional_action_that_other_faults_hold_up_is_not_reached_and_a_change_is_finished_afterwards() {
    for (name, last_attempt) in [("flush", "flush n1"), ("remove-member", "add-member n1")] {
        let steps = format!(
            "{{ at = '0s', until = '1s', fault.pause = 'n2' }},
             {{ at = '0s', until = '20ms', within = '50ms', fault.action = {{ name = '{name}', nodes = 'n1' }} }}"
        );
        let actions = "add-member = {}\nremove-member = {}\nflush = { run = ['db'], probe = ['db'] }";
        let run =
            Run::new(&format!("{}optional = true\n[store.actions]\n{actions}", script("", &steps))).await;
        run.model.facts().ignores_actions = true;
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.victims_of(&Action::Resume).is_empty()).await;
        run.model.facts().ignores_actions = false;
        let journal = run.run_to_end(nemesis).await;
        assert_eq!((journal.episodes.len(), journal.faults().len(), journal.not_reached().len()), (1, 1, 1));
        assert!(matches!(journal.episodes[0].ending, Some(Ending::Recovered(_))));
        let facts = run.model.facts();
        assert!(facts.is_healthy() && facts.removed.is_empty());
        assert_eq!(facts.actions.last().unwrap(), last_attempt);
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_knows_that_a_node_may_exit_while_it_leaves() {
    for (node, crashes) in [(NodeId(1), 0), (NodeId(2), 1)] {
        let run = with_action("remove-member", "n2", "20ms").await;
        run.model.facts().ignores_actions = true;
        let first = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions.is_empty()).await;
        drop(first);
        run.model.facts().ignores_actions = false;
        run.model.facts().exit(node, ExitStatus::Code(0));
        assert_eq!(failures(&run.run_once().await).len(), crashes, "{node}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_members_are_changed_before_a_disk_is_damaged_for_good() {
    for (seed, scheduler) in (0..8).zip([Strategy::Rounds, Strategy::Search].into_iter().cycle()) {
        let commands = "{ run = ['admin'], probe = ['admin'] }";
        let actions = format!("[store.actions]\nadd-member = {commands}\nremove-member = {commands}");
        let mut run = Run::new(&format!("kinds = ['wipe', 'action']\noverlap = 0.5\n{actions}")).await;
        (run.plan.seed, run.plan.faults.scheduler) = (seed, scheduler);
        run.assert_valid(&run.run_once().await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_on_the_first_build_is_upgraded_so_that_it_can_be_downgraded() {
    let step = "{ at = '0s', until = '20ms', fault.action = { name = 'downgrade', nodes = 'n1' } }";
    let store = "builds = ['old', 'new']\nactions.downgrade = {}\nenv.BUILD = '{{ node.build }}'";
    let run = Run::with_store(store, &script("", step)).await;
    run.assert_valid(&run.run_once().await);
    let build = |(action, _): &(Action, _)| match action {
        Action::Configure(configuration) => Some(configuration.env["BUILD"].clone()),
        _ => None,
    };
    assert_eq!(run.model.facts().actions_done.iter().filter_map(build).collect::<Vec<_>>(), ["new", "old"]);
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_is_left_to_the_retry_if_a_fault_that_was_to_overlap_it_has_failed() {
    let steps = step(0, 400, "pause = 'n2'") + &step(100, 300, "action = { name = 'upgrade', nodes = 'n1' }");
    let store = "builds = ['old', 'new']\nenv.BUILD = '{{ node.build }}'";
    let run = Run::with_store(store, &script("", &steps)).await;
    run.model.facts().refuses_once = Some(Action::Pause);
    let journal = run.run_once().await;
    run.assert_valid(&journal);
    assert_eq!((journal.episodes.len(), run.model.facts().victims_of(&Action::Terminate).len()), (2, 1));
}

/// The pause does nothing at first. A retry can't upgrade the node again, unless the script has also downgraded it.
#[tokio::test(start_paused = true)]
async fn only_a_fresh_cluster_makes_up_for_a_fault_that_an_upgrade_missed() {
    let action =
        |at, name: &str| step(at, at + 200, &format!("action = {{ name = '{name}', nodes = 'n1' }}"));
    for (pause_at, rest, is_valid) in
        [(50, String::new(), false), (300, String::new(), true), (50, action(500, "downgrade"), true)]
    {
        let steps = action(0, "upgrade") + &step(pause_at, pause_at + 100, "pause = 'n2'") + &rest;
        let store = "builds = ['old', 'new']\nactions.downgrade = {}\nenv.BUILD = '{{ node.build }}'";
        let run = Run::with_store(store, &script("", &steps)).await;
        run.model.facts().refuses_once = Some(Action::Pause);
        let journal = run.run_once().await;
        let harm = run.store.value(&nemesis::HARM).await.unwrap();
        if is_valid {
            run.assert_valid(&journal);
            assert_eq!((journal.episodes.len(), harm), (2, None));
            continue;
        }
        let (harm, why) = (harm.unwrap(), "action upgrade at n1 was done without pause of n2");
        assert!(harm.what.contains(why) && harm.lost.is_empty(), "{harm:?}");
        let [void] = &journal.episodes[..] else { panic!("the script was retried on the upgraded node") };
        // The verdict would not count such a retry either.
        let ending = Some(results::journal::Ending::Recovered(harm.since));
        let episodes = vec![void.clone(), results::journal::Episode { ending, ..void.clone() }];
        let reasons = results::journal::Journal { episodes, ..Default::default() }.invalid_reasons(&run.plan);
        assert!(format!("{reasons:?}").contains(why), "{reasons:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_restarts_a_node_that_exits_while_it_waits_for_the_store() {
    let mut run = Run::new(&script("", &step(0, 1000, "kill = 'n1'"))).await;
    run.plan.store.ready.heal = Duration::from_secs(5);
    run.plan.store.expected_exits =
        vec![ExpectedExit { helper: false, code: Some(7), signal: None, after: [].into() }];
    let first = run.start_nemesis().await;
    run.model.until(|facts| !facts.victims_of(&Action::Kill).is_empty()).await;
    drop(first);
    run.model.facts().never_ready = true;
    let second = run.start_nemesis().await;
    sleep(Duration::from_secs(1)).await;
    run.model.facts().exit(NodeId(0), ExitStatus::Code(7));
    run.model.facts().never_ready = false;
    let journal = run.run_to_end(second).await;
    assert_eq!(failures(&journal), [""; 0]);
    run.assert_valid(&journal);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_lingers_at_sigterm_loses_its_clients_once() {
    let run = with_action("restart", "n1", "20ms").await;
    run.model.facts().lingers = true;
    let _nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.terminating.is_empty()).await;
    let reset = Action::ResetConnections(Resets { of_nodes: false, of_clients: true, every: Duration::MAX });
    for (seconds, resets) in [(2, 0), (2, 1), (4, 1)] {
        sleep(Duration::from_secs(seconds)).await;
        assert_eq!(run.model.facts().victims_of(&reset).len(), resets);
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_waits_for_a_node_that_is_stopping_and_kills_it_only_if_it_must() {
    for stops in [true, false] {
        let run = with_action("restart", "n1", "20ms").await;
        run.model.facts().lingers = true;
        let first = run.start_nemesis().await;
        run.model.until(|facts| !facts.terminating.is_empty()).await;
        drop(first);
        run.model.facts().lingers = false;
        let second = run.start_nemesis().await;
        sleep(Duration::from_secs(5)).await;
        if stops {
            run.model.facts().terminating.clear();
            run.model.facts().states.insert(NodeId(0), State::Stopped);
        }
        let journal = run.run_to_end(second).await;
        assert_eq!(failures(&journal), [""; 0]);
        assert_eq!(journal.invalid_reasons(&run.plan), [""; 0]);
        assert_eq!(journal.unplanned().len(), 1, "only the failover is unplanned");
        assert_eq!(run.model.facts().victims_of(&Action::Kill).len(), usize::from(!stops));
    }
}

/// The server gets its own SIGTERM 10 s after its wrapper.
#[tokio::test(start_paused = true)]
async fn the_time_to_stop_counts_from_the_servers_own_sigterm() {
    for is_replaced in [false, true] {
        for (delay, takes, is_killed) in [(10, 19, false), (10, 25, true), (0, 15, true), (1000, 50, true)] {
            let run = with_action("restart", "n1", "20ms").await;
            run.model.facts().lingers = true;
            run.model.facts().stop_delay = Duration::from_secs(delay);
            let first = run.start_nemesis().await;
            run.model.until(|facts| !facts.terminating.is_empty()).await;
            run.model.facts().lingers = false;
            let _nemesis = if is_replaced { (drop(first), run.start_nemesis().await).1 } else { first };
            sleep(Duration::from_secs(takes)).await;
            let kills = run.model.facts().victims_of(&Action::Kill).len();
            assert_eq!(kills, usize::from(is_killed), "{is_replaced} {delay} {takes}");
        }
    }
}

/// The store may have stood still too, as in a frozen container.
#[tokio::test(start_paused = true)]
async fn a_stall_of_the_nemesis_is_no_part_of_the_time_to_stop() {
    for is_replaced in [false, true] {
        let run = with_action("restart", "n1", "20ms").await;
        run.model.facts().lingers = true;
        let first = run.start_nemesis().await;
        run.model.until(|facts| !facts.terminating.is_empty()).await;
        run.model.facts().lingers = false;
        let _nemesis = if is_replaced { (drop(first), run.start_nemesis().await).1 } else { first };
        sleep(Duration::from_secs(1)).await;
        advance(Duration::from_secs(25)).await;
        for (wait, kills) in [(8, 0), (2, 1)] {
            sleep(Duration::from_secs(wait)).await;
            assert_eq!(run.model.facts().victims_of(&Action::Kill).len(), kills, "{is_replaced}");
        }
    }
}

/// The limit is 300 ms, and counts from the heal of any other fault.
#[tokio::test(start_paused = true)]
async fn a_limit_that_is_missed_between_two_nodes_of_a_rolling_restart_is_a_store_failure() {
    for (paused_until, unready_for, has_failed) in
        [(None, 200, false), (None, 450, true), (Some(200), 450, false), (Some(100), 550, true)]
    {
        let pause = paused_until.map_or(String::new(), |until| step(0, until, "pause = 'n5'"));
        let run = with_steps(&(step(0, 20, "action = { name = 'restart', nodes = 'n1 n2' }") + &pause)).await;
        run.model.facts().never_ready = true;
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.victims_of(&Action::Terminate).is_empty()).await;
        sleep(Duration::from_millis(unready_for)).await;
        run.model.facts().never_ready = false;
        let journal = run.run_to_end(nemesis).await;
        assert_eq!(failures(&journal), Vec::from_iter(has_failed.then_some(NO_RECOVERY)), "{paused_until:?}");
        assert_eq!((journal.invalid_reasons(&run.plan), journal.unserved), (vec![], None));
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_never_stays_up_has_not_been_added_whatever_other_faults_there_are() {
    for other in [String::new(), step(0, 5000, "pause = 'n5'")] {
        for aborts in [None, Some(SPARE)] {
            let run =
                with_steps(&(step(0, 20, "action = { name = 'add-member', nodes = 'n1' }") + &other)).await;
            run.model.facts().aborts = aborts;
            let journal = run.run_once().await;
            let is_valid = journal.invalid_reasons(&run.plan).is_empty() && journal.unserved.is_none();
            assert_eq!(is_valid, aborts.is_none(), "{other}");
            assert_eq!(failures(&journal), [""; 0]);
        }
    }
}

/// n2 is ready again 450 ms after its restart, and the limit is 300 ms. No limit runs while n5 is paused.
#[tokio::test(start_paused = true)]
async fn a_successor_does_not_renew_the_limit_between_two_nodes_of_a_rolling_restart() {
    for (paused, unready_for, passes) in
        [(None, 280, true), (None, 450, false), (Some((0, 50)), 480, false), (Some((50, 1000)), 450, true)]
    {
        let pause = paused.map_or(String::new(), |(at, until)| step(at, until, "pause = 'n5'"));
        let run =
            with_steps(&(step(0, 200, "action = { name = 'restart', nodes = 'n2 n3' }") + &pause)).await;
        run.model.facts().never_ready = true;
        let first = run.start_nemesis().await;
        run.model.until(|facts| !facts.victims_of(&Action::Terminate).is_empty()).await;
        sleep(Duration::from_millis(250)).await;
        drop(first);
        let second = run.start_nemesis().await;
        sleep(Duration::from_millis(unready_for - 250)).await;
        run.model.facts().never_ready = false;
        let journal = run.run_to_end(second).await;
        let is_valid = journal.invalid_reasons(&run.plan).is_empty() && journal.unserved.is_none();
        assert_eq!(is_valid && failures(&journal).is_empty(), passes, "{paused:?} {unready_for}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_is_not_blamed_for_a_node_that_awaits_its_restart_after_a_full_disk() {
    let add = step(0, 200, "action = { name = 'add-member', nodes = 'n1' }");
    let run = with_steps(&(add + &step(50, 100, "disk-full = { nodes = 'n2' }"))).await;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.disk_faults.is_empty()).await;
    run.model.facts().await_a_restart.insert(NodeId(1));
    let journal = run.run_to_end(nemesis).await;
    assert_eq!(journal.invalid_reasons(&run.plan), [""; 0]);
    assert_eq!((journal.episodes.len(), failures(&journal).len()), (1, 0));
}

/// The store is never ready while n5 is paused, so the spare is not seen to join.
#[tokio::test(start_paused = true)]
async fn a_spare_that_crashes_some_time_after_each_start_does_not_pass() {
    for (is_paused, crashes, is_valid, has_failed) in
        [(false, usize::MAX, false, true), (true, usize::MAX, false, false), (true, 1, true, false)]
    {
        let pause = if is_paused { step(0, 12_000, "pause = 'n5'") } else { String::new() };
        let run =
            with_steps(&(step(0, 3000, "action = { name = 'add-member', nodes = 'n1' }") + &pause)).await;
        let crash = async {
            for _ in 0..crashes {
                run.model.until(|facts| facts.states[&SPARE] == State::Running).await;
                sleep(Duration::from_millis(1700)).await;
                let mut facts = run.model.facts();
                if facts.states[&SPARE] == State::Running {
                    facts.exit(SPARE, ExitStatus::Signal("SIGABRT".into()));
                }
            }
            std::future::pending().await
        };
        let journal = tokio::select! { journal = run.run_once() => journal, never = crash => never };
        assert_eq!(!failures(&journal).is_empty(), has_failed, "{is_paused} {crashes}");
        assert!(has_failed || journal.invalid_reasons(&run.plan).is_empty() == is_valid, "{crashes}");
    }
}

/// The limit is 300 ms from the spare's start, and there is no nemesis from 200 ms to 250 ms.
#[tokio::test(start_paused = true)]
async fn a_successor_does_not_renew_the_limit_while_a_spare_is_present() {
    for (unready_for, passes) in [(280, true), (450, false)] {
        let run = with_action("add-member", "n1", "20ms").await;
        run.model.facts().never_ready = true;
        let first = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions.is_empty()).await;
        sleep(Duration::from_millis(200)).await;
        drop(first);
        sleep(Duration::from_millis(50)).await;
        let second = run.start_nemesis().await;
        sleep(Duration::from_millis(unready_for - 250)).await;
        run.model.facts().never_ready = false;
        let journal = run.run_to_end(second).await;
        assert_eq!(failures(&journal), [""; 0]);
        assert_eq!(journal.invalid_reasons(&run.plan), [""; 0]);
        assert_eq!(journal.unserved.is_none(), passes, "{unready_for}");
    }
}

/// n5 has served since its disk error, and has not been restarted. The limit is 300 ms.
#[tokio::test(start_paused = true)]
async fn a_disk_error_of_an_earlier_episode_does_not_lift_the_limit_of_a_rolling_restart() {
    for (unready_for, passes) in [(200, true), (450, false)] {
        let error = script("", &step(0, 50, "disk-error = { nodes = 'n5', operation = 'sync' }"));
        let restart =
            script("", &step(0, 20, "action = { name = 'restart', nodes = 'n1 n2' }")) + "start = '5s'\n";
        let run = Run::new(&format!("{error}{restart}[store.actions]\nrestart = {{}}")).await;
        let nemesis = run.start_nemesis().await;
        run.until_journalled(|journal| journal.episodes.first().is_some_and(|it| it.ending.is_some())).await;
        run.model.facts().never_ready = true;
        run.model.until(|facts| !facts.victims_of(&Action::Terminate).is_empty()).await;
        sleep(Duration::from_millis(unready_for)).await;
        run.model.facts().never_ready = false;
        let journal = run.run_to_end(nemesis).await;
        assert_eq!(failures(&journal), [""; 0]);
        assert_eq!(journal.invalid_reasons(&run.plan), [""; 0]);
        assert_eq!(journal.unserved.is_none(), passes, "{unready_for}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_that_ends_in_a_kill_is_unconfirmed_and_excuses_a_loss_unless_the_plan_kills() {
    for (other, is_excess) in [("pause = 'n1'", true), ("kill = 'n1'", false)] {
        let restart = step(0, 20, "action = { name = 'restart', nodes = 'n1' }");
        let mut run = with_steps(&(restart + &step(100, 200, other))).await;
        run.plan.store.tolerates.damaged_disks = 0;
        run.model.facts().lingers = true;
        let journal = run.run_once().await;
        run.assert_invalid(&journal, "n1 was killed 10s after SIGTERM");
        assert_eq!(run.model.facts().states[&NodeId(0)], State::Running);
        assert_eq!(run.excess_kill().is_some(), is_excess, "{other}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_may_take_as_long_to_stop_as_to_recover() {
    let mut run = with_action("restart", "n1", "20ms").await;
    run.plan.store.ready.heal = Duration::from_secs(30);
    run.model.facts().lingers = true;
    let nemesis = run.start_nemesis().await;
    sleep(Duration::from_secs(25)).await;
    run.model.facts().terminating.clear();
    run.model.facts().states.insert(NodeId(0), State::Stopped);
    assert_eq!(run.run_to_end(nemesis).await.invalid_reasons(&run.plan), [""; 0]);
    assert_eq!(run.model.facts().victims_of(&Action::Kill), []);
}

#[tokio::test(start_paused = true)]
async fn a_spare_joins_with_the_oldest_build_that_a_member_runs() {
    for (upgraded, build) in [("all", "new"), ("n1 n2", "old")] {
        let steps = step(0, 20, &format!("action = {{ name = 'upgrade', nodes = '{upgraded}' }}"))
            + &step(100, 120, "action = { name = 'add-member', nodes = 'n1' }");
        let store = "spares = 1\nbuilds = ['old', 'new']\nenv.BUILD = '{{ node.build }}'
            actions = { add-member = {}, remove-member = {} }";
        let run = Run::with_store(store, &script("", &steps)).await;
        run.model.facts().states.insert(SPARE, State::Stopped);
        run.model.facts().removed.insert(SPARE);
        assert_eq!(run.run_once().await.invalid_reasons(&run.plan), [""; 0]);
        let of_the_spare = |(action, nodes): &(Action, results::journal::Nodes)| match action {
            Action::Configure(configuration) if nodes.contains(&SPARE) => {
                Some(configuration.env["BUILD"].clone())
            }
            _ => None,
        };
        assert_eq!(Vec::from_iter(run.model.facts().actions_done.iter().filter_map(of_the_spare)), [build]);
    }
}

/// The model's probe passes for good once its action has been run.
#[tokio::test(start_paused = true)]
async fn a_probe_must_fail_before_the_first_use_of_its_action_and_is_not_tested_again_by_a_successor() {
    for passes_from_the_start in [false, true] {
        let flush = script("", &step(0, 1000, "action = { name = 'flush', nodes = 'n1' }"));
        let run = Run::with_store("actions.flush = { run = ['db'], probe = ['db'] }", &flush).await;
        run.model.facts().actions.extend(passes_from_the_start.then(|| "flush".to_owned()));
        let first = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions.is_empty()).await;
        drop(first);
        assert_eq!(run.run_once().await.invalid_reasons(&run.plan).is_empty(), !passes_from_the_start);
    }
}
