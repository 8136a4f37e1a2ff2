//! The keys that the checkers have listed for the final reads, until a driver takes them.
//!
//! Each driver takes its next batch as soon as it has finished one, so none waits for another, and a slow one gets fewer keys.
//! The checkers list the next page meanwhile, but only a few batches ahead.

use std::collections::VecDeque;

use history::{GroupModel, Model};
use tokio::sync::watch;

/// The most keys in a batch. A driver's pipelines run empty at the end of each.
pub(crate) const MAX_KEYS: usize = 50_000;

pub(crate) struct ReadBatches {
    drivers: usize,
    model: Model,
    state: watch::Sender<State>,
}

struct State {
    batches: VecDeque<Batch>,
    /// How many checkers have yet to list their last page.
    listing: usize,
}

struct Batch {
    keys: Vec<u64>,
    /// The only driver that may take it.
    owner: Option<usize>,
}

impl ReadBatches {
    pub fn new(drivers: usize, checkers: usize, model: Model) -> ReadBatches {
        ReadBatches {
            drivers,
            model,
            state: watch::Sender::new(State { batches: VecDeque::new(), listing: checkers }),
        }
    }

    /// Adds a page of keys, and returns once it is time to list another.
    pub async fn add(&self, keys: &[u64]) {
        self.state.send_modify(|state| state.batches.extend(self.divide(keys)));
        drop(self.state.subscribe().wait_for(|state| state.batches.len() <= self.drivers).await);
    }

    /// One of the checkers has no more keys.
    pub fn end_listing(&self) {
        self.state.send_modify(|state| state.listing -= 1);
    }

    /// The next keys for the `driver` of this index, unless none will come.
    pub async fn take(&self, driver: usize) -> Option<Vec<u64>> {
        let next =
            |state: &State| state.batches.iter().position(|it| it.owner.is_none_or(|owner| owner == driver));
        let (mut changes, mut taken) = (self.state.subscribe(), None);
        while taken.is_none() {
            changes
                .wait_for(|state| next(state).is_some() || state.listing == 0)
                .await
                .ok()
                .and_then(|state| next(&state))?;
            self.state.send_modify(|state| taken = next(state).and_then(|index| state.batches.remove(index)));
        }
        taken.map(|batch| batch.keys)
    }

    /// Only the driver that used a lock knows whether it is free, so a lock goes to that driver unless it has been replaced.
    fn divide(&self, keys: &[u64]) -> Vec<Batch> {
        let Model::Group(GroupModel::Lock(_)) = self.model else {
            let batches = keys.len().div_ceil(MAX_KEYS).max(self.drivers);
            return Vec::from_iter(
                keys.chunks(keys.len().div_ceil(batches))
                    .map(|keys| Batch { keys: keys.to_vec(), owner: None }),
            );
        };
        let mut batches =
            Vec::from_iter((0..self.drivers).map(|driver| Batch { keys: Vec::new(), owner: Some(driver) }));
        for &key in keys {
            batches[(key / driver::session::GROUPS_PER_DRIVER) as usize % self.drivers].keys.push(key);
        }
        batches.retain(|batch| !batch.keys.is_empty());
        batches
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const PAGE: usize = 200_000;

    /// Two checkers list half of the `keys` each. The first of three drivers takes ten times as long for a key as the others.
    /// Returns what each read.
    async fn read(model: Model, keys: &[u64]) -> Vec<Vec<u64>> {
        let (batches, held) = (ReadBatches::new(3, 2, model), Cell::new(0));
        let list = async |share: &[u64]| {
            for page in share.chunks(PAGE) {
                held.set(held.get() + page.len());
                assert!(held.get() <= 4 * PAGE, "{} keys are held", held.get());
                batches.add(page).await;
            }
            batches.end_listing();
        };
        let read = async |driver| {
            let mut read = Vec::new();
            while let Some(keys) = batches.take(driver).await {
                held.set(held.get() - keys.len());
                sleep(Duration::from_micros(if driver == 0 { 1000 } else { 100 }) * keys.len() as u32).await;
                read.extend(keys);
            }
            read
        };
        tokio::join!(join_all(keys.chunks(keys.len() / 2).map(list)), join_all((0..3).map(read))).1
    }

    #[tokio::test(start_paused = true)]
    async fn every_key_is_read_once_and_a_slow_driver_reads_few() {
        let keys = Vec::from_iter(0..5_000_000);
        let by_driver = read(Model::Register, &keys).await;
        assert!(by_driver[0].len() < keys.len() / 15, "{}", by_driver[0].len());
        let mut all = by_driver.concat();
        all.sort_unstable();
        assert!(all == keys);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lock_is_read_by_its_own_driver_however_slow() {
        let of_driver = |number| (0..4).map(move |lock| number * driver::session::GROUPS_PER_DRIVER + lock);
        let keys = Vec::from_iter([0, 1, 3].into_iter().flat_map(of_driver));
        let by_driver = read(Model::Group(GroupModel::Lock(Default::default())), &keys).await;
        assert_eq!(
            by_driver,
            [Vec::from_iter(of_driver(0).chain(of_driver(3))), of_driver(1).collect(), vec![]]
        );
    }
}
