//! What agents do for a run, and what becomes of it afterwards.

use std::fs;
use std::os::unix::fs::MetadataExt;

use agent::{Bundle, RelativePath, Reservation};
use coordination::{Key, Machine, Role, RoleKind};
use e2e::Process;
use nix::sys::signal::Signal;

use crate::{Fleet, admitted, clock, eventually, nothing_is_left_of, populate, start_node, write};

#[tokio::test]
async fn as_root_files_reach_every_machine_once_and_a_node_sees_them_but_not_the_keys() {
    let fleet = Fleet::up(4, 1);
    let (red, source) = (fleet.access("team-red"), tempfile::tempdir().unwrap());
    write(&source.path().join("deep/greeting"), "hello");
    let shipped = || [("words".to_owned(), source.path().to_owned())].into();
    let cached = || -> Vec<u64> {
        let files = (1..=4).flat_map(|m| fleet.data(format!("m{m}")).join("cache/red").read_dir().unwrap());
        files.map(|file| file.unwrap().metadata().unwrap().ino()).collect()
    };
    let (run, reservation) = admitted(&red, 4).await;
    Bundle::ship(shipped(), &reservation.agents).await.unwrap();
    let first = cached();
    assert_eq!(first.len(), 4);
    Reservation::release(&red, &run).await.unwrap();

    let (run, reservation) = admitted(&red, 4).await;
    Bundle::ship(shipped(), &reservation.agents).await.unwrap();
    assert_eq!(cached(), first);
    let (agent, key) = (&reservation.agents[3], fleet.credentials("agent").join("key.pem"));
    let script = format!("cat {} /files/words/deep/greeting; sleep 600", key.display());
    start_node(agent, &["sh", "-c", &script]).await;
    let log = fleet.data(&agent.machine().name).join(format!("runs/red/{run}/logs/n1.log"));
    eventually("the node has read its file", async || fs::read_to_string(&log).unwrap().contains("hello"))
        .await;
    assert!(!fs::read_to_string(&log).unwrap().contains("PRIVATE KEY"));
}

#[tokio::test]
async fn a_dead_runs_machine_is_cleaned_and_goes_to_the_next_in_line() {
    let fleet = Fleet::up(1, 1);
    let (red, blue) = (fleet.access("team-red"), fleet.access("team-blue"));
    let (dead, reservation) = admitted(&red, 1).await;
    let agent = reservation.agents[0].clone();
    populate(&red, &dead, &agent).await;
    drop(reservation);

    let (_, next) = admitted(&blue, 1).await;
    assert_eq!(Process::with_arguments(&[dead.as_str()]), []);
    assert!(next.agents[0].statuses().await.unwrap().is_empty());
    assert!(agent.admit(1).await.is_err());
    assert!(!agent.files(&RelativePath::default()).await.unwrap().is_empty(), "it was never archived");
}

#[tokio::test]
async fn as_root_an_agent_that_wakes_without_its_lease_kills_what_it_hosted_and_joins_as_a_new_incarnation() {
    let fleet = Fleet::up(2, 1);
    let red = fleet.access("team-red");
    let (run, reservation) = admitted(&red, 2).await;
    let (agent, key) = (&reservation.agents[1], Machine::ALL.key("m2"));
    let role = populate(&red, &run, agent).await;
    fleet.agent("m2").signal(Signal::SIGSTOP);
    Role::evict(&red.run(&run).unwrap(), role.kind, &role.name).await.unwrap();
    eventually("it has left the fleet", async || red.store.get(&key).await.unwrap().is_none()).await;
    fleet.agent("m2").signal(Signal::SIGCONT);

    nothing_is_left_of(&run).await;
    assert_ne!(red.store.wait_for(&key).await.unwrap().incarnation, agent.machine().incarnation);
    assert!(format!("{:#}", agent.statuses().await.unwrap_err()).contains("restarted"));
}

/// As when the request to start the role was delayed.
#[tokio::test]
async fn a_role_that_was_stopped_before_it_started_never_does() {
    let fleet = Fleet::up(1, 1);
    let (_, reservation) = admitted(&fleet.access("team-red"), 1).await;
    let agent = &reservation.agents[0];
    agent.stop(&clock(0).role.name()).await.unwrap();
    agent.launch(clock(0)).await.unwrap();
    assert!(agent.processes().await.unwrap().is_empty());
}

#[tokio::test]
async fn a_machine_whose_trials_went_wrong_is_tried_again() {
    let folder = tempfile::tempdir().unwrap();
    let scratch = folder.path().join("late");
    let fleet = Fleet::up_with(1, 1, &[("TMPDIR", scratch.to_str().unwrap())]);
    let (_, reservation) = admitted(&fleet.access("team-red"), 1).await;
    let can_host = async || reservation.agents[0].describe().await.unwrap().capabilities.nodes;
    assert!(can_host().await.is_err());
    fs::create_dir(&scratch).unwrap();
    assert_eq!(can_host().await, Ok(()));
}

#[tokio::test]
async fn a_replaced_nemesis_is_refused() {
    const LEADER_KEY: Key<()> = Key::new("office");
    let fleet = Fleet::up(1, 1);
    let red = fleet.access("team-red");
    let (run, reservation) = admitted(&red, 1).await;
    let store = red.run(&run).unwrap();
    let successor = async || {
        let revision = store.transaction().put(&LEADER_KEY, &()).commit().await.unwrap().unwrap();
        reservation.agents[0].clone().commanded_by(RoleKind::Nemesis, &store.fenced_by(&LEADER_KEY, revision))
    };
    let (old, new) = (successor().await, successor().await);
    old.set_network(&[]).await.unwrap();
    new.set_network(&[]).await.unwrap();
    assert!(format!("{:#}", old.set_network(&[]).await.unwrap_err()).contains("replaced"));
}

#[test]
fn no_path_from_a_peer_leaves_its_folder() {
    for hostile in ["/etc/passwd", "..", "a/../../b", "a//b", "./a", "a/", "a\0b", "a\nb", &"a".repeat(2000)]
    {
        assert!(serde_json::from_value::<RelativePath>(hostile.into()).is_err(), "{hostile:?}");
        assert!(serde_json::from_value::<coordination::RunId>(hostile.into()).is_err(), "{hostile:?}");
    }
}
