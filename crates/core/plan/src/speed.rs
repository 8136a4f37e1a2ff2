//! `store.speed`: what it does to the times in a plan, and which plans can't have it.
//!
//! A plan's file gives the lengths of faults and of leases by the store's clocks, so one file means the same at any speed.
//! A [`Plan`] value has them in true time, which is all that the nemesis, the checker and the verdict know. They are converted
//! as the file is read and as it is written. The store's limits are true time in both, since no work gets faster.

use std::time::{Duration, SystemTime};

use history::{GroupModel, Model, lock, ttl};

use crate::rules::{Checked, require};
use crate::{Adapter, Between, Fault, FaultKind, Faults, Plan, PlanError, Script, Step, Store};

const MAX_SPEED: u8 = 16;
/// The least that a packet can be delayed, or a sync slowed.
const SHORTEST_DELAY: Duration = Duration::from_millis(1);

/// Converts a true length of time at one speed to the true length that is as long to a store at another.
#[derive(Clone, Copy)]
struct Conversion {
    from: u8,
    to: u8,
}

impl Conversion {
    fn of(self, length: Duration) -> Duration {
        let to_the_store = length.saturating_mul(self.from.into());
        // This undoes the rounding of an earlier division, so a plan is saved with the times that it was written with.
        let lost = if self.from > 1 { (1000 - to_the_store.subsec_nanos() % 1000) % 1000 } else { 0 };
        to_the_store.saturating_add(Duration::from_nanos(lost.into())) / self.to.max(1).into()
    }

    fn range(self, Between { least, most }: Between, shortest: Duration) -> Between {
        Between { least: self.of(least).max(shortest), most: self.of(most).max(shortest) }
    }

    fn model(self, model: Model) -> Model {
        match model.group() {
            Some(GroupModel::Lock(it)) => lock::Settings { ttl: self.of(it.ttl), ..it }.into(),
            Some(GroupModel::Ttl(it)) => ttl::Settings { ttl: self.of(it.ttl), ..it }.into(),
            _ => model,
        }
    }

    fn script(self, script: &mut Script) {
        script.start = script.start.map(|start| self.of(start));
        script.cues_mut().for_each(|cue| cue.delay = self.of(cue.delay));
        // These are waits for the store's timers, such as an election's.
        let of_steps = script.steps.iter_mut().filter_map(|step| step.within.as_mut());
        for limit in of_steps.chain(script.events.values_mut().map(|event| &mut event.within)) {
            *limit = self.of(*limit);
        }
        for step in &mut script.steps {
            if step.fixed_length().is_some_and(|length| !length.is_zero() && length < Step::SHORTEST) {
                step.until = step.at.plus(Step::SHORTEST);
            }
            match &mut step.fault {
                Fault::Delay { by, .. } | Fault::SlowDisk { by, .. } => {
                    *by = self.of(*by).max(SHORTEST_DELAY)
                }
                Fault::ConnectionReset { every, .. } => *every = self.of(*every).max(Step::SHORTEST),
                _ => {}
            }
        }
    }

    fn plan(self, plan: &mut Plan) {
        if self.from == self.to {
            return;
        }
        let Plan { store, workload, faults, .. } = plan;
        store.sync_latency = self.range(store.sync_latency, Duration::ZERO);
        workload.model = self.model(workload.model);
        faults.hold = self.range(faults.hold, Step::SHORTEST);
        faults.quiet = self.range(faults.quiet, Duration::ZERO);
        faults.absence = faults.absence.map(|absence| self.of(absence));
        faults.scripts.iter_mut().for_each(|script| self.script(script));
        for (kind, tuning) in &mut faults.tune {
            tuning.hold = tuning.hold.map(|hold| self.range(hold, Step::SHORTEST));
            if matches!(kind, FaultKind::Delay | FaultKind::SlowDisk) {
                tuning.by = tuning.by.map(|by| self.range(by, SHORTEST_DELAY));
            }
        }
    }
}

impl Store {
    pub fn is_at_speed(&self) -> bool {
        self.speed > 1
    }

    /// How long it truly takes for the nodes' clocks to advance by `length`.
    pub fn true_time(&self, length: Duration) -> Duration {
        Conversion { from: 1, to: self.speed }.of(length)
    }

    /// Has the nodes' clocks gain from `now` on, if they are to run at speed.
    pub fn start_clocks(&mut self, now: SystemTime) {
        self.clock_origin = self.is_at_speed().then_some(now);
    }
}

impl Plan {
    /// The same test with the nodes' clocks at another speed. The load is lengthened if the faults no longer fit in it.
    pub fn at_speed(&self, speed: u8) -> Result<Plan, PlanError> {
        let mut plan = self.clone();
        plan.convert_to_store_time();
        plan.convert_to_true_time(Some(speed));
        plan.check().map(|()| plan)
    }

    /// Call it on a plan that has just been read. `speed` replaces the file's.
    pub(crate) fn convert_to_true_time(&mut self, speed: Option<u8>) {
        let (written, speed) = (self.store.speed, speed.unwrap_or(self.store.speed));
        (self.store.speed, self.store.clock_origin) = (speed, None);
        Conversion { from: 1, to: speed }.plan(self);
        if speed != written {
            // What was learned of the store's timing does not hold at another speed.
            self.faults.prior = Default::default();
        }
        if speed < written && !self.faults.kinds.is_all() {
            self.workload.duration = self.workload.duration.max(self.faults.least_duration());
        }
    }

    /// Call it on a plan that is about to be written.
    pub(crate) fn convert_to_store_time(&mut self) {
        self.store.clock_origin = None;
        Conversion { from: self.store.speed, to: 1 }.plan(self);
    }

    /// The model with its leases by the store's clocks, which is what an adapter asks for.
    pub fn model_for_adapters(&self) -> Model {
        Conversion { from: self.store.speed, to: 1 }.model(self.workload.model)
    }

    pub fn has_default_hold(&self) -> bool {
        let conversion = Conversion { from: 1, to: self.store.speed };
        self.faults.hold == conversion.range(Faults::default().hold, Step::SHORTEST)
    }
}

pub(crate) fn validate(plan: &Plan) -> Checked {
    let (speed, field) = (plan.store.speed, "store.speed");
    require!((1..=MAX_SPEED).contains(&speed), field, "give a speed from 1 to {MAX_SPEED}");
    // These clients send heartbeats at an interval that the server names, and count it in true time.
    let most = match plan.store.adapter {
        Adapter::Rabbitmq { .. } | Adapter::Kafka { .. } => 1,
        Adapter::Zookeeper { .. } => 4,
        _ => MAX_SPEED,
    };
    require!(
        speed <= most,
        field,
        "the store would end this adapter's sessions; give a speed of at most {most}"
    );
    require!(
        speed == 1 || plan.log_with_retention().is_none(),
        field,
        "a log's `retention` may be set in the store itself, and so can't be scaled; remove that, or give a speed of 1"
    );
    Ok(())
}
