//! A second anomaly that shares an operation with the first is listed, or else its key does not count as searched.

use super::*;

const SEND: [&str; 3] = ["send", r#"{"messages": [[0, 1], [0, 2]]}"#, r#"{"sent": {"offsets": [0, 1]}}"#];
const FINAL_POLL: &str = r#"{"partition": 0, "from": 0, "final": true}"#;

fn polled(messages: &str) -> String {
    format!(r#"{{"polled": {{"messages": {messages}}}}}"#)
}

#[test]
fn an_aborted_message_hides_no_loss_in_its_poll() {
    let aborted = r#"{"messages": [[0, 3]], "transaction": {"abort": true}}"#;
    let found = |messages: &str| {
        let steps = [
            SEND,
            ["send", aborted, r#"{"sent": {"offsets": [2]}}"#],
            ["poll", FINAL_POLL, &polled(messages)],
        ];
        group(log::Settings::default().into(), &steps)
    };
    assert_eq!(found("[[0, 1], [1, 2], [2, 3]]"), ["aborted-read"].into());
    assert_eq!(found("[[1, 2], [2, 3]]"), ["aborted-read", "lost-write"].into());
}

#[test]
fn a_damaged_message_hides_no_loss_in_its_poll() {
    let model = log::Settings::default().into();
    let found = |messages| search(model, &group_ops(model, &[SEND, ["poll", FINAL_POLL, &polled(messages)]]));
    assert_eq!(found("[[0, 1], [1, 9]]"), (["corrupt-value"].into(), true));
    assert_eq!(found("[[1, 9]]"), (["corrupt-value"].into(), false));
}

#[test]
fn a_lost_message_hides_no_disorder_in_a_poll() {
    let (lost, disordered) = (polled("[[1, 2]]"), polled("[[1, 2], [0, 1]]"));
    let steps = [SEND, ["poll", r#"{"partition": 0, "from": 0}"#, &disordered], ["poll", FINAL_POLL, &lost]];
    assert_eq!(group(log::Settings::default().into(), &steps), ["lost-write", "reordered"].into());
}

#[test]
fn a_known_anomaly_hides_no_message_that_went_before_its_spanned_retention() {
    let retention = Some(Duration::from_secs(60));
    let model = log::Settings { retention, jumps_span_retention: true, ..Default::default() }.into();
    let corrupt = ["poll", r#"{"partition": 1, "from": 0}"#, &polled("[[0, 9]]")];
    let is_searched = |messages| {
        search(model, &group_ops(model, &[SEND, corrupt, ["poll", FINAL_POLL, &polled(messages)]])).1
    };
    assert_eq!([is_searched("[[0, 1], [1, 2]]"), is_searched("[[1, 2]]")], [true, false]);
}

#[test]
fn a_malformed_list_hides_no_lost_append() {
    let found = |list: &[i64]| {
        let appends = [1, 2, 3].map(|value| (Call::Append(value.into()), Some(Reply::Done)));
        let read = (Call::Read, Some(Reply::List(list.iter().map(|&value| value.into()).collect())));
        search(Model::Append, &InMemory::in_turn(appends.into_iter().chain([read])).0).1
    };
    assert_eq!([&[1, 1, 2, 3][..], &[2, 1, 3], &[1, 9, 3]].map(found), [true; 3]);
    assert_eq!([&[1, 1, 2][..], &[2, 1], &[9, 2]].map(found), [false; 3]);
}

/// The witness of the second anomaly needs the first transaction, which is illegal by itself.
#[test]
fn an_illegal_transaction_hides_no_anomaly_of_its_writes() {
    let model = transaction::Settings::default().into();
    let append_and_read = r#"{"steps": [{"append": {"key": 0, "value": 1}}, {"read": {"key": 1}}]}"#;
    let steps = [
        ["txn", append_and_read, r#"{"results": ["written", {"list": [9]}]}"#],
        ["txn", r#"{"steps": [{"read": {"key": 0}}]}"#, r#"{"results": [{"list": [1]}]}"#],
        ["txn", r#"{"steps": [{"read": {"key": 0}}]}"#, r#"{"results": [{"list": []}]}"#],
    ];
    assert_eq!(group(model, &steps[..2]), ["corrupt-value"].into());
    let (kinds, is_searched) = search(model, &group_ops(model, &steps));
    assert!(kinds.len() > 1 || !is_searched, "{kinds:?}");
}

/// In a long run, a key's first anomaly is named by only the few operations that follow it.
#[test]
fn a_stale_read_hides_no_loss_that_the_whole_history_shows_it_to_be() {
    for seed in 0..20 {
        let model = Model::Register;
        let mut ops = Recipe { seed, failed: 0.02, found: 1.0, ..Recipe::new(model, 300) }.generate();
        Flaw::Lost.plant(model, &mut ops);
        let whole = KeyVerdict::on(KeyHistory { model, drained: true, ops: &ops }, &Default::default());
        assert!(kinds(model, &ops).contains(whole.kind().unwrap().name()), "seed {seed}");
    }
}

#[test]
fn one_anomaly_of_a_list_hides_no_other_in_the_same_reply() {
    let is_searched = |list: &[i64]| {
        let appends = [1, 2].map(|value| (Call::Append(value.into()), Some(Reply::Done)));
        let read = (Call::Read, Some(Reply::List(list.iter().map(|&value| value.into()).collect())));
        search(Model::Append, &InMemory::in_turn(appends.into_iter().chain([read])).0).1
    };
    assert_eq!([&[2, 1, 1][..], &[2, 9, 1], &[1, 1, 2, 9]].map(is_searched), [false; 3]);
    assert_eq!([&[1, 2, 1][..], &[9, 9, 1, 2], &[2, 1]].map(is_searched), [true; 3]);
}

#[test]
fn a_duplicate_in_a_set_hides_no_corrupt_value_in_the_same_reply() {
    let model = history::set::Settings::default().into();
    let is_searched = |values| {
        let steps = [["add", r#"{"value": 1}"#, r#""done""#], ["read", "null", values]];
        search(model, &group_ops(model, &steps)).1
    };
    assert_eq!([r#"{"values": [1, 1]}"#, r#"{"values": [1, 1, 9]}"#].map(is_searched), [true, false]);
}

#[test]
fn a_duplicate_hides_no_corrupt_value_in_the_same_transaction() {
    let model = transaction::Settings::default().into();
    let steps = [
        ["txn", r#"{"steps": [{"append": {"key": 0, "value": 1}}]}"#, r#"{"results": ["written"]}"#],
        ["txn", r#"{"steps": [{"read": {"key": 0}}]}"#, r#"{"results": [{"list": [1, 1, 9]}]}"#],
    ];
    let (kinds, is_searched) = search(model, &group_ops(model, &steps));
    assert!(kinds.len() == 2 || !is_searched, "{kinds:?}");
}

/// Whether one known anomaly excuses the key, if its last operation has each of these replies.
fn is_excused<const N: usize>(
    model: Model,
    before: &[[&str; 3]],
    last: [&str; 2],
    replies: [&str; N],
) -> [bool; N] {
    replies.map(|reply| {
        let (kinds, is_searched) =
            search(model, &group_ops(model, &[before, &[[last[0], last[1], reply]]].concat()));
        kinds.len() == 1 && is_searched
    })
}

#[test]
fn a_malformed_list_in_a_transaction_hides_no_lost_append() {
    let append = |value| format!(r#"{{"steps": [{{"append": {{"key": 0, "value": {value}}}}}]}}"#);
    let (one, two, written) = (append(1), append(2), r#"{"results": ["written"]}"#);
    let with = |lists: [&str; 2]| {
        let [first, second] = lists.map(|list| format!(r#"{{"results": [{{"list": {list}}}]}}"#));
        let (appends, read) =
            ([["txn", &one, written], ["txn", &two, written]], r#"{"steps": [{"read": {"key": 0}}]}"#);
        is_excused(transaction::Settings::default().into(), &appends, ["txn", read], [&first, &second])
    };
    assert_eq!(with(["[1, 1, 2]", "[1, 1]"]), [true, false]);
    assert_eq!(with(["[1, 9]", "[9]"]), [true, false]);
}

#[test]
fn a_repeated_name_hides_no_other_anomaly_of_its_scan() {
    let done = r#""done""#;
    let puts = [["put", r#"{"name": 0, "value": 1}"#, done], ["put", r#"{"name": 1, "value": 2}"#, done]];
    let replies = [
        r#"{"entries": [[0, 1], [0, 1], [1, 2]]}"#,
        r#"{"entries": [[0, 1], [0, 1], [1, 9]]}"#,
        r#"{"entries": [[0, 1], [0, 1]]}"#,
    ];
    let (model, scan) = (history::scan::Settings::default().into(), ["scan", r#"{"from": 0, "to": 2}"#]);
    assert_eq!(is_excused(model, &puts, scan, replies), [true, false, false]);
}

#[test]
fn a_repeated_event_hides_no_other_anomaly_of_its_poll() {
    let updates = [
        ["update", r#"{"value": 1, "puts": [0]}"#, r#"{"revision": 1}"#],
        ["update", r#"{"value": 2, "puts": [0]}"#, r#"{"revision": 2}"#],
    ];
    let batch = |events: &[(u8, u8)]| {
        let event = |(revision, value): &(u8, u8)| {
            format!(r#"{{"revision": {revision}, "key": 0, "value": {value}}}"#)
        };
        format!(r#"{{"batch": {{"events": [{}]}}}}"#, Vec::from_iter(events.iter().map(event)).join(", "))
    };
    let replies =
        [batch(&[(1, 1), (2, 2), (2, 2)]), batch(&[(1, 1), (1, 1), (2, 9)]), batch(&[(2, 2), (2, 2)])];
    let (model, poll) =
        (history::watch::Settings::default().into(), ["poll", r#"{"keys": [0, 1], "from": 1}"#]);
    assert_eq!(
        is_excused(model, &updates, poll, replies.each_ref().map(String::as_str)),
        [true, false, false]
    );
}

#[test]
fn a_duplicate_in_a_weak_read_hides_no_corrupt_value() {
    use history::weak_reads::{Data, Settings};
    let model = Settings { data: Data::List, ..Settings::default() }.into();
    let append = ["append", r#"{"session": 0, "value": 1}"#, r#""written""#];
    let replies = [r#"{"list": [1, 1]}"#, r#"{"list": [1, 1, 9]}"#];
    assert_eq!(is_excused(model, &[append], ["read-list", r#"{"session": 1}"#], replies), [true, false]);
}
