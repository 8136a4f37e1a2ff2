//! Gives an archived run its entry back, after etcd has lost that. No keeper repairs a run that has none.
//!
//! The new entry covers no machine, so nothing is pruned on its word, and a fetch still gathers what the run's machines have.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use blake3::Hash;
use coordination::{MachineName, Revision};
use tracing::info;

use super::entry::{ARCHIVING, DELETED};
use super::keeper::files_on_disk;
use super::{
    Archive, Archived, COPIES, Condition, Coverage, Depth, KEEPERS_TRIED, Keeper, MANIFEST,
    MAX_MANIFEST_BYTES, Manifest, RESULT_MACHINE, ask_all, file_of, hash_of, is_older, parse,
};
use crate::RelativePath;
use crate::server::{blocking, folder};

pub(crate) struct FinishedAttempt {
    pub name: RelativePath,
    /// When its manifest was stored.
    pub at: SystemTime,
    pub bytes: u64,
}

impl Archived {
    pub(super) fn is_adopted(&self) -> bool {
        self.coverage == Coverage::Only(Vec::new())
    }
}

impl Keeper<'_> {
    /// Commits the attempt that a fetch would take, if this machine has a copy of it that was finished `min_age` ago.
    /// Call it only for a run that has ended. `memory` reserves what reading a manifest takes.
    pub async fn adopt<T>(&self, min_age: Duration, memory: impl Future<Output = Result<T>>) -> Result<()> {
        let finished_at = |attempt: &RelativePath| {
            let at = fs::metadata(attempt.under(&self.folder).join(MANIFEST)).ok()?.modified().ok()?;
            is_older(at, min_age).then_some(at)
        };
        let fleet = &self.archive.fleet;
        if fleet.attempts(self.name).await?.iter().find_map(finished_at).is_none() {
            return Ok(());
        }
        let machines = fleet.machines().await?;
        let Some((attempt, mut keepers)) = self.archive.best_attempt(&machines).await else { return Ok(()) };
        let Some(at) = finished_at(&attempt) else { return Ok(()) };
        // An entry with one keeper means a bucket. The other makes its copy at its first repair.
        let others = Vec::from_iter(machines.into_iter().filter(|machine| !keepers.contains(machine)));
        keepers.extend(others.into_iter().take(COPIES.saturating_sub(keepers.len())));
        keepers.truncate(KEEPERS_TRIED);
        let copy = attempt.under(&self.folder);
        let (hash, bytes) =
            blocking(move || Ok((hash_of(&copy.join(MANIFEST), u64::MAX)?, folder::size_of(&copy)))).await?;
        let archived =
            self.archive.entry_of(FinishedAttempt { name: attempt, at, bytes }, keepers, hash).await?;
        let _room = memory.await?;
        if archived.keepers.len() < COPIES || !self.has_true_manifest(&archived).await? {
            return Ok(());
        }
        self.archive.record_again(&archived).await
    }

    /// Only the files can show that a manifest is undamaged. If one of them disagrees with it, either may be damaged, and
    /// another holder's manifest decides which.
    async fn has_true_manifest(&self, archived: &Archived) -> Result<bool> {
        match self.condition(archived, Depth::Contents).await? {
            Condition::Partial => {}
            condition => return Ok(condition.is_good()),
        }
        let copy = archived.attempt.under(&self.folder);
        let files = Arc::new(
            blocking(move || files_on_disk(&copy, std::slice::from_ref(&copy), MAX_MANIFEST_BYTES)).await?,
        );
        let (name, mut mismatches) = (file_of(&archived.attempt, MANIFEST), BTreeMap::new());
        for holder in &archived.keepers {
            let Ok(json) = self.archive.fleet.read(holder, &name, MAX_MANIFEST_BYTES).await else { continue };
            let files = files.clone();
            let count = blocking(move || {
                let manifest: Manifest = parse(&json)?;
                Ok(files.iter().filter(|(path, hash)| manifest.get(path) != Some(*hash)).count())
            });
            mismatches.extend(count.await.map(|count| (holder, count)));
        }
        let own = mismatches.remove(self.name);
        Ok(own.is_some_and(|own| own <= mismatches.into_values().min().unwrap_or(0)))
    }
}

impl Archive {
    /// Commits an `attempt` in the bucket that `machine` reads, if it was finished `min_age` ago. Call it only for a run that
    /// has ended.
    pub(crate) async fn adopt_from_bucket(
        &self,
        machine: &MachineName,
        attempt: FinishedAttempt,
        min_age: Duration,
    ) -> Result<()> {
        if !is_older(attempt.at, min_age) {
            return Ok(());
        }
        let hash = self.fleet.hash(machine, &file_of(&attempt.name, MANIFEST)).await?;
        self.record_again(&self.entry_of(attempt, vec![machine.clone()], hash).await?).await
    }

    async fn entry_of(
        &self,
        attempt: FinishedAttempt,
        keepers: Vec<MachineName>,
        manifest: Hash,
    ) -> Result<Archived> {
        Ok(Archived {
            keepers,
            bytes: attempt.bytes,
            at: attempt.at,
            attempt: attempt.name,
            manifest: Some(manifest.to_string()),
            coverage: Coverage::Only(Vec::new()),
            // The attempt may be a replaced controller's.
            result_machine: self.run_store.value(&RESULT_MACHINE).await?.flatten(),
            superseded: Vec::new(),
            checked: None,
        })
    }

    async fn record_again(&self, archived: &Archived) -> Result<()> {
        let Archive { store, run, .. } = self;
        let key = Archived::ALL.key(run);
        let commit = (store.transaction().require(&key, Revision::ABSENT))
            .require(&DELETED.key(run), Revision::ABSENT)
            .require(&ARCHIVING.key(run), Revision::ABSENT);
        if commit.put(&key, archived).commit().await?.is_some() {
            info!("run {run} had a finished copy and no entry, and is recorded as archived again");
        }
        Ok(())
    }

    /// The attempt with the most finished copies, and of those the latest, with the machines that have one.
    async fn best_attempt(&self, machines: &[MachineName]) -> Option<(RelativePath, Vec<MachineName>)> {
        let finished_on = |machine| async move {
            let mut finished = Vec::new();
            for attempt in self.fleet.attempts(machine).await?.into_iter().take(KEEPERS_TRIED) {
                finished
                    .extend(self.has_file(machine, &file_of(&attempt, MANIFEST)).await?.then_some(attempt));
            }
            Ok(finished)
        };
        let answers = ask_all(machines, finished_on).await;
        let with_holders = |attempt: &RelativePath| {
            let holders = answers.iter().filter(|(_, finished)| finished.contains(attempt));
            (attempt.clone(), Vec::from_iter(holders.map(|(machine, _)| (*machine).clone())))
        };
        let attempts = answers.iter().flat_map(|(_, finished)| finished).map(with_holders);
        attempts.max_by_key(|(attempt, holders)| (holders.len(), attempt.clone()))
    }
}
