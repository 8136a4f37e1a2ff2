//! Runs the checker's searches, which block, beside its tasks, which must not.
//!
//! On the real engine a search has a thread of its own. In a simulation that thread would race with the tasks, and two runs
//! would confirm one violation at different times. So there the two take turns: the thread runs only while the runtime waits
//! for it, and hands the turn back whenever it [waits](block_on) for a future. A search then takes no virtual time.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::mpsc::{self, Receiver, Sender};
use std::task::{Context, Poll, Waker};
use std::thread;

use anyhow::{Result, anyhow};
use clock::Clock;
use tokio::runtime::{Handle, RuntimeFlavor};

thread_local! {
    /// Set on a thread that takes turns with a runtime.
    static TURN: RefCell<Option<Turn>> = const { RefCell::new(None) };
}

struct Turn {
    /// Wakes the task that gave this turn.
    waker: Waker,
    next: Receiver<Waker>,
    /// Closing it tells the runtime that the thread has finished.
    ended: Sender<()>,
}

/// Runs `work` on a thread that may block, and may call [`block_on`].
pub(crate) async fn on_thread<T: Send + 'static>(
    clock: &Clock,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    match clock.is_simulated() {
        true => tokio::spawn(in_turns(work)).await?,
        false => tokio::task::spawn_blocking(work).await?,
    }
}

async fn in_turns<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let (runtime, (give_turn, next), (ended, turn_ended)) =
        (Handle::current(), mpsc::channel(), mpsc::channel());
    let thread = thread::Builder::new().name("search".into()).spawn(move || {
        let _within_runtime = runtime.enter();
        TURN.set(Some(Turn { waker: next.recv()?, next, ended }));
        work()
    })?;
    poll_fn(move |context| {
        let is_waiting = give_turn.send(context.waker().clone()).is_ok() && turn_ended.recv().is_ok();
        if is_waiting { Poll::Pending } else { Poll::Ready(()) }
    })
    .await;
    thread.join().map_err(|_| anyhow!("a search has panicked"))?
}

/// Waits for a future, within [`on_thread`].
pub(crate) fn block_on<T>(future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    loop {
        let Some(waker) = TURN.with_borrow(|turn| Some(turn.as_ref()?.waker.clone())) else {
            return Handle::current().block_on(future);
        };
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            return output;
        }
        TURN.with_borrow_mut(|turn| turn.as_mut().map(Turn::await_next));
    }
}

impl Turn {
    fn await_next(&mut self) {
        self.ended.send(()).ok();
        self.waker = self.next.recv().unwrap_or_else(|_| {
            // The runtime has gone, and this thread must not run beside whatever follows it.
            loop {
                thread::park();
            }
        });
    }
}

/// Runs brief work that blocks and waits for no future. On a runtime with several threads, other tasks move to another.
pub(crate) fn in_place<T>(work: impl FnOnce() -> T) -> T {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::CurrentThread => work(),
        _ => tokio::task::block_in_place(work),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use coordination::RuntimeTime;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn in_a_simulation_a_search_takes_no_time_and_its_waits_take_virtual_time() {
        let (clock, began) = (Clock::simulated(RuntimeTime::default()), Instant::now());
        let search = on_thread(&clock, move || {
            block_on(sleep(Duration::from_secs(3600)));
            thread::sleep(Duration::from_millis(20));
            Ok(began.elapsed())
        });
        let (found, ()) = tokio::join!(search, sleep(Duration::from_secs(3601)));
        assert_eq!(found.unwrap(), Duration::from_secs(3600));
    }
}
