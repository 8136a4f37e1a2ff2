//! The daemon that serves a node's FUSE disk: `faultline node --disk-of=n1`.
//!
//! The daemon is a separate process, outside the node's PID namespace and cgroup, so that killing or pausing
//! the store does not affect it. It exits when init does. On a host error it exits at once, and never passes
//! the error to the store: init then ends the node, which makes the run invalid.

mod alarm;
mod fuse;
mod index;
mod node;
pub mod protocol;
mod refusal;
mod storage;
mod sync_writes;

use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use disk_model::Node as _;
use fuser::{Config, Session, SessionACL};
use nix::sys::signal::{SigSet, Signal};
use nix::time::{ClockId, clock_gettime};
use nix::unistd::setsid;

use self::alarm::Alarm;
use self::node::Node;
pub use self::node::PROBE;
use self::protocol::{Alert, Command, Setup};
use self::refusal::Refusals;
use self::storage::HostFiles;
use crate::channel::Channel;
use crate::inside::{TESTER_FAILURE, note};
use crate::{evidence_of_disk_fault, evidence_of_unnoticed_full_disk, lock};

const WRITE_BACK_EVERY: Duration = Duration::from_millis(250);

type Disk = disk_model::Disk<HostFiles, Node>;

struct Shared {
    /// One lock for all requests, so that none is answered between a kill or a power cut and its effect.
    disk: Mutex<Disk>,
    alarm: Alarm,
    refusals: Refusals,
}

pub fn run() -> Result<()> {
    // Start a session, so that a signal to the agent's process group does not end the daemon before the
    // store.
    setsid()?;
    SigSet::from(Signal::SIGTERM).thread_block()?;
    // The library warns of each request that is left to the kernel, and the warnings would land in the
    // store's log.
    log::set_max_level(log::LevelFilter::Off);
    // It also allocates 16 MiB for each mount.
    crate::metering::map_large_allocations(4 << 20);
    std::panic::set_hook(Box::new(|panic| fail(panic)));

    let mut init = Channel::new(io::stdin().as_fd().try_clone_to_owned()?.into());
    let Some(Setup { spec, index }) = init.receive()? else { return Ok(()) };
    let (image, alerts) = (init.take_descriptor()?, init.take_descriptor()?);
    let fs = storage::open(image.into(), index, &spec).context("cannot open the disk")?;
    let disk = Disk::new(fs, Node::new(Channel::new(alerts.into())), spec.sync_latency, rand::random());
    let shared =
        Arc::new(Shared { disk: Mutex::new(disk), alarm: Alarm::new()?, refusals: Refusals::default() });
    let timer = shared.clone();
    thread::spawn(move || keep_time(&timer));
    init.send(&())?;

    let mut session = None;
    while let Some(command) = init.receive()? {
        obey(command, &mut init, &shared, &mut session)?;
    }
    Ok(())
}

fn obey(
    command: Command,
    init: &mut Channel,
    shared: &Arc<Shared>,
    session: &mut Option<JoinHandle<io::Result<()>>>,
) -> Result<()> {
    if let Command::RestorePower { .. } | Command::EvictFailedSyncs(_) = command {
        // The thread may still be serving a request that it read before the unmount. Its result is
        // irrelevant.
        let _ = session.take().map(JoinHandle::join);
    }
    let mut disk = lock(&shared.disk);
    match command {
        Command::Serve => {
            let device = init.take_descriptor()?;
            disk.forget_handles();
            disk.node.alert(&Alert::Mounted, &[device.as_fd()]);
            let server = Session::from_fd(
                fuse::Server(shared.clone(), Default::default()),
                device,
                SessionACL::All,
                Config::default(),
            )?;
            *lock(&shared.refusals.kernel) = Some(server.notifier());
            *session = Some(thread::spawn(move || server.run()));
        }
        Command::CutPower => disk.cut_power(),
        Command::HasPower => return init.send(&disk.has_power()),
        Command::RestorePower { seed } => return init.send(&disk.restore_power(seed)),
        Command::HasFailedSyncs(eviction) => return init.send(&disk.fs.has_failed_syncs(eviction)),
        Command::TakeIoError => return init.send(&disk.take_io_error()),
        Command::EvictFailedSyncs(eviction) => disk.fs.evict_failed_syncs(eviction),
        Command::SyncAll => {
            let until = disk.fs.last_seq();
            disk.sync_all(until)
        }
        Command::FailsSyncfs => return init.send(&disk.fails_syncfs()),
        Command::NoteIoError => disk.note_io_error(),
        Command::MeetSlowDisk => return init.send(&disk.meet_slow_disk()),
        Command::HoldsSlowedSync => return init.send(&disk.holds_slowed_sync()),
        Command::IsSlow => return init.send(&disk.is_slow()),
        Command::Expedite(slowed) => disk.expedite(slowed),
        Command::Arm(id, trigger) => disk.node.watch.arm(id, trigger),
        Command::Disarm(id) => disk.node.watch.disarm(id),
        Command::TakeTrace => {
            let now = disk.node.now();
            return init.send(&disk.node.watch.take_trace(now));
        }
        Command::DrawLostWrite { is_misdirected, seed } => {
            return init.send(&disk.fs.draw_lost_write(is_misdirected, seed));
        }
        Command::Inject(fault) => disk.inject(fault),
        Command::Heal(kind) => {
            disk.heal(kind);
            drop(disk);
            shared.refusals.await_answers()?;
        }
        Command::WasMet(kind) => return init.send(&evidence_of_disk_fault(kind, disk.met(kind))),
        Command::WasFullUnnoticed => {
            return init.send(&evidence_of_unnoticed_full_disk(disk.is_full_disk_unnoticed()));
        }
        Command::Problems => return init.send(&disk.node.problems.reports()),
        Command::Cpu => return init.send(&Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?)),
    }
    init.send(&())
}

/// Answers each held sync when it is due, and writes back the changes that are old.
fn keep_time(shared: &Shared) {
    let mut next_write_back = Duration::ZERO;
    loop {
        let mut disk = lock(&shared.disk);
        let now = disk.node.now();
        if now >= next_write_back {
            disk.write_back(now);
            next_write_back = now + WRITE_BACK_EVERY;
        }
        disk.node.postponed = Some(Vec::new());
        let next = disk.finish_due_syncs().map_or(next_write_back, |due| due.min(next_write_back));
        shared.alarm.set(disk.node.began + next);
        let replies = disk.node.postponed.take();
        drop(disk);
        // A reply wakes the store, whose next request would find the disk locked. What they confirm is durable already.
        replies.into_iter().flatten().for_each(|reply| reply(Ok(())));
        shared.alarm.wait();
    }
}

fn fail(why: impl std::fmt::Display) -> ! {
    note(format_args!("the disk's daemon failed: {why}"));
    std::process::exit(TESTER_FAILURE.into())
}
