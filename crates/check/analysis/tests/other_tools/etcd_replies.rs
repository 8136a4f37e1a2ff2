//! What etcd's replies say beyond each key's values: revisions, deletions, versions, counts and refusals.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::outcome;

/// A request's input and output.
type Exchange = (Value, Value);

fn put_step(key: &str, value: &str) -> Value {
    json!({"Type": "put-operation", "Put": {"Key": key, "Value": {"Value": value}}})
}

fn delete_step(key: &str) -> Value {
    json!({"Type": "delete-operation", "Delete": {"Key": key}})
}

fn txn(step: Value, deleted: u64, revision: u64) -> Exchange {
    let input = json!({"Type": "txn", "Txn": {"OperationsOnSuccess": [step]}});
    (input, json!({"Txn": {"Results": [{"Deleted": deleted}]}, "Revision": revision}))
}

fn put(key: &str, value: &str, revision: u64) -> Exchange {
    txn(put_step(key, value), 0, revision)
}

fn delete(key: &str, deleted: u64, revision: u64) -> Exchange {
    txn(delete_step(key), deleted, revision)
}

fn timed_out((input, _): Exchange) -> Exchange {
    (input, json!({"Error": "context deadline exceeded"}))
}

/// Reads every key. Each that is found has its value, revision and version.
fn read(found: &[(&str, &str, u64, u64)], revision: u64) -> Exchange {
    let pairs = Vec::from_iter(found.iter().map(|(key, value, at, version)| {
        json!({"Key": key, "Value": {"Value": value}, "ModRevision": at, "Version": version})
    }));
    let input = json!({"Type": "range", "Range": {"Start": "a", "End": "z"}});
    (input, json!({"Range": {"KVs": pairs, "Count": found.len()}, "Revision": revision}))
}

fn compact(revision: u64, error: &str) -> Exchange {
    (
        json!({"Type": "compact", "Compact": {"Revision": revision}}),
        json!({"Revision": -1, "ClientError": error}),
    )
}

/// The requests in turn, after one that finds a new store.
fn report(exchanges: &[Exchange]) -> String {
    let first = read(&[], 1);
    let entry = |(turn, (input, output)): (usize, &Exchange)| {
        let call = 10 * turn;
        json!({"ClientId": turn, "Input": input, "Output": output, "Call": call, "Return": call + 5})
    };
    [&first].into_iter().chain(exchanges).enumerate().map(|it| format!("{}\n", entry(it))).collect()
}

/// A watch of the keys with this prefix. An event with no value is a deletion.
fn watch(prefix: &str, events: &[(&str, Option<&str>, u64)]) -> String {
    let events = Vec::from_iter(events.iter().map(|(key, value, at)| {
        let kind = if value.is_some() { "put-operation" } else { "delete-operation" };
        json!({"Type": kind, "Key": key, "Value": {"Value": value}, "Revision": at})
    }));
    let request = json!({"Key": prefix, "WithPrefix": true, "Revision": 2});
    format!("{}\n", json!({"Request": request, "Responses": [{"Events": events, "Time": 10_000}]}))
}

#[track_caller]
fn expect(exchanges: &[Exchange], expected: &str) {
    let report = report(exchanges);
    assert_eq!(outcome(&report), expected, "{report}");
}

#[test]
fn a_put_that_timed_out_has_a_revision_of_its_own() {
    let lost = || timed_out(put("a", "1", 0));
    let both = |a, b, revision| read(&[("a", "1", a, 1), ("b", "2", b, 1)], revision);
    expect(&[lost(), put("b", "2", 3), both(2, 3, 3)], "Pass");
    expect(&[lost(), put("b", "2", 2), both(3, 2, 3)], "Pass");
    // Another write has it, whether acknowledged or not.
    expect(&[lost(), put("b", "2", 2), both(2, 2, 2)], "Violation");
    expect(&[lost(), timed_out(put("b", "2", 0)), both(2, 2, 2)], "Violation");
    // It is above the reply's own.
    expect(&[lost(), read(&[("a", "1", 3, 1)], 2)], "Violation");
    // The store had passed it before the put was sent.
    expect(
        &[
            timed_out(put("b", "2", 0)),
            put("b", "3", 3),
            lost(),
            delete("b", 1, 4),
            read(&[("a", "1", 2, 1)], 4),
        ],
        "Violation",
    );
    // A reply at that revision lacks the put.
    expect(&[lost(), read(&[], 2), read(&[("a", "1", 2, 1)], 2)], "Violation");
}

#[test]
fn a_revision_rises_only_by_a_write_and_once_for_each() {
    let seen = |revision| read(&[("a", "1", 2, 1)], revision);
    expect(&[put("a", "1", 2), seen(3)], "Violation");
    expect(&[put("a", "1", 2), seen(u64::MAX / 4)], "Violation");
    expect(&[put("a", "1", 2), timed_out(delete("b", 0, 0)), seen(3)], "Violation");
    let overwritten = |revision| [timed_out(put("a", "0", 0)), put("a", "1", revision)];
    expect(&overwritten(3), "Pass");
    expect(&overwritten(4), "Violation");
}

#[test]
fn a_report_of_a_store_that_was_not_new_is_unknown() {
    let report = report(&[put("a", "1", 8), read(&[("a", "1", 8, 1)], 8)]);
    assert_eq!(outcome(report.split_once('\n').unwrap().1), "Unknown");
}

#[test]
fn only_a_key_that_is_present_can_be_deleted() {
    let (created, deleted) = (put("a", "1", 2), delete("a", 1, 3));
    let after =
        |rest: &[Exchange], expected| expect(&[&[created.clone(), deleted.clone()], rest].concat(), expected);
    after(&[delete("a", 0, 3)], "Pass");
    after(&[delete("a", 1, 4)], "Violation");
    after(&[timed_out(put("a", "2", 0)), delete("a", 1, 5)], "Pass");
    after(&[timed_out(put("a", "2", 0)), delete("a", 1, 4)], "Violation");
    after(&[timed_out(put("b", "2", 0)), delete("a", 1, 5)], "Violation");
    expect(&[created.clone(), delete("b", 1, 3)], "Violation");
    expect(&[created.clone(), delete("a", 2, 3)], "Violation");
    // A deletion that timed out needs a revision too.
    let gone = |revision| {
        [created.clone(), timed_out(deleted.clone()), put("b", "2", revision), delete("a", 0, revision)]
    };
    expect(&gone(4), "Pass");
    expect(&gone(3), "Violation");
}

#[test]
fn a_watch_may_invent_no_deletion_at_the_revision_of_a_write_that_timed_out() {
    let writes = report(&[
        put("a", "1", 2),
        delete("a", 1, 3),
        timed_out(put("b", "2", 0)),
        timed_out(delete("a", 0, 0)),
    ]);
    let (created, deleted, lost) = (("a", Some("1"), 2), ("a", None, 3), ("b", Some("2"), 4));
    for (prefix, events, expected) in [
        ("", &[created, deleted, lost][..], "Pass"),
        ("", &[created, deleted, lost, ("c", None, 4)], "Violation"),
        ("", &[created, deleted, ("a", None, 4)], "Violation"),
        ("a", &[created, deleted, ("a", None, 4)], "Violation"),
    ] {
        assert_eq!(outcome(&(writes.clone() + &watch(prefix, events))), expected, "{events:?}");
    }
}

#[test]
fn only_a_revision_that_no_reply_has_shown_is_a_future_one() {
    const FUTURE: &str = "etcdserver: mvcc: required revision is a future revision";
    for (revision, refused, served) in
        [(2, "Violation", "Pass"), (3, "Violation", "Pass"), (4, "Pass", "Violation")]
    {
        let after_puts = |last, expected| expect(&[put("a", "1", 2), put("a", "2", 3), last], expected);
        after_puts(compact(revision, FUTURE), refused);
        after_puts(compact(revision, ""), served);
        let input = json!({"Type": "range", "Range": {"Start": "a", "Revision": revision}});
        after_puts((input, json!({"ClientError": FUTURE})), refused);
    }
}

#[test]
fn a_leases_reply_has_the_current_revision() {
    for kind in ["leaseGrant", "leaseRevoke"] {
        for (revision, expected) in [(2, "Violation"), (3, "Pass"), (4, "Violation")] {
            let lease = (json!({"Type": kind, "LeaseRevoke": {"LeaseID": 7}}), json!({"Revision": revision}));
            let verdict = outcome(&report(&[put("a", "1", 2), put("a", "2", 3), lease]));
            assert_eq!(verdict, expected, "{kind} at revision {revision}");
        }
    }
}

#[test]
fn a_revocation_deletes_its_leases_keys_at_one_revision() {
    let mut leased = put("a", "1", 2);
    leased.0["Txn"]["OperationsOnSuccess"][0]["Put"]["LeaseID"] = json!(7);
    let revoke = |revision| {
        (json!({"Type": "leaseRevoke", "LeaseRevoke": {"LeaseID": 7}}), json!({"Revision": revision}))
    };
    expect(&[leased.clone(), revoke(3), read(&[], 3)], "Unknown");
    expect(&[leased, revoke(2), read(&[("a", "1", 2, 1)], 2)], "Violation");
}

#[test]
fn versions_and_counts_are_checked() {
    let after_puts =
        |last, expected| expect(&[put("b", "1", 2), put("a", "2", 3), put("a", "3", 4), last], expected);
    for (version, count, expected) in
        [(2, 2, "Pass"), (1, 2, "Violation"), (2, 1, "Violation"), (2, 3, "Violation")]
    {
        let mut first = read(&[("a", "3", 4, version)], 4);
        (first.0["Range"]["Limit"], first.1["Range"]["Count"]) = (json!(1), json!(count));
        after_puts(first, expected);
    }
    let writes = report(&[put("a", "1", 2), timed_out(put("a", "2", 0))]);
    for (version, expected) in [(1, "Pass"), (2, "Violation")] {
        let mut watch: Value = watch("", &[("a", Some("1"), 2), ("a", Some("2"), 3)]).parse().unwrap();
        watch["Responses"][0]["Events"][1]["PrevValue"] =
            json!({"Value": {"Value": "1"}, "ModRevision": 2, "Version": version});
        assert_eq!(outcome(&format!("{writes}{watch}\n")), expected);
    }
}

#[test]
fn a_read_of_keys_alone_may_be_all_that_saw_a_put() {
    for (key, expected) in [("b", "Pass"), ("c", "Violation")] {
        let mut keys = read(&[("a", "", 2, 1), (key, "", 3, 1)], 3);
        keys.0["Range"]["KeysOnly"] = json!(true);
        expect(&[put("a", "1", 2), timed_out(put("b", "2", 0)), keys], expected);
    }
}

/// A correct store, of whose writes one in `timeouts` times out. Those take effect late, or never.
fn correct_run(seed: u64, requests: usize, timeouts: u32) -> Vec<Exchange> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (mut keys, mut revision) = (BTreeMap::<&str, (String, u64, u64)>::new(), 1);
    let (mut exchanges, mut delayed) = (Vec::new(), Vec::new());
    for number in 0..=requests {
        let key = ["a", "b", "c", "d", "e"][rng.random_range(0..5)];
        let value = (number == 0 || rng.random_ratio(3, 4)).then(|| number.to_string());
        let mut apply = |(key, value): (&'static str, Option<String>)| {
            let before = keys.remove(key);
            revision += u64::from(before.is_some() || value.is_some());
            let version = before.as_ref().map_or(1, |(.., version)| version + 1);
            keys.extend(value.map(|value| (key, (value, revision, version))));
            (u64::from(before.is_some()), revision)
        };
        if rng.random() && !delayed.is_empty() {
            apply(delayed.swap_remove(rng.random_range(0..delayed.len())));
        }
        let step = value.as_ref().map_or(delete_step(key), |value| put_step(key, value));
        exchanges.push(if number == requests || number > 0 && rng.random_ratio(1, 3) {
            let found = keys.iter().map(|(&key, (value, at, version))| (key, value.as_str(), *at, *version));
            read(&Vec::from_iter(found), revision)
        } else if number > 0 && rng.random_ratio(1, timeouts) {
            delayed.extend(rng.random::<bool>().then_some((key, value)));
            timed_out(txn(step, 0, 0))
        } else {
            let (deleted, revision) = apply((key, value));
            txn(step, deleted, revision)
        });
    }
    exchanges
}

#[test]
fn a_correct_store_passes_with_no_watch_however_its_writes_time_out() {
    for (seeds, requests, timeouts) in [(500, 40, 2), (10, 3000, 10)] {
        for seed in 0..seeds {
            assert_eq!(
                outcome(&report(&correct_run(seed, requests, timeouts))),
                "Pass",
                "{requests} requests, seed {seed}"
            );
        }
    }
}

#[test]
fn a_flaw_is_found_after_many_writes_that_can_have_taken_effect_in_many_ways() {
    for seed in 0..10 {
        let mut run = correct_run(seed, 3000, 10);
        let revision = run[run.len() - 1].1["Revision"].as_u64().unwrap();
        run.push(delete("f", 1, revision + 1));
        assert_eq!(outcome(&report(&run)), "Violation", "seed {seed}");
    }
}
