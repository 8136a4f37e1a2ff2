//! Clients that check each answer. Each queue has one client, so its history is sequential but for unknown outcomes.

use std::collections::{HashSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{env, mem, thread};

use super::cluster::{Cluster, RECOVERY_LIMIT};
use super::{sleep_ms, violation};
use crate::broker::{Key, Message};
use crate::gateway::Failure;
use crate::node::{NODES, Node, NodeId};

const CLIENTS: usize = 12;
const TIMEOUT: Duration = Duration::from_millis(600);

static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);

fn unique() -> Vec<u8> {
    NEXT_NUMBER.fetch_add(1, Ordering::Relaxed).to_string().into()
}

pub struct Queue {
    cluster: Cluster,
    key: Key,
    is_fifo: bool,
    /// Acknowledged, and not yet delivered.
    owed: VecDeque<Vec<u8>>,
    /// May be delivered, but need not be.
    allowed: HashSet<Vec<u8>>,
    /// Each excuses one loss.
    unknown_dequeues: usize,
}

impl Queue {
    pub fn new(cluster: &Cluster) -> Queue {
        let is_fifo = env::var("MODEL").as_deref() != Ok("at-least-once-queue");
        let (owed, allowed) = Default::default();
        Queue { cluster: cluster.clone(), key: unique(), is_fifo, owed, allowed, unknown_dequeues: 0 }
    }

    fn call<T: Send + 'static>(
        &self,
        via: NodeId,
        request: impl FnOnce(&Node, &[u8]) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        if !self.cluster.is_up(via) {
            sleep_ms(5);
            return Err(Failure::NoEffect);
        }
        let key = self.key.clone();
        self.cluster.call(via, TIMEOUT, move |node| request(node, &key)).unwrap_or(Err(Failure::Unknown))
    }

    /// Returns whether it was acknowledged.
    pub fn enqueue(&mut self, via: NodeId) -> bool {
        let body = unique();
        let sent = body.clone();
        let outcome = self.call(via, move |node, key| node.enqueue(key, &sent));
        match outcome {
            Ok(()) => self.owed.push_back(body),
            Err(Failure::Unknown) => drop(self.allowed.insert(body)),
            Err(Failure::NoEffect) => {}
        }
        outcome.is_ok()
    }

    pub fn reserve_and_lose_the_reply(&self, via: NodeId) {
        let _ = self.call(via, Node::reserve);
    }

    /// Returns whether there was a message.
    fn consume(&mut self, via: NodeId) -> Result<bool, Failure> {
        if self.is_fifo { self.dequeue(via) } else { self.reserve(via) }
    }

    fn dequeue(&mut self, via: NodeId) -> Result<bool, Failure> {
        let reply = self.call(via, Node::dequeue);
        self.unknown_dequeues += usize::from(matches!(reply, Err(Failure::Unknown)));
        let message = reply?;
        let skipped = match &message {
            Some(message) if self.allowed.remove(&message.body) => return Ok(true),
            Some(message) => self.place_of(message),
            None => self.owed.len(),
        };
        let excuses = self.unknown_dequeues.checked_sub(skipped);
        self.unknown_dequeues = excuses.unwrap_or_else(|| violation("a dequeue passed over a message"));
        self.owed.drain(..skipped + usize::from(message.is_some()));
        Ok(message.is_some())
    }

    fn reserve(&mut self, via: NodeId) -> Result<bool, Failure> {
        let Some(message) = self.call(via, Node::reserve)? else { return Ok(false) };
        if self.allowed.insert(message.body.clone()) {
            self.owed.remove(self.place_of(&message));
        }
        self.call(via, move |node, key| node.acknowledge(key, message.id)).map(|_| true)
    }

    fn place_of(&self, message: &Message) -> usize {
        let place = self.owed.iter().position(|body| *body == message.body);
        place.unwrap_or_else(|| violation("a message was delivered twice, or after its enqueue had failed"))
    }

    pub fn drain(mut self) {
        let (mut delivered_at, mut empty_answers) = (Instant::now(), 0);
        loop {
            match self.consume(fastrand::usize(..NODES)) {
                Ok(true) => (delivered_at, empty_answers) = (Instant::now(), 0),
                Ok(false) if self.owed.is_empty() => return,
                Ok(false) if empty_answers == 3 => violation("a message was lost"),
                Ok(false) => {
                    empty_answers += 1;
                    thread::sleep(self.cluster.settings.redelivery);
                }
                Err(_) if delivered_at.elapsed() > RECOVERY_LIMIT => violation("a queue is not served"),
                Err(_) => {}
            }
        }
    }
}

/// Runs `faults` under load, and then heals the cluster and drains every queue.
pub fn under_load(cluster: &Cluster, faults: impl FnOnce()) {
    let is_over = &AtomicBool::new(false);
    let acknowledged: usize = thread::scope(|scope| {
        let spawn = |client| scope.spawn(move || run_client(cluster, client % NODES, is_over));
        let clients: Vec<_> = (0..CLIENTS).map(spawn).collect();
        faults();
        cluster.heal();
        sleep_ms(300);
        is_over.store(true, Ordering::Relaxed);
        clients.into_iter().map(|client| client.join().unwrap()).sum()
    });
    assert!(acknowledged >= 50, "only {acknowledged} enqueues were acknowledged");
}

/// Keeps one queue nearly empty, and fills another. Returns how many enqueues were acknowledged.
fn run_client(cluster: &Cluster, via: NodeId, is_over: &AtomicBool) -> usize {
    let (mut short, mut long, mut retired) = (Queue::new(cluster), Queue::new(cluster), Vec::new());
    let mut acknowledged = 0;
    while !is_over.load(Ordering::Relaxed) {
        if fastrand::u8(..5) == 0 {
            acknowledged += usize::from(long.enqueue(via));
        } else if short.owed.is_empty() {
            acknowledged += usize::from(short.enqueue(via));
        } else if short.consume(via).is_err() && short.unknown_dequeues > 0 {
            retired.push(mem::replace(&mut short, Queue::new(cluster)));
        }
        sleep_ms(fastrand::u64(..8));
    }
    retired.into_iter().chain([short, long]).for_each(Queue::drain);
    acknowledged
}
