//! Simulated time, processes and message delivery: the one place that delays and drops calls.

use std::collections::BTreeMap;
use std::future::pending;
use std::hash::{DefaultHasher, Hash};
use std::io::ErrorKind;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coordination::backend::{Backend, Batch, QUIET_LIMIT, Snapshot, Span, Waited};
use coordination::{Coordinator, Error, Key, LeaseId, Revision, RoleName};
use futures::FutureExt;
use futures::future::BoxFuture;
use history::Time;
use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rpc::{Address, Transport};
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// Longer than a role waits for the store, so that the store's retries, whose pauses are not seeded, never run.
const STORE_CALL_TIMEOUT: Duration = coordination::timeouts::MAX_OUTAGE.saturating_mul(2);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Answers calls by name, in JSON.
pub type Service =
    Arc<dyn Fn(RoleName, String, String) -> BoxFuture<'static, Result<String, rpc::Error>> + Send + Sync>;
/// Sees each batch that the store has applied, before anything else runs.
pub type WriteObserver = Arc<dyn Fn(&RoleName, &Batch) + Send + Sync>;

pub struct Network {
    began: Instant,
    /// The whole coordination store, with no delay in front of it.
    pub store: Coordinator,
    state: Mutex<State>,
    /// Not a `watch` channel, which wakes its receivers in an order that can't be seeded.
    changed: Notify,
    store_changed: Notify,
}

pub struct State {
    pub rng: ChaCha8Rng,
    pub processes: BTreeMap<RoleName, Process>,
    pub links: Vec<Link>,
    /// By the service name of their address, each with its machine.
    pub services: BTreeMap<String, (usize, Service)>,
    pub quality: Quality,
    /// Whether messages between machines that are up take no time. A round of polls then costs one wake-up.
    pub is_instant: bool,
    /// As in an election in etcd: no call is answered, and no lease ages.
    pub is_store_down: bool,
    pub late_injection: LateInjection,
    pub messages: u64,
    /// [`Network::after_messages`] waits for this count.
    alarm: u64,
    /// Of the time, the ends and the name of every message.
    pub digest: DefaultHasher,
    pub log: Vec<String>,
}

pub struct Process {
    pub role: agent::RoleId,
    pub machine: usize,
    pub is_frozen: bool,
    /// Its work is blocked, and its lease is still renewed.
    pub is_hung: bool,
    /// How it ended, if it has.
    pub ended: Option<String>,
}

/// A machine's connection to all the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    Up,
    /// Messages wait, as TCP's retransmissions do, and arrive once the link is up.
    Cut,
    /// The machine is off, and messages to it are lost.
    Down,
}

/// A request to inject a fault that is kept from its agent, as a connection's backed-off retransmissions may keep it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LateInjection {
    #[default]
    None,
    /// The next one is to be held.
    Wanted,
    HeldFor {
        machine: usize,
    },
}

/// The probabilities that a message is slow or lost. Most take up to 2 ms.
#[derive(Clone, Copy, Default)]
pub struct Quality {
    pub slow: f64,
    pub max_delay: Duration,
    pub lost: f64,
}

impl Network {
    pub fn new(rng: ChaCha8Rng, machines: usize) -> Arc<Network> {
        let (processes, services, quality, is_store_down, messages, alarm, digest, log) = Default::default();
        let (links, late_injection) = (vec![Link::Up; machines], LateInjection::None);
        let state = State {
            rng,
            processes,
            links,
            services,
            quality,
            is_instant: false,
            is_store_down,
            late_injection,
            messages,
            alarm,
            digest,
            log,
        };
        Arc::new(Network {
            began: Instant::now(),
            store: Coordinator::embedded(),
            state: Mutex::new(state),
            changed: Notify::new(),
            store_changed: Notify::new(),
        })
    }

    pub fn now(&self) -> Time {
        Time(self.began.elapsed().as_nanos() as i64)
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.try_lock().expect("there is one thread, so the caller already has the lock")
    }

    pub fn log(&self, what: impl std::fmt::Display) {
        let line = format!("{:9.3} {what}", self.began.elapsed().as_secs_f64());
        self.state().log.push(line);
    }

    /// Changes the state, and wakes whatever waits on it.
    pub fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let result = change(&mut self.state());
        self.changed.notify_waiters();
        result
    }

    pub async fn until(&self, holds: impl Fn(&State) -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds(&self.state()) {
                return;
            }
            changed.await;
        }
    }

    /// Returns just after the `count`th message from now has been delivered.
    pub async fn after_messages(&self, count: u64) {
        self.change(|state| state.alarm = state.messages + count);
        self.until(|state| state.messages >= state.alarm).await;
    }

    /// Holds an injection on its way to `machine`, if one is [wanted](LateInjection::Wanted).
    pub async fn delay_injection(&self, machine: usize) {
        if self.state().late_injection == LateInjection::Wanted {
            self.change(|state| state.late_injection = LateInjection::HeldFor { machine });
            self.until(|state| state.late_injection == LateInjection::None).await;
            self.log(format!("a late injection reaches m{machine}"));
        }
    }

    /// Polls `work` only while the process is not frozen, and drops it when the process ends.
    pub async fn run_as<T>(&self, name: &RoleName, work: impl Future<Output = T>) -> Option<T> {
        let is_running = |state: &State| state.processes[name].is_running();
        self.run_while(is_running, |state| state.processes[name].ended.is_some(), work).await
    }

    /// Polls `work` only while the process is not hung.
    pub async fn run_unless_hung<T>(&self, name: &RoleName, work: impl Future<Output = T>) -> T {
        let done = self.run_while(|state| !state.processes[name].is_hung, |_| false, work).await;
        done.expect("the work is never given up")
    }

    async fn run_while<T>(
        &self,
        may_run: impl Fn(&State) -> bool,
        has_ended: impl Fn(&State) -> bool,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let mut work = pin!(work);
        loop {
            self.until(|state| may_run(state) || has_ended(state)).await;
            if has_ended(&self.state()) {
                return None;
            }
            tokio::select! {
                biased;
                () = self.until(|state| !may_run(state)) => {}
                done = &mut work => return Some(done),
            }
        }
    }

    /// Ages the store's leases, and wakes its watchers in a fixed order.
    pub async fn run_store(&self) {
        let (backend, all) = (self.store.backend(), Span::Prefix(String::new()));
        let announce = async {
            loop {
                let revision = backend.read(&Span::Key(String::new())).await.unwrap().revision;
                self.store_changed.notify_waiters();
                backend.await_change(&all, revision).await.unwrap();
            }
        };
        let expire = self.run_while(|state| !state.is_store_down, |_| false, backend.expire_leases());
        futures::future::join(announce, expire).await;
    }

    /// Carries a request to the machine `to`, or to the store, and carries the reply back. A request that has been
    /// sent is carried out even if its caller gives up or dies. `None` if either message was lost.
    async fn exchange<T: Send + 'static>(
        self: &Arc<Self>,
        caller: &RoleName,
        to: Option<usize>,
        name: &str,
        handle: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        // The product spawns a few tasks, which must not send while their process is frozen or dead.
        self.until(|state| state.processes[caller].is_running()).await;
        let from = self.state().processes[caller].machine;
        if self.state().is_instant_between(from, to) {
            let mut handle = Box::pin(handle);
            return Some(match (&mut handle).now_or_never() {
                Some(reply) => reply,
                None => tokio::spawn(handle).await.expect("a simulated service has panicked"),
            });
        }
        let (network, name) = (self.clone(), name.to_owned());
        let round_trip = async move {
            network.deliver(from, to, &name).await?;
            let reply = handle.await;
            network.deliver(from, to, "reply").await.map(|()| reply)
        };
        let reply = tokio::spawn(round_trip).await.expect("a simulated service has panicked");
        if to.is_some_and(|to| self.state().links[to] == Link::Down) {
            return pending().await;
        }
        reply
    }

    async fn deliver(&self, caller: usize, callee: Option<usize>, name: &str) -> Option<()> {
        let (delay, is_lost) = {
            let State { rng, quality, .. } = &mut *self.state();
            let longest =
                if rng.random_bool(quality.slow) { quality.max_delay } else { Duration::from_millis(2) };
            // The store's client repeats a lost call by itself, so there a loss is only a delay.
            (longest.mul_f64(rng.random()), callee.is_some() && rng.random_bool(quality.lost))
        };
        sleep(delay).await;
        let ends =
            |state: &State| [Some(caller), callee].map(|end| end.map_or(Link::Up, |end| state.links[end]));
        let is_held = |state: &State| {
            callee != Some(caller) && ends(state).contains(&Link::Cut)
                || callee.is_none() && state.is_store_down
        };
        let was_cut_off = callee.is_some() && is_held(&self.state());
        self.until(|state| !is_held(state)).await;
        if was_cut_off {
            // Each connection retransmits on its own backed-off timer, so an old request can arrive after a new one.
            let backoff = {
                let State { rng, quality, .. } = &mut *self.state();
                quality.max_delay.mul_f64(rng.random())
            };
            sleep(backoff).await;
        }
        let mut state = self.state();
        (self.now().0, caller, callee, name).hash(&mut state.digest);
        state.messages += 1;
        if state.messages == state.alarm {
            self.changed.notify_waiters();
        }
        (!is_lost && !ends(&state).contains(&Link::Down)).then_some(())
    }
}

impl State {
    fn is_instant_between(&self, from: usize, to: Option<usize>) -> bool {
        self.is_instant
            && self.links[from] == Link::Up
            && to.map_or(!self.is_store_down, |to| self.links[to] == Link::Up)
    }
}

impl Process {
    pub fn is_running(&self) -> bool {
        !self.is_frozen && self.ended.is_none()
    }
}

/// The result of a call to the store with no delay in front of it.
pub fn at_once<T, E: std::fmt::Debug>(call: impl Future<Output = Result<T, E>>) -> T {
    call.now_or_never().expect("the embedded store never waits").unwrap()
}

pub fn read<T: DeserializeOwned>(store: &Coordinator, key: &Key<T>) -> Option<T> {
    at_once(store.value(key))
}

/// One process's way to the agents, the other roles and the coordination store.
#[derive(Clone)]
pub struct Endpoint {
    pub network: Arc<Network>,
    pub name: RoleName,
    pub observer: WriteObserver,
}

impl Transport for Endpoint {
    fn call<'a>(
        &'a self,
        to: &'a Address,
        name: &'a str,
        json: String,
    ) -> BoxFuture<'a, Result<String, rpc::Error>> {
        async move {
            // A role is published before it listens, and the kernel holds connections meanwhile.
            self.network.until(|state| state.services.contains_key(&to.service)).await;
            let (machine, service) = self.network.state().services[&to.service].clone();
            let answer = service(self.name.clone(), name.to_owned(), json);
            self.network
                .exchange(&self.name, Some(machine), name, answer)
                .await
                .unwrap_or_else(|| Err(broken()))
        }
        .boxed()
    }
}

pub fn broken() -> rpc::Error {
    rpc::Error::Broken(ErrorKind::ConnectionReset.into())
}

impl Endpoint {
    async fn ask_store<T: Send + 'static, F>(
        &self,
        name: &str,
        limit: Duration,
        handle: impl FnOnce(Arc<dyn Backend>) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let exchange = self.network.exchange(&self.name, None, name, handle(self.network.store.backend()));
        match timeout(limit, exchange).await {
            Ok(Some(reply)) => reply,
            // The caller's machine is off.
            Ok(None) => pending().await,
            Err(_) => Err(Error::Unavailable("no answer".into())),
        }
    }
}

#[async_trait]
impl Backend for Endpoint {
    fn reopen(&self) -> Arc<dyn Backend> {
        Arc::new(self.clone())
    }

    async fn read(&self, span: &Span) -> Result<Snapshot, Error> {
        let span = span.clone();
        self.ask_store("read", STORE_CALL_TIMEOUT, async move |store| store.read(&span).await).await
    }

    async fn apply(&self, batch: &Batch) -> Result<Option<Revision>, Error> {
        let (batch, Endpoint { name, observer, .. }) = (batch.clone(), self.clone());
        let apply = async move |store: Arc<dyn Backend>| {
            Ok(store.apply(&batch).await?.inspect(|_| observer(&name, &batch)))
        };
        self.ask_store("apply", STORE_CALL_TIMEOUT, apply).await
    }

    async fn await_change(&self, span: &Span, revision: Revision) -> Result<Waited, Error> {
        let store = self.network.store.backend();
        let changed = async {
            loop {
                let announced = self.network.store_changed.notified();
                if tokio::task::unconstrained(store.await_change(span, revision)).now_or_never().is_some() {
                    return;
                }
                announced.await;
            }
        };
        timeout(QUIET_LIMIT, changed).await.ok();
        Ok(Waited::MayHaveChanged)
    }

    async fn grant(&self, term: Duration) -> Result<LeaseId, Error> {
        self.ask_store("grant", STORE_CALL_TIMEOUT, async move |store| store.grant(term).await).await
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool, Error> {
        self.ask_store("renew", RENEWAL_TIMEOUT, async move |store| store.renew(lease).await).await
    }

    async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        self.ask_store("revoke", STORE_CALL_TIMEOUT, async move |store| store.revoke(lease).await).await
    }

    async fn expire_leases(&self) {
        unreachable!("only agents expire leases")
    }
}
