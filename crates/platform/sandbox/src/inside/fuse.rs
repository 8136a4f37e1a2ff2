//! A node's FUSE disk, as init sees it: a mount, and a daemon to give commands to.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use disk_model::BLOCK;
use nix::fcntl::{FallocateFlags, fallocate};
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use node_model::canary;
use rustix::fs::OFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::alerts::{Alerts, DiskKill};
use super::disk::{CANARY, read_canary};
use super::pause::Freezer;
use super::root::{DISK, writable};
use crate::channel::Channel;
use crate::daemon::PROBE;
use crate::daemon::protocol::{Command, Setup, SlowedSyncs};
use crate::health::{ImageHealth, Report};
use crate::{Beneath, DiskFault, DiskFaultKind, DiskOperation, Eviction, Evidence, FuseSpec, wait};

/// Samples miss nothing that the store could have met: the host keeps an error of the image until it is read, and the daemon
/// reports each request that does not fit, and each time that the store is told of little room.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub struct Daemon {
    channel: RefCell<Channel>,
    pub kill: Arc<DiskKill>,
}

pub struct Fuse {
    pub daemon: Rc<Daemon>,
    pub alerts: Alerts,
    pub health: ImageHealth,
    pub next_check_at: Instant,
    /// Opened again for each mount, once the host's `/dev` is out of view.
    device: File,
    /// What the canary holds on the disk.
    synced: u64,
    eviction: Eviction,
}

impl Daemon {
    pub fn new(socket: UnixStream) -> Result<Daemon> {
        socket.set_read_timeout(Some(wait::LIMIT))?;
        Ok(Daemon { channel: RefCell::new(Channel::new(socket)), kill: Arc::default() })
    }

    pub fn ask<T: DeserializeOwned>(&self, command: Command) -> Result<T> {
        self.exchange(&command, &[])
    }

    /// Does `work` while requests are [expedited](Command::Expedite). It is done even if the daemon has ended.
    pub fn expedited<T>(&self, slowed: SlowedSyncs, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let (began, outcome) = (self.ask::<()>(Command::Expedite(Some(slowed))), work());
        began?;
        self.ask::<()>(Command::Expedite(None)).and(outcome)
    }

    pub fn cpu(&self) -> Result<Duration> {
        self.ask(Command::Cpu)
    }

    /// Sends a command and reads its answer. After a failure no more are sent, since a late answer would be
    /// mismatched.
    fn exchange<T: DeserializeOwned>(
        &self,
        message: &impl Serialize,
        descriptors: &[BorrowedFd],
    ) -> Result<T> {
        let mut channel = self.channel.borrow_mut();
        let answer = channel
            .send_with(message, descriptors)
            .and_then(|()| channel.receive()?.context("the daemon has exited"));
        answer.inspect_err(|_| channel.close()).context("the disk's daemon does not answer")
    }
}

impl Fuse {
    pub fn open(
        daemon: Daemon,
        spec: FuseSpec,
        image: &File,
        index: Option<PathBuf>,
        freezer: Arc<Freezer>,
    ) -> Result<Fuse> {
        let device = File::options().read(true).custom_flags(libc::O_PATH).open("/dev/fuse");
        let device = device
            .context("cannot find /dev/fuse: load the fuse module, or pass the device to the container")?;
        let (ours, theirs) = UnixStream::pair()?;
        daemon.exchange::<()>(&Setup { spec, index }, &[image.as_fd(), theirs.as_fd()])?;
        drop(theirs);
        let (alerts, health) =
            (Alerts::start(ours, freezer, daemon.kill.clone())?, ImageHealth::watch(image)?);
        Ok(Fuse {
            daemon: Rc::new(daemon),
            alerts,
            health,
            next_check_at: Instant::now(),
            device,
            synced: 0,
            eviction: spec.eviction,
        })
    }

    pub fn mount(&mut self) -> Result<()> {
        let device =
            File::options().read(true).write(true).open(format!("/proc/self/fd/{}", self.device.as_raw_fd()));
        let device = device.context("cannot open /dev/fuse: run as root, or let this user open it")?;
        let options = format!(
            "fd={},rootmode=40000,user_id=0,group_id=0,allow_other,default_permissions",
            device.as_raw_fd()
        );
        let flags = MsFlags::MS_NOSUID | MsFlags::MS_NODEV | MsFlags::MS_NOATIME;
        mount(Some("faultline"), DISK, Some("fuse"), flags, Some(options.as_str()))
            .context("cannot mount FUSE")?;
        self.daemon.exchange::<()>(&Command::Serve, &[device.as_fd()])?;
        drop(device);
        Ok(self.health.mounted(Path::new(DISK))?)
    }

    pub fn look(&mut self) {
        if self.next_check_at <= Instant::now() {
            self.health.sample();
            self.next_check_at = Instant::now() + CHECK_INTERVAL;
        }
    }

    /// A sample of the free space misses a request for more than is left, so the daemon reports those. If the daemon
    /// has ended, so will the node.
    pub fn check_health(&mut self) -> Vec<Report> {
        let refusals: Vec<Report> = self.daemon.ask(Command::Problems).unwrap_or_default();
        self.next_check_at = Instant::now() + CHECK_INTERVAL;
        self.health.check().into_iter().chain(refusals).collect()
    }

    /// Plants the canaries, and makes everything durable.
    pub fn flush(&mut self) -> Result<()> {
        self.synced = rand::random();
        own_file(CANARY)?.write_all_at(&self.synced.to_ne_bytes(), 0)?;
        self.daemon
            .expedited(SlowedSyncs::Keep, || Ok(own_file(PROBE)?.write_all_at(&[0; BLOCK as usize], 0)?))?;
        self.daemon.ask(Command::SyncAll)
    }

    /// The power must have been cut, and the store must be dead. `bind` gives the store its directories again.
    pub fn restore_power(&mut self, seed: u64, bind: impl FnOnce() -> Result<()>) -> Result<Evidence> {
        own_file(CANARY)?.write_all_at(&(!self.synced).to_ne_bytes(), 0)?;
        self.unmount()?;
        let lost: String = self.daemon.ask(Command::RestorePower { seed })?;
        self.mount()?;
        bind()?;
        Ok(canary::confirm_power_loss(read_canary()? == self.synced.to_ne_bytes(), &lost))
    }

    /// Drops the pages whose sync failed. Linux marks them clean and may drop them at any time. Doing so once
    /// the store is dead lets a store that exits on a failed sync recover from what the disk really has.
    pub fn evict_failed_syncs(&mut self, bind: impl FnOnce() -> Result<()>) -> Result<()> {
        if !self.daemon.ask::<bool>(Command::HasFailedSyncs(self.eviction))? {
            return Ok(());
        }
        self.unmount()?;
        self.daemon.ask::<()>(Command::EvictFailedSyncs(self.eviction))?;
        self.mount().and_then(|()| bind())
    }

    pub fn inject(&self, fault: DiskFault) -> Result<Evidence> {
        self.daemon.ask::<()>(Command::Inject(fault.clone()))?;
        Ok(canary::confirm_injection(&fault, try_canary))
    }

    pub fn heal(&self, kind: DiskFaultKind) -> Result<Evidence> {
        self.daemon.ask::<()>(Command::Heal(kind))?;
        let healed = canary::confirm_heal(kind, try_canary);
        Ok(match !healed.confirmed && !self.daemon.ask::<bool>(Command::HasPower)? {
            true => Evidence::confirmed("the fault is removed, and a crash point has cut the disk's power"),
            false => healed,
        })
    }

    /// Unmounts the disk, which is the only way to empty the kernel's caches of pages, sizes and names
    /// together. The unmount is forced, so that a copy of the mount elsewhere can't keep them.
    fn unmount(&mut self) -> Result<()> {
        self.health.unmounting();
        writable().try_for_each(|directory| umount2(directory, MntFlags::MNT_DETACH))?;
        umount2(DISK, MntFlags::MNT_FORCE | MntFlags::MNT_DETACH).context("cannot unmount FUSE")
    }
}

fn own_file(name: &str) -> io::Result<File> {
    Beneath::open(DISK)?.create(name)
}

fn try_canary(request: canary::Request) -> io::Result<()> {
    match request {
        canary::Request::Perform(operation) => probe(operation),
        canary::Request::Allocate(bytes) => probe_space(bytes),
    }
}

/// Tries the operation on a block that the probe file already has, so that a full disk makes no difference.
fn probe(operation: DiskOperation) -> io::Result<()> {
    #[repr(align(4096))]
    struct Page([u8; BLOCK as usize]);
    let (file, mut page) = (Beneath::open(DISK)?.file(PROBE, OFlags::RDWR | OFlags::DIRECT)?, Page([0; _]));
    match operation {
        DiskOperation::Read => file.read_at(&mut page.0, 0).map(drop),
        DiskOperation::Write => file.write_all_at(&page.0, 0),
        DiskOperation::Sync => file.sync_data(),
    }
}

/// Asks for this much space, and gives it back.
fn probe_space(bytes: u64) -> io::Result<()> {
    let file = own_file(PROBE)?;
    fallocate(&file, FallocateFlags::empty(), BLOCK as i64, bytes.try_into().unwrap_or(i64::MAX))?;
    file.set_len(BLOCK)
}
