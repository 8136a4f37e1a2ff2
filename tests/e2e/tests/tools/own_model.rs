//! A team's own model, from its file to a verdict.

use e2e::repository;

use crate::pages::ON_A_BUSY_MACHINE;
use crate::user_dir::UserDir;

const MODEL: &str = "refstore-own-model.lua";

fn example() -> UserDir {
    let user_dir = UserDir::new();
    user_dir.run(
        &format!(
            "cp {:?} .; cp {:?} plan.toml",
            repository("examples").join(MODEL),
            repository("examples/refstore-own-model.toml")
        ),
        0,
    );
    user_dir.write("plan.toml", &(user_dir.text("plan.toml") + ON_A_BUSY_MACHINE));
    user_dir
}

#[test]
fn the_example_catches_a_seeded_bug_and_its_folder_needs_no_other_file() {
    let user_dir = example();
    // In a plan, `{{` begins a placeholder.
    user_dir.edit(MODEL, "return {\n", "local nested = {{ 1 }}\nreturn {\n");
    let hash = user_dir.run(&format!("sha256sum {MODEL}"), 0)[..64].to_owned();
    let result =
        user_dir.json("faultline run plan.toml --var bug=dropped-write --fail-fast --seed 1 --out run", 1);
    assert_eq!(result["violations"][0]["kind"], "illegal-reply");
    assert_eq!(result["run"]["model"]["sha256"], hash);
    assert!(
        result["notes"]
            .to_string()
            .contains(&format!("trusts the model in {MODEL}, whose SHA-256 is {hash}"))
    );

    user_dir.run(&format!("rm {MODEL}; faultline-verify run; faultline render run/plan.toml"), 0);
    assert_eq!(user_dir.json("faultline check run", 1)["keys"], result["keys"]);
    user_dir.run("faultline export run --to jsonl --out history.jsonl", 0);
    assert_eq!(user_dir.json("faultline check history.jsonl", 1)["keys"], result["keys"]);
    assert_eq!(user_dir.against_schema("result", &["run/result.json"]), [""; 0]);
    assert_eq!(user_dir.against_schema("plan", &["run/plan.toml"]), [""; 0]);
}

/// A key retires at its fourth unknown write, when the other worker may have one in flight.
#[test]
fn retries_add_no_unknown_writes_to_a_key_during_an_outage() {
    let user_dir = example();
    let plan = user_dir.text("plan.toml");
    let (store, _) = plan.split_once("[workload]").unwrap();
    let rest = format!(
        "[workload]\nmodel = {{ name = 'own', file = '{MODEL}' }}\n\
         workers = 2\nrate = 200\ntimeout = '100ms'\nduration = '8s'\n\
         [[faults.scripts]]\nname = 'outage'\nstart = '1s'\nsteps = [{{ at = '0s', until = '5s', fault.pause = 'all' }}]\n"
    );
    user_dir.write("plan.toml", &format!("{store}{rest}{ON_A_BUSY_MACHINE}"));
    user_dir.run(
        "faultline run plan.toml --seed 1 --out run && faultline export run --to jsonl --out history.jsonl",
        0,
    );
    let mut unknown_writes = std::collections::BTreeMap::<String, Vec<i64>>::new();
    for op in user_dir.text("history.jsonl").lines().map(|line| line.parse::<serde_json::Value>().unwrap()) {
        if op["outcome"] == "unknown" && op["f"] != "get" {
            unknown_writes.entry(op["key"].to_string()).or_default().push(op["start"].as_i64().unwrap());
        }
    }
    assert!(matches!(unknown_writes.values().map(Vec::len).max(), Some(1..=7)), "{unknown_writes:?}");
}

#[test]
fn a_mistake_that_the_trial_meets_is_refused_before_the_store_starts() {
    let user_dir = example();
    user_dir.edit(MODEL, "held and 1 or 0", "removed and 1 or 0");
    let printed = user_dir.run("faultline run plan.toml --out run 2>&1", 2);
    assert!(printed.contains(&format!("{MODEL}, line 25: `removed` is not defined")), "{printed}");
    assert!(!user_dir.path("run").exists());
}

/// The trial's `unique` is below 32, and a run's soon is not.
#[test]
fn a_mistake_that_only_a_run_meets_rules_out_a_pass() {
    for (correct, mistaken, code, line) in [
        ("return { tostring(unique) }", "assert(unique < 32, 'too late') return { tostring(unique) }", 5, 12),
        (r#"return args[1], "OK""#, r#"assert(#args[1] < 3, 'too late') return args[1], "OK""#, 3, 13),
    ] {
        let user_dir = example();
        user_dir.edit("plan.toml", r#"["partition", "kill", "pause"]"#, "[]");
        user_dir.edit(MODEL, correct, mistaken);
        let result = user_dir.json("faultline run plan.toml --duration 2s --seed 1", code);
        assert!(result.to_string().contains(&format!("{MODEL}, line {line}: too late")), "{result:#}");
    }
}

#[test]
fn a_models_file_is_not_ignored_for_another_models_history() {
    let user_dir = example();
    user_dir.write("history.jsonl", "{\"faultline\": 1, \"model\": \"register\"}\n{\"issued\": {}}\n");
    let printed = user_dir.run(&format!("faultline check history.jsonl --model {MODEL} 2>&1"), 2);
    assert!(printed.contains("the file's model is `register`"), "{printed}");
}
