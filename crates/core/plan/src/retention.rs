//! How long a log must keep a message in true time, when the plan makes the store's clocks wrong.
//!
//! A store measures a message's age by its own clocks, and the checker by the reference clock.

use std::time::Duration;

use history::{GroupModel, Model, log};

use crate::{Between, Fault, FaultKind, Plan};

const CLOCK_JUMP: Between = Between::millis(500, 300_000);
/// A jump back and a jump forward then leave half of the retention.
const RETENTION_PER_JUMP: u32 = 4;

impl Plan {
    /// For how long before its beginning a backup may lack acknowledged writes.
    pub fn backup_lag(&self) -> std::time::Duration {
        match self.workload.model.group() {
            Some(GroupModel::Eventual(settings)) => settings.backup_lag(),
            _ => Default::default(),
        }
    }

    /// The model that the history is held to. A log's `retention` is shortened by what the clock faults can add to the age
    /// of a message. A pass must hold without the jumps' help, until the run knows when they were. The same goes for
    /// restores.
    pub fn checked_model(&self) -> Model {
        if let Some(GroupModel::Eventual(settings)) = self.workload.model.group() {
            let (restores_unknown, restores) = (self.store.has_restore(), Default::default());
            return history::eventual::Settings { restores_unknown, restores, ..settings }.into();
        }
        if let Some(GroupModel::Bank(settings)) = self.workload.model.group() {
            return history::bank::Settings { opens_at_zero: true, ..settings }.into();
        }
        let Some((settings, retention)) = self.log_with_retention() else { return self.workload.model };
        let left = retention.checked_sub(self.span_of_jumps()).filter(|left| !left.is_zero());
        let retention_without_jumps =
            left.is_some_and(|left| left < retention).then(|| self.least_true_time(retention));
        let retention = Some(self.least_true_time(left.unwrap_or(retention)));
        let clock_jumps = Default::default();
        log::Settings {
            retention,
            retention_without_jumps,
            jumps_span_retention: left.is_none(),
            clock_jumps,
            ..settings
        }
        .into()
    }

    /// How far a drawn `clock-jump` or `clock-strobe` moves a clock, unless the plan tunes that.
    pub fn default_clock_jump(&self) -> Between {
        let limit = self.log_with_retention().map(|(_, retention)| retention / RETENTION_PER_JUMP);
        let most = CLOCK_JUMP.most.min(limit.unwrap_or(Duration::MAX)).max(Duration::from_millis(2));
        Between { least: CLOCK_JUMP.least.min(most / 2), most }
    }

    pub(crate) fn log_with_retention(&self) -> Option<(log::Settings, Duration)> {
        let Model::Group(GroupModel::Log(settings)) = self.workload.model else { return None };
        Some((settings, settings.retention.filter(|retention| !retention.is_zero())?))
    }

    /// From the largest jump back to the largest jump forward.
    fn span_of_jumps(&self) -> Duration {
        let faults = &self.faults;
        let scripted =
            faults.scripts.iter().flat_map(|script| &script.steps).filter_map(|step| match step.fault {
                Fault::ClockJump { by, .. } | Fault::ClockStrobe { by, .. } => Some(by.nanos),
                _ => None,
            });
        let kinds = [FaultKind::ClockJump, FaultKind::ClockStrobe];
        let drawn = kinds.into_iter().filter(|kind| faults.kinds.contains(kind)).flat_map(|kind| {
            let by = faults.tune.get(&kind).and_then(|tuning| tuning.by).unwrap_or(self.default_clock_jump());
            let most = i64::try_from(by.most.as_nanos()).unwrap_or(i64::MAX);
            [-most, most]
        });
        let (back, forward) =
            scripted.chain(drawn).fold((0, 0), |(least, most), by| (by.min(least), by.max(most)));
        Duration::from_nanos(forward.abs_diff(back))
    }

    /// The least true time in which a clock that does not jump can advance by `duration`. A jump moves the wall clock
    /// and a rate the monotonic clock, and a store may use both.
    fn least_true_time(&self, duration: Duration) -> Duration {
        let has_rate = self.faults.planned_kinds().contains(&FaultKind::ClockRate);
        let fast = if has_rate { self.store.tolerates.clock_rate_percent() } else { 0 };
        duration - duration / (100 + u32::from(fast)) * u32::from(fast)
    }
}
