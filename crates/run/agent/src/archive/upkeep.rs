//! Keeping two good copies of an archived run, and deciding when a machine may prune its own files.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, ensure};
use coordination::{Entry, MachineName, Revision};
use tracing::{info, warn};

use super::entry::ARCHIVING;
use super::fetch::Sources;
use super::{
    Archive, Archived, COPIES, Condition, Depth, KEEPERS_TRIED, Keeper, MANIFEST, MAX_MANIFEST_BYTES,
    Manifest, ask_all, file_of, is_older, origin, parse,
};
use crate::server::blocking;

/// Says whether a keeper that does not answer has been away for long enough to be replaced.
pub(crate) type IsLost<'a> = &'a (dyn Fn(&MachineName) -> bool + Sync);

impl Archive {
    /// Has each keeper restore its copy, and if fewer than two are good, has other machines make one. Only a
    /// caller with a directory of its `own` can tell that two copies are apart, and so take other keepers off the list.
    pub(crate) async fn replicate(
        &self,
        depth: Depth,
        is_lost: IsLost<'_>,
        own: Option<&Keeper<'_>>,
    ) -> Result<()> {
        let Some(entry) = self.entry().await?.filter(|entry| !entry.value.is_in_bucket()) else {
            return Ok(());
        };
        let (keepers, run) = (&entry.value.keepers, &self.run);
        let conditions = self.conditions(&entry.value, depth).await;
        let whole: Vec<_> =
            conditions.iter().filter(|(_, condition)| *condition == Condition::Whole).collect();
        if whole.len() >= COPIES && whole.len() < keepers.len() {
            // A keeper stays listed while it may have more than the others, so that a reader can find it.
            let keepers: Vec<_> = whole.into_iter().map(|(keeper, _)| (*keeper).clone()).collect();
            let Some(own) = own else { return Ok(()) };
            // Keepers that share a directory have one copy, and the one that is away may have the only other.
            if !own.is_one_of_two_copies(&keepers).await {
                return Ok(());
            }
            let (key, archived) = (Archived::ALL.key(run), Archived { keepers, ..entry.value.clone() });
            self.store.transaction().require(&key, entry.revision).put(&key, &archived).commit().await?;
            return Ok(());
        }
        let mut good = conditions.iter().filter(|(_, condition)| condition.is_good()).count();
        let is_silent = |keeper: &&MachineName| conditions.iter().all(|(answered, _)| answered != keeper);
        let awaited = keepers.iter().filter(is_silent).filter(|keeper| !is_lost(keeper)).count();
        if good + awaited >= COPIES {
            return Ok(());
        }
        // What is left of a run that has lost a file for good is worth two copies too.
        let partial = conditions.iter().filter(|(_, condition)| *condition == Condition::Partial).count();
        let is_beyond_repair = || anyhow!("no keeper has a good copy of run {run}");
        ensure!(good > 0 || partial > 0 && partial + awaited < COPIES, is_beyond_repair());
        for (machine, _) in &self.candidates(&entry.value).await? {
            match self.fleet.restore(machine, Depth::Contents).await {
                Ok(condition) if condition.is_good() => good += 1,
                // The source may not have known of its damage.
                Ok(Condition::Partial)
                    if !self
                        .conditions(&entry.value, Depth::Contents)
                        .await
                        .iter()
                        .any(|(_, it)| it.is_good()) =>
                {
                    return Err(is_beyond_repair());
                }
                Ok(_) => warn!("{machine} could not make a good copy of run {run}"),
                Err(error) => warn!("can't make a copy of run {run} on {machine}: {error:#}"),
            }
            if good >= COPIES {
                info!("{machine} has made a new copy of run {run}");
                return Ok(());
            }
        }
        anyhow::bail!("the archive has lost a copy of run {run}, and no machine can make another")
    }

    /// Has a machine with another directory make a copy, if every keeper shares the directory of `own`. Such a machine may
    /// have been away or full when the run was archived.
    pub(crate) async fn add_copy_apart(&self, own: &Keeper<'_>) -> Result<()> {
        let is_kept_here = |it: &Archived| !it.is_in_bucket() && it.keepers.contains(own.name);
        let Some(archived) = self.entry().await?.map(|entry| entry.value).filter(is_kept_here) else {
            return Ok(());
        };
        let others = own.other_keepers(&archived);
        if own.sightings_of_a_new_file(&others).await? != vec![true; others.len()] {
            return Ok(());
        }
        for (machine, _) in self.candidates(&archived).await?.iter().filter(|(_, is_apart)| *is_apart) {
            if self.fleet.restore(machine, Depth::Contents).await.is_ok_and(Condition::is_good) {
                info!("{machine} has made a copy of run {} in another directory", self.run);
                break;
            }
        }
        Ok(())
    }

    /// The machines that could become keepers, and whether each is known to share no keeper's directory. Those come first.
    async fn candidates(&self, archived: &Archived) -> Result<Vec<(MachineName, bool)>> {
        let mut machines = self.fleet.machines().await?;
        machines.retain(|machine| !archived.keepers.contains(machine));
        machines.truncate(KEEPERS_TRIED);
        let manifest = file_of(&archived.attempt, MANIFEST);
        let answers = ask_all(&machines, |machine| self.has_file(machine, &manifest)).await;
        let mut all = Vec::from_iter(machines.iter().map(|it| (it.clone(), answers.contains(&(it, false)))));
        all.sort_by_key(|(_, is_apart)| !is_apart);
        Ok(all)
    }

    /// Whether `machine` may delete its own `folder` of the run: the archive has had its files for `keep`, and has
    /// them still.
    pub(crate) async fn lets_prune(
        &self,
        machine: &MachineName,
        folder: &Path,
        keep: Duration,
    ) -> Result<bool> {
        let entry = match self.entry().await {
            // A team writes this key, and one team's malformed value must not stop the others' pruning.
            Err(coordination::Error::Malformed { .. }) => None,
            entry => entry?,
        };
        let Some(Entry { value: archived, revision, .. }) = entry.filter(|it| is_older(it.value.at, keep))
        else {
            return Ok(false);
        };
        let (folder, holder) = (folder.to_owned(), machine.clone());
        // A team can make its folder unreadable, which must not stop the others' pruning either.
        let origin = blocking(move || Ok(origin::of_folder(&folder, &holder)?)).await;
        let is_archived = |origin| match origin {
            Some(origin) => archived.coverage.includes(&origin),
            // It may be the disk of an absent machine, under another name.
            None => archived.coverage.includes(machine) && archived.coverage.absent().is_empty(),
        };
        if !origin.is_ok_and(is_archived) {
            return Ok(false);
        }
        if !self.is_intact(machine, &archived, Depth::Names).await? {
            return Ok(false);
        }
        // A run may have had 1,000 machines, each of which looks at it within a quarter of `keep`. One hashes for all.
        let lasts = (keep / 2).max(keep.min(Duration::from_secs(1)) * 3);
        if let Some((_, is_intact)) = archived.checked.filter(|(at, _)| !is_older(*at, lasts)) {
            return Ok(is_intact);
        }
        let key = Archived::ALL.key(&self.run);
        // A write of the entry would fail the commit of a fetch that is archiving the run again.
        let begin = (self.store.transaction().require(&key, revision))
            .require(&ARCHIVING.key(&self.run), Revision::ABSENT)
            .put(&key, &Archived { checked: Some((SystemTime::now(), false)), ..archived.clone() });
        if begin.commit().await?.is_none() || !self.is_intact(machine, &archived, Depth::Contents).await? {
            return Ok(false);
        }
        let finish = |now: Option<Archived>| {
            let now = now.filter(|now| now.attempt == archived.attempt)?;
            Some(Archived { checked: Some((SystemTime::now(), true)), ..now })
        };
        Ok(self.store.update(&key, finish).await?.is_some())
    }

    /// Whether the bucket, which `machine` can read, or two keepers have all of the run.
    async fn is_intact(&self, machine: &MachineName, archived: &Archived, depth: Depth) -> Result<bool> {
        if archived.is_in_bucket() {
            let readers = [machine.clone(), archived.keepers[0].clone()];
            return self.is_whole_in_bucket(&readers, archived, depth).await;
        }
        let conditions = self.conditions(archived, depth).await;
        Ok(conditions.iter().filter(|(_, condition)| condition.is_good()).count() >= COPIES)
    }

    /// Whether one of the `readers` finds the manifest in the bucket, and every file that it lists.
    pub(super) async fn is_whole_in_bucket(
        &self,
        readers: &[MachineName],
        archived: &Archived,
        depth: Depth,
    ) -> Result<bool> {
        let Sources { copies, manifest } = self.sources_on(readers, archived, MAX_MANIFEST_BYTES).await?;
        let Some(json) = manifest.filter(|_| !copies[0].is_trimmed) else { return Ok(false) };
        if depth == Depth::Contents {
            let manifest: Manifest = blocking(move || parse(&json)).await?;
            for (path, hash) in manifest.iter() {
                if self.fleet.hash(&copies[0].machine, &archived.attempt.join(&path)).await.ok() != Some(hash)
                {
                    return Ok(false);
                }
            }
            return Ok(true);
        }
        let Ok(files) = self.fleet.archived_files(&copies[0].machine, &archived.attempt).await else {
            return Ok(false);
        };
        blocking(move || {
            let files = BTreeSet::from_iter(files);
            Ok(parse::<Manifest>(&json)?.paths().all(|path| files.contains(&path)))
        })
        .await
    }

    /// The condition of each answering keeper's copy, after it has restored what it can.
    pub(super) async fn conditions<'a>(
        &self,
        archived: &'a Archived,
        depth: Depth,
    ) -> Vec<(&'a MachineName, Condition)> {
        // A team writes the list, so its length is limited here.
        let keepers = &archived.keepers[..archived.keepers.len().min(KEEPERS_TRIED)];
        ask_all(keepers, |keeper| self.fleet.restore(keeper, depth)).await
    }
}
