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
    let mut agent =
        agent.arg("--archive").arg(data.join("disks/archive")).stderr(Stdio::piped()).spawn().unwrap();
    let red = fleet.access("team-red");
    eventually("the agent ends", async || {
        assert_eq!(red.machines().await.unwrap().len(), 1, "the agent has joined");
        agent.try_wait().unwrap().is_some()
    })
    .await;
    let said = String::from_utf8(agent.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("give --archive another folder"), "{said}");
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
