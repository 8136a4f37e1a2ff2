//! What a confined program can't reach, and what a dead owner does not leave behind.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use sandbox::{Action, ClientId, Disk, Host, NodeSpec, Program, Sandbox, SandboxSpec, confine};

use crate::rig::*;

/// Prints the name of each check that fails, and then "done".
const INSPECTION: &str = r#"
    check() { eval "$2" >/dev/null 2>&1 || echo "$1"; }
    check user '[ $(id -u) = 65534 ] && grep -q "CapEff:.0*$" /proc/self/status'
    check shipped '[ $(cat /files/in/here) = shipped ] && ! echo > /files/in/here'
    check neighbour "! ls $SECRET"
    check system '! touch /usr/x && ! touch /etc/x && ! touch /x'
    check hidden '[ -z "$(ls /usr/share/doc)" ] && ! umount /usr/share/doc && ! [ -s /etc/group ]'
    check homes '! ls /root && ! ls /home'
    check environment '[ -z "$CARGO$FAULTLINE_ADAPTER" ]'
    check descriptors '[ "$(echo $(ls /proc/self/fd))" = "0 1 2 3" ]'
    check network '! ip link set eth0 down'
    check names '[ "$(getent ahostsv4 n2 | head -c 10)" = 198.18.0.2 ]'
    check elsewhere '! touch /dev/x && ! chmod 700 /usr/share/doc'
    check scratch 'touch /tmp/x /data/x /config/x /dev/shm/x'
"#;

fn inspector(folder: &Path, more: &str) -> (Host, Program) {
    fs::write(folder.join("file"), "shipped").unwrap();
    fs::write(folder.join("secret"), "key").unwrap();
    let mut program = program(&format!("{INSPECTION}\n{more}"));
    program.shipped.insert("in/here".into(), folder.join("file"));
    program.env.insert("SECRET".into(), folder.join("secret").display().to_string());
    (Host { hidden: vec!["/usr/share/doc".into(), "/etc/group".into()], ..host() }, program)
}

pub fn cgroup_of(process: u32) -> Option<PathBuf> {
    let memberships = fs::read_to_string(format!("/proc/{process}/cgroup")).unwrap();
    let path = memberships
        .lines()
        .find_map(|line| line.strip_prefix("0::/"))
        .filter(|it| it.contains("faultline-node"))?;
    ["/sys/fs/cgroup", "/sys/fs/cgroup/unified"]
        .iter()
        .map(|top| Path::new(top).join(path))
        .find(|it| it.exists())
}

#[test]
fn a_store_sees_only_what_it_is_given() {
    let folder = tempfile::tempdir().unwrap();
    let more = r#"check init '! ls /proc/1/root/ && ! readlink /proc/1/fd/3 && ! ls /.faultline/'
                  check rendered '[ $(cat /config/a/b) = text ] && mv /config/a/b /config/a/c'
                  echo "done on $HOSTNAME in $PWD"; sleep 1000"#;
    let (host, program) = inspector(folder.path(), more);
    let spec = SandboxSpec { host, ..sandbox_spec(folder.path(), 2, None) };
    let sandbox = Sandbox::create(spec.clone()).unwrap();
    sandbox
        .add_node(NodeSpec { program, rendered: [("a/b".into(), "text".into())].into(), ..script("") })
        .unwrap();
    assert_confirmed(sandbox.act(&[N1], &Action::Start).unwrap().remove(0));

    let log = || {
        fs::read_to_string(spec.logs.join("n1.log")).unwrap().replace("faultline: started the store\n", "")
    };
    assert!(eventually(|| log().contains("done")), "{}", log());
    assert_eq!(log(), "done on n1 in /data\n");
}

#[test]
fn hostile_paths_are_refused() {
    let rig = Rig::empty(1, None);
    for path in ["../escape", "/etc/passwd", "/data/../etc/x", "/data", ""] {
        let rendered = NodeSpec { rendered: [(path.into(), String::new())].into(), ..script(IDLE) };
        let mut shipped = script(IDLE);
        shipped.program.shipped.insert(path.into(), fixture());
        for node in [rendered, shipped] {
            let error = rig.sandbox.add_node(node).unwrap_err().to_string();
            assert!(error.contains("not a plain path"), "{path}: {error}");
        }
    }
    rig.sandbox.add_node(script(IDLE)).unwrap();
}

#[test]
fn an_adapter_is_confined_in_its_callers_network_and_ends_with_its_wrapper() {
    let (rig, folder) = (Rig::empty(2, None), tempfile::tempdir().unwrap());
    let marker = format!("sleep 1000.{}", rand::random::<u32>());
    let more = format!("{marker} & read word; echo $word $(hostname -I); read word; exit 7");
    let (host, program) = inspector(folder.path(), &more);
    let client = rig.sandbox.add_client(ClientId(0)).unwrap();
    for killed in [false, true] {
        let mut command = confine(&host, &program).unwrap();
        let mut adapter =
            within(&client, || command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        writeln!(adapter.stdin.as_ref().unwrap(), "hello").unwrap();
        let answer = BufReader::new(adapter.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        assert_eq!(answer, "hello 198.19.0.1");

        let input = adapter.stdin.take();
        if killed {
            adapter.kill().unwrap()
        } else {
            writeln!(input.as_ref().unwrap()).unwrap()
        }
        assert_eq!(adapter.wait().unwrap().code(), (!killed).then_some(7));
        assert!(eventually(|| processes_with(&marker.replace(' ', "\0")).is_empty()));
    }
}

#[test]
fn an_adapter_is_the_first_to_be_killed_when_memory_runs_out() {
    let rig = Rig::empty(2, None);
    let client = rig.sandbox.add_client(ClientId(0)).unwrap();
    let mut command = confine(&host(), &program("cat /proc/self/oom_score_adj")).unwrap();
    let output = within(&client, || command.output().unwrap());
    assert_eq!(String::from_utf8_lossy(&output.stdout), "1000\n", "{output:?}");
}

#[test]
fn an_adapter_can_not_lower_its_oom_score() {
    let rig = Rig::empty(2, None);
    let client = rig.sandbox.add_client(ClientId(0)).unwrap();
    let lower = "echo 0 > /proc/1/oom_score_adj; mount -o remount,bind,rw /proc; echo 0 > /proc/1/oom_adj";
    let in_own_namespaces =
        "unshare -Urmpf --mount-proc sh -c 'echo 0 > /proc/1/oom_score_adj && echo lowered'";
    let script = format!("{lower}; {in_own_namespaces}; cat /proc/1/oom_score_adj");
    let mut command = confine(&host(), &program(&script)).unwrap();
    let output = within(&client, || command.output().unwrap());
    assert_eq!(String::from_utf8_lossy(&output.stdout), "1000\n", "{output:?}");
}

#[test]
fn an_adapter_is_killed_once_its_processes_together_are_over_their_memory() {
    let rig = Rig::empty(2, None);
    let client = rig.sandbox.add_client(ClientId(0)).unwrap();
    let hold =
        |seconds| format!("python3 -c 'import time; held = b\"x\" * (40 << 20); time.sleep({seconds})'");
    for (script, code) in [(hold(1), 0), (format!("({0} &); {0}", hold(60)), 137)] {
        let mut command = sandbox::confine_within(&host(), &program(&script), Some(64 << 20)).unwrap();
        let output = within(&client, || command.output().unwrap());
        assert_eq!(output.status.code(), Some(code), "{output:?}");
    }
}

#[test]
fn an_adapters_files_count_as_its_memory() {
    let rig = Rig::empty(2, None);
    let client = rig.sandbox.add_client(ClientId(0)).unwrap();
    let fill = |folder| format!("head -c 40M /dev/zero > {folder}/file");
    let (once, twice) =
        (fill("/tmp") + "; sleep 1", format!("{}; {}; sleep 20", fill("/tmp"), fill("/dev/shm")));
    let empty = fill("/tmp") + "; cd /run; seq 40000 | xargs touch; sleep 20";
    for (script, code) in [(once, 0), (twice, 137), (empty, 137)] {
        let mut command = sandbox::confine_within(&host(), &program(&script), Some(64 << 20)).unwrap();
        let output = within(&client, || command.output().unwrap());
        assert_eq!(output.status.code(), Some(code), "{output:?}");
    }
}

#[test]
fn a_role_can_write_plain_files_in_its_folder_and_do_nothing_else() {
    let folder = tempfile::tempdir().unwrap();
    let output = Command::new(fixture()).arg("isolated").arg(folder.path()).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "write\n", "{output:?}");
}

fn sigkill_leaves_nothing(disk: Disk) {
    let folder = tempfile::tempdir().unwrap();
    let sandbox = sandbox_spec(folder.path(), 2, None);
    let store = format!("echo data > file; while :; do sleep 1; done # {}-store", sandbox.run);
    let nodes = [N1, N2].map(|id| NodeSpec { id, disk, settable_clock: true, ..script(&store) });
    let settings = [serde_json::to_string(&sandbox).unwrap(), serde_json::to_string(&nodes).unwrap()];
    let mut owner = Command::new(fixture());
    let mut owner =
        owner.arg("own").args(settings).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    assert_eq!(BufReader::new(owner.stdout.take().unwrap()).lines().next().unwrap().unwrap(), "ready");

    // A node has detached the host's mounts, so the path starts at the root of the image's own file system.
    let name = folder.path().file_name().unwrap().to_str().unwrap();
    let loop_devices = || shell("cat /sys/block/loop*/loop/backing_file || true").matches(name).count();
    assert_eq!(loop_devices(), if disk == Disk::Directory { 0 } else { 2 });
    let inits = processes_with(&format!("--run={}", sandbox.run));
    let cgroups: Vec<PathBuf> = inits.into_iter().flat_map(children).filter_map(cgroup_of).collect();
    assert!(!fs::read_to_string("/proc/self/mountinfo").unwrap().contains(sandbox.folder.to_str().unwrap()));

    owner.kill().unwrap();
    owner.wait().unwrap();
    assert!(eventually(|| processes_with(&sandbox.run).is_empty()));
    assert!(eventually(|| loop_devices() == 0));
    assert_eq!(fs::read_dir(&sandbox.folder).unwrap().count(), 0);
    assert!(!cgroups.iter().any(|cgroup| cgroup.exists()));
}

#[test]
fn sigkill_of_the_owner_leaves_nothing() {
    sigkill_leaves_nothing(Disk::Directory);
}

#[test]
fn as_root_sigkill_of_the_owner_leaves_no_loop_device() {
    sigkill_leaves_nothing(EXT4);
}

#[test]
fn as_root_the_cgroup_of_a_killed_init_goes_with_its_sandbox() {
    let rig = Rig::running(1, script("sleep 1000"));
    let cgroup = cgroup_of(rig.store(N1)).expect("cgroup v2 is mounted");
    signal(rig.init(N1), "KILL");
    drop(rig);
    // Another test's sweep may hold the cgroup's lock, and be about to remove it.
    assert!(eventually(|| !cgroup.exists()));
}

#[test]
fn as_root_a_cgroup_left_by_a_killed_init_is_swept_and_a_live_one_is_not() {
    let rig = Rig::running(2, script(IDLE));
    let [dead, live] = [N1, N2].map(|node| cgroup_of(rig.store(node)).expect("cgroup v2 is mounted"));
    rig.act(&[N1, N2], Action::Kill);
    signal(rig.init(N1), "KILL");
    assert!(eventually(|| (Rig::running(1, script(IDLE)), !dead.exists()).1));
    assert!(live.exists());
}
