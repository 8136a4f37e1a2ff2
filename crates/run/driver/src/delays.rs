//! Logs what counts against a limit on latency, and the operations that succeeded don't show.
//!
//! The load avoids a [lane](crate::lanes) that is silent, so the record has only a few slow calls for the stall of one node or
//! one shard. Only the driver knows each call's lane, so it works out how many more it would have sent there.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use history::{Interval, Time};
use parking_lot::Mutex;
use plan::Objectives;
use record::Answer;
use results::event_log::{EventLog, RunEvent, ServiceEvent};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use crate::activity::placing;
use crate::lanes::LaneId;

const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// A node that resumes answers its backlog in any order, and is given this long for that.
const REORDERING: Duration = Duration::from_millis(500);
/// Refusals that were sent within 17 ms of each other may be logged with one time.
const REFUSAL_TIME_BITS: u32 = 24;
/// A lane's rate is its mean over at least the first of these times, and over not much more than the second.
const RATE_WINDOW: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(8);
/// One call may be slow by chance, and a few may be missing by chance.
const MIN_WAITING: u32 = 2;
const MIN_UNSENT: u32 = 3;

pub struct Delays {
    /// `store.objectives.latency`.
    limit: Option<Duration>,
    timeout: Duration,
    lanes: Mutex<FxHashMap<LaneId, Lane>>,
}

#[derive(Default)]
struct Lane {
    /// The calls that have ended, and that an earlier one may yet join.
    recent: Vec<(Range<Instant>, Fate)>,
    /// When the last call before those was sent, if it succeeded in time.
    flowed_until: Option<Instant>,
    /// So many calls in a row succeeded in time, in so long.
    flow: (u32, Duration),
    stall: Option<Stall>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Prompt,
    FailedAtOnce,
    Slow,
    RefusedSlowly,
    Unanswered,
}

struct Stall {
    during: Range<Instant>,
    calls: u32,
    was_answered: bool,
    follows_failure: bool,
    /// The lane's calls a second before it.
    rate: f64,
}

impl Delays {
    pub fn new(limit: Option<Duration>, timeout: Duration) -> Delays {
        Delays { limit, timeout, lanes: Mutex::default() }
    }

    /// Notes a call that has just ended.
    pub fn note(&self, lane: LaneId, sent: Instant, answer: &Answer) {
        let Some(limit) = self.limit else { return };
        let now = Instant::now();
        // The verdict may allow a success this long, and the load does not avoid a lane that is so little late.
        let limit =
            if matches!(answer, Answer::Ok(_)) { Objectives::by_a_slewing_clock(limit) } else { limit };
        let fate = match (answer, now - sent > limit) {
            (Answer::Ok(_), false) => Fate::Prompt,
            (_, false) => Fate::FailedAtOnce,
            (Answer::Ok(_), true) => Fate::Slow,
            (Answer::Failed, true) => Fate::RefusedSlowly,
            (Answer::Unknown, true) => Fate::Unanswered,
        };
        self.lanes.lock().entry(lane).or_default().recent.push((sent..now, fate));
    }

    pub async fn keep_logging(&self, log: &dyn EventLog, now: impl Fn() -> Time) -> ! {
        loop {
            sleep(LOG_INTERVAL).await;
            self.log(log, &now, false);
        }
    }

    /// Once the load `is_over`, this leaves nothing for later.
    pub fn log(&self, log: &dyn EventLog, now: impl Fn() -> Time, is_over: bool) {
        let mut lanes = self.lanes.lock();
        // The run's time may not be known before the first call.
        let Some(place) = (!lanes.is_empty()).then(|| placing(now())) else { return };
        let mut refusals = BTreeMap::<bool, BTreeMap<i64, u32>>::new();
        for (&LaneId { observes: of_reads, .. }, lane) in lanes.iter_mut() {
            let mut stalls = Vec::new();
            for (waited, fate) in
                lane.take_settled(if is_over { Duration::ZERO } else { self.timeout + REORDERING })
            {
                if fate == Fate::RefusedSlowly {
                    let sent = place(waited.start).0 >> REFUSAL_TIME_BITS << REFUSAL_TIME_BITS;
                    *refusals.entry(of_reads).or_default().entry(sent).or_default() += 1;
                }
                stalls.extend(lane.follow(waited, fate));
            }
            for stall in stalls.into_iter().chain(lane.stall.take_if(|_| is_over)) {
                let Stall { during: Range { start, end }, calls, was_answered, follows_failure, rate } =
                    stall;
                let overdue = (end - start).saturating_sub(self.limit.unwrap_or_default());
                let unsent = ((rate * overdue.as_secs_f64()).round() as u32).saturating_sub(calls);
                if calls >= MIN_WAITING && unsent >= MIN_UNSENT {
                    let event = ServiceEvent::Stalled { of_reads, unsent, was_answered, follows_failure };
                    log.append(Interval { from: place(start), until: place(end) }, RunEvent::Service(event));
                }
            }
        }
        for (of_reads, sent) in refusals {
            let sent = Vec::from_iter(sent.into_iter().map(|(at, count)| (Time(at), count)));
            let during = Interval { from: sent[0].0, until: sent[sent.len() - 1].0 };
            log.append(during, RunEvent::Service(ServiceEvent::RefusedSlowly { of_reads, sent }));
        }
    }
}

impl Lane {
    /// In the order of their sending, the calls up to one that is of this `age` or that shows that no stall is under way.
    fn take_settled(&mut self, age: Duration) -> Vec<(Range<Instant>, Fate)> {
        self.recent.sort_by_key(|(waited, _)| waited.start);
        let last = self.recent.iter().rposition(|(waited, fate)| {
            waited.start.elapsed() >= age || *fate == Fate::Prompt && waited.end.elapsed() >= REORDERING
        });
        self.recent.drain(..last.map_or(0, |last| last + 1)).collect()
    }

    /// Takes the next call that was sent, and returns the stall that it shows to be over.
    fn follow(&mut self, waited: Range<Instant>, fate: Fate) -> Option<Stall> {
        let flowed_until =
            std::mem::replace(&mut self.flowed_until, (fate == Fate::Prompt).then_some(waited.start));
        let (calls, length) = self.flow;
        if let Some(last) = flowed_until.filter(|_| fate == Fate::Prompt) {
            let (calls, length) = (calls + 1, length + (waited.start - last));
            self.flow = if length > RATE_WINDOW.end { (calls / 2, length / 2) } else { (calls, length) };
        }
        let is_quick = matches!(fate, Fate::Prompt | Fate::FailedAtOnce);
        let mut ended = self.stall.take_if(|stall| is_quick || stall.during.end < waited.start);
        ended.iter_mut().for_each(|stall| stall.during.end = stall.during.end.min(waited.start));
        if !is_quick && self.stall.is_none() {
            let rate = f64::from(calls) / length.max(RATE_WINDOW.start).as_secs_f64();
            self.stall = Some(Stall {
                during: waited.clone(),
                calls: 0,
                was_answered: false,
                follows_failure: flowed_until.is_none(),
                rate,
            });
        }
        if let Some(stall) = &mut self.stall {
            stall.during.end = stall.during.end.max(waited.end);
            stall.calls += 1;
            stall.was_answered |= fate != Fate::Unanswered;
        }
        ended
    }
}

#[cfg(test)]
mod tests {
    use history::{NodeId, Reply};
    use results::event_log::MemoryLog;

    use super::*;

    /// Two shards of one node are each due a write every 10 ms for 4 s. `of_first` gives the end and the answer of the first
    /// shard's call at each time in milliseconds, or `None` if it is not sent. The limit is 100 ms.
    async fn events(of_first: impl Fn(u64) -> Option<(u64, Answer)>) -> Vec<(u128, u128, ServiceEvent)> {
        let (all, start, millis) = (MemoryLog::default(), Instant::now(), Duration::from_millis);
        let (log, now) = (all.open("driver-0"), || Time(0) + start.elapsed());
        let delays = Delays::new(Some(millis(100)), millis(2000));
        let mut calls = Vec::new();
        for sent in (0..4000).step_by(10) {
            calls.extend(of_first(sent).map(|(end, answer)| (end, sent, 0, answer)));
            calls.push((sent + 1, sent, 1, Answer::Ok(Reply::Done)));
        }
        calls.sort_by_key(|&(end, sent, ..)| (end, std::cmp::Reverse(sent)));
        for (end, sent, shard, answer) in calls {
            tokio::time::sleep_until(start + millis(end)).await;
            delays.note(LaneId { node: NodeId(0), observes: false, shard }, start + millis(sent), &answer);
            delays.log(&log, now, false);
        }
        delays.log(&log, now, true);
        log.flush().await.unwrap();
        let in_millis = |at: Time| at.since(Time(0)).as_millis();
        Vec::from_iter(all.events().into_iter().map(|logged| match logged.event {
            RunEvent::Service(event) => {
                (in_millis(logged.during.from), in_millis(logged.during.until), event)
            }
            other => panic!("{other:?}"),
        }))
    }

    fn done(end: u64) -> Option<(u64, Answer)> {
        Some((end, Answer::Ok(Reply::Done)))
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_of_one_shard_counts_what_was_due_there_and_not_sent() {
        let probed = |sent| match sent {
            2000..2790 => done(2800).filter(|_| sent % 200 == 0),
            2790 => done(2800),
            _ => done(sent + 1),
        };
        let stalled =
            ServiceEvent::Stalled { of_reads: false, unsent: 65, was_answered: true, follows_failure: false };
        assert_eq!(events(probed).await, [(2000, 2790, stalled)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_is_logged_although_refusals_came_before_it() {
        let restarted = |sent| match sent {
            1500..2000 => Some((sent + 1, Answer::Failed)),
            2000..2800 => done(2800).filter(|_| sent % 200 == 0),
            _ => done(sent + 1),
        };
        let logged = events(restarted).await;
        assert!(
            matches!(
                &logged[..],
                [(2000, 2800, ServiceEvent::Stalled { unsent: 66, follows_failure: true, .. })]
            ),
            "{logged:?}"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_call_is_no_stall_nor_is_a_lane_that_gets_its_whole_load() {
        let alone = |sent| {
            if (2000..2800).contains(&sent) { done(2800).filter(|_| sent == 2000) } else { done(sent + 1) }
        };
        assert_eq!(events(alone).await, []);
        assert_eq!(events(|sent| done(sent + if sent / 1000 == 2 { 200 } else { 1 })).await, []);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_refusal_after_the_limit_is_logged() {
        let refused = |sent| match sent {
            1000 => Some((1090, Answer::Failed)),
            3990 => Some((4100, Answer::Failed)),
            _ => done(sent + 1),
        };
        let logged = events(refused).await;
        assert!(
            matches!(&logged[..], [(3973..=3990, _, ServiceEvent::RefusedSlowly { sent, .. })] if sent[0].1 == 1),
            "{logged:?}"
        );
    }
}
