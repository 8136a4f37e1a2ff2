//! The keys of saved disks are read by recorded operations.

use std::collections::BTreeSet;

use history::{Call, Reply, Value};
use plan::SavedKeys;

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

#[tokio::test]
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

#[tokio::test]
async fn only_a_value_that_the_list_allows_is_recorded_as_unchanged() {
    for (held, recorded) in [("kept", None), ("other", Some("other in place of the saved value of k0"))] {
        let rig = rig().await;
        rig.store.state().forgery = Some(held.into());
        rig.ask(read_finally(OLD..OLD + 1)).await;
        let replies = Vec::from_iter(rig.record().await.iter().filter_map(|timed| timed.op.reply().cloned()));
        assert_eq!(replies, vec![Reply::Saw(recorded.map(Value::from)); 3]);
    }
}
