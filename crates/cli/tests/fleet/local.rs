//! The private agent of a run on one machine leaves nothing behind, whoever dies.

use agent::Local;
use fleet::Role;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::{FAULTLINE, admitted, eventually, nothing_is_left_of, populate, processes};

#[tokio::test]
async fn a_dead_role_loses_its_seat_and_is_still_counted() {
    let folder = tempfile::tempdir().unwrap();
    let local = Local::start(FAULTLINE.as_ref(), folder.path()).await.unwrap();
    let (run, reservation) = admitted(&local.access, 1).await;
    let agent = &reservation.agents[0];
    let role = populate(&local.access, &run, agent).await;

    agent.stop(&role.name).await.unwrap();
    assert!(agent.processes().await.unwrap()[0].ended.is_some());
    let store = local.access.run(&run).unwrap();
    eventually("its seat is empty", async || store.values(&Role::ALL).await.unwrap().is_empty()).await;
    let cost = agent.cost().await.unwrap();
    let usage = cost.iter().find(|usage| usage.process == role.name.as_str()).unwrap();
    assert!(!usage.cpu.is_zero() && usage.peak_memory_bytes > 0);

    local.stop().await.unwrap();
    assert_eq!(processes(&[run.as_str()]), []);
    assert!(!folder.path().join(".scratch").exists());
}

#[tokio::test]
async fn the_agent_clears_up_when_its_parent_has_gone() {
    let folder = tempfile::tempdir().unwrap();
    let local = Local::start(FAULTLINE.as_ref(), folder.path()).await.unwrap();
    let (run, reservation) = admitted(&local.access, 1).await;
    populate(&local.access, &run, &reservation.agents[0]).await;
    drop(local);
    nothing_is_left_of(&run).await;
    eventually("the disks are gone", async || !folder.path().join(".scratch").exists()).await;
}

#[tokio::test]
async fn killing_the_agent_kills_even_a_frozen_role() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = Local::start(FAULTLINE.as_ref(), folder.path()).await.unwrap();
    let (run, reservation) = admitted(&local.access, 1).await;
    populate(&local.access, &run, &reservation.agents[0]).await;
    let role = processes(&["clock", run.as_str()])[0];
    kill(role, Signal::SIGSTOP).unwrap();
    let status = std::fs::read_to_string(format!("/proc/{role}/status")).unwrap();
    let parent = status.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap();
    kill(Pid::from_raw(parent.trim().parse().unwrap()), Signal::SIGKILL).unwrap();

    local.died().await;
    nothing_is_left_of(&run).await;
    local.stop().await.unwrap();
    assert!(!folder.path().join(".scratch").exists());
}
