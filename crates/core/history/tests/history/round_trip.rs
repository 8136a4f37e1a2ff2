//! What we write, we read back with its meaning intact.

use history::{
    Call, Found, Header, HostId, Model, NodeId, Op, OpId, Outcome, Reply, Revisions, Skew, Time, Value, edn,
    jsonl,
};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;

use crate::{classification, read};

fn value() -> impl Strategy<Value = Value> {
    prop_oneof![any::<i64>().prop_map(Value::Int), "(?s).{0,4}".prop_map(|text| text.as_str().into())]
}

fn exchange(model: Model) -> BoxedStrategy<(Call, Reply)> {
    let done = |call: fn(Value) -> Call| value().prop_map(move |value| (call(value), Reply::Done));
    let saw = |call: Call| option::of(value()).prop_map(move |seen| (call.clone(), Reply::Saw(seen)));
    let found = prop_oneof![Just(Found::Untold), Just(Found::Null), value().prop_map(Found::Value)];
    let cas = (option::of(value()), value(), option::of(found)).prop_map(|(expect, value, found)| {
        (Call::Cas { expect, value }, found.map_or(Reply::Swapped, Reply::Refused))
    });
    let list = vec(value(), 0..4).prop_map(|list| (Call::Read, Reply::List(list.into())));
    match model {
        Model::Register => {
            prop_oneof![done(Call::Write), done(|_| Call::Delete), saw(Call::Read), cas].boxed()
        }
        Model::Append => prop_oneof![done(Call::Append), list].boxed(),
        _ => prop_oneof![done(Call::Enqueue), saw(Call::Dequeue)].boxed(),
    }
}

/// Each operation has a key of its own, by which it can be recognised.
fn history() -> impl Strategy<Value = (Model, Vec<(String, Op)>)> {
    let models = [Model::Register, Model::Append, Model::FifoQueue, Model::AtLeastOnceQueue];
    prop::sample::select(models.to_vec()).prop_flat_map(|model| {
        let parts = (exchange(model), -9..9i64, 0..6i64, 0..3u64, option::of(any::<u16>()));
        let ops = vec(parts, 0..12).prop_map(|all| {
            let ops = all.into_iter().zip(0..).map(|(((call, reply), start, took, skew, node), seq)| {
                let outcome = match took {
                    4 => Outcome::Failed,
                    5 => Outcome::Unknown,
                    _ => Outcome::Ok { end: Time(start + took), reply },
                };
                let (id, host, node) = (OpId { worker: -1, seq }, Some(HostId::new(1)), node.map(NodeId));
                (
                    format!("\"{seq:02}"),
                    Op {
                        id,
                        call,
                        start: Time(start),
                        outcome,
                        skew: Skew(skew),
                        host,
                        node,
                        revisions: None,
                    },
                )
            });
            ops.collect()
        });
        (Just(model), ops)
    })
}

proptest! {
    #[test]
    fn our_format_keeps_everything((model, ops) in history(), drained: bool) {
        let mut writer = jsonl::Writer::new(Vec::new(), Header::of_run(model, 2))?;
        ops.iter().try_for_each(|(key, op)| writer.push(key, op))?;
        let (summary, again) = read(writer.finish(drained)?)?;
        prop_assert_eq!((summary.header, summary.drained, summary.gaps.len()), (Header::of_run(model, 2), drained, 0));
        prop_assert_eq!(again, ops);
    }

    #[test]
    fn jepsens_format_keeps_calls_replies_and_precedence((model, ops) in history(), drained: bool) {
        let mut sorted = ops.clone();
        sorted.sort_by_key(|(_, op)| op.earliest());
        let mut writer = edn::Writer::new(Vec::new(), model, drained)?;
        sorted.iter().try_for_each(|(key, op)| writer.push(key, op))?;
        let (summary, mut again) = read(writer.finish()?)?;
        prop_assert_eq!((summary.header.model, summary.drained, summary.gaps.len()), (model, drained, 0));

        again.sort_by(|a, b| a.0.cmp(&b.0));
        let meaning = |ops: &[(String, Op)]| -> Vec<_> {
            let precedes = |op: &Op| ops.iter().map(|(_, other)| op.precedes(other)).collect::<Vec<_>>();
            let facts = |op: &Op| (op.call.clone(), op.reply().cloned(), op.outcome == Outcome::Failed, precedes(op));
            ops.iter().map(|(key, op)| (key.clone(), facts(op))).collect()
        };
        prop_assert_eq!(meaning(&again), meaning(&ops));
    }
}

#[test]
fn a_history_that_is_left_incomplete_reads_as_one() {
    let ours = jsonl::Writer::new(Vec::new(), Header::of_run(Model::Register, 1)).unwrap().leave_incomplete();
    let jepsens = edn::Writer::new(Vec::new(), Model::Register, false).unwrap().leave_incomplete();
    for file in [ours, jepsens] {
        assert!(classification(file.unwrap()).starts_with("gap"));
    }
}

/// Two writes in turn, with these revisions, in Jepsen's format.
fn exported(revisions: Revisions) -> String {
    let mut writer = edn::Writer::new(Vec::new(), Model::Register, false).unwrap();
    for seq in 0..2 {
        let (id, start) = (OpId { worker: 0, seq }, Time(10 * seq as i64));
        let (call, outcome) = (Call::Write(start.0.into()), Outcome::Ok { end: start, reply: Reply::Done });
        let op = Op {
            id,
            call,
            start,
            outcome,
            skew: Skew(0),
            host: None,
            node: None,
            revisions: revisions.boxed(),
        };
        writer.push("k", &op).unwrap();
    }
    String::from_utf8(writer.finish().unwrap()).unwrap()
}

#[test]
fn an_export_in_jepsens_format_that_has_lost_whole_lines_has_a_gap() {
    let file = exported(Revisions::NONE);
    let lines: Vec<&str> = file.lines().collect();
    let cut_short = (1..lines.len()).map(|kept| lines[..kept].to_vec());
    for lost in 1..lines.len() {
        assert_ne!(classification(lines[lost..].join("\n")), "whole");
    }
    for rest in cut_short.chain([lines[1..].to_vec(), [&lines[..1], &lines[3..]].concat()]) {
        assert!(classification(rest.join("\n")).starts_with("gap"), "{rest:#?}");
    }
}

#[test]
fn jepsens_format_keeps_revisions() {
    let revisions = Revisions { key: Some(7), store: Some(u64::MAX) };
    assert_eq!(read(exported(revisions)).unwrap().1[0].1.revisions, revisions.boxed());
}
