//! Init's third thread, which reads the store's `/proc` on behalf of [the second](super::alerts).
//!
//! A read of a process's `status` holds its memory for a moment. If the process ends just then, the reader is left to write
//! its mapped files back, and so waits for the disk. The second thread must never do that, since the disk waits for it.

use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use nix::sched::{CloneFlags, unshare};

use super::launch;

/// A look takes under a millisecond, so one that takes this long is waiting for the disk.
const TIMEOUT: Duration = Duration::from_secs(2);

pub struct Inspector(Sender<Box<dyn FnOnce() + Send>>);

impl Inspector {
    pub fn start() -> Result<Inspector> {
        let ((inspector, looks), (ready, is_ready)) = (mpsc::channel(), mpsc::channel());
        let inspector = Inspector(inspector);
        thread::Builder::new().spawn(move || {
            // A thread that waits for the disk must not keep the daemon from seeing init's end.
            let own_table = unshare(CloneFlags::CLONE_FILES).map_err(Into::into);
            let _ = ready.send(own_table.and_then(|()| launch::close_descriptors_but(None)));
            looks.into_iter().for_each(|look| look());
        })?;
        is_ready.recv()??;
        Ok(inspector)
    }

    /// `None` if the `look` has not returned in time. It can use no descriptor that it has not opened.
    pub fn run<T: Send + 'static>(&self, look: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let (answer, answered) = mpsc::channel();
        self.0.send(Box::new(move || _ = answer.send(look()))).ok()?;
        answered.recv_timeout(TIMEOUT).ok()
    }
}
