//! An open-loop stream of probes, by which `store.objectives.latency` is measured. It does no I/O but to log them.
//!
//! The load avoids a [lane](crate::engine::lanes) that is silent, and stops when the store holds its workers. So its
//! operations have only a few slow calls for a long stall (coordinated omission). Probes instead come due at a fixed rate.
//!
//! A probe takes the load's next operation, at the node that was the load's first choice. So the probes have the plan's
//! mix, reach each node and shard as often as the plan says, and need no connection beyond `workers`. If that lane can
//! take the request, the request's outcome is the probe's. Otherwise the load goes elsewhere, and the probe *waits* in the
//! lane. It is slow if a whole limit passes in which the lane answers nothing promptly, while it holds at least two
//! requests. One request alone may be lost by chance.

mod entries;

use std::collections::VecDeque;
use std::time::Duration;

use history::{NodeId, Time};
use parking_lot::Mutex;
use plan::Objectives;
use record::Answer;
use results::event_log::{EventLog, ProbeOutcome};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use self::entries::Entries;
use crate::engine::lanes::LaneId;

const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// The load leaves in bursts, at commits of the record. So a probe may wait this long for its request, however low the limit.
const MIN_GRACE: Duration = Duration::from_millis(50);
/// How many requests a lane must hold to count as stalled.
pub const MIN_HELD_REQUESTS: usize = 2;

/// `None` unless the plan limits the latency.
pub struct LatencyProbes(Option<Mutex<Stream>>);

struct Stream {
    limit: Duration,
    step: Duration,
    /// How long a probe waits for a request before it is given up.
    grace: Duration,
    workers: usize,
    /// When the next probe is due. `None` unless the load is running.
    next_due: Option<Instant>,
    /// How many have come due, which gives each to the workers in turn.
    count: usize,
    /// When those were due that have neither a request nor a lane yet, the oldest first.
    unassigned: VecDeque<Instant>,
    /// Whether a lane has refused an operation since the last call began.
    is_refused: bool,
    lanes: FxHashMap<LaneId, Lane>,
    /// When each node last served a read, and a write, of any shard. A slow refusal counts too.
    last_served: FxHashMap<(NodeId, bool), Instant>,
    entries: Entries,
}

#[derive(Default)]
struct Lane {
    /// When each call in flight began, the oldest first, and whether its session could have gone to no other node.
    in_flight: Vec<(Instant, bool)>,
    /// How many probes each operation has taken that has a permit here, and is yet to begin.
    granted: VecDeque<usize>,
    /// Since when each probe has waited here.
    waiting: Vec<Instant>,
    /// Those that have waited for a whole limit. They are logged with the next slow call to end.
    overdue: Vec<Instant>,
    last_prompt: Option<Instant>,
}

/// A call in flight, to be given back to [`LatencyProbes::ended`].
pub struct Ticket {
    lane: LaneId,
    began: (Instant, bool),
    /// How many probes share its outcome. That is more than one only if the load is slower than the probes.
    probes: u32,
    last_served: Option<Instant>,
}

impl LatencyProbes {
    /// `rate` is in probes a second.
    pub fn new(limit: Option<Duration>, rate: f64, workers: usize) -> LatencyProbes {
        LatencyProbes(limit.map(|limit| {
            let step = Duration::from_secs_f64(rate.recip()).max(Duration::from_micros(1));
            Mutex::new(Stream {
                limit,
                step,
                grace: limit.max(MIN_GRACE) + 2 * step,
                workers,
                next_due: None,
                count: 0,
                unassigned: VecDeque::new(),
                is_refused: false,
                lanes: FxHashMap::default(),
                last_served: FxHashMap::default(),
                entries: Entries::new(limit),
            })
        }))
    }

    /// Call it every few milliseconds while the load runs. No probe comes due while the adapter `is_starting`.
    pub fn tick(&self, now: Instant, is_starting: impl FnOnce() -> bool) {
        let Some(stream) = &mut self.0.as_ref().map(Mutex::lock) else { return };
        if is_starting() {
            stream.next_due = None;
            return stream.unassigned.clear();
        }
        stream.next_due.get_or_insert(now);
        stream.advance(now);
    }

    /// The load has ended or is suspended, and has no call in flight.
    pub fn stop(&self) {
        let Some(stream) = &mut self.0.as_ref().map(Mutex::lock) else { return };
        (stream.next_due, stream.is_refused) = (None, false);
        stream.unassigned.clear();
        for lane in stream.lanes.values_mut() {
            lane.waiting.clear();
            lane.granted.clear();
        }
    }

    /// Call it once for each operation, with the lane of its first choice and whether that gave it a permit. The operation
    /// takes its probes now, so that their number does not depend on how the lane fares.
    pub fn chose(&self, id: LaneId, is_granted: bool, is_pinned: bool, now: Instant) {
        let Some(mut stream) = self.0.as_ref().map(Mutex::lock) else { return };
        let (probes, Stream { limit, workers, is_refused, lanes, unassigned, .. }) =
            (stream.share_of_next(now), &mut *stream);
        let lane = lanes.entry(id).or_default();
        *is_refused |= !is_granted;
        if is_pinned && is_granted && lane.is_stalled(*limit, *workers, now) {
            // The sessions that this lane holds have their share of the probes already.
            return;
        }
        unassigned.drain(..probes);
        match is_granted {
            true => lane.granted.push_back(probes),
            false => lane.waiting.extend(std::iter::repeat_n(now, probes)),
        }
    }

    /// An operation that had a permit will never be sent, since its node has fallen silent.
    pub fn withdrawn(&self, id: LaneId, now: Instant) {
        let Some(stream) = &mut self.0.as_ref().map(Mutex::lock) else { return };
        let lane = stream.lanes.entry(id).or_default();
        lane.waiting.extend(std::iter::repeat_n(now, lane.granted.pop_front().unwrap_or(0)));
    }

    /// A call is about to connect or be sent. It `is_pinned` if its worker could have gone to no other node.
    pub fn begins(&self, lane: LaneId, is_pinned: bool) -> Option<Ticket> {
        let (stream, now) = (&mut *self.0.as_ref()?.lock(), Instant::now());
        stream.is_refused = false;
        let last_served = stream.last_served_by(lane);
        let Lane { in_flight, granted, .. } = stream.lanes.entry(lane).or_default();
        in_flight.push((now, is_pinned));
        let probes = granted.pop_front().unwrap_or(0) as u32;
        Some(Ticket { lane, began: (now, is_pinned), probes, last_served })
    }

    /// `sent` is `None` if the call never got a connection. A connection that is made is not charged to the store.
    pub fn ended(&self, ticket: Ticket, sent: Option<Instant>, now: Instant, answer: &Answer) {
        let Some(mut stream) = self.0.as_ref().map(Mutex::lock) else { return };
        let Stream { limit, workers, lanes, entries, last_served: served, .. } = &mut *stream;
        let Ticket { lane: id, began, probes, last_served } = ticket;
        let is_refusal = *answer == Answer::Failed && sent.is_some();
        let (lane, sent) = (lanes.get_mut(&id).expect("a ticket's lane is kept"), sent.unwrap_or(began.0));
        // The verdict may allow a call this long, and the load does not avoid a lane that is so little late.
        let lenient = Objectives::by_a_slewing_clock(*limit);
        if lane.is_stalled(lenient, *workers, now) {
            lane.overdue.extend(lane.waiting.extract_if(.., |since| now - *since > lenient));
        }
        let position = lane.in_flight.iter().position(|&call| call == began);
        lane.in_flight.remove(position.expect("a ticket is returned once"));

        let is_ok = matches!(answer, Answer::Ok(_));
        // A request that times out was held for longer than one that is answered late, and proves as much.
        let slow = |is_borderline| ProbeOutcome::Slow { last_served, is_borderline };
        let is_late = now - sent > *limit;
        match answer {
            _ if is_late => entries.add(id, sent, probes, slow(now - sent <= lenient)),
            Answer::Ok(_) => entries.add(id, sent, probes, ProbeOutcome::Prompt { sent: 1 }),
            Answer::Unknown => entries.add(id, sent, probes, ProbeOutcome::Unanswered { last_served }),
            Answer::Failed => {}
        }
        if now - began.0 > lenient {
            lane.overdue.sort();
            lane.overdue.drain(..).for_each(|since| entries.add(id, since, 1, slow(false)));
        }
        if now - sent <= lenient {
            lane.last_prompt = Some(now);
            for since in lane.waiting.drain(..).filter(|_| is_ok) {
                entries.add(id, since, 1, ProbeOutcome::Prompt { sent: 0 });
            }
        }
        if is_ok || is_late && is_refusal {
            served.insert((id.node, id.observes), now);
        }
    }

    pub async fn keep_logging(&self, log: &dyn EventLog, now: impl Fn() -> Time) -> ! {
        loop {
            sleep(LOG_INTERVAL).await;
            self.log(log, &now);
        }
    }

    /// `now` is called only if some probe has ended, since the run's time may be unknown before that.
    pub fn log(&self, log: &dyn EventLog, now: impl Fn() -> Time) {
        self.0.iter().for_each(|stream| stream.lock().entries.log(log, &now));
    }
}

impl Stream {
    /// How many probes the next operation takes: the oldest, and any others that are running out of time.
    fn share_of_next(&mut self, now: Instant) -> usize {
        self.advance(now);
        let aged = self.unassigned.partition_point(|&due| now - due > self.grace / 2);
        aged.max(1).min(self.unassigned.len())
    }

    fn advance(&mut self, now: Instant) {
        let has_expired = self.unassigned.front().is_some_and(|&due| now - due > self.grace);
        if !has_expired && self.next_due.is_none_or(|due| now < due) {
            return;
        }
        // Other sessions take the turns of one that a stalled node holds, so its share of the probes waits there.
        let pinned = self.stalled_calls(now, |is_pinned| is_pinned);
        while let Some(due) = self.next_due.filter(|&due| due <= now) {
            (self.next_due, self.count) = (Some(due + self.step), self.count + 1);
            match pinned.get(self.count % self.workers) {
                Some(lane) => self.lanes.entry(*lane).or_default().waiting.push(due),
                None => self.unassigned.push_back(due),
            }
        }
        let expired = self.unassigned.partition_point(|&due| now - due > self.grace);
        if expired > 0 {
            self.give_up(expired, now);
        }
    }

    /// No request has left for so many probes. If the store holds the workers or refuses them every lane, the probes wait
    /// behind the calls that it holds. If it only holds some calls while the tester can't send, as when both wait for one
    /// disk, nobody knows whether it would have answered.
    fn give_up(&mut self, probes: usize, now: Instant) {
        let held = self.stalled_calls(now, |_| true);
        let is_stores_doing = self.is_refused || held.len() * 2 >= self.workers;
        let held = if is_stores_doing { held } else { Vec::new() };
        let mut lanes = held.iter().cycle().skip(self.count % held.len().max(1));
        let doubt = self.holder_of_overdue_calls(now);
        for due in self.unassigned.drain(..probes) {
            match (lanes.next(), doubt) {
                (Some(lane), _) => self.lanes.entry(*lane).or_default().waiting.push(due),
                (None, Some((lane, last_served))) => {
                    self.entries.add(lane, due, 1, ProbeOutcome::Unanswered { last_served })
                }
                (None, None) => self.entries.add_unsent(due),
            }
        }
    }

    fn last_served_by(&self, lane: LaneId) -> Option<Instant> {
        self.last_served.get(&(lane.node, lane.observes)).copied()
    }

    /// If several calls are unanswered beyond the limit, the lane among theirs that served longest ago, and when that was.
    fn holder_of_overdue_calls(&self, now: Instant) -> Option<(LaneId, Option<Instant>)> {
        let overdue = self.lanes.iter().flat_map(|(id, lane)| {
            let calls = lane.in_flight.iter().filter(move |(began, _)| now - *began > self.limit);
            calls.map(move |_| (*id, self.last_served_by(*id)))
        });
        let is_several = overdue.clone().count() >= MIN_HELD_REQUESTS.min(self.workers);
        overdue.min_by_key(|&(_, last_served)| last_served).filter(|_| is_several)
    }

    /// The lane of each call that a stalled lane holds, if it is `wanted` by whether it is pinned.
    fn stalled_calls(&self, now: Instant, wanted: impl Fn(bool) -> bool) -> Vec<LaneId> {
        let stalled = self.lanes.iter().filter(|(_, lane)| lane.is_stalled(self.limit, self.workers, now));
        let calls =
            stalled.flat_map(|(id, lane)| lane.in_flight.iter().map(move |&(_, is_pinned)| (*id, is_pinned)));
        calls.filter(|&(_, is_pinned)| wanted(is_pinned)).map(|(id, _)| id).collect()
    }
}

impl Lane {
    fn is_stalled(&self, limit: Duration, workers: usize, now: Instant) -> bool {
        self.in_flight.len() >= MIN_HELD_REQUESTS.min(workers)
            && now - self.in_flight[0].0 > limit
            && self.last_prompt.is_none_or(|at| now - at > limit)
    }
}

#[cfg(test)]
mod tests {
    use results::event_log::{LatencyEvent, MemoryLog, RunEvent};

    use super::*;

    /// How many probes of one second are in doubt, if a driver can send nothing while so many nodes each hold one call.
    async fn in_doubt(nodes: u16) -> u32 {
        let (probes, began) =
            (LatencyProbes::new(Some(Duration::from_millis(100)), 1000.0, 20), Instant::now());
        for node in 0..nodes {
            probes.begins(LaneId { node: NodeId(node), observes: true, shard: 0 }, false);
        }
        while began.elapsed() < Duration::from_secs(1) {
            probes.tick(Instant::now(), || false);
            sleep(Duration::from_millis(5)).await;
        }
        let all = MemoryLog::default();
        let log = all.open("driver-0");
        probes.log(&log, || Time(0));
        log.flush().await.unwrap();
        let RunEvent::Latency(LatencyEvent::Probes(entries)) = all.events().remove(0).event else { panic!() };
        entries.iter().filter(|it| it.outcome != ProbeOutcome::Unsent).map(|it| it.count).sum()
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_waits_for_the_adapter_to_start_is_no_probe() {
        let lane = LaneId { node: NodeId(0), observes: true, shard: 0 };
        for is_starting in [false, true] {
            let probes = LatencyProbes::new(Some(Duration::from_millis(100)), 1000.0, 20);
            probes.tick(Instant::now(), || is_starting);
            probes.chose(lane, true, false, Instant::now());
            let (ticket, sent) = (probes.begins(lane, false).unwrap(), Instant::now());
            sleep(Duration::from_secs(1)).await;
            probes.ended(ticket, Some(sent), Instant::now(), &Answer::Unknown);
            let all = MemoryLog::default();
            let log = all.open("driver-0");
            probes.log(&log, || Time(0));
            log.flush().await.unwrap();
            assert_eq!(all.events().is_empty(), is_starting);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn probes_that_go_unsent_while_the_store_holds_several_calls_count_against_a_pass() {
        assert_eq!(in_doubt(1).await, 0);
        assert!((880..=900).contains(&in_doubt(2).await));
    }
}
