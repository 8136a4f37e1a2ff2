//! Answers a write that failed or was cut short.
//!
//! The kernel has already copied the data into its cache, and may leave it there. The store would then read back bytes
//! that the disk never had, and that no sync saves. So those pages are dropped before the store gets its answer.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use disk_model::BLOCK;
use fuser::{INodeNo, Notifier};

use crate::{lock, wait};

/// The writer keeps its last page locked until it is answered, if that page was not in the cache. Such a page does not
/// stay there, so after this long the answer is given without waiting for it.
const LAST_PAGE_WAIT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Refusals {
    /// The notifier of the latest mount.
    pub kernel: Mutex<Option<Notifier>>,
    unanswered: Arc<AtomicUsize>,
}

impl Refusals {
    /// Uses a separate thread, since dropping a page waits for any read of it, which the caller may have to
    /// serve.
    pub fn answer(&self, ino: INodeNo, unwritten: Range<u64>, reply: impl FnOnce() + Send + 'static) {
        let (kernel, unanswered) = (lock(&self.kernel).clone(), self.unanswered.clone());
        // This fails only if the file is no longer cached at all.
        let drop_pages = move |range: Range<u64>| {
            let kernel = kernel.as_ref().filter(|_| !range.is_empty());
            kernel.map(|kernel| kernel.inval_inode(ino, range.start as i64, (range.end - range.start) as i64))
        };
        unanswered.fetch_add(1, SeqCst);
        thread::spawn(move || {
            let last_page = (unwritten.end - 1) / BLOCK * BLOCK;
            drop_pages(unwritten.start..last_page);
            let (done, is_done) = mpsc::channel();
            thread::spawn(move || done.send(drop_pages(last_page..unwritten.end)));
            let _ = is_done.recv_timeout(LAST_PAGE_WAIT);
            reply();
            unanswered.fetch_sub(1, SeqCst);
        });
    }

    pub fn await_answers(&self) -> Result<()> {
        wait::until(|| Ok(self.unanswered.load(SeqCst) == 0)).map(drop)
    }
}
