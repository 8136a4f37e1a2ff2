//! Reading a run from the archive: find its copies, and take each file from any copy in which it has the right hash.

use std::cmp::Reverse;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use blake3::Hash;
use coordination::MachineName;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::manifest::{MAX_FETCHED_MANIFEST_BYTES, parse, unless_lost};
use super::{
    Archive, Archived, Depth, FILES_AT_ONCE, MANIFEST, Manifest, SPARE, TRIMMED, TRIMMED_NOTE, ask_all,
    file_of, has_hash, is_at_top, is_record_manifest, is_under, is_under_in_any_segment, names,
};
use crate::RelativePath;
use crate::server::blocking;

pub(super) const MACHINES_TRIED: usize = 8;
/// How often the copies are looked for. A machine that has just stored a large run, and is removing its
/// nodes, may not answer at first.
const FIND_ATTEMPTS: usize = 4;
const FIND_PAUSE: Duration = Duration::from_secs(4);
/// A machine is asked for no more files once this many in a row have each failed after `STALL` or longer.
const MAX_STALLS: usize = 3 * FILES_AT_ONCE;
const STALL: Duration = Duration::from_secs(2);
const MISSING_FILES_NAMED: usize = 20;

/// What one machine has of an attempt.
pub(super) struct Copy {
    pub machine: MachineName,
    pub attempt: RelativePath,
    /// As it is stored, and parsed. `None` if it is lost or damaged. The copy's other files may still be good.
    pub manifest: Option<(Vec<u8>, Manifest)>,
    /// Whether the machine said that there is no manifest, as in a copy that was never finished.
    pub is_unfinished: bool,
    pub is_trimmed: bool,
    stalls: AtomicUsize,
}

impl Copy {
    pub fn is_whole(&self) -> bool {
        self.manifest.is_some() && !self.is_trimmed
    }
}

/// The copies from which an agent can take files. Only the best one's manifest is held, and not in the copy.
pub(super) struct Sources {
    /// The best first.
    pub copies: Vec<Copy>,
    /// As it is stored.
    pub manifest: Option<Vec<u8>>,
}

/// What a fetch could not bring.
#[derive(Default)]
pub(super) struct Shortfall {
    pub files: Manifest,
    /// Anything else, in words.
    pub notes: Vec<String>,
    /// Whether another attempt was fetched because it has replaced the named one, as when etcd was restored from a backup.
    pub is_of_replacement: bool,
    /// As [`Retrieval::is_unsealed`](super::Retrieval::is_unsealed).
    pub is_unsealed: bool,
    /// The keepers that did not answer, if another's copy is trimmed. Theirs may be the only one with the run's folders.
    pub silent_beside_trimmed: Option<String>,
}

impl Shortfall {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.notes.is_empty()
    }

    pub fn describe(mut self) -> Vec<String> {
        if !self.files.is_empty() {
            let (files, are_in_folders) =
                (name_files(&self.files), !self.files.paths().any(|it| is_at_top(&it)));
            self.notes.push(match self.silent_beside_trimmed.filter(|_| are_in_folders) {
                Some(silent) => format!("one copy is trimmed and another lacks {files}; {silent} may have the rest but did not answer"),
                None => format!("the archive has no good copy of {files}"),
            });
        }
        self.notes
    }
}

pub(super) fn name_files(files: &Manifest) -> String {
    let mut files: Vec<_> = files.paths().collect();
    files.sort_by_key(|path| !is_at_top(path));
    let mut named: Vec<_> = files.iter().take(MISSING_FILES_NAMED).map(ToString::to_string).collect();
    named.extend((files.len() > named.len()).then(|| format!("and {} more", files.len() - named.len())));
    named.join(", ")
}

impl Archive {
    /// Copies the committed attempt into `to`, except the top-level folders in `left_out`.
    pub(super) async fn fetch(&self, archived: &Archived, to: &Path, left_out: &[&str]) -> Result<Shortfall> {
        let is_found = |copies: &[Copy]| copies.iter().any(|copy| copy.manifest.is_some());
        let mut copies = self.find_copies(archived).await?;
        for _ in 1..FIND_ATTEMPTS {
            if is_found(&copies) {
                break;
            }
            sleep(FIND_PAUSE).await;
            // A keeper can make its manifest again from its files.
            let keepers = copies.iter().filter(|_| !archived.is_in_bucket()).map(|copy| copy.machine.clone());
            ask_all(&Vec::from_iter(keepers), |keeper| self.fleet.restore(keeper, Depth::Names)).await;
            copies = self.find_copies(archived).await?;
        }
        if !is_found(&copies) {
            let other = self.fetch_uncommitted(to, left_out).await?;
            let is_gone_from = |keeper: &MachineName| {
                copies.iter().any(|copy| copy.machine == *keeper && copy.is_unfinished)
            };
            let mut shortfall = match other {
                Some(other) if archived.keepers.iter().all(is_gone_from) => {
                    return Ok(Shortfall { is_of_replacement: true, ..other });
                }
                other => other.unwrap_or_default(),
            };
            let keepers = names(&archived.keepers);
            shortfall.notes.push(format!("the run was archived by {keepers}, but can't be read now"));
            if left_out.is_empty() {
                shortfall.notes.extend(self.fetch_committed_unchecked(archived, to).await?);
            }
            return Ok(shortfall);
        }
        let mut shortfall = self.fetch_from(&copies, to, left_out).await?;
        let has_answered = |keeper: &&MachineName| copies.iter().any(|copy| copy.machine == **keeper);
        let silent = names(archived.keepers.iter().filter(|keeper| !has_answered(keeper)));
        if !silent.is_empty() && !copies.iter().any(Copy::is_whole) {
            shortfall
                .notes
                .push(format!("this copy is trimmed, and {silent} may have the rest but did not answer"));
        }
        let has_trimmed = copies.iter().any(|copy| copy.is_trimmed);
        shortfall.silent_beside_trimmed = (has_trimmed && !silent.is_empty()).then_some(silent);
        Ok(shortfall)
    }

    /// Fetches a finished copy that no entry names, as after etcd was rebuilt. It takes the attempt with the most
    /// copies, and of those the latest. Returns `None` if there is none.
    pub(super) async fn fetch_uncommitted(&self, to: &Path, left_out: &[&str]) -> Result<Option<Shortfall>> {
        let mut copies = self.finished_copies().await?;
        let count = |attempt: &RelativePath| copies.iter().filter(|copy| copy.attempt == *attempt).count();
        let best = copies.iter().map(|copy| (count(&copy.attempt), copy.attempt.clone())).max();
        let Some((_, best)) = best else { return Ok(None) };
        copies.retain(|copy| copy.attempt == best);
        sort_best_first(&mut copies);
        copies.truncate(MACHINES_TRIED);
        self.fetch_from(&copies, to, left_out).await.map(Some)
    }

    /// Every machine's copies of any attempt that have a manifest.
    pub(super) async fn finished_copies(&self) -> Result<Vec<Copy>> {
        let (machines, mut copies) = (self.fleet.machines().await?, Vec::new());
        let look = |machine| async move {
            let mut copies = Vec::new();
            // A copy from before attempts had names is not listed.
            let attempts = self.fleet.attempts(machine).await.unwrap_or_default();
            for attempt in attempts.into_iter().chain([RelativePath::default()]) {
                copies.push(self.read_copy(machine, &attempt, MAX_FETCHED_MANIFEST_BYTES, |_| true).await?);
            }
            Ok(copies)
        };
        for (_, found) in ask_all(&machines, look).await {
            copies.extend(found.into_iter().filter(|copy| copy.manifest.is_some()));
        }
        Ok(copies)
    }

    /// Asks the keepers, and then if need be every machine, since any may reach a bucket.
    async fn find_copies(&self, archived: &Archived) -> Result<Vec<Copy>> {
        let (keepers, others): (Vec<_>, Vec<_>) =
            self.fleet.machines().await?.into_iter().partition(|machine| archived.keepers.contains(machine));
        let mut copies = self.copies_on(&keepers, archived).await;
        if !copies.iter().any(Copy::is_whole) {
            let mut found = self.copies_on(&others, archived).await;
            found.retain(|copy| copy.manifest.is_some());
            copies.extend(found.into_iter().take(MACHINES_TRIED));
            sort_best_first(&mut copies);
        }
        Ok(copies)
    }

    /// What those of `machines` that answer have of the committed attempt, the best copy first.
    async fn copies_on(&self, machines: &[MachineName], archived: &Archived) -> Vec<Copy> {
        let look = |machine| async move {
            self.copy_on(machine, archived, MAX_FETCHED_MANIFEST_BYTES).await?.context("no answer")
        };
        let mut copies: Vec<_> = ask_all(machines, look).await.into_iter().map(|(_, copy)| copy).collect();
        sort_best_first(&mut copies);
        copies
    }

    /// As `copies_on`, for an agent, whose memory is shared by all teams. It reads one manifest at a time.
    pub(super) async fn sources_on(
        &self,
        machines: &[MachineName],
        archived: &Archived,
        max_bytes: u64,
    ) -> Result<Sources> {
        let (mut ranked, mut manifest) = (Vec::new(), None);
        for machine in machines {
            let Some(mut copy) = self.copy_on(machine, archived, max_bytes).await? else { continue };
            let (rank, json) = (rank(&copy), copy.manifest.take().map(|(json, _)| json));
            if ranked.iter().all(|(other, _)| rank < *other) {
                manifest = json;
            }
            ranked.push((rank, copy));
        }
        ranked.sort_by_key(|(rank, _)| *rank);
        Ok(Sources { copies: ranked.into_iter().map(|(_, copy)| copy).collect(), manifest })
    }

    /// `None` if the machine does not answer.
    async fn copy_on(
        &self,
        machine: &MachineName,
        archived: &Archived,
        max_bytes: u64,
    ) -> Result<Option<Copy>> {
        let accepts = |json: &[u8]| archived.accepts_manifest(json);
        let copy = self.read_copy(machine, &archived.attempt, max_bytes, accepts).await?;
        Ok((copy.manifest.is_some() || self.fleet.attempts(machine).await.is_ok()).then_some(copy))
    }

    /// Fails only if the manifest needs a higher `max_bytes`.
    pub(super) async fn read_copy(
        &self,
        machine: &MachineName,
        attempt: &RelativePath,
        max_bytes: u64,
        accepts: impl Fn(&[u8]) -> bool,
    ) -> Result<Copy> {
        let read = self.fleet.read(machine, &file_of(attempt, MANIFEST), max_bytes).await;
        let kind = read.as_ref().err().and_then(|error| error.downcast_ref()).map(io::Error::kind);
        let mut manifest = match unless_lost(read)?.filter(|json| accepts(json)) {
            Some(json) => blocking(move || Ok(parse(&json).ok().map(|files| (json, files)))).await?,
            None => None,
        };
        let mut is_trimmed = false;
        if manifest.is_some() {
            match self.has_file(machine, &file_of(attempt, TRIMMED)).await {
                Ok(has_note) => is_trimmed = has_note,
                // A keeper that took a trimmed copy for a whole one would make a copy that seems damaged for good.
                Err(_) => manifest = None,
            }
        }
        Ok(Copy {
            machine: machine.clone(),
            attempt: attempt.clone(),
            manifest,
            is_unfinished: kind == Some(ErrorKind::NotFound),
            is_trimmed,
            stalls: 0.into(),
        })
    }

    /// An earlier archive's entry does not say which manifest is right, so each different one is tried in turn.
    async fn fetch_from(&self, copies: &[Copy], to: &Path, left_out: &[&str]) -> Result<Shortfall> {
        let (mut tried, mut missing) = (Vec::<&Manifest>::new(), Manifest::default());
        let is_trimmed = !copies.iter().any(Copy::is_whole);
        let candidates = copies.iter().filter(|copy| copy.is_trimmed == is_trimmed);
        for (_, manifest) in candidates.filter_map(|copy| copy.manifest.as_ref()) {
            if tried.contains(&manifest) {
                continue;
            }
            for stray in
                tried.iter().flat_map(|earlier| earlier.paths()).filter(|path| !manifest.contains(path))
            {
                std::fs::remove_file(stray.under(to)).ok();
            }
            tried.push(manifest);
            let mut wanted = manifest.clone();
            wanted.retain(|path, _| {
                !is_under_in_any_segment(path, left_out) && (is_at_top(path) || !is_trimmed)
            });
            missing = self.withdraw_all(copies, &wanted, to).await;
            if missing.is_empty() {
                break;
            }
        }
        if is_trimmed {
            std::fs::create_dir_all(to)?;
            std::fs::write(to.join(TRIMMED), TRIMMED_NOTE)?;
        }
        let is_unsealed = tried.last().is_some_and(|manifest| is_unsealed(manifest));
        Ok(Shortfall { files: missing, is_unsealed, ..Shortfall::default() })
    }

    /// Returns the files of which no copy is good.
    pub(super) async fn withdraw_all(&self, copies: &[Copy], wanted: &Manifest, to: &Path) -> Manifest {
        self.withdraw_each(copies, wanted, to, RelativePath::under).await
    }

    /// As [`withdraw_all`](Self::withdraw_all), with each file at its `place` in `to`.
    pub(super) async fn withdraw_each(
        &self,
        copies: &[Copy],
        wanted: &Manifest,
        to: &Path,
        place: fn(&RelativePath, &Path) -> std::path::PathBuf,
    ) -> Manifest {
        let (mut withdrawals, mut is_good) = (FuturesUnordered::new(), vec![false; wanted.len()]);
        for takes_top in [true, false] {
            for (index, (path, hash)) in wanted.iter().enumerate() {
                // An agent has one thread, and nothing else yields it if no copy can be asked.
                consume_budget().await;
                if is_at_top(&path) != takes_top {
                    continue;
                }
                if withdrawals.len() == FILES_AT_ONCE
                    && let Some((done, outcome)) = withdrawals.next().await
                {
                    is_good[done] = outcome;
                }
                withdrawals.push(async move {
                    (index, self.withdraw(copies, &path, hash, &place(&path, to)).await)
                });
            }
        }
        while let Some((done, outcome)) = withdrawals.next().await {
            is_good[done] = outcome;
        }
        let (mut missing, mut is_good) = (wanted.clone(), is_good.into_iter());
        missing.retain(|_, _| is_good.next() == Some(false));
        missing
    }

    async fn withdraw(&self, copies: &[Copy], path: &RelativePath, hash: Hash, to: &Path) -> bool {
        let earlier = to.to_owned();
        if to.exists() && blocking(move || Ok(has_hash(&earlier, &hash))).await.unwrap_or(false) {
            return true;
        }
        // Try each machine twice, so that one stalled transfer among thousands does not fail the fetch.
        let spare = file_of(&RelativePath::default(), SPARE).join(path);
        let firsts = copies.iter().chain(copies).map(|copy| (copy, path));
        let places: Vec<_> = firsts.chain(copies.iter().map(|copy| (copy, &spare))).collect();
        for (copy, name) in places {
            if copy.is_trimmed && !is_at_top(path) || copy.stalls.load(Ordering::Relaxed) >= MAX_STALLS {
                continue;
            }
            let began = Instant::now();
            let Err(error) =
                self.fleet.withdraw(&copy.machine, &copy.attempt.join(name), Some(hash), to).await
            else {
                copy.stalls.store(0, Ordering::Relaxed);
                return true;
            };
            copy.stalls.fetch_add(usize::from(began.elapsed() >= STALL), Ordering::Relaxed);
            // Most copies have no spare.
            if name == path {
                warn!("{}'s copy of {path} is unusable: {error:#}", copy.machine);
            }
        }
        false
    }
}

/// A result's facts are saved together with a file of evidence, so an attempt with no evidence was made of a trimmed run.
pub(super) fn is_unsealed(attempt: &Manifest) -> bool {
    attempt.paths().any(|path| is_under(&path, &[history::evidence::FOLDER]))
        && !attempt.paths().any(|path| is_record_manifest(&path))
}

fn sort_best_first(copies: &mut [Copy]) {
    copies.sort_by_key(rank);
}

/// The best copy has the lowest.
fn rank(copy: &Copy) -> Reverse<(bool, Option<usize>)> {
    Reverse((copy.is_whole(), copy.manifest.as_ref().map(|(_, files)| files.len())))
}
