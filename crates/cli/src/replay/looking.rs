//! The options with which a replay looks inside its run, and what it prints of the findings.

use std::fmt::Write;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use history::Time;
use results::timeline::{Entry, What};
use serde::Serialize;
use sim_debugger::{Findings, Inspection, Until};
use simulated_run::{Pinned, path_on_host};
use verdict::{RunDir, RunResult};

use super::gdb::{Gdb, library_setting};
use super::probes::Probes;
use super::until::When;
use crate::exit::usage;
use crate::output::one_line;
use crate::render::quoted;

#[derive(clap::Args)]
#[command(next_help_heading = "Looking inside the run")]
pub struct Looking {
    /// Stop there: at a time such as `12.5s`, at `violation` or `store-failure`, at the end of the operation `op:WORKER#SEQ`,
    /// after the log line that holds `log:TEXT`, or before `call:FUNCTION`.
    #[arg(long, value_name = "WHEN")]
    until: Option<When>,

    /// List and capture nothing before this time, and stop at no earlier log line or call.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    from: Option<Duration>,

    /// Look only at this node. May be repeated.
    #[arg(long = "node", value_name = "NODE")]
    nodes: Vec<String>,

    /// Copy each node's files into a folder of its own here, at the stop or else at the end.
    #[arg(long, value_name = "DIR")]
    save_disks: Option<PathBuf>,

    /// Write a core file of each of the nodes' processes here, at the stop.
    #[arg(long, value_name = "DIR", requires = "until")]
    save_cores: Option<PathBuf>,

    /// Write all traffic to this new file, for Wireshark or tcpdump.
    #[arg(long, value_name = "FILE")]
    pcap: Option<PathBuf>,

    /// List each call of this function, or each run of `FILE:LINE`. May be repeated.
    #[arg(long = "probe", value_name = "FUNCTION")]
    probes: Vec<String>,

    /// List each message, sync and log line.
    #[arg(long)]
    timeline: bool,

    /// At the stop, attach gdb to the process that made the call, or else to the store of the first node.
    #[arg(long, requires = "until")]
    gdb: bool,

    /// Further arguments for gdb.
    #[arg(last = true, value_name = "GDB_ARGUMENT", requires = "gdb")]
    gdb_arguments: Vec<std::ffi::OsString>,
}

/// What the options ask of one run.
pub struct Look {
    pub inspection: Inspection,
    pub gdb: Option<Gdb>,
    probes: Probes,
}

#[derive(Default, Serialize)]
pub struct Seen {
    #[serde(skip_serializing_if = "Option::is_none")]
    stopped_at: Option<Time>,
    /// Calls, messages, syncs and log lines, in order of time.
    #[serde(skip_serializing_if = "Option::is_none")]
    timeline: Option<Vec<Entry>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    packets: Option<u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    disks: Vec<PathBuf>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    cores: Vec<Core>,
}

#[derive(Serialize)]
struct Core {
    node: String,
    pid: u32,
    threads: usize,
    /// On this machine.
    program: PathBuf,
    path: PathBuf,
    /// The command that opens it.
    gdb: Vec<String>,
}

impl Looking {
    /// `None` if no option is given. Every error is a usage error.
    pub fn prepare(self, run_dir: &RunDir, result: &RunResult, pinned: &Pinned) -> Result<Option<Look>> {
        let Looking {
            until,
            from,
            nodes,
            save_disks,
            save_cores,
            pcap,
            probes,
            timeline,
            gdb,
            gdb_arguments,
        } = self;
        if until.is_none() && save_disks.is_none() && pcap.is_none() && probes.is_empty() && !timeline {
            let is_plain = from.is_none() && nodes.is_empty();
            return is_plain
                .then_some(None)
                .ok_or_else(|| usage("--from and --node need something to look at, such as --timeline"));
        }
        let node = |name: &String| {
            let mut all = (0..result.run.nodes).map(history::NodeId);
            all.find(|node| node.to_string() == *name)
                .ok_or_else(|| usage(format!("that run has no node {name}")))
        };
        let stop = if let Some(When::Call(function)) = &until { Some(function.as_str()) } else { None };
        let probes = Probes::find(&probes, stop, pinned, run_dir)?;
        let (from, until) =
            (from.unwrap_or_default(), until.map(|when| when.in_run(run_dir, result)).transpose()?);
        if let Some(Until::Time(time)) =
            until.as_ref().filter(|it| matches!(it, Until::Time(time) if *time < from))
        {
            return Err(usage(format!("--from is after --until, which is at {:.9}s", time.as_secs_f64())));
        }
        let gdb = gdb.then(|| Gdb::new(run_dir, gdb_arguments)).transpose()?;
        let inspection = Inspection {
            gdb: gdb.as_ref().map(Gdb::setup),
            from,
            until,
            nodes: nodes.iter().map(node).collect::<Result<_>>()?,
            has_timeline: timeline,
            probes: probes.for_simulator(),
            pcap: pcap.as_deref().map(new_file).transpose()?,
            disks: save_disks.as_deref().map(empty_folder).transpose()?,
            cores: save_cores.as_deref().map(empty_folder).transpose()?,
        };
        Ok(Some(Look { inspection, gdb, probes }))
    }
}

/// The supervisor makes the file. This only shows that it can, before the replay takes its time.
fn new_file(path: &Path) -> Result<PathBuf> {
    crate::claim::require_utf8(path)?;
    let made =
        File::create_new(path).and_then(|_| fs::remove_file(path)).and_then(|()| std::path::absolute(path));
    made.map_err(|error| usage(format!("can't make {} ({error}); name a new file", path.display())))
}

fn empty_folder(path: &Path) -> Result<PathBuf> {
    crate::claim::require_utf8(path)?;
    let shown = path.display();
    match fs::create_dir_all(path).and_then(|()| fs::read_dir(path)).map(|mut entries| entries.next()) {
        Ok(None) => Ok(std::path::absolute(path)?),
        Ok(Some(_)) => Err(usage(format!("{shown} is not empty; name a new or empty folder"))),
        Err(error) => Err(usage(format!("can't write in {shown} ({error}); name a new or empty folder"))),
    }
}

impl Look {
    /// Fails if the findings are not all that was asked for.
    pub fn conclude(&self, findings: Findings, run_dir: &RunDir) -> Result<Seen> {
        let Findings { stopped_at, mut timeline, calls, packets, disks, cores, error } = findings;
        if let Some(error) = error {
            return Err(usage(error));
        }
        if let Some(until) = self.inspection.until.as_ref().filter(|_| stopped_at.is_none()) {
            return Err(usage(match until {
                Until::Time(time) => {
                    format!("the run ended before {time:?}; its simulation/trace.txt ends with its length")
                }
                Until::LogLine(text) => format!("the run ended, and no node had logged {text:?}"),
                Until::Call => "the run ended, and no node had made that call".to_owned(),
            }));
        }
        let time_of = |time: Duration| Time(time.as_nanos() as i64);
        timeline.extend(calls.iter().filter_map(|(time, node, call)| {
            Some(Entry { at: time_of(*time), host: node.to_string(), what: self.probes.describe(call)? })
        }));
        // A thread runs on at the time at which its last system call ended, so at one time the calls come last.
        timeline.sort_by_key(|entry| entry.at.0);
        let lists = self.inspection.has_timeline || !self.inspection.probes.is_empty();
        let core = |sim_debugger::CoreFile { node, pid, program, threads, path }| {
            let (program, shipped) =
                (path_on_host(run_dir, &program), run_dir.folder().join(simulated_run::FOLDER));
            let libraries = library_setting(&shipped);
            let gdb =
                ["gdb", "-iex", &libraries, "-se", &program.to_string_lossy(), "-c", &path.to_string_lossy()];
            Core { node, pid, threads, gdb: gdb.map(str::to_owned).into(), program, path }
        };
        Ok(Seen {
            stopped_at: stopped_at.map(time_of),
            timeline: lists.then_some(timeline),
            packets: self.inspection.pcap.as_ref().map(|_| packets),
            disks,
            cores: cores.into_iter().map(core).collect(),
        })
    }
}

impl Seen {
    /// A line for each entry.
    pub fn listing(&self) -> String {
        let mut text = String::new();
        for Entry { at, host, what } in self.timeline.iter().flatten() {
            writeln!(text, "{:>14} {host:<4} {}", seconds(*at), one_line(&describe(*at, what))).ok();
        }
        text
    }

    pub fn rows(&self) -> Vec<(&'static str, String)> {
        let mut rows =
            Vec::from_iter(self.stopped_at.map(|time| ("stopped", format!("at {}", seconds(time)))));
        rows.extend(self.timeline.as_ref().map(|entries| ("listed", format!("{} events", entries.len()))));
        rows.extend(self.packets.map(|packets| ("captured", format!("{packets} packets"))));
        rows.extend(self.disks.iter().map(|folder| ("disk", folder.display().to_string())));
        rows
    }

    /// The commands that open the core files, each on a line of its own so that it can be copied.
    pub fn commands(&self) -> String {
        let command = |core: &Core| {
            let words = Vec::from_iter(core.gdb.iter().map(|word| quoted(&one_line(word)))).join(" ");
            format!("\n# {}, process {}, threads: {}\n{words}\n", core.node, core.pid, core.threads)
        };
        self.cores.iter().map(command).collect()
    }
}

/// As `--until` and `--from` take it.
fn seconds(Time(nanos): Time) -> String {
    format!("{}.{:09}s", nanos / 1_000_000_000, nanos % 1_000_000_000)
}

fn describe(at: Time, what: &What) -> String {
    match what {
        What::Message { to, bytes, start, arrived } => {
            let fate = arrived
                .map_or("never arrives".into(), |time| format!("arrives after {:.1?}", time.since(at)));
            format!("sends {bytes} bytes to {to}, {fate}: {}", start.escape_ascii())
        }
        What::Sync { thread, path, ended, has_failed } => {
            let verb = if *has_failed { "fails" } else { "returns" };
            let fate =
                ended.map_or("does not return".into(), |time| format!("{verb} after {:.1?}", time.since(at)));
            format!("thread {thread} syncs {path}, {fate}")
        }
        What::Log { line } => format!("logs: {line}"),
        What::Call { thread, function, line: Some(line), .. } => {
            format!("thread {thread} runs {line} in {function}")
        }
        What::Call { thread, function, arguments, caller, .. } => {
            let arguments = Vec::from_iter(arguments.iter().map(|value| format!("{value:#x}"))).join(", ");
            let caller = caller.as_ref().map(|caller| format!(" from {caller}")).unwrap_or_default();
            let arguments = if arguments.is_empty() { ", inlined,".into() } else { format!("({arguments})") };
            format!("thread {thread} calls {function}{arguments}{caller}")
        }
    }
}
