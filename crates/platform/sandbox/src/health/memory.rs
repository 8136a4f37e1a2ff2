//! Out-of-memory kills and available memory, for this process's cgroup, which its nodes share.
//!
//! The machine's own count of kills includes those in every other container, and one of those must not
//! excuse a store's crash here. So that count is used only where there is no memory cgroup.

use std::fs;
use std::path::{Path, PathBuf};

use super::{Cause, Problem};

const MIN_AVAILABLE_BYTES: u64 = 16 << 20;

pub struct Memory {
    /// Our memory cgroup, and then its ancestors.
    cgroups: Vec<PathBuf>,
    files: &'static CgroupFiles,
    kills: u64,
}

/// The names that differ between the two versions of cgroups.
struct CgroupFiles {
    events: &'static str,
    limit: &'static str,
    /// The fields of `memory.stat` for memory that can't be reclaimed.
    unreclaimable: [&'static str; 2],
}

const V1: CgroupFiles = CgroupFiles {
    events: "memory.oom_control",
    limit: "memory.limit_in_bytes",
    unreclaimable: ["total_rss", "total_shmem"],
};
const V2: CgroupFiles =
    CgroupFiles { events: "memory.events", limit: "memory.max", unreclaimable: ["anon", "shmem"] };

impl Memory {
    /// Starts counting OOM kills.
    pub fn watch() -> Memory {
        let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        Memory::in_hierarchy(Path::new("/sys/fs/cgroup"), &memberships)
    }

    fn in_hierarchy(mount: &Path, memberships: &str) -> Memory {
        let path_after = |prefix| memberships.lines().find_map(|line| Some(line.split_once(prefix)?.1));
        let (own, files) = match path_after(":memory:/") {
            Some(path) => (mount.join("memory").join(path), &V1),
            None => (mount.join(path_after("0::/").unwrap_or_default()), &V2),
        };
        let cgroups = own.ancestors().filter(|cgroup| cgroup.join(files.events).exists());
        let mut memory = Memory { cgroups: cgroups.map(Path::to_owned).collect(), files, kills: 0 };
        memory.kills = memory.count_kills();
        memory
    }

    pub fn sample(&mut self) -> Vec<Problem> {
        let kills = self.count_kills().saturating_sub(self.kills);
        self.kills += kills;
        let killed = (kills > 0).then(|| Problem::new(Cause::OomKill, "the OOM killer ended a process"));
        let low = self.available().filter(|&bytes| bytes < MIN_AVAILABLE_BYTES);
        let low = low.map(|bytes| Problem::new(Cause::LowMemory, format!("{} KiB available", bytes >> 10)));
        killed.into_iter().chain(low).collect()
    }

    fn count_kills(&self) -> u64 {
        let events = self.cgroups.first().map_or("/proc/vmstat".into(), |own| own.join(self.files.events));
        field(&read(&events), "oom_kill").unwrap_or(0)
    }

    /// The available memory: the minimum over the machine and the cgroups.
    pub fn available(&self) -> Option<u64> {
        let machine = field(&read(Path::new("/proc/meminfo")), "MemAvailable:").map(|kib| kib << 10);
        self.cgroups.iter().filter_map(|cgroup| self.headroom(cgroup)).chain(machine).min()
    }

    /// `None` if the cgroup has no limit, which version 1 writes as nearly 2^63.
    fn headroom(&self, cgroup: &Path) -> Option<u64> {
        let limit = read(&cgroup.join(self.files.limit)).trim().parse::<u64>().ok();
        let limit = limit.filter(|&limit| limit < 1 << 62)?;
        let stat = read(&cgroup.join("memory.stat"));
        Some(
            limit.saturating_sub(self.files.unreclaimable.iter().filter_map(|name| field(&stat, name)).sum()),
        )
    }
}

pub(super) fn read(path: &Path) -> String {
    crate::kernel_file::read(path).unwrap_or_default()
}

/// The number that follows `name`, in a file with a name and a number on each line.
pub(super) fn field(text: &str, name: &str) -> Option<u64> {
    let mut lines = text.lines().map(str::split_whitespace);
    lines.find_map(|mut words| (words.next() == Some(name)).then(|| words.next()?.parse().ok())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The end-to-end tests meet only the version of cgroups that their machine has.
    #[test]
    fn both_versions_of_cgroups_show_kills_and_an_ancestors_limit() {
        for (files, top, memberships) in [(&V1, "memory", "4:memory:/a/b\n0::/\n"), (&V2, "", "0::/a/b\n")] {
            let mount = tempfile::tempdir().unwrap();
            let (parent, own) = (mount.path().join(top).join("a"), mount.path().join(top).join("a/b"));
            fs::create_dir_all(&own).unwrap();
            let set_kills = |cgroup: &Path, kills: u32| {
                fs::write(cgroup.join(files.events), format!("oom_kill_disable 0\noom_kill {kills}\n"))
                    .unwrap()
            };
            set_kills(&parent, 3);
            set_kills(&own, 3);
            let mut memory = Memory::in_hierarchy(mount.path(), memberships);
            let mut causes = || memory.sample().iter().map(|problem| problem.cause).collect::<Vec<_>>();

            set_kills(&parent, 4);
            assert_eq!(causes(), [], "a kill in another cgroup is not ours");
            set_kills(&own, 4);
            assert_eq!(causes(), [Cause::OomKill]);
            fs::write(parent.join(files.limit), "100000000\n").unwrap();
            assert_eq!(causes(), []);
            fs::write(parent.join("memory.stat"), format!("{} 99000000\n", files.unreclaimable[0])).unwrap();
            assert_eq!(causes(), [Cause::LowMemory]);
        }
    }
}
