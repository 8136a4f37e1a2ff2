//! Measures the simulated engine's speed, and whether its replays are identical. `README.md` says how to run it.

#![allow(dead_code, reason = "the tests use more of these modules")]

#[path = "../../crates/sim/sim-runtime/tests/simulated/cluster.rs"]
mod cluster;
#[path = "../../crates/sim/sim-runtime/tests/simulated/rig.rs"]
mod rig;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use clap::{Parser, Subcommand, ValueEnum};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use nix::unistd::Pid;
use sim_supervisor::{Config, pin_to_current_core};

use crate::cluster::{Cluster, Store};
use crate::rig::{Programs, seconds};

#[derive(Parser)]
struct Options {
    store: StoreName,
    #[command(subcommand)]
    measure: Measure,
    /// Operations a virtual second.
    #[arg(long, default_value_t = 100, global = true)]
    rate: u32,
    #[arg(long, default_value_t = 1, global = true)]
    seed: u64,
    /// Another build of the store.
    #[arg(long, global = true)]
    program: Option<std::path::PathBuf>,
    /// Cargo passes this.
    #[arg(long, hide = true, global = true)]
    bench: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum StoreName {
    Refstore,
    Etcd,
    Redis,
    Blind,
}

#[derive(Subcommand)]
enum Measure {
    /// Virtual seconds for each CPU-second, under load with no fault.
    Speed {
        #[arg(long, default_value_t = 60)]
        seconds: u64,
    },
    /// The calls and traps of one virtual second under load, by name.
    Calls,
    /// Repeats one seed with faults, on each core in turn. Every second run shares its core with a busy loop.
    Replays {
        #[arg(default_value_t = 100)]
        count: usize,
    },
    /// Runs that many seeds with faults, and stops at a wrong read, a crash or a call that is not emulated.
    Seeds {
        #[arg(default_value_t = 100)]
        count: u64,
    },
}

fn main() {
    let options = Options::parse();
    let mut store = match options.store {
        StoreName::Refstore => Store::refstore(5),
        StoreName::Etcd => Store::etcd(),
        StoreName::Redis => Store::redis(),
        StoreName::Blind => Store::blind(),
    };
    store.program = options.program.unwrap_or(store.program);
    let programs = Programs::build(&["client"]);
    let start = |seed| Cluster::start(&store, &programs, &Config::new(seed));
    let run_with_faults = |seed| {
        let mut cluster = start(seed);
        cluster.await_service(options.rate);
        cluster.suffer_faults(options.rate);
        cluster
    };
    match options.measure {
        Measure::Speed { seconds } => speed(|| start(options.seed), seconds, options.rate),
        Measure::Calls => calls(
            Cluster::start(&store, &programs, &Config { lists_calls: true, ..Config::new(options.seed) }),
            options.rate,
        ),
        Measure::Replays { count } => replays(count, || run_with_faults(options.seed).rig.simulation.trace()),
        Measure::Seeds { count } => {
            pin_to_current_core().unwrap();
            for seed in options.seed..options.seed + count {
                let mut cluster = run_with_faults(seed);
                cluster.await_service(options.rate);
                println!("seed {seed}: {} served, {} failed", cluster.served, cluster.failed);
            }
        }
    }
}

/// The user and system time of this process, and of its children that have ended.
fn cpu_seconds() -> [f64; 2] {
    [UsageWho::RUSAGE_SELF, UsageWho::RUSAGE_CHILDREN].map(|who| {
        let usage = getrusage(who).unwrap();
        (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6
    })
}

fn speed<'a>(start: impl Fn() -> Cluster<'a>, virtual_seconds: u64, rate: u32) {
    pin_to_current_core().unwrap();
    let run = |load| {
        let (before, mut cluster) = (cpu_seconds(), start());
        cluster.load(seconds(load), rate);
        let (served, counters) = (cluster.served, cluster.rig.simulation.counters());
        cluster.rig.simulation.finish().unwrap();
        let after = cpu_seconds();
        (after[0] - before[0], after[0] + after[1] - before[0] - before[1], served, counters)
    };
    let ((_, start_up, ..), (supervisor, all, served, counters)) = (run(0), run(virtual_seconds));
    println!("{served} operations served; {counters:?}");
    println!("start-up: {start_up:.2} CPU-seconds; the supervisor's share: {:.0}%", 100.0 * supervisor / all);
    println!("{:.1} virtual seconds per CPU-second, with start-up", virtual_seconds as f64 / all);
}

fn calls(mut cluster: Cluster, rate: u32) {
    cluster.load(seconds(5), rate);
    cluster.rig.simulation.take_calls();
    cluster.load(seconds(1), rate);
    let mut counts = BTreeMap::<String, usize>::new();
    cluster
        .rig
        .simulation
        .take_calls()
        .into_iter()
        .for_each(|call| *counts.entry(call.name).or_default() += 1);
    counts.iter().for_each(|(name, count)| println!("{count:6} {name}"));
}

fn replays(count: usize, run: impl Fn() -> u64) {
    let allowed = sched_getaffinity(Pid::from_raw(0)).unwrap();
    let cores = (0..CpuSet::count()).filter(|&core| allowed.is_set(core).unwrap());
    let mut traces = BTreeMap::<u64, usize>::new();
    for (index, core) in cores.flat_map(|core| [core; 2]).cycle().take(count).enumerate() {
        let (mut only, is_busy) = (CpuSet::new(), AtomicBool::new(index % 2 == 1));
        only.set(core).and_then(|()| sched_setaffinity(Pid::from_raw(0), &only)).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while is_busy.load(Relaxed) {
                    std::hint::spin_loop()
                }
            });
            let trace = std::panic::catch_unwind(std::panic::AssertUnwindSafe(&run));
            is_busy.store(false, Relaxed);
            *traces.entry(trace.unwrap()).or_default() += 1;
        });
    }
    println!(
        "{} of {count} replays were identical; traces: {:x?}",
        traces.values().max().unwrap_or(&0),
        traces.keys()
    );
}
