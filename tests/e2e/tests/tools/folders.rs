//! Faultline deletes and overwrites only what it made, and follows no link in a folder from someone else.

use e2e::{SMALL_PLAN, repository};

use crate::user_dir::UserDir;

const HISTORY: &str =
    "{:process 0 :type :invoke :f :read :value nil} {:process 0 :type :ok :f :read :value nil}";

/// Runs `command`, and asserts that everything under `folder` stays as it was.
#[track_caller]
fn assert_leaves(user_dir: &UserDir, folder: &str, command: &str, code: i32) {
    let list = || user_dir.run(&format!("find {folder} -type f -exec cksum {{}} + | sort"), 0);
    let before = list();
    user_dir.run(command, code);
    assert_eq!(list(), before, "{command}");
}

/// Asserts that a check is refused in an earlier check's `folder`, removes that one's verdict, and leaves all else.
#[track_caller]
fn assert_removes_only_the_verdict(user_dir: &UserDir, folder: &str) {
    let list = format!("find {folder} -type f -exec cksum {{}} + | sort");
    let verdict = "/(result.json|report.html|junit.xml|summary.md|metrics.prom)$";
    let rest = user_dir.run(&format!("{list} | grep -Ev '{verdict}'"), 0);
    user_dir.run(&format!("test -f {folder}/result.json"), 0);
    user_dir.run(&format!("faultline check h --out {folder}"), 2);
    assert_eq!(user_dir.run(&list, 0), rest);
}

/// The folder has a finished run in `run`.
fn with_a_run() -> UserDir {
    let user_dir = UserDir::new();
    user_dir.run(&format!("cp -r {:?} run", repository("tests/e2e/tests/check/record-version-4")), 0);
    user_dir
}

#[test]
fn a_check_replaces_no_file_that_a_check_did_not_write() {
    let user_dir = UserDir::with("h", HISTORY);
    for (number, name) in ["history.edn", "history.jsonl", "evidence/2026/disk.bin"].iter().enumerate() {
        let add = |folder: &str| format!("mkdir -p {folder}/evidence/2026; echo mine > {folder}/{name}");
        let (theirs, ours) = (format!("theirs-{number}"), format!("ours-{number}"));
        user_dir.run(&format!("{}; faultline check h --out {ours}; {}", add(&theirs), add(&ours)), 0);
        assert_leaves(&user_dir, &theirs, &format!("faultline check h --out {theirs}"), 2);
        assert_removes_only_the_verdict(&user_dir, &ours);
    }
    user_dir.run("mkdir night; echo failed > night/junit.xml", 0);
    assert_leaves(&user_dir, "night", "faultline check h --out night", 2);
}

#[test]
fn a_history_that_was_checked_where_it_lies_is_still_the_users() {
    let user_dir = UserDir::with("h", HISTORY);
    user_dir.run("faultline check h --out out; echo >> out/history.edn", 0);
    for _ in 0..2 {
        user_dir.run("faultline check out/history.edn --out out", 0);
        assert_removes_only_the_verdict(&user_dir, "out");
    }
}

#[test]
fn a_refused_check_of_a_run_leaves_no_verdict_of_an_earlier_check() {
    let user_dir = with_a_run();
    user_dir.run(&format!("echo '{HISTORY}' > h; faultline check h --out out && test -f out/result.json"), 0);
    user_dir.run("faultline check run --out out", 2);
    user_dir.run("test ! -e out/result.json && test ! -e out/junit.xml", 0);
}

#[test]
fn a_refused_check_withdraws_the_verdict_of_an_earlier_check_of_a_run_but_not_a_runs_own() {
    let user_dir = with_a_run();
    for (number, refused) in ["run", "missing", "run --no-such-flag"].iter().enumerate() {
        user_dir.run(&format!("faultline check run --out {number}; test -f {number}/result.json"), 0);
        user_dir.run(&format!("faultline check {refused} --out {number}"), 2);
        user_dir.run(&format!("test ! -e {number}/result.json && test ! -e {number}/junit.xml"), 0);
    }
    user_dir.run("echo runs > run/.faultline", 0);
    assert_leaves(&user_dir, "run", "faultline check missing --out run", 2);
}

#[test]
fn a_run_that_was_killed_while_it_was_checked_can_be_exported() {
    let user_dir = with_a_run();
    user_dir.run("rm run/result.json; faultline export run --to jsonl --out before", 0);
    user_dir.run("rm -r run/evidence; faultline export run --to jsonl --out after && cmp before after", 0);
}

#[test]
fn a_path_through_a_missing_folder_does_not_reach_an_earlier_run() {
    let user_dir = with_a_run();
    user_dir.write("p.toml", SMALL_PLAN);
    for command in ["run p.toml --duration 1s", "hunt p.toml --for 1s --jobs 1", "check run"] {
        assert_leaves(&user_dir, "run", &format!("rm -rf build; faultline {command} --out build/../run"), 2);
    }
}

#[test]
fn fleet_up_leaves_a_folder_that_only_has_certificates() {
    let user_dir = UserDir::new();
    user_dir
        .run("faultline fleet certs fleet/certs; mkdir fleet/etcd; echo mine > fleet/etcd/snapshot.db", 0);
    assert_leaves(&user_dir, "fleet", "timeout 30 faultline fleet up --machines 1 --etcd 1", 2);
}

#[test]
fn fleet_up_uses_its_own_folder_again_but_no_copy_of_it_and_no_other_etcd() {
    const UP: &str = "faultline --json fleet up --machines 1 --etcd 1";
    let user_dir = UserDir::new();
    for _ in 0..2 {
        let wait = "until [ -s said ] || ! kill -0 $!; do sleep 0.1; done";
        user_dir.run(&format!("rm -f said; {UP} > said & {wait}; kill $!; wait $!"), 0);
    }
    user_dir
        .run("cp -a fleet theirs; echo mine > canary; ln -sf $PWD/canary theirs/machines/m1/agent.log", 0);
    assert_leaves(&user_dir, "canary", &format!("timeout 30 {UP} theirs"), 2);
    user_dir.run("rm -r fleet/*; mkdir fleet/etcd; echo mine > fleet/etcd/snapshot.db", 0);
    assert_leaves(&user_dir, "fleet", &format!("timeout 30 {UP}"), 2);
}

#[test]
fn no_command_writes_through_a_link_in_a_folder_from_someone_else() {
    let user_dir = with_a_run();
    user_dir.write("h", HISTORY);
    user_dir.run("faultline check h --out honest; rm honest/report.html; cp -a honest home", 0);
    user_dir.run("echo mine > home/canary; echo mine > home/notes.jsonl", 0);
    let check = "check night/theirs/history.edn --out night/theirs";
    for (link, target, command, code) in [
        ("theirs/.report.html.draft", "canary", "report night/theirs", 0),
        ("theirs/report.html", "canary", "report night/theirs", 0),
        ("linked", "", "report night", 0),
        ("theirs/history.partial", "canary", check, 0),
        ("theirs/evidence/terms.json", "canary", check, 0),
        ("theirs/evidence/keys.bin", "canary", check, 0),
        ("theirs/evidence/more", "", check, 2),
        ("theirs/evidence", "evidence", check, 2),
        ("theirs/faultline-run.1", "canary", "man --out night/theirs", 0),
        ("operator/key.pem", "canary", "fleet certs night", 0),
        ("theirs/out", "canary", "export run --to jsonl --out night/theirs/out", 0),
    ] {
        user_dir.run("rm -rf night; mkdir -p night/operator; cp -a honest night/theirs", 0);
        user_dir.run(&format!("rm -rf night/{link}; ln -s $PWD/home/{target} night/{link}"), 0);
        assert_leaves(&user_dir, "home", &format!("faultline {command}"), code);
    }
}

#[test]
fn no_command_reads_through_a_link_in_a_folder_from_someone_else() {
    let user_dir = UserDir::with("p.toml", SMALL_PLAN);
    user_dir.run("faultline run p.toml --var bug=wrong-key:1/2 --duration 2s --out run", 1);
    user_dir.run("mkdir home; for n in 1 2 3; do yes CANARY | head -2000 > home/n$n.log; done", 0);
    let commands = [
        "faultline report theirs",
        "faultline check theirs --out again",
        "faultline export theirs --to jsonl --out out",
        "faultline shrink theirs --for 1s",
        "faultline-verify theirs",
    ];
    for (link, target) in [
        ("logs/n1.log", "home/n1.log"),
        ("logs", "home"),
        ("plan.toml", "home/n1.log"),
        ("result.json", "run/result.json"),
        ("evidence", "run/evidence"),
        ("record/manifest.json", "run/record/manifest.json"),
    ] {
        user_dir.run(&format!("rm -rf theirs; cp -a run theirs; rm -r theirs/{link} theirs/report.html"), 0);
        user_dir.run(&format!("ln -s $PWD/{target} theirs/{link}"), 0);
        for command in commands {
            user_dir.run(
                &format!(
                    "{command} > said 2>&1; code=$?; ! grep -r CANARY said theirs || exit 9; exit $code"
                ),
                2,
            );
            user_dir.run(&format!("grep -q 'theirs/{link} is a link' said"), 0);
        }
    }

    user_dir
        .run("rm -r theirs; cp -a run theirs; rm -r theirs/record; ln -s ../new/../run/record theirs/", 0);
    user_dir.run("faultline check theirs --out new", 2);
    user_dir.run("rm -r theirs; cp -a run theirs; rm -r theirs/logs; ln -s ../new/../run/logs theirs/", 0);
    user_dir.run("faultline check theirs --out new", 2);

    // A check links to the record and the logs of its run, and only that run's folder may.
    user_dir.run("faultline check run --out again", 1);
    user_dir.run("faultline check again --out third", 1);
    user_dir.run(
        "faultline report third && faultline-verify third && faultline export third --to jsonl --out out",
        0,
    );
    user_dir.run(r#"sed -i 's/^  "run": "/&x/' third/facts.json"#, 0);
    user_dir.run("faultline export third --to jsonl --out out", 2);
}

#[test]
fn no_command_reads_through_a_link_in_a_folder_that_holds_no_run() {
    let history =
        ["invoke", "ok"].map(|kind| format!("{{:type :{kind} :f :write :value \"CANARY\" :process 0}}\n"));
    let user_dir = UserDir::with("private", &history.concat());
    for (file, command) in [
        ("history.edn", "check theirs --out out"),
        ("history.txt", "check theirs --out out"),
        ("client-1/operations.json", "check theirs --out out"),
        ("result.json", "compare theirs theirs"),
    ] {
        for make in ["ln -s $PWD/private", "mkfifo"] {
            user_dir.run(&format!("rm -rf theirs; mkdir -p theirs/client-1 out; {make} theirs/{file}"), 0);
            user_dir.run(&format!("faultline {command} > said 2>&1"), 2);
            user_dir.run(&format!("grep -q 'theirs/{file} is a link' said && ! grep -r CANARY said out"), 0);
        }
    }
}

#[test]
fn an_index_shows_nothing_of_a_result_that_a_link_leads_out_to() {
    let user_dir = with_a_run();
    user_dir.run("mkdir -p home night/file; mv run home/CANARY; cp -a home/CANARY night/honest", 0);
    user_dir.run("ln -s $PWD/home night/all; ln -s $PWD/home/CANARY night/one; ln -s honest night/latest", 0);
    user_dir.run("ln -s $PWD/home/CANARY/result.json night/file/; faultline report night", 0);
    user_dir.run("grep -q '2 of 5 passed' night/index.html && ! grep CANARY night/index.html", 0);
}

#[test]
fn a_report_replaces_only_its_own_index() {
    let user_dir = with_a_run();
    user_dir.run("faultline report .; faultline report .; echo mine > index.html", 0);
    assert_leaves(&user_dir, "index.html", "faultline report .", 2);
}

#[test]
fn an_export_that_fails_leaves_the_earlier_file() {
    let user_dir = with_a_run();
    user_dir.run("mkdir out; echo mine > out/h", 0);
    assert_leaves(
        &user_dir,
        "out",
        "trap '' XFSZ; ulimit -f 1; faultline export run --to jepsen --out out/h",
        70,
    );
    user_dir.run("faultline export run --to jepsen --out >(cat > /dev/null)", 0);
    user_dir.edit("run/evidence/terms.json", "register", "lock");
    assert_leaves(&user_dir, "out", "faultline export run --to jepsen --out out/h", 2);
}

#[test]
fn an_export_to_stdout_is_the_whole_export_and_nothing_else() {
    let user_dir = with_a_run();
    user_dir.run("faultline export run --to jsonl --out whole", 0);
    let export = "faultline export run --to jsonl --out /dev/stdout";
    user_dir.run(&format!("{export} > redirected && cmp whole redirected"), 0);
    user_dir.run(&format!("{export} | cmp whole"), 0);
    user_dir.run(&format!("echo mine > both; {export} >> both && echo mine | cat - whole | cmp both"), 0);
}

#[test]
fn a_path_that_is_not_utf_8_is_used_or_refused() {
    let user_dir = with_a_run();
    user_dir.write("p.toml", SMALL_PLAN);
    for (command, code) in
        [("init", 0), ("export run --to jsonl --out", 0), ("man --out", 0), ("run p.toml --seeds 1 --out", 2)]
    {
        user_dir.json(&format!(r"rm -rf caf*; faultline {command} $'caf\xe9'"), code);
    }
}

#[test]
fn the_verifier_holds_a_run_to_the_model_of_its_result_and_its_facts() {
    for forgery in [
        r#"sed -i 's/"register"/"fifo-queue"/' run/result.json"#,
        r#"sed -i 's/"register"/"fifo-queue"/' run/facts.json"#,
        "sed -i s/false/true/ run/evidence/terms.json",
        "rm run/facts.json",
    ] {
        let user_dir = with_a_run();
        assert_eq!(user_dir.json("faultline-verify run", 0)["confirmed"], true);
        user_dir.run(forgery, 0);
        user_dir.run("faultline-verify run", 1);
    }
}

/// Whether the verifier confirms the pass of a run after this `change` to its facts, for which `check` finds it invalid.
fn is_confirmed_although_invalid(change: impl FnOnce(&mut serde_json::Value)) -> bool {
    let user_dir = with_a_run();
    let mut facts = serde_json::from_str(&user_dir.text("run/facts.json")).unwrap();
    change(&mut facts);
    user_dir.write("run/facts.json", &facts.to_string());
    user_dir.run("faultline check run", 5);
    user_dir.run("faultline-verify run >/dev/null 2>&1 || echo $?", 0).trim() != "1"
}

#[test]
fn the_verifier_confirms_no_pass_without_the_plans_faults() {
    assert!(!is_confirmed_although_invalid(|facts| facts["plan"]["faults"]["kinds"] = ["pause"].into()));
    let seen = |confirmed| serde_json::json!({ "confirmed": confirmed, "detail": "" });
    let fault = serde_json::json!({ "fault": { "kill": [0] }, "injected": seen(true), "held": seen(false), "healed": seen(true) });
    let episode = serde_json::json!({ "turn": 99, "name": "kill", "began": 0, "faults": [fault], "ending": { "Retried": 1 } });
    assert!(!is_confirmed_although_invalid(|facts| facts["journal"]["episodes"]
        .as_array_mut()
        .unwrap()
        .insert(0, episode)));
}

#[test]
fn the_verifier_confirms_no_pass_without_the_plans_operations() {
    assert!(!is_confirmed_although_invalid(
        |facts| facts["plan"]["workload"]["mix"] = serde_json::json!({ "read": 1, "write": 1, "delete": 1 })
    ));
    assert!(!is_confirmed_although_invalid(|facts| facts["plan"]["workload"]["duration"] = "1h".into()));
}

#[test]
fn the_verifier_confirms_no_pass_beyond_the_plans_skew_limit() {
    assert!(!is_confirmed_although_invalid(|facts| facts["plan"]["tester"]["skew_limit"] = "1ns".into()));
}

#[test]
fn the_verifier_confirms_no_pass_below_the_plans_share_of_successes() {
    assert!(!is_confirmed_although_invalid(|facts| facts["plan"]["store"]["min_success"] = 1.5.into()));
}

#[test]
fn the_check_of_a_run_honours_or_refuses_each_limit() {
    let user_dir = UserDir::with("p.toml", SMALL_PLAN);
    user_dir.run("faultline run p.toml --var bug=wrong-key:1/2 --duration 2s --out run", 1);
    let result = user_dir.json("faultline check run --max-violations 1 --out again", 1);
    assert!(result["keys"]["violated"].as_u64().unwrap() > 1, "{result:#}");
    assert_eq!(result["violations"].as_array().unwrap().len(), 1);
    user_dir.run("faultline-verify again", 0);
    for flag in ["--memory 1GiB", "--max-violations 10001", "--key-timeout 1e19"] {
        user_dir.run(&format!("faultline check run {flag}"), 2);
    }
}
