//! `run --build` and `--against`, and `compare` on the folders that CI makes. Every run is simulated.

use serde_json::{Value, json};

use crate::hunt::{CORRUPTS, SIGNATURE, user_dir};

const RUN: &str = "faultline run p.toml --engine simulated";

/// The `hunt.json` of a build in which the failure showed once in very many episodes.
fn hunt_with_a_rare_failure() -> String {
    let finding =
        json!({"signature": SIGNATURE, "verdict": "violation", "count": 9, "example": "", "runs": 1});
    let hunt = json!({
        "verdict": "violation", "plan": "p", "engine": "simulated", "build": "v0", "runs": 500, "episodes": 100_000,
        "findings": [finding],
    });
    hunt.to_string()
}

#[test]
fn a_run_takes_an_earlier_builds_failure_as_known_unless_it_has_changed_and_says_when_it_is_gone() {
    let user_dir = user_dir();
    user_dir.run(&format!("{RUN} {CORRUPTS} --seeds 2 --build v1 --out v1"), 1);
    let same = user_dir.json(&format!("{RUN} {CORRUPTS} --build v2 --against v1 --allow-known --out v2"), 0);
    assert_eq!((&same["verdict"], &same["run"]["build"]), (&json!("violation"), &json!("v2")));
    assert_eq!(same["failures"][0]["known"], "also in v1");
    assert_eq!(user_dir.against_schema("result", &["v2/result.json"]), [""; 0]);
    assert!(!user_dir.text("v2/plan.toml").contains("v2\""));

    user_dir.run("mkdir v0", 0);
    user_dir.write("v0/hunt.json", &hunt_with_a_rare_failure());
    user_dir.run(&format!("{RUN} {CORRUPTS} --against v0 --allow-known --out worse"), 1);
    let worse: Value = serde_json::from_str(&user_dir.text("worse/result.json")).unwrap();
    assert!(worse["against"]["changed"][SIGNATURE].is_string() && worse["failures"][0]["known"].is_null());

    let fixed = user_dir.json(&format!("{RUN} --build v3 --against v2 --out v3"), 0);
    assert_eq!(fixed["against"]["gone"][0]["signature"], SIGNATURE);
    user_dir.run(&format!("{RUN} {CORRUPTS} --against v3 --allow-known"), 1);

    user_dir.run("cp p.toml other.toml", 0);
    for (command, why) in [
        (format!("{RUN} --against missing"), "run that build first"),
        ("faultline run p.toml --against v1".into(), "simulated engine"),
        ("faultline run other.toml --engine simulated --against v1".into(), "say nothing of other"),
    ] {
        assert!(user_dir.run(&format!("{command} 2>&1"), 2).contains(why), "{command}");
    }
}

#[test]
fn a_batch_is_compared_as_a_whole_with_a_run_or_a_hunt() {
    let user_dir = user_dir();
    let batch = user_dir.json(&format!("{RUN} --seeds 2 --build v1 --out v1"), 0);
    user_dir.run("mkdir v0", 0);
    user_dir.write("v0/hunt.json", &hunt_with_a_rare_failure());
    let figure = |comparison: &Value, name: &str| {
        comparison["figures"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap()["values"]
            .clone()
    };

    let comparison = user_dir.json("faultline compare v0 v1", 0);
    assert_eq!(comparison["verdicts"], json!(["violation", "pass"]));
    assert_eq!(comparison["failures"], json!({SIGNATURE: [1, 0]}));
    assert_eq!(
        (&comparison["settings"]["build"], figure(&comparison, "runs")),
        (&json!(["v0", "v1"]), json!([500.0, 2.0]))
    );

    let ok = [0, 1].map(|run| batch["runs"][run]["result"]["load"]["ok"].as_f64().unwrap());
    let comparison = user_dir.json("faultline compare v1/01-seed-1 v1", 0);
    assert_eq!(figure(&comparison, "ok"), json!([ok[0], ok[0] + ok[1]]));
    assert_eq!(comparison["settings"], json!({"seed": ["1", "1, 2"]}));

    user_dir.run("rm v1/02-seed-2/result.json", 0);
    assert_eq!(user_dir.json("faultline compare v0 v1", 0)["verdicts"][1], "invalid");
}
