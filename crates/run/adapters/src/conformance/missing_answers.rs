//! Tells an adapter's own `unknown` from the one that Faultline records for a program that has hung or exited.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::Adapter;

#[derive(Clone, Default)]
pub struct MissingAnswers(Arc<Mutex<Option<String>>>);

impl MissingAnswers {
    pub fn of(adapter: &dyn Adapter) -> MissingAnswers {
        let missing = MissingAnswers::default();
        let first = missing.0.clone();
        adapter.report_failures_to(Box::new(move |failure| {
            if failure.lost_reply || failure.unanswered.is_some() {
                first.lock().get_or_insert(failure.what);
            }
        }));
        missing
    }

    /// The mistake, if an operation has gone without an answer since the last call.
    pub fn take(&self) -> Option<String> {
        let what = self.0.lock().take()?;
        Some(format!(
            "A reply was lost, and {what}. Answer unknown within timeout_ms, or a fault will make the run invalid."
        ))
    }
}
