//! Certificates that are about to expire.

use std::time::{Duration, SystemTime};

use coordination::Member;
use e2e::{printed, program};
use rpc::{Authority, Identity};

use crate::runs::PLAN;
use crate::{Fleet, eventually};

/// Issues credentials that last an hour into the fleet's folder `certs/expiring`.
fn issue_expiring(fleet: &Fleet, identity: &Identity) {
    let authority = Authority::load(&fleet.credentials("authority")).unwrap();
    let credentials = authority.issue_until(identity, SystemTime::now() + Duration::from_secs(3600), &[]);
    credentials.unwrap().save(&fleet.credentials("expiring")).unwrap();
}

#[tokio::test]
async fn a_run_that_would_outlast_its_teams_certificate_is_refused() {
    let fleet = Fleet::up(1, 1);
    issue_expiring(&fleet, &Identity::Team("red".parse().unwrap()));
    let said = printed(fleet.command("expiring", &["run", PLAN, "--duration=6h"]).output().unwrap(), 2);
    assert!(said.contains("certificate expires in 5"), "{said}");
}

#[tokio::test]
async fn an_agent_whose_certificate_is_about_to_expire_is_sick() {
    let fleet = Fleet::up(1, 1);
    issue_expiring(&fleet, &Identity::Agent);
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
