//! A restore waits for the drivers.

use std::time::Duration;

use agent::{RESTORE_ACKS, RESTORE_NOTICE};
use coordination::{Key, Role, RoleKind};
use sandbox::Action;
use tokio::time::sleep;

use crate::{Run, script};

fn driver() -> Key<Role> {
    Role::key(RoleKind::Driver, &RoleKind::Driver.role(0))
}

async fn with_a_driver() -> Run {
    let step = r#"{ at = "0s", until = "1s", fault.action = { name = "restore", nodes = "all" } }"#;
    let tables = r#"[store.actions]
        backup = { inside = true, run = ["save"] }
        restore.run = ["load"]
        [workload.model]
        name = "eventual"
        max_staleness = "0s""#;
    let run = Run::new(&format!("{}{tables}", script("", step))).await;
    let (kind, socket) = (RoleKind::Driver, ([127, 0, 0, 1], 1).into());
    let address = rpc::Address { socket, owner: rpc::Identity::Agent, service: "driver".into() };
    let role = Role { kind, name: kind.role(0), machine: "m1".parse().unwrap(), address };
    run.store.put(&driver(), &role).await.unwrap();
    run
}

fn has_restored(run: &Run) -> bool {
    !run.model.facts().victims_of(&Action::Kill).is_empty()
}

#[tokio::test(start_paused = true)]
async fn a_restore_begins_once_each_driver_has_acknowledged_it_or_is_gone() {
    for is_evicted in [false, true] {
        let run = with_a_driver().await;
        let _nemesis = run.start_nemesis().await;
        sleep(Duration::from_secs(10)).await;
        assert!(!has_restored(&run));
        match is_evicted {
            true => run.store.delete(&driver()).await.unwrap(),
            false => run.store.put(&RESTORE_ACKS.key("driver-0"), &1).await.unwrap(),
        }
        sleep(Duration::from_millis(500)).await;
        assert!(has_restored(&run));
        assert!(run.store.value(&RESTORE_NOTICE).await.unwrap().unwrap().is_over);
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_ends_the_notice_of_a_restore_that_never_began() {
    let run = with_a_driver().await;
    let lost = run.start_nemesis().await;
    assert!(!run.store.wait_for(&RESTORE_NOTICE).await.unwrap().is_over);
    drop(lost);
    assert!(run.start_nemesis().await.finish().await.confirmed);
    assert!(run.store.value(&RESTORE_NOTICE).await.unwrap().unwrap().is_over);
    assert!(!has_restored(&run));
}

#[tokio::test(start_paused = true)]
async fn a_restore_waits_for_no_reads_while_another_step_is_in_force() {
    for has_other_step in [false, true] {
        let mut run = with_a_driver().await;
        let cut = plan::Step::new(
            Duration::ZERO,
            Duration::from_secs(3),
            plan::Fault::ClientCut("n1".parse().unwrap()),
        );
        run.plan.faults.scripts[0].steps.extend(has_other_step.then_some(cut));
        let _nemesis = run.start_nemesis().await;
        assert_eq!(run.store.wait_for(&RESTORE_NOTICE).await.unwrap().is_urgent, has_other_step);
    }
}

#[tokio::test(start_paused = true)]
async fn no_command_begins_inside_a_node_while_another_is_being_restored() {
    let run = with_a_driver().await;
    run.model.facts().restoring = Some(history::NodeId(2));
    let _nemesis = run.start_nemesis().await;
    let backup = Action::Command(sandbox::NodeCommand::Begin(vec!["save".into()]));
    sleep(run.plan.store.ready.heal / 2).await;
    assert_eq!(run.model.facts().victims_of(&backup), []);
    run.model.facts().restoring = None;
    sleep(Duration::from_millis(500)).await;
    assert_eq!(run.model.facts().victims_of(&backup).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_restore_never_uses_the_backup_of_a_damaged_node() {
    let steps = r#"{ at = "0s", until = "1s", fault.bit-flip = { nodes = "n1", bits = 1 } },
        { at = "2s", until = "3s", fault.action = { name = "backup", nodes = "n1" } },
        { at = "4s", until = "5s", fault.action = { name = "restore", nodes = "all" } }"#;
    let tables = r#"[store.actions]
        backup = { inside = true, run = ["save"] }
        restore.run = ["load"]
        [workload.model]
        name = "eventual"
        max_staleness = "0s""#;
    let run = Run::new(&format!("{}{tables}", script("", steps))).await;
    let _nemesis = run.start_nemesis().await;
    sleep(Duration::from_secs(30)).await;
    let backup = Action::Command(sandbox::NodeCommand::Begin(vec!["save".into()]));
    let [n1, n2] = [0, 1].map(|id| results::journal::Nodes::from([history::NodeId(id)]));
    assert_eq!(run.model.facts().victims_of(&backup), [n1, n2]);
}
