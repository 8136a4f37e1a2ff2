//! Links and connections that are held and released, as their ends see them.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use history::NodeId;
use sandbox::{Action, Condition, Effect, HoldScope, HoldState, Resets, Rule, node_address};

use crate::network::{deliveries, enforce, hub_cutting, rule, socket_in, split};
use crate::rig::*;

const ABORT_ONCE: Action =
    Action::ResetConnections(Resets { of_nodes: true, of_clients: false, every: Duration::MAX });

fn hold(id: u64, from: NodeId, to: NodeId, scope: HoldScope) -> Rule {
    rule(&[from], &[to], Effect::Hold { id, scope })
}

fn state(state: HoldState) -> Condition {
    Condition::Hold { id: 1, state }
}

fn connect((near, from): (&Rig, NodeId), (far, to): (&Rig, NodeId)) -> (TcpStream, TcpStream) {
    let listener = within(&far.network_of(to), || TcpListener::bind((node_address(to), 0)).unwrap());
    let sender =
        within(&near.network_of(from), || TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    sender.set_nodelay(true).unwrap();
    (sender, listener.accept().unwrap().0)
}

#[track_caller]
fn assert_gets(receiver: &mut TcpStream, expected: &[u8]) {
    let mut received = vec![0; expected.len()];
    receiver.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    receiver.read_exact(&mut received).unwrap();
    assert!(received == expected);
}

/// The survey follows what was sent down the same path, so nothing can still be on its way.
#[track_caller]
fn assert_silent(rigs: &[&Rig], rules: &[Rule], receiver: &mut TcpStream) {
    enforce(rigs, rules);
    receiver.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    assert_eq!(receiver.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}

/// The sender's socket is gone by the release, so the old message can't be a retransmission.
pub fn assert_old_message_arrives_after_new(rigs: &[&Rig], from: (&Rig, NodeId), to: (&Rig, NodeId)) {
    let probe = |wanted| from.0.sandbox.probe(&[from.1], state(wanted)).unwrap().remove(0);
    let (mut old_sender, mut old_receiver) = connect(from, to);
    let rules = [hold(1, from.1, to.1, HoldScope::OpenConnections)];
    enforce(rigs, &rules);
    old_sender.write_all(b"old").unwrap();
    from.0.act(&[from.1], ABORT_ONCE);
    assert!(old_sender.write_all(b"more").is_err());

    let (mut new_sender, mut new_receiver) = connect(from, to);
    new_sender.write_all(b"new").unwrap();
    assert_gets(&mut new_receiver, b"new");
    assert_silent(rigs, &rules, &mut old_receiver);
    assert_confirmed(probe(HoldState::HasResets));

    enforce(rigs, &[]);
    assert_confirmed(probe(HoldState::Released));
    assert_gets(&mut old_receiver, b"old");
    assert_eq!(old_receiver.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn an_aborted_connection_stays_half_open_and_its_message_arrives_after_a_newer_one() {
    let rig = Rig::running(2, script(IDLE));
    assert_old_message_arrives_after_new(&[&rig], (&rig, N1), (&rig, N2));
}

#[test]
fn a_held_link_goes_one_way_and_delivers_everything_in_order_at_its_release() {
    let rig = Rig::running(3, script(IDLE));
    let [one, two, three] = [N1, N2, N3].map(|node| socket_in(&rig.network_of(node)));
    let (mut sender, mut receiver) = connect((&rig, N1), (&rig, N2));
    let rules = [hold(1, N1, N2, HoldScope::Link)];
    enforce(&[&rig], &rules);
    assert_refuted(rig.probe(state(HoldState::HasPackets)), "0 packets");

    for number in 0..20 {
        one.send_to(&[number], (node_address(N2), two.local_addr().unwrap().port())).unwrap();
        enforce(&[&rig], &rules);
    }
    sender.write_all(&[7; 10_000]).unwrap();
    assert_silent(&[&rig], &rules, &mut receiver);
    two.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    assert!(two.recv(&mut [0]).is_err());
    assert_eq!(deliveries(&two, &one, node_address(N1), 1), 1);
    assert_eq!(deliveries(&one, &three, node_address(N3), 1), 1);
    assert_confirmed(rig.probe(state(HoldState::HasPackets)));
    assert_refuted(rig.probe(state(HoldState::HasResets)), "0 resets");

    enforce(&[&rig], &[]);
    assert_confirmed(rig.probe(state(HoldState::Released)));
    assert_gets(&mut receiver, &[7; 10_000]);
    two.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    for number in 0..20 {
        let mut received = [0];
        assert_eq!((two.recv(&mut received).unwrap(), received), (1, [number]));
    }

    // A retry has the same id, and must earn its own evidence.
    drop((sender, receiver));
    let again = [hold(1, N1, N3, HoldScope::Link)];
    enforce(&[&rig], &again);
    assert_refuted(rig.probe(state(HoldState::HasPackets)), "0 packets");
}

#[test]
fn one_connection_is_held_while_another_goes_on() {
    let rig = Rig::running(2, script(IDLE));
    let [(mut other, mut other_end), (mut first, mut first_end)] =
        [(); 2].map(|()| connect((&rig, N1), (&rig, N2)));
    let rules = [hold(1, N1, N2, HoldScope::OneConnection)];
    enforce(&[&rig], &rules);
    first.write_all(b"first").unwrap();
    assert_silent(&[&rig], &rules, &mut first_end);
    other.write_all(b"second").unwrap();
    assert_gets(&mut other_end, b"second");
    enforce(&[&rig], &[]);
    assert_gets(&mut first_end, b"first");
}

#[test]
fn a_release_crosses_neither_another_hold_nor_a_cut() {
    let rig = Rig::running(2, script(IDLE));
    let (mut sender, mut receiver) = connect((&rig, N1), (&rig, N2));
    let rules = [hold(1, N1, N2, HoldScope::Link)];
    enforce(&[&rig], &rules);
    sender.write_all(b"late").unwrap();
    assert_silent(&[&rig], &rules, &mut receiver);
    assert_silent(&[&rig], &[hold(2, N1, N2, HoldScope::OpenConnections)], &mut receiver);
    assert_confirmed(rig.probe(state(HoldState::Released)));
    assert_silent(&[&rig], &split(&[N1], &[N2]), &mut receiver);
    assert_confirmed(rig.probe(Condition::Hold { id: 2, state: HoldState::Released }));
    enforce(&[&rig], &[]);
    assert_gets(&mut receiver, b"late");
}

#[test]
fn sabotage_a_hold_whose_rules_are_removed() {
    // Only this test has so many nodes, so only its hub names the last.
    let (rig, last) = (Rig::running(17, script(IDLE)), NodeId(16));
    for (scope, why) in
        [(HoldScope::Link, "crossed the cut"), (HoldScope::OpenConnections, "changed the firewall")]
    {
        let rules = [hold(1, N1, N2, scope), rule(&[last], &[N3], Effect::Cut)];
        enforce(&[&rig], &rules);
        within(&hub_cutting(last), || shell("nft flush table netdev faultline"));
        assert_refuted(rig.sandbox.probe_network(&rules).unwrap(), why);
        // Putting the rules back does not hide what crossed meanwhile.
        rig.sandbox.set_network(&rules).unwrap();
        assert!(eventually(|| !rig.sandbox.probe_network(&rules).unwrap().confirmed));
        assert_refuted(rig.sandbox.probe_network(&rules).unwrap(), "a canary from n1 was not held");
        enforce(&[&rig], &[]);
    }
}
