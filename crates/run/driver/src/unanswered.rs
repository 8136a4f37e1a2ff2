//! Requests of the final reads and the drain that keep failing, as evidence that the store does not serve.
//!
//! A final read may be given up although every request is answered, as when a replica lags, and that is legal. So this
//! looks only at outcomes: one kind of request for one key has failed each time that it was sent. Time counts only while
//! the driver keeps sending, so that a stall of the tester is not held against the store.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use adapters::Key;
use history::{Call, NodeId};
use parking_lot::Mutex;
use plan::{Plan, Serves};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

use crate::chance::{Baseline, SIGNIFICANCE};
use crate::session::Part;

/// How many requests are tracked at once, and how many of them are listed.
const CAPACITY: usize = 1024;
const MAX_LISTED: usize = 64;
/// Fewer failures than this may be chance, however far apart they are.
const MIN_FAILURES: u32 = 3;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// A request that has failed each time that it was sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unanswered {
    /// See [`Call::kind`].
    pub kind: String,
    /// `None` if it has failed for every key.
    pub key: Option<u64>,
    /// `None` if any node could have answered.
    pub node: Option<NodeId>,
    /// For how long the driver has been running between its first failure and its last.
    pub lasted: Duration,
    /// Whether so many failures of one key [may be chance](crate::chance).
    pub may_be_chance: bool,
}

/// The reply to [`ListUnanswered`](crate::ListUnanswered).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnansweredList {
    /// The longest first, of those that are not chance and then of the rest.
    pub requests: Vec<Unanswered>,
    /// The kinds of request that this driver has seen succeed. Any other may be one that the adapter lacks.
    pub served_kinds: BTreeSet<String>,
    /// Of the requests that succeeded in the end, the one that had failed or waited for longest.
    pub slowest: Option<Unanswered>,
}

pub struct Request {
    kind: &'static str,
    key: (u64, Part),
    node: NodeId,
    observes: bool,
}

pub struct UnansweredRequests {
    serves: Serves,
    longest_lull: Duration,
    /// `store.ready.heal`.
    limit: Duration,
    /// The longest wait of this driver's predecessors.
    inherited: Option<Unanswered>,
    /// `None` during the load.
    state: Mutex<Option<State>>,
}

/// The kind, and the key and the node as in [`Unanswered`].
type Scope = (&'static str, Option<(u64, Part)>, Option<NodeId>);

struct State {
    failing: BTreeMap<Scope, Failures>,
    baseline: Baseline,
    transient: Transient,
    served_kinds: BTreeSet<&'static str>,
    slowest: Option<Unanswered>,
    /// The time for which the driver has been sending, as of the `last_outcome`.
    running: Duration,
    last_outcome: Instant,
}

/// The tries of the requests that have succeeded in the end. The last few keys have no others to be compared with.
#[derive(Default)]
struct Transient {
    ok: u64,
    failed: u64,
}

impl Transient {
    /// Whether a request that is served like those may have had so many `failures` by chance.
    fn explains(&self, failures: u32) -> bool {
        let share = self.failed as f64 / (self.ok + self.failed).max(1) as f64;
        share.powf(failures.into()) >= SIGNIFICANCE
    }
}

struct Failures {
    count: u32,
    /// In the time of [`State::running`].
    first: Duration,
    last: Duration,
    last_node: NodeId,
    /// Whether there has been one since the last list. Another driver may have taken over the key.
    is_news: bool,
}

impl Failures {
    fn describe(&self, (kind, key, node): Scope) -> Unanswered {
        let lasted = (self.last - self.first) * u32::from(self.count >= MIN_FAILURES);
        Unanswered { kind: kind.into(), key: key.map(|(key, _)| key), node, lasted, may_be_chance: false }
    }
}

impl Request {
    pub fn new(key: Key, part: Part, call: &Call, node: NodeId) -> Request {
        let observes = match call {
            Call::Group(call) => call.observes(),
            _ => matches!(call, Call::Read | Call::Dequeue),
        };
        Request { kind: call.kind(), key: (key.0, part), node, observes }
    }

    /// `node` stands for all those of the key.
    pub fn of_any_node(key: Key, kind: &'static str, node: NodeId) -> Request {
        Request { kind, key: (key.0, 0), node, observes: false }
    }
}

impl UnansweredRequests {
    pub fn new(plan: &Plan) -> UnansweredRequests {
        UnansweredRequests {
            serves: plan.serves(),
            longest_lull: plan.longest_lull(),
            limit: plan.store.ready.heal,
            inherited: None,
            state: Mutex::default(),
        }
    }

    pub fn after(self, inherited: Option<Unanswered>) -> UnansweredRequests {
        UnansweredRequests { inherited, ..self }
    }

    /// Of the requests that have succeeded or are still failing.
    pub fn longest_wait(&self) -> Option<Unanswered> {
        let state = self.state.lock();
        let State { failing, slowest, .. } = state.as_ref()?;
        let failing = failing.iter().map(|(&scope, failures)| failures.describe(scope));
        self.with_inherited(failing.chain(slowest.clone()).max_by_key(|it| it.lasted))
    }

    fn with_inherited(&self, own: Option<Unanswered>) -> Option<Unanswered> {
        match (self.inherited.clone(), own) {
            (Some(earlier), Some(own)) if earlier.kind == own.kind => {
                Some(Unanswered { lasted: earlier.lasted + own.lasted, ..earlier })
            }
            (earlier, own) => earlier.into_iter().chain(own).max_by_key(|it| it.lasted),
        }
    }

    /// The load has ended.
    pub fn begin(&self) {
        self.state.lock().get_or_insert_with(|| {
            let (failing, transient, served_kinds, running) = Default::default();
            let baseline = Baseline::new(self.limit);
            State {
                failing,
                baseline,
                transient,
                served_kinds,
                slowest: None,
                running,
                last_outcome: Instant::now(),
            }
        });
    }

    pub fn forget_failures(&self) {
        self.state.lock().iter_mut().for_each(|state| state.failing.clear());
    }

    pub fn settled(&self, request: impl FnOnce() -> Request, is_ok: bool) {
        let Some(state) = &mut *self.state.lock() else { return };
        let (Request { kind, key, node, observes }, now) = (request(), Instant::now());
        state.running += self.longest_lull.min(now - std::mem::replace(&mut state.last_outcome, now));
        // A replica may be read-only.
        let owed_by = (observes && self.serves == Serves::All).then_some(node);
        state.baseline.add(kind, is_ok, state.failing.contains_key(&(kind, Some(key), owed_by)), now..now);
        if is_ok {
            let failures = state.failing.get(&(kind, Some(key), owed_by));
            state.transient.failed += failures.map_or(0, |it| u64::from(it.count));
            state.transient.ok += 1;
        }
        // A node that answers nothing is asked about so many keys that each may be asked only once.
        for scope in [(kind, None, owed_by), (kind, Some(key), owed_by)] {
            if is_ok {
                let ended = state.failing.remove(&scope).map(|failures| failures.describe(scope));
                state.slowest = state.slowest.take().into_iter().chain(ended).max_by_key(|it| it.lasted);
                state.served_kinds.insert(kind);
            } else if state.failing.len() < CAPACITY
                || scope.1.is_none()
                || state.failing.contains_key(&scope)
            {
                let (count, first) =
                    state.failing.get(&scope).map_or((1, state.running), |it| (it.count + 1, it.first));
                let failures = Failures { count, first, last: state.running, last_node: node, is_news: true };
                state.failing.insert(scope, failures);
            }
        }
    }

    /// A request that was `issued` then has succeeded. Its timeout may be longer than the store's limit.
    pub fn note_latency(&self, key: Key, call: &Call, issued: Instant) {
        let Some(state) = &mut *self.state.lock() else { return };
        let lasted = self.longest_lull.min(issued.elapsed());
        if state.slowest.as_ref().is_none_or(|slowest| slowest.lasted < lasted) {
            state.slowest = Some(Unanswered {
                kind: call.kind().into(),
                key: Some(key.0),
                node: None,
                lasted,
                may_be_chance: false,
            });
        }
    }

    /// The nodes at which some request last failed, of those that keep failing.
    pub fn nodes(&self) -> BTreeSet<NodeId> {
        let state = self.state.lock();
        let failures = state.iter().flat_map(|state| state.failing.values());
        failures.filter(|it| it.is_news && it.count >= MIN_FAILURES).map(|it| it.last_node).collect()
    }

    /// The requests that have failed since the last list.
    pub fn list(&self) -> UnansweredList {
        let Some(state) = &mut *self.state.lock() else {
            return UnansweredList { slowest: self.inherited.clone(), ..Default::default() };
        };
        let mut requests = Vec::new();
        let is_unserved = |(&scope, failures): (&Scope, &Failures)| {
            (scope.1.is_none() && failures.describe(scope).lasted >= self.limit).then_some(scope)
        };
        // A key is not compared with recent requests if its kind of request has failed for every key.
        let unserved: BTreeSet<_> = state.failing.iter().filter_map(is_unserved).collect();
        for (&scope, failures) in &mut state.failing {
            if std::mem::take(&mut failures.is_news) {
                let counts = [(scope.0, failures.count)];
                let may_be_chance = scope.1.is_some()
                    && !unserved.contains(&(scope.0, None, scope.2))
                    && state.baseline.explains_counts(counts, Instant::now())
                    || state.transient.explains(failures.count);
                requests.push(Unanswered { may_be_chance, ..failures.describe(scope) });
            }
        }
        requests.sort_by_key(|request| (request.may_be_chance, std::cmp::Reverse(request.lasted)));
        requests.truncate(MAX_LISTED);
        UnansweredList {
            requests,
            slowest: self.with_inherited(state.slowest.clone()),
            served_kinds: state.served_kinds.iter().map(|&kind| kind.into()).collect(),
        }
    }
}

/// Whether packets pass between this driver and a node, even if nothing listens there.
pub async fn is_reachable(address: SocketAddr) -> bool {
    let connected = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await;
    connected.is_ok_and(|it| it.err().is_none_or(|error| error.kind() == ErrorKind::ConnectionRefused))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn requests() -> UnansweredRequests {
        let text = "store = { nodes = 2, port = 1, command = ['db'], adapter.kind = 'refstore' }
            workload = { rate = 0, timeout = '1s' }";
        let plan = Plan::parse(text, Path::new("plan.toml"), &Default::default()).unwrap();
        let requests = UnansweredRequests::new(&plan);
        requests.begin();
        requests
    }

    async fn send(requests: &UnansweredRequests, call: Call, key: u64, node: u16, is_ok: bool) {
        advance(SECOND).await;
        requests.settled(|| Request::new(Key(key), 0, &call, NodeId(node)), is_ok);
    }

    fn listed(requests: &UnansweredRequests) -> Vec<(Option<u64>, Option<u16>, u64)> {
        let brief = |it: Unanswered| (it.key, it.node.map(|node| node.0), it.lasted.as_secs());
        requests.list().requests.into_iter().map(brief).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn each_node_owes_a_read_and_any_node_a_write() {
        let requests = requests();
        for _ in 0..3 {
            send(&requests, Call::Read, 7, 0, false).await;
            send(&requests, Call::Read, 7, 1, true).await;
            send(&requests, Call::Read, 8, 0, true).await;
            send(&requests, Call::Delete, 7, 0, false).await;
            send(&requests, Call::Delete, 7, 1, true).await;
        }
        assert_eq!(listed(&requests), [(Some(7), Some(0), 10)]);
        assert_eq!(listed(&requests), [], "nothing has failed since");
    }

    #[tokio::test(start_paused = true)]
    async fn a_final_read_that_keeps_failing_may_be_chance_if_most_others_fail_too() {
        for (one_in, is_blamed) in [(1, true), (3, false)] {
            let requests = requests();
            for round in 0..5 {
                for other in (100 * round + 10..).take(60) {
                    requests
                        .settled(|| Request::new(Key(other), 0, &Call::Read, NodeId(0)), other % one_in == 0);
                }
                send(&requests, Call::Read, 7, 0, false).await;
            }
            let is_down = |it: &Unanswered| it.key == Some(7) && !it.may_be_chance;
            assert_eq!(requests.list().requests.iter().any(is_down), is_blamed);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_key_may_be_unlucky_if_the_others_too_succeeded_only_after_many_failures() {
        for (tries_of_others, failures, is_blamed) in [(1, 35, true), (7, 35, false), (7, 100, true)] {
            let requests = requests();
            for (other, nth) in (10..20).flat_map(|other| (1..=tries_of_others).map(move |nth| (other, nth)))
            {
                send(&requests, Call::Read, other, 0, nth == tries_of_others).await;
            }
            for _ in 0..failures {
                send(&requests, Call::Read, 7, 0, false).await;
            }
            assert_eq!(requests.list().requests.iter().any(|it| !it.may_be_chance), is_blamed);
        }
    }

    /// Most keys are read in the first burst. The last two fail together until the next, which only k8 meets.
    #[tokio::test(start_paused = true)]
    async fn known_bug_d_610_a_final_read_that_misses_two_bursts_of_service_may_be_unlucky() {
        let requests = requests();
        for other in 10..1000 {
            requests.settled(|| Request::new(Key(other), 0, &Call::Read, NodeId(0)), true);
        }
        for nth in 0..45 {
            send(&requests, Call::Read, 7, 0, false).await;
            if nth <= 15 {
                requests.settled(|| Request::new(Key(8), 0, &Call::Read, NodeId(0)), nth == 15);
            }
        }
        assert!(requests.list().requests.iter().all(|it| it.may_be_chance));
    }

    #[tokio::test(start_paused = true)]
    async fn a_replacement_continues_the_wait_of_its_predecessor() {
        let first = requests();
        for _ in 0..4 {
            send(&first, Call::Read, 7, 0, false).await;
        }
        let second = requests().after(first.longest_wait());
        for is_ok in [false, false, false, true] {
            send(&second, Call::Read, 7, 0, is_ok).await;
        }
        assert_eq!(second.list().slowest.unwrap().lasted, 5 * SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_success_counts_for_at_most_its_timeout() {
        for (waited, counted) in [(SECOND / 2, SECOND / 2), (60 * SECOND, SECOND)] {
            let (requests, issued) = (requests(), Instant::now());
            advance(waited).await;
            requests.note_latency(Key(7), &Call::Read, issued);
            assert_eq!(requests.list().slowest.unwrap().lasted, counted);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_of_the_driver_is_not_held_against_the_store() {
        let requests = requests();
        for key in 0..3 {
            advance(60 * SECOND).await;
            send(&requests, Call::Read, key, 1, false).await;
        }
        assert_eq!(listed(&requests)[..2], [(None, Some(1), 2), (Some(0), Some(1), 0)]);
    }
}
