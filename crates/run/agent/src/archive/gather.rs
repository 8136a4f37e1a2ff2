//! Bringing together all that the fleet has of a run: its archive, and the files of the machines that the archive
//! lacks.
//!
//! Several controllers may each have left a result. The result, the facts and the evidence are taken from one
//! machine alone, and the other controllers' are put under `superseded/`.
//!
//! All of an attempt's files have hashes, and only [some](super::own_hashes) of a machine's own. So a finished attempt
//! comes first, even if no entry names it, and the machines only add to it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use coordination::{Lease, MachineName, Revision};
use futures::future::{OptionFuture, join};
use tempfile::TempPath;
use tracing::warn;

use super::entry::ARCHIVING;
use super::fetch::{Shortfall, name_files};
use super::own_hashes::{Lengths, is_intact};
use super::{
    ATTEMPT_PREFIX, Archive, Archived, Coverage, Depth, RESULT_MACHINE, SUPERSEDED, TRIMMED, ask_all,
    has_hash, hash_of, is_at_top, is_log, is_record_manifest, is_under, is_under_in_any_segment, origin,
    own_hashes,
};
use crate::server::{blocking, folder};
use crate::{FileInfo, RelativePath, WORK};

/// How often a fetch is archived anew because its keepers rewrote the entry meanwhile.
const MAX_SAVES: usize = 8;
/// How long a fetch that has died keeps the keepers from removing unused copies.
const ARCHIVING_TTL: Duration = Duration::from_secs(20);

/// What was brought of a run, and what was not.
#[derive(Debug)]
pub struct Retrieval {
    /// The run's entry, if it is recorded as archived.
    pub archived: Option<Archived>,
    /// Whether the folder holds a copy from the archive. That may be one that no entry names.
    pub is_from_archive: bool,
    /// The machines whose files the folder has.
    pub coverage: Coverage,
    /// What exists or was archived and could not be brought, in words.
    pub missing: Vec<String>,
    /// The machine that holds the run's final result, if the folder lacks that.
    pub result_machine: Option<MachineName>,
    /// Whether the result was archived with no manifest of its record. The attempt's own manifest shows that, even if the
    /// record has since been trimmed, or was left out of the fetch.
    pub is_unsealed: bool,
    /// The attempt that the run's entry names, even if another has replaced it.
    named_attempt: Option<RelativePath>,
    /// Whether the folder has the files of another attempt, whose copy stays until they are archived.
    frees_a_copy: bool,
    /// Whether the run's machines gave any file that the archive has lost.
    has_recovered: bool,
    /// How many of `missing`, at its end, are other attempts. Their keepers keep them, whatever is archived.
    missing_attempts: usize,
}

impl Retrieval {
    /// Whether the folder has files that the archive lacks.
    pub fn adds_to_archive(&self) -> bool {
        self.archived
            .as_ref()
            .is_none_or(|old| old.coverage != self.coverage || self.frees_a_copy || self.has_recovered)
    }
}

type Listings<'a> = Vec<(&'a MachineName, Vec<FileInfo>)>;

impl Archive {
    /// Copies into `to` all that can be had of a run that has ended, except the top-level folders in `left_out`.
    /// `machines` are the run's, if they are still known.
    pub async fn retrieve(
        &self,
        machines: Option<&[MachineName]>,
        to: &Path,
        left_out: &[&str],
    ) -> Result<Retrieval> {
        let (archived, is_deleted) = (self.entry().await?.map(|entry| entry.value), self.is_deleted().await?);
        let named_attempt = archived.as_ref().map(|archived| archived.attempt.clone());
        let (mut shortfall, repair) = match &archived {
            Some(archived) if !is_deleted => {
                // The keepers check their copies while they send them, so the user does not wait for a second pass.
                let repair = left_out.is_empty().then(|| self.replicate(Depth::Contents, &|_| true, None));
                let (fetched, repair) =
                    join(self.fetch(archived, to, left_out), OptionFuture::from(repair)).await;
                (fetched?, repair)
            }
            _ => (Shortfall::default(), None),
        };
        // An entry that names a replaced attempt says nothing true of the run.
        let archived = archived.filter(|_| !shortfall.is_of_replacement);
        let unarchived = machines.map_or(Coverage::Only(Vec::new()), |all| Coverage::AllBut(all.into()));
        let mut retrieval = Retrieval {
            coverage: archived.as_ref().map_or(unarchived, |archived| archived.coverage.clone()),
            result_machine: archived.as_ref().and_then(|archived| archived.result_machine.clone()),
            is_from_archive: named_attempt.is_some(),
            archived,
            named_attempt,
            missing: Vec::new(),
            is_unsealed: false,
            frees_a_copy: false,
            has_recovered: false,
            missing_attempts: 0,
        };
        if is_deleted {
            return Ok(Retrieval { coverage: Coverage::Only(Vec::new()), ..retrieval });
        }
        if !shortfall.is_empty() || retrieval.coverage != Coverage::default() || retrieval.archived.is_none()
        {
            self.gather(&mut retrieval, &mut shortfall, to, left_out).await?;
        }
        retrieval.is_unsealed = shortfall.is_unsealed;
        retrieval.missing.extend(shortfall.describe());
        if left_out.is_empty() {
            let archived = retrieval.archived.as_ref();
            let (has_added, unread) = self.fetch_superseded(archived, to).await?;
            retrieval.missing_attempts = unread.len();
            retrieval.missing.extend(unread);
            // A bucket keeps every attempt. A trimmed run would lose its note if it were archived with a folder.
            retrieval.frees_a_copy =
                has_added && !archived.is_some_and(Archived::is_in_bucket) && !to.join(TRIMMED).exists();
        }
        if let (Some(attempt), None) = (&retrieval.named_attempt, &retrieval.archived) {
            retrieval.missing_attempts += 1;
            retrieval.missing.push(format!(
                "no keeper has {attempt}, which etcd names, so another copy was fetched; \
                 `faultline fleet fetch --archive` makes that the run's archive"
            ));
        }
        if retrieval.archived.is_some()
            && let Some(Err(error)) = repair
        {
            warn!("{error:#}");
        }
        Ok(retrieval)
    }

    /// Archives a folder that [`retrieve`](Self::retrieve) filled, in place of the archive that the run had then.
    pub async fn save_retrieved(&self, retrieval: &Retrieval, folder: &Path) -> Result<Archived> {
        let Retrieval { missing, missing_attempts, .. } = retrieval;
        // Otherwise a result might be archived without its evidence, or a good archive be replaced by part of itself.
        ensure!(
            missing.len() == *missing_attempts,
            "run {} is not archived from this fetch: {}",
            self.run,
            missing.join("; ")
        );
        // The mark only spares the attempt from the keepers' sweeps. The fenced commit is what makes it safe.
        let (lease, renewal) = Lease::take_with_renewal(&self.store, ARCHIVING_TTL).await?;
        self.store.transaction().put_under(lease.id(), &ARCHIVING.key(&self.run), &()).commit().await?;
        let renew = async {
            renewal.await;
            std::future::pending().await
        };
        let saved = tokio::select! {
            biased;
            never = renew => never,
            saved = self.replace_with(retrieval, folder) => saved,
        };
        lease.give_up(&self.store).await;
        saved
    }

    async fn replace_with(&self, retrieval: &Retrieval, folder: &Path) -> Result<Archived> {
        let Retrieval { named_attempt, coverage, result_machine, .. } = retrieval;
        let (mut entry, mut tries) = (self.entry().await?, 1);
        loop {
            ensure!(
                entry.as_ref().map(|now| &now.value.attempt) == named_attempt.as_ref()
                    || named_attempt.is_none() && entry.as_ref().is_some_and(|now| now.value.is_adopted()),
                "run {} was archived by another command meanwhile; try again",
                self.run
            );
            let revision = entry.map_or(Revision::ABSENT, |entry| entry.revision);
            let saved = self.save(folder, &[], coverage.clone(), result_machine.clone(), revision).await;
            if saved.is_ok() || tries == MAX_SAVES {
                return saved;
            }
            // A keeper rewrites the entry before it removes an unused copy, which may have been this attempt's.
            (entry, tries) = (self.entry().await?, tries + 1);
            if entry.as_ref().is_none_or(|now| now.revision == revision) {
                return saved;
            }
        }
    }

    async fn gather(
        &self,
        retrieval: &mut Retrieval,
        shortfall: &mut Shortfall,
        to: &Path,
        left_out: &[&str],
    ) -> Result<()> {
        // Machines that have not pruned the run yet may have what its archive has lost.
        let needs_all = !shortfall.is_empty() || retrieval.archived.is_none();
        // Any machine may have the disk of an absent one.
        let machines = self.fleet.machines().await?;
        let mut listings = ask_all(&machines, |machine| self.fleet.files(machine)).await;
        let origins: BTreeMap<_, _> = listings
            .iter()
            .filter_map(|(machine, files)| Some((*machine, origin::of_listing(files, machine)?)))
            .collect();
        let origin_of = |machine: &MachineName| origins.get(machine).unwrap_or(machine).clone();
        listings.retain(|(machine, _)| needs_all || !retrieval.coverage.includes(&origin_of(machine)));
        let finished = machines_whose(&listings, has_all_evidence);
        let sealed =
            machines_whose(&listings, |files| files.iter().any(|file| is_record_manifest(&file.path)));
        let hashes = own_hashes::path();
        let hashed = machines_whose(&listings, |files| files.iter().any(|file| file.path == hashes));
        for (_, files) in &mut listings {
            files.retain(|file| {
                !is_under_in_any_segment(&file.path, left_out)
                    && file.path != hashes
                    && !origin::is_mark(&file.path)
            });
        }
        if retrieval.named_attempt.is_none() {
            retrieval.result_machine = self.run_store.value(&RESULT_MACHINE).await?.flatten();
            // The attempt may be a replaced controller's, if etcd names a machine.
            if home_of(retrieval, &listings, origin_of).is_none()
                && let Some(short) = self.fetch_uncommitted(to, left_out).await?
            {
                (retrieval.is_from_archive, *shortfall) = (true, short);
            }
        }
        if retrieval.archived.is_some() {
            for (machine, files) in &mut listings {
                // The run may have been archived with no plan and no violations, while its controllers were away.
                let is_new = !retrieval.coverage.includes(&origin_of(machine));
                files.retain(|file| !is_under(&file.path, &[WORK]) || is_new && holds_facts(&file.path));
            }
        }
        let lost = shortfall.files.len();
        self.recover(&listings, &mut shortfall.files, &Lengths::new(), to).await?;
        retrieval.has_recovered = shortfall.files.len() < lost;
        if !to.join(verdict::RESULT_FILE).exists() && retrieval.result_machine.is_none() {
            retrieval.result_machine = self.result_machine(&listings, &finished, origin_of, to).await?;
        } else {
            if retrieval.archived.is_some() {
                listings.retain(|(machine, _)| !retrieval.coverage.includes(&origin_of(machine)));
            }
            // A fetch's verdict stands only until a controller's result is found.
            if retrieval.result_machine.is_none() && verdict::RunDir::at(to).was_decided_by_fetch() {
                retrieval.result_machine = self.result_machine(&listings, &finished, origin_of, to).await?;
            }
        }
        let home = home_of(retrieval, &listings, origin_of);
        let author = match &home {
            Some(home) => {
                folder::remove(&to.join(history::evidence::FOLDER))?;
                Some(home)
            }
            None => self.holder_of_same_result(&listings, to).await?,
        };
        shortfall.is_unsealed &= !author.is_some_and(|author| sealed.contains(&author));

        let mut failed = BTreeSet::new();
        for (name, (machine, file)) in choose(&listings, author) {
            let local = name.under(to);
            let is_part_of_result = is_a_controllers(&name) || is_record_manifest(&name);
            let is_replaced = is_part_of_result && Some(machine) == home.as_ref();
            let is_here = local.metadata().is_ok_and(|local| is_part_of_result || local.len() >= file.bytes);
            if failed.contains(machine) || is_here && !is_replaced {
                continue;
            }
            let mut download = self.download(machine, &file.path, &name, to).await;
            if download.is_err() {
                download = self.download(machine, &file.path, &name, to).await;
            }
            if let Err(error) = download {
                retrieval.missing.push(format!("{error:#}"));
                // Go on to the machine's other files, unless it has stopped answering.
                failed.extend(self.fleet.files(machine).await.is_err().then_some(machine));
            }
        }
        if let Some(author) = author.filter(|author| hashed.contains(author) && retrieval.missing.is_empty())
        {
            let has_whole_attempt = home.is_none() && retrieval.is_from_archive && !to.join(TRIMMED).exists();
            match self.check_against_own_hashes(author, to, left_out).await {
                Ok((mut damaged, lengths)) => {
                    // The longest of several machines' files was taken, and another may be the right one.
                    self.recover(&listings, &mut damaged, &lengths, to).await?;
                    retrieval.missing.extend((!damaged.is_empty()).then(|| {
                        format!(
                            "{author} has lost or damaged {}, and no other copy was found",
                            name_files(&damaged)
                        )
                    }));
                }
                Err(_) if has_whole_attempt => {}
                Err(error) => retrieval.missing.push(format!("can't check {author}'s files: {error:#}")),
            }
        }
        // One machine's file may have stood for a shorter one of another, so a failure counts against them all.
        if retrieval.missing.is_empty() {
            // A machine that has nothing has no origin, and stays absent: it may have started without its disk.
            for origin in listings.iter().filter_map(|(machine, _)| origins.get(machine)) {
                retrieval.coverage.add(origin);
            }
            retrieval
                .result_machine
                .take_if(|machine| home.is_some() || retrieval.coverage.includes(machine));
            // That machine has given what retention took from the attempt.
            if author.is_some() && retrieval.named_attempt.is_none() {
                std::fs::remove_file(to.join(TRIMMED)).ok();
            }
        }
        Ok(())
    }

    /// Copies a machine's file into `to` as `name`. A log replaces only one from which it has grown, since the keepers
    /// take it for a copy of that one.
    async fn download(
        &self,
        machine: &MachineName,
        path: &RelativePath,
        name: &RelativePath,
        to: &Path,
    ) -> Result<()> {
        let local = name.under(to);
        if !is_log(name) || !local.exists() {
            return self.fleet.download(machine, path, &local).await;
        }
        let (draft, aside) = (draft_in(to)?, superseded(machine, path).under(to));
        self.fleet.download(machine, path, &draft).await?;
        blocking(move || {
            let has_grown = has_hash(&local, &hash_of(&draft, local.metadata()?.len())?);
            let place = if has_grown { local } else { aside };
            place.parent().map(std::fs::create_dir_all).transpose()?;
            Ok(draft.persist(place)?)
        })
        .await
    }

    /// The machine whose result the folder already has. Its files complete that result, and are not another's.
    async fn holder_of_same_result<'a>(
        &self,
        listings: &Listings<'a>,
        to: &Path,
    ) -> Result<Option<&'a MachineName>> {
        let path: RelativePath = verdict::RESULT_FILE.parse()?;
        let Ok(hash) = hash_of(&path.under(to), u64::MAX) else { return Ok(None) };
        for (machine, _) in listings.iter().filter(|(_, files)| holds_result(files)) {
            let draft = draft_in(to)?;
            if self.fleet.download(machine, &path, &draft).await.is_ok() && has_hash(&draft, &hash) {
                return Ok(Some(machine));
            }
        }
        Ok(None)
    }

    /// Takes from the run's machines those of the `missing` files that they hold with the right hash.
    async fn recover(
        &self,
        listings: &Listings<'_>,
        missing: &mut super::Manifest,
        lengths: &Lengths,
        to: &Path,
    ) -> Result<()> {
        let mut recovered = BTreeSet::new();
        for (machine, files) in listings {
            for FileInfo { path, .. } in files {
                let Some(hash) = missing.get(path).filter(|_| !recovered.contains(path)) else { continue };
                let (local, length) = (path.under(to), lengths.get(path).copied());
                if self.fleet.download(machine, path, &local).await.is_err() {
                    continue;
                }
                if blocking(move || Ok(is_intact(&local, &hash, length))).await? {
                    recovered.insert(path);
                } else if is_a_controllers(path) {
                    std::fs::remove_file(path.under(to))?;
                }
            }
        }
        missing.retain(|path, _| !recovered.contains(path));
        Ok(())
    }

    /// If the run's keys do not say, as after etcd was rebuilt, a result counts only if it is the only one, and
    /// its machine is among the `finished`.
    async fn result_machine(
        &self,
        listings: &Listings<'_>,
        finished: &[&MachineName],
        origin_of: impl Fn(&MachineName) -> MachineName,
        to: &Path,
    ) -> Result<Option<MachineName>> {
        let holders: Vec<_> = listings.iter().filter(|(_, files)| holds_result(files)).collect();
        let only = (holders.len() == 1).then(|| holders[0].0.clone());
        let only = only.filter(|only| finished.contains(&only) && !has_result_of_another(to, only));
        Ok(self.run_store.value(&RESULT_MACHINE).await?.unwrap_or(only.as_ref().map(origin_of)))
    }
}

fn machines_whose<'a>(listings: &Listings<'a>, counts: impl Fn(&[FileInfo]) -> bool) -> Vec<&'a MachineName> {
    listings.iter().filter(|(_, files)| counts(files)).map(|(machine, _)| *machine).collect()
}

/// The machine whose result the folder is to have, if it has answered.
fn home_of(
    retrieval: &Retrieval,
    listings: &Listings<'_>,
    origin_of: impl Fn(&MachineName) -> MachineName,
) -> Option<MachineName> {
    let home = retrieval.result_machine.as_ref()?;
    let listing = listings.iter().find(|(machine, files)| origin_of(machine) == *home && holds_result(files));
    listing.map(|(machine, _)| (*machine).clone())
}

/// Whether a controller's machine has the evidence of each checker whose analysis it has, or checked the record itself.
/// Earlier builds wrote the result first, then collected the record, and the evidence last. The names are theirs.
fn has_all_evidence(files: &[FileInfo]) -> bool {
    let stems = |folder: &str| -> BTreeSet<_> {
        let files = files.iter().filter(|file| is_under(&file.path, &[folder]));
        files.filter_map(|file| file.path.parts().last()?.split('.').next()).collect()
    };
    let evidence = stems(history::evidence::FOLDER);
    let mut checkers = stems(WORK).into_iter().filter_map(|stem| stem.strip_prefix("findings-"));
    evidence.contains("whole") || checkers.all(|index| evidence.contains(format!("share-{index}").as_str()))
}

/// A hidden file, which is never archived.
pub(super) fn draft_in(folder: &Path) -> std::io::Result<TempPath> {
    Ok(tempfile::Builder::new().prefix(".partial").tempfile_in(folder)?.into_temp_path())
}

fn superseded(machine: &MachineName, path: &RelativePath) -> RelativePath {
    format!("{SUPERSEDED}/{machine}").parse::<RelativePath>().expect("a plain path").join(path)
}

/// Whether an earlier fetch put another machine's result under `superseded/`. That machine may have pruned it since.
fn has_result_of_another(folder: &Path, machine: &MachineName) -> bool {
    std::fs::read_dir(folder.join(SUPERSEDED)).into_iter().flatten().flatten().any(|entry| {
        let is_another = |name: &str| name != machine.as_str() && !name.starts_with(ATTEMPT_PREFIX);
        entry.file_name().to_str().is_some_and(is_another) && entry.path().join(verdict::RESULT_FILE).exists()
    })
}

fn holds_result(files: &[FileInfo]) -> bool {
    files.iter().any(|file| is_under(&file.path, &[verdict::RESULT_FILE]))
}

fn holds_facts(path: &RelativePath) -> bool {
    path.parts().last().is_some_and(|name| verdict::RunDir::FACT_FILES.contains(&name))
}

/// Whether the file is valid only together with one controller's result.
fn is_a_controllers(path: &RelativePath) -> bool {
    is_at_top(path) || is_under(path, &[history::evidence::FOLDER])
}

/// Where each file of the folder comes from. Of several with one name, such as a log and an earlier copy of it, the
/// longest is taken. The result comes last, so that a folder that has it has the rest.
fn choose<'a>(
    listings: &'a Listings<'a>,
    home: Option<&MachineName>,
) -> Vec<(RelativePath, (&'a MachineName, &'a FileInfo))> {
    let mut all: Vec<_> =
        listings.iter().flat_map(|(machine, files)| files.iter().map(move |file| (*machine, file))).collect();
    all.sort_by_key(|&(machine, file)| (Some(machine) == home && is_record_manifest(&file.path), file.bytes));
    let name =
        |machine: &MachineName, path: &RelativePath| match is_a_controllers(path) && Some(machine) != home {
            true => superseded(machine, path),
            false => path.clone(),
        };
    let chosen: BTreeMap<_, _> =
        all.into_iter().map(|(machine, file)| (name(machine, &file.path), (machine, file))).collect();
    let mut chosen: Vec<_> = chosen.into_iter().collect();
    chosen.sort_by_key(|(name, _)| is_under(name, &[verdict::RESULT_FILE]));
    chosen
}
