//! A guest can take over its simulator, so these tests put a script that misbehaves in the simulator's place.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use fault_protocol::Party;
use nix::fcntl::{FcntlArg, FdFlag, fcntl};
use sim_protocol::{Answer, Observation, Observed, Report, write_message};
use sim_supervisor::*;

use crate::rig::{Programs, Rig, SIMULATOR, address, seconds};

fn report_at(now: Duration) -> Report {
    Report {
        now,
        idle_until: now,
        answer: None,
        events: Vec::new(),
        trace: 0,
        calls: Vec::new(),
        counters: Counters::default(),
        failure: None,
        pause: None,
    }
}

fn encode(reports: &[Report]) -> Vec<u8> {
    let mut bytes = Vec::new();
    reports.iter().for_each(|report| write_message(&mut bytes, report).unwrap());
    bytes
}

/// The first failure, if the simulator sends a correct first report and these bytes, and then runs the script.
fn failure_after(
    bytes: &[u8],
    script: &str,
    timeout: Duration,
    act: fn(&mut Simulation) -> Result<(), Error>,
) -> String {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, [&encode(&[report_at(Duration::ZERO)]), bytes].concat()).unwrap();
    let mut command = Command::new("/bin/sh");
    command
        .args(["-c", &format!("exec 3<&0; cat <&3 >/dev/null 2>&1 & cat \"$0\" >&0; {script}")])
        .arg(file.path());
    let outcome = Simulation::start(Launcher { command, timeout }, &Config::new(1)).map_err(Error::from);
    outcome.and_then(|mut simulation| act(&mut simulation)).unwrap_err().to_string()
}

fn run(simulation: &mut Simulation) -> Result<(), Error> {
    while !simulation.run_until(seconds(10))?.is_empty() {}
    Ok(())
}

#[test]
fn a_report_that_cannot_be_true_stops_the_simulator() {
    let exit =
        Timed { time: Duration::ZERO, event: Event::Exited { guest: GuestId(7), exit: Exit::Code(0) } };
    for (bytes, reason) in [
        (vec![0xff; 4], "over the limit"),
        (vec![3, 0, 0, 0, 0xff, 0xff, 0xff], "not valid"),
        (encode(&[report_at(seconds(11))]), "a time outside"),
        (encode(&[report_at(seconds(2)), report_at(seconds(1))]), "a time outside"),
        (encode(&[Report { events: vec![exit], ..report_at(seconds(1)) }]), "does not exist"),
        (encode(&Vec::from_iter((0..1000).map(Duration::from_nanos).map(report_at))), "limit of work"),
    ] {
        let failure = failure_after(&bytes, "wait", seconds(600), run);
        assert!(failure.contains(reason), "{failure}");
    }
    let wrong_answer = encode(&[Report { answer: Some(Answer::Count(1)), ..report_at(Duration::ZERO) }]);
    let failure =
        failure_after(&wrong_answer, "wait", seconds(600), |simulation| simulation.pause(NodeIndex(0)));
    assert!(failure.contains("the wrong kind"), "{failure}");
}

#[test]
fn a_pause_that_no_debugger_asked_for_or_that_cannot_be_true_stops_the_simulator() {
    let done = Report { answer: Some(Answer::Done), ..report_at(Duration::ZERO) };
    let pause = |observations| Report { pause: Some(observations), ..report_at(Duration::ZERO) };
    let what = Observed::SyncEnded { thread: 1, has_failed: false };
    let of_no_node = Observation { time: Duration::ZERO, node: NodeIndex(0), what };
    let failure = failure_after(&encode(&[pause(Vec::new())]), "wait", seconds(600), run);
    assert!(failure.contains("no debugger"), "{failure}");
    for (observations, reason) in [(Vec::new(), "no reason"), (vec![of_no_node], "does not exist")] {
        let failure = failure_after(
            &encode(&[done.clone(), pause(observations)]),
            "wait",
            seconds(600),
            |simulation| {
                sim_debugger::Session::attach(Default::default(), simulation).unwrap();
                run(simulation)
            },
        );
        assert!(failure.contains(reason), "{failure}");
    }
}

#[test]
fn a_simulator_that_is_silent_or_trickles_cannot_hang_the_supervisor() {
    for script in ["wait", "while printf x >&0; do sleep 0.01; done"] {
        let failure = failure_after(&[0, 0, 16, 0], script, Duration::from_millis(300), run);
        assert!(failure.contains("no answer in 300ms"), "{failure}");
    }
}

#[test]
fn a_simulator_that_ends_is_reported_with_its_last_words() {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", "printf 'out of\\nmemory' >&2"]);
    let failure = Simulation::start(Launcher::of_command(command), &Config::new(1)).err();
    assert_eq!(failure, Some(Failure::Ended("out of memory".to_owned())));
}

#[test]
fn a_guest_has_only_its_own_environment_and_descriptors_and_cannot_change_the_hosts_files() {
    let programs = Programs::build(&[]);
    let mut rig = Rig::of(&programs, 1, 1);
    assert_eq!(rig.run(0, "env"), "HOME=/tmp\nPATH=/programs:/usr/local/bin:/usr/bin:/bin\n");
    assert_eq!(rig.run(0, "ls /proc/self/fd"), "0\n1\n2\n3\n");
    let touch = rig.spawn(0, Role::Store, "touch /programs/new");
    assert_eq!(rig.await_exit(touch), Ok(Exit::Code(1)));
    assert!(rig.transcript(touch).contains("Read-only file system") && !programs.path("new").exists());
}

/// The ids of a process and of its children.
fn family(pid: &str) -> Vec<String> {
    let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
    [pid].into_iter().chain(children.split_whitespace()).map(str::to_owned).collect()
}

/// Whether any of the process's writable memory has the bytes. Of a larger mapping, only the first 64 MiB are searched.
fn memory_has(pid: &str, bytes: &[u8]) -> bool {
    let (maps, memory) =
        (fs::read_to_string(format!("/proc/{pid}/maps")).unwrap(), File::open(format!("/proc/{pid}/mem")));
    let memory = memory.unwrap();
    maps.lines().filter(|line| line.contains(" rw")).any(|line| {
        let (start, end) = line.split(' ').next().unwrap().split_once('-').unwrap();
        let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).unwrap());
        let mut contents = vec![0; (end - start).min(64 << 20) as usize];
        memory.read_exact_at(&mut contents, start).is_ok() && memchr::memmem::find(&contents, bytes).is_some()
    })
}

/// A guest is a fork of the simulator, so it is the simulator's `exec` that must leave all of this behind.
#[test]
fn no_process_of_a_simulation_has_the_supervisors_memory_environment_or_descriptors() {
    let (programs, folder) = (Programs::build(&[]), tempfile::tempdir().unwrap());
    let key = std::hint::black_box(format!("the key in {}", folder.path().display()));
    let record = File::create(folder.path().join("record")).unwrap();
    fcntl(&record, FcntlArg::F_SETFD(FdFlag::empty())).unwrap();
    let mut rig = Rig::of(&programs, 1, 1);
    rig.simulation
        .spawn(GuestSpec::new(NodeIndex(0), Role::Store, ["sh", "-c", ": an argument; read line"]))
        .unwrap();
    rig.run_for(seconds(1));

    let processes = family(fs::read_to_string("/proc/thread-self/children").unwrap().trim());
    assert_eq!(processes.len(), 2);
    for pid in &processes {
        assert!(memory_has(pid, b": an argument") && !memory_has(pid, key.as_bytes()));
        assert_eq!(fs::read(format!("/proc/{pid}/environ")).unwrap(), b"");
        for descriptor in fs::read_dir(format!("/proc/{pid}/fd")).unwrap() {
            let target = fs::read_link(descriptor.unwrap().path()).unwrap().display().to_string();
            assert!(["socket:", "/dev/null", "/memfd:"].iter().any(|it| target.starts_with(it)), "{target}");
        }
    }
}

#[test]
fn calls_with_wild_arguments_never_bring_the_simulator_down() {
    let programs = Programs::build(&["wild_calls"]);
    let seeds = std::env::var("SIMULATED_WILD_SEEDS").map_or(40, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let mut rig = Rig::of(&programs, 1, seed);
        rig.spawn(0, Role::Store, &format!("wild_calls {seed}"));
        let outcome = std::iter::repeat_with(|| rig.step(seconds(60))).find(|outcome| *outcome != Ok(true));
        assert!(
            matches!(outcome, Some(Ok(_) | Err(Failure::Unsupported { .. }))),
            "seed {seed}: {outcome:?}"
        );
    }
}

#[test]
fn as_root_a_simulation_runs_in_the_sandbox_as_a_user_with_no_privilege() {
    let init = Path::new(SIMULATOR).with_file_name("sandbox-fixture");
    let shipped = [(PROGRAM.to_owned(), SIMULATOR.into())].into();
    let program = sandbox::Program { command: vec![PROGRAM.to_owned()], shipped, ..Default::default() };
    let confined = sandbox::confine(&sandbox::Host { init, hidden: Vec::new() }, &program).unwrap();
    let outputs = [Launcher::of_command(confined), Launcher::new(SIMULATOR)].map(|launcher| {
        let mut rig =
            Rig::launch(launcher, &Config::new(1), [NodeSpec::new("n1", address(0), Party::Clients)]);
        let script = "head -c 8 /dev/urandom | od > file; sleep 1000; cat file; date +%s";
        let guest =
            rig.simulation.spawn(GuestSpec::new(NodeIndex(0), Role::Store, ["sh", "-c", script])).unwrap();
        assert_eq!(rig.await_exit(guest), Ok(Exit::Code(0)), "{}", rig.transcript(guest));
        rig.stdout(guest)
    });
    assert!(outputs[0] == outputs[1] && outputs[0].ends_with("1800001000\n"), "{outputs:?}");
}
