//! Certificates that are about to expire, or have been revoked.

use std::time::{Duration, SystemTime};

use coordination::Member;
use e2e::{printed, program};
use rpc::{Authority, Identity};

use crate::runs::PLAN;
use crate::{Fleet, eventually};

/// Issues credentials that last so many `hours` into the fleet's folder `certs/expiring`.
fn issue_expiring(fleet: &Fleet, identity: &Identity, hours: u64) {
    let authority = Authority::load(&fleet.credentials("authority")).unwrap();
    let credentials =
        authority.issue_until(identity, SystemTime::now() + Duration::from_secs(hours * 3600), &[]);
    credentials.unwrap().save(&fleet.credentials("expiring")).unwrap();
}

#[tokio::test]
async fn a_run_that_would_outlast_its_teams_certificate_is_refused() {
    let fleet = Fleet::up(1, 1);
    issue_expiring(&fleet, &Identity::Team("red".parse().unwrap()), 1);
    let said = printed(fleet.command("expiring", &["run", PLAN, "--duration=6h"]).output().unwrap(), 2);
    assert!(said.contains("certificate expires in 5"), "{said}");
}

#[tokio::test]
async fn a_revoked_certificate_is_refused_even_on_an_open_connection_and_its_successor_is_not() {
    let fleet = Fleet::up(1, 1);
    let old = fleet.access("team-red");
    old.machines().await.unwrap();
    let revoke = |holder: &str| {
        let mut certs = std::process::Command::new(program("faultline"));
        certs.args(["--json", "fleet", "certs", "--team=red"]).arg(fleet.folder.path("certs"));
        certs.arg("--revoke").arg(fleet.credentials(holder).join("cert.pem")).output().unwrap()
    };
    assert!(printed(revoke("agent"), 2).contains("new authority"));
    printed(revoke("team-red"), 0);

    let agent = fleet.access("team-blue").machines().await.unwrap().remove(0).agent;
    let is_refused = async |client: &rpc::Client| {
        let answer = client.call_json("TakeSurvey", "null".into(), Duration::from_secs(60)).await;
        answer.is_err_and(|error| error.to_string().contains("revoked"))
    };
    let open = old.dialer.client(agent.clone());
    eventually("the agent has read the list", async || is_refused(&open).await).await;
    assert!(is_refused(&old.dialer.client(agent)).await);
    fleet.access("team-red").machines().await.unwrap();
}

#[tokio::test]
async fn an_agent_whose_certificate_is_about_to_expire_is_sick() {
    let fleet = Fleet::up(1, 1);
    issue_expiring(&fleet, &Identity::Agent, 1);
    let mut agent = coordination::command_tied_to_thread(&program("faultline"));
    agent.args(["agent", "--name=expiring", "--listen=127.0.0.1:0", "--etcd", &fleet.etcd]);
    agent.arg("--credentials").arg(fleet.credentials("expiring")).arg("--data").arg(fleet.data("expiring"));
    let (mut agent, operator) = (agent.spawn().unwrap(), fleet.access("operator"));
    let health = async || Member::named(&operator.store, &"expiring".parse().unwrap()).await.unwrap()?.health;
    eventually("the agent has checked itself", async || health().await.is_some()).await;
    let health = health().await.unwrap();
    agent.kill().unwrap();
    agent.wait().unwrap();
    assert!(health.is_sick() && health.problems.contains_key("certificate"), "{health:?}");
}

#[tokio::test]
async fn a_run_gets_no_machine_if_it_would_outlast_etcds_certificate() {
    let (fleet, host) = (Fleet::up(1, 1), std::net::Ipv4Addr::LOCALHOST.into());
    let authority = Authority::load(&fleet.credentials("authority")).unwrap();
    let folder = fleet.folder.path("expiring-etcd");
    let mut etcd = coordination::EtcdCluster::start(&authority, &folder, host, 1).unwrap();
    let expiry = SystemTime::now() + Duration::from_secs(20 * 3600);
    authority.issue_until(&Identity::Store, expiry, &[host]).unwrap().save(&folder).unwrap();
    etcd.restart(0).unwrap();
    let agents = ["a", "b", "c", "d", "e", "f"].map(|name| {
        let mut agent = coordination::command_tied_to_thread(&program("faultline"));
        agent.args([
            "agent",
            "--name",
            name,
            "--listen=127.0.0.1:0",
            "--etcd",
            &etcd.endpoints()[0].to_string(),
        ]);
        agent
            .args(["--max-sync-time=1m", "--max-round-trip=1m", "--credentials"])
            .arg(fleet.credentials("agent"));
        agent.arg("--data").arg(fleet.data(name)).spawn().unwrap()
    });
    let dialer = rpc::Dialer::new(&rpc::Credentials::load(&fleet.credentials("agent")).unwrap()).unwrap();
    let store = coordination::Coordinator::etcd(etcd.endpoints(), dialer);
    let knows =
        |member: &&Member| member.health.as_ref().is_some_and(|health| health.certificate_hours == Some(19));
    let all_know = async || Member::all(&store).await.unwrap().iter().filter(knows).count() == agents.len();
    eventually("every agent has seen etcd's certificate", all_know).await;

    let plan =
        e2e::SMALL_PLAN.replace("nodes = 3", "nodes = 1").replace("damaged_disks = 1", "damaged_disks = 0");
    crate::write(&fleet.folder.path("plan.toml"), &(plan + "machines = 5"));
    let entrance = format!("--fleet={}", Member::all(&store).await.unwrap()[0].machine.agent.socket);
    let arguments = ["run", "plan.toml", "--duration=19h", "--rate=1", "--max-wait=1s", &entrance];
    let mut run = std::process::Command::new(program("faultline"));
    run.current_dir(fleet.folder.root())
        .args(arguments)
        .arg("--credentials")
        .arg(fleet.credentials("team-red"));
    let said = String::from_utf8(run.output().unwrap().stderr).unwrap();
    agents.into_iter().for_each(|mut agent| _ = agent.kill().and_then(|()| agent.wait()));
    assert!(said.contains("certificate that expires within 21 hours"), "{said}");
}
