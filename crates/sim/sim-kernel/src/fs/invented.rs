//! `/proc`, `/sys`, `/dev` and the files of `/etc` that would otherwise tell guests about the host.
//!
//! A path there that is not listed here does not exist, as on a system that hides it.

use std::fmt::Write;

use libc::{PROT_EXEC, PROT_READ, PROT_WRITE};

use super::fixed::{Content, Device, entry_towards};
use super::{PathFile, Place, Viewer};
use crate::clock::{Clock, MILLISECOND, SECOND};
use crate::files::Kind;
use crate::memory::{Backing, STACK_TOP};
use crate::process::{MAX_DESCRIPTORS, MEMORY_BYTES, Pid, USER};
use crate::{Kernel, cpu};

const TREES: [&str; 4] = ["/proc", "/sys", "/dev", "/etc/localtime"];
/// What every process claims to have in memory.
const RESIDENT_PAGES: u64 = 4096;

const NODE_FILES: [&str; 28] = [
    "/dev/fd",
    "/dev/null",
    "/dev/random",
    "/dev/stderr",
    "/dev/stdin",
    "/dev/stdout",
    "/dev/urandom",
    "/dev/zero",
    "/etc/group",
    "/etc/hostname",
    "/etc/hosts",
    "/etc/nsswitch.conf",
    "/etc/passwd",
    "/etc/resolv.conf",
    "/proc/cpuinfo",
    "/proc/filesystems",
    "/proc/loadavg",
    "/proc/meminfo",
    "/proc/self",
    "/proc/stat",
    "/proc/sys/kernel/random/boot_id",
    "/proc/sys/net/core/somaxconn",
    "/proc/sys/vm/overcommit_memory",
    "/proc/thread-self",
    "/proc/uptime",
    "/sys/devices/system/cpu/online",
    "/sys/devices/system/cpu/possible",
    "/sys/devices/system/cpu/present",
];
const PROCESS_FILES: [&str; 9] =
    ["cmdline", "comm", "exe", "fd", "limits", "maps", "stat", "statm", "status"];

pub fn is_invented(path: &[u8]) -> bool {
    let is_within = |tree: &str| tree.as_bytes() == path || entry_towards(tree.as_bytes(), path).is_some();
    TREES.into_iter().any(is_within) || NODE_FILES.iter().any(|file| file.as_bytes() == path)
}

fn text(text: impl Into<String>) -> Content {
    Content::Text(text.into().into_bytes())
}

fn link(target: impl Into<Vec<u8>>) -> Content {
    Content::Symlink(target.into())
}

impl Kernel {
    /// Those that the current process can list.
    pub(super) fn invented_paths(&self) -> Vec<String> {
        let Pid(pid) = self.current.process;
        let descriptors = self.process().descriptors.numbers().map(|fd| format!("/proc/{pid}/fd/{fd}"));
        let of_process = |Pid(pid): &Pid| PROCESS_FILES.map(|name| format!("/proc/{pid}/{name}"));
        let of_processes = self.node().processes.iter().flat_map(of_process);
        let threads = self.process().threads.iter().map(|Pid(thread)| format!("/proc/{pid}/task/{thread}"));
        NODE_FILES
            .map(str::to_owned)
            .into_iter()
            .chain(of_processes)
            .chain(descriptors)
            .chain(threads)
            .collect()
    }

    pub(super) fn invented(&self, viewer: Viewer, path: &[u8]) -> Option<Content> {
        let (node, path) = (&self.nodes[viewer.node], str::from_utf8(path).ok()?);
        let (cpus, uptime) = (node.spec.cpus, node.clocks.read(Clock::Monotonic, self.now) / SECOND);
        Some(match path {
            "/dev/null" => Content::Device(Device::Null),
            "/dev/zero" => Content::Device(Device::Zero),
            "/dev/random" | "/dev/urandom" => Content::Device(Device::Random),
            "/dev/fd" => link("/proc/self/fd"),
            "/dev/stdin" => link("/proc/self/fd/0"),
            "/dev/stdout" => link("/proc/self/fd/1"),
            "/dev/stderr" => link("/proc/self/fd/2"),
            "/etc/passwd" => {
                text(format!("root:x:0:0::/root:/bin/sh\nstore:x:{USER}:{USER}::/tmp:/bin/sh\n"))
            }
            "/etc/group" => text(format!("root:x:0:\nstore:x:{USER}:\n")),
            "/etc/hostname" => text(format!("{}\n", node.spec.name)),
            "/etc/hosts" => {
                let lines =
                    self.nodes.iter().map(|node| format!("{} {}\n", node.spec.address, node.spec.name));
                text(lines.fold("127.0.0.1 localhost\n".to_owned(), |hosts, line| hosts + &line))
            }
            "/etc/nsswitch.conf" => text("passwd: files\ngroup: files\nhosts: files\n"),
            "/etc/resolv.conf" => text(""),
            "/proc/self" => link(viewer.process?.0.to_string()),
            "/proc/thread-self" => link(format!("{}/task/{}", viewer.process?.0, self.current.thread.0)),
            "/proc/cpuinfo" => {
                let entry = |cpu| format!("processor\t: {cpu}\nmodel name\t: {}\n\n", cpu::BRAND);
                text((0..cpus).map(entry).collect::<String>())
            }
            "/proc/filesystems" => text("nodev\tproc\nnodev\ttmpfs\n\text4\n"),
            "/proc/loadavg" => text("0.00 0.00 0.00 1/1 1\n"),
            "/proc/meminfo" => {
                let (total, free) = (MEMORY_BYTES >> 10, MEMORY_BYTES >> 11);
                text(format!(
                    "MemTotal: {total} kB\nMemFree: {free} kB\nMemAvailable: {free} kB\nSwapTotal: 0 kB\n"
                ))
            }
            "/proc/stat" => {
                let boot = (node.clocks.read(Clock::Wall, self.now) / SECOND).saturating_sub(uptime);
                text(format!("cpu  0 0 0 {} 0 0 0 0 0 0\nbtime {boot}\n", uptime * 100))
            }
            "/proc/uptime" => text(format!("{uptime}.00 {uptime}.00\n")),
            "/proc/sys/kernel/random/boot_id" => text(node_model::boot_id(node.boot_id)),
            "/proc/sys/net/core/somaxconn" => text("4096\n"),
            "/proc/sys/vm/overcommit_memory" => text("1\n"),
            _ if NODE_FILES.contains(&path) => text(format!("0-{}\n", cpus - 1)),
            _ if NODE_FILES.iter().any(|file| entry_towards(path.as_bytes(), file.as_bytes()).is_some()) => {
                Content::Directory(None)
            }
            _ => {
                let rest = path.strip_prefix("/proc/")?;
                let (pid, name) = rest.split_once('/').unwrap_or((rest, ""));
                let pid = *node.processes.get(&Pid(pid.parse().ok()?))?;
                return self.process_file(pid, None, name);
            }
        })
    }

    /// A file in the folder of a process, or of one of its threads.
    fn process_file(&self, pid: Pid, thread: Option<Pid>, name: &str) -> Option<Content> {
        let process = self.processes.get(pid).filter(|process| process.exit.is_none())?;
        let (Pid(id), parent, threads) =
            (thread.unwrap_or(pid), process.parent.map_or(1, |parent| parent.0), process.threads.len());
        let program = self.threads[thread.or(process.threads.first().copied())?]
            .name
            .split(|&byte| byte == 0)
            .next()?;
        let program = String::from_utf8_lossy(program);
        let (ticks, bytes) = (process.cpu_time / (10 * MILLISECOND), RESIDENT_PAGES << 12);
        Some(match name {
            "" | "fd" => Content::Directory(None),
            "task" if thread.is_none() => Content::Directory(None),
            _ if let (None, Some(rest)) = (thread, name.strip_prefix("task/")) => {
                let (thread, name) = rest.split_once('/').unwrap_or((rest, ""));
                let thread =
                    Some(Pid(thread.parse().ok()?)).filter(|thread| process.threads.contains(thread))?;
                return self.process_file(pid, Some(thread), name);
            }
            "exe" => link(process.program.clone()),
            "cmdline" => Content::Text(
                process.arguments.iter().flat_map(|word| word.iter().copied().chain([0])).collect(),
            ),
            "comm" => text(format!("{program}\n")),
            "limits" => text(format!(
                "Limit                     Soft Limit           Hard Limit           Units\n\
                 Max open files            {MAX_DESCRIPTORS:<21}{MAX_DESCRIPTORS:<21}files\n"
            )),
            "maps" => text(self.describe_mappings(pid)),
            "stat" => text(format!(
                "{id} ({program}) R {parent} {id} {id} 0 -1 0 0 0 0 0 {ticks} 0 0 0 20 0 {threads} 0 0 {bytes} \
                 {RESIDENT_PAGES} {} 0 0 {}{}\n",
                u64::MAX,
                STACK_TOP - 16,
                " 0".repeat(24)
            )),
            "statm" => text(format!("{RESIDENT_PAGES} {RESIDENT_PAGES} 0 0 0 0 0\n")),
            "status" => text(format!(
                "Name:\t{program}\nState:\tR (running)\nTgid:\t{}\nPid:\t{id}\nPPid:\t{parent}\n\
                 Uid:{ids}\nGid:{ids}\nVmRSS:\t{} kB\nThreads:\t{threads}\n",
                pid.0,
                bytes >> 10,
                ids = format!("\t{USER}").repeat(4)
            )),
            _ => {
                let fd = name.strip_prefix("fd/")?.parse().ok()?;
                match &self.files[process.descriptors.file(fd)?].kind {
                    &Kind::Path(PathFile { place: Place::Disk(inode), .. }) => Content::OpenFile(inode),
                    Kind::Path(file) => link(self.path_of(&file.place)),
                    _ => Content::Descriptor(fd),
                }
            }
        })
    }

    fn describe_mappings(&self, pid: Pid) -> String {
        let mut lines = String::new();
        for area in self.spaces[self.processes[pid].space].layout.areas.iter() {
            let letter = |(bit, letter)| if area.protection & bit != 0 { letter } else { '-' };
            let access =
                String::from_iter([(PROT_READ, 'r'), (PROT_WRITE, 'w'), (PROT_EXEC, 'x')].map(letter));
            let sharing = if matches!(area.backing, Backing::Shared { .. }) { 's' } else { 'p' };
            let name = if area.range.end == STACK_TOP { " [stack]" } else { "" };
            let _ = writeln!(
                lines,
                "{:08x}-{:08x} {access}{sharing} 00000000 00:00 0{name}",
                area.range.start, area.range.end
            );
        }
        lines
    }
}
