//! When the store first served in each wait, as the record's operations show it.

use std::collections::BTreeMap;

use history::{Interval, Time};
use results::obligations::Obligation;
use serde::{Deserialize, Serialize};

use crate::availability::Spans;

/// The answers to [`Questions::waits`](super::Questions::waits).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceAnswers {
    /// One for each wait. A service that is absent was not asked for.
    pub waits: Vec<BTreeMap<Obligation, Wait>>,
    /// When the latest request was no older than the timeout.
    pub sending: Vec<Interval>,
}

/// One service, in the operations that began within one wait.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// When the first success was answered.
    pub first_success: Option<Time>,
    /// The same for a request of which the record can't say whether it was sent just before the wait or within it.
    pub edge_success: Option<Time>,
    /// When requests were sent before the first success, in order. Those within 34 ms may count as one.
    pub attempts: Vec<Time>,
}

impl ServiceAnswers {
    /// Adds the answers for another part of the record.
    pub fn merge(&mut self, other: ServiceAnswers) {
        self.waits.resize(self.waits.len().max(other.waits.len()), BTreeMap::new());
        for (own, more) in self.waits.iter_mut().zip(other.waits) {
            for (service, wait) in more {
                own.entry(service).or_default().merge(wait);
            }
        }
        self.sending = Spans::from_iter(self.sending.drain(..).chain(other.sending)).into();
    }
}

impl Wait {
    fn merge(&mut self, other: Wait) {
        let earliest = |times: [Option<Time>; 2]| times.into_iter().flatten().min_by_key(|time| time.0);
        let first = earliest([self.first_success, other.first_success]);
        (self.first_success, self.edge_success) = (first, earliest([self.edge_success, other.edge_success]));
        self.attempts.extend(other.attempts);
        self.attempts.retain(|sent| first.is_none_or(|first| sent.0 < first.0));
        self.attempts.sort_by_key(|sent| sent.0);
        self.attempts.dedup();
    }
}
