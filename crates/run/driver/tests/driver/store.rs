//! A correct in-memory store, with switches for the failures that tests need.

use std::collections::{HashMap, VecDeque};
use std::future::pending;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use adapters::{
    Adapter, Client, Failure, Key, Late, LateReply, LateResponse, Request, Response, Shard, Target,
    async_trait, value_of_key,
};
use bytes::Bytes;
use history::{GroupCall, GroupReply, Model, NodeId, Revisions, Value, eventual, lock, transaction};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;

#[derive(Clone)]
pub struct Store {
    pub target: Target,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
pub struct State {
    /// Takes requests and never answers.
    pub frozen: Option<NodeId>,
    /// Takes writes and never answers them.
    pub hangs_at_writes: Option<NodeId>,
    /// Takes the writes of this group and never answers.
    pub hung_group: Option<Key>,
    /// Takes the reads of this group and never answers.
    pub unreadable_group: Option<Key>,
    /// For each of those reads, how many other `requests` came before it.
    pub hung_reads: Vec<u64>,
    /// Refuses the writes of this key or group, and counts them.
    pub read_only_key: Option<Key>,
    pub refused_writes: u64,
    /// A queue that holds so many messages refuses enqueues, which count as `refused_writes`.
    pub capacity: Option<usize>,
    /// Every read of a register returns this, and every read of a list `forged_copies` of it.
    pub forgery: Option<Bytes>,
    pub forged_copies: usize,
    /// Every `cas` is refused, and finds this.
    pub found_by_cas: Option<Bytes>,
    /// A `cas` that is rightly refused finds the value of another key.
    pub mixes_up_refusals: bool,
    /// Every transaction aborts. For each key that it writes, it first reads `forgery` or else the last value that was sent
    /// there, and takes that for the value of the key that is this much higher.
    pub key_shift: i64,
    /// Except that a transaction which only reads succeeds, and finds nothing.
    pub answers_reads: bool,
    /// If set, no transaction aborts, and these are the keys' values. It takes only reads and conditional writes.
    pub rows: Option<HashMap<(Key, Value), Value>>,
    /// So many of the next transactions on `rows` that write more than a marker are refused, whatever they expect.
    pub stale_refusals: usize,
    /// So many of the first weak reads of each key, or read-only transactions on each group, find nothing.
    pub lagging_reads: usize,
    reads_of_group: HashMap<Key, usize>,
    /// How many values the aborted transactions have read.
    pub aborted_reads: usize,
    last_sent: HashMap<(Key, Value), Value>,
    /// Every attempt to connect fails with this error number.
    pub connect_error: Option<i32>,
    /// Whether the nodes accept a bare connection. Otherwise they refuse it.
    pub is_listening: bool,
    /// How many connections to the nodes have bytes that the kernel is still sending.
    pub unsent_requests: usize,
    /// Every read panics.
    pub panics: bool,
    /// Every other node refuses every request.
    pub only_server: Option<NodeId>,
    /// Those nodes close the connection, and so leave the outcome unknown.
    pub followers_hang_up: bool,
    pub names_no_leader: bool,
    /// Each delivery comes after so many answers of "empty".
    pub empty_answers_first: usize,
    /// So many deliveries are made, and their replies lost.
    pub replies_to_lose: usize,
    /// So many requests take effect at once, and are answered only by [`Store::release_replies`].
    pub replies_to_withhold: usize,
    withheld: Vec<(oneshot::Sender<Late>, Late)>,
    /// In place of the plan's.
    pub redelivery: Option<Duration>,
    /// The newest so many messages of a queue are not delivered until more arrive.
    pub held_back: usize,
    /// Every queue says that it is empty until then, like a consumer that has not joined its group.
    pub idle_until: Option<Instant>,
    /// In k0, newer messages overtake those from before then, each of which comes only after 11 answers of "empty".
    pub slow_before: Option<Instant>,
    empty_answers: HashMap<Key, usize>,
    /// So many enqueues are acknowledged and dropped.
    pub enqueues_to_lose: usize,
    /// So many enqueues are kept before the `enqueues_to_lose`.
    pub enqueues_to_keep: usize,
    /// So many deliveries delete their message without waiting for the acknowledgement.
    pub deliveries_to_forget: usize,
    /// A delivery is hidden until the adapter closes its consumers.
    pub holds_until_closed: bool,
    /// The requests with these numbers fail, on connections that stay open.
    pub outage: Range<u64>,
    /// The request with this number closes every connection, and their clients only go on failing.
    pub cut_at: Option<u64>,
    /// One request in so many has no effect, and an unknown outcome.
    pub drops_one_in: Option<u64>,
    pub first_dropped_enqueue: Option<Message>,
    /// This node reads every register as null, until the next swap.
    pub empty_node: Option<NodeId>,
    /// This node has a value for every `eventual` key, and the others have none.
    pub diverged_node: Option<NodeId>,
    /// Each read there finds another value.
    pub diverged_reads: Option<u64>,
    /// Every node but the first reads every register as this, until the next swap.
    pub replicas_copy: Option<Bytes>,
    /// Like a built-in adapter, it leaves late replies to the driver.
    pub is_built_in: bool,
    /// A FIFO queue awaits acknowledgements too.
    pub has_receipts: bool,
    /// So many acknowledgements fail, and have no effect.
    pub acknowledgements_to_lose: usize,
    /// At 2 an acknowledgement succeeds and keeps its message. At 1 it removes it, and fails.
    pub steps_of_a_duplicate: u8,
    /// This node takes 5 ms for each request in turn, even one that has been given up, and is busy until then.
    pub slow_node: Option<(NodeId, Instant)>,
    /// For how long a node holds a request that comes now, before it serves it.
    pub delay: Option<Box<dyn FnMut(NodeId) -> Duration + Send>>,
    /// Whether the reply comes at once, and the `delay` follows it.
    pub is_delay_the_adapters: bool,
    /// How many requests have waited out their `delay`.
    pub delays_ended: u64,
    /// One request in so many is refused.
    pub refuses_one_in: Option<u64>,
    /// One request in so many is swallowed, as by a frozen node.
    pub swallows_one_in: Option<u64>,
    last_acknowledged: Option<(Key, Bytes)>,
    pub requests: u64,
    pub acknowledgements: u64,
    pub garbles_acknowledgements: bool,
    pub clients: usize,
    /// Requests that the frozen node has taken: in all, now, and at most at once.
    pub swallowed: u64,
    pub held: usize,
    pub max_held: usize,
    values: FxHashMap<Key, VecDeque<Entry>>,
}

/// A queue and a payload.
pub type Message = (Key, Bytes);

struct Entry {
    value: Bytes,
    hidden_until: Instant,
}

impl State {
    fn lags(&mut self, group: Key) -> bool {
        let reads = self.reads_of_group.entry(group).or_default();
        *reads += 1;
        *reads <= self.lagging_reads
    }
}

impl Store {
    pub fn new(target: Target) -> Store {
        Store { target, state: Arc::default() }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Puts the last acknowledged message back in its queue, and refuses its next acknowledgement.
    pub fn duplicate_a_message(&self) {
        let mut state = self.state();
        let (key, value) = state.last_acknowledged.take().unwrap();
        state.values.entry(key).or_default().push_front(Entry { value, hidden_until: Instant::now() });
        state.steps_of_a_duplicate = 1;
    }

    /// Every queue that a request has reached.
    pub fn queues(&self) -> Vec<u64> {
        let mut queues = Vec::from_iter(self.state().values.keys().map(|key| key.0));
        queues.sort_unstable();
        queues
    }

    /// By queue, and then from the head.
    pub fn messages(&self) -> Vec<Message> {
        let (queues, state) = (self.queues(), self.state());
        let held = |key| state.values[&key].iter().map(move |entry| (key, entry.value.clone()));
        queues.into_iter().map(Key).flat_map(held).collect()
    }

    pub fn remove(&self, (key, value): &Message) {
        self.state().values.entry(*key).or_default().retain(|entry| entry.value != value);
    }

    pub fn insert(&self, (key, value): Message) {
        self.state().values.entry(key).or_default().push_back(Entry { value, hidden_until: Instant::now() });
    }

    pub fn release_replies(&self) {
        self.state().withheld.drain(..).for_each(|(sender, late)| drop(sender.send(late)));
    }

    fn withhold(&self, response: Result<Response, Failure>) -> LateResponse {
        let ((sender, receiver), mut state) = (oneshot::channel(), self.state());
        state.replies_to_withhold -= 1;
        let outcome = response.map(|response| LateReply::Response(response, Revisions::NONE));
        state.withheld.push((sender, Late { outcome, values: Vec::new() }));
        receiver
    }

    pub fn apply(&self, request: Request<'_>) -> Result<Response, Failure> {
        let state = &mut *self.state();
        let State { values, forgery, replies_to_lose, .. } = state;
        let (held, now) = (values.entry(request.key()).or_default(), Instant::now());
        let entry = |value| Entry { value: Bytes::copy_from_slice(value), hidden_until: now };
        let first = held.front().map(|entry| entry.value.clone());
        match request {
            Request::Read { .. } => return Ok(Response::Value(forgery.clone().or(first))),
            Request::ReadList { .. } if let Some(forgery) = forgery => {
                return Ok(Response::List(vec![forgery.clone(); state.forged_copies]));
            }
            Request::ReadList { .. } => {
                return Ok(Response::List(held.iter().map(|e| e.value.clone()).collect()));
            }
            Request::Write { key, .. }
            | Request::Delete { key }
            | Request::Cas { key, .. }
            | Request::Append { key, .. }
            | Request::Enqueue { key, .. }
                if state.read_only_key == Some(key) =>
            {
                state.refused_writes += 1;
                return Err(Failure::certain("read-only"));
            }
            Request::Enqueue { .. } if state.capacity.is_some_and(|capacity| held.len() >= capacity) => {
                state.refused_writes += 1;
                return Err(Failure::certain("full"));
            }
            Request::Write { value, .. } => *held = [entry(value)].into(),
            Request::Delete { .. } => held.clear(),
            Request::Cas { .. } if state.found_by_cas.is_some() => {
                return Ok(Response::Found(state.found_by_cas.clone()));
            }
            Request::Cas { key, expect, .. } if state.mixes_up_refusals && expect != first.as_deref() => {
                let other =
                    values.iter().filter(|(other, _)| **other != key).find_map(|(_, held)| held.front());
                return Ok(Response::Found(other.map(|entry| entry.value.clone())));
            }
            Request::Cas { expect, .. } if expect != first.as_deref() => return Ok(Response::Found(first)),
            Request::Cas { value, .. } => {
                *held = [entry(value)].into();
                (state.empty_node, state.replicas_copy) = (None, None);
                return Ok(Response::Swapped);
            }
            Request::Enqueue { value, .. } if state.enqueues_to_keep > 0 => {
                state.enqueues_to_keep -= 1;
                held.push_back(entry(value));
            }
            Request::Enqueue { .. } if state.enqueues_to_lose > 0 => state.enqueues_to_lose -= 1,
            Request::Dequeue { .. } if state.idle_until > Some(now) => return Ok(Response::Value(None)),
            Request::Append { value, .. } | Request::Enqueue { value, .. } => held.push_back(entry(value)),
            Request::Dequeue { .. } if self.target.model == Model::FifoQueue && !state.has_receipts => {
                return Ok(Response::Value(held.pop_front().map(|entry| entry.value)));
            }
            Request::Dequeue { .. } => {
                let offered = held.len().saturating_sub(state.held_back);
                let is_slow =
                    |entry: &Entry| request.key() == Key(0) && Some(entry.hidden_until) < state.slow_before;
                let visible = held.iter_mut().take(offered).filter(|entry| entry.hidden_until <= now);
                let Some(next) = visible.min_by_key(|entry| is_slow(entry)) else {
                    return Ok(Response::Value(None));
                };
                let empty_answers = state.empty_answers.entry(request.key()).or_default();
                let asks_needed = if is_slow(next) { 12 } else { 1 + state.empty_answers_first };
                *empty_answers += usize::from(asks_needed > 1);
                if !empty_answers.is_multiple_of(asks_needed) {
                    return Ok(Response::Value(None));
                }
                next.hidden_until = now + state.redelivery.unwrap_or(self.target.redelivery);
                if *replies_to_lose > 0 {
                    *replies_to_lose -= 1;
                    return Err(Failure::unknown("the reply was lost"));
                }
                let message = next.value.clone();
                if state.deliveries_to_forget > 0 {
                    state.deliveries_to_forget -= 1;
                    held.retain(|entry| entry.value != message);
                }
                return Ok(Response::Delivered(message));
            }
        }
        Ok(Response::Done)
    }
}

#[async_trait]
impl Adapter for Store {
    async fn prepare(&self) -> anyhow::Result<()> {
        self.state().frozen.map_or(Ok(()), |node| anyhow::bail!("{node} is frozen"))
    }

    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>> {
        if let Some(number) = self.state().connect_error {
            return Err(std::io::Error::from_raw_os_error(number).into());
        }
        self.state().clients += 1;
        let (store, opened_at) = (self.clone(), self.state().requests);
        Ok(Box::new(Connection {
            store,
            node,
            delivery: None,
            unanswered: false,
            late_response: None,
            opened_at,
            may_be_dead: false,
        }))
    }

    fn delivers_late_responses(&self) -> bool {
        !self.state().is_built_in
    }

    async fn close_consumers(&self) {
        let mut state = self.state();
        if state.holds_until_closed {
            state.values.values_mut().flatten().for_each(|entry| entry.hidden_until = Instant::now());
        }
    }

    async fn shards(&self) -> anyhow::Result<Vec<Shard>> {
        Ok(vec![self.target.whole(Some(NodeId(0)).filter(|_| !self.state().names_no_leader))])
    }
}

struct Connection {
    store: Store,
    node: NodeId,
    delivery: Option<(Key, Bytes)>,
    unanswered: bool,
    late_response: Option<LateResponse>,
    opened_at: u64,
    /// As for a program's session, but with no second of grace.
    may_be_dead: bool,
}

#[async_trait]
impl Client for Connection {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        assert!(!self.unanswered, "a client was used again after a timeout");
        {
            let mut state = self.store.state();
            state.requests += 1;
            self.may_be_dead = state.outage.contains(&state.requests)
                || state.cut_at.is_some_and(|cut| self.opened_at < cut && cut <= state.requests);
            if self.may_be_dead {
                return Err(Failure::certain("not serving"));
            }
            if state.refuses_one_in.is_some_and(|period| state.requests.is_multiple_of(period)) {
                return Err(Failure::certain("busy"));
            }
            if state.drops_one_in.is_some_and(|period| state.requests.is_multiple_of(period)) {
                if let Request::Enqueue { key, value } = request {
                    state.first_dropped_enqueue.get_or_insert_with(|| (key, Bytes::copy_from_slice(value)));
                }
                return Err(Failure::unknown("dropped"));
            }
            if state.empty_node == Some(self.node) && matches!(request, Request::Read { .. }) {
                return Ok(Response::Value(None));
            }
            if state.replicas_copy.is_some()
                && self.node != NodeId(0)
                && matches!(request, Request::Read { .. })
            {
                return Ok(Response::Value(state.replicas_copy.clone()));
            }
            if state.only_server.is_some_and(|server| server != self.node) {
                let failure = if state.followers_hang_up { Failure::unknown } else { Failure::certain };
                return Err(failure("not the leader"));
            }
            let is_read =
                matches!(request, Request::Read { .. } | Request::ReadList { .. } | Request::Dequeue { .. });
            if state.frozen == Some(self.node)
                || state.hangs_at_writes == Some(self.node) && !is_read
                || state.swallows_one_in.is_some_and(|period| state.requests.is_multiple_of(period))
            {
                self.unanswered = true;
                state.swallowed += 1;
                state.held += 1;
                state.max_held = state.max_held.max(state.held);
            }
        }
        if self.unanswered {
            return pending().await;
        }
        let served_at = self.store.state().slow_node.as_mut().filter(|(node, _)| *node == self.node).map(
            |(_, busy_until)| {
                *busy_until = Instant::now().max(*busy_until) + Duration::from_millis(5);
                *busy_until
            },
        );
        if let Some(at) = served_at {
            tokio::time::sleep_until(at).await;
        }
        let delay = self.store.state().delay.as_mut().map(|delay| delay(self.node));
        if let Some(delay) = delay.filter(|delay| !delay.is_zero()) {
            tokio::time::sleep(delay).await;
            self.store.state().delays_ended += 1;
        }
        let panics = self.store.state().panics;
        assert!(!panics, "a length that the client library did not expect");
        let response = self.store.apply(request);
        if self.store.state().replies_to_withhold > 0 {
            self.late_response = Some(self.store.withhold(response));
            return pending().await;
        }
        let response = response?;
        if let Response::Delivered(message) = &response {
            self.delivery = Some((request.key(), message.clone()));
        }
        Ok(response)
    }

    /// Every lock is held by somebody else.
    async fn perform_call(&mut self, key: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        if self.store.state().hung_group == Some(key) && !call.observes() {
            return pending().await;
        }
        if self.store.state().unreadable_group == Some(key) && call.observes() {
            let requests = self.store.state().requests;
            self.store.state().hung_reads.push(requests);
            return pending().await;
        }
        if let GroupCall::Counter(_) = call {
            return Ok(history::counter::Reply::Count(0).into());
        }
        if let GroupCall::Eventual(_) = call {
            let mut state = self.store.state();
            state.diverged_reads = state.diverged_reads.map(|reads| reads + 1);
            let old = format!("old {}", state.diverged_reads.unwrap_or(0));
            let value = (state.diverged_node == Some(self.node)).then(|| record::damaged(old.as_bytes()));
            return Ok(
                if call.observes() { eventual::Reply::Value(value) } else { eventual::Reply::Done }.into()
            );
        }
        if let GroupCall::WeakReads(_) = call {
            if call.observes() && self.store.state().lags(key) {
                return Ok(history::weak_reads::Reply::Value(None).into());
            }
            return Registers(self).perform_call(key, call).await;
        }
        if let GroupCall::Transaction(call) = call {
            let mut state = self.store.state();
            let marker = transaction::Settings::default().marker_key().into();
            let mut written = call.steps().iter().filter_map(transaction::Step::written);
            let is_stale = state.stale_refusals > 0 && written.any(|(key, _)| *key != marker);
            state.stale_refusals -= usize::from(is_stale);
            let only_reads = call.steps().iter().all(|step| step.written().is_none());
            if only_reads && (state.answers_reads || state.lags(key)) {
                return Ok(transact(&mut HashMap::new(), key, call.steps(), false).into());
            }
            if let Some(rows) = &mut state.rows {
                return Ok(transact(rows, key, call.steps(), is_stale).into());
            }
            for (row, value) in call.steps().iter().filter_map(transaction::Step::written) {
                let earlier = state.last_sent.insert((key, row.clone()), value.clone());
                if let (Value::Int(row), Some(earlier)) = (row, earlier) {
                    state.aborted_reads += 1;
                    value_of_key(
                        Some(row + state.key_shift),
                        state.forgery.as_deref().unwrap_or(earlier.as_bytes()),
                    );
                }
            }
            return Err(Failure::certain("aborted"));
        }
        let is_read = *call == GroupCall::Lock(lock::Call::Read);
        Ok(if is_read { lock::Reply::Resource(None) } else { lock::Reply::Busy }.into())
    }

    fn late_response(&mut self) -> Option<LateResponse> {
        self.late_response.take()
    }

    fn is_open(&mut self) -> bool {
        !self.may_be_dead
    }

    fn keep_open(&mut self) -> bool {
        std::mem::take(&mut self.may_be_dead)
    }

    async fn acknowledge(&mut self) -> anyhow::Result<()> {
        let (key, message) = self.delivery.take().expect("only a delivery is acknowledged");
        let mut state = self.store.state();
        state.acknowledgements += 1;
        anyhow::ensure!(!state.garbles_acknowledgements, Failure::unreadable("a bad checksum"));
        if let Some(left) = state.acknowledgements_to_lose.checked_sub(1) {
            state.acknowledgements_to_lose = left;
            state.values.values_mut().flatten().for_each(|entry| entry.hidden_until = Instant::now());
            anyhow::bail!("the node was killed");
        }
        let step = state.steps_of_a_duplicate;
        state.steps_of_a_duplicate = step.saturating_sub(1);
        if step == 2 {
            state.values.values_mut().flatten().for_each(|entry| entry.hidden_until = Instant::now());
            return Ok(());
        }
        state.values.entry(key).or_default().retain(|entry| entry.value != message);
        anyhow::ensure!(step != 1, "unknown receipt");
        state.last_acknowledged = Some((key, message));
        Ok(())
    }
}

fn transact(
    rows: &mut HashMap<(Key, Value), Value>,
    group: Key,
    steps: &[transaction::Step],
    is_stale: bool,
) -> transaction::Reply {
    use transaction::Step::{Cas, Range, Read};
    use transaction::StepResult::{Entries, List, Written};
    let fails = |step: &transaction::Step| match step {
        Cas { key, expect, .. } => rows.get(&(group, key.clone())) != expect.as_ref(),
        _ => false,
    };
    let refused = is_stale || steps.iter().any(fails);
    let results = steps.iter().map(|step| match step {
        Cas { key, value, .. } if !refused => {
            rows.insert((group, key.clone()), value.clone());
            Written
        }
        Read { key } | Cas { key, .. } => List(Vec::from_iter(rows.get(&(group, key.clone())).cloned())),
        &Range { from, to } => Entries(
            (from..to).filter_map(|key| Some((key, vec![rows.get(&(group, key.into()))?.clone()]))).collect(),
        ),
        _ => unimplemented!("{step:?}"),
    });
    transaction::Reply { refused, results: results.collect() }
}

/// Has the calls that any client of registers has.
struct Registers<'a>(&'a mut Connection);

#[async_trait]
impl Client for Registers<'_> {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        self.0.perform(request).await
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut state = self.store.state();
        state.clients -= 1;
        state.held -= usize::from(self.unanswered);
    }
}
