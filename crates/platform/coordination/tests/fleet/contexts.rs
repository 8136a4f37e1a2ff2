//! Roles: finding each other, taking over, and being fenced.

use std::time::Duration;

use coordination::{Error, Key, Role, RoleContext, RoleKind, RoleName, TestCluster};
use tokio::time::timeout;

const LEADER_KEY: Key<RoleName> = Key::new("office");
const PHASE: Key<u32> = Key::new("phase");

async fn controller(test_cluster: &TestCluster, name: &str) -> anyhow::Result<RoleContext> {
    test_cluster.context(RoleKind::Controller, name, "m1", &std::env::temp_dir(), &()).await
}

#[tokio::test]
async fn a_standby_leads_only_once_the_leader_is_fenced() {
    let test_cluster = TestCluster::start().await.unwrap();
    let (active, standby) =
        (controller(&test_cluster, "a").await.unwrap(), controller(&test_cluster, "b").await.unwrap());
    let old = active.lead(&LEADER_KEY).await.unwrap();
    assert!(timeout(Duration::from_millis(300), standby.lead(&LEADER_KEY)).await.is_err());

    test_cluster.evict(RoleKind::Controller, "a").await.unwrap();
    let new = standby.lead(&LEADER_KEY).await.unwrap();
    assert!(new.epoch() > old.epoch());
    assert!(matches!(old.put(&PHASE, &1).await, Err(Error::Fenced)));
    assert!(active.hold(|_| std::future::pending()).await.is_err());
    new.put(&PHASE, &2).await.unwrap();
}

#[tokio::test]
async fn a_role_is_listed_until_it_is_dropped_and_its_name_is_exclusive() {
    let test_cluster = TestCluster::start().await.unwrap();
    let (first, second) =
        (controller(&test_cluster, "a").await.unwrap(), controller(&test_cluster, "b").await.unwrap());
    assert!(controller(&test_cluster, "a").await.is_err());
    let mut roles = first.store.watch_dir(&Role::of_kind(RoleKind::Controller));
    assert_eq!(roles.next().await.unwrap()["b"].value.address, *second.listener.address());
    drop(second);
    assert_eq!(Vec::from_iter(roles.next().await.unwrap().into_keys()), ["a"]);
}

#[tokio::test]
async fn a_role_dials_no_other_service_of_a_machine_of_the_fleet() {
    let test_cluster = TestCluster::start().await.unwrap();
    let role = controller(&test_cluster, "a").await.unwrap();
    let mut ports = 20_000..*coordination::ROLE_PORTS.start();
    let service = ports.find_map(|port| std::net::TcpListener::bind(("127.0.0.1", port)).ok()).unwrap();
    let address = rpc::Address { socket: service.local_addr().unwrap(), ..role.listener.address().clone() };
    let refusal = role.dialer.link::<(), ()>(&address).await.err().unwrap().to_string();
    assert!(refusal.contains("the port of no agent and no role"), "{refusal}");
}

#[tokio::test]
async fn a_role_dials_no_host_outside_the_fleet() {
    let test_cluster = TestCluster::start().await.unwrap();
    let role = controller(&test_cluster, "a").await.unwrap();
    let outsider = tokio::net::TcpListener::bind("127.0.0.77:0").await.unwrap();
    let address = rpc::Address { socket: outsider.local_addr().unwrap(), ..role.listener.address().clone() };
    for dialer in [&role.dialer, &role.access.dialer] {
        tokio::select! {
            dialled = dialer.link::<(), ()>(&address) => {
                let refusal = dialled.err().unwrap().to_string();
                assert!(refusal.contains("not a machine of this fleet"), "{refusal}");
            }
            _ = outsider.accept() => panic!("the role connected"),
        }
    }
    role.dialer.link::<(), ()>(role.listener.address()).await.unwrap();
}
