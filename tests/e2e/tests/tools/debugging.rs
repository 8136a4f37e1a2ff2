//! From a simulated failure to its cause and its fix: `shrink`, `explain` and `hunt --confirm`.
//!
//! No test names a seed. Each failure comes with nearly every one, and no command has a limit in true time that it could meet.

use e2e::{SMALL_PLAN, repository};
use serde_json::{Value, json};

use crate::pages::script;
use crate::shrink::SCRIPT;
use crate::user_dir::UserDir;

const AMPLE: &str = "--for 15m --jobs 2";

/// Of its three faults only the kill loses anything.
fn failed_run() -> UserDir {
    let user_dir = UserDir::with("p.toml", &(SMALL_PLAN.replace("keys = 20", "keys = 60") + SCRIPT));
    user_dir.run("faultline run p.toml --engine simulated --var bug=replay-skips-log --rate 200 --duration 3s --out run", 1);
    user_dir
}

fn findings(explained: &Value) -> Vec<(&str, &str)> {
    let faults = explained["faults"].as_array().unwrap().iter();
    faults
        .map(|it| (it["fault"].as_str().unwrap().split(' ').next().unwrap(), it["finding"].as_str().unwrap()))
        .collect()
}

#[test]
fn a_shrunk_plan_fails_every_time_and_only_a_fix_is_confirmed() {
    let user_dir = failed_run();
    let shrunk = user_dir.json(&format!("faultline shrink run {AMPLE} --out s.toml"), 0);
    assert_eq!(
        (&shrunk["steps"], &shrunk["kinds"], &shrunk["fresh"]),
        (&json!(1), &json!(["kill"]), &json!(true))
    );
    user_dir.write("shrunk.json", &shrunk.to_string());
    assert_eq!(user_dir.against_schema("shrink", &["shrunk.json"]), [""; 0]);
    let kept: Value = serde_json::from_str(&user_dir.text("s.run/result.json")).unwrap();
    assert_eq!(user_dir.json("faultline run s.toml --out again", 1)["trace"], kept["trace"]);
    assert!(user_dir.text("s.run/report.html").contains("What mattered"));

    let unfixed = user_dir.json(&format!("faultline hunt s.toml --confirm {AMPLE} --out unfixed"), 1);
    let Value::Object(unfixed) = &unfixed["confirmation"] else { panic!("{unfixed}") };
    assert!(unfixed["confirmed"] == false && unfixed["runs"] == unfixed["needed"], "{unfixed:?}");
    assert!(unfixed["recurred"].as_u64() > Some(1) && unfixed["needed"].as_u64() > Some(24), "{unfixed:?}");
    user_dir.run(&format!("faultline hunt s.toml --confirm --bisect {AMPLE} --out bad"), 1);
    user_dir.run("faultline hunt s.toml --confirm --engine real --out other-engine", 2);

    user_dir.edit("s.toml", "\"replay-skips-log\"", "\"corrupt-value:1/20\"");
    user_dir.run(&format!("faultline hunt s.toml --confirm --bisect {AMPLE} --out other-bug"), 125);
    user_dir.edit("s.toml", "\"corrupt-value:1/20\"", "\"none\"");
    user_dir.run("faultline hunt s.toml --confirm --bisect --for 1s --jobs 1 --out hasty", 125);
    let fixed = user_dir.json(&format!("faultline hunt s.toml --confirm --bisect {AMPLE} --out good"), 0);
    assert_eq!(
        (&fixed["confirmation"]["passed"], &fixed["confirmation"]["recurred"]),
        (&unfixed["needed"], &json!(0))
    );
}

#[test]
fn only_experiments_name_a_cause_and_they_clear_the_faults_that_played_no_part() {
    let user_dir = failed_run();
    assert!(user_dir.text("run/report.html").contains("names no cause"));
    let explained = user_dir.json(&format!("faultline explain run {AMPLE}"), 0);
    assert_eq!(
        findings(&explained),
        [("pause", "not-needed"), ("clock-jump", "not-needed"), ("kill", "mattered")]
    );
    assert!(explained["is_complete"] == true && explained["certain_by_s"].is_number(), "{explained}");
    user_dir.write("explained.json", &explained.to_string());
    assert_eq!(user_dir.against_schema("explain", &["explained.json"]), [""; 0]);
    let page = user_dir.text("run/report.html");
    assert!(page.contains("rarer without the kill of n1 n2 n3") && !page.contains("names no cause"));
    assert!(page.contains(r#"<g class="message">"#));

    assert_eq!(user_dir.json(&format!("faultline explain run {AMPLE}"), 0)["runs"], explained["runs"]);
    assert_eq!(user_dir.json("faultline replay run", 1)["identical"], true);
    user_dir
        .run("cp /bin/true run/simulation/files/new; mv run/simulation/files/{new,faultline-refstore}", 0);
    user_dir.run("faultline explain run", 2);
}

#[test]
fn a_plan_that_no_longer_fails_is_not_reproduced() {
    let user_dir = failed_run();
    user_dir.edit("run/plan.toml", "\"replay-skips-log\"", "\"none\"");
    assert!(user_dir.run("faultline shrink run --for 3s --jobs 1", 3).starts_with("NOT REPRODUCED"));
    assert!(!user_dir.path("run/shrunk.toml").exists());
}

/// Each trial's store crashes at every start after its first, and has 100 hours to recover, which take as long to simulate.
#[test]
fn a_trial_that_would_outlast_the_limit_is_given_up() {
    let user_dir = UserDir::with("p.toml", &(SMALL_PLAN.to_owned() + SCRIPT));
    let crashes = r#"ready.heal = '2s'
        command = ['sh', '-c', 'mkdir /data/ran || exit 3; exec "$0" "$@"',"#;
    user_dir.edit("p.toml", "command = [", crashes);
    user_dir.run("faultline run p.toml --engine simulated --rate 50 --duration 3s --out run", 6);
    user_dir.edit("run/plan.toml", r#"heal = "2s""#, r#"heal = "100h""#);
    // A real run's own plan is no last resort, whose run would have to be waited for.
    user_dir.edit("run/result.json", r#""engine": "simulated""#, r#""engine": "real""#);
    user_dir.run("faultline shrink run --for 10s --jobs 1", 3);
}

#[test]
fn with_no_time_to_search_the_runs_own_plan_is_the_result_and_confirms_nothing() {
    let user_dir = failed_run();
    let shrunk = user_dir.json("faultline shrink run --for 1ms --jobs 1", 0);
    assert!(shrunk["steps"].as_u64() <= Some(3) && shrunk["fresh"] == false, "{shrunk}");
    user_dir.run("faultline run run/shrunk.toml --out again", 1);
    user_dir.run("faultline hunt run/shrunk.toml --confirm --out refused", 2);
}

#[test]
fn a_plan_with_no_rate_gets_one_from_the_kept_programs_although_the_fix_has_been_built() {
    let user_dir = UserDir::with("p.toml", &(SMALL_PLAN.replace("keys = 20", "keys = 60") + SCRIPT));
    // The shipped file `bug` stands for the build.
    user_dir.edit("p.toml", r#"ship = ["#, r#"ship = ["bug", "#);
    user_dir.edit("p.toml", r#""--bug={{ bug }}","#, "");
    user_dir.edit(
        "p.toml",
        "command = [",
        r#"command = ['sh', '-c', 'exec "$0" "$@" --bug=$(cat /files/bug)',"#,
    );
    let build = |bug| user_dir.write("bug", bug);
    build("replay-skips-log");
    user_dir.run("faultline run p.toml --engine simulated --rate 200 --duration 3s --out run", 1);
    let printed = user_dir.run("faultline shrink run --for 1ms --jobs 1 --out s.toml", 0);
    assert!(printed.contains("faultline shrink s.run --measure --out s.toml"), "{printed}");

    build("none");
    assert!(user_dir.run("faultline hunt s.toml --confirm --out refused 2>&1", 2).contains("--measure"));
    let measured = user_dir.json(&format!("faultline shrink s.run --measure {AMPLE} --out s.toml"), 0);
    assert!(measured["fresh"] == true && measured["reproduced"].as_u64() >= Some(8), "{measured}");
    user_dir.run(&format!("faultline hunt s.toml --confirm --bisect {AMPLE} --out fixed"), 0);
    build("replay-skips-log");
    user_dir.run("faultline run s.toml --out again", 1);
    user_dir.run(&format!("faultline hunt s.toml --confirm --bisect {AMPLE} --out unfixed"), 1);
    user_dir.run(&format!("rm bug && faultline shrink s.run --measure {AMPLE} --out t.toml"), 0);
}

#[test]
fn the_guide_leads_from_the_hunt_to_the_commit_and_the_confirmed_fix() {
    let copy = format!("cp {}/* .\n", repository("examples/race").display());
    let script = script("docs/guides/debugging.md").replace("--for 10m", AMPLE);
    let printed = UserDir::new().run(&(copy + &script), 0);
    let milestones = [
        "REPRODUCED",
        "kill",
        "EXPLAINED",
        "calls copy_state",
        "not confirmed",
        "is the first bad commit",
        "    Save the latest position\n",
        "confirmed with",
    ];
    let mut rest = printed.as_str();
    for milestone in milestones {
        rest = rest
            .split_once(milestone)
            .unwrap_or_else(|| panic!("no {milestone:?} in its place:\n{printed}"))
            .1;
    }
}
