//! A required script counts only if one run of it had its nodes, links, files and order.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_step_does_not_count_for_the_nodes_that_were_dead_throughout() {
    for fault in [
        "pause = 'all'",
        "clock-jump = { nodes = 'all', by = '+1s' }",
        "cpu-starvation = { nodes = 'all', percent = 10 }",
    ] {
        let run = Run::new(&script("", &(step(0, 900, "power-loss = 'n5'") + &step(200, 600, fault)))).await;
        let journal = run.run_once().await;
        run.assert_invalid(&journal, "only n1 n2 n3 n4 met it, and all of n1 n2 n3 n4 n5 must");
        assert_eq!(journal.faults()[1].nodes, ["n1", "n2", "n3", "n4"], "{fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hold_does_not_count_for_a_sender_that_sent_nothing() {
    let hold = step(200, 600, "link-hold = { from = 'n1 n2', to = 'rest', one_way = true }");
    let run = Run::new(&script("", &(step(0, 900, "kill = 'n2'") + &hold))).await;
    run.assert_invalid(&run.run_once().await.journal, "only n1 met it");
}

#[tokio::test(start_paused = true)]
async fn a_hold_counts_for_a_live_and_silent_sender_if_it_held_anothers_packets() {
    let hold = step(200, 600, "link-hold = { from = 'n1 n2', to = 'rest', one_way = true }");
    let run = Run::new(&script("", &hold)).await;
    run.model.facts().silent_senders = [NodeId(1)].into();
    run.assert_valid(&run.run_once().await);

    let run = Run::new(&script("", &hold)).await;
    run.model.facts().silent_senders = [NodeId(0), NodeId(1)].into();
    run.assert_invalid(&run.run_once().await.journal, "the store never reached link-hold");
}

#[tokio::test(start_paused = true)]
async fn only_an_optional_script_damages_a_file_that_it_did_not_name() {
    let script = script("", &step(0, 50, "bit-flip = { nodes = 'n1 n2', bits = 1, files = ['wal'] }"));
    for (lacking, why) in [(0..1, "only n2 met it"), (0..2, "the store never reached bit-flip")] {
        for optional in [false, true] {
            let run = Run::new(&format!("{script}optional = {optional}")).await;
            run.model.facts().lack_named_files = lacking.clone().map(NodeId).collect();
            let journal = run.run_once().await;
            if optional {
                run.assert_valid(&journal);
                assert_eq!(journal.faults()[0].nodes, ["n1", "n2"]);
            } else {
                run.assert_invalid(&journal, why);
            }
        }
    }
}

/// The follower is elected in the first so many attempts. Its pause shows the test which node that is.
#[tokio::test(start_paused = true)]
async fn a_cut_between_a_node_and_itself_is_not_injected_and_its_script_is_tried_again() {
    for fault in ["partition = [{ from = 'N', to = 'R' }]", "link-hold = { from = 'N', to = 'R' }"] {
        for elections in [1, 4] {
            let steps = step(0, 50, "pause = 'R'") + &step(300, 400, fault);
            let run = Run::new(&script("L = 'leader', R = 'follower', N = 'current-leader'", &steps)).await;
            let nemesis = run.start_nemesis().await;
            for attempt in 0..elections {
                run.model.until(|facts| facts.victims_of(&Action::Pause).len() > attempt).await;
                let mut facts = run.model.facts();
                facts.leaders = Vec::from_iter(facts.victims_of(&Action::Pause).remove(attempt));
            }
            let journal = run.run_to_end(nemesis).await;
            if elections == 1 {
                run.assert_valid(&journal);
                assert!(journal.faults()[1].earlier_attempts[0].why.contains("on the other side"));
            } else {
                run.assert_invalid(&journal, "the current leader was the node on the other side");
            }
        }
    }
}

/// The store leaves its disk alone for the first 500 ms of the first so many attempts.
#[tokio::test(start_paused = true)]
async fn a_step_that_takes_effect_after_those_that_were_to_follow_it_is_tried_again() {
    let steps = "{ name = 'crash', at = '0s', within = '100ms', until = 'crash.start + 1s', \
                   fault.crash-point = { nodes = 'n2', at = ['*'] } },
                 { at = 'crash.start + 100ms', until = 'crash.start + 200ms', fault.kill = 'n3' }";
    for late_attempts in [1, 4] {
        let run = Run::new(&script("", steps)).await;
        let nemesis = run.start_nemesis().await;
        for _ in 0..late_attempts {
            run.model.facts().leaves_its_disk_alone = true;
            run.model.until(|facts| !facts.armed.is_empty()).await;
            sleep(Duration::from_millis(500)).await;
            run.model.facts().leaves_its_disk_alone = false;
            run.model.facts().use_disks();
        }
        let journal = run.run_to_end(nemesis).await;
        if late_attempts == 1 {
            run.assert_valid(&journal);
            let [crash, kill] = [0, 1].map(|step| journal.faults()[step].window.unwrap());
            assert!(crash.from.0 < kill.from.0);
        } else {
            run.assert_invalid(&journal, "took effect only after its `within` of 100ms");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeating_script_does_not_count_if_each_run_missed_another_step() {
    let slow = |node| step(0, 200, &format!("slow-disk = {{ nodes = '{node}', by = '1s' }}"));
    let mut run = Run::new(&(script("", &(slow("n1") + &slow("n2"))) + "repeat = true")).await;
    run.load.end = Time(0) + Duration::from_secs(2);
    run.model.facts().diskless = [NodeId(0)].into();
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.disk_faults_met.is_empty()).await;
    run.model.facts().leaves_its_disk_alone = true;
    run.model.until(|facts| facts.disk_faults_met.is_empty()).await;
    run.model.facts().diskless = [NodeId(1)].into();
    run.model.facts().leaves_its_disk_alone = false;
    let journal = run.run_to_end(nemesis).await;
    assert_eq!(Nodes::from_iter(journal.injections().flat_map(|each| each.affected())).len(), 2);
    run.assert_invalid(&journal, "the store never reached slow-disk");
}

#[tokio::test(start_paused = true)]
async fn a_step_whose_injection_is_late_still_holds_for_its_whole_time() {
    let run = Run::new(&script("", &step(0, 4000, "pause = 'n1'"))).await;
    run.model.facts().orders_take = Duration::from_millis(1900);
    let journal = run.run_once().await;
    let window = journal.episodes[0].faults[0].window.unwrap();
    assert!(window.until.since(window.from) >= Duration::from_millis(3750), "{window:?}");
}
