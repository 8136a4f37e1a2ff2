//! A team can't read, cancel or disturb another's run.

use std::time::{Duration, SystemTime};

use agent::{Agent, Bundle, RelativePath, Reservation, Survey, archive};
use coordination::{Access, CANCELLED, Claim, Coordinator, Error, Machine, Role};
use rpc::{Authority, Identity};
use sandbox::{Action, Condition};
use serde::{Deserialize, Serialize};

use crate::{Fleet, N1, admitted, populate, write};

#[derive(Serialize, Deserialize)]
struct Knock;

rpc::requests! { Knock => (); }

#[tokio::test]
async fn another_team_gets_nothing() {
    let fleet = Fleet::up(2, 1);
    let (red, blue, here) =
        (fleet.access("team-red"), fleet.access("team-blue"), tempfile::tempdir().unwrap());
    let (run, reservation) = admitted(&red, 1).await;
    let owner = &reservation.agents[0];
    let role = populate(&red, &run, owner).await;
    let (file, log) = (here.path().join("file"), "logs/clock-0.log".parse().unwrap());
    write(&file, "secret");
    archive::save(&red, &run, here.path(), &[]).await.unwrap();

    let intruder = Agent::new(&blue, &run, owner.machine());
    assert!(intruder.admit(1).await.is_err());
    assert!(intruder.act(&N1, &Action::Kill).await.is_err());
    assert!(intruder.stop(&role.name).await.is_err());
    assert!(intruder.download(&log, &file).await.is_err());
    assert!(intruder.files(&RelativePath::default()).await.unwrap().is_empty());
    assert!(intruder.install(&Bundle::default(), &[]).await.is_err());
    assert!(Reservation::wait(&blue, &run, 1, |_| ()).await.is_err());
    assert!(!archive::fetch(&blue, &run, here.path()).await.unwrap());
    assert!(Survey::take(&blue).await.unwrap().claims.is_empty());
    intruder.release().await.unwrap();
    assert_eq!(
        fleet.command("team-blue", &["fleet", "cancel", run.as_str()]).output().unwrap().status.code(),
        Some(2)
    );

    let knock = async |access: &Access| access.dialer.client(role.address.clone()).call(&Knock).await;
    assert!(matches!(knock(&red).await, Err(rpc::Error::Refused(_))), "its own team is heard");
    assert!(matches!(knock(&blue).await, Err(rpc::Error::Broken(_))));

    let reds_keys = blue.store.of_run(&red.credentials.team().unwrap(), &run);
    assert!(matches!(reds_keys.list(&Role::ALL).await, Err(Error::Refused(_))));
    assert!(matches!(reds_keys.put(&CANCELLED, &()).await, Err(Error::Refused(_))));
    assert!(matches!(blue.store.clear().await, Err(Error::Refused(_))));
    assert!(matches!(blue.store.get(&Claim::key(&run)).await, Err(Error::Refused(_))));
    assert!(matches!(red.store.delete(&Claim::key(&run)).await, Err(Error::Refused(_))));
    assert!(blue.store.list(&Machine::ALL).await.unwrap().values().all(|machine| machine.lease.is_none()));

    assert!(owner.probe(&N1, Condition::Running).await.unwrap()[0].confirmed);
    assert_eq!(Survey::take(&fleet.access("operator")).await.unwrap().claims[0].run, run);
}

#[tokio::test]
async fn a_team_may_use_only_the_machines_that_it_holds() {
    let fleet = Fleet::up(2, 1);
    let red = fleet.access("team-red");
    let (run, reservation) = admitted(&red, 1).await;
    let machines = red.machines().await.unwrap();
    let other = machines.iter().find(|machine| *machine != reservation.agents[0].machine()).unwrap();
    assert!(Agent::new(&red, &run, other).admit(1).await.is_err());
}

#[tokio::test]
async fn an_expired_or_forged_certificate_gets_nothing() {
    let fleet = Fleet::up(1, 1);
    let red = fleet.access("team-red");
    let (run, reservation) = admitted(&red, 1).await;
    let (identity, authority) =
        (red.credentials.identity().unwrap(), Authority::load(&fleet.credentials("authority")).unwrap());
    let expired = authority.issue_until(&identity, SystemTime::now() - Duration::from_secs(60), &[]).unwrap();
    let forged = Authority::generate().unwrap().issue(&identity).unwrap();
    let forged = rpc::Credentials { authority: expired.authority.clone(), ..forged };
    for credentials in [expired, forged, authority.issue(&Identity::Store).unwrap()] {
        let access = Access::new(fleet.endpoints.parse().unwrap(), credentials).unwrap();
        assert!(Agent::new(&access, &run, reservation.agents[0].machine()).statuses().await.is_err());
    }
    let renewed = Access::new(fleet.endpoints.parse().unwrap(), authority.issue(&identity).unwrap()).unwrap();
    Agent::new(&renewed, &run, reservation.agents[0].machine()).statuses().await.unwrap();
}

#[tokio::test]
async fn an_etcd_that_lacks_the_flags_for_names_still_serves_only_agents() {
    let programs = tempfile::tempdir().unwrap();
    let (etcd, path) = (programs.path().join("etcd"), std::env::var("PATH").unwrap());
    let script = r#"for flag; do shift; case $flag in *-allowed-*) ;; *) set -- "$@" "$flag";; esac; done"#;
    write(&etcd.with_extension("sh"), &format!("#!/bin/sh\n{script}\nPATH='{path}' exec etcd \"$@\"\n"));
    // Another process makes the program, since a file that any child of this one has open for writing can't be run.
    e2e::shell(&format!("install {etcd:?}.sh {etcd:?}"));
    let fleet = Fleet::up_with(1, 1, &[("PATH", &format!("{}:{path}", programs.path().display()))]);
    assert!(!fleet.etcd_member(1).command.concat().contains("allowed"));
    let reader =
        |holder| Coordinator::etcd(coordination::resolve(&fleet.etcd).unwrap(), fleet.access(holder).dialer);
    assert_eq!(reader("agent").list(&Machine::ALL).await.unwrap().len(), 1);
    for holder in ["team-red", "operator"] {
        // A refusal looks like an outage, which the client would wait out.
        let read = tokio::time::timeout(Duration::from_secs(3), reader(holder).list(&Machine::ALL)).await;
        assert!(!matches!(read, Ok(Ok(_))), "{holder}");
    }
}
