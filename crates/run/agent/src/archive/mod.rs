//! Where finished runs are kept: in a bucket, or in directories on two machines, the run's *keepers*.
//!
//! The rule is that no copy is deleted until the same bytes are known to be elsewhere.
//!
//! - Each *attempt* to archive a run writes under its own name, and a name only ever gets one content. So an upload
//!   that lands late changes nothing. A manifest of hashes is written last, and marks a copy as finished.
//! - One fenced commit, [`Archived`], names the attempt, its manifest's hash, and the machines whose files it has.
//!   Only those machines prune the run, and only after they have asked the keepers.
//! - After the commit, a copy is changed only by its own keeper, which restores it from the others.
//! - Several machines may share one directory, and no name or path shows that. So a machine asks whether another sees a
//!   file of its own, before it takes the two for separate copies. Keepers that have only one copy between them
//!   keep a [`SPARE`] within it.
//! - A long run's keepers are its controllers' machines, which have most of its bytes in [`Staging`] already.
//!
//! Agents do the storing, so that no team holds a key to the bucket that has every team's runs. The protocol reaches
//! them through the `Fleet` trait, and `simulation` tests it from a seed.

mod adoption;
mod deletion;
mod entry;
mod fetch;
mod fleet;
mod gather;
mod keeper;
mod manifest;
pub mod origin;
mod own_hashes;
mod result;
mod save;
#[cfg(test)]
mod simulation;
mod spare;
mod staging;
mod superseded;
mod upkeep;
mod window;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use blake3::{Hash, Hasher};
use coordination::{
    Access, Coordinator, Entry, Machine, MachineName, Revision, Role, RoleContext, RoleKind, RunId, Team,
};
use futures::{StreamExt, stream};

use self::fleet::{Agents, Fleet};
use crate::RelativePath;

pub(crate) use adoption::FinishedAttempt;
pub use deletion::Deletion;
pub use entry::{Archived, Coverage, RESULT_MACHINE, UNARCHIVED};
pub use gather::Retrieval;
pub(crate) use keeper::{Condition, Depth, Keeper, has_folders, replace};
pub(crate) use manifest::{
    MAX_MANIFEST_BYTES, MEMORY_PER_MANIFEST_BYTE, Manifest, TooLarge, parse, read_limited,
};
pub use own_hashes::hash_record_and_evidence;
pub(crate) use result::is_needed_for_result;
pub use staging::{Draft, Staging};
pub(crate) use upkeep::IsLost;

pub(crate) const MANIFEST: &str = ".manifest.json";
/// The folder of a copy that has all its files again, if its keepers share one directory.
pub(crate) const SPARE: &str = ".spare";
/// Marks a copy whose folders retention has deleted.
pub(crate) const TRIMMED: &str = "TRIMMED.txt";
pub(crate) const TRIMMED_NOTE: &str = "The archive's retention rules have deleted this run's record, evidence and \
                                       logs. Its result is as it was, but can't be checked again.\n";
/// How the name of an attempt's folder begins.
pub(crate) const ATTEMPT_PREFIX: &str = "attempt-";
/// The folder of a run that holds the files of results that were replaced.
pub const SUPERSEDED: &str = "superseded";
/// The folder, within `superseded/MACHINE/`, of a result whose record and evidence have yet to be collected.
pub const UNFINISHED: &str = "unfinished";

/// A keeper collects this much of a file before it stores anything.
pub(crate) const PART_BYTES: u64 = 10 << 20;

const COPIES: usize = 2;
/// How many machines are offered a copy. Most of a fleet's machines may have no room.
const KEEPERS_TRIED: usize = 64;
const ASKED_AT_ONCE: usize = 64;
/// A record is thousands of small files, and each waits for a handshake and a sync.
const FILES_AT_ONCE: usize = 8;
/// Less is uploaded in under a second. Such a run goes to the store's machines, which spreads the archive over more disks.
const MIN_STAGED_BYTES: u64 = 32 << 20;

/// The archive of one run.
pub struct Archive {
    fleet: Box<dyn Fleet>,
    /// The team's part of the coordination store.
    store: Coordinator,
    /// The run's part.
    run_store: Coordinator,
    run: RunId,
}

impl Archive {
    /// The archive of a run of the caller's team.
    pub fn of(access: &Access, run: &RunId) -> Result<Archive> {
        Ok(Archive::of_team(access, &access.credentials.team()?, run))
    }

    /// As [`of`](Self::of), and a fetch also asks these machines, which have lost their leases in the fleet.
    pub fn with_former_members(access: &Access, run: &RunId, machines: &[Machine]) -> Result<Archive> {
        let team = access.credentials.team()?;
        let mut agents = Agents::new(access, &team, run, None);
        agents.former_members = machines.to_vec();
        Ok(Archive::on(agents, &access.store, &team, run))
    }

    pub fn of_team(access: &Access, team: &Team, run: &RunId) -> Archive {
        Archive::on(Agents::new(access, team, run, None), &access.store, team, run)
    }

    fn on(fleet: impl Fleet + 'static, store: &Coordinator, team: &Team, run: &RunId) -> Archive {
        let (store, run_store) = (store.of_team(team), store.of_run(team, run));
        Archive { fleet: Box::new(fleet), store, run_store, run: run.clone() }
    }

    /// `None` unless the run is recorded as archived.
    pub async fn entry(&self) -> Result<Option<Entry<Archived>>, coordination::Error> {
        self.store.get(&Archived::ALL.key(&self.run)).await
    }

    /// Lists as unarchived a run that `began` then and has ended, if etcd has no trace of it. A night would otherwise pass
    /// without it.
    pub(crate) async fn list_if_forgotten(&self, began: SystemTime) -> Result<()> {
        let listed = UNARCHIVED.key(&self.run);
        if self.entry().await?.is_none() && self.store.get(&listed).await?.is_none() {
            let commit = (self.store.transaction())
                .require(&listed, Revision::ABSENT)
                .require(&Archived::ALL.key(&self.run), Revision::ABSENT)
                .require(&entry::DELETED.key(&self.run), Revision::ABSENT);
            commit.put(&listed, &began).commit().await?;
        }
        Ok(())
    }

    /// Whether the machine has that file in the run's part of its archive. Fails if the machine does not say.
    async fn has_file(&self, machine: &MachineName, name: &RelativePath) -> Result<bool> {
        let Err(error) = self.fleet.read(machine, name, 0).await else { return Ok(true) };
        match error.downcast_ref().map(io::Error::kind) {
            Some(io::ErrorKind::NotFound) => Ok(false),
            _ if error.is::<TooLarge>() => Ok(true),
            _ => Err(error),
        }
    }
}

/// Archives a run's folder, which has the files of all the run's machines but the `absent` ones. A second call
/// replaces the first archive.
pub async fn save(access: &Access, run: &RunId, folder: &Path, absent: &[MachineName]) -> Result<Archived> {
    let archive = Archive::of(access, run)?;
    let replaced = archive.entry().await?.map_or(Revision::ABSENT, |entry| entry.revision);
    archive.save(folder, &[], Coverage::AllBut(absent.into()), None, replaced).await
}

/// As [`save`], for a controller. It fails if the controller has been replaced, or if the run is archived already. It prefers
/// keepers that will still have the `room` that this run needed, so that the archive keeps no machine from the next such run.
pub async fn save_for(
    context: &RoleContext,
    folder: &Path,
    absent: &[MachineName],
    room: u64,
) -> Result<Archived> {
    let team = context.access.credentials.team()?;
    let mut agents = Agents::new(&context.access, &team, &context.run, Some(context.name.clone()));
    let staged = Staging::of(folder).bytes();
    agents.preference.room = room.saturating_add(staged);
    if staged >= MIN_STAGED_BYTES {
        let mut controllers = context.store.values(&Role::of_kind(RoleKind::Controller)).await?;
        controllers.sort_by_key(|role| role.machine != context.machine);
        for Role { machine, .. } in controllers {
            agents.prefer_staged(machine).await;
        }
    }
    let archive = Archive::on(agents, &context.access.store.fenced_as(&context.store), &team, &context.run);
    archive.save_own(&context.machine, folder, absent).await
}

/// Copies an archived run into `to`. Returns false if the archive does not have it, and fails unless it is whole.
pub async fn fetch(access: &Access, run: &RunId, to: &Path) -> Result<bool> {
    let Retrieval { is_from_archive, missing, .. } =
        Archive::of(access, run)?.retrieve(None, to, &[]).await?;
    ensure!(missing.is_empty(), "only part of run {run} was fetched: {}", missing.join("; "));
    Ok(is_from_archive)
}

fn is_under(path: &RelativePath, top_folders: &[&str]) -> bool {
    path.parts().next().is_some_and(|top| top_folders.contains(&top))
}

/// As [`is_under`], in the run's last segment or in an earlier one.
fn is_under_in_any_segment(path: &RelativePath, folders: &[&str]) -> bool {
    let depth = if is_under(path, &[history::segments::FOLDER]) { 2 } else { 0 };
    path.parts().nth(depth).is_some_and(|folder| folders.contains(&folder))
}

/// Whether a file is at the top of a run's folder, where trimming leaves it.
fn is_at_top(path: &RelativePath) -> bool {
    path.parts().count() == 1
}

fn is_log(path: &RelativePath) -> bool {
    is_under_in_any_segment(path, &["logs"])
}

/// Each controller writes its own, so the longest is not the latest.
fn is_record_manifest(path: &RelativePath) -> bool {
    is_under(path, &[record::Record::FOLDER]) && path.parts().count() == 2
}

fn file_of(attempt: &RelativePath, name: &str) -> RelativePath {
    attempt.join(&name.parse().expect("a plain name"))
}

/// The hash of a file's first `bytes`.
fn hash_of(file: &Path, bytes: u64) -> io::Result<Hash> {
    Ok(Hasher::new().update_reader(File::open(file)?.take(bytes))?.finalize())
}

fn has_hash(file: &Path, hash: &Hash) -> bool {
    hash_of(file, u64::MAX).is_ok_and(|found| found == *hash)
}

fn names<'a>(machines: impl IntoIterator<Item = &'a MachineName>) -> String {
    machines.into_iter().map(MachineName::as_str).collect::<Vec<_>>().join(", ")
}

/// Asks every machine, and returns the answers of those that have one, in the machines' order.
async fn ask_all<'a, T, F: Future<Output = Result<T>>>(
    machines: &'a [MachineName],
    question: impl Fn(&'a MachineName) -> F,
) -> Vec<(&'a MachineName, T)> {
    let ask = |(index, machine)| {
        let answer = question(machine);
        async move { Some((index, answer.await.ok()?)) }
    };
    let asked: Vec<_> = machines.iter().enumerate().map(ask).collect();
    let answers: Vec<_> = stream::iter(asked).buffer_unordered(ASKED_AT_ONCE).collect().await;
    let answers: BTreeMap<usize, T> = answers.into_iter().flatten().collect();
    answers.into_iter().map(|(index, answer)| (&machines[index], answer)).collect()
}

/// Whether `since` is at least `age` ago by the wall clock.
fn is_older(since: SystemTime, age: Duration) -> bool {
    since.elapsed().is_ok_and(|elapsed| elapsed >= age)
}
