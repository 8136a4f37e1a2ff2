//! Faults that are timed by an event in a node, and fall on the nodes of that event.

use super::*;

const N3: NodeId = NodeId(2);

fn script(optional: bool, fault: &str) -> String {
    format!(
        "kinds = []
        [[faults.scripts]]
        name = 'aimed'
        optional = {optional}
        events.sync = {{ on.node = {{ nodes = 'all', matches = ['fsync *'], hold = true }}, within = '1s' }}
        steps = [{{ at = 'sync', until = 'sync + 50ms', fault.{fault} }}]"
    )
}

/// Runs `run` on a store in which only `node` has the event.
async fn with_event_at(run: &Run, node: NodeId) -> Judged {
    run.model.facts().diskless = (0..5).map(NodeId).filter(|other| *other != node).collect();
    let journal = run.run_once().await;
    run.assert_valid(&journal);
    journal
}

#[tokio::test(start_paused = true)]
async fn a_fault_falls_on_the_events_node_or_on_others_in_relation_to_it() {
    for (fault, expected) in [
        ("pause = 'sync.node'", "pause of n3"),
        ("kill = 'sync.peer'", "kill of n2"),
        ("kill = 'sync.node sync.leaders'", "kill of n2 n3"),
        ("power-loss = 'sync.replicas'", "power-loss of n1 n2 n4 n5"),
        ("partition = [{ from = 'sync.node sync.peer', to = 'rest' }]", "partition n2 n3 | n1 n4 n5"),
    ] {
        let journal = with_event_at(&Run::new(&script(false, fault)).await, N3).await;
        assert_eq!(journal.faults()[0].description, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn the_events_node_is_held_until_the_fault_is_in_force_and_the_others_are_let_go_at_once() {
    let run = Run::new(&script(false, "kill = 'sync.peer'")).await;
    run.model.facts().orders_take = Duration::from_millis(5);
    with_event_at(&run, N3).await;
    let facts = run.model.facts();
    let disarm = |held| {
        facts.actions_done.iter().position(|(action, nodes)| {
            matches!(action, Action::Disarm { .. }) && nodes.contains(&N3) == held
        })
    };
    let kill = facts.actions_done.iter().position(|(action, _)| *action == Action::Kill).unwrap();
    assert!(kill.max(disarm(false).unwrap()) < disarm(true).unwrap(), "{:?}", facts.actions_done);
}

#[tokio::test(start_paused = true)]
async fn without_its_event_a_fault_falls_on_no_node_and_only_an_optional_script_is_valid() {
    for optional in [true, false] {
        let run = Run::new(&script(optional, "kill = 'sync.node rest'")).await;
        run.model.facts().leaves_its_disk_alone = true;
        let journal = run.run_once().await;
        assert_eq!(run.model.facts().victims_of(&Action::Kill), []);
        assert!(run.model.facts().is_healthy());
        let reasons = journal.invalid_reasons(&run.plan);
        assert_eq!(reasons.iter().any(|why| why.contains("waited for `sync`")), !optional, "{reasons:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_saved_schedule_waits_for_the_event_again_on_whichever_node_has_it() {
    let first = Run::new(&script(false, "pause = 'sync.node'")).await;
    let saved = with_event_at(&first, N3).await.replay(&first.plan, first.load.start).to_toml().unwrap();
    let plan = Plan::parse(&saved, Path::new("schedule.toml"), &Overrides::default()).unwrap();
    let replayed = with_event_at(&Run { plan, ..Run::new("").await }, NodeId(4)).await;
    assert_eq!(replayed.faults()[0].description, "pause of n5");
}

#[tokio::test(start_paused = true)]
async fn a_successor_undoes_a_fault_whose_node_was_never_journalled() {
    let run = Run::new(&script(false, "slow-disk = { nodes = 'sync.node', by = '1s' }")).await;
    run.model.facts().diskless = [0, 1, 3, 4].map(NodeId).into();
    let lost = run.start_nemesis().await;
    run.model.until(|facts| !facts.disk_faults.is_empty()).await;
    drop(lost);
    with_event_at(&run, NodeId(4)).await;
    assert!(run.model.facts().is_healthy());
}
