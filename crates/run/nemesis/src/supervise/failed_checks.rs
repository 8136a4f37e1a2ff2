//! The plan's checks that did not pass. Each rules out a pass, so running it again would only delay the next fault.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use results::StoreFailure;

use crate::requests::FailureSummary;

/// By name, with the failure for the live view if it seems to be the store's.
#[derive(Default)]
pub(crate) struct FailedChecks(pub Mutex<BTreeMap<String, Option<StoreFailure>>>);

impl FailedChecks {
    pub fn added_to(&self, FailureSummary { count, first }: FailureSummary) -> FailureSummary {
        let failures: Vec<StoreFailure> = self.0.lock().values().flatten().cloned().collect();
        let count = count + failures.len() as u64;
        FailureSummary { count, first: first.into_iter().chain(failures).min_by_key(|it| it.during.until.0) }
    }
}
