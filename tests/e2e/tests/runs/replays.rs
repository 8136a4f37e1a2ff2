//! Looking inside a simulated run with `faultline replay`, and opening what it saves with gdb and tcpdump.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::process::Command;

use e2e::{Outcome, faultline, output, printed};
use serde_json::Value;
use verdict::Verdict;

use crate::simulated::{FAULTS, KILL_ALL, simulated, starting_with};
use crate::stores::run_with;

/// A simulation stops only between two steps of a thread.
const MAX_OVERSHOOT_NS: u64 = 16_000;

fn replay(outcome: &Outcome, flags: &[&str]) -> std::process::Output {
    let mut replay = faultline();
    replay.current_dir(outcome.beside("")).arg("replay").arg(outcome.folder()).args(flags).output().unwrap()
}

/// Paths in the flags are beside the run's folder.
#[track_caller]
fn look(outcome: &Outcome, flags: &[&str]) -> Value {
    let printed =
        printed(replay(outcome, &[flags, &["--json"]].concat()), outcome.verdict().exit_code().into());
    let seen: Value = serde_json::from_str(&printed).unwrap();
    assert_eq!(seen["identical"], true);
    seen
}

fn entries<'a>(seen: &'a Value, kind: &str) -> Vec<&'a Value> {
    seen["timeline"].as_array().unwrap().iter().filter(|entry| entry["kind"] == kind).collect()
}

/// The backtraces that the printed command gives, with one for each thread.
fn backtraces(core: &Value) -> String {
    let words = Vec::from_iter(core["gdb"].as_array().unwrap().iter().map(|word| word.as_str().unwrap()));
    let text = output(
        Command::new(words[0]).args(["-nx", "-batch", "-ex", "thread apply all backtrace"]).args(&words[1..]),
    );
    assert_eq!(text.matches("\nThread ").count(), core["threads"], "{text}");
    text
}

fn tcpdump(outcome: &Outcome, name: &str) -> String {
    output(Command::new("tcpdump").args(["-nqvr", "-"]).stdin(File::open(outcome.beside(name)).unwrap()))
}

#[test]
fn a_run_that_is_watched_to_its_end_is_the_same_run_and_its_capture_has_every_message() {
    let outcome = simulated(FAULTS).finish();
    outcome.assert_pass();
    let seen = look(&outcome, &["--timeline", "--pcap=all.pcap", "--probe=fdatasync", "--save-disks=disks"]);
    assert_eq!(seen["trace"].as_str(), outcome.result.trace.as_deref());
    assert!(outcome.beside("disks/n3/data").is_dir());

    let (packets, messages) = (tcpdump(&outcome, "all.pcap"), entries(&seen, "message"));
    assert_eq!(packets.matches("proto TCP").count(), seen["packets"]);
    assert!(!packets.contains("bad cksum") && !packets.contains("[|"));
    let between_hosts = packets.lines().filter_map(|line| {
        let [from, ">", to, "tcp", bytes] = Vec::from_iter(line.split_whitespace())[..] else { return None };
        let [from, to] = [from, to].map(|address| address.rsplit_once('.').unwrap().0);
        (from != to).then(|| bytes.parse::<u64>().unwrap())
    });
    assert_eq!(
        between_hosts.sum::<u64>(),
        messages.iter().map(|it| it["bytes"].as_u64().unwrap()).sum::<u64>()
    );
    assert!(messages.iter().any(|it| it["arrived"].is_null()), "a partition drops some");

    let threads = |kind| {
        BTreeSet::from_iter(entries(&seen, kind).iter().map(|it| format!("{} {}", it["host"], it["thread"])))
    };
    assert!(!threads("call").is_empty() && threads("call").is_subset(&threads("sync")));
    let log = fs::read_to_string(outcome.folder().join("logs/n1.log")).unwrap();
    let listed = entries(&seen, "log")
        .into_iter()
        .filter(|it| it["host"] == "n1")
        .map(|it| it["line"].as_str().unwrap());
    assert!(listed.eq(log.lines().filter(|line| !line.is_empty() && !line.starts_with("faultline: "))));
}

#[test]
fn at_a_violation_the_disks_and_the_processes_are_as_they_were_when_the_reply_came() {
    let outcome =
        starting_with("rm -rf /data/db; echo >>/data/starts; ln -sfn /etc /data/out", KILL_ALL).finish();
    outcome.assert_verdict(Verdict::Violation);
    look(&outcome, &["--until=0.5s", "--save-disks=early"]);
    let seen = look(&outcome, &["--until=violation", "--save-disks=late", "--save-cores=late", "--timeline"]);
    let starts = ["early", "late"]
        .map(|name| fs::read_to_string(outcome.beside(name).join("n2/data/starts")).unwrap());
    assert_eq!(starts, ["\n", "\n\n"]);
    assert!(!outcome.beside("late/n2/data/out/passwd").exists());

    let stop = seen["stopped_at"].as_i64().unwrap();
    let mut witnesses =
        outcome.result.run_verdict.violations().iter().flat_map(|violation| &violation.witness);
    let last = witnesses
        .find(|op| op["end"].as_i64().is_some_and(|end| (end..end + MAX_OVERSHOOT_NS as i64).contains(&stop)))
        .unwrap();
    let is_its_reply = |message: &&Value| {
        message["host"] == last["node"]
            && message["arrived"].as_i64().is_some_and(|at| at.abs_diff(stop) < 1_000_000)
    };
    assert!(entries(&seen, "message").iter().any(is_its_reply));
    let at_operation = look(&outcome, &[&format!("--until=op:{}#{}", last["worker"], last["seq"])]);
    assert!(
        at_operation["stopped_at"].as_i64().unwrap().abs_diff(stop)
            <= last["skew_ns"].as_u64().unwrap_or(0) + MAX_OVERSHOOT_NS
    );

    let cores = seen["cores"].as_array().unwrap();
    assert!(cores.len() == 3 && cores[0]["threads"].as_u64() > Some(1));
    let text = backtraces(&cores[0]);
    // With line tables, gdb names a function's file in place of its module.
    let has_replica = text.contains("::replica::") || text.contains("/replica/");
    // Any thread may be anywhere, but each began in the C library, whose symbols may not be installed.
    let has_library = text.contains("start_thread") || text.contains("/libc.so");
    assert!(has_library && has_replica && text.contains("::main"), "{text}");
}

#[test]
fn a_process_that_is_about_to_crash_still_has_a_core_file() {
    let crashes_once = "if [ -e /data/ran ] && [ {{ node.number }} = 2 ] && mkdir /data/crashed; then exit 3; fi; touch /data/ran";
    let outcome = starting_with(crashes_once, KILL_ALL).finish();
    outcome.assert_verdict(Verdict::StoreFailure);
    let seen =
        look(&outcome, &["--until=store-failure", "--node=n2", "--save-cores=cores", "--save-disks=cores"]);
    assert!(outcome.beside("cores/n2/data/crashed").is_dir());
    backtraces(&seen["cores"][0]);
}

#[test]
fn a_probe_names_its_caller_and_its_time_leads_back_to_that_call() {
    let outcome = simulated(KILL_ALL).finish();
    let seen = look(&outcome, &["--probe=File::sync_all", "--node=n2"]);
    let call = entries(&seen, "call")[2];
    assert!(call["host"] == "n2" && call["caller"].as_str().unwrap().contains("refstore"), "{call}");
    let from = format!("--from={}ns", call["at"]);
    let seen = look(&outcome, &["--until=call:fs::File::sync_all", &from, "--node=n2", "--save-cores=cores"]);
    assert_eq!(entries(&seen, "call"), [call]);
    let text = backtraces(&seen["cores"][0]);
    assert!(text.lines().find(|line| line.starts_with("#0")).unwrap().contains("sync_all"), "{text}");
}

#[test]
fn gdb_steps_through_system_calls_and_breakpoints_and_cannot_change_the_run() {
    let outcome = simulated(KILL_ALL).finish();
    let commands = [
        "backtrace",
        "set language c",
        "set var *(int *) $sp = 1",
        "break fdatasync",
        "continue",
        // Other threads run during a step, and may sync too.
        "disable",
        "stepi 300",
        "enable",
        "continue",
        "delete",
        "finish",
        "break epoll_wait",
        "ignore 2 50",
        "continue",
        "info breakpoints",
        "delete",
        "break clock_gettime",
        "continue",
        "delete",
        "stepi 30",
        "delete",
        "continue",
    ];
    let mut flags =
        vec!["--from=0.9s", "--until=call:File::sync_data", "--node=n2", "--gdb", "--", "-nx", "-batch"];
    flags.extend(commands.into_iter().flat_map(|command| ["-ex", command]));
    let ended = replay(&outcome, &flags);
    let complaints = String::from_utf8_lossy(&ended.stderr).into_owned();
    let text = printed(ended, 0);
    assert!(text.lines().find(|line| line.starts_with("#0")).unwrap().contains("sync_data"), "{text}");
    assert!(complaints.contains("Cannot access memory"), "{complaints}");
    assert_eq!(text.matches("hit Breakpoint 1, ").count(), 2, "{text}");
    for words in ["already hit 51 times", "terminated with signal SIGKILL", "identical, with trace"] {
        assert!(text.contains(words), "{text}");
    }
}

#[test]
fn what_cannot_be_looked_at_is_refused_and_nothing_is_overwritten() {
    let outcome = simulated("workload = { rate = 100, duration = '1s' }").finish();
    fs::write(outcome.beside("mine"), "mine").unwrap();
    for (flags, reason) in [
        (&["--until=violation"][..], "has no violation"),
        (&["--until=store-failure"], "no store failure"),
        (&["--until=op:7777#1"], "no operation of worker 7777 #1"),
        (&["--until=1h"], "ended before"),
        (&["--until=log:no such line"], "no node had logged"),
        (&["--until=1s", "--from=2s"], "--from is after --until"),
        (&["--probe=File::sync_al"], "::sync_all"),
        (&["--timeline", "--node=n4"], "no node n4"),
        (&["--pcap=mine"], "name a new file"),
        (&["--save-disks=."], "is not empty"),
    ] {
        let refused = replay(&outcome, flags);
        let said = String::from_utf8_lossy(&refused.stderr);
        assert!(refused.status.code() == Some(2) && said.contains(reason), "{flags:?}: {said}");
    }
    assert_eq!(fs::read_to_string(outcome.beside("mine")).unwrap(), "mine");
}

fn run_example(example: &str) -> Outcome {
    run_with(example, &["--engine=simulated", "--rate=100", "--duration=10s"])
}

/// Debian strips its etcd, so only Go's own table names the functions.
#[test]
fn a_go_store_is_probed_and_has_a_core_file_with_every_thread() {
    let outcome = run_example("etcd-program.toml");
    let seen =
        look(&outcome, &["--probe=raft.becomeLeader", "--timeline", "--until=8s", "--save-cores=cores"]);
    let elections =
        entries(&seen, "log").into_iter().filter(|it| it["line"].as_str().unwrap().contains("became leader"));
    let hosts = |entries: Vec<&Value>| Vec::from_iter(entries.iter().map(|it| it["host"].to_string()));
    assert_eq!(hosts(entries(&seen, "call")), hosts(elections.collect()));
    assert!(entries(&seen, "call")[0]["caller"].as_str().unwrap().contains("stepCandidate at raft.go:"));
    backtraces(&seen["cores"][0]);
}

#[test]
fn a_c_store_is_stopped_in_a_command_and_gdb_finds_its_libraries() {
    let outcome = run_example("redis-sentinel.toml");
    let seen = look(&outcome, &["--until=call:setCommand", "--save-cores=cores"]);
    let (call, cores) = (entries(&seen, "call")[0], seen["cores"].as_array().unwrap());
    let text = backtraces(cores.iter().find(|core| core["pid"] == call["thread"]).unwrap());
    for function in ["setCommand", "processCommand", "aeMain", "pthread_cond_wait"] {
        assert!(text.contains(function), "{text}");
    }
}
