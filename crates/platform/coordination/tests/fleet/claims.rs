//! No two runs share a machine, and none starves.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coordination::backend::{Backend, Batch, Snapshot, Span, Waited};
use coordination::{
    Claim, Coordinator, Drain, Error, LeaseId, Machine, Needs, Queue, Revision, RunId, Team, Turn,
};
use futures::future::join_all;
use rpc::{Address, Identity};

use crate::Etcd;

fn team() -> Team {
    "red".parse().unwrap()
}

async fn add_machines(store: &Coordinator, count: usize) {
    let agent =
        Address { socket: "127.0.0.1:1".parse().unwrap(), owner: Identity::Agent, service: "agent".into() };
    for number in 0..count {
        let name = format!("m{number}").parse().unwrap();
        let machine = Machine {
            name,
            agent: agent.clone(),
            incarnation: 0,
            build: String::new(),
            cores: 1,
            memory_bytes: 1,
        };
        store.put(&Machine::ALL.key(&machine.name), &machine).await.unwrap();
    }
}

async fn enqueue(store: &Coordinator, wanted: usize) -> RunId {
    let run = RunId::random();
    Claim::enqueue(store, &Claim::waiting(team(), run.clone(), wanted, Needs::default())).await.unwrap();
    run
}

async fn turn(store: &Coordinator, run: &RunId) -> Turn {
    Claim::take_turn(store, &team(), run).await.unwrap()
}

#[tokio::test]
async fn runs_that_race_through_different_agents_share_no_machine() {
    let mut etcd = Etcd::start(1);
    let agents: Vec<Coordinator> = (0..12).map(|_| etcd.agent()).collect();
    add_machines(&agents[0], 31).await;
    let turns = join_all(agents.iter().map(async |agent| turn(agent, &enqueue(agent, 3).await).await)).await;
    let granted = turns.into_iter().flat_map(|turn| match turn {
        Turn::Granted(machines) => machines,
        Turn::Waiting(_) => Vec::new(),
    });
    let granted: Vec<_> = granted.map(|machine| machine.name).collect();
    assert_eq!((granted.len(), HashSet::<_>::from_iter(&granted).len()), (30, 30));
}

#[tokio::test]
async fn a_small_run_does_not_take_what_a_large_one_waits_for() {
    let store = Coordinator::embedded();
    add_machines(&store, 4).await;
    let (first, large, small) =
        (enqueue(&store, 2).await, enqueue(&store, 4).await, enqueue(&store, 1).await);
    assert!(matches!(turn(&store, &first).await, Turn::Granted(_)));
    assert_eq!(
        turn(&store, &small).await,
        Turn::Waiting(Queue { runs_ahead: 1, wanted: 1, free: 2, machines: 4, shortage: None })
    );

    Claim::release(&store, &team(), &first).await.unwrap();
    assert!(matches!(turn(&store, &small).await, Turn::Waiting(_)));
    assert!(matches!(turn(&store, &large).await, Turn::Granted(_)));
}

#[tokio::test]
async fn a_run_that_can_never_fit_is_refused_or_holds_nobody_up() {
    let store = Coordinator::embedded();
    add_machines(&store, 2).await;
    assert!(
        Claim::enqueue(&store, &Claim::waiting(team(), RunId::random(), 3, Needs::default())).await.is_err()
    );
    enqueue(&store, 2).await;
    store.delete(&Machine::ALL.key("m0")).await.unwrap();
    assert!(matches!(turn(&store, &enqueue(&store, 1).await).await, Turn::Granted(_)));
}

#[tokio::test]
async fn a_run_that_gives_its_machines_back_keeps_its_place_and_gets_others() {
    let store = Coordinator::embedded();
    add_machines(&store, 3).await;
    let (first, second) = (enqueue(&store, 2).await, enqueue(&store, 2).await);
    let names = |turn| match turn {
        Turn::Granted(machines) => machines.iter().map(|one: &Machine| one.name.to_string()).collect(),
        Turn::Waiting(_) => Vec::new(),
    };
    assert_eq!(names(turn(&store, &first).await), ["m0", "m1"]);
    Claim::requeue(&store, &team(), &first, ["m0".parse().unwrap()].into()).await.unwrap();
    assert!(matches!(turn(&store, &second).await, Turn::Waiting(_)));
    assert_eq!(names(turn(&store, &first).await), ["m1", "m2"]);
}

#[tokio::test(start_paused = true)]
async fn a_run_that_falls_silent_frees_its_machines() {
    let store = Coordinator::embedded();
    add_machines(&store, 1).await;
    turn(&store, &enqueue(&store, 1).await).await;
    tokio::time::timeout(Claim::TTL * 2, store.expire_leases()).await.unwrap_err();
    assert!(matches!(turn(&store, &enqueue(&store, 1).await).await, Turn::Granted(_)));
}

/// An agent's view of a store in which the operator drains `m0` just before the agent's first write.
#[derive(Clone)]
struct DrainsFirst(Coordinator);

#[async_trait]
impl Backend for DrainsFirst {
    fn reopen(&self) -> Arc<dyn Backend> {
        Arc::new(self.clone())
    }

    async fn read(&self, span: &Span) -> Result<Snapshot, Error> {
        self.0.backend().read(span).await
    }

    async fn apply(&self, batch: &Batch) -> Result<Option<Revision>, Error> {
        if self.0.get(&Drain::ALL.key("m0")).await?.is_none() {
            let epoch = Drain::epoch(&self.0).await?;
            assert!(Drain::default().apply(&self.0, &["m0".parse().unwrap()], epoch).await?);
            // So `fleet drain --wait` calls the machine idle.
            assert!(Claim::all(&self.0).await.unwrap().iter().all(Claim::is_waiting));
        }
        self.0.backend().apply(batch).await
    }

    async fn await_change(&self, span: &Span, revision: Revision) -> Result<Waited, Error> {
        self.0.backend().await_change(span, revision).await
    }

    async fn grant(&self, ttl: Duration) -> Result<LeaseId, Error> {
        self.0.backend().grant(ttl).await
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool, Error> {
        self.0.backend().renew(lease).await
    }

    async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        self.0.backend().revoke(lease).await
    }

    async fn expire_leases(&self) {}
}

#[tokio::test]
async fn a_machine_that_is_drained_during_a_grant_is_not_granted() {
    let store = Coordinator::embedded();
    add_machines(&store, 2).await;
    let run = enqueue(&store, 1).await;
    let Turn::Granted(machines) = turn(&Coordinator::on(DrainsFirst(store)), &run).await else {
        panic!("m1 is free")
    };
    assert_eq!(machines.iter().map(|one| one.name.as_str()).collect::<Vec<_>>(), ["m1"]);
}
