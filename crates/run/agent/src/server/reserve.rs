//! How much of a machine's reserve of disk space one team's runs may take.
//!
//! A run that dies leaves its only copy on its machines, and that is never deleted. So the bound is on what is written:
//!
//! - Logs and saved disks take at most a sixteenth of the reserve. No verdict needs them.
//! - A team whose unarchived runs hold over a quarter of it gets no new run here.
//! - A team's records and `/shared` may take seven eighths. A run that takes more is stopped here, so the rest is left for other teams.
//!
//! A local agent has one run and no other team, so none of this applies to it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use coordination::{RunId, Team};
use plan::ByteSize;
use record::Record;
use tokio::time::sleep;

use super::folder::{self, Space, allocated_under, size_of};
use super::{Config, Folders, blocking, headroom};
use crate::DiskUse;
use crate::archive::{Archive, Staging};

/// However full the disk is, a log has room for the lines that explain a crash.
const MIN_LOG_BYTES: u64 = 1 << 20;
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// Measuring a team's runs reads thousands of inodes.
const MEASURE_INTERVAL: Duration = Duration::from_secs(1);
/// How many of a team's runs an error names.
const RUNS_NAMED: usize = 3;

/// The state of a machine's reserve at one time.
#[derive(Clone, Copy)]
pub struct Reserve {
    bytes: u64,
    free: u64,
}

impl Reserve {
    pub fn of(config: &Config, space: Space) -> Reserve {
        let bytes = if let Folders::Fleet(_) = config.folders { space.reserve(config.reserve) } else { 0 };
        Reserve { bytes, free: space.free }
    }

    async fn now(config: &Config) -> Result<Reserve> {
        let root = config.folders.root().to_owned();
        Ok(Reserve::of(config, blocking(move || Space::at(&root)).await?))
    }

    /// The free space that a run may use, if its team's runs have `team_bytes` here.
    pub fn room_for_run(self, team_bytes: u64) -> u64 {
        self.room_within(self.bytes / 8 * 7, team_bytes).min(self.free)
    }

    /// The limit on a new log or saved disk, of a team whose runs have `team_bytes` here.
    fn room_for_diagnostics(self, team_bytes: u64) -> u64 {
        self.room_within(self.bytes / 16, team_bytes).min(self.free / 4)
    }

    /// The space above the reserve, and what is left of the team's `share` of it.
    fn room_within(self, share: u64, team_bytes: u64) -> u64 {
        self.free.saturating_sub(self.bytes) + share.saturating_sub(self.held_by(team_bytes))
    }

    /// How much of the reserve would be free without files of that size.
    fn held_by(self, bytes: u64) -> u64 {
        bytes.min(self.bytes.saturating_sub(self.free))
    }

    fn is_crowded_by(self, bytes: u64) -> bool {
        self.held_by(bytes) > self.bytes / 4
    }

    fn is_exhausted_by(self, bytes: u64) -> bool {
        self.held_by(bytes) > self.bytes / 8 * 7
    }
}

/// The limit on a saved disk of the team's. `None` for a local agent.
pub async fn max_saved_disk_bytes(config: &Config, team: &Team) -> Result<Option<u64>> {
    let Folders::Fleet(_) = config.folders else { return Ok(None) };
    let (reserve, team_bytes) = measure(config, team).await?;
    Ok(Some(reserve.room_for_diagnostics(team_bytes)))
}

/// Whether files of that size hold over a quarter of the reserve.
pub async fn is_crowded_by(config: &Config, bytes: u64) -> Result<bool> {
    Ok(Reserve::now(config).await?.is_crowded_by(bytes))
}

pub async fn room_for_run(config: &Config, team: &Team) -> Result<u64> {
    measure(config, team).await.map(|(reserve, team_bytes)| reserve.room_for_run(team_bytes))
}

pub async fn disk_use(config: &Config, team: &Team, run: &RunId) -> Result<DiskUse> {
    let (folder, room) = (config.folders.run(team, run), room_for_run(config, team).await?);
    let nodes = config.folders.is_fleet().then(|| config.folders.disks().join(format!("{team}/{run}")));
    blocking(move || {
        let (run, record) = (allocated_under(&folder), size_of(&folder.join(Record::FOLDER)));
        let staged = Staging::of(&folder).bytes();
        // The nodes' disks may be on a file system of their own.
        Ok(match nodes.filter(|nodes| nodes.exists()) {
            Some(nodes) => DiskUse {
                run: run + allocated_under(&nodes),
                record,
                staged,
                room: room.min(Space::at(&nodes)?.free),
            },
            None => DiskUse { run, record, staged, room },
        })
    })
    .await
}

/// The reserve, and the size of the team's runs if that matters.
async fn measure(config: &Config, team: &Team) -> Result<(Reserve, u64)> {
    let reserve = Reserve::now(config).await?;
    Ok((reserve, if reserve.free < reserve.bytes { total(&runs_of(config, team).await?) } else { 0 }))
}

pub async fn max_log_bytes(config: &Config, team: &Team) -> Result<Option<u64>> {
    Ok(max_saved_disk_bytes(config, team).await?.map(|bytes| bytes.max(MIN_LOG_BYTES)))
}

/// Why the team may not start `run` here, if it may not.
pub async fn objection(config: &Config, team: &Team, run: &RunId) -> Result<Option<String>> {
    let reserve = Reserve::now(config).await?;
    if !reserve.is_crowded_by(u64::MAX) {
        return Ok(None);
    }
    let mut runs = runs_of(config, team).await?;
    // A team writes its archive's entries, so they count for nothing once it has used up its share.
    if !reserve.is_exhausted_by(total(&runs)) {
        // A run that has begun here is not new, and its own record may be what has reached the reserve.
        if runs.iter().any(|(other, bytes)| other == run && *bytes > 0) {
            return Ok(None);
        }
        let mut unarchived = Vec::new();
        for (other, bytes) in runs {
            let entry = Archive::of_team(&config.access, team, &other).entry().await.ok().flatten();
            if entry.is_none_or(|entry| !entry.value.coverage.includes(&config.name)) {
                unarchived.push((other, bytes));
            }
        }
        runs = unarchived;
    }
    Ok(reserve.is_crowded_by(total(&runs)).then(|| explain(config, team, reserve, &runs)))
}

/// Returns, with the reason, once the team's runs have taken more than their share of the reserve.
pub async fn await_exhaustion(config: &Config, team: &Team) -> String {
    let (mut spare, cores) = (0, headroom::cores());
    loop {
        sleep(headroom::time_to_use(spare, cores, MIN_INTERVAL)).await;
        let reserve = Reserve::now(config).await.ok();
        spare = reserve.map_or(0, |reserve| reserve.free.saturating_sub(reserve.bytes));
        let Some(reserve) = reserve.filter(|reserve| reserve.is_exhausted_by(u64::MAX)) else { continue };
        // If something else has filled the disk, the machine's own checks report it.
        match runs_of(config, team).await {
            Ok(runs) if reserve.is_exhausted_by(total(&runs)) => {
                return explain(config, team, reserve, &runs);
            }
            _ => sleep(MEASURE_INTERVAL).await,
        }
    }
}

fn explain(config: &Config, team: &Team, reserve: Reserve, runs: &[(RunId, u64)]) -> String {
    let largest: Vec<_> = runs.iter().take(RUNS_NAMED).map(|(run, _)| run.as_str()).collect();
    format!(
        "team {team}'s runs hold {} of {}'s reserve of {}; archive the largest ({}) with \
         `faultline fleet fetch RUN --archive`, or remove them with `faultline fleet delete RUN`",
        ByteSize(reserve.held_by(total(runs))),
        config.name,
        ByteSize(reserve.bytes),
        largest.join(", ")
    )
}

/// The team's runs that have a folder here, with their sizes, the largest first.
async fn runs_of(config: &Config, team: &Team) -> Result<Vec<(RunId, u64)>> {
    let folder: PathBuf = config.folders.root().join(folder::RUNS).join(team.as_str());
    let (folders, team) = (config.folders.clone(), team.clone());
    blocking(move || {
        let with_size = |run: RunId| {
            (run.clone(), size_of(&folder.join(run.as_str())) + folders.shared_bytes(&team, &run))
        };
        let mut runs: Vec<_> = folder::names_in(&folder)?.into_iter().map(with_size).collect();
        runs.sort_by_key(|(_, bytes)| std::cmp::Reverse(*bytes));
        Ok(runs)
    })
    .await
}

fn total(runs: &[(RunId, u64)]) -> u64 {
    runs.iter().map(|(_, bytes)| bytes).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_team_has_room_for_logs_on_a_disk_that_others_have_filled() {
        let with_free = |free| Reserve { bytes: 1600, free };
        assert_eq!(with_free(10_000).room_for_diagnostics(5000), 2500);
        assert_eq!(with_free(1600).room_for_diagnostics(5000), 100);
        assert_eq!(with_free(800).room_for_diagnostics(0), 100);
        assert_eq!(with_free(1500).room_for_diagnostics(5000), 0);
    }

    #[test]
    fn what_one_team_must_leave_of_the_reserve_is_offered_to_the_others() {
        let with_free = |free| Reserve { bytes: 1600, free };
        assert_eq!(with_free(10_000).room_for_run(5000), 9800);
        assert_eq!([0, 400].map(|team_bytes| with_free(1200).room_for_run(team_bytes)), [1200, 1000]);
        assert_eq!([0, 5000].map(|team_bytes| with_free(200).room_for_run(team_bytes)), [200, 0]);
    }
}
