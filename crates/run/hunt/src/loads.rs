//! Draws a load for each run of a hunt (swarm testing).
//!
//! A plan's load is all that its store is said to bear, so a drawn one stays within it. It has the same kinds of operation,
//! the same share of reads and the same sizes of value, and even its bursts are no faster than the plan's rate. The draw is
//! written into the run's plan, so whatever repeats the run repeats its load. journal/drawn-loads.md has the measurements.

use std::time::Duration;

use plan::{Distribution, Mix, Plan, Shaping, Workload};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

/// The stream of random numbers, which nothing else draws from the run's seed.
const STREAM: u64 = 0x10ad << 48;
/// The slowest and the fastest [light](Rates::Light) load.
const LIGHT_RATES: (u32, u32) = (40, 1000);
/// In true time a slower load leaves the search waiting for writes.
const MIN_TRUE_RATE: u32 = 100;
/// Above this rate a steeper distribution would give one key more concurrent requests than are quick to check.
const MAX_RATE_FOR_HOTTER_KEYS: u32 = 2000;
/// With more keys than this, a uniform distribution would store much more than the plan's.
const MAX_KEYS_FOR_UNIFORM: u64 = 10_000;
/// A shorter load has no time for an idle stretch or a backlog.
const MIN_LOAD_FOR_STRETCHES: Duration = Duration::from_secs(20);
const MAX_BACKLOG: Duration = Duration::from_secs(15);
/// Stores expire sessions and purge old data after minutes.
const MAX_IDLE: Duration = Duration::from_secs(600);
const MAX_IDLE_AFTER: Duration = Duration::from_secs(24 * 3600);

/// Which rates a hunt's runs may have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rates {
    /// Only the plan's.
    Fixed,
    /// In true time, where a lighter load gives a run no more episodes, and less data to move.
    #[default]
    NearThePlans,
    /// In virtual time. Most runs have the fastest rate, since a lighter load saves less CPU than it loses checkpoints and
    /// requests in flight (journal/simulated-search.md).
    Light,
}

/// Gives `plan` the load of its seed, unless it has a shape of its own or does not let its load vary.
pub fn draw_load(plan: &mut Plan, rates: Rates) {
    if !plan.workload.vary || plan.workload.shape.is_some() {
        return;
    }
    let mut rng = ChaCha8Rng::seed_from_u64(plan.seed);
    rng.set_stream(STREAM);
    let (workload, mut shape) = (&mut plan.workload, Shaping::default());
    if workload.model.group().is_none() {
        draw_keys(workload, &mut shape, &mut rng);
        workload.mix = Some(draw_writes(workload.mix(), &mut rng));
    }
    let has_time = workload.duration >= MIN_LOAD_FOR_STRETCHES;
    if rng.random_bool(0.5) && has_time && workload.mix().dequeue > 0 {
        let longest = MAX_BACKLOG.min(workload.duration / 4);
        shape.backlog = Some(log_uniform_time(&mut rng, Duration::from_secs(1), longest));
    }
    // An objective is promised at the plan's rate.
    let has_objectives = plan.store.objectives.latency.or(plan.store.objectives.recovery).is_some();
    if rates != Rates::Fixed && !has_objectives {
        draw_rate(workload, &mut shape, rates, &mut rng);
        // The plan's scripts may have been timed against each other.
        if rng.random_bool(0.25) && has_time && plan.faults.scripts.is_empty() {
            draw_idle(workload, &mut shape, &mut rng);
        }
    }
    workload.shape = Some(shape);
}

fn draw_keys(workload: &mut Workload, shape: &mut Shaping, rng: &mut ChaCha8Rng) {
    let shares = [(0.25, 0.25), (0.7, 0.1), (0.05, 0.7), (0.45, 0.45)];
    (shape.hot_share, shape.cold_share) = *shares.choose(rng).expect("there are shares");
    workload.distribution = match (rng.random_range(0..4), workload.distribution) {
        (0, Distribution::Zipf(_)) if workload.keys <= MAX_KEYS_FOR_UNIFORM => Distribution::Uniform,
        (1, planned) if (1..=MAX_RATE_FOR_HOTTER_KEYS).contains(&workload.rate) => match planned {
            Distribution::Uniform => Distribution::Zipf(0.99),
            Distribution::Zipf(exponent) => Distribution::Zipf(exponent.max(1.3)),
        },
        (_, planned) => planned,
    };
}

/// Shares the weight of a register's writes anew among the kinds that have any.
fn draw_writes(mix: Mix, rng: &mut ChaCha8Rng) -> Mix {
    let planned = [mix.write, mix.cas, mix.delete].map(f64::from);
    let drawn = planned.map(|weight| weight * log_uniform(rng, 0.4, 2.5));
    let scale = planned.iter().sum::<f64>() / drawn.iter().sum::<f64>();
    let [write, cas, delete] =
        drawn.map(|it| if it > 0.0 { ((it * scale).round() as u32).max(1) } else { 0 });
    Mix { write, cas, delete, ..mix }
}

fn draw_rate(workload: &mut Workload, shape: &mut Shaping, rates: Rates, rng: &mut ChaCha8Rng) {
    let (planned, (lightest, heaviest)) = (workload.rate, LIGHT_RATES);
    let (peak, least, steady_chance, shares) = match rates {
        Rates::Light => {
            (if planned == 0 { heaviest } else { planned.min(heaviest) }, lightest, 0.85, (0.05, 0.3))
        }
        _ => (planned, MIN_TRUE_RATE.max(planned / 5), 0.4, (0.3, 0.7)),
    };
    workload.rate = peak;
    if !rng.random_bool(steady_chance) && least <= peak / 2 {
        workload.rate = log_uniform(rng, least.into(), (peak / 2).into()).round() as u32;
        shape.burst_rate = Some(peak);
        shape.burst_share = (100.0 * log_uniform(rng, shares.0, shares.1)).round() / 100.0;
    }
}

/// One short stretch, in the middle of the load. A simulation also has [long ones](crate::idle_stretches).
fn draw_idle(workload: &Workload, shape: &mut Shaping, rng: &mut ChaCha8Rng) {
    let (shortest, longest) = (Duration::from_secs(1), MAX_IDLE.min(workload.duration / 8));
    shape.idle = Some(log_uniform_time(rng, shortest, longest));
    shape.idle_after = Duration::from_secs(workload.duration.as_secs() / 2).min(MAX_IDLE_AFTER);
}

fn log_uniform(rng: &mut ChaCha8Rng, least: f64, most: f64) -> f64 {
    least * (most / least).powf(rng.random())
}

/// In whole seconds.
fn log_uniform_time(rng: &mut ChaCha8Rng, least: Duration, most: Duration) -> Duration {
    Duration::from_secs(log_uniform(rng, least.as_secs_f64(), most.as_secs_f64()).round() as u64)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use plan::Overrides;

    use super::*;

    fn plan(fields: &str, seed: u64) -> Plan {
        let text = format!(
            "{fields}\nstore.nodes = 3\nstore.port = 1\nstore.command = ['db']\nstore.adapter.kind = 'refstore'"
        );
        Plan::parse(&text, Path::new("plan.toml"), &Overrides { seed: Some(seed), ..Overrides::default() })
            .unwrap()
    }

    fn drawn(fields: &str, rates: Rates) -> Vec<Plan> {
        let of_seed = |seed| {
            let mut plan = plan(fields, seed);
            draw_load(&mut plan, rates);
            plan
        };
        (0..100).map(of_seed).collect()
    }

    #[test]
    fn a_drawn_load_is_a_valid_plan_within_the_users_and_survives_being_saved() {
        for model in ["register", "append", "fifo-queue", "at-least-once-queue", "lock"] {
            for (rate, duration) in [(0, "1m"), (1, "20s"), (90, "10s"), (1000, "1m"), (40_000, "30d")] {
                let fields =
                    format!("workload = {{ model = '{model}', rate = {rate}, duration = '{duration}' }}");
                let planned = plan(&fields, 0).workload;
                for plan in [Rates::NearThePlans, Rates::Light].into_iter().flat_map(|it| drawn(&fields, it))
                {
                    let saved = Plan::parse(&plan.to_toml().unwrap(), Path::new(""), &Overrides::default());
                    assert_eq!(saved.unwrap(), plan);
                    let load = plan.workload;
                    assert!(rate == 0 || (1..=rate).contains(&load.peak_rate()), "{load:?}");
                    assert_eq!(load.required_operations(), planned.required_operations());
                    assert_eq!((load.mix().read, load.duration), (planned.mix().read, planned.duration));
                }
            }
        }
    }

    #[test]
    fn the_seeds_reach_every_sort_of_load_and_each_seed_has_one() {
        let fields = "workload.model = 'fifo-queue'";
        let plans = drawn(fields, Rates::NearThePlans);
        assert_eq!(plans, drawn(fields, Rates::NearThePlans));
        let sorts: [fn(&Workload) -> bool; 6] = [
            |load| load.shaping().hot_share > 0.5,
            |load| load.shaping().cold_share > 0.5,
            |load| load.distribution == Distribution::Uniform,
            |load| load.peak_rate() > load.rate,
            |load| load.shaping().backlog.is_some(),
            |load| load.shaping().idle.is_some(),
        ];
        for has_it in sorts {
            assert!((10..=70).contains(&plans.iter().filter(|plan| has_it(&plan.workload)).count()));
        }
    }

    #[test]
    fn light_loads_are_light_whatever_the_plans_rate() {
        for plan in
            ["workload.rate = 0", "workload.rate = 40000"].iter().flat_map(|it| drawn(it, Rates::Light))
        {
            assert!(plan.workload.rate >= 40 && plan.workload.peak_rate() <= 1000, "{:?}", plan.workload);
        }
    }

    #[test]
    fn most_simulated_runs_have_the_plans_rate_throughout() {
        let plans = drawn("workload.rate = 500", Rates::Light);
        assert!((70..100).contains(&plans.iter().filter(|plan| plan.workload.rate == 500).count()));
    }

    #[test]
    fn a_fixed_rate_or_an_objective_leaves_the_rate_steady() {
        for plan in
            [drawn("", Rates::Fixed), drawn("store.objectives.latency = '50ms'", Rates::Light)].concat()
        {
            let load = plan.workload;
            assert_eq!((load.rate, load.peak_rate(), load.shaping().idle), (1000, 1000, None));
        }
    }

    #[test]
    fn a_plan_can_keep_its_load() {
        for fields in ["workload.vary = false", "workload.shape = {}"] {
            assert!(drawn(fields, Rates::Light).iter().all(|it| it.workload == plan(fields, 0).workload));
        }
    }
}
