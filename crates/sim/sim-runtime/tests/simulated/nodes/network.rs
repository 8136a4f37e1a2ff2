//! Rules, holds, resets and outages, as another node and a client see them.

use std::collections::BTreeSet;
use std::num::NonZeroU64;

use fault_protocol::{ClientId, Effect, HoldScope, HoldState, Party, Resets, Rule, StandingLink};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use super::*;

const SERVER: &str = "exec scenes echo_server";
/// Sends ten bytes to `n1`, and then waits for one more.
const PEER: &str = "sleep 0.1; printf '10\\n0\\n' | scenes echo_client n1 0 0; sleep 1000";

fn rule(from: NodeId, to: Party, effect: Effect) -> [Rule; 1] {
    [Rule { from: vec![Party::Node(from)], to: vec![to], effect }]
}

impl Nodes {
    async fn with_peer() -> Nodes {
        let nodes = Nodes::new([SERVER, PEER].map(running));
        nodes.cluster.act(&[N1, N2], &Action::Start).await.unwrap();
        sleep(millis(1000)).await;
        nodes
    }

    fn peer_was_reset(&self) -> bool {
        std::fs::read_to_string(self.logs.path().join("n2.log")).unwrap().contains("reset by peer")
    }
}

#[tokio::test(start_paused = true)]
async fn each_rule_is_confirmed_only_while_it_is_in_force_and_its_heal_only_afterwards() {
    let cluster = Nodes::new([SERVER; 2].map(running)).cluster;
    let holds = |rules: &[Rule]| cluster.probe_network(rules, &BTreeSet::new()).unwrap().confirmed;
    let narrow = StandingLink { delay: Duration::ZERO, bits_per_second: NonZeroU64::new(1_000_000) };
    let hold = |scope| Effect::Hold { id: 1, scope };
    for (to, effect, shows_when_left) in [
        (Party::Node(N2), Effect::Cut, true),
        (Party::Clients, Effect::Cut, true),
        (Party::Node(N2), Effect::Loss(0.9), true),
        (Party::Node(N2), hold(HoldScope::Link), true),
        (Party::Node(N2), hold(HoldScope::OneConnection), false),
        (Party::Node(N2), Effect::Delay(millis(5)), false),
        (Party::Node(N2), Effect::Standing(narrow), false),
    ] {
        let rules = rule(N1, to, effect);
        assert!(holds(&[]) && !holds(&rules), "{effect:?}");
        cluster.set_network(&rules).unwrap();
        assert!(holds(&rules) && holds(&[]) != shows_when_left, "{effect:?}");
        cluster.set_network(&[]).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_reset_that_is_held_leaves_the_peers_connection_half_open_until_its_release() {
    let nodes = Nodes::with_peer().await;
    let resets =
        |of_nodes| Action::ResetConnections(Resets { of_nodes, of_clients: true, every: Duration::MAX });
    let hold = |state| Condition::Hold { id: 1, state };
    nodes
        .cluster
        .set_network(&rule(N1, Party::Node(N2), Effect::Hold { id: 1, scope: HoldScope::OpenConnections }))
        .unwrap();
    nodes.confirm(resets(false)).await;
    for condition in [Condition::ConnectionsReset, hold(HoldState::HasPackets), hold(HoldState::HasResets)] {
        assert!(!nodes.holds(condition).await);
    }
    nodes.confirm(resets(true)).await;
    sleep(millis(1000)).await;
    assert!(nodes.holds(Condition::ConnectionsReset).await && nodes.holds(hold(HoldState::HasResets)).await);
    assert!(!nodes.holds(hold(HoldState::Released)).await && !nodes.peer_was_reset());
    nodes.cluster.set_network(&[]).unwrap();
    assert!(nodes.holds(hold(HoldState::Released)).await && nodes.peer_was_reset());
}

#[tokio::test(start_paused = true)]
async fn resets_are_repeated_until_they_are_stopped() {
    let nodes = Nodes::new([SERVER, "while :; do echo 0 | scenes echo_client n1 0 0; done"].map(running));
    nodes.cluster.act(&[N1, N2], &Action::Start).await.unwrap();
    sleep(millis(100)).await;
    nodes
        .confirm(Action::ResetConnections(Resets { of_nodes: true, of_clients: false, every: millis(100) }))
        .await;
    sleep(millis(450)).await;
    nodes.confirm(Action::StopResets).await;
    sleep(millis(1000)).await;
    let evidence = nodes.cluster.probe(&[N1], Condition::ConnectionsReset).await.unwrap();
    assert_eq!(evidence, [Evidence::confirmed("the store lost 5 connections")]);
}

#[tokio::test(start_paused = true)]
async fn a_node_with_no_power_refuses_only_clients_and_resets_a_peers_idle_connection_two_seconds_after_its_return()
 {
    let nodes = Nodes::with_peer().await;
    nodes.confirm(Action::PowerLoss { seed: 1 }).await;
    let machine = nodes.cluster.add_client(ClientId(0)).unwrap();
    let mut client = machine.spawn(&shell("scenes echo_client n1 0 0"), &[].into()).unwrap();
    client.stdin.write_all(b"1\n").await.unwrap();
    assert_eq!(
        BufReader::new(client.stdout).lines().next_line().await.unwrap().unwrap(),
        "0 Connection refused"
    );
    assert!(
        nodes
            .run(N2, "echo 1 | scenes echo_client n1 0 0")
            .await
            .has(fault_protocol::Circumstance::CommandIsRunning)
    );

    nodes.confirm(Action::Start).await;
    sleep(millis(1900)).await;
    assert!(!nodes.peer_was_reset());
    assert!(nodes.cluster.act(&[N2], &Action::Command(NodeCommand::Poll)).await.unwrap()[0].confirmed);
    sleep(millis(200)).await;
    assert!(nodes.peer_was_reset());
}
