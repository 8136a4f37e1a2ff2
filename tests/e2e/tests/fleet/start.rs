//! What an agent checks before it joins a fleet.

use std::fs;
use std::process::{Command, Stdio};

use e2e::{Scratch, program};

use crate::{Fleet, eventually};

#[tokio::test]
async fn an_agent_does_not_start_with_its_archive_where_it_deletes() {
    let fleet = Fleet::up(1, 1);
    let (data, mut agent) = (fleet.data("m2"), coordination::command_tied_to_thread(&program("faultline")));
    agent.args(["agent", "--name=m2", "--listen=127.0.0.1:0", "--etcd", &fleet.etcd]);
    agent.arg("--credentials").arg(fleet.credentials("agent")).arg("--data").arg(&data);
    agent.arg("--archive").arg(data.join("disks/archive"));
    assert_archive_is_refused(&fleet, agent).await;
}

async fn assert_archive_is_refused(fleet: &Fleet, mut agent: Command) {
    let mut agent = agent.stderr(Stdio::piped()).spawn().unwrap();
    let red = fleet.access("team-red");
    eventually("the agent ends", async || {
        assert_eq!(red.machines().await.unwrap().len(), 1, "the agent has joined");
        agent.try_wait().unwrap().is_some()
    })
    .await;
    let said = String::from_utf8(agent.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("give --archive another folder"), "{said}");
}

/// Starts an agent whose archive is `big/archive`, in a mount namespace in which `source` is bound to `target`.
async fn assert_refused_with_bind_mount(source: &str, target: &str) {
    let (fleet, folder) = (Fleet::up(1, 1), Scratch::default());
    let script = format!(
        r#"mkdir -p big/archive {source} {target} && mount --bind {source} {target} && exec "$0" "$@""#
    );
    let mut agent = coordination::command_tied_to_thread("unshare".as_ref());
    agent.args(["--mount", "sh", "-c", &script]).arg(program("faultline")).current_dir(folder.root());
    agent.args(["agent", "--name=m2", "--listen=127.0.0.1:0", "--etcd", &fleet.etcd]);
    agent.arg("--credentials").arg(fleet.credentials("agent")).arg("--data").arg(folder.path("data"));
    agent.arg("--archive").arg(folder.path("big/archive"));
    assert_archive_is_refused(&fleet, agent).await;
}

#[tokio::test]
async fn as_root_an_agent_does_not_start_with_its_archive_in_the_folder_that_is_bound_to_its_disks() {
    assert_refused_with_bind_mount("big", "data/disks").await;
}

#[tokio::test]
async fn as_root_an_agent_does_not_start_with_an_archive_that_is_bound_from_its_disks() {
    assert_refused_with_bind_mount("data/disks/archive", "big/archive").await;
}

#[tokio::test]
async fn as_root_an_agent_does_not_start_with_an_archive_that_is_mounted_below_its_disks() {
    assert_refused_with_bind_mount("big", "'data/disks/old runs'").await;
}

/// Only a team's part of the archive is mounted, after the agent has started, where that team's disks would be.
#[tokio::test]
async fn as_root_an_agent_keeps_an_archive_that_is_mounted_into_its_disks_later() {
    let (fleet, folder) = (Fleet::up(1, 1), Scratch::default());
    let script = r#"mkdir -p archive/red/old data/disks/red && touch archive/red/old/result.json || exit
        (until [ -e data/.faultline-agent ]; do sleep 0.1; done
         mount --bind archive/red data/disks/red && touch mounted) &
        exec "$0" "$@" 2> agent.log"#;
    let mut agent = coordination::command_tied_to_thread("unshare".as_ref());
    agent.args(["--mount", "sh", "-c", script]).arg(program("faultline")).current_dir(folder.root());
    agent.args(["agent", "--name=m2", "--listen=127.0.0.1:0", "--keep=1s", "--etcd", &fleet.etcd]);
    agent.arg("--credentials").arg(fleet.credentials("agent")).args(["--data=data", "--archive=archive"]);
    let mut agent = agent.spawn().unwrap();
    eventually("the agent refuses to remove the mounted run", async || {
        let is_kept = !folder.path("mounted").exists() || folder.path("archive/red/old/result.json").exists();
        assert!(is_kept, "the archived run is gone");
        fs::read_to_string(folder.path("agent.log")).is_ok_and(|log| log.contains("until that is unmounted"))
    })
    .await;
    agent.kill().and_then(|()| agent.wait()).unwrap();
    assert!(folder.path("archive/red/old/result.json").exists());
}

/// The agent sees made-up files of `/proc`, and then ends for lack of credentials. `sandbox` tests the filter itself.
#[test]
fn as_root_an_agent_denies_rings_on_a_machine_that_does_not_confine_vsock() {
    let folder = Scratch::default();
    fs::write(folder.path("misc"), "121 vsock\n").unwrap();
    let script = r#"mount --bind misc /proc/misc && mount -t tmpfs none /proc/sys/net &&
        exec "$0" agent --listen=127.0.0.1:0 --etcd=127.0.0.1:1 --credentials=none --data=data"#;
    let mut agent = Command::new("unshare");
    agent.args(["--mount", "sh", "-c", script]).arg(program("faultline")).current_dir(folder.root());
    let said = String::from_utf8(agent.output().unwrap().stderr).unwrap();
    assert!(said.contains("can't use io_uring or 32-bit sockets here"), "{said}");
}

/// The store's call is invalid, so it makes no ring and no socket.
#[test]
fn as_root_a_local_run_denies_rings_there_too_unless_its_user_allows_them() {
    let folder = Scratch::default();
    fs::write(folder.path("misc"), "121 vsock\n").unwrap();
    let disguise = format!(
        r#"mount --bind {:?} /proc/misc; mount -t tmpfs none /proc/sys/net/vsock 2>/dev/null; exec "$@""#,
        folder.path("misc")
    );
    let store = "store.command = ['perl', '-e', 'syscall 425, 0, 0; die qq(denied: ), $! == 38 ? 1 : 0']";
    for (setting, expected) in [("", "denied: 1"), ("1", "denied: 0")] {
        let setting = format!("FAULTLINE_ALLOW_UNCONFINED_VSOCK={setting}");
        let wrapper = ["env", &setting, "unshare", "--mount", "sh", "-c", &disguise, "sh"];
        let outcome = e2e::Setup::new(store).under(&wrapper).finish();
        let log = fs::read_to_string(outcome.folder().join("logs/n1.log")).unwrap();
        assert!(log.contains(expected), "{log}");
    }
}

/// With such a reserve the agent is always short of space, and so clears its cache. The attempts are what it would see if its
/// archive had a second name that the mount table does not show.
#[tokio::test]
async fn an_agent_deletes_only_its_own_files_from_a_folder_that_it_has_taken() {
    let fleet = Fleet::up_with(1, 1, &[("FAULTLINE_RESERVE", "1PB"), ("FAULTLINE_KEEP", "1s")]);
    let (red, data) = (fleet.access("team-red"), fleet.data("m1"));
    let (run, _) = crate::admitted(&red, 1).await;
    let shipped = format!("cache/red/{}", "0".repeat(64));
    let own = ["disks/red/old/n1/disk/file", &shipped, ".scratch/files-00000000/store"];
    let others = [
        "disks/notes",
        "disks/red/old/n1/root.qcow2",
        "disks/red/old/attempt-1/result.json",
        "cache/notes.txt",
        "cache/red/etcd.deb",
        ".scratch/notes.txt",
    ];
    for file in others.iter().chain(&own) {
        crate::write(&data.join(file), "");
        fs::File::open(data.join(file)).and_then(|file| file.set_modified(std::time::UNIX_EPOCH)).ok();
    }
    agent::Reservation::release(&red, &run).await.unwrap();
    let has_any = |files: &[&str]| files.iter().any(|file| data.join(file).exists());
    eventually("the agent has deleted its own files", async || {
        let is_done = !has_any(&own);
        assert_eq!(Vec::from_iter(others.into_iter().filter(|file| !has_any(&[file]))), [""; 0]);
        is_done
    })
    .await;
}

/// It has one member of etcd, since another test could take the ports that three must get back.
#[tokio::test]
async fn a_fleet_that_is_brought_up_again_remembers_what_its_etcd_held() {
    let (mut fleet, key) = (Fleet::up(1, 1), coordination::Key::new("hunt"));
    fleet.access("team-red").team().unwrap().put(&key, &7).await.unwrap();
    e2e::Process::find(fleet.up.id().cast_signed()).unwrap().signal(nix::sys::signal::Signal::SIGINT);
    fleet.up.wait().unwrap();
    (fleet.up, fleet.endpoints, fleet.etcd) = Fleet::start(fleet.folder.root(), 1, 1, &[]);
    assert_eq!(fleet.access("team-red").team().unwrap().value(&key).await.unwrap(), Some(7));
}
