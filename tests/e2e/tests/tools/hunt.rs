//! `faultline hunt`, known failures and the webhook.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use e2e::{SMALL_PLAN, printed};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::user_dir::UserDir;

/// Every read that is wrong at all returns another key's value.
pub const CORRUPTS: &str = "--var bug=wrong-key:1/20";
pub const SIGNATURE: &str = "register/corrupt-value";

pub fn user_dir() -> UserDir {
    let workload = "duration = '2s'\nmix = { read = 1, write = 1 }";
    UserDir::with("p.toml", &SMALL_PLAN.replace("duration = \"5s\"", workload))
}

#[test]
fn a_hunt_lists_a_failure_once_however_many_runs_show_it() {
    let user_dir = user_dir();
    let hunt = user_dir.json(
        &format!("faultline hunt p.toml {CORRUPTS} --engine real --for 1s --jobs 2 --seed 7 --out h"),
        1,
    );
    assert_eq!((&hunt["verdict"], &hunt["runs"]), (&json!("violation"), &json!(2)));
    let [finding] = &hunt["findings"].as_array().unwrap()[..] else { panic!("{hunt:#}") };
    assert_eq!((&finding["signature"], &finding["runs"]), (&json!(SIGNATURE), &json!(2)));
    assert!(finding["first_seen_s"].as_f64().unwrap() <= hunt["seconds"].as_f64().unwrap());
    user_dir.run(&format!("faultline-verify {}", finding["run"]), 0);
    assert!(user_dir.path("h/0002-seed-8/report.html").exists() && user_dir.path("h/index.html").exists());
    assert_eq!(user_dir.against_schema("hunt", &["h/hunt.json"]), [""; 0]);
}

#[test]
fn a_hunt_of_a_correct_store_passes_and_reports_what_each_run_drew() {
    let user_dir = user_dir();
    user_dir.edit("p.toml", "[vars]", "[vars]\nkeys = { range = [5, 1000000] }");
    user_dir.edit("p.toml", "keys = 20", "keys = '{{ 5 + keys % 10 }}'");
    let hunt = user_dir.json("faultline hunt p.toml --engine real --for 1s --jobs 2 --out h", 0);
    assert_eq!((&hunt["verdicts"], &hunt["findings"]), (&json!({"pass": 2}), &json!([])));
    let drawn = |run: &str| {
        let result: Value = serde_json::from_str(&user_dir.text(&format!("h/{run}/result.json"))).unwrap();
        result["run"]["vars"]["keys"].as_u64().unwrap()
    };
    assert_ne!(drawn("0001-seed-1"), drawn("0002-seed-2"));
}

#[test]
fn a_simulated_hunt_keeps_a_run_that_replays_and_is_no_baseline_for_a_real_one() {
    let user_dir = user_dir();
    let hunt = user_dir
        .json(&format!("faultline hunt p.toml --engine simulated {CORRUPTS} --for 1s --jobs 2 --out h"), 1);
    assert_eq!(
        (&hunt["engine"], &hunt["findings"][0]["signature"]),
        (&json!("simulated"), &json!(SIGNATURE))
    );
    let run = &hunt["findings"][0]["run"];
    assert_eq!(user_dir.json(&format!("faultline replay {run}"), 1)["identical"], true);
    assert_eq!(user_dir.against_schema("hunt", &["h/hunt.json"]), [""; 0]);

    let refusal = user_dir.json("faultline hunt p.toml --against h --out other", 2);
    assert!(refusal["error"].as_str().unwrap().contains("give --engine simulated"), "{refusal}");
}

#[test]
fn each_run_saves_the_load_that_it_drew_and_a_given_rate_is_kept() {
    let user_dir = user_dir();
    let loads = |flags: &str, out: &str| {
        user_dir.json(
            &format!("faultline hunt p.toml --engine real --for 1s --jobs 3 --keep-all {flags} --out {out}"),
            0,
        );
        [1, 2, 3].map(|run| {
            let plan: toml::Table =
                user_dir.text(&format!("{out}/000{run}-seed-{run}/plan.toml")).parse().unwrap();
            let load = &plan["workload"];
            (
                load["rate"].as_integer().unwrap(),
                load["shape"].get("burst_rate").map(|it| it.as_integer().unwrap()),
            )
        })
    };
    let drawn = loads("", "drawn");
    assert_eq!(drawn[0], (500, None));
    assert!(drawn.iter().any(|&(rate, burst_rate)| rate <= 250 && burst_rate == Some(500)), "{drawn:?}");
    assert_eq!(loads("--rate 300", "fixed"), [(300, None); 3]);
}

#[test]
fn an_earlier_builds_failure_does_not_excuse_one_that_needs_none_of_its_faults() {
    let (user_dir, hunt) = (user_dir(), format!("faultline hunt p.toml {CORRUPTS} --for 1s --jobs 1"));
    let mut base = user_dir.json(&format!("{hunt} --out base"), 1);
    let usual = &mut base["findings"][0]["sightings"]["usual"];
    assert!(usual["size"].as_u64() > Some(0) && usual["with"]["node-under-fault"].is_null(), "{usual}");
    *usual = json!({"size": 1000, "with": {"node-under-fault": 1000, "node-deposed": 1000, "restart": 1000}});
    user_dir.write("base/hunt.json", &base.to_string());

    let gate = user_dir.json(&format!("{hunt} --against base --allow-known --out gate"), 1);
    let finding = &gate["findings"][0];
    assert_eq!((&finding["signature"], &finding["known"]), (&json!(SIGNATURE), &json!(null)), "{gate:#}");
    assert!(finding["changed"].as_str().unwrap().contains("and before in 0 of 1000"), "{gate:#}");
}

#[test]
fn another_plans_hunt_excuses_no_failure() {
    let user_dir = user_dir();
    user_dir.json(&format!("faultline hunt p.toml {CORRUPTS} --for 1s --jobs 1 --out h"), 1);
    std::fs::write(user_dir.path("other.toml"), user_dir.text("p.toml")).unwrap();
    for names_its_plan in [true, false] {
        if !names_its_plan {
            user_dir.edit("h/hunt.json", "\"plan\":", "\"unknown\":");
        }
        user_dir.run(&format!("faultline hunt other.toml {CORRUPTS} --for 1s --against h --allow-known"), 2);
    }
    user_dir.run(&format!("faultline hunt p.toml {CORRUPTS} --for 1s --jobs 1 --against h --allow-known"), 0);
}

/// The bug violates every key, and one read in two.
#[test]
fn a_bug_on_every_key_gets_through_its_own_gate_and_not_past_a_plan_that_lists_it() {
    let (user_dir, hunt) = (user_dir(), "faultline hunt p.toml --var bug=wrong-key:1/2 --for 1s --jobs 1");
    user_dir.edit("p.toml", "keys = 20", "keys = 20\ndistribution = 'uniform'\nvary = false");
    user_dir.json(&format!("{hunt} --out base"), 1);
    user_dir.json(&format!("{hunt} --against base --allow-known --out gate"), 0);
    let known = format!("\n[[known_failures]]\nsignature = '{SIGNATURE}'\nnote = 'KV-7'");
    user_dir.write("p.toml", &(user_dir.text("p.toml") + &known));
    user_dir.json(&format!("{hunt} --against base --allow-known --out listed"), 3);
}

#[test]
fn a_hunt_with_far_fewer_episodes_than_the_earlier_builds_does_not_pass() {
    let user_dir = user_dir();
    user_dir.edit("p.toml", "[faults]", "[faults]\nkinds = ['pause']");
    let earlier = json!({"runs": 1, "episodes": 400, "seconds": 1, "jobs": 2, "findings": []});
    std::fs::write(user_dir.path("hunt.json"), earlier.to_string()).unwrap();
    let hunt = user_dir.json("faultline hunt p.toml --for 1s --duration 4s --jobs 1 --against .", 5);
    assert_eq!(hunt["min_episodes"], 100);

    user_dir.write("hunt.json", &hunt.to_string());
    assert!(user_dir.run("faultline hunt p.toml --against . 2>&1", 2).contains("is invalid"));
    assert!(user_dir.run("faultline hunt p.toml --against v1 2>&1", 2).contains("give --against the folder"));
}

#[test]
fn fail_fast_ends_a_hunt_that_would_last_a_day() {
    let hunt = user_dir()
        .json(&format!("faultline hunt p.toml {CORRUPTS} --for 24h --jobs 1 --fail-fast --out h"), 1);
    assert_eq!(hunt["runs"], 1);
}

#[test]
fn a_store_that_never_starts_ends_a_hunt_that_would_last_a_day() {
    let hunt = user_dir().json("faultline hunt p.toml --var bug=no-such-bug --for 24h --jobs 1 --out h", 5);
    assert_eq!(hunt["problems"], json!(["3 runs in a row never began their load"]));
}

#[test]
fn an_interrupted_hunt_is_not_green() {
    let user_dir = user_dir();
    let mut command = user_dir.shell("exec faultline hunt p.toml --for 24h --jobs 1 --out h --json");
    let mut run = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    progress.find(|line| line.contains(" pass")).unwrap();
    kill(Pid::from_raw(run.id() as i32), Signal::SIGTERM).unwrap();

    let hunt: Value = serde_json::from_str(&printed(run.wait_with_output().unwrap(), 5)).unwrap();
    assert_eq!(hunt["problems"], json!(["the hunt was interrupted"]));
    assert_eq!(hunt["verdicts"], json!({"pass": hunt["runs"]}));
}

#[test]
fn a_known_failure_is_still_a_violation_and_only_a_new_one_fails_with_allow_known() {
    let user_dir = user_dir();
    let plan = user_dir.text("p.toml");
    let run_on = |keys: u32, rarity: u32, known: &str, flags: &str, code| {
        let plan =
            plan.replace("keys = 20", &format!("keys = {keys}\ndistribution = 'uniform'\nvary = false"));
        user_dir
            .write("p.toml", &format!("{plan}\n[[known_failures]]\nsignature = '{known}'\nnote = 'KV-7'"));
        let command =
            format!("rm -rf r; faultline run p.toml --var bug=wrong-key:1/{rarity} --out r {flags}");
        user_dir.json(&command, code)
    };
    // The bug violates about an eighth of these keys.
    let run = |known, flags, code| run_on(200, 40, known, flags, code);
    let result = run(SIGNATURE, "--allow-known", 0);
    assert_eq!((&result["verdict"], &result["failures"][0]["known"]), (&json!("violation"), &json!("KV-7")));
    assert!(user_dir.text("r/summary.md").contains("known: KV-7"));
    run(SIGNATURE, "", 1);
    run("register/stale-read", "--allow-known", 1);
    // Only a new failure ends a run early.
    run(SIGNATURE, "--allow-known --fail-fast", 0);
    let stopped = run("register/stale-read", "--allow-known --fail-fast --duration 10m", 1);
    assert_eq!(stopped["headline"], "violation, in a run that stopped early");
    // A run whose known failure left no key checked to its end has not shown that there is no other.
    let result = run_on(20, 2, SIGNATURE, "--allow-known", 3);
    assert!(result["notes"].to_string().contains("--allow-known needs 50%"), "{result:#}");
}

#[test]
fn a_webhook_is_told_the_verdict_although_it_fails_at_first() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let server = thread::spawn(move || ["503 Busy", "200 OK"].map(|status| answer_post(&listener, status)));
    user_dir()
        .run(&format!("faultline run p.toml {CORRUPTS} --duration 1s --webhook http://{address}/hook"), 1);
    let [_, body] = server.join().unwrap();
    assert_eq!(
        (&body["verdict"], &body["failures"][0]["signature"]),
        (&json!("violation"), &json!(SIGNATURE))
    );
    assert!(body["text"].as_str().unwrap().contains("register/corrupt-value (new)"));
}

/// Returns the request's body.
fn answer_post(listener: &TcpListener, status: &str) -> Value {
    let mut socket = BufReader::new(listener.accept().unwrap().0);
    let head: Vec<String> =
        socket.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    assert_eq!(head[0], "POST /hook HTTP/1.1");
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap().parse().unwrap();
    let body = serde_json::from_reader(socket.by_ref().take(length)).unwrap();
    write!(socket.get_mut(), "HTTP/1.1 {status}\r\ncontent-length: 0\r\nconnection: close\r\n\r\n").unwrap();
    body
}

#[test]
fn a_run_whose_store_hangs_at_its_start_outlasts_the_hunt_and_counts() {
    let user_dir = user_dir();
    let hang = "'{% if seed == 1 %}sh{% endif %}', '{% if seed == 1 %}-c{% endif %}', \
                '{% if seed == 1 %}sleep 600{% endif %}',";
    user_dir.edit("p.toml", "command = [", &format!("ready.start = '15s'\ncommand = [{hang}"));
    let hunt = user_dir.json("faultline hunt p.toml --engine real --for 1s --jobs 2 --out h", 5);
    assert_eq!(hunt["runs"], 2);
    assert!(user_dir.text("h/0001-seed-1/result.json").contains(r#""verdict": "invalid""#));
}

#[test]
fn a_hunt_names_the_kinds_that_no_run_injected() {
    let user_dir = user_dir();
    let others = plan::FaultKind::ALL.iter().filter(|kind| **kind != plan::FaultKind::Pause);
    let others: Vec<String> = others.map(|kind| format!("{kind} = 'not today'")).collect();
    user_dir.edit("p.toml", "[faults]", &format!("[faults]\nkinds.all_except = {{ {} }}", others.join(", ")));
    let printed = user_dir.run("faultline hunt p.toml --for 1s --jobs 1 --out h", 0);
    // The files also list the kinds that were injected.
    let (summary, hunt) = (user_dir.text("h/summary.md"), user_dir.text("h/hunt.json"));
    let in_summary = summary.split("<details>").find(|part| part.contains("Left out of every run")).unwrap();
    let in_result = serde_json::from_str::<Value>(&hunt).unwrap()["kinds_left_out"].to_string();
    for text in [&printed, in_summary, &in_result] {
        assert!(text.contains("partition") && !text.contains("pause"), "{text}");
    }
}

#[test]
fn the_metrics_of_a_hunt_keep_the_failures_of_its_finished_runs() {
    let user_dir = user_dir();
    let script =
        format!("exec faultline hunt p.toml {CORRUPTS} --for 24h --jobs 1 --metrics 127.0.0.1:0 --out h");
    let mut hunt = user_dir.shell(&script).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(hunt.stderr.take().unwrap()).lines().map(Result::unwrap);
    let address =
        progress.find_map(|line| Some(line.split_once("http://")?.1.replace("/metrics", ""))).unwrap();
    progress.find(|line| line.starts_with("found ")).unwrap();
    // The next run has begun by now, and for a while has no violation of its own.
    let pages = [(); 20].map(|()| {
        thread::sleep(Duration::from_millis(50));
        let (mut socket, mut page) = (TcpStream::connect(&address).unwrap(), String::new());
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        socket.read_to_string(&mut page).unwrap();
        page
    });
    kill(Pid::from_raw(hunt.id() as i32), Signal::SIGTERM).unwrap();
    hunt.wait().unwrap();
    for page in pages {
        let can_pass = page.lines().find(|line| line.starts_with("faultline_can_pass")).unwrap();
        assert!(can_pass.ends_with(" 0"), "{page}");
    }
}

#[test]
fn a_hunt_shrinks_for_the_new_failure_and_not_for_the_known_one() {
    let user_dir = user_dir();
    // A read may be wrong, which is known. A node does not start a second time, which is new.
    let once = r#"'sh', '-c', 'mkdir /data/started || exit 0; exec "$0" "$@"',"#;
    user_dir.edit("p.toml", "command = [", &format!("ready.heal = '2s'\ncommand = [{once}"));
    let rest = format!(
        "final_reads_timeout = '2s'\n[[known_failures]]\nsignature = '{SIGNATURE}'\nnote = 'KV-7'\n\
         [[faults.scripts]]\nname = 's'\nsteps = [{{ at = '0s', until = '200ms', fault.kill = 'n3' }}]"
    );
    user_dir.write("p.toml", &(user_dir.text("p.toml") + &rest));
    let hunt =
        user_dir.json(&format!("faultline hunt p.toml {CORRUPTS} --for 1s --jobs 1 --shrink 0s --out h"), 1);
    let findings = hunt["findings"].as_array().unwrap();
    assert!(findings.len() > 1, "{hunt:#}");
    for finding in findings {
        let shrunk_for = finding["shrunk"]["signatures"].as_array().cloned().unwrap_or_default();
        assert_eq!(shrunk_for.contains(&finding["signature"]), finding["signature"] != SIGNATURE, "{hunt:#}");
        assert!(!shrunk_for.contains(&json!(SIGNATURE)), "{hunt:#}");
    }
}

#[test]
fn a_fix_is_confirmed_by_as_many_runs_as_the_failure_rate_calls_for() {
    let user_dir = user_dir();
    user_dir.run("faultline hunt p.toml --confirm --out none", 2);
    user_dir.write(
        "p.toml",
        &format!("# Failed with {SIGNATURE} in 19 of 20 runs.\n{}", user_dir.text("p.toml")),
    );
    let confirm = |flags: &str, code| {
        user_dir.json(&format!("faultline hunt p.toml --jobs 2 {flags} --confirm"), code)["confirmation"]
            .clone()
    };
    let fixed = confirm("--out fixed", 0);
    assert!(fixed["passed"] == 4 && fixed["confidence"].as_f64() > Some(0.999), "{fixed}");
    assert!(user_dir.text("fixed/summary.md").contains("confirmed with 99.95% confidence"));
    assert_eq!(confirm(&format!("--out unfixed {CORRUPTS}"), 1)["confirmed"], false);
    confirm("--out refused --for 3s", 2);
    // The loads alone would just fit.
    assert_eq!(confirm("--out hasty --for 4s", 5)["confirmed"], false);
}

#[test]
fn a_shrunk_failure_enters_the_corpus_under_the_limits_of_its_own_draw() {
    let user_dir = user_dir();
    // Seed 1 draws the first choice. Only a cluster of one node has the bug.
    user_dir.edit("p.toml", "[vars]", "[vars]\nmode = { choices = [3, 1] }");
    user_dir.edit("p.toml", "nodes = 3", "nodes = '{{ mode }}'");
    user_dir.edit("p.toml", "{{ bug }}", "{{ 'wrong-key:1/20' if mode == 1 else bug }}");
    user_dir.edit("p.toml", "damaged_disks = 1, repairs = true", "damaged_disks = 0");
    let command = "faultline hunt p.toml --for 24h --jobs 1 --fail-fast --shrink 10m --corpus corpus --out h";
    let hunt = user_dir.json(command, 1);
    assert_ne!(hunt["findings"][0]["seed"], 1, "{hunt:#}");
    let corpus: Value = serde_json::from_str(&user_dir.text("corpus/corpus.json")).unwrap();
    assert_eq!(corpus["failures"][0]["limits"][0][0], 1, "{hunt:#}");
}

#[test]
fn metrics_are_not_served_beyond_loopback_without_a_token() {
    let said = user_dir().run("faultline hunt p.toml --for 1s --jobs 1 --metrics 0.0.0.0:0 2>&1", 2);
    assert!(said.contains("FAULTLINE_METRICS_TOKEN"), "{said}");
}

/// The bug violates every key, so the keys that passed hold too few of the operations.
#[test]
fn every_output_says_why_allow_known_does_not_exit_with_0() {
    let user_dir = user_dir();
    user_dir.edit("p.toml", "keys = 20", "keys = 20\ndistribution = 'uniform'\nvary = false");
    let known = format!("\n[[known_failures]]\nsignature = '{SIGNATURE}'\nnote = 'KV-7'");
    user_dir.write("p.toml", &(user_dir.text("p.toml") + &known));
    for (out, command) in [("hunt", "hunt --for 1s --jobs 1"), ("seeds", "run --seeds 2")] {
        let flags = "p.toml --engine simulated --var bug=wrong-key:1/2 --allow-known";
        let shown = user_dir.run(&format!("faultline {command} {flags} --out {out}"), 3);
        let saved = ["summary.md", "junit.xml"].map(|name| user_dir.text(&format!("{out}/{name}")));
        saved.iter().chain([&shown]).for_each(|text| assert!(text.contains("keys that passed"), "{text}"));
    }
}
