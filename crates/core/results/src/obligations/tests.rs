use std::collections::BTreeSet;

use history::{Found, log, transaction, watch};
use serde_json::json;

use super::*;

fn workload(fields: serde_json::Value) -> Workload {
    serde_json::from_value(fields).unwrap()
}

/// Without the writes and the reads, which come first.
fn owed_classes(fields: serde_json::Value) -> Vec<String> {
    let workload = workload(fields);
    let classes = after_each_heal(&workload).into_iter().filter(|it| matches!(it, Obligation::Class(_)));
    classes.map(|class| Classifier::of(&workload).lack(class)).collect()
}

/// The owed classes that an operation meets or asks for.
fn met(fields: serde_json::Value, call: impl Into<Call>, reply: Option<Reply>) -> Vec<String> {
    let (workload, mut visited) = (workload(fields), BTreeSet::new());
    let classifier = Classifier::of(&workload);
    classifier.each(&call.into(), reply.as_ref(), None, |obligation| _ = visited.insert(obligation));
    let owed = after_each_heal(&workload).into_iter().filter(|it| matches!(it, Obligation::Class(_)));
    owed.filter(|it| visited.contains(it)).map(|it| classifier.lack(it)).collect()
}

#[test]
fn a_plan_owes_the_classes_that_it_declares() {
    assert_eq!(owed_classes(json!({})), ["no write succeeded", "no cas succeeded"]);
    assert_eq!(owed_classes(json!({ "mix": { "write": 9, "delete": 1 } })), ["no delete succeeded"]);
    assert_eq!(owed_classes(json!({ "model": "fifo-queue" })), ["no dequeue returned a message"]);
    assert_eq!(owed_classes(json!({ "model": "fifo-queue", "mix": { "enqueue": 1 } })), [""; 0]);
    assert_eq!(owed_classes(json!({ "model": "log" })), [""; 0]);
    assert_eq!(
        owed_classes(json!({ "model": { "name": "log", "transactions": true } })),
        ["no send succeeded", "no transaction succeeded", "no transaction over several partitions succeeded"]
    );
    let one_partition = json!({ "model": { "name": "log", "transactions": true, "partitions": 1 } });
    assert_eq!(owed_classes(one_partition).len(), 2);
    assert_eq!(
        owed_classes(json!({ "model": "append", "value_size": "1000 B..3000 B" })),
        ["no write of 1,000 to 1,999 bytes succeeded", "no write of 2,000 to 3,000 bytes succeeded"]
    );
    assert_eq!(owed_classes(json!({ "model": "counter", "value_size": "16 B..1 KiB" })), [""; 0]);
    assert_eq!(owed_classes(json!({ "model": "append", "value_size": "1 KiB" })), [""; 0]);
}

#[test]
fn every_owed_operation_of_every_model_is_one_that_the_model_requires() {
    for name in GroupModel::NAMES.iter().filter(|&&name| name != "own") {
        let model = workload(json!({ "model": name })).model.group().unwrap();
        assert!(model.owed_operations().iter().all(|owed| model.required().contains(owed)), "{name}");
    }
}

#[test]
fn every_band_of_sizes_is_drawn_often_and_holds_its_values() {
    for sizes in ["16 B..17 B", "16 B..32 B", "16 B..33 B", "100 B..256 KiB", "1 B..64 MiB"] {
        let payloads = Payloads::of(&workload(json!({ "value_size": sizes })));
        let mut drawn = vec![0; payloads.bands().into()];
        for value in 0..20_000 {
            let band = payloads.band_of(value);
            assert!(payloads.band(band).contains(&payloads.size_of(value)), "{sizes}");
            drawn[usize::from(band)] += 1;
        }
        assert!(drawn.iter().all(|count| count * drawn.len() > 15_000), "{sizes}: {drawn:?}");
    }
}

#[test]
fn an_answer_that_shows_nothing_meets_no_class() {
    let queue = || json!({ "model": "fifo-queue" });
    assert_eq!(met(queue(), Call::Dequeue, Some(Reply::Saw(None))), [""; 0]);
    assert_eq!(met(queue(), Call::Dequeue, Some(Reply::Saw(Some(1.into())))).len(), 1);

    let (sized, cas) =
        (|| json!({ "value_size": "16 B..32 B" }), Call::Cas { expect: None, value: 1.into() });
    assert_eq!(met(sized(), cas.clone(), Some(Reply::Refused(Found::Untold))), ["no cas succeeded"]);
    assert_eq!(met(sized(), cas, Some(Reply::Swapped)).len(), 2);

    let steps = (0..2).map(|key| transaction::Step::Cas { key: key.into(), expect: None, value: 1.into() });
    let txn = transaction::Call::Txn { steps: steps.collect() };
    let reply = |refused| Some(transaction::Reply { refused, results: Vec::new() }.into());
    assert_eq!(met(json!({ "model": "transaction" }), txn.clone(), reply(true)), [""; 0]);
    assert_eq!(met(json!({ "model": "transaction" }), txn, reply(false)).len(), 1);

    let poll = watch::Poll { keys: watch::Keys(0, 1), from: 1, from_now: true, ask_progress: false };
    let polled = |events| {
        let batch = watch::Reply::Batch(watch::Batch { events, ..Default::default() });
        met(json!({ "model": "watch" }), watch::Call::Poll(poll), Some(batch.into()))
    };
    assert_eq!(polled(Vec::new()), [""; 0]);
    assert_eq!(polled(vec![watch::Event { revision: 1, key: 0, value: None }]).len(), 2);
}

#[test]
fn only_a_committed_transaction_over_two_partitions_is_one_over_several() {
    let spans = |partitions: [u16; 2], abort| {
        let messages = partitions.map(|partition| (partition, 1.into())).into();
        let send = log::Send { messages, transaction: Some(log::Transaction { abort, commit: None }) };
        let model = json!({ "model": { "name": "log", "transactions": true } });
        met(model, log::Call::Send(send), None).iter().any(|lack| lack.contains("several"))
    };
    assert_eq!([spans([0, 1], false), spans([1, 1], false), spans([0, 1], true)], [true, false, false]);
}

#[test]
fn an_obligation_comes_back_from_its_number() {
    let numbered = (0..=255).flat_map(|number: u8| {
        let classes = [Class::Operation(number), Class::Size(number)].map(Obligation::Class);
        classes.into_iter().chain([Obligation::Node(NodeId(number.into())), Obligation::Shard(number.into())])
    });
    let features = Feature::ALL.map(|feature| Obligation::Class(Class::Feature(feature)));
    for obligation in numbered.chain(features).chain([Obligation::Writes, Obligation::Reads]) {
        assert_eq!(Obligation::from(usize::from(obligation)), obligation);
    }
}
