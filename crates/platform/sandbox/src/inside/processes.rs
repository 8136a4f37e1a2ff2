//! The node's live processes, read from `/proc`.
//!
//! The node has its own PID namespace, so the list has everything in it, however it got there. Any
//! process may end between two reads, and is then left out.
//!
//! The few fields that are needed are picked out here, and not by a library that parses whole files as
//! UTF-8: a process that was left out for its odd name would make a probe of a kill or a pause wrong.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixDatagram;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use nix::errno::Errno;
use nix::sys::signal::Signal;
use nix::time::{clock_getcpuclockid, clock_gettime};
use nix::unistd::Pid;
pub use node_model::processes::describe_names;

use crate::network::{SocketTable, States};
use crate::{ExitStatus, wait};

/// The unit of the times in `/proc/PID/stat`, on every architecture that matters.
const TICK: Duration = Duration::from_millis(10);
/// Among the flags in `/proc/PID/stat`.
const PF_EXITING: u32 = 4;
/// A process's end wakes all its threads. Few sleep again before they leave its memory, as one that has an `io_uring` may.
const SLEEPERS_OF_A_LIVE_PROCESS: usize = 4;
/// How long a process that exits may take to release its sockets, as behind the flush of a file on a slow disk.
const RELEASE_LIMIT: Duration = Duration::from_secs(5);
/// A state in `/proc/net/tcp`.
const TCP_LISTEN: &str = "0A";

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
    /// How many kinds of signal are pending.
    pub signals_due: u32,
    pub tracer: Option<Pid>,
}

/// Every process except init that can still run.
pub fn list_processes() -> Result<Vec<Process>> {
    Ok(numbered("/proc")?.into_iter().filter(|pid| pid.as_raw() != 1).filter_map(Process::read).collect())
}

/// Each of [those processes](list_processes) with only its first live thread, at the cost of one `status` each.
pub fn list_briefly() -> Result<Vec<Process>> {
    let read = |pid| Some(Process { pid, threads: vec![live_threads(pid).next()?], name: name_of(pid)? });
    Ok(numbered("/proc")?.into_iter().filter(|pid| pid.as_raw() != 1).filter_map(read).collect())
}

pub fn list_names() -> Result<Vec<String>> {
    Ok(list_briefly()?.into_iter().map(|process| process.name).collect())
}

/// Whether the process is being ended, or every thread of it has ended or is in the kernel's `exit`.
pub fn has_begun_to_exit(pid: Pid) -> bool {
    is_ending(pid) || live_threads(pid).all(|thread| thread.is_exiting())
}

/// Whether a thread has yet to take the SIGKILL by which Linux ends a process's threads, or all have left its memory.
/// Reads no `stat`, since that waits for an `exec`, which may wait for the disk.
pub fn is_ending(pid: Pid) -> bool {
    shows_an_end(thread_ids(pid).filter_map(|id| read(pid, &format!("task/{id}/status"))))
}

/// A kill waits for this, so it reads no more of the threads' `statuses` than it must.
fn shows_an_end(statuses: impl Iterator<Item = String>) -> bool {
    let (mut has_memory, mut sleepers) = (false, 0);
    for status in statuses {
        let pending = status_field(&status, "SigPnd").and_then(|set| u64::from_str_radix(set, 16).ok());
        if pending.is_some_and(|set| set & (1 << (libc::SIGKILL - 1)) != 0) {
            return true;
        }
        if status_field(&status, "VmSize").is_some() {
            has_memory = true;
            sleepers += usize::from(status_field(&status, "State").is_some_and(|it| it.starts_with('S')));
        }
        if sleepers == SLEEPERS_OF_A_LIVE_PROCESS {
            break;
        }
    }
    !has_memory
}

fn thread_ids(pid: Pid) -> impl Iterator<Item = Pid> {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flat_map(ids_in)
}

fn live_threads(pid: Pid) -> impl Iterator<Item = Thread> {
    thread_ids(pid).filter_map(move |id| Thread::read(pid, id))
}

fn name_of(pid: Pid) -> Option<String> {
    Some(read(pid, "comm")?.trim().to_owned())
}

/// The raw status of a process that is dumping core, which a SIGKILL would replace. It is 0 if Linux does not show it.
pub fn dump_status(pid: Pid) -> Option<i32> {
    let is_dumping = |thread| Some(status_field(&read(thread, "status")?, "CoreDumping")? == "1");
    // A thread that has ended does not tell.
    let ask_others = || thread_ids(pid).find_map(is_dumping);
    // No `exec` can be under way in such a process, so its `stat` waits for none.
    is_dumping(pid).or_else(ask_others)?.then(|| raw_status(pid).unwrap_or(0))
}

/// The status with which a process is ending or has ended. Linux shows 0 to a reader that may not trace it.
pub fn raw_status(pid: Pid) -> Option<i32> {
    // Field 52, where the name is field 2.
    read(pid, "stat")?.rsplit(')').next()?.split_whitespace().nth(49)?.parse().ok()
}

/// Describes processes for evidence: "2 processes (etcd, sh)".
pub fn describe<'a>(processes: impl IntoIterator<Item = &'a Process>) -> String {
    describe_names(processes.into_iter().map(|process| process.name.clone()).collect())
}

/// A port on which something serves in the node's network namespace, whichever process it is.
pub fn open_port(store_port: Option<u16>) -> Result<Option<u16>> {
    Ok(servers(store_port)?.first().map(|listener| listener.port))
}

/// As [`open_port`], for a port that no process of the node holds, so that no fault reaches its server.
pub fn foreign_port(store_port: Option<u16>) -> Result<Option<u16>> {
    let (mut suspects, mut whole_searches) = (servers(store_port)?, 0);
    // A socket may be missed while it passes from one process to another, or may have been closed since.
    wait::within(RELEASE_LIMIT, || {
        if !suspects.is_empty() {
            whole_searches += u32::from(clear_held(&mut suspects)?);
        }
        if !suspects.is_empty() {
            let still = servers(store_port)?;
            suspects.retain(|suspect| still.contains(suspect));
        }
        Ok(suspects.is_empty() || whole_searches == 3)
    })?;
    Ok(suspects.first().map(|listener| listener.port))
}

/// Removes the `suspects` that a process of the node holds, or may hold without init being allowed to see that.
///
/// Returns whether every process still showed its descriptors. One that exits loses those before Linux releases their sockets.
fn clear_held(suspects: &mut Vec<Listener>) -> Result<bool> {
    let mut is_whole = true;
    for process in list_processes()? {
        // A server opens its listeners before its thousands of connections, so the search usually ends soon.
        for file in process.open_files() {
            match file {
                Ok(file) => suspects.retain(|suspect| suspect.file() != file),
                Err(error) if error.kind() == ErrorKind::PermissionDenied => suspects.clear(),
                Err(_) => {}
            }
            if suspects.is_empty() {
                return Ok(true);
            }
        }
        is_whole &= process.open_files().next().is_some_and(|file| file.is_ok());
    }
    Ok(is_whole)
}

/// The process that listens on `port`, and the inodes of all the sockets that listen there. Of a server and the workers
/// that it has forked, the server.
pub fn listening_on(port: u16) -> Result<Option<(Pid, Vec<u64>)>> {
    let sockets: Vec<Listener> = listeners()?.into_iter().filter(|listener| listener.port == port).collect();
    if sockets.is_empty() {
        return Ok(None);
    }
    let inodes: Vec<u64> = sockets.iter().map(|socket| socket.inode).collect();
    let listens = |process: &Process| {
        process.open_files().any(|file| match file {
            Ok(file) => sockets.iter().any(|socket| socket.file() == file),
            Err(error) => {
                error.kind() == ErrorKind::PermissionDenied && process.has_socket(&inodes) == Some(true)
            }
        })
    };
    let holders: Vec<Pid> =
        list_processes()?.into_iter().filter(listens).map(|process| process.pid).collect();
    let server = holders.iter().find(|&&pid| parent_of(pid).is_some_and(|parent| !holders.contains(&parent)));
    Ok(server.map(|&pid| (pid, inodes)))
}

/// What the store's descriptors lead to, as `/proc` names it. `None` if some process hides its own.
pub fn all_open_files() -> Option<HashSet<PathBuf>> {
    let processes = list_processes().ok()?;
    let is_closed =
        |file: &std::io::Result<_>| file.as_ref().is_err_and(|it| it.kind() != ErrorKind::PermissionDenied);
    processes.iter().flat_map(Process::open_files).filter(|file| !is_closed(file)).map(Result::ok).collect()
}

/// The inodes of the sockets that listen on any port.
pub fn listening_sockets() -> Result<Vec<u64>> {
    Ok(listeners()?.iter().map(|listener| listener.inode).collect())
}

/// Whether a process other than `first` may listen on `port` unseen by [`listening_on`]. That happens only before
/// Linux 5.14, which added `ino` to `fdinfo` and opened that to an init without root.
pub fn may_hide_listener(port: u16, first: Pid) -> Result<bool> {
    let is_old_kernel = || read(Pid::this(), "fdinfo/0").is_some_and(|it| status_field(&it, "ino").is_none());
    let is_listening = || listeners().map(|all| all.iter().any(|listener| listener.port == port));
    let is_hidden = |process: &Process| {
        let listing = fs::read_dir(format!("/proc/{}/task/{}/fdinfo", process.pid, process.threads[0].id));
        // Linux hides the descriptors of any thread that has begun to exit.
        listing.is_err_and(|error| error.kind() == ErrorKind::PermissionDenied)
            && !process.threads[0].is_exiting()
    };
    Ok(is_old_kernel()
        && is_listening()?
        && list_processes()?.iter().any(|process| process.pid != first && is_hidden(process))
        // The server may have begun to listen only since the caller looked for it.
        && listening_on(port)?.is_none()
        && is_listening()?)
}

#[derive(PartialEq)]
struct Listener {
    port: u16,
    inode: u64,
}

impl Listener {
    fn file(&self) -> PathBuf {
        socket_file(self.inode)
    }
}

/// As `/proc/PID/fd` shows it.
fn socket_file(inode: u64) -> PathBuf {
    format!("socket:[{inode}]").into()
}

/// The [files](socket_file) of the sockets that listen on the `port`.
pub fn listeners_on(port: u16) -> Result<HashSet<PathBuf>> {
    Ok(listeners()?.iter().filter(|it| it.port == port).map(Listener::file).collect())
}

/// The [files](socket_file) of the established connections to the local `port`.
pub fn connections_on(port: u16) -> HashSet<PathBuf> {
    let sockets =
        SocketTable::open().and_then(|mut table| table.list(States::Established)).unwrap_or_default();
    sockets.iter().filter(|it| it.ports().0 == port).map(|it| socket_file(it.inode.into())).collect()
}

/// The TCP listeners, and the UDP sockets on the store's port. The tester's probes have UDP sockets on other ports.
fn servers(store_port: Option<u16>) -> Result<Vec<Listener>> {
    let mut servers = listeners()?;
    if let Some(port) = store_port {
        servers.extend(sockets_in_proc("udp", |_| true)?.into_iter().filter(|socket| socket.port == port));
    }
    Ok(servers)
}

fn listeners() -> Result<Vec<Listener>> {
    match SocketTable::open().and_then(|mut table| table.list(States::Listening)) {
        Ok(sockets) => {
            Ok(sockets.iter().map(|it| Listener { port: it.ports().0, inode: it.inode.into() }).collect())
        }
        // A kill must not need `CONFIG_INET_DIAG`. This takes tens of milliseconds. Listeners come first in the table.
        Err(_) => sockets_in_proc("tcp", |state| state == TCP_LISTEN),
    }
}

/// Reads each of the `protocol`'s two tables for as long as a socket's state `is_wanted`.
fn sockets_in_proc(protocol: &str, is_wanted: fn(&str) -> bool) -> Result<Vec<Listener>> {
    let mut listeners = Vec::new();
    for table in ["", "6"].map(|version| format!("/proc/self/net/{protocol}{version}")) {
        let table = match File::open(table) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            table => BufReader::new(table?),
        };
        for line in table.lines().skip(1) {
            let line = line?;
            let fields: Vec<&str> = line.split_whitespace().collect();
            let [_, local, _, state, _, _, _, _, _, inode, ..] = fields[..] else { break };
            if !is_wanted(state) {
                break;
            }
            let port = u16::from_str_radix(local.rsplit(':').next().unwrap_or_default(), 16)?;
            listeners.push(Listener { port, inode: inode.parse()? });
        }
    }
    Ok(listeners)
}

/// The process that a thread belongs to.
pub fn process_of(thread: Pid) -> Option<Pid> {
    status_field(&read(thread, "status")?, "Tgid")?.parse().ok().map(Pid::from_raw)
}

/// 0 for a parent outside the node.
pub fn parent_of(process: Pid) -> Option<Pid> {
    status_field(&read(process, "status")?, "PPid")?.parse().ok().map(Pid::from_raw)
}

/// A line of `/proc/PID/status`.
pub fn status_field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')).map(str::trim)
}

/// A program chooses its own name, which need not be UTF-8.
pub fn read(pid: Pid, file: &str) -> Option<String> {
    crate::kernel_file::read(format!("/proc/{pid}/{file}")).ok()
}

impl Process {
    pub fn read(pid: Pid) -> Option<Process> {
        let threads: Vec<Thread> = live_threads(pid).collect();
        let name = name_of(pid)?;
        (!threads.is_empty()).then_some(Process { pid, name, threads })
    }

    pub fn open_files(&self) -> impl Iterator<Item = std::io::Result<PathBuf>> {
        // Read through a running thread, since a process whose first thread has exited shows no descriptors.
        let descriptors = fs::read_dir(format!("/proc/{}/task/{}/fd", self.pid, self.threads[0].id));
        let (all, error) = descriptors.map_or_else(|error| (None, Some(Err(error))), |all| (Some(all), None));
        all.into_iter().flatten().flatten().map(|descriptor| fs::read_link(descriptor.path())).chain(error)
    }

    /// Whether the process holds a socket with one of these inodes. Without root, init may not list the `fd` of a process
    /// that is not dumpable, but since Linux 5.14 it may read `fdinfo`. That has no file's type, so the mount must tell.
    fn has_socket(&self, inodes: &[u64]) -> Option<bool> {
        let own = UnixDatagram::unbound().ok()?;
        let own_info = fs::read_to_string(format!("/proc/self/fdinfo/{}", own.as_raw_fd())).ok()?;
        let sockets_mount = status_field(&own_info, "mnt_id")?;
        let is_wanted = |info: String| {
            let inode = status_field(&info, "ino").and_then(|inode| inode.parse().ok());
            status_field(&info, "mnt_id") == Some(sockets_mount)
                && inode.is_some_and(|it| inodes.contains(&it))
        };
        let descriptors =
            fs::read_dir(format!("/proc/{}/task/{}/fdinfo", self.pid, self.threads[0].id)).ok()?;
        Some(descriptors.flatten().filter_map(|it| fs::read_to_string(it.path()).ok()).any(is_wanted))
    }

    pub fn cpu(&self) -> Duration {
        clock_getcpuclockid(self.pid).and_then(clock_gettime).map(Duration::from).unwrap_or_default()
    }

    /// The CPU time of the children that the process has reaped.
    pub fn children_cpu(&self) -> Duration {
        let stat = read(self.pid, "stat").unwrap_or_default();
        let after_name = stat.rsplit(')').next().unwrap_or_default();
        let user_and_system = after_name.split_whitespace().skip(13).take(2);
        TICK * user_and_system.filter_map(|ticks| ticks.parse::<u32>().ok()).sum()
    }
}

impl Thread {
    pub fn read(pid: Pid, id: Pid) -> Option<Thread> {
        let status = read(pid, &format!("task/{id}/status"))?;
        let state = status_field(&status, "State")?.chars().next().filter(|state| !"ZX".contains(*state))?;
        let sleeps = status_field(&status, "voluntary_ctxt_switches")?.parse().ok()?;
        let signals = |name| u64::from_str_radix(status_field(&status, name)?, 16).ok();
        let due = (signals("SigPnd")? | signals("ShdPnd")?) & !signals("SigBlk")?;
        let tracer =
            status_field(&status, "TracerPid")?.parse().ok().filter(|&id| id != 0).map(Pid::from_raw);
        Some(Thread { id, state, sleeps, signals_due: due.count_ones(), tracer })
    }

    pub fn is_stopped(&self) -> bool {
        self.state == 'T'
    }

    /// A traced thread shows this state when SIGSTOP has stopped it, and also while it waits for its tracer.
    pub fn is_in_trace_stop(&self) -> bool {
        self.state == 't'
    }

    /// Whether the thread is in the kernel's `exit`, or has gone already.
    pub fn is_exiting(&self) -> bool {
        let flags = |stat: &str| stat.rsplit(')').next()?.split_whitespace().nth(6)?.parse::<u32>().ok();
        read(self.id, "stat").is_none_or(|stat| flags(&stat).is_some_and(|flags| flags & PF_EXITING != 0))
    }

    /// A parent in `vfork` can't be stopped, and can't run either while its child is.
    pub fn awaits_child(&self) -> bool {
        let in_vfork = |place: String| ["kernel_clone", "wait_for_vfork_done"].contains(&place.as_str());
        self.state == 'D' && read(self.id, "wchan").is_some_and(in_vfork)
    }
}

pub fn numbered(directory: &str) -> Result<Vec<Pid>> {
    Ok(ids_in(fs::read_dir(directory)?).collect())
}

fn ids_in(directory: fs::ReadDir) -> impl Iterator<Item = Pid> {
    directory.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).map(Pid::from_raw)
}

/// Results of `waitpid` in init. The store's supervisor and the clock's tracer both wait, and each may
/// receive the other's events.
///
/// A change in one of init's children, or in a thread that it traces.
#[derive(Clone, Copy)]
pub struct Event {
    pub pid: Pid,
    /// The raw status from `waitpid`. The usual decoders refuse real-time signals.
    pub status: i32,
}

impl Event {
    pub fn next(options: i32) -> nix::Result<Option<Event>> {
        let mut status = 0;
        // SAFETY: the kernel writes one integer, to a place that outlives the call.
        let pid = Errno::result(unsafe { libc::waitpid(-1, &mut status, options | libc::__WALL) })?;
        let event = (pid != 0).then_some(Event { pid: Pid::from_raw(pid), status });
        Ok(event.inspect(super::supervised::observe))
    }

    /// Whether a traced thread has stopped. Any other event is an exit.
    pub fn is_stop(self) -> bool {
        libc::WIFSTOPPED(self.status)
    }

    pub fn exit_status(self) -> ExitStatus {
        if libc::WIFEXITED(self.status) {
            return ExitStatus::Code(libc::WEXITSTATUS(self.status) as u8);
        }
        let number = libc::WTERMSIG(self.status);
        let name =
            Signal::try_from(number).map_or_else(|_| format!("SIG{number}"), |signal| signal.to_string());
        ExitStatus::Signal(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ASLEEP: &str = "State:\tS (sleeping)\nVmSize:\t1 kB\nSigPnd:\t0000000000000000\n";
    const RUNNING: &str = "State:\tR (running)\nVmSize:\t1 kB\nSigPnd:\t0000000000000000\n";
    const KILLED_AT_THE_DISK: &str = "State:\tD (disk sleep)\nVmSize:\t1 kB\nSigPnd:\t0000000000000100\n";
    const ENDED: &str = "State:\tZ (zombie)\nSigPnd:\t0000000000000000\n";

    /// The answer, and how many threads were read for it.
    fn look(threads: &[&str]) -> (bool, usize) {
        let mut reads = 0;
        (shows_an_end(threads.iter().map(|it| it.to_string()).inspect(|_| reads += 1)), reads)
    }

    #[test]
    fn a_look_at_a_live_process_reads_few_of_its_threads() {
        assert_eq!(look(&[ASLEEP; 2000]), (false, 4));
        assert_eq!(look(&[ENDED, RUNNING]), (false, 2));
    }

    #[test]
    fn an_end_shows_in_the_last_thread() {
        assert!(look(&[[RUNNING; 100].as_slice(), &[ASLEEP, ENDED, KILLED_AT_THE_DISK]].concat()).0);
        assert!(look(&[ENDED; 3]).0 && look(&[]).0);
    }
}
