//! What the simulator can't do ends the simulation by name, or fails as on a real kernel. It never looks like a store's bug.

use std::time::Duration;

use sim_supervisor::*;

use crate::rig::{Programs, Rig};

fn failure(programs: &Programs, config: Config, command: &str) -> (Failure, Simulation) {
    let mut rig = Rig::new(&config, [programs.node(0)]);
    let guest = rig.spawn(0, Role::Store, command);
    let failure = rig.await_exit(guest).expect_err("the guest should not get to its end");
    assert_eq!(
        rig.simulation.run_until(Duration::MAX).unwrap_err(),
        failure,
        "the simulation must stay ended"
    );
    (failure, rig.simulation)
}

#[test]
fn a_call_or_a_flag_that_is_not_emulated_ends_the_simulation_and_is_named() {
    let programs = Programs::build(&["scenes"]);
    for (arguments, call, what) in [
        ("29 0 4096 0 0", "shmget", "that call"),
        ("41 2 3 0 0", "socket", "sockets of type 3"),
        ("293 0 16384 0 0", "pipe2", "the flags 0x4000"),
        ("202 0 5 0 0", "futex", "the futex operation 5"),
    ] {
        let [node, program, call, what] = ["n1", "/programs/scenes", call, what].map(str::to_owned);
        let expected = Failure::Unsupported { node, program, call, what };
        assert_eq!(failure(&programs, Config::new(1), &format!("scenes call {arguments}")).0, expected);
    }
}

#[test]
fn the_refused_calls_fail_as_on_an_older_or_smaller_kernel() {
    let programs = Programs::build(&["scenes"]);
    let mut rig = Rig::of(&programs, 1, 1);
    let later: Vec<u32> = (323..=334).chain(424..=470).collect();
    let left_out = [237, 238, 239, 256, 279, 206, 253, 294, 300, 248, 249, 250, 317, 321, 298, 274];
    let privileged =
        [165, 166, 161, 155, 167, 168, 169, 170, 171, 164, 227, 116, 272, 308, 101, 163, 172, 173];
    for (numbers, error) in [
        (&later[..], "Function not implemented"),
        (&left_out, "Function not implemented"),
        (&Vec::from_iter(188..=199), "Operation not supported"),
        (&privileged, "Operation not permitted"),
    ] {
        for number in numbers {
            let output = rig.run(0, &format!("scenes call {number} 0 0 0 0"));
            assert!(output.trim().ends_with(error), "{number}: {output}");
        }
    }
    assert!(rig.run(0, "scenes call 275 0 0 0 0").contains("Invalid argument"));
    assert!(rig.run(0, "scenes call 41 10 1 0 0").contains("Address family not supported"));
    assert_eq!(rig.run(0, "uname -r"), "4.2.0\n");
}

#[test]
fn only_the_shared_mappings_that_exist_at_once_are_limited() {
    let (programs, count) = (Programs::build(&["scenes"]), ((1 << 20) + 1).to_string());
    assert_eq!(Rig::of(&programs, 1, 1).run(0, &format!("scenes many_mappings {count}")), count);
}

#[test]
fn a_limit_that_is_not_enforced_ends_the_simulation() {
    let programs = Programs::build(&[]);
    for limit in ["--fsize", "--cpu", "--as", "--data"] {
        let (failure, _) = failure(&programs, Config::new(1), &format!("prlimit {limit}=1000000000 true"));
        assert!(matches!(&failure, Failure::Unsupported { call, .. } if call == "prlimit64"), "{failure}");
    }
}

#[test]
fn a_loop_with_no_call_ends_the_simulation() {
    let programs = Programs::build(&["scenes"]);
    for scene in ["scenes count", "scenes cycle"] {
        let config = Config { spin_limit: Duration::from_millis(200), ..Config::new(1) };
        let (failure, _) = failure(&programs, config, scene);
        assert!(
            matches!(failure, Failure::Spin { ref program, .. } if program == "/programs/scenes"),
            "{failure}"
        );
    }
}

#[test]
fn a_loop_that_is_preempted_for_ever_ends_as_a_storm() {
    let (programs, work_limit) =
        (Programs::build(&["scenes"]), WorkLimit { burst: 200_000, ..Config::new(1).work_limit });
    let (failure, _) =
        failure(&programs, Config { work_limit, ..Config::new(1) }, "scenes counted_wait ever");
    assert_eq!(failure, Failure::Storm { busiest: "n1".to_owned() });
}

#[test]
fn a_storm_ends_at_the_same_point_in_every_replay() {
    let programs = Programs::build(&["scenes"]);
    let end = || {
        let work_limit = WorkLimit { burst: 200_000, per_virtual_second: 1000 };
        let (failure, simulation) =
            failure(&programs, Config { work_limit, ..Config::new(1) }, "scenes storm");
        assert_eq!(failure, Failure::Storm { busiest: "n1".to_owned() });
        (simulation.now(), simulation.trace(), simulation.counters())
    };
    let (first, replay) = (end(), end());
    assert_eq!(first, replay);
    assert!(first.2.traps < first.2.calls / 100, "a call that is made often must have been rewritten");
}
