//! What operators do: commands inside a node, backups and restores, repairs, and starts from saved disks.

use std::collections::BTreeMap;
use std::fs;

use e2e::{Outcome, Scratch, Setup, repository};
use serde_json::json;
use verdict::Verdict;

const STORE: &str = "exec faultline-refstore --node={{ node.number }} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data/store";

fn log(outcome: &Outcome, node: &str) -> String {
    fs::read_to_string(outcome.folder().join(format!("logs/{node}.log"))).unwrap()
}

/// The example's scripts alone: one backup, of a member that is cut off, and one restore.
fn etcd_backup() -> String {
    let plan = fs::read_to_string(repository("examples/etcd-backup.toml")).unwrap();
    format!("seed = 1\n{plan}").replace("\nkinds =", "\n# kinds =").replace(r#""30s""#, r#""8s""#)
        + "\n[tester]\nskew_limit = '5s'\n"
}

#[test]
fn a_restore_may_lose_the_writes_since_its_backup_began() {
    let outcome = Setup::exactly(&etcd_backup()).in_memory().finish();
    outcome.assert_pass();
    assert!(log(&outcome, "n1").contains("started the command `etcdctl snapshot restore"));
    assert!(outcome.result.counts.get(history::Restore::KEYS_READ) > 0);

    // The verifier allows for no restore that the journal lacks.
    let path = outcome.folder().join("facts.json");
    let mut facts: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    facts["journal"]["restores"]["finished"].as_array_mut().unwrap().clear();
    fs::write(path, facts.to_string()).unwrap();
    assert!(!outcome.verify());
}

#[test]
fn a_backup_that_lacks_an_acknowledged_write_is_a_violation() {
    let outcome = Setup::exactly(&etcd_backup()).in_memory().flags(&["--var=read_first=false"]).finish();
    assert_eq!(outcome.verdict(), Verdict::Violation);
    let mut violations = outcome.result.run_verdict.all_violations();
    assert!(violations.all(|violation| violation.explanation.contains("its backup must hold that write")));
    assert!(outcome.verify());
}

#[test]
fn a_fault_whose_losses_a_restore_would_hide_does_not_count() {
    let kill = r#"{ at = "0s", until = "200ms", fault.kill = "n1" }"#;
    let scripts = format!("name = 'kill'\nsteps = [{kill}]\n[[faults.scripts]]\nname = 'restore'\n");
    let outcome =
        Setup::exactly(&etcd_backup().replace("name = \"restore\"\n", &scripts)).in_memory().finish();
    outcome.assert_because(Verdict::Invalid, &["every kill came between a backup and its restore"]);
}

/// The backup begins at 100, and the restore lasts from 200 to 210. Each case is a write, and a read that misses it.
#[test]
fn a_restore_excuses_exactly_the_writes_from_its_backup_to_its_end() {
    let verdict = |setting: &str, (sent, acknowledged): (u32, u32), read: u32| {
        let history = Scratch::default();
        let lines = format!(
            r#"{{"faultline": 1, "model": {{"name": "eventual", "max_staleness": "0s", {setting}}}}}
{{"worker": 0, "seq": 0, "key": "k", "f": "write", "args": {{"value": 7}}, "start": {sent}, "end": {acknowledged}, "outcome": "ok", "reply": "done"}}
{{"worker": 1, "seq": 0, "key": "k", "f": "settled-read", "start": {read}, "end": {read}, "outcome": "ok", "reply": {{"value": null}}}}
{{"issued": {{"0": 1, "1": 1}}}}
"#
        );
        history.write("history.jsonl", &lines);
        e2e::check(&history.path("history.jsonl")).verdict()
    };
    let restore = r#""restores": [{"backup": 100, "from": 200, "until": 210}]"#;
    for (write, read, expected) in [
        ((90, 99), 300, Verdict::Violation),
        ((90, 100), 300, Verdict::Pass),
        ((150, 160), 199, Verdict::Violation),
        ((150, 160), 200, Verdict::Pass),
        ((210, 220), 300, Verdict::Pass),
        ((211, 220), 300, Verdict::Violation),
    ] {
        assert_eq!(verdict(restore, write, read), expected, "a write at {write:?}, and a read at {read}");
    }
    assert_eq!(verdict(r#""restores_unknown": true"#, (90, 99), 300), Verdict::Unknown);
}

fn with_action(run: &str) -> Setup {
    Setup::new(&format!(
        r#"store.command = ["sh", "-c", "touch /shared/escaped; {STORE}"]
        store.ready.heal = "3s"
        store.actions.copy = {{ inside = true, run = ["sh", "-c", "{run}"], probe = ["sh", "-c", "ls /shared && cat /shared/{{{{ output }}}}/host"] }}
        workload.duration = "2s"
        faults.scripts = [{{ name = "copy", steps = [{{ at = "0s", until = "500ms", fault.action = {{ name = "copy", nodes = "n2" }} }}] }}]"#
    ))
}

#[test]
fn a_command_inside_a_node_sees_its_files_and_the_shared_folder_which_the_store_does_not() {
    let run = "test -d /data/store && mkdir -p /shared/copy && hostname > /shared/copy/host && echo copy";
    let outcome = with_action(run).without_root().finish();
    outcome.assert_pass();
    let facts = fs::read_to_string(outcome.folder().join("facts.json")).unwrap();
    assert!(facts.contains(r"probe passed copy\nn2"), "the probe saw other files in /shared");
}

#[test]
fn a_command_that_never_ends_is_killed_and_rules_out_a_pass() {
    with_action("yes").finish().assert_because(Verdict::Invalid, &["the command did not end"]);
}

/// The store refuses to start without a file that only its first start and the repair make.
fn with_repair(fault: &str, after_the_check: &str) -> Outcome {
    let plan = format!(
        r#"store.init = ["{{% if node.founding %}}touch{{% else %}}true{{% endif %}}", "/data/sound"]
        store.command = ["sh", "-c", "test -e /data/sound || exit 3; {after_the_check}; {STORE}"]
        store.repair = ["touch", "/data/sound"]
        workload.duration = "2s"
        faults.scripts = [{{ name = "one", steps = [{{ at = "0s", until = "200ms", fault.{fault} = "n1" }}] }}]"#
    );
    Setup::new(&plan).finish()
}

#[test]
fn a_store_that_refuses_a_damaged_disk_is_repaired() {
    let outcome = with_repair("wipe", "true");
    outcome.assert_pass();
    assert!(log(&outcome, "n1").contains("started the command `touch /data/sound`"));
}

#[test]
fn as_root_a_crash_on_a_sound_disk_is_not_repaired() {
    let outcome = with_repair("kill", "mkdir /data/ran || ! mkdir /data/crashed || exit 3");
    outcome.assert_verdict(Verdict::StoreFailure);
    assert!(!log(&outcome, "n1").contains("started the command"));
}

#[test]
fn a_run_starts_from_saved_disks_and_finds_a_release_that_drops_their_data() {
    let setup = |first: &str, changes: &str| {
        Setup::new(&format!(
            "store.command = ['sh', '-c', '{first}; {STORE}']\nworkload.duration = '2s'\n{changes}"
        ))
    };
    let old = setup("mkdir /data/empty", "tester.save_disks = true").finish();
    old.assert_pass();
    let start = format!("store.start_from = {:?}", old.folder().join("disks/final"));
    setup("test -d /data/empty || exit", &start).finish().assert_pass();
    let dropped = setup("rm -r /data/store", &start).finish();
    dropped.assert_verdict(Verdict::Violation);
    let mut violations = dropped.result.run_verdict.all_violations();
    assert!(violations.all(|it| it.explanation.contains("nothing in place of the saved value")));
    assert_eq!(dropped.result.failures[0].signature, "register/lost-write");
    assert!(dropped.verify());

    let list = old.folder().join("disks/final/keys.json");
    let saved = plan::SavedKeys::parse(&fs::read(&list).unwrap()).unwrap();
    let with_values = saved.values.iter().filter(|(_, allowed)| !allowed.contains(&None));
    assert!(with_values.clone().count() > 0);
    let wrongly_absent = dropped.result.run_verdict.keys().violated;
    assert_eq!(wrongly_absent, with_values.clone().count() as u64, "every old key is read");

    // Earlier versions listed one digest for each key of a sample, which could be empty.
    let certain = with_values.filter(|(_, allowed)| allowed.len() == 1);
    let digests = BTreeMap::from_iter(certain.map(|(key, allowed)| (format!("k{key}"), allowed.first())));
    fs::write(&list, json!({ "next_key": saved.next_key, "digests": digests }).to_string()).unwrap();
    setup("true", &start).finish().assert_pass();
    fs::write(&list, json!({ "next_key": saved.next_key, "digests": {} }).to_string()).unwrap();
    assert!(setup("true", &start).refusal().contains("lists no key that must have a value"));
}

#[test]
fn a_saved_disk_is_whole_or_its_run_does_not_pass() {
    let run = |changes: &str| Setup::new(&format!("workload.duration = '2s'\n{changes}")).finish();
    let save = |first: &str| {
        run(&format!(
            "store.command = ['sh', '-c', '{first}; {STORE}']\ntester.save_disks = true\ntester.keep_disks = '1 MB'"
        ))
    };
    let old = save("truncate -s 2M table; touch -d @1000.5 table; ln -s table current; mkdir /var/empty");
    old.assert_pass();
    let check = "test $(stat -L -c %s,%.1Y current) = 2097152,1000.5 -a -d /var/empty || exit";
    let start = format!("store.start_from = {:?}", old.folder().join("disks/final"));
    run(&format!("{start}\nstore.command = ['sh', '-c', '{check}; {STORE}']")).assert_pass();

    save("truncate -s 5G table").assert_because(Verdict::Invalid, &["disks were not saved", "4096 MiB"]);
}

#[test]
fn an_upgrade_renders_the_files_that_it_changes_and_a_saved_disk_has_those_that_the_store_changed() {
    let run = |changes: &str| {
        let setup = Setup::new(&format!(
            "store.command = ['sh', '-c', 'echo saw $(cat /config/build /data/state).; printf x | tee -a /config/build >> /data/state; {STORE}']
            store.builds = ['old', 'new']
            store.files = {{ build = \"{{{{ node.build }}}}\\nkept\", '/data/state' = '-' }}
            workload.duration = '3s'
            {changes}"
        ));
        let outcome = setup.finish();
        outcome.assert_pass();
        outcome
    };
    let upgrade = "{ at = '0s', until = '100ms', fault.action = { name = 'upgrade', nodes = 'n1' } }";
    let first =
        run(&format!("tester.save_disks = true\nfaults.scripts = [{{ name = 'up', steps = [{upgrade}] }}]"));
    assert!(log(&first, "n1").contains("saw new kept-x."));
    let later = run(&format!("store.start_from = {:?}", first.folder().join("disks/final")));
    assert!(log(&later, "n1").contains("saw old keptx-xx."));
}

#[test]
fn a_plan_that_cannot_work_is_refused_with_what_to_change() {
    for (changes, remedy) in [
        ("store.actions.restore.run = ['true']", "declare the action backup"),
        ("store.actions = { backup.run = ['true'], restore.run = ['true'] }", "add `inside = true`"),
        (
            "store.actions = { backup = { inside = true, run = ['true'] }, restore.run = ['true'] }",
            "max_staleness",
        ),
        (
            "store.repair = ['true']\nstore.tolerates = { damaged_disks = 0, repairs = false }",
            "set `damaged_disks`",
        ),
        ("store.start_from = 'nowhere'", "tester.save_disks"),
        ("store.build_images.new = 'oci:new'", "add it to `builds`"),
        ("workload.value_size = '65 MiB'", "at most \"64 MiB\""),
        ("workload.value_size = '16 B..64 MiB'\nworkload.workers = 500", "workload.workers"),
    ] {
        let refusal = Setup::new(changes).refusal();
        assert!(refusal.contains(remedy), "{refusal}");
    }
}
