//! A network, a coordination store and some processes, all in one structure.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash};
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use coordination::{Role, RoleKind, RoleName};
use futures::FutureExt;
use futures::future::BoxFuture;
use history::{OpId, Reply, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use record::{Start, StreamId};
use rpc::{Address, Identity};
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};

use super::disk::Memory;
use super::events::Flushed;
use crate::listing::{Published, Slot};
use crate::message::{Fenced, Request, Response};
use crate::server::Recorder;
use crate::world::{World, raised};
use crate::{Policy, lock};

/// A seeded bug in the simulated world, which the oracle must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeededBug {
    /// A recorder answers a fence, and goes on taking appends.
    FenceIsForgotten,
    /// A recorder that has lost frames answers a fence as if it never had them.
    FenceTrustsTheDisk,
    /// The coordination store lets a stream move although it is being fenced.
    WriteDoesNotCompare,
}

#[derive(Clone)]
pub struct Simulation {
    pub policy: Policy,
    seeded_bug: Option<SeededBug>,
    born: Instant,
    state: Arc<Mutex<State>>,
    /// How many message hops there have been.
    pub hops: watch::Sender<u64>,
}

pub struct State {
    pub rng: ChaCha8Rng,
    pub truth: Truth,
    pub flushed: Flushed,
    /// The processes that run, with or without a lease.
    pub processes: BTreeMap<RoleName, Process>,
    pub leases: BTreeMap<RoleName, Role>,
    /// Messages from the first to the second are held until the cut heals.
    pub cuts: BTreeSet<(RoleName, RoleName)>,
    pub launched: u64,
    pub trace: DefaultHasher,
    slots: Vec<Slot>,
    published: Published,
    /// The most that each recorder has stored of each stream, for a flawed fence to answer with.
    stored: BTreeMap<(RoleName, StreamId), record::Position>,
}

pub struct Process {
    pub kind: RoleKind,
    pub task: AbortHandle,
    pub recorder: Option<(Recorder, Memory)>,
}

/// The simulated world as one process sees it.
struct ProcessView {
    simulation: Simulation,
    me: RoleName,
}

impl Simulation {
    pub fn new(seed: u64, policy: Policy, seeded_bug: Option<SeededBug>) -> Simulation {
        let state = State {
            rng: ChaCha8Rng::seed_from_u64(seed),
            truth: Truth::default(),
            flushed: Flushed::new(),
            processes: BTreeMap::new(),
            leases: BTreeMap::new(),
            cuts: BTreeSet::new(),
            launched: 0,
            trace: DefaultHasher::new(),
            slots: Vec::new(),
            published: Published::new(),
            stored: BTreeMap::new(),
        };
        Simulation {
            policy,
            seeded_bug,
            born: Instant::now(),
            state: Arc::new(state.into()),
            hops: watch::Sender::new(0),
        }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    /// True time, which is also the reference clock's.
    pub fn now(&self) -> Time {
        Time(self.born.elapsed().as_nanos() as i64)
    }

    pub fn draw(&self, below: u64) -> u64 {
        self.state().rng.random_range(0..below)
    }

    pub async fn pause(&self, max_ms: u64) {
        sleep(Duration::from_millis(self.draw(max_ms + 1))).await;
    }

    /// A new name, with a lease, on a machine of its own.
    pub fn register(&self, kind: RoleKind) -> (RoleName, Arc<dyn World>) {
        let mut state = self.state();
        state.launched += 1;
        let name = kind.role(state.launched);
        let socket = (Ipv4Addr::LOCALHOST, 0).into();
        let address = Address { socket, owner: Identity::Store, service: name.to_string() };
        let machine = format!("machine-{}", state.launched).parse().unwrap();
        state.leases.insert(name.clone(), Role { kind, name: name.clone(), machine, address });
        (name.clone(), Arc::new(ProcessView { simulation: self.clone(), me: name }))
    }

    /// Delays one message: usually briefly, and sometimes for longer than any append's timeout.
    async fn hop(&self) {
        let max_ms = if self.draw(1000) == 0 { 700 } else { 3 };
        self.pause(max_ms).await;
        self.hops.send_modify(|hops| *hops += 1);
        let now = self.now();
        now.hash(&mut self.state().trace);
    }

    async fn travel(&self, from: RoleName, to: RoleName) {
        self.hop().await;
        let way = (from, to);
        while self.state().cuts.contains(&way) {
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// The request arrives even if its sender has given up or died meanwhile.
    async fn deliver(self, from: RoleName, to: RoleName, request: Request) -> Result<Response> {
        self.travel(from.clone(), to.clone()).await;
        let running = |simulation: &Simulation| simulation.state().processes.get(&to)?.recorder.clone();
        let (recorder, _) = running(&self).context("connection refused")?;
        let response = self.answer(&to, &recorder, request).await?;
        self.hop().await;
        running(&self).context("connection reset")?;
        self.travel(to.clone(), from).await;
        Ok(response)
    }

    async fn answer(&self, name: &RoleName, recorder: &Recorder, request: Request) -> Result<Response> {
        match (self.seeded_bug, &request) {
            (Some(SeededBug::FenceIsForgotten), Request::Append(append)) => {
                self.state().stored.insert((name.clone(), append.stream.id), append.end);
            }
            (Some(SeededBug::FenceIsForgotten), Request::Fence(stream)) => {
                let reached =
                    self.state().stored.get(&(name.clone(), stream.id)).copied().unwrap_or_default();
                return Ok(Response::Fenced(Fenced { reached, intact: true }));
            }
            (Some(SeededBug::FenceTrustsTheDisk), &Request::Fence(stream))
                if !recorder.storage.fence(stream).intact =>
            {
                return Ok(Response::Fenced(Fenced { reached: record::Position::default(), intact: true }));
            }
            _ => {}
        }
        recorder.answer(request).await
    }
}

impl ProcessView {
    /// Like a request to a recorder, one to the store takes effect even if its sender has gone.
    fn in_store<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut State) -> T + Send + 'static,
    ) -> BoxFuture<'_, Result<T>> {
        let simulation = self.simulation.clone();
        let request = tokio::spawn(async move {
            simulation.hop().await;
            let result = act(&mut simulation.state());
            simulation.hop().await;
            result
        });
        async { Ok(request.await?) }.boxed()
    }
}

impl World for ProcessView {
    fn call<'a>(&'a self, recorder: &'a Role, request: Request) -> BoxFuture<'a, Result<Response>> {
        let delivery = self.simulation.clone().deliver(self.me.clone(), recorder.name.clone(), request);
        async { tokio::spawn(delivery).await.expect("a recorder never panics") }.boxed()
    }

    fn live(&self, kind: RoleKind) -> BoxFuture<'_, Result<Vec<Role>>> {
        self.in_store(move |state| state.leases.values().filter(|role| role.kind == kind).cloned().collect())
    }

    fn catalog(&self) -> BoxFuture<'_, Result<(Published, Vec<Slot>)>> {
        async {
            let published = self.in_store(|state| state.published.clone()).await?;
            Ok((published, self.in_store(|state| state.slots.clone()).await?))
        }
        .boxed()
    }

    fn swap(&self, slot: usize, old: Option<Slot>, new: Slot) -> BoxFuture<'_, Result<bool>> {
        let moves = matches!(&new, Slot::Stream(listing) if listing.state == crate::listing::State::Open);
        let careless = moves && self.simulation.seeded_bug == Some(SeededBug::WriteDoesNotCompare);
        self.in_store(move |state| {
            match (state.slots.get_mut(slot), old) {
                (None, None) => state.slots.push(new),
                (Some(found), Some(old)) if *found == old || careless => *found = new,
                _ => return false,
            }
            true
        })
    }

    fn publish(&self, positions: Published) -> BoxFuture<'_, Result<()>> {
        self.in_store(move |state| state.published = raised(state.published.clone(), &positions))
    }
}

/// Every request that left a driver.
pub type Truth = BTreeMap<OpId, Sent>;

pub struct Sent {
    pub start: Start,
    pub at: Time,
    pub reply: Reply,
    pub answered: Option<Time>,
    /// Whether the driver was told that its outcome is durable.
    pub flushed: bool,
}
