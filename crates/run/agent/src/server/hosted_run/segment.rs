//! Takes a machine from one segment of its run to the next.
//!
//! The controllers and the clocks live on, with the shipped files. All else is made anew, as for another run.

use std::fmt::Display;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use coordination::{Claim, Coordinator, Entry, RoleKind};
use history::segments::FOLDER;
use record::Record;
use rustix::fs::{Dir, Gid, Mode, OFlags, Uid, fchown, fstat, fsync, mkdirat, openat, renameat};
use rustix::io::Errno;
use verdict::RunDir;
use verdict::segments::MAX_SEGMENTS;

use super::HostedRun;
use crate::hunting::EXITS_SUFFIX;
use crate::request::Command;
use crate::server::blocking;
use crate::{SEGMENT, WORK};

/// Where a segment's files are until all have been moved.
const PARTIAL: &str = ".partial";
const LOGS: &str = "logs";

impl HostedRun {
    /// What takes this one's place, if the run has gone on to another segment. `store` is the agent's own.
    pub async fn next_segment(
        &self,
        store: &Coordinator,
        claim: Entry<Claim>,
        nodes: u16,
    ) -> Result<Option<HostedRun>> {
        if self.store().get(&SEGMENT).await?.is_none_or(|segment| segment.revision == self.epoch) {
            return Ok(None);
        }
        ensure!(!self.is_evicted(), "the run has been stopped on this machine");
        self.end_sandbox(|kind| !kind.outlives_a_segment()).await?;
        let Claim { team, run, .. } = &self.claim.value;
        let (site, guard) = (self.config.folders.sandbox(team, run, self.epoch), self.config.archive_guard());
        blocking(move || guard.remove(&site)).await?;

        let mut next = HostedRun::set_up(self.config.clone(), store, claim, nodes).await?;
        let (folder, epoch) = (next.folder.clone(), next.epoch.number());
        blocking(move || set_false_start_aside(&folder, epoch)).await?;
        // An order of the last segment's nemesis may still be on its way.
        drop(self.fences.pass(Command { kind: RoleKind::Nemesis, epoch: next.epoch }).await);
        next.fences = Arc::clone(&self.fences);
        next.starts.get_mut().clone_from(&self.starts.lock());
        for role in self.roles().into_iter().filter(|role| role.kind.outlives_a_segment()) {
            next.earlier_cpu.insert(role.name.clone(), role.usage().await?.cpu);
            next.roles.get_mut().push(role);
        }
        std::mem::swap(next.installed.get_mut(), &mut *self.installed.lock().await);
        Ok(Some(next))
    }
}

/// Makes room at the top of the run's folder for this `segment`, unless that has been done. Roles can write in that
/// folder, so no link is followed.
pub fn set_earlier_files_aside(run_folder: &Path, segment: usize) -> Result<()> {
    ensure!(segment <= MAX_SEGMENTS, "a run has at most {MAX_SEGMENTS} segments");
    let set_aside = || {
        std::fs::create_dir_all(run_folder)?;
        let top = OwnedFd::from(std::fs::File::open(run_folder)?);
        let segments = make_folder(&top, FOLDER)?;
        // A machine that was away for several segments has the files of the first of those.
        for number in (1..segment).map(|number| number.to_string()) {
            if open_folder(&segments, &number).is_err() {
                move_files(&top, &make_folder(&segments, PARTIAL)?)?;
                renameat(&segments, PARTIAL, &segments, &number)?;
            }
        }
        io::Result::Ok([segments, top].iter().try_for_each(fsync)?)
    };
    set_aside().with_context(|| format!("can't move the files in {} to {FOLDER}/", run_folder.display()))
}

/// A cluster that was given up before its load is no segment, so its recorders' files are still at the top, with the ids that
/// the next cluster's streams will have. So are its stores' exits, which the fresh nodes would report as their own. `next`
/// tells the next cluster from any other.
pub fn set_false_start_aside(run_folder: &Path, next: impl Display) -> Result<()> {
    let set_aside = || {
        let top = OwnedFd::from(std::fs::File::open(run_folder)?);
        let logs = make_folder(&top, LOGS)?;
        for entry in Dir::read_from(&logs)?.collect::<Result<Vec<_>, _>>()? {
            if let Some(node) = entry.file_name().to_string_lossy().strip_suffix(EXITS_SUFFIX) {
                renameat(&logs, entry.file_name(), &logs, format!("{node}.exits-before-{next}.jsonl"))?;
            }
        }
        match renameat(&top, Record::FOLDER, make_folder(&top, WORK)?, format!("record-before-{next}")) {
            Err(Errno::NOENT) => io::Result::Ok(()),
            moved => Ok(moved?),
        }
    };
    set_aside().context("can't move a false start's files")
}

fn move_files(top: &OwnedFd, to: &OwnedFd) -> io::Result<()> {
    for name in RunDir::SEGMENT_FILES {
        match renameat(top, name, to, name) {
            Err(Errno::NOENT) => {}
            moved => moved?,
        }
    }
    let (logs, old_logs) = (make_folder(top, LOGS)?, make_folder(to, LOGS)?);
    for entry in Dir::read_from(&logs)?.collect::<Result<Vec<_>, _>>()? {
        let name = entry.file_name().to_string_lossy();
        let is_still_written =
            [RoleKind::Controller, RoleKind::Clock].iter().any(|kind| name.starts_with(&kind.to_string()));
        if !is_still_written && !name.starts_with('.') {
            renameat(&logs, entry.file_name(), &old_logs, entry.file_name())?;
        }
    }
    Ok(fsync(to)?)
}

/// A controller may have to copy a segment's files into the folder.
fn make_folder(parent: &OwnedFd, name: &str) -> io::Result<OwnedFd> {
    match mkdirat(parent, name, Mode::from_raw_mode(0o755)) {
        Err(Errno::EXIST) => {}
        made => made?,
    }
    let folder = open_folder(parent, name)?;
    if fstat(&folder)?.st_uid == 0 {
        // That fails where no other user is mapped, and there the roles run as the agent's user.
        fchown(&folder, Some(Uid::from_raw(sandbox::ROLE_USER)), Some(Gid::from_raw(sandbox::ROLE_USER)))
            .ok();
    }
    Ok(folder)
}

fn open_folder(parent: &OwnedFd, name: &str) -> io::Result<OwnedFd> {
    Ok(openat(parent, name, OFlags::DIRECTORY | OFlags::CLOEXEC | OFlags::NOFOLLOW, Mode::empty())?)
}
