//! Runs the same programs on the real kernel and in the simulator, and compares what they print.

use std::collections::BTreeSet;
use std::process::{Command, Stdio};

use sim_supervisor::Config;

use crate::rig::{PROGRAMS, Programs, Rig};

/// `flags` go to the C compiler.
fn behaves_as_on_linux(name: &str, arguments: &str, flags: &[&str]) {
    let programs = Programs::build_with(&[name], flags);
    let (mut real, folder) = (Command::new(programs.path(name)), tempfile::tempdir().unwrap());
    real.args(arguments.split_whitespace()).current_dir(&folder).env_clear().env("PATH", "/usr/bin:/bin");
    let real = real.stdin(Stdio::piped()).stderr(Stdio::inherit()).output().unwrap();
    let expected = String::from_utf8(real.stdout).unwrap();
    assert!(real.status.success() && expected.lines().count() > 20, "on Linux:\n{expected}");

    // Each seed orders the threads in its own way.
    for seed in 0..if arguments.is_empty() { 5 } else { 1 } {
        let simulated = Rig::of(&programs, 1, seed).run(0, format!("{PROGRAMS}/{name} {arguments}").trim());
        let same =
            expected.lines().zip(simulated.lines()).take_while(|(real, simulated)| real == simulated).count();
        let excerpt = |text: &str| {
            text.lines().take(same + 1).skip(same.saturating_sub(12)).collect::<Vec<_>>().join("\n")
        };
        assert!(
            expected == simulated,
            "on Linux:\n{}\n\nsimulated:\n{}",
            excerpt(&expected),
            excerpt(&simulated)
        );
    }
}

/// The first seed and the number of seeds. `SIMULATED_SEQUENCES="1000 5000"` tries others.
fn sequences() -> String {
    std::env::var("SIMULATED_SEQUENCES").unwrap_or("0 40".to_owned())
}

#[test]
fn tcp() {
    behaves_as_on_linux("tcp", "", &[]);
}

#[test]
fn udp() {
    behaves_as_on_linux("udp", "", &[]);
}

#[test]
fn unix_sockets_with_a_name_and_memory_files() {
    behaves_as_on_linux("unix", "", &[]);
}

#[test]
fn posix_timers_signal_files_and_the_list_of_processes() {
    behaves_as_on_linux("timers", "", &[]);
}

#[test]
fn signals() {
    behaves_as_on_linux("signals", "", &[]);
}

#[test]
fn processes_and_threads() {
    behaves_as_on_linux("processes", "", &[]);
}

#[test]
fn a_static_program_at_a_fixed_address() {
    behaves_as_on_linux("signals", "", &["-static"]);
}

#[test]
fn clocks_directories_limits_and_growing_memory() {
    behaves_as_on_linux("assorted", "", &[]);
}

#[test]
fn mapped_files_robust_mutexes_and_the_stacks_limit() {
    behaves_as_on_linux("mappings", "", &[]);
}

#[test]
fn sent_pages_unlinked_files_waiting_calls_permissions_and_coarse_clocks() {
    behaves_as_on_linux("open_files", "", &[]);
}

#[test]
fn reads_of_the_clock_from_a_rewritten_site() {
    behaves_as_on_linux("clock_reads", "", &[]);
}

#[test]
fn random_calls_on_files() {
    behaves_as_on_linux("random_files", &sequences(), &[]);
}

#[test]
fn random_calls_on_pipes_sockets_and_epoll() {
    behaves_as_on_linux("random_descriptors", &sequences(), &[]);
}

#[test]
fn random_calls_on_memory() {
    behaves_as_on_linux("random_memory", &sequences(), &[]);
}

#[test]
fn these_programs_make_every_call_that_is_emulated() {
    let scripts = ["tcp", "udp", "unix", "timers", "signals", "processes", "assorted"];
    let random = ["random_files", "random_descriptors", "random_memory"];
    let (programs, mut made) = (Programs::build(&[&scripts[..], &random].concat()), BTreeSet::new());
    for (name, arguments) in
        scripts.map(|name| (name, "")).into_iter().chain(random.map(|name| (name, " 0 3")))
    {
        let mut rig = Rig::new(&Config { lists_calls: true, ..Config::new(1) }, [programs.node(0)]);
        rig.run(0, &format!("{PROGRAMS}/{name}{arguments}"));
        made.extend(rig.simulation.take_calls().into_iter().map(|call| call.name));
    }
    let arms = include_str!("../../../sim-kernel/src/calls/dispatch.rs").split("Sysno::").skip(1);
    let emulated = arms.filter_map(|arm| arm.split(' ').next());
    // On Linux, `sync` would wait for every disk of the machine.
    assert_eq!(Vec::from_iter(emulated.filter(|&name| !made.contains(name))), ["sync"]);
}
