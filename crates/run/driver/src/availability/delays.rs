//! Logs what counts against a limit on latency, and the operations that succeeded don't show.
//!
//! The load avoids a [lane](crate::engine::lanes) that is silent, so the record has only a few slow calls for the stall of one node or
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

use crate::availability::activity::placing;
use crate::engine::lanes::LaneId;

const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// Calls end in any order, and every call has been noted this long after its timeout.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(500);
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
    /// `workload.leader_share`, if every node serves.
    leader_share: Option<f64>,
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
    pub fn new(limit: Option<Duration>, timeout: Duration, leader_share: Option<f64>) -> Delays {
        Delays { limit, timeout, leader_share, lanes: Mutex::default() }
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
        let mut stalls = Vec::new();
        for (&id, lane) in lanes.iter_mut() {
            for (waited, fate) in
                lane.take_settled(if is_over { Duration::ZERO } else { self.timeout + TIMEOUT_MARGIN })
            {
                if fate == Fate::RefusedSlowly {
                    let sent = place(waited.start).0 >> REFUSAL_TIME_BITS << REFUSAL_TIME_BITS;
                    *refusals.entry(id.observes).or_default().entry(sent).or_default() += 1;
                }
                stalls.extend(lane.follow(waited, fate).map(|stall| (id, stall)));
            }
            stalls.extend(lane.stall.take_if(|_| is_over).map(|stall| (id, stall)));
        }
        for (id, stall) in stalls.into_iter().filter(|(_, stall)| stall.calls >= MIN_WAITING) {
            let Stall { during: Range { start, end }, calls, was_answered, follows_failure, rate } = stall;
            let overdue = (end - start).saturating_sub(self.limit.unwrap_or_default());
            let rate = rate.max(self.even_share(
                &lanes,
                id,
                f64::from(calls) / (end - start).max(RATE_WINDOW.start).as_secs_f64(),
            ));
            let unsent = ((rate * overdue.as_secs_f64()).round() as u32).saturating_sub(calls);
            if unsent >= MIN_UNSENT {
                let event =
                    ServiceEvent::Stalled { of_reads: id.observes, unsent, was_answered, follows_failure };
                log.append(Interval { from: place(start), until: place(end) }, RunEvent::Service(event));
            }
        }
        for (of_reads, sent) in refusals {
            let sent = Vec::from_iter(sent.into_iter().map(|(at, count)| (Time(at), count)));
            let during = Interval { from: sent[0].0, until: sent[sent.len() - 1].0 };
            log.append(during, RunEvent::Service(ServiceEvent::RefusedSlowly { of_reads, sent }));
        }
    }

    /// The fewest calls a second that were due at a lane which got `rate`, by those of the shard's other nodes. A lane that is
    /// always slow has no earlier rate of its own. The leader gets more than the others, so the least busy one stands for all.
    fn even_share(&self, lanes: &FxHashMap<LaneId, Lane>, id: LaneId, rate: f64) -> f64 {
        let of_the_shard = lanes.iter().filter(|(other, _)| LaneId { node: id.node, ..**other } == id);
        let others = Vec::from_iter(
            of_the_shard.clone().filter(|(other, _)| **other != id).filter_map(|(_, lane)| lane.rate()),
        );
        let Some((least, leader_share)) = others.iter().copied().reduce(f64::min).zip(self.leader_share)
        else {
            return 0.0;
        };
        let share = (rate + least * others.len() as f64) / of_the_shard.count() as f64;
        if others.len() == 1 { share * (1.0 - leader_share) } else { share }
    }
}

impl Lane {
    /// The calls that were sent this `age` ago or more, in that order.
    fn take_settled(&mut self, age: Duration) -> Vec<(Range<Instant>, Fate)> {
        self.recent.sort_by_key(|(waited, _)| waited.start);
        let settled = self.recent.partition_point(|(waited, _)| waited.start.elapsed() >= age);
        self.recent.drain(..settled).collect()
    }

    /// Its calls a second while it is prompt, once that has been seen for long enough.
    fn rate(&self) -> Option<f64> {
        let (calls, length) = self.flow;
        (length >= RATE_WINDOW.start).then(|| f64::from(calls) / length.as_secs_f64())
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
        events_beside(&[(0, 1)], of_first).await
    }

    /// With these prompt lanes, each a node and a shard, in place of the second shard.
    async fn events_beside(
        prompt: &[(u16, usize)],
        of_first: impl Fn(u64) -> Option<(u64, Answer)>,
    ) -> Vec<(u128, u128, ServiceEvent)> {
        let (all, start, millis) = (MemoryLog::default(), Instant::now(), Duration::from_millis);
        let (log, now) = (all.open("driver-0"), || Time(0) + start.elapsed());
        let delays = Delays::new(Some(millis(100)), millis(2000), Some(0.5));
        let mut calls = Vec::new();
        for sent in (0..4000).step_by(10) {
            calls.extend(of_first(sent).map(|(end, answer)| (end, sent, (0, 0), answer)));
            calls.extend(prompt.iter().map(|&lane| (sent + 1, sent, lane, Answer::Ok(Reply::Done))));
        }
        calls.sort_by_key(|&(end, sent, ..)| (end, std::cmp::Reverse(sent)));
        for (end, sent, (node, shard), answer) in calls {
            tokio::time::sleep_until(start + millis(end)).await;
            delays.note(LaneId { node: NodeId(node), observes: false, shard }, start + millis(sent), &answer);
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
    async fn slow_calls_with_prompt_ones_between_them_are_no_stall() {
        assert_eq!(events(|sent| done(sent + if sent % 200 == 0 { 1900 } else { 1 })).await, []);
    }

    /// The node gets 40 calls and each other 400, so 280 were due there in the 4 s.
    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_always_slow_was_due_its_share_of_the_shards_calls() {
        let logged =
            events_beside(&[(1, 0), (2, 0)], |sent| done(sent + 200).filter(|_| sent % 100 == 0)).await;
        assert!(
            matches!(&logged[..], [(0, 4100, ServiceEvent::Stalled { unsent: 235..=240, .. })]),
            "{logged:?}"
        );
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
