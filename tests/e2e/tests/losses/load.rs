//! Under load, every machine of the tester's is lost in turn.

use coordination::{Machine, Role, RoleKind};
use e2e::eventually;
use results::Phase;
use verdict::RunResult;

use crate::machine::Loss::{self, Cut, Freeze, Kill, Wipe};
use crate::rack::{DESK, Rack};
use crate::run::{Run, Subject};

const KINDS: [RoleKind; 6] = [
    RoleKind::Recorder,
    RoleKind::Driver,
    RoleKind::Checker,
    RoleKind::Nemesis,
    RoleKind::Clock,
    RoleKind::Controller,
];

#[tokio::test]
async fn as_root_each_machine_is_killed() {
    lose_each_machine(Subject::Correct, &[Kill]).await;
}

#[tokio::test]
async fn as_root_each_machine_is_frozen() {
    lose_each_machine(Subject::Correct, &[Freeze]).await;
}

#[tokio::test]
async fn as_root_each_machine_is_cut_off() {
    lose_each_machine(Subject::Correct, &[Cut]).await;
}

#[tokio::test]
async fn as_root_each_machine_is_wiped() {
    lose_each_machine(Subject::Correct, &[Wipe]).await;
}

#[tokio::test]
async fn as_root_one_lost_write_is_found_though_each_machine_is_lost_after_it() {
    lose_each_machine(Subject::Forgetful, &[Wipe, Cut, Kill, Freeze]).await;
}

/// The fleet has no machine to spare, so each successor must share one with another role.
#[tokio::test]
async fn as_root_each_machine_is_wiped_and_none_comes_back() {
    let mut run = Run::under_load(Rack::up(1).await, Subject::Correct, "60s").await;
    for kind in KINDS {
        let role = run.key_role(kind).await;
        assert_eq!(run.phase().await, Phase::Loading, "the load ended before the {kind}'s turn");
        run.lose(&role.machine, Wipe).await;
        run.await_replacements(&role.machine).await;
        run.progress().await;
    }
    assert_only_lost_nemeses_were_unplanned(&run.assert_expected_verdict().await);
}

/// Takes `losses` in rotation.
async fn lose_each_machine(subject: Subject, losses: &[Loss]) {
    let mut run = Run::under_load(Rack::up(3).await, subject, "90s").await;
    let mut losses = losses.iter().copied().cycle();
    let mut expected = Vec::new();
    for (kind, loss) in KINDS.into_iter().zip(&mut losses) {
        expected.extend(lose_a_role(&mut run, kind, loss).await);
    }
    lose_etcds_leader(&mut run, losses.next().unwrap()).await;
    lose_the_user(&mut run, losses.next().unwrap()).await;

    let result = run.assert_expected_verdict().await;
    for event in expected {
        assert!(result.events.iter().any(|told| told.what.contains(&event)), "{event}: {:#?}", result.events);
    }
    assert_only_lost_nemeses_were_unplanned(&result);
    assert!(result.record.machines >= 2, "lost copies were not restored");
}

/// Each nemesis that was lost may have left one episode to its successor.
fn assert_only_lost_nemeses_were_unplanned(result: &RunResult) {
    let lost = result.events.iter().filter(|told| told.what.starts_with("nemesis-")).count();
    let abandoned =
        result.unplanned.iter().all(|incident| incident.what.starts_with("the nemesis was lost during"));
    assert!(abandoned && result.unplanned.len() <= lost, "{lost} lost, but {:#?}", result.unplanned);
}

/// Returns the events that the result must list.
async fn lose_a_role(run: &mut Run, kind: RoleKind, loss: Loss) -> Vec<String> {
    let role = run.key_role(kind).await;
    assert_eq!(run.phase().await, Phase::Loading, "the load ended before the {kind}'s turn");
    run.lose(&role.machine, loss).await;
    run.await_replacements(&role.machine).await;
    let mut events = vec![format!("{} on {} was lost", role.name, role.machine)];
    // The other machines come back while they still hold their leases. This one comes back after its lease
    // has expired.
    if kind == RoleKind::Recorder {
        let (store, key) = (&run.rack.store, Machine::ALL.key(&role.machine));
        eventually("it has left the fleet", async || store.get(&key).await.unwrap().is_none()).await;
    }
    if kind == RoleKind::Recorder || matches!(loss, Kill | Wipe) {
        events.push(format!("machine {} rejoined the fleet", role.machine));
    }
    run.progress().await;
    run.rack.machine(&role.machine).recover(loss);
    events
}

async fn lose_etcds_leader(run: &mut Run, loss: Loss) {
    let leader = run.rack.etcd_leader();
    run.lose(format!("etcd{leader}"), loss).await;
    run.progress().await;
    assert_eq!(run.phase().await, Phase::Loading, "the load ended before etcd's turn");
    run.rack.recover_member(leader, loss).await;
}

async fn lose_the_user(run: &mut Run, loss: Loss) {
    run.lose(DESK, loss).await;
    assert_eq!(run.phase().await, Phase::Loading, "the load ended before the user's turn");
    run.progress().await;
    match loss {
        Freeze | Cut => run.rack.machine(DESK).recover(loss),
        Kill | Wipe => {
            run.rack.machine(DESK).recover(Cut);
            run.rack.run_command(&["fleet", "attach", run.id.as_str(), "--out=run"]);
        }
    }
}

/// The agent returns only after its lease has ended, so a write that it had sent before can't land.
#[tokio::test]
async fn as_root_a_drivers_crash_outlives_a_restart_of_its_agent_during_a_cut() {
    let mut run = Run::under_load(Rack::up(1).await, Subject::Correct, "1h").await;
    let Role { name, machine, .. } = run.key_role(RoleKind::Driver).await;
    let driver = e2e::Process::with_arguments(&[run.id.as_str(), name.as_str()]).remove(0);
    run.lose(&machine, Cut).await;
    driver.signal(nix::sys::signal::Signal::SIGABRT);
    let saved = run.folder_on(&machine).join(format!(".crashes/{name}"));
    eventually("the agent has seen the crash", async || saved.exists()).await;
    run.lose(&machine, Kill).await;
    let (store, key) = (run.rack.store.clone(), Machine::ALL.key(&machine));
    eventually("it has left the fleet", async || store.get(&key).await.unwrap().is_none()).await;
    [Cut, Kill].into_iter().for_each(|loss| run.rack.machine(&machine).recover(loss));
    eventually("it has joined again", async || store.get(&key).await.unwrap().is_some()).await;
    run.cancel().await;
    let result = run.result().await;
    let reasons = result.run_verdict.reasons();
    assert!(reasons.iter().any(|reason| reason.why.contains(&format!("{name} crashed"))), "{reasons:#?}");
}
