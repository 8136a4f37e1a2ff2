//! Plans that are wrong. In each, `# here` marks the line that the error must point at.

use std::path::Path;

use plan::{Overrides, Plan, PlanError};

const STORE: &str = r#"[store]
nodes = 3
port = 1
command = ["db"]
adapter.kind = "etcd"
"#;

fn refusal(text: &str, overrides: &Overrides) -> PlanError {
    Plan::parse(text, Path::new("plan.toml"), overrides).expect_err(text)
}

#[track_caller]
fn assert_refused(text: &str, overrides: &Overrides, remedy: &str) {
    let plan_error = refusal(text, overrides);
    let marked = text.lines().position(|line| line.ends_with("# here")).unwrap() + 1;
    assert_eq!(plan_error.line(), Some(marked), "{plan_error}");
    assert!(plan_error.to_string().contains(remedy), "{plan_error}");
}

#[track_caller]
fn refused(addition: &str, remedy: &str) {
    assert_refused(&format!("{STORE}{addition}"), &Overrides::default(), remedy);
}

#[track_caller]
fn step_refused(steps: &str, remedy: &str) {
    let script = "[[faults.scripts]]\nname = \"s\"\nroles = { L = \"leader\", A = \"follower\" }\nsteps = [";
    refused(&format!("tolerates.damaged_disks = 1\n{script}\n{steps} # here\n]"), remedy);
}

#[test]
fn an_error_quotes_the_line_and_marks_the_place() {
    let plan_error = refusal(&format!("{STORE}[tester]\nquorum = 1 # fast\n"), &Overrides::default());
    let expected = "\
plan.toml:7:10: the record must outlive any one recorder; give 2 or more
 7 | quorum = 1 # fast
   |          ^";
    assert_eq!(plan_error.to_string(), expected);
}

#[test]
fn errors_of_form() {
    refused("[workload]\nrate = # here", "string values must be quoted");
    refused("[workload]\nworkerz = 5 # here", "expected one of `model`");
    refused("[workload]\nduration = 30 # here", "expected a duration");
    refused("[faults]\nkinds = [\"kill\",\n\"crash\"] # here", "expected one of `partition`");
    refused("[faults]\nhold = \"3s..1s\" # here", "write \"1s..3s\"");
}

#[test]
fn errors_of_meaning() {
    refused("[workload]\nmodel = \"append\" # here", "use \"register\"");
    refused("[workload.mix]\nwrite = 1\nenqueue = 1 # here", "use read, write, cas, delete");
    refused("[workload]\nmix = { read = 1 } # here", "give a weight to write or cas");
    refused("[workload]\ndistribution.zipf = nan # here", "such as 0.99");
    refused("[tester]\ncopies = 3\nrecorders = 2 # here", "one for each copy, 3");
    refused("[faults]\nkinds = [\"kill\",\n\"wipe\"] # here", "[store.tolerates]");
    refused("[faults]\nkinds = [\"kill\"]\ntune.kill.hold = \"1ms\" # here", "from 20ms");
    refused(
        "[workload]\nduration = \"2s\" # here\n[faults]\nkinds = [\"kill\", \"pause\"]\nquiet = \"100ms\"",
        "run for 2s 300ms",
    );
    refused("[workload]\nduration = \"1s\" # here\n[faults]\nkinds = [\"kill\", \"pause\"]", "run for 2s or");
    refused("[faults]\ntune.delay.by = \"1s..5s\" # here", "give 1ms to 2s");
    refused("[faults]\ntune.clock-jump.by = \"10us\" # here", "from 1ms");
    refused("[store.files]\n\"../../etc/passwd\" = \"\" # here", "a path under /data");
}

#[test]
fn errors_for_one_adapter() {
    let refused_for = |kind: &str, addition: &str, remedy: &str| {
        assert_refused(&format!("{}{addition}", STORE.replace("etcd", kind)), &Overrides::default(), remedy);
    };
    refused_for("program", "adapter.command = [] # here", "give the adapter's program");

    // Each store would hide a delivery for longer than the drain waits, which would then call it lost.
    let queues = "[workload]\nmodel = \"at-least-once-queue\"";
    refused_for("rabbitmq", &format!("{queues}\nredelivery = \"3s\" # here"), "give 4s or more");
    refused_for("etcd", "[workload]\nmodel = { name = 'ttl', ttl = '2100ms' } # here", "whole seconds");
    refused_for("nats-stream", &format!("{queues}\nredelivery = \"0s\" # here"), "give 1ms or more");

    let six = STORE.replace("\"etcd\"", "\"nats-kv\"").replace("nodes = 3", "nodes = 6 # here");
    assert_refused(&six, &Overrides::default(), "at most 5");

    let model = |table: &str| format!("[workload]\nmodel = {{ {table} }} # here");
    refused_for("nats-log", &model("name = 'log', transactions = true"), "leave them out");
    refused_for("nats-log", &model("name = 'log', consumer_groups = 1"), "leave them out");
    refused_for("etcd", &model("name = 'weak-reads', data = 'list'"), "has no lists");
}

#[test]
fn errors_in_placeholders() {
    refused("[workload]\nrate = \"{{ speed }}\" # here", "`speed` has no value; declare it under [vars]");
    refused("[vars]\nspeed = \"fast\"\n[workload]\nrate = \"{{ speed }}\" # here", "expected u32");
    refused(
        "[store.files]\n\"a.conf\" = \"{{ node.ip }}\" # here",
        "a node has name, number, index and address",
    );
    refused("env.A = \"{{ node.name\" # here", "written in Jinja");

    let var = |name: &str| Overrides { vars: vec![(name.into(), "x".into())], ..Overrides::default() };
    assert_refused(&format!("{STORE}[vars]\nsize = 3 # here"), &var("size"), "give a whole number");
    assert_refused(&format!("{STORE}[vars] # here\nsize = 3"), &var("sise"), "use one of [size]");
}

#[test]
fn errors_in_scripts() {
    step_refused(r#"{ at = "0s", until = "1s", fault.kill = "B" }"#, "`B` names nothing");
    step_refused(r#"{ at = "0s", until = "1s", fault.kill = "n1" }"#, "give it a role too");
    step_refused(r#"{ at = "2s", until = "1s", fault.kill = "L" }"#, "after `at`");
    step_refused(r#"{ at = "0s", until = "1s", fault.wipe = "L A" }"#, "the store tolerates 1");
    step_refused(
        r#"{ at = "0s", until = "1s", fault.partition = [{ from = "L", to = "all" }] }"#,
        "both sides",
    );
    step_refused(
        "{ at = \"0s\", until = \"2s\", fault.pause = \"L\" },\n{ at = \"1s\", until = \"3s\", fault.kill = \"all\" }",
        "would hide each other",
    );
}

#[test]
fn a_program_that_is_missing_is_found_out_on_loading() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("plan.toml");
    std::fs::write(&file, format!("{STORE}ship = [\"sh\",\n\"our-database\"]")).unwrap();
    assert_eq!(Plan::load(&file, &Overrides::default()).unwrap_err().line(), Some(7));

    std::fs::write(folder.path().join("our-database"), "").unwrap();
    let plan = Plan::load(&file, &Overrides::default()).unwrap();
    assert_eq!(plan.store.shipped()["our-database"], folder.path().join("our-database"));
}

#[test]
fn no_duration_or_count_is_large_enough_to_overflow() {
    let huge = "'500000000000years'";
    for (table, fields) in [
        ("", &["ready.start", "ready.heal", "sync_latency"][..]),
        ("[workload]", &["redelivery"]),
        ("[faults]", &["prior.election"]),
        ("[tester]", &["commit_interval", "key_timeout", "skew_limit", "final_reads_timeout"]),
        ("[tester.clock_error]", &["offset", "delay"]),
    ] {
        fields.iter().for_each(|field| refused(&format!("{table}\n{field} = {huge} # here"), "30 days"));
    }
    refused("[workload]\nmodel = 'transaction'\nkeys = 1000000000000 # here", "at most 100000000");
    for fault in ["slow-disk = { nodes = 'L', by", "connection-reset = { nodes = 'L', every"] {
        step_refused(&format!("{{ at = '0s', until = '1s', fault.{fault} = {huge} }} }}"), "30 days");
    }
}

#[test]
fn errors_in_a_network() {
    let regions = "[network]\nregions.us.nodes = 'n1..n2'\nregions.eu.zones.eu-a = 'n3'\n";
    let joined = format!("{regions}between_regions.delay = '30ms'\n");
    refused("[network]\nregions = { us.nodes = 'n1 n2' } # here", "n3 is in no region");
    refused("[network]\nregions.us.nodes = 'n1..n4' # here", "there is no n4");
    refused("[network]\nregions.eu.nodes = 'n1..n3'\nregions.us.nodes = 'n3' # here", "n3 is in eu too");
    refused(&format!("{regions}links = [] # here"), "nothing joins eu and us");
    refused(&format!("{regions}links = [{{ between = ['us', 'eu-a'] }}] # here"), "two zones of one region");
    refused(&format!("{regions}between_regions.bandwidth = '10 MB' # here"), "1 Mbit/s");
    refused(&format!("{regions}between_regions.delay = '2s' # here"), "at most 500ms");
    refused("[faults]\ntune.kill.targets = ['zone'] # here", "no zone is declared");
    let steps = "steps = [{ at = '0s', until = '1s', fault.kill = 'us L' }]";
    refused(
        &format!("{joined}[[faults.scripts]]\nname = 's'\n{steps}\nroles = {{ L = 'leader' }} # here"),
        "one or the other",
    );
}
