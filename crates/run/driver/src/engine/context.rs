//! What all the calls of one driver share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use adapters::{Adapter, AdapterFailure, Client, Failure, Received};
use clock::Clock;
use clock_sync::Follower;
use history::{GroupReply, NodeId, Reply, Value};
use parking_lot::Mutex;
use record::Answer;
use results::Payloads;
use results::event_log::EventLog;
use results::obligations::Classifier;
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use crate::Host;
use crate::availability::activity::Activity;
use crate::availability::latency_probes::LatencyProbes;
use crate::availability::limit_clock::LimitClock;
use crate::availability::outstanding::Outstanding;
use crate::availability::owed::OwedRequests;
use crate::availability::pause::Pause;
use crate::availability::recovery_probes::RecoveryProbes;
use crate::availability::successes::RecentSuccesses;
use crate::availability::waits::Waits;
use crate::engine::late_replies::LateReplies;
use crate::engine::overdue_calls::{DetachableClient, OverdueCalls};
use crate::engine::pace::Tempo;
use crate::engine::reply_log::ReplyLog;
use crate::engine::wait_time::WaitTime;
use crate::health::adapter_delay::AdapterDelay;
use crate::health::exhaustion;
use crate::health::saturation::Saturation;
use crate::queues::shared_queues::SharedQueues;
use crate::queues::unacknowledged::Unacknowledged;
use crate::reads::saved_keys::OldKeys;
use crate::reads::settling::Settling;

/// The state that all the workers of a driver share.
pub struct WorkerContext {
    pub adapter: Arc<dyn Adapter>,
    pub host: Arc<dyn Host>,
    pub log: Arc<dyn EventLog>,
    pub replies: ReplyLog,
    pub late_replies: LateReplies,
    pub overdue_calls: OverdueCalls,
    pub follower: Follower,
    pub clock: Clock,
    pub payloads: Payloads,
    pub old_keys: OldKeys,
    pub checks_revisions: bool,
    pub keep_payloads: bool,
    pub settling: Mutex<Settling>,
    pub shared_queues: Option<Mutex<SharedQueues>>,
    pub timeout: Duration,
    /// For a queue that may deliver each message only once: for how long a delivery can be acknowledged.
    pub reservation: Option<Duration>,
    pub commit_interval: Duration,
    pub records_ahead: bool,
    pub activity: Activity,
    pub outstanding: Outstanding,
    pub latency_probes: LatencyProbes,
    pub recovery_probes: RecoveryProbes,
    pub unacknowledged: Unacknowledged,
    pub served: Mutex<RecentSuccesses<Instant>>,
    pub classifier: Classifier,
    pub owed: Mutex<OwedRequests>,
    pub waits: Mutex<Waits>,
    pub limit_clock: Arc<LimitClock>,
    pub pause: Pause,
    /// The time that workers wait for the store, and not for the record or for a job.
    pub awaiting_store: WaitTime,
    pub saturation: Saturation,
    pub adapter_delay: AdapterDelay,
    /// This driver's entry in the latest [`Shares`](crate::Shares).
    pub share: Mutex<f64>,
    /// When the latest [`Burst`](crate::Burst) ends.
    pub burst_until: Mutex<Option<Instant>>,
    /// See [`Unrecovered`](crate::Unrecovered).
    pub is_unrecovered: AtomicBool,
}

impl WorkerContext {
    pub fn final_reads_timeout(&self, plan: &plan::Plan) -> Duration {
        crate::final_reads_timeout(plan, self.is_unrecovered.load(Ordering::Relaxed))
    }

    /// The clock for the limit on the final reads or the drain. An [`Unrecovered`](crate::Unrecovered) store has already had its
    /// slowed limit. If it still answers now and then, a longer silence would hardly ever come.
    pub fn silence_clock(&self) -> Arc<LimitClock> {
        match self.is_unrecovered.load(Ordering::Relaxed) {
            true => Arc::default(),
            false => self.limit_clock.clone(),
        }
    }

    /// How fast the controller wants this driver's load now.
    pub fn tempo(&self) -> Tempo {
        Tempo { share: *self.share.lock(), burst_until: *self.burst_until.lock() }
    }

    /// Call it every few milliseconds while the load runs.
    pub fn tick_probes(&self, now: Instant) {
        self.latency_probes.tick(now, || self.adapter.is_starting());
        self.recovery_probes.tick(now);
    }

    pub fn is_saturated(&self) -> bool {
        self.saturation.is_saturated(&*self.host, &*self.adapter)
    }

    /// Gets a client. A failure to connect is a definite failure, since the request has not been sent.
    pub async fn client(
        self: &Arc<Self>,
        lent: Option<Box<dyn Client>>,
        node: NodeId,
    ) -> Result<Box<dyn Client>, Failure> {
        if let Some(mut client) = lent
            && client.is_open()
            && !self.served.lock().needs_new_clients
        {
            return Ok(client);
        }
        let client = self
            .adapter
            .connect(node)
            .await
            .inspect_err(|_| self.overdue_calls.note_refusal(node))
            .map_err(|error| Failure::certain(error.context("connecting")))?;
        Ok(match self.adapter.delivers_late_responses() {
            true => client,
            false => Box::new(DetachableClient::new(self.clone(), node, client)),
        })
    }

    /// Call it before each phase that may read an old key.
    pub async fn catch_up_on_old_keys(&self) -> anyhow::Result<()> {
        if self.old_keys.may_change() {
            self.old_keys.learn(&self.log.read(0).await?, self.clock.now());
        }
        Ok(())
    }

    /// What to record, and the error's text. A reply that can't be recorded is unknown, and rules out a pass.
    pub fn outcome(&self, reply: Result<Reply, Failure>) -> (Answer, Option<String>) {
        let fit = |mut reply| record::fit(&mut reply).map(|()| reply).map_err(Failure::unreadable);
        if let Err(Failure::Certain(why) | Failure::Unknown(why)) = &reply
            && let Some(what) = exhaustion::explain(&*self.host, why)
        {
            self.replies.note_failure(AdapterFailure::own(what));
        }
        match reply.and_then(fit) {
            Ok(reply) => (Answer::Ok(reply), None),
            Err(Failure::Certain(why)) => (Answer::Failed, Some(why)),
            Err(Failure::Unknown(why)) => (Answer::Unknown, Some(why)),
            Err(Failure::Unreadable(why)) => {
                self.replies.note_lost_reply(why.clone());
                (Answer::Unknown, Some(why))
            }
        }
    }

    /// Rules out a pass if a decoded value that was `received` is no payload, and the checker will not find it in the `reply`.
    pub fn note_unrecorded_damage(&self, received: &[Received], reply: Option<&mut GroupReply>) {
        let mut received: Vec<_> =
            received.iter().map(|it| &it.value).filter(|value| matches!(value, Value::Text(_))).collect();
        if let Some(reply) = reply.filter(|_| !received.is_empty()) {
            let mut recorded = FxHashSet::default();
            reply.visit_values(&mut |value| recorded.extend([value.clone()]));
            received.retain(|value| !recorded.contains(*value));
        }
        if let Some(Value::Text(damaged)) = received.first() {
            self.replies.note_lost_reply(format!(
                "a call that failed had received \"{damaged:.80}\", which no client wrote"
            ));
        }
    }
}
