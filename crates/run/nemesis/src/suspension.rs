//! Lets the controller suspend the faults, so that it can stop the load and examine a healthy store.
//!
//! While they are suspended the nemesis waits for no service, since the drivers may be sending nothing.

use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct Suspension {
    is_wanted: watch::Sender<bool>,
    /// It is in effect for as long as a receiver lives.
    in_effect: watch::Sender<()>,
}

impl Suspension {
    /// Returns whether it is in effect.
    pub fn set(&self, is_wanted: bool) -> bool {
        self.is_wanted.send_replace(is_wanted);
        is_wanted && !self.in_effect.is_closed()
    }

    pub async fn until(&self, is_wanted: bool) {
        self.is_wanted.subscribe().wait_for(|now| *now == is_wanted).await.ok();
    }

    /// Does `work`, which injects no fault. A suspension interrupts it, takes effect once the store has `served`, and
    /// `work` then begins again.
    pub async fn around<S, W>(&self, served: impl Fn() -> S, work: impl Fn() -> W)
    where
        S: Future<Output = ()>,
        W: Future<Output = ()>,
    {
        loop {
            tokio::select! {
                biased;
                () = self.until(true) => {}
                () = work() => return,
            }
            served().await;
            let _in_effect = self.in_effect.subscribe();
            self.until(false).await;
        }
    }
}
