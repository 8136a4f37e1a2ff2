use std::time::Duration;

use history::{Call, Interval, NodeId, Op, OpId, Outcome, Reply, Skew, Time, Value};
use plan::{Connections, Fault, FaultKind};
use results::journal::{Covers, Episode, Injection, Journal, LeaderChange, Nodes};

use super::*;

fn op(start: i64, node: u16, call: Call, reply: Option<Reply>) -> Op {
    let outcome = reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: Time(start + 5), reply });
    let (id, node) = (OpId { worker: 0, seq: start as u64 }, Some(NodeId(node)));
    Op { id, call, start: Time(start), outcome, skew: Skew(0), host: None, node, revisions: None }
}

fn write(start: i64, node: u16, reply: Option<Reply>) -> Op {
    op(start, node, Call::Write(Value::Int(start)), reply)
}

fn read(start: i64, node: u16, saw: Option<i64>) -> Op {
    op(start, node, Call::Read, Some(Reply::Saw(saw.map(Value::Int))))
}

/// The witness is the first and the last of `ops`.
fn requests(ops: &[Op]) -> KeyRequests {
    let witness = Witness { key: "k1", ops: &[ops[0].clone(), ops[ops.len() - 1].clone()] };
    let mut key = KeyRequests::default();
    ops.iter().for_each(|op| key.add(op, Some(Duration::from_nanos(20)), witness));
    key.thin(witness);
    key
}

fn journal(faults: impl IntoIterator<Item = (i64, i64, Fault<Nodes>)>) -> Journal {
    let episode = |(from, until, fault)| {
        let window = Some(Interval { from: Time(from), until: Time(until) });
        let injection = Injection { window, ..Injection::intended(fault, Covers::default()) };
        Episode { faults: vec![injection], ..Episode::default() }
    };
    Journal { episodes: faults.into_iter().map(episode).collect(), ..Journal::default() }
}

fn on(node: u16) -> Nodes {
    [NodeId(node)].into()
}

fn reset(node: u16) -> Fault<Nodes> {
    Fault::ConnectionReset { nodes: on(node), of: Connections::Clients, every: Duration::from_millis(100) }
}

fn ranked(ops: &[Op], journal: &Journal) -> Vec<(FaultKind, GroundKind)> {
    let suspects = Suspect::all(&requests(ops), &InjectedFaults::of(journal));
    suspects.iter().map(|suspect| (suspect.fault.kind(), suspect.grounds[0].kind)).collect()
}

#[test]
fn the_fault_that_interrupted_the_last_write_outranks_a_later_crash() {
    let ops =
        [write(0, 0, Some(Reply::Done)), read(200, 0, Some(0)), write(290, 1, None), read(900, 0, None)];
    let faults = [
        (50, 100, Fault::Pause(on(0))),
        (300, 400, reset(1)),
        (300, 400, Fault::Delay { nodes: on(1), by: Duration::from_millis(1) }),
        (500, 600, Fault::Kill(on(0))),
        (950, 990, Fault::Wipe(on(0))),
    ];
    let expected = [
        (FaultKind::ConnectionReset, GroundKind::InterruptedLastWrite),
        (FaultKind::Kill, GroundKind::StoppedNodeBefore),
        (FaultKind::Delay, GroundKind::JustBefore),
    ];
    assert_eq!(ranked(&ops, &journal(faults)), expected);
}

#[test]
fn a_loss_is_blamed_on_the_crash_before_the_first_read_that_missed_the_write() {
    let ops = [write(0, 0, Some(Reply::Done)), read(200, 0, Some(0)), read(500, 0, None), read(900, 0, None)];
    let faults = [(50, 100, Fault::Kill(on(0))), (300, 400, Fault::PowerLoss(on(0)))];
    assert_eq!(ranked(&ops, &journal(faults))[0], (FaultKind::PowerLoss, GroundKind::StoppedNodeBefore));
}

#[test]
fn a_reset_of_another_nodes_clients_does_not_touch_a_request() {
    let (journal, key) = (journal([(0, 100, reset(1))]), requests(&[write(10, 0, None)]));
    assert!(InjectedFaults::of(&journal).touching(&key.requests[0]).is_empty());
}

#[test]
fn a_long_history_keeps_its_interrupted_writes_and_counts_what_it_omits() {
    let one = |at: i64| if at == 2500 { write(at * 10, 0, None) } else { read(at * 10, 0, None) };
    let key = requests(&(0..5000).map(one).collect::<Vec<_>>());
    assert!(key.requests.len() < 100 && key.requests.iter().any(|request| !request.op.is_ok()));
    assert_eq!(key.requests.iter().map(|request| request.omitted_before + 1).sum::<u64>(), 5000);
}

#[test]
fn a_role_follows_the_changes_of_leader() {
    let change = |at, from: Option<u16>, to| LeaderChange {
        at: Time(at),
        shard: 0,
        from: from.map(NodeId),
        to: NodeId(to),
    };
    let episode =
        Episode { leader_changes: vec![change(10, None, 0), change(20, Some(0), 1)], ..Episode::default() };
    let roles = Roles::of(&Journal { episodes: vec![episode], ..Journal::default() });
    let at = |time| [0, 1].map(|node| roles.of_node(NodeId(node), Time(time)));
    assert_eq!(at(5), [None, None]);
    assert_eq!(at(15), [Some(Role::Leader), Some(Role::Follower)]);
    assert_eq!(at(25), [Some(Role::PreviousLeader), Some(Role::Leader)]);
}
