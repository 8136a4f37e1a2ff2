//! Machines whose disks are folders, and whose calls are slow, fail, or take effect late.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use async_trait::async_trait;
use blake3::Hash;
use coordination::{Coordinator, MachineName, RunId, Team};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::archive::fleet::{Fleet, Source, Upload};
use crate::archive::{
    ATTEMPT_PREFIX, Archive, Condition, Depth, Keeper, MAX_MANIFEST_BYTES, Staging, read_limited,
};
use crate::server::folder;
use crate::{FileInfo, RelativePath};

pub const MACHINES: usize = 5;

pub struct World {
    pub store: Coordinator,
    pub machines: Vec<MachineName>,
    pub has_bucket: bool,
    /// The machines whose archive is one and the same directory.
    pub sharing: Mutex<BTreeSet<MachineName>>,
    pub faults: Mutex<Faults>,
    pub rng: Mutex<StdRng>,
    /// Every file that has been stored by an upload.
    pub uploads: Mutex<Vec<(MachineName, RelativePath)>>,
    /// The reads of names that end with this fail.
    pub lost_reads: Mutex<Option<&'static str>>,
    root: TempDir,
    locks: [tokio::sync::Mutex<()>; MACHINES],
    /// Uploads that failed for their sender, and are yet to be stored.
    late: Mutex<Vec<(PathBuf, Vec<u8>)>>,
}

#[derive(Clone, Default)]
pub struct Faults {
    pub down: BTreeSet<MachineName>,
    /// The machines that have no room for a copy.
    pub full: BTreeSet<MachineName>,
    /// The chance that any call fails.
    pub loss: f64,
    /// The uploads whose names end with this are accepted and never answered.
    pub silent_uploads: Option<&'static str>,
}

impl World {
    pub fn new(seed: u64, has_bucket: bool) -> Arc<World> {
        Arc::new(World {
            store: Coordinator::embedded(),
            machines: (0..MACHINES).map(|number| format!("m{number}").parse().unwrap()).collect(),
            has_bucket,
            sharing: Mutex::default(),
            faults: Mutex::default(),
            rng: Mutex::new(StdRng::seed_from_u64(seed)),
            uploads: Mutex::default(),
            lost_reads: Mutex::default(),
            root: tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap(),
            locks: Default::default(),
            late: Mutex::default(),
        })
    }

    pub fn archive(self: &Arc<Self>) -> Archive {
        self.archive_by(&self.store)
    }

    /// `store` may be fenced.
    pub fn archive_by(self: &Arc<Self>, store: &Coordinator) -> Archive {
        let (team, run): (Team, RunId) = ("red".parse().unwrap(), "run".parse().unwrap());
        Archive::on(self.clone(), store, &team, &run)
    }

    /// The run's own folder on a machine.
    pub fn run_folder(&self, machine: &MachineName) -> PathBuf {
        self.root.path().join(format!("{machine}/run"))
    }

    /// The run's part of the archive, as a machine sees it.
    pub fn archive_folder(&self, machine: &MachineName) -> PathBuf {
        let is_shared = self.has_bucket || self.sharing.lock().contains(machine);
        self.root.path().join(if is_shared { "shared" } else { machine.as_str() }).join("archive/red/run")
    }

    pub fn scratch(&self) -> TempDir {
        tempfile::tempdir_in(self.root.path()).unwrap()
    }

    pub fn keeper<'a>(&'a self, archive: &'a Archive, name: &'a MachineName) -> Keeper<'a> {
        let lock = &self.locks[self.machines.iter().position(|machine| machine == name).unwrap()];
        let check_room = Box::new(move |_| self.check_room(name));
        Keeper {
            archive,
            name,
            folder: self.archive_folder(name),
            lock,
            check_room,
            max_manifest_bytes: MAX_MANIFEST_BYTES,
        }
    }

    pub fn store_late_uploads(&self) {
        self.late.lock().drain(..).for_each(|(path, bytes)| write(&path, bytes));
    }

    pub fn is_up(&self, machine: &MachineName) -> bool {
        !self.faults.lock().down.contains(machine)
    }

    fn check_room(&self, machine: &MachineName) -> Result<()> {
        ensure!(!self.faults.lock().full.contains(machine), "{machine} has no room");
        Ok(())
    }

    async fn call(&self, machine: &MachineName) -> Result<()> {
        let delay = self.rng.lock().random_range(1..100);
        sleep(Duration::from_millis(delay)).await;
        ensure!(self.is_up(machine), "{machine} is down");
        let loss = self.faults.lock().loss;
        ensure!(!self.rng.lock().random_bool(loss), "the call to {machine} was lost");
        Ok(())
    }
}

pub fn write(path: &Path, bytes: impl AsRef<[u8]>) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, bytes).unwrap();
}

#[async_trait]
impl Fleet for Arc<World> {
    async fn machines(&self) -> Result<Vec<MachineName>> {
        Ok(self.machines.iter().filter(|machine| self.is_up(machine)).cloned().collect())
    }

    async fn offer(&self, machine: &MachineName, _: u64) -> Result<bool> {
        self.call(machine).await?;
        self.check_room(machine).map(|()| self.has_bucket)
    }

    async fn deposit(&self, machine: &MachineName, upload: Upload<'_>) -> Result<()> {
        let bytes = match upload.source {
            Source::File(path, length) => fs::read(path)?.into_iter().take(length as usize).collect(),
            Source::Bytes(bytes) => bytes.to_vec(),
        };
        ensure!(blake3::hash(&bytes) == upload.hash, "the file has changed since it was hashed");
        if self.faults.lock().silent_uploads.is_some_and(|end| upload.name.as_str().ends_with(end)) {
            sleep(upload.timeout).await;
            bail!("the transfer stalled");
        }
        // The upload is under way from here on, whether or not its sender goes on waiting.
        let pending = (upload.name.in_archive(&self.archive_folder(machine)), bytes);
        self.late.lock().push(pending.clone());
        self.call(machine).await?;
        self.late.lock().retain(|other| *other != pending);
        write(&pending.0, pending.1);
        self.uploads.lock().push((machine.clone(), upload.name.clone()));
        Ok(())
    }

    async fn link_staged(
        &self,
        machine: &MachineName,
        attempt: &RelativePath,
        files: &[(RelativePath, Hash)],
    ) -> Result<Vec<bool>> {
        self.call(machine).await?;
        let (staging, copy) =
            (Staging::of(&self.run_folder(machine)), attempt.under(&self.archive_folder(machine)));
        let are_linked = staging.link_into_archive(files, &copy, || self.check_room(machine).is_ok())?;
        self.call(machine).await.map(|()| are_linked)
    }

    async fn withdraw(
        &self,
        machine: &MachineName,
        name: &RelativePath,
        hash: Option<Hash>,
        to: &Path,
    ) -> Result<()> {
        let bytes = self.read(machine, name, u64::MAX).await?;
        ensure!(
            hash.is_none_or(|hash| blake3::hash(&bytes) == hash),
            "the file has changed since it was hashed"
        );
        write(to, bytes);
        Ok(())
    }

    async fn read(&self, machine: &MachineName, name: &RelativePath, max_bytes: u64) -> Result<Vec<u8>> {
        self.call(machine).await?;
        ensure!(!self.lost_reads.lock().is_some_and(|end| name.as_str().ends_with(end)), "the read was lost");
        read_limited(&name.in_archive(&self.archive_folder(machine)), max_bytes)
    }

    async fn hash(&self, machine: &MachineName, name: &RelativePath) -> Result<Hash> {
        Ok(blake3::hash(&self.read(machine, name, u64::MAX).await?))
    }

    async fn attempts(&self, machine: &MachineName) -> Result<Vec<RelativePath>> {
        self.call(machine).await?;
        let entries = fs::read_dir(self.archive_folder(machine)).into_iter().flatten().flatten();
        let names = entries.flat_map(|entry| entry.file_name().into_string());
        Ok(names.filter(|name| name.starts_with(ATTEMPT_PREFIX)).flat_map(|name| name.parse()).collect())
    }

    async fn archived_files(
        &self,
        machine: &MachineName,
        attempt: &RelativePath,
    ) -> Result<Vec<RelativePath>> {
        self.call(machine).await?;
        let files = folder::list(&attempt.under(&self.archive_folder(machine)), &RelativePath::default())?;
        Ok(files.into_iter().map(|file| file.path).collect())
    }

    async fn restore(&self, machine: &MachineName, depth: Depth) -> Result<Condition> {
        self.call(machine).await?;
        self.keeper(&self.archive(), machine).restore(depth).await
    }

    async fn delete(&self, machine: &MachineName) -> Result<bool> {
        self.call(machine).await?;
        let folders = [self.archive_folder(machine), self.run_folder(machine)];
        let had_any = folders.iter().any(|folder| folder.exists());
        folders.iter().try_for_each(|path| folder::remove(path)).map(|()| had_any)
    }

    async fn files(&self, machine: &MachineName) -> Result<Vec<FileInfo>> {
        self.call(machine).await?;
        folder::list(&self.run_folder(machine), &RelativePath::default())
    }

    async fn download(&self, machine: &MachineName, path: &RelativePath, to: &Path) -> Result<()> {
        self.call(machine).await?;
        write(to, fs::read(path.under(&self.run_folder(machine)))?);
        Ok(())
    }
}
