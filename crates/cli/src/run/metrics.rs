//! The metrics of a command that may make several runs. Once one of them has failed, the command can't pass, so each
//! run's failures stay in the metrics after it has ended.

use std::cell::RefCell;

use report::summary::Endpoint;
use results::Status;
use verdict::RunResult;

pub struct Metrics {
    endpoint: Endpoint,
    /// The failures of the runs that have ended.
    finished: RefCell<Status>,
}

impl Metrics {
    pub fn at(endpoint: Endpoint) -> Metrics {
        Metrics { endpoint, finished: RefCell::default() }
    }

    /// Shows the status of the runs under way.
    pub fn show(&self, plan: &str, status: &Status) {
        let mut total = Status { violated_keys: 0, store_failures: 0, ..status.clone() };
        add_failures(&mut total, status);
        add_failures(&mut total, &self.finished.borrow());
        self.endpoint.show(plan, &total);
    }

    pub fn add_finished(&self, result: &RunResult) {
        let failures = Status {
            violated_keys: result.run_verdict.keys().violated,
            store_failures: result.store_failures.len() as u64,
            cannot_pass: result.run_verdict.reasons().first().map(|reason| reason.why.clone()),
            ..Status::default()
        };
        add_failures(&mut self.finished.borrow_mut(), &failures);
    }
}

pub fn add_failures(total: &mut Status, more: &Status) {
    total.violated_keys += more.violated_keys;
    total.store_failures += more.store_failures;
    total.cannot_pass = total.cannot_pass.take().or_else(|| more.cannot_pass.clone());
}
