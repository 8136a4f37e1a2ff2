//! The keys of saved disks are read by recorded operations.

use std::collections::BTreeSet;

use history::{Call, Interval, Reply, Time, Value};
use plan::SavedKeys;
use results::event_log::{LoggedEvent, ReplyEvent, RunEvent};

use crate::read_finally;
use crate::rig::Rig;

const OLD: u64 = SavedKeys::FIRST_IN_A_RUN;

/// k0 must hold "kept", and k1 may.
async fn rig() -> Rig {
    let kept = results::payload_digest(b"kept");
    Rig::with_saved_keys(&format!(
        r#"{{"next_key": 2, "values": {{"0": ["{kept}"], "1": [null, "{kept}"]}}}}"#
    ))
    .await
}

#[tokio::test(start_paused = true)]
async fn the_load_reads_old_keys_at_every_node_and_records_each_wrong_answer() {
    let rig = rig().await;
    rig.load_until(|progress| progress.counts.ok > 1000).await;
    let mut asked = BTreeSet::new();
    for timed in rig.record().await.iter().filter(|timed| timed.key >= OLD) {
        assert_eq!(timed.op.call, Call::Read);
        let Some(Reply::Saw(seen)) = timed.op.reply() else { continue };
        assert_eq!(*seen, (timed.key == OLD).then(|| "nothing in place of the saved value of k0".into()));
        asked.extend(timed.op.node);
    }
    assert_eq!(asked.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn only_a_value_that_the_list_allows_is_recorded_as_unchanged() {
    for (held, recorded) in [("kept", None), ("other", Some("other in place of the saved value of k0"))] {
        let rig = rig().await;
        rig.store.state().forgery = Some(held.into());
        rig.ask(read_finally(OLD..OLD + 1)).await;
        let replies = Vec::from_iter(rig.record().await.iter().filter_map(|timed| timed.op.reply().cloned()));
        assert_eq!(replies, vec![Reply::Saw(recorded.map(Value::from)); 3]);
    }
}

/// The final read of k0 found "last". Writes of "a" and "b" had no answer, nor had so many `deletes`. The store then holds
/// each of `values` in turn, where `-` is nothing, and `|` replaces the driver.
async fn allows(deletes: u32, values: &'static str) -> bool {
    let [last, a, b] = ["last", "a", "b"].map(|value| results::payload_digest(value.as_bytes()));
    let mut rig = Rig::with_saved_keys(&format!(
        r#"{{"next_key": 1, "values": {{"0": [null, "{last}", "{a}", "{b}"]}},
            "unsettled": {{"0": {{"last_read": "{last}", "deletes": {deletes}}}}}}}"#
    ))
    .await;
    for value in values.split(' ') {
        if value == "|" {
            rig.replace_driver().await;
            continue;
        }
        rig.store.state().forgery = (value != "-").then(|| value.into());
        rig.ask(read_finally(OLD..OLD + 1)).await;
    }
    rig.record_of_every_driver()
        .await
        .iter()
        .all(|timed| timed.op.reply().is_none_or(|reply| *reply == Reply::Saw(None)))
}

#[tokio::test(start_paused = true)]
async fn an_old_key_never_returns_to_a_value_that_it_has_left() {
    for (deletes, values, is_legal) in [
        (1, "last b - a", true),
        (2, "- a -", true),
        (1, "- a -", false),
        (1, "a last", false),
        (1, "a b a", false),
    ] {
        assert_eq!(allows(deletes, values).await, is_legal, "{values}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_key_never_returns_to_a_value_that_another_driver_saw_it_leave() {
    assert!(allows(1, "a | b").await);
    assert!(!allows(1, "a | last").await);
    assert!(!allows(1, "a | b | a").await);
}

#[test]
fn the_next_run_allows_no_value_that_this_one_saw_replaced() {
    let list = |json: &str| SavedKeys::parse(json.as_bytes()).unwrap();
    let saved = list(
        r#"{"next_key": 1, "values": {"0": [null, "1a", "2b", "3c"]},
            "unsettled": {"0": {"last_read": "1a", "deletes": 2}}}"#,
    );
    let seen = [(Some("1a"), true), (None, false), (None, true), (Some("2b"), false)];
    let events = seen.map(|(digest, is_replaced)| LoggedEvent {
        source: "driver-0".into(),
        during: Interval { from: Time(0), until: Time(0) },
        event: RunEvent::Reply(ReplyEvent::OldKeyHeld {
            key: 0,
            digest: digest.map(Into::into),
            is_replaced,
        }),
    });
    let next = list(
        r#"{"next_key": 1, "values": {"0": [null, "2b", "3c"]},
            "unsettled": {"0": {"last_read": "2b", "deletes": 2}}}"#,
    );
    assert_eq!(driver::without_replaced_values(saved, &events), next);
}
