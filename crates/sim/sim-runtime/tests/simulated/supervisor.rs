//! Guests' pipes, exits and clocks, as the supervisor sees them.

use std::time::Duration;

use sim_supervisor::*;

use crate::rig::{Programs, Rig, seconds};

const NODE: NodeIndex = NodeIndex(0);

#[test]
fn a_clients_output_stops_the_simulation_and_a_log_does_only_if_it_is_watched() {
    let programs = Programs::build(&[]);
    for (role, is_watched, stops) in
        [(Role::Client, false, true), (Role::Store, false, false), (Role::Store, true, true)]
    {
        let mut simulation = Rig::of(&programs, 1, 1).simulation;
        simulation.watch_log(NODE, is_watched).unwrap();
        simulation.spawn(GuestSpec::new(NODE, role, ["sh", "-c", "sleep 5; echo ready; sleep 100"])).unwrap();
        let [Timed { time, event: Event::Output { bytes, .. } }] =
            &simulation.run_until(seconds(60)).unwrap()[..]
        else {
            panic!("there should be one line");
        };
        assert_eq!((time.as_secs(), &bytes[..]), (5, &b"ready\n"[..]));
        assert_eq!(simulation.now(), if stops { *time } else { seconds(60) });
    }
}

#[test]
fn input_and_output_that_are_larger_than_a_message_pass_whole() {
    let programs = Programs::build(&[]);
    let mut rig = Rig::of(&programs, 1, 1);
    let (cat, bytes) = (
        rig.spawn(0, Role::Store, "cat"),
        Vec::from_iter((0..20_000_000_u32).map(|index| (index % 251) as u8)),
    );
    rig.simulation.write_stdin(cat, &bytes);
    rig.simulation.close_stdin(cat);
    assert_eq!(rig.await_exit(cat), Ok(Exit::Code(0)));
    assert!(rig.output[&(cat, Stream::Stdout)] == bytes);
}

#[test]
fn a_signal_reaches_a_guests_first_process_and_a_kill_all_of_them() {
    let programs = Programs::build(&[]);
    let mut rig = Rig::of(&programs, 1, 1);
    let script = "trap 'exit 3' TERM; sleep 100 & wait";
    let [first, second] = [(); 2]
        .map(|()| rig.simulation.spawn(GuestSpec::new(NODE, Role::Store, ["sh", "-c", script])).unwrap());
    rig.run_for(seconds(1));
    rig.simulation.signal(first, 15).unwrap();
    assert_eq!(rig.await_exit(first), Ok(Exit::Code(3)));
    assert_eq!(rig.simulation.kill_guest(second).unwrap(), 2);
    assert_eq!(rig.await_exit(second), Ok(Exit::Signal(9)));
    assert_eq!(rig.simulation.inspect(NODE).unwrap().processes, 1);
    rig.simulation.finish().unwrap();
}

#[test]
fn a_change_of_a_nodes_clock_moves_the_deadlines_on_that_clock_alone() {
    let programs = Programs::build(&["scenes"]);
    // Each sleeps for 100 s of its clock, which is changed after 10 s.
    for (clock, offset_millis, rate_percent, expected) in
        [(0, 30_000, 0, 70), (0, -30_000, 50, 130), (1, 30_000, 50, 70), (1, 0, -50, 190)]
    {
        let mut rig = Rig::of(&programs, 2, 1);
        let [changed, other] =
            [0, 1].map(|node| rig.spawn(node, Role::Store, &format!("scenes sleep_on {clock} 100")));
        rig.run_for(seconds(10));
        rig.simulation.set_clock_offset(NODE, offset_millis).unwrap();
        rig.simulation.set_clock_rate(NODE, rate_percent).unwrap();
        let mut ends = [(expected, changed), (100, other)];
        ends.sort();
        for (time, guest) in ends {
            rig.await_exit(guest).unwrap();
            assert!(rig.simulation.now().abs_diff(seconds(time)) < Duration::from_millis(100));
        }
    }
}

#[test]
fn a_bad_command_is_refused_with_its_cause_and_the_simulation_goes_on() {
    let programs = Programs::build(&[]);
    let mut rig = Rig::of(&programs, 1, 1);
    let simulation = &mut rig.simulation;
    let errors = [
        simulation.spawn(GuestSpec::new(NODE, Role::Store, ["no-such-store"])).unwrap_err(),
        simulation.spawn(GuestSpec::new(NODE, Role::Store, ["/etc/hosts"])).unwrap_err(),
        simulation.kill(NodeIndex(9)).unwrap_err(),
        simulation.kill_guest(GuestId(9)).unwrap_err(),
        simulation.add_node(programs.node(0)).unwrap_err(),
        simulation.set_clock_rate(NODE, -100).unwrap_err(),
        simulation.write_file(NODE, "/usr/new", b"").unwrap_err(),
    ];
    let expected = [
        "cannot run \"no-such-store\": No such file or directory (os error 2)",
        "cannot run \"/etc/hosts\": Permission denied (os error 13)",
        "there is no node 9",
        "there is no guest 9",
        "the address 198.18.0.1 is not free",
        "a clock's rate can change by 90% at most",
        "cannot write /usr/new: Read-only file system (os error 30)",
    ];
    assert_eq!(errors.map(|error| error.to_string()), expected);
    assert_eq!(rig.run(0, "uname -n"), "n1\n");
}
