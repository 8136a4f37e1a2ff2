//! Tasks on a paused clock that talk to guests through a `Cluster`.

use std::time::Duration;

use fault_protocol::ClientId;
use sim_cluster::*;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::time::sleep;

use crate::rig::{SIMULATOR, seconds};

fn cluster(seed: u64) -> Cluster {
    let spec = ClusterSpec {
        config: Config::new(seed),
        shipped: [].into(),
        logs: env!("CARGO_TARGET_TMPDIR").into(),
    };
    Cluster::start(Launcher::new(SIMULATOR), spec).unwrap()
}

fn shell(machine: &Machine, script: &str) -> Guest {
    machine.spawn(&["bash", "-c", script].map(String::from), &[].into()).unwrap()
}

fn pooled_shell(pool: &MachinePool, script: &str) -> Guest {
    pool.spawn(&["bash", "-c", script].map(String::from), &[].into()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_pooled_guest_sees_the_files_of_no_other() {
    let pool = MachinePool::new(&cluster(1));
    for _ in 0..2 {
        let guests = [(); 2].map(|()| pooled_shell(&pool, "mkdir /tmp/a /data/a /dev/shm/a && sleep 1"));
        for guest in guests {
            assert_eq!(guest.process.wait().await, Ok(Exit::Code(0)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_counts_until_what_it_sent_is_acknowledged_or_abandoned() {
    let pool = MachinePool::new(&cluster(1));
    let guest = pooled_shell(&pool, "echo > /dev/tcp/198.18.0.9/80");
    sleep(seconds(1)).await;
    assert_eq!(pool.peers_with_unacked_bytes().unwrap(), [std::net::Ipv4Addr::new(198, 18, 0, 9)]);
    guest.process.wait().await.unwrap();
    assert!(pool.peers_with_unacked_bytes().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_task_sees_a_guests_output_at_its_instant_and_a_guest_the_input_at_the_tasks() {
    let cluster = cluster(1);
    let machine = cluster.add_client(ClientId(0)).unwrap();
    let mut guest =
        shell(&machine, "while read time; do echo $EPOCHREALTIME; sleep $time; echo $EPOCHREALTIME; done");
    let mut lines = BufReader::new(guest.stdout).lines();
    for (idle, time) in
        [(seconds(100), "7\n"), (Duration::ZERO, "0.0003\n"), (Duration::from_millis(3), "0.0101\n")]
    {
        sleep(idle).await;
        guest.stdin.write_all(time.as_bytes()).await.unwrap();
        let mut times = vec![cluster.now()];
        for _ in 0..2 {
            let line = lines.next_line().await.unwrap().unwrap();
            times.push(
                Duration::from_micros(line.replace('.', "").parse().unwrap()) - Config::new(1).start_time,
            );
            times.push(cluster.now());
        }
        for (earlier, later) in [(0, 1), (1, 2), (3, 4)] {
            assert!(times[later] - times[earlier] < Duration::from_micros(50), "{times:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_timer_fires_on_time_while_a_guest_is_busy() {
    let cluster = cluster(1);
    let _busy = shell(&cluster.add_client(ClientId(0)).unwrap(), "while :; do read -t 0.0001; done");
    for step in 1..100 {
        tokio::time::sleep_until(
            tokio::time::Instant::now() - cluster.now() + Duration::from_millis(3 * step),
        )
        .await;
        assert!(
            cluster.now() - Duration::from_millis(3 * step) < Duration::from_micros(1),
            "{:?}",
            cluster.now()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_guest_ends_with_its_input_or_a_kill_and_an_offline_one_reaches_nothing() {
    let cluster = cluster(1);
    let machine = cluster.add_client(ClientId(0)).unwrap();
    let Guest { stdin, mut stderr, process, .. } = shell(&machine, "sleep 1000 & cat; echo done >&2; exit 3");
    drop(stdin);
    let mut text = String::new();
    stderr.read_to_string(&mut text).await.unwrap();
    assert_eq!((&*text, process.wait().await), ("done\n", Ok(Exit::Code(3))));

    let (killed, dropped) = (shell(&machine, "sleep 1000"), shell(&machine, "sleep 1000"));
    sleep(seconds(1)).await;
    killed.process.kill();
    drop(dropped);
    assert_eq!(killed.process.wait().await, Ok(Exit::Signal(9)));
    assert_eq!(cluster.with_simulation(|it| it.inspect(machine.index())).unwrap().processes, 0);

    let mut offline = pooled_shell(&MachinePool::offline(&cluster), "echo > /dev/tcp/198.19.0.1/80");
    offline.stderr.read_to_string(&mut text).await.unwrap();
    assert!(text.contains("Network is unreachable"), "{text}");
    assert_eq!((cluster.finish(), cluster.failure()), (Ok(()), None));
}

#[tokio::test(start_paused = true)]
async fn a_failure_ends_every_wait_and_fails_every_call() {
    let cluster = cluster(1);
    let machine = cluster.add_client(ClientId(0)).unwrap();
    let mut waiting = shell(&machine, "sleep 1000");
    let _unsupported = shell(&machine, "sleep 5; kill -STOP $$");
    let (at, failure) = cluster.failed().await;
    assert!(at.as_secs() == 5 && matches!(failure, Failure::Unsupported { .. }), "{failure}");
    assert_eq!(waiting.process.wait().await, Err(failure));
    assert_eq!(waiting.stdout.read(&mut [0]).await.unwrap(), 0);
    assert!(waiting.stdin.write(b"x").await.is_err() && machine.spawn(&["true".into()], &[].into()).is_err());
}
