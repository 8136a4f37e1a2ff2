//! The secret that lets a machine put frames on its run's network.

use anyhow::{Context, Result};
use coordination::{Coordinator, Key, Revision};
use sandbox::Overlay;

/// The first of the run's agents draws it. Only agents and the run's own team can read it.
const SEED: Key<[u8; 32]> = Key::new("network-seed");

/// `store` is the run's part. No two grants or segments share an `epoch`, so a node that was left running on a lost
/// machine can't reach the next cluster.
pub async fn of(store: &Coordinator, epoch: Revision, port: u16) -> Result<Overlay> {
    if store.get(&SEED).await?.is_none() {
        store.create(&SEED, &rand::random()).await?;
    }
    let seed = store.value(&SEED).await?.context("the run's keys have been deleted")?;
    let mut id = [0; 8];
    blake3::Hasher::new_keyed(&seed).update(&epoch.number().to_be_bytes()).finalize_xof().fill(&mut id);
    let id = u64::from_be_bytes(id);
    // VXLAN's id 0 is reserved.
    Ok(Overlay { id: id | u64::from(id & 0xff_ffff == 0), port })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_agents_of_a_run_agree_on_an_id_that_its_epoch_does_not_give_away() {
        let (ours, theirs) = (Coordinator::embedded(), Coordinator::embedded());
        let id = async |store, epoch| of(store, epoch, 1).await.unwrap().id;
        let (first, second) = tokio::join!(id(&ours, Revision::ABSENT), id(&ours, Revision::ABSENT));
        assert_eq!(first, second);
        assert_ne!(first, id(&theirs, Revision::ABSENT).await);
        assert_ne!(first, id(&ours, ours.get(&SEED).await.unwrap().unwrap().revision).await);
    }
}
