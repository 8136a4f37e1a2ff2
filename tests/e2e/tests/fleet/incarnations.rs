//! A store must not run in an incarnation that etcd has not recorded, or an older copy of its disk would be
//! trusted.

use std::fmt::Debug;
use std::process::Command;

use agent::{Agent, Reservation, SurvivingState};
use coordination::{Key, RunId};
use e2e::output;
use rpc::Identity;
use sandbox::{Action, Incarnation, State};

use crate::{Fleet, N1, admitted, eventually, n1};

const LAST_INCARNATION: Key<Incarnation> = Key::new("incarnations/n1");

#[tokio::test]
async fn a_node_is_not_reported_present_until_its_incarnation_is_persisted() {
    let node = Unpersisted::make().await;
    let surviving_state = async || node.agent().surviving_state(N1[0]).await.ok();
    assert_eq!(surviving_state().await, None);

    node.allow_persisting();
    eventually("it is said to be there", async || surviving_state().await == Some(SurvivingState::Node))
        .await;
    node.assert_noted().await;
}

/// The nemesis starts any store that it finds stopped, without asking what remains of its node.
#[tokio::test]
async fn a_store_is_not_started_until_its_nodes_incarnation_is_persisted() {
    let node = Unpersisted::make().await;
    assert_denied(node.agent().act(&N1, &Action::Start).await);
    assert_eq!(node.agent().status(N1[0]).await.unwrap().state, State::Stopped);

    node.allow_persisting();
    assert!(node.agent().act(&N1, &Action::Start).await.unwrap()[0].confirmed);
    node.assert_noted().await;
}

/// A node that was made while etcd refused to record its incarnation. etcd takes every other write, so no
/// lease is lost.
struct Unpersisted {
    reservation: Reservation,
    run: RunId,
    fleet: Fleet,
}

impl Unpersisted {
    async fn make() -> Unpersisted {
        let fleet = Fleet::up(1, 1);
        let (run, reservation) = admitted(&fleet.access("team-red"), 1).await;
        let node = Unpersisted { reservation, run, fleet };
        node.forbid_persisting();
        assert_denied(node.agent().add_node(n1(&["sleep", "600"])).await);
        assert_eq!(node.agent().statuses().await.unwrap().len(), 1, "the node was not made");
        node
    }

    fn agent(&self) -> &Agent {
        &self.reservation.agents[0]
    }

    /// A range of keys leaves out its end, and `0` follows `/`.
    fn forbid_persisting(&self) {
        let (agent, incarnations) =
            (Identity::Agent.user(), format!("/faultline/teams/red/runs/{}/incarnations", self.run));
        self.etcdctl("user add root:root");
        self.etcdctl(&format!("user add {agent} --no-password"));
        self.etcdctl("role add forgetful");
        self.etcdctl("role grant-permission forgetful read / 0");
        self.etcdctl(&format!("role grant-permission forgetful write / {incarnations}/"));
        self.etcdctl(&format!("role grant-permission forgetful write {incarnations}0 0"));
        self.etcdctl(&format!("user grant-role {agent} forgetful"));
        self.etcdctl("auth enable");
    }

    fn allow_persisting(&self) {
        self.etcdctl("--user=root:root auth disable");
    }

    async fn assert_noted(&self) {
        let disk = self.fleet.data("m1").join(format!("disks/red/{}/n1/disk", self.run));
        let store = self.fleet.access("team-red").run(&self.run).unwrap();
        assert_eq!(store.value(&LAST_INCARNATION).await.unwrap(), Some(Incarnation::on(&disk).unwrap()));
    }

    fn etcdctl(&self, line: &str) {
        let mut command = Command::new("etcdctl");
        command.env_clear().current_dir(self.fleet.credentials("agent"));
        command.args([
            "--cacert=ca.pem",
            "--cert=cert.pem",
            "--key=key.pem",
            "--endpoints",
            &self.fleet.etcd,
        ]);
        output(command.args(["--dial-timeout=2m", "--command-timeout=2m"]).args(line.split(' ')));
    }
}

#[track_caller]
fn assert_denied(answer: anyhow::Result<impl Debug>) {
    let why = format!("{:#}", answer.unwrap_err());
    assert!(why.contains("permission denied"), "{why}");
}
