//! Passes what a program prints on standard error to this process's log, within a limit that protects the disk.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::time::Instant;
use tracing::{info, warn};

use super::child::Output;

/// Once this much has been logged, only one line in each [`THROTTLED_INTERVAL`] is.
const UNTHROTTLED_BYTES: usize = 8 << 20;
const THROTTLED_INTERVAL: Duration = Duration::from_secs(1);
/// A longer line is split.
const LONGEST_LINE: u64 = 1000;
/// What the log adds to each line: a time, a level and a module.
const PREFIX_BYTES: usize = 80;

/// Clones share the limit, so that a program gains nothing by restarting.
#[derive(Clone, Default)]
pub struct Log(Arc<Mutex<Throttle>>);

#[derive(Default)]
struct Throttle {
    logged_bytes: usize,
    last_logged: Option<Instant>,
}

impl Log {
    /// Returns the last line, once the program has closed its standard error.
    pub async fn pass_on(self, stderr: Output) -> Option<String> {
        let (mut stderr, mut line, mut last) = (BufReader::new(stderr), Vec::new(), Vec::new());
        while let Ok(1..) = (&mut stderr).take(LONGEST_LINE).read_until(b'\n', &mut line).await {
            if self.0.lock().admits(line.len(), Instant::now()) {
                info!("adapter: {}", String::from_utf8_lossy(line.trim_ascii_end()));
            }
            std::mem::swap(&mut line, &mut last);
            line.clear();
            // Reading from the buffer never yields, and a flood must not hold up the load.
            tokio::task::consume_budget().await;
        }
        (!last.is_empty()).then(|| format!("{:.200}", String::from_utf8_lossy(last.trim_ascii_end())))
    }
}

impl Throttle {
    fn admits(&mut self, bytes: usize, now: Instant) -> bool {
        if self.logged_bytes < UNTHROTTLED_BYTES {
            self.logged_bytes += PREFIX_BYTES + bytes;
            return true;
        }
        match self.last_logged {
            Some(last) if now - last < THROTTLED_INTERVAL => return false,
            Some(_) => {}
            None => {
                warn!("the adapter's program has logged {UNTHROTTLED_BYTES} bytes; keeping one line a second")
            }
        }
        self.last_logged = Some(now);
        true
    }
}
