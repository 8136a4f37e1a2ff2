//! Tokio's `watch` channel, except that it wakes its receivers in the order in which they began to wait.
//!
//! Tokio spreads the waiting receivers over several lists, by a random number that can't be seeded. So two runs of one
//! simulation would differ as soon as two tasks waited on one channel.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use tokio::sync::watch::error::RecvError;
use tokio::sync::{Notify, watch};
use tokio::task::coop::{consume_budget, unconstrained};

pub use watch::Ref;

pub fn channel<T>(value: T) -> (Sender<T>, Receiver<T>) {
    let sender = Sender::new(value);
    let receiver = sender.subscribe();
    (sender, receiver)
}

#[derive(Default)]
pub struct Sender<T> {
    inner: watch::Sender<T>,
    /// Declared last, so that the receivers that it wakes find the channel closed.
    waiters: Waiters,
}

/// Wakes the receivers when it is dropped.
#[derive(Clone, Default)]
struct Waiters(Arc<Notify>);

impl Drop for Waiters {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Sender<T> {
        Sender { inner: self.inner.clone(), waiters: self.waiters.clone() }
    }
}

impl<T> Sender<T> {
    pub fn new(value: T) -> Sender<T> {
        Sender { inner: watch::Sender::new(value), waiters: Waiters::default() }
    }

    pub fn subscribe(&self) -> Receiver<T> {
        Receiver { inner: self.inner.subscribe(), waiters: self.waiters.0.clone() }
    }

    pub fn borrow(&self) -> Ref<'_, T> {
        self.inner.borrow()
    }

    pub fn send_if_modified(&self, modify: impl FnOnce(&mut T) -> bool) -> bool {
        let is_modified = self.inner.send_if_modified(modify);
        if is_modified {
            self.waiters.0.notify_waiters();
        }
        is_modified
    }

    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        self.inner.send_modify(modify);
        self.waiters.0.notify_waiters();
    }

    pub fn send_replace(&self, mut value: T) -> T {
        self.send_modify(|old| std::mem::swap(old, &mut value));
        value
    }

    pub fn is_closed(&self) -> bool {
        self.inner.is_closed()
    }

    /// Returns once no receiver is left.
    pub async fn closed(&self) {
        self.inner.closed().await
    }
}

pub struct Receiver<T> {
    inner: watch::Receiver<T>,
    waiters: Arc<Notify>,
}

impl<T> Clone for Receiver<T> {
    fn clone(&self) -> Receiver<T> {
        Receiver { inner: self.inner.clone(), waiters: self.waiters.clone() }
    }
}

impl<T> Receiver<T> {
    pub fn borrow(&self) -> Ref<'_, T> {
        self.inner.borrow()
    }

    pub fn borrow_and_update(&mut self) -> Ref<'_, T> {
        self.inner.borrow_and_update()
    }

    pub async fn changed(&mut self) -> Result<(), RecvError> {
        woken_only_by(&self.waiters, self.inner.changed()).await
    }

    pub async fn wait_for(&mut self, holds: impl FnMut(&T) -> bool) -> Result<Ref<'_, T>, RecvError> {
        woken_only_by(&self.waiters, self.inner.wait_for(holds)).await
    }
}

async fn woken_only_by<T>(waiters: &Notify, wait: impl Future<Output = T>) -> T {
    // Tokio's budget would wake the task through the waker that is withheld here, so it is spent first.
    consume_budget().await;
    let mut wait = pin!(unconstrained(wait));
    loop {
        let notified = waiters.notified();
        if let Poll::Ready(output) = wait.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return output;
        }
        notified.await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::{JoinSet, yield_now};

    use super::*;

    #[tokio::test]
    async fn receivers_wake_in_order_at_a_change_and_when_the_sender_is_dropped() {
        for is_dropped in [false, true] {
            let (sender, receiver) = channel(false);
            let wait = |number| {
                let mut receiver = receiver.clone();
                async move { (number, receiver.wait_for(|is_set| *is_set).await.is_err()) }
            };
            let waiting = JoinSet::from_iter((0..40).map(wait));
            yield_now().await;
            if is_dropped {
                drop(sender)
            } else {
                sender.send_modify(|is_set| *is_set = true)
            }
            assert_eq!(waiting.join_all().await, Vec::from_iter((0..40).map(|number| (number, is_dropped))));
        }
    }
}
