//! Chooses the kind of the next operation.

use std::time::Duration;

use plan::Workload;
use rand::Rng;

use crate::engine::job::Intent;
use crate::generate::load_shape::LoadShape;

pub struct Mix {
    /// Each intent with its cumulative weight. The writes come first.
    intents: Vec<(Intent, u64)>,
    write_weight: u64,
    total_weight: u64,
    read: Option<Intent>,
}

impl Mix {
    pub fn of(workload: &Workload) -> Mix {
        let mix = workload.mix();
        let read = Intent::read_of(workload.model).unwrap_or(Intent::Read);
        let weighted = [
            (Intent::Write, mix.write),
            (Intent::Cas { expect: None }, mix.cas),
            (Intent::Delete, mix.delete),
            (Intent::Append, mix.append),
            (Intent::Enqueue, mix.enqueue),
            (read, mix.read),
            (Intent::Dequeue, mix.dequeue),
        ];
        let mut total_weight = 0;
        let intents = weighted.map(|(intent, weight)| {
            total_weight += u64::from(weight);
            (intent, total_weight)
        });
        let write_weight = total_weight - u64::from(mix.read) - u64::from(mix.dequeue);
        Mix { intents: intents.into(), write_weight, total_weight, read: (mix.read > 0).then_some(read) }
    }

    /// The read of registers or lists, if the mix has it.
    pub fn read(&self) -> Option<Intent> {
        self.read
    }

    /// With a `burst_period`, writes take their share of the time, and not of each moment's operations.
    pub fn draw(&self, rng: &mut impl Rng, shape: &LoadShape, elapsed: Duration) -> Intent {
        let planned = self.write_weight as f64 / self.total_weight as f64;
        let write_share = planned + shape.tilt * planned.min(1.0 - planned);
        let phase = shape.burst_period.map(|period| elapsed.div_duration_f64(period).fract());
        let lots = match phase.or_else(|| (shape.tilt != 0.0).then(|| rng.random())) {
            None => 0..self.total_weight,
            Some(phase) if phase < write_share => 0..self.write_weight,
            Some(_) => self.write_weight..self.total_weight,
        };
        let lot = rng.random_range(lots);
        self.intents
            .iter()
            .find(|&&(_, sum)| lot < sum)
            .expect("the random number is below the total weight")
            .0
    }
}
