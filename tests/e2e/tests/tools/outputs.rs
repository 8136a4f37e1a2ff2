//! JUnit, metrics, Parquet and the schemas.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use e2e::{SMALL_PLAN, printed, repository};
use serde_json::{Value, json};

use crate::user_dir::UserDir;

const HOSTILE: &str = "]]><script>|\u{0}\u{1b}[31m\u{ffff}\n# [x](y)";

/// A write of 1, and then a read of `seen`.
fn history(seen: Value, outcome: &str, issued: u64) -> String {
    let op = |seq: u64, f, value| {
        json!({"worker": 0, "seq": seq, "key": HOSTILE, "f": f, "value": value,
               "start": seq * 10, "end": seq * 10 + 1, "outcome": outcome})
    };
    let header = json!({"faultline": 1, "model": "register"});
    let lines = [header, op(0, "write", json!(1)), op(1, "read", seen), json!({"issued": {"0": issued}})];
    lines.map(|line| format!("{line}\n")).concat()
}

#[test]
fn only_a_pass_is_green_whatever_the_history_holds() {
    // All go into one folder, so this also shows that no digest outlives its verdict.
    let user_dir = UserDir::new();
    for (verdict, code, shortfall, history, flags) in [
        ("pass", 0, None, history(json!(1), "ok", 2), ""),
        ("violation", 1, Some("Failure"), history(json!(HOSTILE), "ok", 2), ""),
        ("unknown", 3, Some("Error"), history(json!(2), "ok", 2), "--key-timeout 0"),
        ("incomplete", 4, Some("Error"), history(json!(1), "ok", 3), ""),
        ("invalid", 5, Some("Error"), history(json!(1), "failed", 2), ""),
    ] {
        user_dir.write("h", &history);
        user_dir.run(&format!("faultline check h --out out {flags}"), code);

        let junit = user_dir.read(&["junit", "out/junit.xml"]);
        let kinds: Vec<_> = junit["h"].as_array().unwrap().iter().map(|test| test[0].as_str()).collect();
        assert_eq!(kinds.first().copied().flatten(), shortfall, "{verdict}: {junit}");
        assert!(kinds.iter().all(|&kind| kind == shortfall), "{verdict}: {junit}");

        let metrics = user_dir.read(&["metrics", "out/metrics.prom"]);
        assert_eq!(metrics[format!("faultline_verdict h {verdict}")], 1);
        assert_eq!(metrics["faultline_verdict h pass"], u8::from(code == 0));

        let summary = user_dir.text("out/summary.md");
        assert!(summary.lines().next().unwrap().contains(&format!("h: {verdict}")), "{summary}");
        assert!(
            ["<script", "\n# ", "[x](", "\u{1b}"].iter().all(|live| !summary.contains(live)),
            "{summary}"
        );
        assert_eq!(user_dir.against_schema("check", &["out/result.json"]), [""; 0]);
    }
    user_dir.write("h", "nonsense");
    user_dir.run("faultline check h --out out", 2);
    assert!(!user_dir.path("out/junit.xml").exists());
}

#[test]
fn a_run_is_scraped_while_it_lasts_and_its_digests_agree_with_its_result() {
    let user_dir = UserDir::with("p.toml", &SMALL_PLAN.replace("[faults]", "[faults]\nkinds = [\"pause\"]"));
    let mut command =
        user_dir.shell("faultline run p.toml --duration 8s --out run --metrics 127.0.0.1:0 --json");
    let mut run = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    let url = progress.find_map(|line| Some(line.strip_prefix("metrics at ")?.to_owned())).unwrap();
    progress.find(|line| line.starts_with("running")).unwrap();
    let succeeded = || user_dir.read(&["metrics", &url])["faultline_operations_total ok p"].as_f64().unwrap();
    // The endpoint closes with the run, and then the reader fails.
    let scraped = std::iter::repeat_with(succeeded).find(|&ok| ok > 0.0).unwrap();
    assert!(progress.all(|line| !line.contains(['\u{1b}', '\r'])), "a log is no terminal");

    let result: Value = serde_json::from_str(&printed(run.wait_with_output().unwrap(), 0)).unwrap();
    let metrics = user_dir.read(&["metrics", "run/metrics.prom"]);
    assert!(scraped <= result["load"]["ok"].as_f64().unwrap());
    assert_eq!(metrics["faultline_operations_total ok p"], result["load"]["ok"]);
    assert_eq!(metrics["faultline_faults p confirmed"], result["faults"].as_array().unwrap().len());
    assert_eq!(user_dir.read(&["junit", "run/junit.xml"]), json!({"p": []}));
    assert_eq!(user_dir.against_schema("result", &["run/result.json"]), [""; 0]);
    assert_eq!(user_dir.against_schema("plan", &["run/plan.toml", "run/schedule.toml"]), [""; 0]);
    user_dir.edit("run/result.json", "\"verdict\": \"pass\"", "\"verdict\": \"fine\"");
    assert_eq!(user_dir.against_schema("result", &["run/result.json"]).len(), 1);
}

#[test]
fn every_example_fits_the_schema_and_a_typo_does_not() {
    let user_dir = UserDir::with("typo.toml", &SMALL_PLAN.replace("workers =", "wokers ="));
    user_dir.write("mistyped.toml", &SMALL_PLAN.replace("workers = 20", "workers = \"many\""));
    assert_eq!(user_dir.against_schema("plan", &["typo.toml", "mistyped.toml"]).len(), 2);

    let listed = user_dir.run(&format!("find {} -name '*.toml'", repository("examples").display()), 0);
    let examples: Vec<&str> = listed.lines().collect();
    assert!(examples.len() > 10);
    assert_eq!(user_dir.against_schema("plan", &examples), [""; 0]);
}

#[test]
fn the_schema_takes_a_size_with_a_unit_or_as_a_number() {
    let with_size = |size| SMALL_PLAN.replace("workers = 20", &format!("workers = 20\nvalue_size = {size}"));
    let user_dir = UserDir::with("number.toml", &with_size("64"));
    user_dir.write("range.toml", &with_size("'16 B..1 KiB'"));
    user_dir.write("wrong.toml", &with_size("true"));
    assert_eq!(user_dir.against_schema("plan", &["number.toml", "range.toml"]), [""; 0]);
    assert_eq!(user_dir.against_schema("plan", &["wrong.toml"]).len(), 1);
}

/// Exports a run both ways, and has DuckDB count the rows on which they agree in `columns`.
fn assert_parquet_matches_jsonl(workload: &str, columns: &str) -> UserDir {
    let user_dir =
        UserDir::with("p.toml", &SMALL_PLAN.replace("[workload]", &format!("[workload]\n{workload}")));
    let operations = &user_dir.json("faultline run p.toml --duration 2s --out run", 0)["operations"];
    user_dir.run("for to in jsonl parquet; do faultline export run --to $to --out history.$to; done", 0);
    let query = format!(
        "SELECT count(*), count(*) FILTER (
             (p.host, p.node, p.key, p.f, p.outcome, p.start_ns::TEXT, p.end_ns::TEXT, p.skew_ns::TEXT) IS NOT DISTINCT FROM
             (j->>'host', j->>'node', j->>'key', j->>'f', j->>'outcome', j->>'start', j->>'end', coalesce(j->>'skew_ns', '0'))
             AND {columns})
         FROM 'history.parquet' p LEFT JOIN read_ndjson_objects('history.jsonl') lines(j)
         ON p.worker = (j->>'worker')::BIGINT AND p.seq = (j->>'seq')::BIGINT"
    );
    assert_eq!(user_dir.read(&["sql", &query]), json!([[operations, operations]]));
    user_dir
}

#[test]
fn duckdb_reads_a_register_run_and_can_tell_when_it_has_a_gap() {
    let user_dir = assert_parquet_matches_jsonl(
        "mix = { read = 3, write = 3, cas = 3, delete = 1 }",
        "(p.value::TEXT, p.expect::TEXT, p.swapped::TEXT, p.found::TEXT, p.found_null) IS NOT DISTINCT FROM
         (j->>'value', j->>'expect', j->>'swapped', j->>'found', json_type(j, 'found') = 'NULL')",
    );
    let page = std::fs::read_to_string(repository("docs/guides/ci.md")).unwrap();
    let by_node = user_dir.read(&["sql", crate::pages::blocks(&page, "sql")[0]]);
    assert_eq!([&by_node[0][0], &by_node[2][0]], ["n1", "n3"]);

    let complete =
        "SELECT decode(value) FROM parquet_kv_metadata('history.parquet') WHERE key = 'faultline.complete'";
    assert_eq!(user_dir.read(&["sql", complete]), json!([["true"]]));
    user_dir.run("find run/record -name '*.frames' -exec truncate --size 2000 {} +", 0);
    user_dir.run("faultline export run --to parquet --out history.parquet", 4);
    assert_eq!(user_dir.read(&["sql", complete]), json!([["false"]]));
}

#[test]
fn duckdb_reads_lists() {
    assert_parquet_matches_jsonl(
        "model = \"append\"",
        "coalesce(to_json(p.list)::TEXT, p.value::TEXT) IS NOT DISTINCT FROM (j->>'value')",
    );
}
