//! A clock that stops while the tester can't work, for the timeouts that end a role or a run.
//!
//! Such a timeout asks how long another process has had to answer. A waiter that was frozen has not waited, and neither
//! has one whose peer is being waited for by the whole run. So this clock runs only while this process's heartbeat holds
//! and no other role is [silent](crate::Role::silent). It is computed from those facts when it is read, so a task that
//! wakes from a freeze sees the pause before any other task has run.
//!
//! No pause lasts for ever: a silent role is evicted or its lease expires, and a role gives up after a long outage.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::lease::earliest_expiry;
use crate::timeouts::HEARTBEAT_TTL;
use crate::{Role, RoleName};

/// A silent role that the run can spare is evicted within this time, and so causes no pause.
const EVICTION_TIME: Duration = Duration::from_secs(2);
/// About how long a role has been stopped when others see that it is silent.
pub const DETECTION_DELAY: Duration = HEARTBEAT_TTL.saturating_add(Duration::from_secs(1));

/// A handle to one process's clock. The default one never pauses.
#[derive(Clone, Default)]
pub struct ActiveTime(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    /// Not a `watch` channel, which wakes its receivers in an order that a simulation can't seed.
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// When the last heartbeat that succeeded was sent.
    last_heartbeat: Option<Instant>,
    /// When the heartbeat last succeeded after it may have expired.
    revived: Option<Instant>,
    /// Whether this process has been frozen since the last heartbeat.
    was_frozen: bool,
    /// The other roles that are silent, each with the time at which that was first seen.
    silent: Vec<(Role, Instant)>,
    /// The pause in progress. Its `until` is the instant at which the clock stopped.
    current: Option<Pause>,
    ended: Vec<Pause>,
    /// For how long the `ended` pauses stopped the clock.
    stopped_for: Duration,
}

/// An interval in which the tester could not work.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pause {
    /// The last time at which all was known to be well. The clock stopped a few seconds later.
    pub from: Instant,
    pub until: Instant,
    /// Whether this process was frozen.
    pub was_frozen: bool,
    /// Whether this process ran, and could not reach the coordination store.
    pub was_cut_off: bool,
    pub silent: BTreeSet<RoleName>,
}

impl ActiveTime {
    pub fn stopwatch(&self) -> Stopwatch {
        let (state, began) = self.state();
        Stopwatch { time: self.clone(), began, stopped_before: state.stopped_for(began) }
    }

    /// Returns `None` if `work` has not ended after `limit` of active time.
    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let stopwatch = self.stopwatch();
        let expiry = async {
            while stopwatch.elapsed() < limit {
                self.resumed().await;
                sleep(limit.saturating_sub(stopwatch.elapsed())).await;
            }
        };
        tokio::select! {
            biased;
            done = work => Some(done),
            () = expiry => None,
        }
    }

    pub fn is_paused(&self) -> bool {
        self.state().0.current.is_some()
    }

    /// Returns once the clock runs.
    pub async fn resumed(&self) {
        self.until(|state| state.current.is_none().then_some(())).await
    }

    /// The pauses that have ended, after the first `known`.
    pub fn pauses(&self, known: usize) -> Vec<Pause> {
        self.state().0.ended.get(known..).unwrap_or_default().to_vec()
    }

    /// When the first pause began that had not ended by `then`.
    pub fn first_pause_since(&self, then: Instant) -> Option<Instant> {
        let state = self.state().0;
        let later = &state.ended[state.ended.partition_point(|pause| pause.until <= then)..];
        later.first().or(state.current.as_ref()).map(|pause| pause.from)
    }

    /// Returns once there has been a pause since `then`.
    pub async fn await_pause_since(&self, then: Instant) {
        loop {
            let changed = self.0.changed.notified();
            if self.first_pause_since(then).is_some() {
                return;
            }
            let next_stop = self.state().0.next_stop();
            match next_stop {
                Some((stop, _)) => timeout_at(stop, changed).await.unwrap_or(()),
                None => changed.await,
            }
        }
    }

    /// The other roles that were silent when this process last looked.
    pub fn silent_roles(&self) -> Vec<Role> {
        self.state().0.silent_roles()
    }

    /// Waits until some other role is silent, and returns all that are.
    pub async fn await_silent_roles(&self) -> Vec<Role> {
        self.until(|state| Some(state.silent_roles()).filter(|roles| !roles.is_empty())).await
    }

    /// Whether this process's own heartbeat has held for a whole TTL. If not, a silent role may have been frozen or cut
    /// off together with this one, and has had no time to come back.
    pub(crate) fn is_steady(&self) -> bool {
        let (state, now) = self.state();
        !state.has_lapsed(now) && state.revived.is_none_or(|at| now >= at + HEARTBEAT_TTL)
    }

    pub(crate) fn note_heartbeat(&self, sent: Instant) {
        self.change(|state, now| {
            let (has_lapsed, was_frozen) = (state.has_lapsed(now), std::mem::take(&mut state.was_frozen));
            if let Some(pause) = state.current.as_mut().filter(|_| has_lapsed) {
                pause.was_frozen |= was_frozen;
                pause.was_cut_off |= !pause.was_frozen;
                state.revived = Some(now);
            }
            state.last_heartbeat = Some(sent);
        });
    }

    pub(crate) fn note_freeze(&self) {
        self.state().0.was_frozen = true;
    }

    pub(crate) fn note_silent(&self, roles: Vec<Role>) {
        self.change(|state, now| {
            let since =
                |role: &Role| state.silent.iter().find(|known| known.0 == *role).map_or(now, |known| known.1);
            state.silent = roles.into_iter().map(|role| (role.clone(), since(&role))).collect();
        });
    }

    /// The state as of now.
    fn state(&self) -> (MutexGuard<'_, State>, Instant) {
        let (mut state, now) = (self.0.state.lock(), Instant::now());
        state.begin_due_pause(now);
        (state, now)
    }

    fn change(&self, change: impl FnOnce(&mut State, Instant)) {
        let (mut state, now) = self.state();
        change(&mut state, now);
        if state.next_stop().is_none_or(|(stop, _)| now < stop)
            && let Some(pause) = state.current.take()
        {
            state.stopped_for += now - pause.until;
            state.ended.push(Pause { until: now, ..pause });
        }
        self.0.changed.notify_waiters();
    }

    async fn until<T>(&self, found: impl Fn(&State) -> Option<T>) -> T {
        loop {
            let changed = self.0.changed.notified();
            if let Some(found) = found(&self.state().0) {
                return found;
            }
            changed.await;
        }
    }
}

impl State {
    /// When the clock stops unless something changes, and from when that pause would be dated.
    fn next_stop(&self) -> Option<(Instant, Instant)> {
        let own = self.last_heartbeat.map(|sent| (earliest_expiry(sent, HEARTBEAT_TTL), sent));
        let dated = |seen: Instant| (seen + EVICTION_TIME, seen.checked_sub(DETECTION_DELAY).unwrap_or(seen));
        self.silent.iter().map(|(_, seen)| dated(*seen)).chain(own).min()
    }

    fn begin_due_pause(&mut self, now: Instant) {
        let Some((until, from)) = self.next_stop().filter(|(stop, _)| *stop <= now) else { return };
        let new = || Pause { from, until, was_frozen: false, was_cut_off: false, silent: BTreeSet::new() };
        let awaited = self.silent.iter().filter(|(_, seen)| *seen + EVICTION_TIME <= now);
        self.current.get_or_insert_with(new).silent.extend(awaited.map(|(role, _)| role.name.clone()));
    }

    fn has_lapsed(&self, now: Instant) -> bool {
        self.last_heartbeat.is_some_and(|sent| earliest_expiry(sent, HEARTBEAT_TTL) <= now)
    }

    fn stopped_for(&self, now: Instant) -> Duration {
        self.stopped_for + self.current.as_ref().map_or(Duration::ZERO, |pause| now - pause.until)
    }

    fn silent_roles(&self) -> Vec<Role> {
        self.silent.iter().map(|(role, _)| role.clone()).collect()
    }
}

/// Measures active time from its creation.
#[derive(Clone)]
pub struct Stopwatch {
    time: ActiveTime,
    began: Instant,
    stopped_before: Duration,
}

impl Stopwatch {
    pub fn elapsed(&self) -> Duration {
        let (state, now) = self.time.state();
        (now - self.began).saturating_sub(state.stopped_for(now).saturating_sub(self.stopped_before))
    }

    /// Whether the clock has been paused at any time since.
    pub fn was_interrupted(&self) -> bool {
        self.time.first_pause_since(self.began).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::advance;

    use super::*;
    use crate::RoleKind;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_waiter_that_was_frozen_has_not_waited() {
        let time = ActiveTime::default();
        time.note_heartbeat(Instant::now());
        let (from, stopwatch) = (Instant::now(), time.stopwatch());
        advance(60 * SECOND).await;
        // No heartbeat has had its turn yet.
        assert!(stopwatch.elapsed() < HEARTBEAT_TTL && stopwatch.was_interrupted() && time.is_paused());

        time.note_freeze();
        time.note_heartbeat(Instant::now());
        let until = Instant::now();
        let frozen = Pause { from, until, was_frozen: true, was_cut_off: false, silent: BTreeSet::new() };
        assert_eq!(time.pauses(0), [frozen]);
        assert!(!time.is_steady() && !time.stopwatch().was_interrupted());
        let before = stopwatch.elapsed();
        for _ in 0..3 {
            advance(SECOND).await;
            time.note_heartbeat(Instant::now());
        }
        assert_eq!(stopwatch.elapsed(), before + 3 * SECOND);
        assert!(time.is_steady());
    }

    #[tokio::test(start_paused = true)]
    async fn a_timeout_waits_for_a_silent_role_and_then_runs_out() {
        let (time, began, kind) = (ActiveTime::default(), Instant::now(), RoleKind::Recorder);
        let address = rpc::Address {
            socket: ([127, 0, 0, 1], 1).into(),
            owner: rpc::Identity::Agent,
            service: "r".into(),
        };
        let role = Role { kind, name: kind.role(0), machine: "m1".parse().unwrap(), address };
        let silence = async {
            for silent_for in [EVICTION_TIME / 2, EVICTION_TIME + 60 * SECOND] {
                time.note_silent(vec![role.clone()]);
                sleep(silent_for).await;
                time.note_silent(Vec::new());
            }
        };
        assert_eq!(tokio::join!(time.timeout(20 * SECOND, pending::<()>()), silence).0, None);
        assert_eq!(began.elapsed(), 80 * SECOND);
        assert_eq!(
            Vec::from_iter(time.pauses(0).into_iter().map(|pause| pause.silent)),
            [[role.name].into()]
        );
    }
}
