//! `fleet report` and `fleet runs`, as each team and the operator see them.

use std::fs;
use std::time::SystemTime;

use agent::archive::{self, Archive, Archived, UNARCHIVED};
use coordination::{Access, Error, RunId};
use e2e::{Scratch, output, repository, shell};
use serde_json::{Value, json};

use crate::runs::result;
use crate::{Fleet, hunts};

/// Archives the folder of an earlier release as a run of today, with no digest, as that release would have.
async fn archive_old(access: &Access, version: &str, plan: &str) -> RunId {
    let (scratch, run) = (Scratch::default(), RunId::random());
    let source = repository(&format!("tests/e2e/tests/check/record-version-{version}"));
    shell(&format!("cp -r {source:?}/. {:?}", scratch.root()));
    let mut result: Value = serde_json::from_str(&scratch.read("result.json")).unwrap();
    result["run"]["name"] = plan.into();
    result["run"]["began"] = humantime::format_rfc3339_seconds(SystemTime::now()).to_string().into();
    scratch.write("result.json", &result.to_string());
    archive::save(access, &run, scratch.root(), &[]).await.unwrap();
    run
}

fn json_of(fleet: &Fleet, holder: &str, arguments: &[&str]) -> Value {
    serde_json::from_str(&output(&mut fleet.command(holder, arguments))).unwrap()
}

fn each(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().unwrap().iter()
}

/// Each team, plan and latest outcome of the holder's report, and its page.
fn report(fleet: &Fleet, holder: &str) -> (Value, String) {
    let report = json_of(fleet, holder, &["fleet", "report", "--out=page"]);
    let rows = each(&report["teams"]).flat_map(|team| {
        each(&team["plans"]).map(|plan| json!([team["name"], plan["plan"], plan["latest"]]))
    });
    (rows.collect(), fs::read_to_string(fleet.folder.path("page/index.html")).unwrap())
}

#[tokio::test]
async fn a_team_sees_only_its_own_nights_and_the_operator_all_with_those_of_earlier_releases() {
    let fleet = Fleet::up(2, 1);
    let (red, blue, operator) =
        (fleet.access("team-red"), fleet.access("team-blue"), fleet.access("operator"));
    let crashed = archive_old(&red, "5-crash", "reds-plan").await;
    archive_old(&blue, "1", "blues-plan").await;
    let (doubted, lost) = (archive_old(&blue, "5", "doubted").await, RunId::random());
    let doubt = |entry: Option<Archived>| Some(Archived { result_machine: "m1".parse().ok(), ..entry? });
    blue.team().unwrap().update(&Archived::ALL.key(doubted), doubt).await.unwrap();
    red.team().unwrap().put(&UNARCHIVED.key(&lost), &SystemTime::now()).await.unwrap();

    let reds = [json!(["red", "reds-plan", "store-failure"]), json!(["red", null, "lost"])];
    let blues = [json!(["blue", "blues-plan", "pass"]), json!(["blue", null, "unreadable"])];
    let (rows, page) = report(&fleet, "operator");
    assert_eq!(rows, json!([blues.clone(), reds.clone()].concat()));
    assert!(page.contains("crash/exit-code-3") && page.contains("blues-plan"));
    for (holder, own, others) in [("team-red", reds, "blues-plan"), ("team-blue", blues, "reds-plan")] {
        let (rows, page) = report(&fleet, holder);
        assert_eq!(rows, json!(own));
        assert!(
            !page.contains(others)
                && !json_of(&fleet, holder, &["fleet", "runs"]).to_string().contains(others)
        );
    }

    assert!(matches!(blue.store.teams().await, Err(Error::Refused(_))));
    let (team, here) = (red.credentials.team().unwrap(), Scratch::default());
    let entry = Archive::of(&red, &crashed).unwrap().entry().await.unwrap().unwrap().value;
    assert!(Archive::of_team(&blue, &team, &crashed).read_result(&entry, here.root()).await.is_err());
    // The operator reads results, and no record or log.
    Archive::of_team(&operator, &team, &crashed).retrieve(None, here.root(), &[]).await.ok();
    assert!(!here.path("series.json").exists() && !here.path("logs/n1.log").exists());

    json_of(&fleet, "team-red", &["fleet", "delete", crashed.as_str()]);
    assert_eq!(report(&fleet, "team-red").0, json!([["red", null, "lost"]]));
}

/// Whatever verdicts they get on this host, the lists must have the same.
#[tokio::test]
async fn as_root_a_run_and_a_hunt_are_listed_with_their_builds_and_verdicts() {
    let fleet = hunts::fleet(13, 1);
    for command in ["run plan.toml", "hunt plan.toml --engine=simulated --for=1s --jobs=1"] {
        let ended = result(hunts::spawn(&fleet, "team-red", &format!("{command} --build=<v1>")));
        let id = ended["run"]["id"].as_str().or(ended["id"].as_str()).unwrap_or_else(|| panic!("{ended}"));
        let report = json_of(&fleet, "team-red", &["fleet", "report", "--out=page"]);
        let mut plans = each(&report["teams"][0]["plans"]);
        let plan = plans.find(|plan| plan["engine"] == ended["engine"]).unwrap();
        assert_eq!(plan["latest"], ended["verdict"]);

        let listed = json_of(&fleet, "operator", &["fleet", "runs"]);
        let line = each(&listed["runs"]).find(|line| line["run"] == id).unwrap();
        assert_eq!(
            json!([line["plan"], line["build"], line["verdict"]]),
            json!(["plan", "<v1>", ended["verdict"]])
        );
    }
}
