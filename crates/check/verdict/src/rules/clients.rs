//! What follows from failures of the tester's own clients.

use results::{StoreFailure, StoreFailureKind};

use crate::Facts;

/// An operation whose reply was dropped is recorded as unknown, which is legal whatever the reply held.
pub(crate) fn lost_replies(facts: &Facts) -> Vec<String> {
    let mut lost: Vec<_> = facts.client_failures.iter().filter(|(_, failure)| failure.lost_reply).collect();
    lost.dedup_by_key(|(driver, _)| driver.clone());
    let reason = |(driver, failure): &(String, results::ClientFailure)| {
        format!(
            "{driver} could not record a reply of the store, which may have been damaged: {}; see logs/{driver}.log",
            failure.what
        )
    };
    lost.into_iter().map(reason).collect()
}

/// The failure of a client that may explain why the store was not seen to serve. A client that worked throughout the
/// second half of the wait would have seen that.
pub(crate) fn doubt(facts: &Facts, failure: &StoreFailure) -> Option<String> {
    let wait = failure.during;
    let middle = wait.from + wait.until.since(wait.from) / 2;
    let mut failures = facts.client_failures.iter().filter(|_| failure.kind == StoreFailureKind::NoRecovery);
    let (driver, own) =
        failures.find(|(_, own)| own.during.until.0 >= middle.0 && own.during.from.0 <= wait.until.0)?;
    Some(format!("in {driver}, {}", own.what))
}
