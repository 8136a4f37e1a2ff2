//! The kernel's counters of CPU time: for the processors that this process may use, for it and its descendants, and for its
//! cgroups. A counter that can't be read stands still.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use history::NodeId;
use rustix::thread::{CpuSet, sched_getaffinity};

use super::memory::{field, read};

/// The kernel reports in this unit on every architecture that we support.
const TICK: f64 = 0.01;
/// By how much the processes' ticks may exceed their threads' nanoseconds in one sample.
const ROUNDING: f64 = 4.0 * TICK;

/// The counters at one moment, in seconds.
pub(super) struct CpuTime {
    pub at: Instant,
    /// The idle and the stolen time of each processor.
    cores: HashMap<usize, [f64; 2]>,
    /// With the threads that have ended, and the children that have been reaped.
    own: f64,
    /// For how long each live thread has run and has waited for a processor, and whether it is the tester's.
    threads: HashMap<u32, ([f64; 2], bool)>,
    /// The node of each of the store's threads.
    nodes: HashMap<u32, NodeId>,
    /// Each cgroup with a quota: how many processors that is worth, and for how long they have been withheld.
    quotas: HashMap<PathBuf, [f64; 2]>,
}

/// What happened between two moments, in seconds of one processor.
#[derive(Clone, Copy, Debug)]
pub(super) struct Usage {
    pub elapsed: f64,
    pub cores: f64,
    /// All time that was not idle. It includes the next two.
    pub busy: f64,
    pub stolen: f64,
    pub own: f64,
    pub waited: f64,
    /// The parts of those two that are not the tester's own program's.
    pub store: f64,
    pub store_waited: f64,
    /// Of the cgroup that was throttled most, in processors.
    pub quota: f64,
    pub throttled: f64,
}

impl CpuTime {
    pub fn read() -> CpuTime {
        let allowed = sched_getaffinity(None).ok();
        let is_allowed = |core: usize| core < CpuSet::MAX_CPU && allowed.is_none_or(|set| set.is_set(core));
        let (stat, at) = (read(Path::new("/proc/stat")), Instant::now());
        let cores = stat.lines().filter_map(core_times).filter(|(core, _)| is_allowed(*core)).collect();
        let quotas = quotas(Path::new("/sys/fs/cgroup"), &read(Path::new("/proc/self/cgroup")));
        let mut time =
            CpuTime { at, cores, own: 0.0, threads: HashMap::new(), nodes: HashMap::new(), quotas };
        let tester = program(std::process::id());
        let mut processes = vec![(std::process::id(), None)];
        while let Some((process, node)) = processes.pop() {
            let is_testers = program(process) == tester;
            let node = node.or_else(|| is_testers.then(|| node_of_init(process)).flatten());
            processes
                .extend(time.add_process(process, is_testers, node).into_iter().map(|child| (child, node)));
        }
        time
    }

    pub fn threads(&self) -> usize {
        self.threads.len()
    }

    pub fn since(&self, before: &CpuTime) -> Usage {
        let elapsed = (self.at - before.at).as_secs_f64();
        let grown = |now: &[f64; 2], old: &[f64; 2]| [0, 1].map(|index| (now[index] - old[index]).max(0.0));
        let sum = |[a, b]: [f64; 2], [c, d]: [f64; 2]| [a + c, b + d];
        let cores = self.cores.iter().filter_map(|(core, now)| Some(grown(now, before.cores.get(core)?)));
        let (count, [idle, stolen]) = (cores.clone().count() as f64, cores.fold([0.0; 2], sum));
        let of_threads = |only_testers: bool| {
            let threads = self.threads.iter().filter(|(_, (_, is_testers))| *is_testers || !only_testers);
            let earlier = |id| before.threads.get(id).map_or([0.0; 2], |(times, _)| *times);
            threads.map(|(id, (now, _))| grown(now, &earlier(id))).fold([0.0; 2], sum)
        };
        let ([ran, waited], [tester, tester_waited]) = (of_threads(false), of_threads(true));
        let own = ran.max(self.own - before.own);
        // The threads that have ended are taken to have waited as the others did. Less time may be only rounding.
        let waited = if ran > 0.0 && own - ran > ROUNDING { waited * own / ran } else { waited };
        let quotas = self
            .quotas
            .iter()
            .filter_map(|(path, now)| Some((now[0], grown(now, before.quotas.get(path)?)[1])));
        let (quota, throttled) =
            quotas.max_by(|a, b| (a.1 / a.0).total_cmp(&(b.1 / b.0))).unwrap_or_default();
        Usage {
            elapsed,
            cores: count,
            busy: count * elapsed - idle,
            stolen,
            own,
            waited,
            store: own - tester,
            store_waited: waited - tester_waited,
            quota,
            throttled,
        }
    }

    /// For how long each node's live threads have run and have waited for a processor.
    pub fn of_nodes_since(&self, before: &CpuTime) -> BTreeMap<NodeId, [f64; 2]> {
        let mut sums = BTreeMap::<NodeId, [f64; 2]>::new();
        for (id, node) in &self.nodes {
            let ((now, _), old) =
                (self.threads[id], before.threads.get(id).map_or([0.0; 2], |(times, _)| *times));
            let sum = sums.entry(*node).or_default();
            *sum = [0, 1].map(|index| sum[index] + (now[index] - old[index]).max(0.0));
        }
        sums
    }

    /// Returns its children.
    fn add_process(&mut self, process: u32, is_testers: bool, node: Option<NodeId>) -> Vec<u32> {
        let (folder, mut children) = (PathBuf::from(format!("/proc/{process}")), Vec::new());
        self.own += process_time(&read(&folder.join("stat"))).unwrap_or_default();
        for thread in fs::read_dir(folder.join("task")).into_iter().flatten().flatten() {
            let id = thread.file_name().to_str().and_then(|name| name.parse().ok());
            let times = numbers(&read(&thread.path().join("schedstat")));
            if let (Some(id), [ran, waited, ..]) = (id, &times[..]) {
                self.threads.insert(id, ([ran / 1e9, waited / 1e9], is_testers));
                self.nodes.extend(node.filter(|_| !is_testers).map(|node| (id, node)));
            }
            children.extend(numbers(&read(&thread.path().join("children"))).into_iter().map(|id| id as u32));
        }
        children
    }
}

/// The node whose init this process of the tester's is.
fn node_of_init(process: u32) -> Option<NodeId> {
    let command = read(Path::new(&format!("/proc/{process}/cmdline")));
    let mut arguments = command.split('\0').skip(1);
    arguments.next().filter(|subcommand| *subcommand == "node")?;
    arguments.find_map(|argument| NodeId::named(argument.strip_prefix("--name=")?))
}

/// The file that a process runs.
fn program(process: u32) -> Option<(u64, u64)> {
    fs::metadata(format!("/proc/{process}/exe")).ok().map(|file| (file.dev(), file.ino()))
}

/// Those at the beginning of `text`.
fn numbers(text: &str) -> Vec<f64> {
    text.split_whitespace().map_while(|word| word.parse::<u64>().ok()).map(|number| number as f64).collect()
}

/// From a line of `/proc/stat`.
fn core_times(line: &str) -> Option<(usize, [f64; 2])> {
    let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
    let [_, _, _, idle, awaiting_io, _, _, stolen, ..] = numbers(times)[..] else { return None };
    Some((core.parse().ok()?, [(idle + awaiting_io) * TICK, stolen * TICK]))
}

/// From a process's `stat`, in which the store chooses the name between the parentheses.
fn process_time(stat: &str) -> Option<f64> {
    let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(4);
    ticks.map(|word| Some(word.parse::<u64>().ok()? as f64 * TICK)).sum()
}

/// Those of our cgroup and its ancestors, in either version of cgroups.
fn quotas(mount: &Path, memberships: &str) -> HashMap<PathBuf, [f64; 2]> {
    let path_in = |is_wanted: fn(&str) -> bool| {
        let mut hierarchies = memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"));
        hierarchies.find(|(controllers, _)| is_wanted(controllers)).map(|(_, path)| path)
    };
    let own = match path_in(|controllers| controllers.split(',').any(|name| name == "cpu")) {
        Some(path) => mount.join("cpu").join(path),
        None => mount.join(path_in(str::is_empty).unwrap_or_default()),
    };
    let quota = |cgroup: &Path| {
        let files = ["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"].map(|name| read(&cgroup.join(name)));
        let [quota, period] = numbers(&files.join(" "))[..] else { return None };
        let stat = read(&cgroup.join("cpu.stat"));
        let nanos = field(&stat, "throttled_time").map(|nanos| nanos as f64);
        let nanos = nanos.or_else(|| Some(field(&stat, "throttled_usec")? as f64 * 1e3))?;
        Some((cgroup.to_owned(), [quota / period, nanos / 1e9]))
    };
    own.ancestors().take_while(|cgroup| cgroup.starts_with(mount)).filter_map(quota).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn both_versions_of_cgroups_show_an_ancestors_quota() {
        let v1 = [
            ("cpu.cfs_quota_us", "50000\n"),
            ("cpu.cfs_period_us", "100000\n"),
            ("cpu.stat", "throttled_time 2000000000\n"),
        ];
        let v2 = [("cpu.max", "50000 100000\n"), ("cpu.stat", "usage_usec 7\nthrottled_usec 2000000\n")];
        let versions = [
            (&v1[..], "cpu", "3:cpuset:/c\n2:cpu,cpuacct:/a/b\n0::/\n", "-1"),
            (&v2[..], "", "0::/a/b\n", "max 100000"),
        ];
        for (files, top, memberships, no_quota) in versions {
            let mount = tempfile::tempdir().unwrap();
            let parent = mount.path().join(top).join("a");
            fs::create_dir_all(parent.join("b")).unwrap();
            for (name, text) in files {
                [&parent, &parent.join("b")]
                    .iter()
                    .for_each(|cgroup| fs::write(cgroup.join(name), text).unwrap());
            }
            fs::write(parent.join("b").join(files[0].0), no_quota).unwrap();
            assert_eq!(quotas(mount.path(), memberships), HashMap::from([(parent, [0.5, 2.0])]));
        }
    }

    #[test]
    fn a_childs_time_is_the_runs_own_even_after_it_has_ended() {
        let before = CpuTime::read();
        let spin = "ulimit -t 1; while :; do :; done";
        assert!(!std::process::Command::new("sh").args(["-c", spin]).status().unwrap().success());
        let usage = CpuTime::read().since(&before);
        assert!(usage.own > 0.5 && usage.cores >= 1.0, "{usage:?}");
    }

    #[test]
    fn a_process_can_not_forge_its_time_with_its_name() {
        assert_eq!(
            process_time("7 (a) 1 1 1 1 1 1 1 1 1 1 1 1 1 1 1) S 1 7 7 0 -1 0 0 0 0 0 100 100 0 0 20"),
            Some(2.0)
        );
        assert_eq!(core_times("cpu3 1 2 3 100 100 6 7 400 0 0"), Some((3, [2.0, 4.0])));
        assert_eq!(core_times("cpu  1 2 3 100 100 6 7 400 0 0"), None);
    }

    proptest! {
        #[test]
        fn any_text_gives_finite_times_or_none(text in "(cpu)?[0-9]{0,2}( |\\)|-|[0-9]{1,22}|inf|é){0,60}") {
            let times = core_times(&text).into_iter().flat_map(|(_, times)| times).chain(process_time(&text));
            prop_assert!(times.into_iter().all(|time| time.is_finite() && time >= 0.0));
        }
    }
}
