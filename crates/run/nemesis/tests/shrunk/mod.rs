//! A shrunk plan's scripts are optional and repeat. Its run confirms a fix only if each ran as written.

use super::*;

const AS_SHRUNK: &str = "optional = true\nrepeat = true\n";

fn assert_passes_and_misses(run: &Run, journal: &Journal, words: &str) {
    assert!(journal.invalid_reasons(&run.plan).is_empty() && journal.retries().next().is_none());
    let why = journal.missed_by_any_script(&run.plan).unwrap_or_default();
    assert!(why.contains(words), "{why:?}");
}

#[tokio::test(start_paused = true)]
async fn damage_to_another_file_confirms_no_fix() {
    let script = script("", &step(0, 50, "bit-flip = { nodes = 'n1 n2', bits = 1, files = ['wal'] }"));
    for flags in [AS_SHRUNK, "optional = true"] {
        let run = Run::new(&format!("{script}{flags}")).await;
        assert_eq!(run.run_once().await.missed_by_any_script(&run.plan), None);

        let run = Run::new(&format!("{script}{flags}")).await;
        run.model.facts().lack_named_files = [NodeId(1)].into();
        assert_passes_and_misses(&run, &run.run_once().await.journal, "no file of n2 matches");
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_that_too_few_nodes_met_confirms_no_fix() {
    let run =
        Run::new(&(script("", &step(0, 200, "slow-disk = { nodes = 'n1 n2', by = '1s' }")) + AS_SHRUNK))
            .await;
    run.model.facts().diskless = [NodeId(0)].into();
    assert_passes_and_misses(&run, &run.run_once().await.journal, "only n2 met it");
}

#[tokio::test(start_paused = true)]
async fn steps_in_the_wrong_order_confirm_no_fix() {
    let steps = "{ name = 'crash', at = '0s', within = '100ms', until = 'crash.start + 1s', \
                   fault.crash-point = { nodes = 'n2', at = ['*'] } },
                 { at = 'crash.start + 100ms', until = 'crash.start + 200ms', fault.kill = 'n3' }";
    let run = Run::new(&(script("", steps) + "optional = true")).await;
    run.model.facts().leaves_its_disk_alone = true;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.armed.is_empty()).await;
    sleep(Duration::from_millis(500)).await;
    run.model.facts().leaves_its_disk_alone = false;
    run.model.facts().use_disks();
    assert_passes_and_misses(&run, &run.run_to_end(nemesis).await.journal, "only after its `within`");
}

#[tokio::test(start_paused = true)]
async fn restores_that_repeat_have_values_to_keep_and_leave_a_third_of_the_load_unexcused() {
    let action = |name, nodes| {
        script("", &step(0, 200, &format!("action = {{ name = '{name}', nodes = '{nodes}' }}"))) + AS_SHRUNK
    };
    for scripts in [action("restore", "all"), action("backup", "n1") + &action("restore", "all")] {
        let tables = "[store.actions]\nbackup = { inside = true, run = ['save'] }\nrestore.run = ['load']
            [workload.model]\nname = 'eventual'\nmax_staleness = '100ms'";
        let mut run = Run::new(&format!("{scripts}{tables}")).await;
        run.load.end = Time(0) + Duration::from_secs(10);
        let journal = run.run_once().await;
        let (restores, lag) = (&journal.restores.finished, run.plan.backup_lag());
        assert!(restores.len() > 2 && restores[0].backup.since(Time(0)) > 2 * lag, "{restores:?}");
        assert!(restores.windows(2).all(|pair| pair[1].backup.since(pair[0].until) > 2 * lag));
        let excused = history::Restore::time_excused(restores, lag, Time(0));
        assert!(excused < Duration::from_secs(10) * 2 / 3, "{excused:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn steps_that_overlap_as_written_can_confirm_a_fix() {
    let steps = step(0, 400, "pause = 'n1'") + &step(100, 600, "kill = 'n2'");
    let run = Run::new(&(script("", &steps) + AS_SHRUNK)).await;
    assert_eq!(run.run_once().await.missed_by_any_script(&run.plan), None);
}

#[tokio::test(start_paused = true)]
async fn an_action_that_was_abandoned_after_its_first_node_confirms_no_fix() {
    let steps =
        step(0, 20, "action = { name = 'restart', nodes = 'all' }") + &step(0, 20, "client-cut = 'n5'");
    let run = Run::new(&(script("", &steps) + "optional = true\n[store.actions]\nrestart = {}")).await;
    let nemesis = run.start_nemesis().await;
    run.model.facts().never_ready = true;
    sleep(run.plan.faults.scripts[0].steps[0].wait_limit() + Duration::from_secs(1)).await;
    run.model.facts().never_ready = false;
    assert_passes_and_misses(&run, &run.run_to_end(nemesis).await.journal, "abandoned at n2");
}

/// The original plan would have skipped the episode, since its node might be the leader.
#[tokio::test(start_paused = true)]
async fn a_power_loss_that_was_allowed_only_on_a_follower_needs_a_known_leader() {
    for (targets, leaders, is_injected) in [("follower", 1, true), ("follower", 0, false), ("one", 0, true)] {
        let script = script("F = 'follower'", &step(0, 200, "power-loss = 'F'"));
        let run = Run::new(&format!("tune.power-loss.targets = ['{targets}']\n{script}{AS_SHRUNK}")).await;
        run.model.facts().leaders.truncate(leaders);
        let journal = run.run_once().await;
        assert_eq!(journal.injections().any(|it| it.is_confirmed()), is_injected, "{targets} {leaders}");
    }
}
