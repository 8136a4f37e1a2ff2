//! Periodically exchanges timestamps with the reference clock.
//!
//! A skew bound is as wide as its exchange's round trip. So the exchanges run on a dedicated thread, away
//! from a busy runtime's queue, and only the fastest of several tries is kept. Dropping an exchange is always
//! sound: it only lengthens the interval between two others, which adds a little drift.
//!
//! A simulated clock stands still while a task is queued, so its exchanges are a task of the caller's runtime.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use clock::{Bounds, Clock, Exchange};
use coordination::timeouts::CLOCK_FRESHNESS;
use coordination::{Coordinator, RoleContext, watch};
use history::Time;
use parking_lot::Mutex;
use rpc::{Dialer, Link};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, warn};

use crate::filter::RoundTripFilter;
use crate::probation::Probation;
use crate::{EPOCH, Epoch, Stamp};

const INTERVAL: Duration = Duration::from_millis(100);
/// The first try wakes the threads at both ends, so the second is faster.
const TRIES: usize = 2;
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// The record rounds an operation's end up by as much, so an exchange that follows more closely would not bound it.
const RESOLUTION: Duration = Duration::from_micros(1);
const ANSWER_LIMIT: Duration = Duration::from_secs(2);

/// A local clock with bounds on its offset from the reference. The exchanges stop when the last clone is
/// dropped.
#[derive(Clone)]
pub struct Follower {
    clock: Clock,
    last: watch::Receiver<Option<Exchange>>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    hurry: Notify,
    /// See [`Follower::detect_cut_off`].
    is_cut_off: watch::Sender<bool>,
    subscriber: Mutex<Option<mpsc::Sender<Exchange>>>,
}

impl Follower {
    /// Must be called within a runtime, which it uses to learn who the reference is.
    pub fn start(context: &RoleContext, clock: Clock) -> anyhow::Result<Follower> {
        Follower::of_run(&context.store, &context.dialer, clock, Duration::ZERO)
    }

    /// As [`start`](Self::start), with an artificial `delay` each way. The caller need not be a role.
    pub fn of_run(
        store: &Coordinator,
        dialer: &Dialer,
        clock: Clock,
        delay: Duration,
    ) -> anyhow::Result<Follower> {
        let (publisher, last) = watch::channel(None);
        let shared = Arc::<Shared>::default();
        let exchanger = Exchanger {
            clock: clock.clone(),
            delay,
            dialer: dialer.clone(),
            last: publisher,
            shared: shared.clone(),
        };
        let following = exchanger.follow(epochs(store));
        if clock.is_simulated() {
            tokio::spawn(following);
        } else {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            thread::Builder::new().name("follower".into()).spawn(move || runtime.block_on(following))?;
        }
        Ok(Follower { clock, last, shared })
    }

    pub fn clock(&self) -> &Clock {
        &self.clock
    }

    /// Subscribes to the latest exchange and all later ones, in order. An exchange is dropped if the queue is
    /// full. Any that [`stamp`](Self::stamp) has waited for is in the queue when it returns.
    pub fn exchanges(&self) -> mpsc::Receiver<Exchange> {
        let (subscriber, exchanges) = mpsc::channel(1024);
        let mut slot = self.shared.subscriber.lock();
        if let Some(last) = self.last() {
            subscriber.try_send(last).expect("the queue is new");
        }
        *slot = Some(subscriber);
        exchanges
    }

    /// Whether the reference has answered recently. An operation that starts otherwise may never get time
    /// bounds.
    pub fn is_fresh(&self) -> bool {
        self.has_exchanged_within(CLOCK_FRESHNESS) && !*self.shared.is_cut_off.borrow()
    }

    pub(crate) fn has_exchanged_within(&self, time: Duration) -> bool {
        self.last().is_some_and(|last| self.clock.now().since(last.received) < time)
    }

    pub(crate) fn set_cut_off(&self, is_cut_off: bool) {
        if *self.shared.is_cut_off.borrow() != is_cut_off {
            warn!(
                is_cut_off,
                "this role's link to the coordination store has changed, while the reference was silent"
            );
            self.shared.is_cut_off.send_replace(is_cut_off);
        }
    }

    /// Waits until it [is fresh](Self::is_fresh), for as long as that takes.
    pub async fn fresh(&self) {
        let mut cut_off = self.shared.is_cut_off.subscribe();
        while !self.is_fresh() {
            tokio::select! {
                biased;
                _ = self.stamp() => return,
                _ = cut_off.changed() => {}
            }
        }
    }

    /// The run's time, extrapolated from the last exchange. Use it only for scheduling and display.
    ///
    /// # Panics
    /// Unless it has been [`fresh`](Self::fresh) once.
    pub fn now(&self) -> Bounds {
        self.last().expect("the first exchange is awaited at start").extrapolate(self.clock.now())
    }

    /// A reference time that is certainly later than the start of this call. There is no timeout.
    pub async fn stamp(&self) -> Time {
        let (asked, mut last) = (self.clock.now(), self.last.clone());
        loop {
            if let Some(exchange) =
                last.borrow_and_update().filter(|exchange| exchange.sent.since(asked) > RESOLUTION)
            {
                return exchange.stamp;
            }
            self.shared.hurry.notify_one();
            if last.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    pub(crate) fn last(&self) -> Option<Exchange> {
        *self.last.borrow()
    }
}

/// Each new epoch, for as long as anybody listens.
fn epochs(store: &Coordinator) -> mpsc::Receiver<Epoch> {
    let (sender, epochs) = mpsc::channel(1);
    let mut changes = store.watch(&EPOCH);
    tokio::spawn(async move {
        loop {
            tokio::select! {
                biased;
                () = sender.closed() => return,
                change = changes.next() => match change {
                    Ok(Some(epoch)) => drop(sender.send(epoch.value).await),
                    Ok(None) => {}
                    Err(error) => {
                        warn!("can't find the reference clock: {error}");
                        sleep(ANSWER_LIMIT).await;
                    }
                },
            }
        }
    });
    epochs
}

struct Exchanger {
    clock: Clock,
    delay: Duration,
    dialer: Dialer,
    last: watch::Sender<Option<Exchange>>,
    shared: Arc<Shared>,
}

impl Exchanger {
    async fn follow(self, mut epochs: mpsc::Receiver<Epoch>) {
        let (mut next, mut probation) = (epochs.recv().await, Probation::default());
        // The filter outlives an epoch, since the first exchanges with a new reference are often slow.
        let mut filter = RoundTripFilter::default();
        while let Some(epoch) = next {
            next = tokio::select! {
                biased;
                next = epochs.recv() => next,
                () = self.last.closed() => None,
                never = self.follow_one(&epoch, &mut filter, &mut probation) => never,
            };
        }
    }

    async fn follow_one(&self, epoch: &Epoch, filter: &mut RoundTripFilter, probation: &mut Probation) -> ! {
        loop {
            let Err(error) = self.serve_link(epoch, filter, probation).await;
            debug!("no time from {}: {error:#}", epoch.address);
            sleep(INTERVAL).await;
        }
    }

    async fn serve_link(
        &self,
        epoch: &Epoch,
        filter: &mut RoundTripFilter,
        probation: &mut Probation,
    ) -> anyhow::Result<std::convert::Infallible> {
        let mut link = self.dialer.link(&epoch.address).await?;
        let mut backward_steps = 0;
        loop {
            if std::mem::replace(&mut backward_steps, Clock::backward_steps()) < backward_steps {
                warn!("this machine's monotonic clock has gone backwards {backward_steps} times");
            }
            let (began, mut tries) = (Instant::now(), Vec::new());
            let exchange = loop {
                for _ in 0..TRIES {
                    tries.extend(timeout(ANSWER_LIMIT, self.exchange(&mut link, epoch)).await??);
                }
                match tries.iter().copied().min_by_key(Exchange::round_trip) {
                    Some(best) if filter.admits(best.round_trip(), began.elapsed()) => break best,
                    _ => sleep(RETRY_PAUSE).await,
                }
            };
            if probation.admits(exchange) {
                self.publish(exchange);
            }
            timeout(INTERVAL, self.shared.hurry.notified()).await.ok();
            if self.clock.is_simulated() {
                // Otherwise no time would pass between two hurried exchanges.
                sleep(RESOLUTION).await;
            }
        }
    }

    async fn exchange(
        &self,
        link: &mut Link<(), Stamp>,
        epoch: &Epoch,
    ) -> Result<Option<Exchange>, rpc::Error> {
        let sent = self.clock.now();
        self.delay().await;
        link.send(&()).await?;
        let stamp = link.recv().await?;
        self.delay().await;
        let received = self.clock.now();
        Ok(stamp.map(|stamp| Exchange { sent, received, stamp, leap_ns: epoch.leap_ns }))
    }

    async fn delay(&self) {
        if !self.clock.is_simulated() {
            // The runtime's own timers are too coarse for this, and nothing else needs the thread.
            thread::sleep(self.delay);
        } else if !self.delay.is_zero() {
            sleep(self.delay).await;
        }
    }

    fn publish(&self, exchange: Exchange) {
        let subscriber = self.shared.subscriber.lock();
        if let Some(subscriber) = &*subscriber {
            subscriber.try_send(exchange).ok();
        }
        self.last.send_replace(Some(exchange));
    }
}
