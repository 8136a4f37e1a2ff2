//! Keeps a run within its machines' disks during its load.
//!
//! A full disk leaves a gap in the record, or stops the store. The [estimate](crate::disk_needs) can't know how large a store's
//! replies are or what else fills the disk, so the load is ended while there is still room to finish.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use agent::DiskUse;
use anyhow::Result;
use coordination::{MachineName, RoleKind};
use futures::future::join_all;
use plan::{ByteSize, Plan};
use results::Phase;
use tokio::time::{Instant, sleep, timeout};

use crate::Mode;
use crate::placement::{Slot, tester_machines};
use crate::run::Run;

/// The load is ended this long before it would fill the disk, which covers its last operations and a slow measurement.
const HORIZON: Duration = Duration::from_secs(20);
const MIN_AVERAGING_TIME: Duration = Duration::from_secs(5);
/// A machine with less reports a full disk.
const MIN_FREE_BYTES: u64 = 16 << 20;
const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// A measurement lists thousands of files late in a long run, so it is rare while every disk has room.
const MAX_INTERVAL: Duration = Duration::from_secs(10);
/// Between two measurements, a run is assumed to write no faster than this.
const MAX_BYTES_PER_S: u64 = 200 << 20;

/// One machine's use of its disk, since the leader first measured it.
struct Growth {
    began: Instant,
    first: DiskUse,
    latest: DiskUse,
}

impl Growth {
    /// An average, since a store may allocate a large file at once.
    fn bytes_per_s(&self) -> u64 {
        let elapsed = self.began.elapsed().max(MIN_AVERAGING_TIME);
        (self.latest.run.saturating_sub(self.first.run) as f64 / elapsed.as_secs_f64()) as u64
    }

    /// The room that would be left after the next moments of a load of that `duration`, and after completing a
    /// `whole_copy` of the record.
    fn spare(&self, duration: Duration, whole_copy: u64) -> u64 {
        let horizon = duration.saturating_sub(self.began.elapsed()).clamp(MIN_AVERAGING_TIME, HORIZON);
        let uncollected = whole_copy.saturating_sub(self.latest.staged);
        self.latest.room.saturating_sub(MIN_FREE_BYTES + self.bytes_per_s() * horizon.as_secs() + uncollected)
    }
}

impl Run {
    /// Ends the load once one of the run's machines has only the room that the rest of the run needs.
    pub(crate) async fn watch_disk_room(&self) -> Result<Infallible> {
        let Plan { workload, tester, .. } = &self.run_spec.plan;
        let is_loading = || self.phase() == Phase::Loading && self.state().problems.is_empty();
        let mut growths = BTreeMap::new();
        self.until(|state| state.phase >= Phase::Loading).await;
        while is_loading() {
            growths = self.measure_disks(growths).await;
            let all_copies: u64 = growths.values().map(|growth| growth.latest.record).sum();
            let testers = tester_machines(&self.machines.layout(), self.run_spec.mode);
            let collectors = self.machines_that_collect();
            let spare = |(machine, growth): (&MachineName, &Growth)| match testers.contains(machine) {
                true if collectors.contains(machine) => {
                    growth.spare(workload.duration, all_copies / u64::from(tester.copies))
                }
                true => growth.spare(workload.duration, 0),
                // A node's disk that is full already is an incident, which a fresh cluster may get over.
                false if growth.latest.room < MIN_FREE_BYTES => u64::MAX,
                false => growth.spare(workload.duration, 0),
            };
            if let Some((machine, growth)) = growths.iter().find(|&it| spare(it) == 0)
                && is_loading()
            {
                self.note_problem(why_ended(machine, growth)).await?;
            }
            let least = growths.iter().map(spare).min().unwrap_or_default();
            sleep(Duration::from_secs(least / MAX_BYTES_PER_S).clamp(MIN_INTERVAL, MAX_INTERVAL)).await;
        }
        std::future::pending().await
    }

    /// Each of a fleet's controllers keeps a copy of the record. A local run's recorders write into its folder.
    fn machines_that_collect(&self) -> Vec<MachineName> {
        let collects = |slot: &Slot| slot.kind == RoleKind::Controller && self.run_spec.mode == Mode::Fleet;
        let live = self.roles.live.borrow();
        live.iter().filter(|(slot, _)| collects(slot)).map(|(_, it)| it.instance.machine.clone()).collect()
    }

    /// Leaves out a machine that does not answer, which is the supervisor's concern.
    async fn measure_disks(&self, earlier: BTreeMap<MachineName, Growth>) -> BTreeMap<MachineName, Growth> {
        let measure = async |machine: MachineName| {
            let latest =
                timeout(MAX_INTERVAL, self.machines.agent(&machine).ok()?.disk_use()).await.ok()?.ok()?;
            let (began, first) =
                earlier.get(&machine).map_or((Instant::now(), latest), |it| (it.began, it.first));
            Some((machine, Growth { began, first, latest }))
        };
        let machines = self.machines.layout().places.into_iter().map(|place| place.machine.name);
        join_all(machines.map(measure)).await.into_iter().flatten().collect()
    }
}

fn why_ended(machine: &MachineName, growth: &Growth) -> String {
    format!(
        "the load was ended before the disk of machine {machine} filled up: it has {} free, and the run's files there \
         have {} and grow by {} a second; make room, or lower the rate or the duration",
        ByteSize(growth.latest.room),
        ByteSize(growth.latest.run),
        ByteSize(growth.bytes_per_s())
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_machine_keeps_room_for_its_growth_and_for_the_record_that_it_may_collect() {
        let used = |run| DiskUse { run, record: 900, staged: 300, room: MIN_FREE_BYTES + 10_000 };
        let growth = Growth { began: Instant::now(), first: used(1000), latest: used(2000) };
        sleep(Duration::from_secs(10)).await;
        let spare = |duration_s, whole_copy| growth.spare(Duration::from_secs(duration_s), whole_copy);
        assert_eq!(spare(3600, 150), 10_000 - 100 * 20);
        assert_eq!(spare(3600, 900), 10_000 - 100 * 20 - 600);
        assert_eq!(spare(17, 150), 10_000 - 100 * 7);
    }
}
