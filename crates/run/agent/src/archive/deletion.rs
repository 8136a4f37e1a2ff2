//! Deleting a run. A marker is committed first, so that no keeper restores the run, no late attempt commits it, and
//! a machine that is away deletes its files when it returns.

use anyhow::Result;
use coordination::MachineName;

use super::entry::DELETED;
use super::{Archive, Archived, UNARCHIVED, ask_all};

#[derive(Debug)]
pub struct Deletion {
    /// Whether the fleet had anything of the run.
    pub was_found: bool,
    /// The machines that may still have files of the run.
    pub pending: Vec<MachineName>,
}

impl Archive {
    /// Deletes a run that has ended from every machine, from the archive and from etcd. `machines` are the run's, if
    /// they are still known.
    pub async fn delete(&self, machines: &[MachineName]) -> Result<Deletion> {
        let (key, marker) = (Archived::ALL.key(&self.run), DELETED.key(&self.run));
        let archived = match self.store.value(&key).await {
            Err(coordination::Error::Malformed { .. }) => None,
            archived => archived?,
        };
        let earlier = self.store.value(&marker).await?;
        let was_listed = archived.is_some() || self.store.get(&UNARCHIVED.key(&self.run)).await?.is_some();
        let mut holders = [machines, earlier.as_deref().unwrap_or_default()].concat();
        if let Some(archived) = &archived {
            holders.extend_from_slice(archived.coverage.absent());
            holders.extend(archived.superseded.iter().map(|(machine, _)| machine.clone()));
            holders.extend(archived.keepers.iter().filter(|_| !archived.is_in_bucket()).cloned());
        }
        let commit = self.store.transaction().put(&marker, &holders).delete(&key);
        commit.delete(&UNARCHIVED.key(&self.run)).commit().await?;

        let live = self.fleet.machines().await?;
        // One goes first, so that a thousand agents do not all delete the same objects from a bucket.
        let (first, others) = live.split_at(live.len().min(1));
        let mut answers = ask_all(first, |machine| self.fleet.delete(machine)).await;
        answers.extend(ask_all(others, |machine| self.fleet.delete(machine)).await);
        self.run_store.clear().await?;

        let mut pending = [holders, live.clone()].concat();
        pending.retain(|machine| answers.iter().all(|(answered, _)| *answered != machine));
        pending.sort();
        pending.dedup();
        let was_found = was_listed || !machines.is_empty() || answers.iter().any(|(_, had)| *had);
        match was_found || earlier.is_some() || !pending.is_empty() {
            true => self.store.put(&marker, &pending).await?,
            false => self.store.delete(&marker).await?,
        }
        Ok(Deletion { was_found: was_found || earlier.is_some_and(|pending| !pending.is_empty()), pending })
    }

    pub(crate) async fn is_deleted(&self) -> Result<bool> {
        match self.store.get(&DELETED.key(&self.run)).await {
            // A team writes this key, and one team's malformed value must not stop the others' pruning.
            Err(coordination::Error::Malformed { .. }) => Ok(false),
            marker => Ok(marker?.is_some()),
        }
    }
}
