//! Statistics of operations that do not depend on their keys. They are gathered as the operations are read, while
//! those are in the cache.

use history::{Interval, Op, Reply, log};
use record::{Margin, Timed};
use verdict::{Analysis, CheckConfig, Compactions, Coverage, Questions, ServiceAnswers};

use crate::streaming::counters::Counters;
use crate::streaming::outcomes::Outcomes;
use crate::streaming::outstanding::Outstanding;
use crate::streaming::service::ServiceTimes;

pub struct Traffic {
    analysis: Analysis,
    outstanding: Outstanding,
    outcomes: Outcomes,
    service: ServiceTimes,
    counters: Counters,
    compactions: Compactions,
}

impl Traffic {
    pub fn new(check_config: &CheckConfig) -> Traffic {
        Traffic {
            analysis: Analysis::none(check_config, &Questions::default()),
            outstanding: Outstanding::new(check_config.timeout),
            outcomes: Outcomes::new(check_config.all_keys_are_home_keys),
            service: ServiceTimes::new(check_config.timeout, check_config.classifier()),
            counters: Counters::default(),
            compactions: Compactions::default(),
        }
    }

    pub fn note(&mut self, batch: &[Timed]) {
        batch.iter().for_each(|timed| self.analysis.tally.count(std::slice::from_ref(&timed.op)));
        if batch.iter().any(|timed| timed.is_late) {
            self.note_as_served(&Vec::from_iter(batch.iter().map(as_its_client_saw_it)));
        } else {
            self.note_as_served(batch);
        }
    }

    fn note_as_served(&mut self, batch: &[Timed]) {
        self.analysis.series.note(batch);
        for Timed { op, orphan, is_final, margin, .. } in batch {
            self.analysis.writes.acknowledged += acknowledged_writes(op);
            // An orphan's times are too wide for the statistics, but its `compact` took effect all the same.
            self.compactions.note(op);
            if !is_final {
                self.service.note(op, *orphan);
            }
            if !orphan {
                self.counters.note(op);
                self.analysis.cover(op.start, op.end().unwrap_or(op.start));
                if !is_final {
                    self.outstanding.note(op);
                    self.note_outcome(op, *margin);
                }
            }
        }
    }

    /// Outcomes are compared with the times of faults, which a home key's own times can't be.
    fn note_outcome(&mut self, op: &Op, margin: Margin) {
        let Margin::AtHome(widths) = margin else { return self.outcomes.note(op) };
        let mut op = op.clone();
        widths.widen(&mut op);
        self.outcomes.note(&op);
    }

    pub fn operations(&self) -> u64 {
        self.analysis.tally.operations()
    }

    /// The answers to [`Questions::waits`], as far as the record has been read.
    pub fn service(&self, waits: &[Interval]) -> ServiceAnswers {
        self.service.answer(waits)
    }

    pub fn conclude(self, questions: &Questions) -> Analysis {
        let had_request =
            questions.intervals.iter().map(|&interval| self.outstanding.during(interval)).collect();
        let (counts, counts_during_faults) = self.counters.conclude(&questions.faults);
        let coverage =
            Coverage { compactions: self.compactions, ..self.outcomes.conclude(&questions.coverage) };
        Analysis {
            had_request,
            service: self.service.answer(&questions.waits),
            counts,
            counts_during_faults,
            coverage,
            ..self.analysis
        }
    }
}

/// A log's losses are counted in messages, so its writes are too. Any other operation is one write or none.
fn acknowledged_writes(op: &Op) -> u64 {
    match (op.reply_of::<log::Settings>(), op.reply()) {
        (Some(log::Reply::Sent { offsets }), _) => offsets.len() as u64,
        (_, Some(reply @ Reply::Group(_))) => op.call.service(reply).write.into(),
        (_, reply) => matches!(reply, Some(Reply::Done | Reply::Swapped)).into(),
    }
}

/// A reply that came after the timeout served nobody.
fn as_its_client_saw_it(timed: &Timed) -> Timed {
    let mut timed = timed.clone();
    if timed.is_late {
        timed.op.outcome = history::Outcome::Unknown;
    }
    timed
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use history::{GroupModel, Model, OpId, Outcome, Skew, Time, watch};

    use super::*;

    #[test]
    fn a_compaction_counts_as_requested_even_if_its_driver_died() {
        let mut traffic = Traffic::new(&CheckConfig {
            model: Model::Group(GroupModel::Watch(watch::Settings::default())),
            all_keys_are_home_keys: false,
            key_timeout: Duration::from_secs(1),
            key_memory: 1 << 20,
            keep_certificates: false,
            searches_violated_keys: false,
            payloads: Default::default(),
            duration: Duration::from_secs(1),
            timeout: Duration::from_secs(1),
        });
        let op = Op {
            id: OpId { worker: 0, seq: 0 },
            call: watch::Call::Compact { revision: 7 }.into(),
            start: Time(0),
            outcome: Outcome::Unknown,
            skew: Skew(0),
            host: None,
            node: None,
            revisions: None,
        };
        let mut requested = Compactions::default();
        requested.note(&op);
        assert_ne!(requested, Compactions::default());

        traffic.note(&[Timed {
            key: 0,
            op,
            is_final: false,
            orphan: true,
            is_late: false,
            margin: Margin::None,
        }]);
        assert_eq!(traffic.conclude(&Questions::default()).coverage.compactions, requested);
    }
}
