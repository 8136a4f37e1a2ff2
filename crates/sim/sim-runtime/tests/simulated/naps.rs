//! Very short sleeps, which the simulator defers.

use crate::rig::{Programs, Rig};

#[test]
fn a_nap_is_deferred_while_its_process_is_idle_and_is_on_time_during_a_sync() {
    let programs = Programs::build(&["naps"]);
    for seed in 1..=5 {
        let output = Rig::of(&programs, 1, seed).run(0, "naps");
        let rates = Vec::from_iter(output.split(' ').map(|rate| rate.parse::<u32>().unwrap()));
        assert!((150..=250).contains(&rates[0]) && rates[1] > 5000, "seed {seed}: {output}");
    }
}
