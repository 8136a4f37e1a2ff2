//! A file system that can lose power: ext4 on a loop device, shut down without being flushed.
//!
//! Whatever has reached the loop device survives, and whatever is only in the page cache is lost. It is
//! mounted only in the node's own namespace: a copy anywhere else would keep the dead one alive.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::rc::Rc;
use std::time::{Duration, Instant};
use std::{env, io, mem};

use anyhow::{Context, Result, ensure};
use linux_raw_sys::general::{__NR_cachestat, cachestat, cachestat_range};
use linux_raw_sys::ioctl::{EXT4_IOC_SHUTDOWN, FIBMAP};
use linux_raw_sys::loop_device::{LO_FLAGS_AUTOCLEAR, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config};
use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, fallocate};
use nix::mount::{MsFlags, mount};
use nix::sys::statvfs::fstatvfs;
use nix::unistd::syncfs;

use super::disk::{CANARY, read_canary};
use super::log;
use super::root::DISK;
use super::space::SpaceWatch;
use crate::health::{ImageHealth, Report};
use crate::{Beneath, Evidence};

/// `commit` stops ext4's timer from saving what the store never asked it to. `nobarrier`
/// stops each sync from reaching the host's disk, where it would prove nothing and wait on other runs.
const MOUNT_OPTIONS: &str = "commit=3600,nobarrier,noinit_itable";

/// How long a page may stay dirty before Linux writes it back, in hundredths of a second.
const DIRTY_EXPIRY: &str = "/proc/sys/vm/dirty_expire_centisecs";
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

const BLOCK_BYTES: u64 = 4096;

/// Where the superblock keeps its "incompatible features", and the one that is set for as long as it is mounted.
const FEATURES_AT: u64 = 1024 + 0x60;
const NEEDS_RECOVERY: u32 = 0x4;

pub struct Ext4 {
    /// The loop device's path on the host.
    path: PathBuf,
    /// The kernel detaches the loop device once this file and the mount are gone.
    device: File,
    /// What the loop device holds. Reading the device itself would go through a cache.
    image: File,
    mounted: Option<Mounted>,
    lasts: bool,
    pub health: ImageHealth,
    pub space: Rc<SpaceWatch>,
}

struct Mounted {
    /// Holds `synced` on disk, and is overwritten at the last moment before the power goes.
    canary: File,
    synced: u64,
    /// The second is set half of `write_back_age` after the first. So write-back trips only the first, and a flush both.
    tripwires: [Tripwire; 2],
    write_back_age: Duration,
    /// When something outside the node last flushed the disk, unless the store or init has done so since.
    flushed_at: Option<Instant>,
    last_check: Instant,
}

/// A file that has an unsynced write, so that finding that write on the device shows that the disk was flushed while
/// the store ran. Asking the kernel whether the file is dirty would need Linux 6.5.
struct Tripwire {
    file: File,
    /// Where the file's block is on the device.
    offset: u64,
    unsynced: u64,
    set_at: Option<Instant>,
}

impl Ext4 {
    pub fn create(image: &File, bytes: u64) -> Result<Ext4> {
        image.set_len(bytes)?;
        let ext4 = Ext4::open(image)?;
        format(&ext4.path)?;
        // Reserve space after mkfs.ext4, which zeroes blocks by punching holes.
        reserve(image, bytes)?;
        Ok(ext4)
    }

    pub fn open(image: &File) -> Result<Ext4> {
        let (path, device) = attach(image).map_err(|error| failed_to("attach a loop device", error))?;
        let (health, space) =
            (ImageHealth::watch(image)?.counting_refusals(&device)?, Rc::new(SpaceWatch::new()));
        Ok(Ext4 { path, device, image: image.try_clone()?, mounted: None, lasts: false, health, space })
    }

    /// Makes the disk persistent: when the node ends, however it ends, the kernel writes out all that the
    /// store wrote.
    pub fn persistent(mut self) -> Ext4 {
        self.lasts = true;
        self
    }

    /// Whether the image was cleanly unmounted. False if it is in use, or was copied or lost writes while it
    /// was.
    pub fn is_unmounted(image: &File) -> io::Result<bool> {
        let mut features = [0; 4];
        image.read_exact_at(&mut features, FEATURES_AT)?;
        Ok(u32::from_le_bytes(features) & NEEDS_RECOVERY == 0)
    }

    pub fn mount(&mut self) -> Result<()> {
        self.mount_file_system()?;
        if self.lasts {
            // Whatever else the host's disk loses, it must remember that the image is in use.
            self.device.sync_data()?;
        }
        self.plant_canaries()
    }

    /// Flushes everything. This does not count as a suspicious flush.
    pub fn flush(&mut self) -> Result<()> {
        let mounted = self.mounted.as_mut().context("the disk is not mounted")?;
        syncfs(&mounted.canary)?;
        Ok(mounted.note_own_flush()?)
    }

    pub fn next_check_at(&self) -> Option<Instant> {
        self.mounted.as_ref().map(|mounted| mounted.last_check + CHECK_INTERVAL)
    }

    pub fn look(&mut self, has_store_flushed: bool) {
        if let Some(mounted) = self.mounted.as_mut().filter(|_| has_store_flushed) {
            let _ = mounted.note_own_flush();
        }
        self.space.release_closed();
        self.health.shortage = self.space.take_shortage().or(self.health.shortage.take());
        if let Some(mounted) =
            self.mounted.as_mut().filter(|mounted| mounted.last_check.elapsed() >= CHECK_INTERVAL)
        {
            // A power loss looks again, and reports any error.
            let _ = mounted.look(&self.image);
            self.collect_refusals();
            self.health.sample();
        }
    }

    pub fn check_health(&mut self) -> Vec<Report> {
        self.collect_refusals();
        self.health.check()
    }

    fn collect_refusals(&mut self) {
        if self.space.take_refusal() {
            self.health.shortage.get_or_insert_with(|| "a call of the store's did not fit".to_owned());
        }
    }

    /// The store must be dead. `files` are its own, to count what it stands to lose. `unmount` must remove
    /// every mount of the file system.
    pub fn lose_power(
        &mut self,
        files: &[PathBuf],
        unmount: impl FnOnce() -> Result<()>,
    ) -> Result<Evidence> {
        let mut mounted = self.mounted.take().context("the disk is not mounted")?;
        let looked = mounted.look(&self.image);
        let root = Beneath::open("/")?;
        let unsynced: Option<u64> = files.iter().map(|file| dirty_pages(&root.read(file).ok()?)).sum();
        self.space.unmounting();
        self.look(false);
        self.health.unmounting();
        // Nothing may be synced from here on: a commit of the journal would save the store's renames too.
        mounted.canary.write_all_at(&(!mounted.synced).to_ne_bytes(), 0)?;
        shut_down(&mounted.canary)?;
        let synced = mounted.synced;
        // Write-back would by now have saved all that an earlier flush did.
        let flushed_ago =
            mounted.flushed_at.map(|at| at.elapsed()).filter(|&age| age < mounted.write_back_age);
        drop(mounted);

        unmount()?;
        self.mount_file_system()?;
        let found = read_canary()?;
        self.plant_canaries()?;

        Ok(if found == (!synced).to_ne_bytes() {
            Evidence::unconfirmed("the disk kept a write that was never synced")
        } else if found != synced.to_ne_bytes() {
            Evidence::unconfirmed("the disk lost a write that was synced")
        } else if let Err(error) = looked {
            Evidence::unconfirmed(format!("cannot tell whether the disk was flushed from outside: {error}"))
        } else if let Some(age) = flushed_ago {
            Evidence::unconfirmed(format!(
                "the disk kept unsynced writes: something on the host, such as `sync`, flushed it {age:.1?} earlier"
            ))
        } else {
            let dropped = unsynced.map(|pages| format!(", with {pages} unsynced pages of the store's"));
            let dropped = dropped.unwrap_or_default();
            Evidence::confirmed(format!(
                "a synced canary survived and its unsynced overwrite is gone{dropped}"
            ))
        })
    }

    fn mount_file_system(&self) -> Result<()> {
        let device = format!("/proc/self/fd/{}", self.device.as_raw_fd());
        let flags = MsFlags::MS_NOSUID | MsFlags::MS_NODEV | MsFlags::MS_NOATIME;
        mount(Some(device.as_str()), DISK, Some("ext4"), flags, Some(MOUNT_OPTIONS))
            .map_err(|error| failed_to("mount ext4", error.into()))
    }

    fn plant_canaries(&mut self) -> Result<()> {
        self.health.mounted(Path::new(DISK))?;
        self.space.mounted();
        let open = |name| Beneath::open(DISK)?.create(name);
        let (canary, synced) = (open(CANARY)?, rand::random::<u64>());
        let tripwires = [Tripwire::plant(open("tripwire")?)?, Tripwire::plant(open("second-tripwire")?)?];
        let write_back_age = Duration::from_millis(10) * fs::read_to_string(DIRTY_EXPIRY)?.trim().parse()?;
        canary.write_all_at(&synced.to_ne_bytes(), 0)?;
        self.mounted = Some(Mounted {
            canary,
            synced,
            tripwires,
            write_back_age,
            flushed_at: None,
            last_check: Instant::now(),
        });
        self.flush()
    }
}

impl Drop for Ext4 {
    /// Shuts the file system down, to avoid writing out data that nobody will read.
    fn drop(&mut self) {
        let unwanted = self.mounted.as_ref().filter(|_| !self.lasts);
        if let Some(Err(error)) = unwanted.map(|mounted| shut_down(&mounted.canary)) {
            log::note(format_args!("{error:#}"));
        }
    }
}

impl Mounted {
    fn look(&mut self, image: &File) -> io::Result<()> {
        self.last_check = Instant::now();
        let [older, younger] = &mut self.tripwires;
        let is_half_due = older.set_at.is_some_and(|at| at.elapsed() >= self.write_back_age / 2);
        if !older.is_on(image)? {
            return if is_half_due && younger.set_at.is_none() { younger.set() } else { Ok(()) };
        }
        // A tripwire that has not been set is on the device too.
        if younger.is_on(image)? {
            (self.flushed_at, younger.set_at) = (Some(self.last_check), None);
            return older.set();
        }
        older.set_at = None;
        self.tripwires.swap(0, 1);
        Ok(())
    }

    fn note_own_flush(&mut self) -> io::Result<()> {
        (self.flushed_at, self.tripwires[1].set_at) = (None, None);
        self.tripwires[0].set()
    }
}

impl Tripwire {
    /// The file's block must exist already, or the commit that allocates it would write it out too.
    fn plant(file: File) -> Result<Tripwire> {
        file.write_all_at(&0_u64.to_ne_bytes(), 0)?;
        file.sync_data()?;
        let mut block: libc::c_uint = 0;
        // SAFETY: the kernel reads one integer, a block of the file, and replaces it with a block of the device.
        Errno::result(unsafe { libc::ioctl(file.as_raw_fd(), FIBMAP as _, &mut block) })
            .context("cannot find a file's block on the loop device")?;
        ensure!(block != 0, "a synced file has no block on the loop device");
        Ok(Tripwire { file, offset: u64::from(block) * BLOCK_BYTES, unsynced: 0, set_at: None })
    }

    /// If this fails, the tripwire stays on the device, and so every look finds a flush.
    fn set(&mut self) -> io::Result<()> {
        self.file.write_all_at(&(self.unsynced + 1).to_ne_bytes(), 0)?;
        (self.unsynced, self.set_at) = (self.unsynced + 1, Some(Instant::now()));
        Ok(())
    }

    fn is_on(&self, image: &File) -> io::Result<bool> {
        let mut found = [0; 8];
        image.read_exact_at(&mut found, self.offset)?;
        Ok(found == self.unsynced.to_ne_bytes())
    }
}

/// Blames a lack of privilege only for the errors that it causes.
fn failed_to(step: &str, error: io::Error) -> anyhow::Error {
    let advice = match error.kind() {
        ErrorKind::PermissionDenied | ErrorKind::NotFound => ", which needs root",
        _ => "",
    };
    anyhow::Error::new(error).context(format!("cannot {step}{advice}"))
}

fn attach(image: &File) -> io::Result<(PathBuf, File)> {
    // SAFETY: the structure is all integers, and zero is the default of each.
    let mut config: loop_config = unsafe { mem::zeroed() };
    config.fd = image.as_raw_fd().cast_unsigned();
    config.info.lo_flags = LO_FLAGS_AUTOCLEAR as u32;

    let control = File::open("/dev/loop-control")?;
    // Another node may take the free device first.
    for _ in 0..1000 {
        // SAFETY: this request takes no argument.
        let number = Errno::result(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE as _) })?;
        let path = PathBuf::from(format!("/dev/loop{number}"));
        let device = match File::options().read(true).write(true).open(&path) {
            Err(error) if error.raw_os_error() == Some(libc::ENXIO) => continue,
            device => device?,
        };
        // SAFETY: the kernel reads one `loop_config`.
        match Errno::result(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE as _, &config) }) {
            Err(Errno::EBUSY) => continue,
            outcome => return Ok(outcome.map(|_| (path, device))?),
        }
    }
    Err(io::Error::other("other processes took every free loop device"))
}

fn format(device: &Path) -> Result<()> {
    let output = Command::new("mkfs.ext4")
        .env("PATH", format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap_or_default()))
        .args([
            "-q",
            "-F",
            "-m0",
            &format!("-b{BLOCK_BYTES}"),
            "-E",
            "lazy_itable_init=1,lazy_journal_init=1,nodiscard",
        ])
        .arg(device)
        .output()
        .context("cannot run mkfs.ext4: install e2fsprogs")?;
    ensure!(output.status.success(), "mkfs.ext4 failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

/// Stops the file system that holds the file, writing nothing more, not even its journal.
fn shut_down(file: &File) -> Result<()> {
    const NO_LOG_FLUSH: u32 = 2;
    // SAFETY: the kernel reads one `u32`.
    Errno::result(unsafe { libc::ioctl(file.as_raw_fd(), EXT4_IOC_SHUTDOWN as _, &NO_LOG_FLUSH) })
        .context("cannot shut the file system down")?;
    Ok(())
}

/// `None` before Linux 6.5, which can't tell. No verdict depends on it.
fn dirty_pages(file: &File) -> Option<u64> {
    let whole_file = cachestat_range { off: 0, len: 0 };
    let mut counts =
        cachestat { nr_cache: 0, nr_dirty: 0, nr_writeback: 0, nr_evicted: 0, nr_recently_evicted: 0 };
    // SAFETY: the kernel reads a `cachestat_range` and writes a `cachestat`.
    let result =
        unsafe { libc::syscall(__NR_cachestat.into(), file.as_raw_fd(), &whole_file, &mut counts, 0) };
    (result == 0).then_some(counts.nr_dirty)
}

/// Allocates the whole image, if the host can spare the space. Otherwise the image stays sparse and the node's log
/// says so: most stores use a small part of their disk, and the run's record needs room on the host too.
pub fn reserve(image: &File, bytes: u64) -> Result<()> {
    let host = fstatvfs(image)?;
    let [free, capacity] =
        [host.blocks_available(), host.blocks()].map(|blocks| blocks * host.fragment_size());
    let why_not = if can_spare(bytes, free, capacity) {
        fallocate(image, FallocateFlags::empty(), 0, bytes.try_into()?).err().map(|error| error.to_string())
    } else {
        Some(format!("the host has only {} MiB free", free >> 20))
    };
    if let Some(why) = why_not {
        log::note(format_args!("the disk's {} MiB are not reserved: {why}", bytes >> 20));
    }
    Ok(())
}

/// A reservation takes at most half of the host's free space, and leaves a tenth of its capacity.
fn can_spare(bytes: u64, free: u64, capacity: u64) -> bool {
    free.saturating_sub(bytes) >= bytes.max(capacity / 10)
}
