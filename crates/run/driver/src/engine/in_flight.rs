//! The operations in flight, all polled by their owner's one task.
//!
//! A task and a timer for each operation cost more than all of the driver's own logic. Here each future lives in a slot
//! that is allocated once, and the slot that was freed last is used next, while it is still in the cache. There are no
//! timers: a future compares the time with its own deadline, and the owner's tick wakes those that may have passed it.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::Mutex;
use tokio::task::coop::unconstrained;
use tokio::time::Instant;

use crate::availability::pause::Deadline;

pub struct InFlight<F> {
    slots: Vec<Slot<F>>,
    free: Vec<usize>,
    /// The slots to poll, in order.
    ready: VecDeque<usize>,
    woken: Arc<Mutex<Woken>>,
}

struct Slot<F> {
    future: Pin<Box<Option<F>>>,
    waker: Waker,
    /// The earliest that the future's deadline can be. `None` while the slot is free.
    overdue_from: Option<Instant>,
}

#[derive(Default)]
struct Woken {
    slots: Vec<usize>,
    owner: Option<Waker>,
}

struct SlotWaker {
    slot: usize,
    woken: Arc<Mutex<Woken>>,
}

impl Wake for SlotWaker {
    fn wake(self: Arc<Self>) {
        let mut woken = self.woken.lock();
        woken.slots.push(self.slot);
        if let Some(owner) = woken.owner.take() {
            drop(woken);
            owner.wake();
        }
    }
}

impl<F: Future> InFlight<F> {
    pub fn new() -> InFlight<F> {
        InFlight { slots: Vec::new(), free: Vec::new(), ready: VecDeque::new(), woken: Arc::default() }
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    /// Futures are first polled in the order in which they were pushed.
    pub fn push(&mut self, overdue_from: Instant, future: F) {
        let index = self.free.pop().unwrap_or_else(|| {
            let waker = Arc::new(SlotWaker { slot: self.slots.len(), woken: self.woken.clone() }).into();
            self.slots.push(Slot { future: Box::pin(None), waker, overdue_from: None });
            self.slots.len() - 1
        });
        self.slots[index].future.set(Some(future));
        self.slots[index].overdue_from = Some(overdue_from);
        self.ready.push_back(index);
    }

    /// Wakes each future for whose earliest deadline `is_wanted` holds.
    pub fn wake_if(&mut self, is_wanted: impl Fn(Instant) -> bool) {
        let wanted =
            self.slots.iter().enumerate().filter(|(_, slot)| slot.overdue_from.is_some_and(&is_wanted));
        self.ready.extend(wanted.map(|(index, _)| index));
    }

    /// Polls each future that is new or has been woken, and adds the outputs to `done`. The calling task is woken when
    /// there are more to poll.
    pub fn advance(&mut self, context: &mut Context, done: &mut Vec<F::Output>) {
        {
            let mut woken = self.woken.lock();
            self.ready.extend(woken.slots.drain(..));
            woken.owner = Some(context.waker().clone());
        }
        // Tokio's budget is for one operation's task. Shared, it would put off a send whose time has been read.
        let poll_all = poll_fn(|_| {
            for index in self.ready.drain(..) {
                let Slot { future, waker, overdue_from } = &mut self.slots[index];
                let poll = |future: Pin<&mut F>| future.poll(&mut Context::from_waker(waker));
                if let Some(Poll::Ready(output)) = future.as_mut().as_pin_mut().map(poll) {
                    future.set(None);
                    *overdue_from = None;
                    self.free.push(index);
                    done.push(output);
                }
            }
            Poll::Ready(())
        });
        _ = pin!(unconstrained(poll_all)).poll(context);
    }
}

/// As [`Deadline::run`] with no timer, for a future of an [`InFlight`].
pub fn before<T>(
    deadline: &Deadline,
    mut request: impl Future<Output = T> + Unpin,
) -> impl Future<Output = Option<T>> {
    let mut was_woken = false;
    poll_fn(move |context| {
        let polled = Pin::new(&mut request).poll(context).map(Some);
        let may_be_over = std::mem::replace(&mut was_woken, true) && polled.is_pending();
        let is_over = may_be_over && (Instant::now() >= deadline.at || deadline.abandonment.is_cancelled());
        if is_over { Poll::Ready(None) } else { polled }
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::sync::oneshot;
    use tokio::time::advance;
    use tokio_util::sync::CancellationToken;

    use super::*;

    fn outputs<F: Future>(in_flight: &mut InFlight<F>) -> Vec<F::Output> {
        let mut done = Vec::new();
        in_flight.advance(&mut Context::from_waker(Waker::noop()), &mut done);
        done
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_ends_with_its_reply_or_else_at_its_deadline_or_when_it_is_abandoned() {
        let (mut in_flight, pause) = (InFlight::new(), CancellationToken::new());
        let [prompt, tardy, _lost, _abandoned] = [(0, 1), (1, 1), (2, 1), (3, 9)].map(|(number, seconds)| {
            let (at, (reply, request)) = (Instant::now() + Duration::from_secs(seconds), oneshot::channel());
            let deadline = Deadline { at, abandonment: pause.clone() };
            in_flight.push(at, async move { (number, before(&deadline, request).await.is_some()) });
            reply
        });
        assert_eq!(outputs(&mut in_flight), []);
        prompt.send(()).unwrap();
        in_flight.wake_if(|_| true);
        assert_eq!(outputs(&mut in_flight), [(0, true)]);

        advance(Duration::from_secs(2)).await;
        tardy.send(()).unwrap();
        in_flight.wake_if(|at| at <= Instant::now());
        assert_eq!(outputs(&mut in_flight), [(1, true), (2, false)]);

        pause.cancel();
        in_flight.wake_if(|_| true);
        assert_eq!((outputs(&mut in_flight), in_flight.len()), (vec![(3, false)], 0));
    }
}
