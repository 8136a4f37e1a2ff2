//! When this driver had a request outstanding, so that the nemesis can retry a fault that none overlapped.
//!
//! A request counts at the moment that it is sent. It also counts for as long as it waited for its answer, since a
//! fault may find every worker waiting. The wait does not count if the driver was frozen or starved during it: the
//! store may have answered long before the driver saw that. Nor does it count for a request that failed, because the
//! record, which must confirm each overlap, keeps no end for those.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use record::Answer;
use tokio::time::{Instant, sleep};

/// Spans that are closer together than this are merged.
const RESOLUTION: Duration = Duration::from_millis(1);
/// Spans that nobody has collected are dropped beyond this many, the oldest first.
const MAX_SPANS: usize = 4096;
const HEARTBEAT: Duration = Duration::from_millis(25);
/// A driver whose heartbeats are further apart than this has stalled.
const MAX_HEARTBEAT_GAP: Duration = Duration::from_millis(75);

pub struct Outstanding(Mutex<State>);

struct State {
    /// The spans, in order and disjoint.
    spans: VecDeque<Range<Instant>>,
    /// The time from the end of the driver's last stall to its latest heartbeat.
    running: Range<Instant>,
}

impl Outstanding {
    pub fn new() -> Outstanding {
        let now = Instant::now();
        Outstanding(Mutex::new(State { spans: VecDeque::new(), running: now..now }))
    }

    pub async fn detect_stalls(&self) -> ! {
        loop {
            sleep(HEARTBEAT).await;
            self.0.lock().heartbeat(Instant::now());
        }
    }

    pub fn sent(&self, at: Instant) {
        self.0.lock().add(at..at);
    }

    pub fn answered(&self, waited: Range<Instant>, answer: &Answer) {
        let mut state = self.0.lock();
        state.heartbeat(waited.end);
        if *answer != Answer::Failed && state.running.start <= waited.start {
            state.add(waited);
        }
    }

    /// The spans that have been added since the last call.
    pub fn take(&self) -> VecDeque<Range<Instant>> {
        std::mem::take(&mut self.0.lock().spans)
    }
}

impl State {
    fn heartbeat(&mut self, now: Instant) {
        if now - self.running.end > MAX_HEARTBEAT_GAP {
            self.running.start = now;
        }
        self.running.end = now;
    }

    /// `span` ends at the present moment, so it can overlap only the latest spans.
    fn add(&mut self, mut span: Range<Instant>) {
        while let Some(last) = self.spans.back().filter(|last| last.end + RESOLUTION >= span.start) {
            span = last.start.min(span.start)..last.end.max(span.end);
            self.spans.pop_back();
        }
        if self.spans.len() == MAX_SPANS {
            self.spans.pop_front();
        }
        self.spans.push_back(span);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The spans, in ms, of a request that is sent at 100 and answered at 900, with no heartbeat during `stall`.
    fn spans(answer: Answer, stall: Range<u64>) -> Vec<(u128, u128)> {
        let outstanding = Outstanding::new();
        let zero = outstanding.0.lock().running.start;
        let at = |millis| zero + Duration::from_millis(millis);
        outstanding.sent(at(100));
        for millis in (0..900).step_by(25).filter(|millis| !stall.contains(millis)) {
            outstanding.0.lock().heartbeat(at(millis));
        }
        outstanding.answered(at(100)..at(900), &answer);
        let millis = |instant: Instant| (instant - zero).as_millis();
        outstanding.take().into_iter().map(|span| (millis(span.start), millis(span.end))).collect()
    }

    #[test]
    fn a_wait_counts_only_if_the_driver_ran_throughout_and_the_record_can_confirm_it() {
        assert_eq!(spans(Answer::Unknown, 0..0), [(100, 900)]);
        assert_eq!(spans(Answer::Unknown, 10..100), [(100, 900)], "the stall was over before the request");
        assert_eq!(spans(Answer::Unknown, 300..500), [(100, 100)]);
        assert_eq!(
            spans(Answer::Unknown, 700..900),
            [(100, 100)],
            "the answer came before the next heartbeat"
        );
        assert_eq!(spans(Answer::Failed, 0..0), [(100, 100)]);
    }
}
