//! Init's second thread, which kills or freezes the store when the disk's daemon asks.
//!
//! The daemon serves nothing until this has answered, and init's first thread may itself be waiting for the disk, or for
//! a process that is. So this thread waits for nothing but the daemon, and briefly for the [`Inspector`].

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;

use anyhow::{Result, anyhow};
use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::core_dump::CoreDumps;
use super::exceptions::{Deliveries, Snapshot};
use super::inspector::Inspector;
use super::pause::{Freezer, signal_all};
use super::processes;
use crate::channel::Channel;
use crate::daemon::protocol::Alert;
use crate::events::Hit;
use crate::{Reaction, lock, network};

/// The triggers that the daemon has fired, and then `None` if it ends.
pub struct Alerts(Receiver<Option<Hit>>);

/// What init's two threads share about a kill at the daemon's request, and about its last error.
#[derive(Default)]
pub struct DiskKill {
    /// Set just before the kill, so that the store's death is not reported as a crash.
    pub has_begun: AtomicBool,
    /// Set from just before a freeze for [`Reaction::Hold`] until init's first thread knows of it.
    pub is_holding: AtomicBool,
    /// The dumps that the kill has cut short.
    pub dumps: CoreDumps,
    /// They must have been opened before init's second thread began.
    pub deliveries: OnceLock<Arc<Deliveries>>,
    /// What had crashed before the kill, until init's first thread takes that.
    before_kill: Mutex<Option<Snapshot>>,
    /// The store's first process, or 0.
    pub first_process: AtomicI32,
    /// The supervised server, or 0.
    server: AtomicI32,
    /// That server if it had begun to exit before the kill, or 0.
    exiting_server: AtomicI32,
    /// The inodes of the sockets that listened at the last [`Alert::IoError`].
    sockets_at_error: Mutex<Vec<u64>>,
    /// The processes that ran then.
    processes_at_error: Mutex<Vec<Pid>>,
}

impl DiskKill {
    pub fn watch(&self, server: Option<Pid>) {
        self.server.store(server.map_or(0, Pid::as_raw), SeqCst);
    }

    /// Whether the kill may have caused this server's exit. Any status may be its doing, since Linux signals processes
    /// one by one, and a server may exit when it loses an older one.
    pub fn explains_exit_of(&self, server: Pid) -> bool {
        self.has_begun.load(SeqCst)
            && self.exiting_server.load(SeqCst) != server.as_raw()
            && !self.dumps.has(server)
    }

    pub fn take_snapshot(&self) -> Option<Snapshot> {
        lock(&self.before_kill).take()
    }

    pub fn sockets_at_error(&self) -> Vec<u64> {
        lock(&self.sockets_at_error).clone()
    }

    pub fn ran_at_error(&self, process: Pid) -> bool {
        lock(&self.processes_at_error).contains(&process)
    }

    fn note_error(&self) {
        *lock(&self.processes_at_error) = processes::numbered("/proc").unwrap_or_default();
        if let Ok(sockets) = processes::listening_sockets() {
            *lock(&self.sockets_at_error) = sockets;
        }
    }

    fn begin(self: &Arc<Self>, inspector: &Inspector) {
        if !self.has_begun.load(SeqCst) {
            let server = self.server.load(SeqCst);
            let (known, shared) = (|pid| (pid != 0).then(|| Pid::from_raw(pid)), self.clone());
            let look = move || {
                let is_exiting = known(server).is_some_and(processes::is_ending);
                shared.dumps.note(known(shared.first_process.load(SeqCst)), known(server));
                is_exiting
            };
            // Only a process that has ended leaves its memory to the look.
            let is_exiting = inspector.run(look).unwrap_or(true);
            self.exiting_server.store(if is_exiting { server } else { 0 }, SeqCst);
            *lock(&self.before_kill) = Some(Snapshot::take(self.deliveries.get()));
            self.has_begun.store(true, SeqCst);
        }
    }
}

struct Responder {
    daemon: Channel,
    freezer: Arc<Freezer>,
    disk_kill: Arc<DiskKill>,
    inspector: Inspector,
    hits: Sender<Option<Hit>>,
    /// The FUSE device. While it is open, the store's requests hang if the daemon dies. So the store is
    /// killed before it sees an error that no fault explains.
    device: Option<OwnedFd>,
}

impl Alerts {
    /// SIGCHLD must be blocked already, and nothing on the disk may be open.
    pub fn start(socket: UnixStream, freezer: Arc<Freezer>, disk_kill: Arc<DiskKill>) -> Result<Alerts> {
        let ((hits, receiver), (ready, is_ready)) = (mpsc::channel(), mpsc::channel());
        let mut responder = Responder {
            daemon: Channel::new(socket),
            freezer,
            disk_kill,
            inspector: Inspector::start()?,
            hits,
            device: None,
        };
        thread::Builder::new().spawn(move || {
            // Unshare the descriptor table. If a thread that waits for a dead daemon shared the device, not
            // even SIGKILL would close it and end that wait. From here on, this thread can use only the
            // descriptors that exist now.
            let _ = ready.send(unshare(CloneFlags::CLONE_FILES));
            // An error means that the daemon has ended, like the end of its messages.
            let _ = responder.serve();
            let _ = responder.hits.send(None);
            let _ = responder.kill().and(wake_init());
        })?;
        is_ready.recv()??;
        Ok(Alerts(receiver))
    }

    /// Fails if the daemon has ended.
    pub fn take_hits(&self) -> Result<Vec<Hit>> {
        self.0.try_iter().map(|hit| hit.ok_or_else(|| anyhow!("the disk's daemon has ended"))).collect()
    }
}

impl Responder {
    fn serve(&mut self) -> Result<()> {
        while let Some(alert) = self.daemon.receive()? {
            match alert {
                Alert::Mounted => self.device = Some(self.daemon.take_descriptor()?),
                Alert::Kill => self.kill()?,
                Alert::IoError => self.disk_kill.note_error(),
                Alert::Hit(hit) => {
                    // Start the reaction before notifying init, so that it can't overlap what init does next.
                    match hit.reaction {
                        Reaction::Kill => self.kill()?,
                        Reaction::PowerLoss { .. } => {
                            // Init silences the node again as it reacts, and reports any error then.
                            let _silence = network::silence();
                            self.kill()?
                        }
                        Reaction::Pause => self.freezer.begin()?,
                        Reaction::Hold => {
                            self.disk_kill.is_holding.store(true, SeqCst);
                            self.freezer.begin()?
                        }
                        Reaction::Report => {}
                    }
                    self.hits.send(Some(hit))?;
                    wake_init()?;
                }
            }
            self.daemon.send(&())?;
        }
        Ok(())
    }

    fn kill(&self) -> Result<()> {
        self.disk_kill.begin(&self.inspector);
        signal_all(Signal::SIGKILL)
    }
}

fn wake_init() -> Result<()> {
    Ok(kill(Pid::this(), Signal::SIGCHLD)?)
}
