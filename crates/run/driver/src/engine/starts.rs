//! The jobs whose starts have been written to the record, and whose requests have not been sent. It does no I/O.
//!
//! No job leaves before its start is durable. On the *short path* a job hurries the next commit, and takes a worker as soon as
//! that is done. A large driver chooses [a few more](QueueLimit) such jobs than it has idle workers, since
//! others will be free by then.
//!
//! A job that [can wait](Job::can_wait) is instead *recorded ahead*: it leaves a fixed lead after it was chosen, so
//! commits can be rare. Its node may fall silent meanwhile. Then the job is held, so that the node does not occupy every
//! worker, and is withdrawn if the silence lasts.

use std::collections::VecDeque;
use std::time::Duration;

use history::OpId;
use record::FrameNo;
use tokio::time::Instant;

use crate::engine::job::Job;
use crate::engine::lanes::Permit;
use crate::settings::MAX_QUEUED_COMMITS;

/// How long after it was due a job may wait for a silent node, or for a worker once the load has ended.
const MAX_DELAY: Duration = Duration::from_millis(250);
/// A slow commit is forgotten over about so many later ones.
const REMEMBERED_COMMITS: u32 = 64;

#[derive(Clone, Copy, Debug)]
pub struct Started {
    pub job: Job,
    pub id: OpId,
    /// The start is durable once the frames before this one are.
    pub end: FrameNo,
}

/// How many more jobs than it has idle workers a driver may have on the short path.
///
/// With too few, workers idle whenever a commit is slow. With too many, a driver whose workers are all in use sends each probe
/// and reread late. So they are the jobs that are due during the longest recent wait for the record, and one tick.
pub struct QueueLimit {
    /// The jobs that are due in [`MAX_QUEUED_COMMITS`].
    max: usize,
    commit_interval: Duration,
    recent_wait: Duration,
    jobs: usize,
}

impl QueueLimit {
    pub fn new(max: usize, commit_interval: Duration) -> QueueLimit {
        QueueLimit { max, commit_interval, recent_wait: Duration::ZERO, jobs: max / 2 }
    }

    pub fn jobs(&self) -> usize {
        self.jobs
    }

    /// Call it for each commit, with how long that was awaited.
    pub fn note_commit(&mut self, wait: Duration) {
        let longest = self.commit_interval * MAX_QUEUED_COMMITS;
        self.recent_wait = wait.min(longest).max(self.recent_wait - self.recent_wait / REMEMBERED_COMMITS);
        let share = (self.recent_wait + self.commit_interval / 2).div_duration_f64(longest);
        self.jobs = ((self.max as f64 * share) as usize).clamp(self.max / 2, self.max);
    }
}

pub struct Ahead {
    lead: Duration,
    capacity: usize,
    /// In the order in which they were chosen, as is `held`.
    queued: VecDeque<Started>,
    held: Vec<Started>,
    /// Jobs become due only at a tick, since requests that leave together share the nodes' wake-ups.
    last_tick: Instant,
}

impl Ahead {
    pub fn new(lead: Duration, capacity: usize, now: Instant) -> Ahead {
        Ahead { lead, capacity, queued: VecDeque::new(), held: Vec::new(), last_tick: now }
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty() && self.held.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.queued.len() + self.held.len() >= self.capacity.max(1)
    }

    pub fn held(&self) -> usize {
        self.held.len()
    }

    pub fn push(&mut self, started: Started) {
        self.queued.push_back(started);
    }

    /// The next job to send, if one is due and `durable`, and `renew` gives it a permit.
    pub fn take(
        &mut self,
        durable: FrameNo,
        mut renew: impl FnMut(Permit) -> Option<Permit>,
    ) -> Option<Started> {
        while self.due().is_some_and(|next| next.end <= durable) {
            let started = self.queued.pop_front()?;
            match renew(started.job.permit) {
                Some(permit) => return Some(Started { job: Job { permit, ..started.job }, ..started }),
                None => self.held.push(started),
            }
        }
        None
    }

    /// The oldest job that is not held, if its time has come.
    pub fn due(&self) -> Option<&Started> {
        self.queued.front().filter(|next| next.job.permit.granted + self.lead <= self.last_tick)
    }

    /// Gives the held jobs another try, and returns the jobs to withdraw. If the load `is_over`, none waits long for a worker.
    pub fn tick(&mut self, is_over: bool, now: Instant) -> Vec<Started> {
        self.last_tick = now;
        let patience = self.lead + MAX_DELAY;
        let is_stale = |started: &Started| now - started.job.permit.granted > patience;
        if is_over && self.queued.front().is_some_and(is_stale) {
            return self.take_all();
        }
        let fresh = self.held.split_off(self.held.partition_point(is_stale));
        fresh.into_iter().rev().for_each(|started| self.queued.push_front(started));
        std::mem::take(&mut self.held)
    }

    pub fn take_all(&mut self) -> Vec<Started> {
        self.held.drain(..).chain(self.queued.drain(..)).collect()
    }
}

#[cfg(test)]
mod tests {
    use adapters::Key;
    use history::NodeId;

    use super::*;
    use crate::engine::job::Intent;
    use crate::engine::lanes::LaneId;

    const MS: Duration = Duration::from_millis(1);

    /// Job `n` is chosen at `10 * n` ms for node `n % 2`, and is in frame `n`. The lead is 50 ms.
    fn four_jobs(zero: Instant) -> Ahead {
        let mut ahead = Ahead::new(MS * 50, 4, zero);
        for number in 0..4_u16 {
            let lane = LaneId { node: NodeId(number % 2), observes: true, shard: 0 };
            let permit = Permit { lane, granted: zero + MS * 10 * number.into(), is_probe: false };
            let (key, intent) = (Key(0), Intent::Read);
            let job =
                Job { key, intent, permit, is_final: false, at_home: false, chases: false, can_wait: true };
            let id = OpId { worker: number.into(), seq: 0 };
            ahead.push(Started { job, id, end: FrameNo((number + 1).into()) });
        }
        ahead
    }

    fn sent(ahead: &mut Ahead, durable: u16, silent: Option<u16>) -> Vec<i64> {
        let renew = |permit: Permit| (Some(permit.lane.node.0) != silent).then_some(permit);
        numbers(std::iter::from_fn(|| ahead.take(FrameNo(durable.into()), renew)))
    }

    fn numbers(jobs: impl IntoIterator<Item = Started>) -> Vec<i64> {
        jobs.into_iter().map(|started| started.id.worker).collect()
    }

    #[test]
    fn the_queue_grows_at_once_after_a_slow_commit_and_shrinks_again_after_many_quick_ones() {
        // 10 jobs are due each millisecond.
        let mut limit = QueueLimit::new(800, MS * 20);
        let mut after = |commits, wait| {
            (0..commits).for_each(|_| limit.note_commit(wait));
            limit.jobs()
        };
        assert_eq!([after(10, MS * 22), after(1, MS * 50), after(1, MS * 9000)], [400, 600, 800]);
        assert_eq!([after(1, MS * 22), after(100, MS * 22)], [800, 400]);
    }

    #[test]
    fn a_job_leaves_only_once_it_is_both_due_and_durable() {
        let zero = Instant::now();
        let mut ahead = four_jobs(zero);
        ahead.tick(false, zero + MS * 49);
        assert!(ahead.is_full() && sent(&mut ahead, 1, None).is_empty());
        ahead.tick(false, zero + MS * 70);
        assert_eq!(sent(&mut ahead, 1, None), [0]);
        assert!(ahead.tick(false, zero + MS * 5000).is_empty());
        assert_eq!(sent(&mut ahead, 3, None), [1, 2]);
    }

    #[test]
    fn a_silent_node_holds_up_only_its_own_jobs_which_are_sent_when_it_answers_or_else_withdrawn() {
        let zero = Instant::now();
        let mut ahead = four_jobs(zero);
        ahead.tick(false, zero + MS * 100);
        assert_eq!(sent(&mut ahead, 4, Some(0)), [1, 3]);
        assert_eq!(numbers(ahead.tick(false, zero + MS * 310)), [0]);
        assert_eq!((sent(&mut ahead, 4, None), ahead.is_empty()), (vec![2], true));
    }

    #[test]
    fn once_the_load_is_over_no_job_waits_long_for_a_worker() {
        let zero = Instant::now();
        let mut ahead = four_jobs(zero);
        assert!(ahead.tick(true, zero + MS * 300).is_empty());
        assert_eq!(numbers(ahead.tick(true, zero + MS * 301)), [0, 1, 2, 3]);
    }
}
