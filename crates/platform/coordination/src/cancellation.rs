//! Ending a run early. A cancellation races with the run's verdict, and the store decides which came first: either the
//! run is not a pass, or whoever cancelled it is told that it was too late.
//!
//! Each function takes the run's part of the store.

use crate::{Coordinator, Error, Key, Revision};

/// Appears in a run's part of the store when someone asks for the run to be ended early.
pub const CANCELLED: Key<()> = Key::new("cancelled");
const CLOSED: Key<()> = Key::new("too-late-to-cancel");

/// Returns false if the run is reaching its verdict, or has reached it.
pub async fn request(store: &Coordinator) -> Result<bool, Error> {
    put_unless(store, &CANCELLED, &CLOSED).await
}

/// Refuses every later cancellation. Returns false if the run has been cancelled.
pub async fn close(store: &Coordinator) -> Result<bool, Error> {
    put_unless(store, &CLOSED, &CANCELLED).await
}

/// Deletes the run's keys, for another set-up. Returns false, and deletes nothing, if the run has been cancelled.
pub async fn clear_unless_cancelled(store: &Coordinator) -> Result<bool, Error> {
    match store.fenced_by(&CANCELLED, Revision::ABSENT).clear().await {
        Err(Error::Fenced) => Ok(false),
        cleared => cleared.map(|()| true),
    }
}

async fn put_unless(store: &Coordinator, key: &Key<()>, rival: &Key<()>) -> Result<bool, Error> {
    Ok(store.transaction().require(rival, Revision::ABSENT).put(key, &()).commit().await?.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_first_of_a_cancellation_and_a_verdict_stands() {
        let (cancelled, decided) = (Coordinator::embedded(), Coordinator::embedded());
        for _ in 0..2 {
            assert!(request(&cancelled).await.unwrap() && !close(&cancelled).await.unwrap());
            assert!(!clear_unless_cancelled(&cancelled).await.unwrap());
            assert!(close(&decided).await.unwrap() && !request(&decided).await.unwrap());
        }
    }
}
