//! What is alive in the node, as `/proc` tells it.
//!
//! The node has its own PID namespace, so the list has everything in it, however it got there. Any
//! process may end between two reads, and is then left out.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind};
use std::time::Duration;

use anyhow::Result;
use nix::time::{clock_getcpuclockid, clock_gettime};
use nix::unistd::Pid;

/// The unit of the times in `/proc/PID/stat`, on every architecture that matters.
const TICK: Duration = Duration::from_millis(10);

pub struct Process {
    pub pid: Pid,
    pub name: String,
    pub threads: Vec<Thread>,
}

pub struct Thread {
    pub id: Pid,
    pub state: char,
    /// How many times it has gone to sleep.
    pub sleeps: u64,
    /// How many kinds of signal it would be given if it could run.
    pub signals_due: u32,
}

/// Everything but init that can still run.
pub fn census() -> Result<Vec<Process>> {
    Ok(numbered("/proc")?.into_iter().filter(|pid| pid.as_raw() != 1).filter_map(Process::read).collect())
}

/// For evidence: "2 processes (etcd, sh)".
pub fn describe<'a>(processes: impl IntoIterator<Item = &'a Process>) -> String {
    let mut names: Vec<&str> = processes.into_iter().map(|process| process.name.as_str()).collect();
    let count = names.len();
    names.sort_unstable();
    names.dedup();
    names.truncate(4);
    format!("{count} {} ({})", if count == 1 { "process" } else { "processes" }, names.join(", "))
}

/// A TCP port on which something listens in the node's network namespace, whichever process it is.
pub fn open_port() -> Result<Option<u16>> {
    const LISTEN: &str = "0A";
    for table in ["/proc/self/net/tcp", "/proc/self/net/tcp6"] {
        let table = match File::open(table) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            table => BufReader::new(table?),
        };
        // Listeners come first, after the heading.
        let first = table.lines().nth(1).transpose()?.unwrap_or_default();
        if let [_, local, _, LISTEN, ..] = first.split_whitespace().collect::<Vec<_>>()[..] {
            return Ok(local.rsplit(':').next().and_then(|port| u16::from_str_radix(port, 16).ok()));
        }
    }
    Ok(None)
}

/// A line of `/proc/PID/status`.
pub fn status_field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')).map(str::trim)
}

/// A program chooses its own name, which need not be UTF-8.
pub fn read(pid: Pid, file: &str) -> Option<String> {
    fs::read(format!("/proc/{pid}/{file}")).ok().map(|bytes| String::from_utf8_lossy(&bytes).into_owned())
}

impl Process {
    fn read(pid: Pid) -> Option<Process> {
        let ids = numbered(&format!("/proc/{pid}/task")).ok()?;
        let threads: Vec<Thread> = ids.into_iter().filter_map(|id| Thread::read(pid, id)).collect();
        let name = read(pid, "comm")?.trim().to_owned();
        (!threads.is_empty()).then_some(Process { pid, name, threads })
    }

    pub fn cpu(&self) -> Duration {
        clock_getcpuclockid(self.pid).and_then(clock_gettime).map(Duration::from).unwrap_or_default()
    }

    /// Used by the children that it has reaped.
    pub fn children_cpu(&self) -> Duration {
        let stat = read(self.pid, "stat").unwrap_or_default();
        let after_name = stat.rsplit(')').next().unwrap_or_default();
        let user_and_system = after_name.split_whitespace().skip(13).take(2);
        TICK * user_and_system.filter_map(|ticks| ticks.parse::<u32>().ok()).sum()
    }
}

impl Thread {
    fn read(pid: Pid, id: Pid) -> Option<Thread> {
        let status = read(pid, &format!("task/{id}/status"))?;
        let state = status_field(&status, "State")?.chars().next().filter(|state| !"ZX".contains(*state))?;
        let sleeps = status_field(&status, "voluntary_ctxt_switches")?.parse().ok()?;
        let signals = |name| u64::from_str_radix(status_field(&status, name)?, 16).ok();
        let due = (signals("SigPnd")? | signals("ShdPnd")?) & !signals("SigBlk")?;
        Some(Thread { id, state, sleeps, signals_due: due.count_ones() })
    }

    pub fn is_stopped(&self) -> bool {
        self.state == 'T'
    }

    /// A parent in `vfork` can't be stopped, and can't run either while its child is.
    pub fn awaits_child(&self) -> bool {
        let in_vfork = |place: String| ["kernel_clone", "wait_for_vfork_done"].contains(&place.as_str());
        self.state == 'D' && read(self.id, "wchan").is_some_and(in_vfork)
    }
}

fn numbered(directory: &str) -> Result<Vec<Pid>> {
    let names = fs::read_dir(directory)?.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    Ok(names.filter_map(|name| name.parse().ok()).map(Pid::from_raw).collect())
}
