//! The checks of a machine's disk and memory.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use plan::ByteSize;
use sandbox::health::{Cause, Monitor};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

use super::Problems;
use crate::server::Config;
use crate::server::folder::Space;

pub const SPACE_CHECK: &str = "disk-space";
pub const MEMORY_CHECK: &str = "memory";
/// Enough for a small run's logs, record and shipped files.
const MIN_FREE_BYTES: u64 = 64 << 20;
const STALL: Duration = Duration::from_secs(15);
const SYNC_TRIES: usize = 5;

#[derive(Default)]
pub struct HostCheck {
    /// A check that is still blocked on a stalled disk. No second check starts until it returns.
    pending: Option<JoinHandle<anyhow::Result<(Space, Problems)>>>,
    space: Space,
}

impl HostCheck {
    /// A run's own load slows syncs, so their time counts only if the machine `is_free`.
    pub async fn run(&mut self, config: &Config, is_free: bool) -> (Space, Problems) {
        let folders = [config.folders.root().to_owned(), config.folders.disks()];
        let max_sync_time = if is_free { config.limits.max_sync_time } else { Duration::MAX };
        let check =
            self.pending.get_or_insert_with(|| spawn_blocking(move || check(&folders, max_sync_time)));
        let found = timeout(STALL, check).await;
        self.pending.take_if(|_| found.is_ok());
        let (check, why) = match found.map(|joined| joined?) {
            Ok(Ok((space, problems))) => {
                self.space = space;
                return (space, problems);
            }
            Ok(Err(error)) => ("disk-errors", format!("{error:#}")),
            Err(_) => ("disk-speed", format!("a write has not finished in {STALL:?}")),
        };
        (self.space, [(check.to_owned(), why)].into())
    }
}

fn check(folders: &[PathBuf; 2], max_sync_time: Duration) -> anyhow::Result<(Space, Problems)> {
    let (monitor, space) = (Monitor::start(folders)?, Space::at(&folders[0])?);
    let (mut reports, mut quickest) = (Vec::new(), Duration::MAX);
    for _ in 0..SYNC_TRIES {
        let began = Instant::now();
        reports = monitor.check();
        quickest = quickest.min(began.elapsed());
        if quickest <= max_sync_time {
            break;
        }
    }
    let named =
        reports.into_iter().map(|report| (name_of(report.problem.cause).to_owned(), report.problem.detail));
    let mut problems: Problems = named.collect();
    if space.free < MIN_FREE_BYTES {
        problems
            .insert(SPACE_CHECK.into(), format!("{} free in {}", ByteSize(space.free), folders[0].display()));
    }
    if quickest > max_sync_time {
        problems
            .insert("disk-speed".into(), format!("the quickest of {SYNC_TRIES} syncs took {quickest:.0?}"));
    }
    Ok((space, problems))
}

fn name_of(cause: Cause) -> &'static str {
    match cause {
        Cause::DiskFull => SPACE_CHECK,
        Cause::DiskStall => "disk-speed",
        Cause::OomKill | Cause::LowMemory => MEMORY_CHECK,
        // A monitor with no nodes reports no other kind of problem.
        _ => "disk-errors",
    }
}
