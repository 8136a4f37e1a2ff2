//! Logs what this driver's clients saw and no operation's outcome shows: their own failures, and the values of calls that
//! failed or were answered late.
//!
//! A broken client may fail at every request, and may do so before the run's time is known. So failures and values wait
//! here until a clock has answered, failures that are close together are merged, and each value is logged once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use adapters::{AdapterFailure, Key, Received};
use clock_sync::Follower;
use coordination::watch;
use history::{Interval, Time, Value};
use record::UnrecordedValue;
use results::Payloads;
use results::event_log::{Arrival, EventLog, ReplyEvent, RunEvent};
use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

/// The least time between two batches of events, unless a flush, a value or a reason against a pass is waiting.
const RESOLUTION: Duration = Duration::from_secs(1);
/// The most distinct values that one driver logs, which take about 50 MB. Any more rule out a pass.
const MAX_VALUES: usize = 1 << 21;
/// An event of this many values takes up to 100 kB.
const VALUES_PER_EVENT: usize = 2048;
const LONGEST_TEXT: usize = 400;

#[derive(Clone, Default)]
pub struct ReplyLog(Arc<watch::Sender<State>>);

#[derive(Default)]
struct State {
    batch: Batch,
    seen: FxHashSet<UnrecordedValue>,
    has_ruled_out_a_pass: bool,
    /// How many times the batch has been added to, and how many of those are wanted at once, and are durable.
    noted: u64,
    wanted: u64,
    committed: u64,
}

/// What has yet to be logged.
#[derive(Default)]
struct Batch {
    failures: Vec<(Range<Instant>, ReplyEvent)>,
    values: BTreeMap<(Arrival, u64), Values>,
}

/// As in [`ReplyEvent::Received`].
type Values = Vec<(i64, Option<i64>)>;

impl ReplyLog {
    pub fn note_failure(
        &self,
        AdapterFailure { what, lasted, lost_reply, unanswered, by_host }: AdapterFailure,
    ) {
        let (now, detail) = (Instant::now(), format!("{what:.LONGEST_TEXT$}"));
        let event = match (lost_reply, unanswered) {
            (true, _) => ReplyEvent::Unreadable { detail },
            (false, Some(_)) => ReplyEvent::Unanswered { detail, node: unanswered },
            (false, None) if by_host => ReplyEvent::AdapterKilled { detail },
            (false, None) => ReplyEvent::ClientFailed { detail },
        };
        self.note(now - lasted..now, event);
    }

    pub fn note_broken_model(&self, detail: String) {
        self.note(Instant::now()..Instant::now(), ReplyEvent::BrokenModel { detail });
    }

    pub fn note_not_redelivered(&self, detail: String) {
        self.note(Instant::now()..Instant::now(), ReplyEvent::NotRedelivered { detail });
    }

    fn note(&self, during: Range<Instant>, event: ReplyEvent) {
        self.0.send_modify(|state| {
            // The driver may be lost at any time, so what may decide the verdict does not wait for its batch.
            let is_urgent = match event {
                ReplyEvent::Unreadable { .. } | ReplyEvent::BrokenModel { .. } => {
                    !std::mem::replace(&mut state.has_ruled_out_a_pass, true)
                }
                _ => matches!(event, ReplyEvent::Unanswered { .. }),
            };
            state.batch.add_failure(during, event);
            state.noted += 1;
            if is_urgent {
                state.wanted = state.noted;
            }
        });
    }

    pub fn note_lost_reply(&self, what: String) {
        self.note_failure(AdapterFailure::lost_reply(what));
    }

    pub fn note_panic(&self, message: &str) {
        self.note_lost_reply(format!("the driver {}", message.replace('\n', " ")));
    }

    /// Takes the values of one late answer. One that is no payload rules out a pass at once.
    pub fn note_late_answer(&self, payloads: Payloads, Key(group): Key, received: Vec<Received>) {
        let mut values = Vec::new();
        for Received { key, mut value } in received {
            payloads.decode(&mut value);
            match value {
                Value::Int(value) => values.push(UnrecordedValue { group, value, key }),
                Value::Text(damaged) => self.note_lost_reply(format!(
                    "a reply that came after the timeout held \"{damaged:.80}\", which no client wrote"
                )),
            }
        }
        self.note_values(Arrival::AfterTimeout, values);
    }

    /// Logs the values, which only the whole record can judge.
    pub fn note_values(&self, when: Arrival, values: impl IntoIterator<Item = UnrecordedValue>) {
        self.note_values_up_to(MAX_VALUES, when, values);
    }

    fn note_values_up_to(
        &self,
        limit: usize,
        when: Arrival,
        values: impl IntoIterator<Item = UnrecordedValue>,
    ) {
        let mut is_over_limit = false;
        self.0.send_if_modified(|State { batch, seen, noted, wanted, .. }| {
            let before = seen.len();
            for value in values {
                if seen.len() == limit {
                    is_over_limit |= !seen.contains(&value);
                } else if seen.insert(value) {
                    batch.values.entry((when, value.group)).or_default().push((value.value, value.key));
                    *noted += 1;
                    *wanted = *noted;
                }
            }
            seen.len() > before
        });
        if is_over_limit {
            self.note_lost_reply(format!(
                "calls that failed or were answered after the timeout received over {limit} values, which is too many \
                 to check; have the adapter's client give up within workload.timeout"
            ));
        }
    }

    /// Returns once all that was noted before this call is durable.
    pub async fn flush(&self) {
        let noted = self.0.borrow().noted;
        if self.0.borrow().committed < noted {
            self.0.send_modify(|state| state.wanted = state.wanted.max(noted));
            self.0.subscribe().wait_for(|state| state.committed >= noted).await.expect("we are the sender");
        }
    }

    pub async fn keep_logging(&self, log: &dyn EventLog, follower: &Follower) -> ! {
        let mut states = self.0.subscribe();
        loop {
            states.wait_for(|state| state.committed < state.noted).await.expect("we are the sender");
            follower.fresh().await;
            let (mut batch, mut noted) = (Batch::default(), 0);
            self.0.send_modify(|state| (batch, noted) = (std::mem::take(&mut state.batch), state.noted));
            let has_failures = !batch.failures.is_empty();
            for (during, event) in batch.into_events(follower.now().middle(), Instant::now()) {
                log.append(during, RunEvent::Reply(event));
            }
            // A stream that has been fenced takes nothing more, and this driver is about to end.
            if let Err(error) = log.flush().await {
                warn!("{error}");
                sleep(RESOLUTION).await;
                continue;
            }
            if has_failures {
                info!("committed the client's failures");
            }
            self.0.send_modify(|state| state.committed = noted);
            timeout(RESOLUTION, states.wait_for(|state| state.wanted > noted)).await.ok();
        }
    }
}

impl Batch {
    /// Merges a failure with an earlier one of its kind, which can only add doubt. An unanswered operation is never
    /// merged, since the verdict looks for a fault that explains each.
    fn add_failure(&mut self, during: Range<Instant>, event: ReplyEvent) {
        let is_same_kind =
            |known: &ReplyEvent| std::mem::discriminant(known) == std::mem::discriminant(&event);
        let can_merge = !matches!(event, ReplyEvent::Unanswered { .. });
        match self.failures.iter_mut().find(|(_, known)| can_merge && is_same_kind(known)) {
            Some((known, _)) => *known = known.start.min(during.start)..during.end,
            None => self.failures.push((during, event)),
        }
    }

    /// It is `now` at the run's `time`.
    fn into_events(self, time: Time, now: Instant) -> Vec<(Interval, ReplyEvent)> {
        let place = |then: Instant| Time(time.0 - (now - then).as_nanos() as i64);
        let placed =
            |during: Range<Instant>| Interval { from: place(during.start), until: place(during.end) };
        let mut events: Vec<_> =
            self.failures.into_iter().map(|(during, event)| (placed(during), event)).collect();
        for ((when, group), values) in self.values {
            let event = |values: &[_]| ReplyEvent::Received { when, group, values: values.to_vec() };
            events.extend(values.chunks(VALUES_PER_EVENT).map(|values| (placed(now..now), event(values))));
        }
        events
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn events(replies: &ReplyLog) -> Vec<(Interval, ReplyEvent)> {
        let mut batch = Batch::default();
        replies.0.send_modify(|state| batch = std::mem::take(&mut state.batch));
        batch.into_events(Time(0), Instant::now())
    }

    fn values(range: Range<usize>) -> impl Iterator<Item = UnrecordedValue> {
        range.map(|value| UnrecordedValue { group: 7, value: value as i64, key: None })
    }

    #[test]
    fn every_value_is_logged_once_however_the_answers_fall_on_the_events() {
        let (replies, mut logged) = (ReplyLog::default(), Vec::new());
        for range in [0..3, 2..VALUES_PER_EVENT, 0..VALUES_PER_EVENT + 1, 5..12 * VALUES_PER_EVENT + 5] {
            replies.note_values(Arrival::AfterTimeout, values(range.clone()));
            for (_, event) in events(&replies) {
                let ReplyEvent::Received { group: 7, values, .. } = event else { panic!("{event:?}") };
                assert!(values.len() <= VALUES_PER_EVENT);
                logged.extend(values);
            }
            assert!(logged.iter().copied().eq((0..range.end as i64).map(|value| (value, None))), "{range:?}");
        }
    }

    #[test]
    fn the_first_lost_reply_does_not_wait_for_its_batch() {
        let replies = ReplyLog::default();
        replies.note_failure(AdapterFailure::own("no port".into()));
        assert_eq!(replies.0.borrow().wanted, 0);
        (0..3).for_each(|_| replies.note_lost_reply("garbage".into()));
        assert_eq!(replies.0.borrow().wanted, 2);
    }

    #[test]
    fn only_a_new_value_beyond_the_limit_rules_out_a_pass() {
        let replies = ReplyLog::default();
        let has_failure = |range| {
            replies.note_values_up_to(100, Arrival::AfterTimeout, values(range));
            events(&replies).iter().any(|(_, event)| matches!(event, ReplyEvent::Unreadable { .. }))
        };
        assert_eq!([0..100, 0..1, 100..101].map(has_failure), [false, false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_failures_is_one_event_of_each_kind_and_no_unanswered_operation_is_merged() {
        let replies = ReplyLog::default();
        for round in 0..1000 {
            sleep(Duration::from_millis(1)).await;
            replies.note_failure(AdapterFailure::own("no port".into()));
            replies.note_lost_reply("garbage".into());
            if round < 2 {
                replies.note_failure(AdapterFailure {
                    unanswered: Some(history::NodeId(0)),
                    ..AdapterFailure::own("hung".into())
                });
            }
        }
        let lasted = |(during, event): &(Interval, ReplyEvent)| {
            (event.client_failure().unwrap().to_owned(), during.until.since(during.from).as_millis())
        };
        let expected = [("no port", 999), ("garbage", 999), ("hung", 0), ("hung", 0)];
        assert!(events(&replies).iter().map(lasted).eq(expected.map(|(what, ms)| (what.to_owned(), ms))));
    }
}
