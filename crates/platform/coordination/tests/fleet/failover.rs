//! The loss of etcd's members, under load.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coordination::backend::{Backend, Span, Waited};
use coordination::{Coordinator, Dir, Key, Lease, LeaseId, Revision};
use futures::future::join_all;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use rpc::{Dialer, Identity};
use tokio::time::{sleep, timeout};

use crate::Etcd;

const COUNT: Key<u64> = Key::new("count");
const HOLDERS: Dir<()> = Dir::new("holders");
const TTL: Duration = Duration::from_secs(3);

async fn status(etcd: &Etcd, dialer: &Dialer, member: usize) -> Option<etcd::status::Member> {
    let stream = dialer.stream(etcd.cluster.endpoints()[member], &Identity::Store, "h2").await.ok()?;
    etcd::Client::over(stream).await.ok()?.call(etcd::status::Status {}).await.ok()
}

async fn leader(etcd: &Etcd) -> usize {
    let dialer = etcd.dialer(&Identity::Agent);
    let search = async {
        for member in (0..etcd.cluster.endpoints().len()).cycle() {
            if status(etcd, &dialer, member).await.is_some_and(|status| status.leads()) {
                return member;
            }
            sleep(Duration::from_millis(50)).await;
        }
        unreachable!()
    };
    timeout(Duration::from_secs(60), search).await.expect("etcd has no leader")
}

async fn freeze(etcd: &Etcd, member: usize) {
    let pid = Pid::from_raw(etcd.cluster.pid(member).unwrap().cast_signed());
    kill(pid, Signal::SIGSTOP).unwrap();
    sleep(TTL * 2).await;
    kill(pid, Signal::SIGCONT).unwrap();
}

/// Injects `fault` while 12 agents hold leases and 4 of them increment a counter. None may see an error.
async fn unnoticed(fault: impl AsyncFnOnce(&mut Etcd)) {
    let mut etcd = Etcd::start(3);
    let agents: Vec<Coordinator> = (0..12).map(|_| etcd.agent()).collect();
    let mut leases = Vec::new();
    for (number, agent) in agents.iter().enumerate() {
        let lease = Lease::take(agent, TTL).await.unwrap();
        agent.transaction().put_under(lease.id(), &HOLDERS.key(number), &()).commit().await.unwrap();
        leases.push(lease);
    }
    let over = AtomicBool::new(false);
    let count = async |agent: &Coordinator| {
        let mut won = Vec::new();
        while !over.load(Ordering::SeqCst) {
            won.extend(agent.update(&COUNT, |old| Some(old.unwrap_or(0) + 1)).await.unwrap());
        }
        won
    };
    let (won, ()) = tokio::join!(join_all(agents.iter().take(4).map(count)), async {
        fault(&mut etcd).await;
        sleep(TTL * 2).await;
        over.store(true, Ordering::SeqCst);
    });

    let mut won = won.concat();
    won.sort();
    assert_eq!(won, Vec::from_iter(1..=agents[0].value(&COUNT).await.unwrap().unwrap()));
    assert_eq!(agents[0].list(&HOLDERS).await.unwrap().len(), leases.len());
}

#[tokio::test]
async fn a_killed_leader_costs_no_lease_and_no_write() {
    unnoticed(async |etcd| {
        let leader = leader(etcd).await;
        etcd.cluster.kill(leader).unwrap();
        sleep(TTL).await;
        etcd.cluster.restart(leader).unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_leader_that_freezes_and_wakes_costs_no_lease_and_no_write() {
    unnoticed(async |etcd| freeze(etcd, leader(etcd).await).await).await;
}

#[tokio::test]
async fn a_frozen_follower_costs_no_lease_and_no_write() {
    unnoticed(async |etcd| freeze(etcd, (leader(etcd).await + 1) % 3).await).await;
}

#[tokio::test]
async fn restarting_every_member_costs_no_lease_and_no_write() {
    unnoticed(async |etcd| {
        (0..3).for_each(|member| etcd.cluster.kill(member).unwrap());
        sleep(TTL * 2).await;
        (0..3).for_each(|member| etcd.cluster.restart(member).unwrap());
    })
    .await;
}

/// Each stall fails one of the sweeper's calls, and the next follows in little more than a TTL.
#[tokio::test]
async fn a_lease_ends_although_etcd_keeps_stalling() {
    let mut etcd = Etcd::start(1);
    let (agent, key) = (etcd.agent(), HOLDERS.key("dead"));
    agent.transaction().put_under(agent.grant(TTL).await.unwrap(), &key, &()).commit().await.unwrap();
    let pid = Pid::from_raw(etcd.cluster.pid(0).unwrap().cast_signed());
    for _ in 0..20 {
        kill(pid, Signal::SIGSTOP).unwrap();
        sleep(Duration::from_millis(1400)).await;
        kill(pid, Signal::SIGCONT).unwrap();
        sleep(TTL + Duration::from_millis(500)).await;
        if agent.get(&key).await.unwrap().is_none() {
            return;
        }
    }
    panic!("the lease has outlasted 20 stalls");
}

#[tokio::test]
async fn leases_still_end_after_the_agent_that_ended_them_has_died() {
    let mut etcd = Etcd::start(1);
    let first = etcd.agent();
    first.put(&COUNT, &0).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    etcd.sweepers.shutdown().await;

    let second = etcd.agent();
    let lease = second.grant(TTL).await.unwrap();
    second.transaction().put_under(lease, &COUNT, &1).commit().await.unwrap();
    let mut count = second.watch(&COUNT);
    let ended = async { while count.next().await.unwrap().is_some() {} };
    timeout(Duration::from_secs(60), ended).await.unwrap();
}

#[test]
fn a_member_that_is_down_keeps_its_port() {
    let mut etcd = Etcd::start(1);
    etcd.cluster.kill(0).unwrap();
    let taken = tokio::net::TcpSocket::new_v4().unwrap().bind(etcd.cluster.endpoints()[0]);
    assert_eq!(taken.unwrap_err().kind(), std::io::ErrorKind::AddrInUse);
}

#[tokio::test]
async fn etcd_answers_only_agents_whose_certificates_are_good() {
    let etcd = Etcd::start(1);
    leader(&etcd).await;
    let a_minute_ago = std::time::SystemTime::now() - Duration::from_secs(60);
    let expired = etcd.authority.issue_until(&Identity::Agent, a_minute_ago, &[]).unwrap();
    let forged = rpc::Authority::generate().unwrap().issue(&Identity::Agent).unwrap();
    let forged = rpc::Credentials { authority: expired.authority.clone(), ..forged };
    let team = etcd.authority.issue(&Identity::Team("red".parse().unwrap())).unwrap();
    for credentials in [expired, forged, team] {
        assert!(status(&etcd, &Dialer::new(&credentials).unwrap(), 0).await.is_none(), "{credentials:?}");
    }
}

/// Stops etcd's one member, runs `script` beside its data, and waits until it serves again.
async fn restart(etcd: &mut Etcd, script: &str) {
    etcd.cluster.kill(0).unwrap();
    let mut shell = std::process::Command::new("sh");
    assert!(shell.args(["-ec", script]).current_dir(etcd.folder.path()).status().unwrap().success());
    etcd.cluster.restart(0).unwrap();
    without_sweeper(etcd).get(&COUNT).await.unwrap();
}

const NEVER: Duration = Duration::from_secs(3600);
const BACK_UP: &str = "cp -a member-1.etcd backup";
const RESTORE: &str = "rm -r member-1.etcd; mv backup member-1.etcd";

fn without_sweeper(etcd: &Etcd) -> Coordinator {
    Coordinator::etcd(etcd.cluster.endpoints(), etcd.dialer(&Identity::Agent))
}

async fn renew(store: &Coordinator, lease: LeaseId) -> bool {
    loop {
        match store.backend().renew(lease).await {
            Err(coordination::Error::Unavailable(_)) => sleep(Duration::from_millis(50)).await,
            renewed => return renewed.unwrap(),
        }
    }
}

#[tokio::test]
async fn a_lease_ends_if_etcd_is_restored_from_before_its_last_renewal() {
    let mut etcd = Etcd::start(1);
    let (holder, other) = (without_sweeper(&etcd), without_sweeper(&etcd));
    let lease = holder.grant(TTL).await.unwrap();
    assert!(renew(&holder, lease).await);
    restart(&mut etcd, BACK_UP).await;
    assert!(renew(&holder, lease).await, "a restart loses nothing");

    restart(&mut etcd, RESTORE).await;
    // Other writes take the revision past where it was.
    for count in 0..20 {
        other.put(&COUNT, &count).await.unwrap();
    }
    assert!(!renew(&holder, lease).await);
    assert!(!renew(&other, lease).await);
}

/// A role may have committed a crash between two of its renewals.
#[tokio::test]
async fn one_lost_renewal_ends_every_lease_of_the_backup() {
    for is_restored in [true, false] {
        let mut etcd = Etcd::start(1);
        let store = without_sweeper(&etcd);
        let (quiet, renewed) = (store.grant(NEVER).await.unwrap(), store.grant(NEVER).await.unwrap());
        restart(&mut etcd, BACK_UP).await;
        assert!(renew(&store, renewed).await);
        match is_restored {
            true => restart(&mut etcd, RESTORE).await,
            false => without_sweeper(&etcd).revoke(renewed).await.unwrap(),
        }
        assert!(!renew(&store, renewed).await);

        // Once this lease has expired, the sweeper has had several rounds.
        let (later, short) = (store.grant(NEVER).await.unwrap(), store.grant(TTL).await.unwrap());
        store.transaction().put_under(short, &COUNT, &0).commit().await.unwrap();
        etcd.agent();
        while store.get(&COUNT).await.unwrap().is_some() {
            sleep(Duration::from_millis(50)).await;
        }
        assert_eq!((renew(&store, quiet).await, renew(&store, later).await), (!is_restored, true));
    }
}

#[tokio::test]
async fn a_lease_ends_if_etcd_loses_only_a_commit_since_its_last_renewal() {
    let mut etcd = Etcd::start(1);
    let holder = without_sweeper(&etcd);
    let lease = holder.grant(TTL).await.unwrap();
    assert!(renew(&holder, lease).await);
    restart(&mut etcd, BACK_UP).await;
    holder.transaction().put_under(lease, &COUNT, &1).commit().await.unwrap();
    restart(&mut etcd, RESTORE).await;
    assert!(!renew(&holder, lease).await, "the lease outlived the loss of its holder's commit");
}

/// The agent that lost the commit may hold no lease that matters, and the sweeper may take seconds to come back.
#[tokio::test]
async fn once_a_lost_commit_is_noticed_no_agent_renews_a_lease_of_the_backup() {
    let mut etcd = Etcd::start(1);
    let (writer, other) = (without_sweeper(&etcd), without_sweeper(&etcd));
    let lease = other.grant(NEVER).await.unwrap();
    writer.put(&COUNT, &0).await.unwrap();
    restart(&mut etcd, BACK_UP).await;
    writer.delete(&COUNT).await.unwrap();
    restart(&mut etcd, RESTORE).await;
    for holder in 0..20 {
        other.put(&HOLDERS.key(holder), &()).await.unwrap();
    }
    let later = writer.grant(NEVER).await.unwrap();
    assert_eq!((renew(&other, lease).await, renew(&other, later).await), (false, true));
}

/// An agent may be cut off for hours, while the fleet takes new runs.
#[tokio::test]
async fn an_agent_that_notices_a_restore_late_ends_no_later_lease() {
    for script in [RESTORE, "rm -r member-1.etcd"] {
        let mut etcd = Etcd::start(1);
        let (prompt, late) = (without_sweeper(&etcd), without_sweeper(&etcd));
        let mut leases = [prompt.grant(NEVER).await.unwrap(), late.grant(NEVER).await.unwrap()];
        restart(&mut etcd, BACK_UP).await;
        assert!(renew(&prompt, leases[0]).await && renew(&late, leases[1]).await);
        restart(&mut etcd, script).await;
        assert!(!renew(&prompt, leases[0]).await);
        leases[0] = prompt.grant(NEVER).await.unwrap();
        assert!(!renew(&late, leases[1]).await);

        prompt.transaction().put_under(prompt.grant(TTL).await.unwrap(), &COUNT, &0).commit().await.unwrap();
        etcd.agent();
        while prompt.get(&COUNT).await.unwrap().is_some() {
            sleep(Duration::from_millis(50)).await;
        }
        assert!(renew(&prompt, leases[0]).await, "{script}");
    }
}

/// The other agents were restarted, so none of them has lost a write.
#[tokio::test]
async fn an_agent_that_alone_notices_a_restore_late_ends_no_later_lease() {
    let mut etcd = Etcd::start(1);
    let late = without_sweeper(&etcd);
    let old = late.grant(NEVER).await.unwrap();
    restart(&mut etcd, BACK_UP).await;
    assert!(renew(&late, old).await);
    restart(&mut etcd, RESTORE).await;

    let restarted = without_sweeper(&etcd);
    let new = restarted.grant(NEVER).await.unwrap();
    restarted.backend().revoke(old).await.unwrap();
    assert_eq!((renew(&late, old).await, renew(&restarted, new).await), (false, true));
}

/// Waits as a watch does, until it is spared a read. Returns the revision that it last read.
async fn until_unchanged(backend: &dyn Backend, span: &Span) -> Revision {
    let wait = async {
        loop {
            if let Ok(read) = backend.read(span).await
                && matches!(backend.await_change(span, read.revision).await, Ok(Waited::Unchanged))
            {
                return read.revision;
            }
        }
    };
    timeout(Duration::from_secs(120), wait).await.expect("a quiet watch still polls")
}

#[tokio::test]
async fn a_watch_is_spared_its_read_only_while_etcd_answers_and_nothing_has_changed() {
    let mut etcd = Etcd::start(1);
    let (store, span) = (without_sweeper(&etcd), Span::Key("/faultline/count".into()));
    let backend = store.backend();
    let is_spared =
        async |revision| matches!(backend.await_change(&span, revision).await, Ok(Waited::Unchanged));
    store.put(&COUNT, &0).await.unwrap();
    restart(&mut etcd, BACK_UP).await;

    let before = until_unchanged(&*backend, &span).await;
    store.delete(&COUNT).await.unwrap();
    assert!(!is_spared(before).await, "the key was deleted");

    let deleted = until_unchanged(&*backend, &span).await;
    let pid = Pid::from_raw(etcd.cluster.pid(0).unwrap().cast_signed());
    kill(pid, Signal::SIGSTOP).unwrap();
    waitpid(pid, Some(WaitPidFlag::WUNTRACED)).unwrap();
    assert!(!is_spared(deleted).await, "the member is frozen");

    restart(&mut etcd, RESTORE).await;
    store.get(&COUNT).await.unwrap();
    assert!(!is_spared(deleted).await, "the key is back, at an earlier revision");
}
