//! Plans that are right: what they mean, and that they survive being sent and saved.

use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use history::NodeId;
use plan::{Adapter, FaultKind, Launch, Overrides, Persistence, Plan, RoleCounts, Topology};

fn example(name: &str, overrides: &Overrides) -> Plan {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../examples").join(name);
    let text = std::fs::read_to_string(&file).unwrap();
    Plan::parse(&text, &file, overrides).unwrap_or_else(|plan_error| panic!("{plan_error}"))
}

fn vars(pairs: &[(&str, &str)]) -> Overrides {
    let vars = pairs.iter().map(|(name, value)| (name.to_string(), value.to_string())).collect();
    Overrides { vars, ..Overrides::default() }
}

/// As it is sent to each role, and as it is saved to be run again.
fn assert_survives_json_and_toml(plan: &Plan) {
    assert_eq!(&serde_json::from_str::<Plan>(&serde_json::to_string(plan).unwrap()).unwrap(), plan);
    let saved = plan.to_toml().unwrap();
    assert_eq!(&Plan::parse(&saved, Path::new("saved.toml"), &vars(&[])).unwrap(), plan);
}

fn address(node: NodeId) -> Ipv4Addr {
    Ipv4Addr::new(10, 0, 0, node.0 as u8 + 1)
}

fn launch(plan: &Plan, node: u16) -> Launch {
    plan.renderer(NodeId(node), &Topology::founding(&plan.store), address).launch().unwrap()
}

#[test]
fn every_example_is_valid_and_survives_json_and_toml() {
    let folder = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../examples")).unwrap();
    let names = folder.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let plans: Vec<Plan> =
        names.filter(|name| name.ends_with(".toml")).map(|name| example(&name, &vars(&[]))).collect();
    assert!(!plans.is_empty());
    plans.iter().for_each(assert_survives_json_and_toml);
}

#[test]
fn the_command_line_replaces_variables_seed_duration_and_rate() {
    let overrides = Overrides {
        build: None,
        seed: Some(7),
        duration: Some(Duration::from_secs(9)),
        rate: Some(40_000),
        ..vars(&[("faults", "kill,pause"), ("bug", "a \"quoted\" name")])
    };
    let plan = example("refstore.toml", &overrides);
    assert_eq!((plan.seed, plan.workload.duration.as_secs(), plan.workload.rate), (7, 9, 40_000));
    assert_eq!(*plan.faults.kinds, [FaultKind::Kill, FaultKind::Pause]);
    assert_eq!(plan.role_counts(), RoleCounts { drivers: 5, recorders: 4, checkers: 3, machines: 16 });
    let launch = launch(&plan, 0);
    assert_eq!(launch.command.last().unwrap(), "--bug=a \"quoted\" name");
    assert_eq!(*example("refstore.toml", &vars(&[("faults", "")])).faults.kinds, []);
}

#[test]
fn templates_see_the_node_its_peers_and_typed_variables() {
    let text = r#"
        vars = { size = 2, fast = false }
        workload.workers = "{{ size * 10 }}"
        [store]
        nodes = "{{ size }}"
        port = 7
        adapter.kind = "refstore"
        command = ["db", "{% if fast %}--no-sync{% endif %}", "{{ peers | each('{name}={address}') | join(',') }}"]
        env.ID = "{{ node.index }}"
        files."db.conf" = "listen {{ node.address }}:{{ port }}\n"
    "#;
    let plan = Plan::parse(text, Path::new("db.toml"), &vars(&[("size", "3")])).unwrap();
    assert_eq!((plan.name.as_str(), plan.workload.workers), ("db", 30));
    let launch = launch(&plan, 1);
    assert_eq!(launch.command, ["db", "n1=10.0.0.1,n3=10.0.0.3"]);
    assert_eq!(launch.env["ID"], "1");
    assert_eq!(launch.files["db.conf"], "listen 10.0.0.2:7\n");
}

fn with_store(rest: &str, overrides: &Overrides) -> Plan {
    let text = format!("[store]\nnodes = 1\nport = 7\n{rest}");
    Plan::parse(&text, Path::new("db.toml"), overrides).unwrap_or_else(|plan_error| panic!("{plan_error}"))
}

#[test]
fn a_flag_is_rendered_as_the_plan_writes_it() {
    let text = r#"
        command = ["db", "--sync={{ sync }}", "--fast={{ not sync }}", "{{ '--unsafe' if not sync }}"]
        adapter = { kind = "program", command = ["client", "--sync={{ sync }}"] }
        [vars]
        sync = true
    "#;
    let plan = with_store(text, &vars(&[]));
    let launch = launch(&plan, 0);
    assert_eq!(launch.command, ["db", "--sync=true", "--fast=false"]);
    assert_eq!(
        plan.store.adapter,
        Adapter::Program {
            command: vec!["client".into(), "--sync=true".into()],
            env: Default::default(),
            routes: false
        }
    );
}

#[test]
fn sizes_are_not_rounded_on_the_way() {
    let text = r#"
        command = ["db"]
        adapter.kind = "refstore"
        disk = "2 GB"
        [workload]
        value_size = "1500 B"
        [tester]
        key_memory = "1100 MiB"
        recorder_limit = "100 KB"
    "#;
    assert_survives_json_and_toml(&with_store(text, &vars(&[])));
}

#[test]
fn a_saved_plan_has_the_largest_seed_and_text_that_looks_like_a_placeholder() {
    let text = r#"
        command = ["db", "{{ filter }}"]
        adapter = { kind = "program", command = ["client", "{{ filter }}", "{% raw %}{{% {# {% endraw %}\n{{ 1 }}"] }
        [vars]
        filter = ""
    "#;
    let overrides = Overrides { seed: Some(u64::MAX), ..vars(&[("filter", "{{ .Name }}")]) };
    assert_survives_json_and_toml(&with_store(text, &overrides));
}

const GROUPS: &str = r#"
[store]
port = 1
adapter.kind = "etcd"
env = { SHARED = "all", OWN = "none" }
tolerates.damaged_disks = 1

[[store.groups]]
name = "meta"
nodes = 2
serves = false
command = ["meta", "{{ node.index }}"]
readiness = ["ping", "{{ node.address }}"]
tolerates.damaged_disks = 0

[[store.groups]]
name = "data"
nodes = 3
spares = 1
after = ["meta"]
builds = ["old", "new"]
command = [
    "{{ node.build }}", "{{ groups.meta | each('{name}') | join(',') }}", "{{ nodes | each('{name}') | join(',') }}",
    "{% if node.founding and node.index == 0 %}--found{% endif %}",
]
env.OWN = "{{ node.name }}"
actions = { add-member = {}, remove-member = {} }
"#;

fn parse_groups(text: &str) -> Result<Plan, String> {
    Plan::parse(text, Path::new("groups.toml"), &Overrides::default())
        .map_err(|plan_error| plan_error.to_string())
}

/// A drawn transfer could never be confirmed, which would make the run invalid.
#[test]
fn leadership_is_not_transferred_in_a_store_of_one_node() {
    let actions = |size| {
        Vec::from_iter(
            example(
                "etcd-hunt.toml",
                &vars(&[("size", size), ("operator", "maintains"), ("model", "register")]),
            )
            .store
            .action_names(),
        )
    };
    assert_eq!(actions("1"), ["compact", "defragment"]);
    assert_eq!(actions("3"), ["compact", "defragment", "transfer-leader"]);
}

#[test]
fn nodes_are_numbered_through_the_groups_and_spares_come_last() {
    let plan = parse_groups(GROUPS).unwrap();
    let ids = |ids: &[u16]| ids.iter().copied().map(NodeId).collect::<Vec<_>>();
    let [meta, data] = &plan.store.groups()[..] else { panic!() };
    assert_eq!((&meta.nodes, &data.nodes, &data.spares), (&ids(&[0, 1]), &ids(&[2, 3, 4]), &ids(&[5])));
    assert_eq!((plan.store.nodes, plan.store.provisioned().len()), (5, 6));
    assert_eq!(Topology::founding(&plan.store).serving(&plan.store), data.nodes);
    let tolerates = |nodes: &[u16]| plan.store.tolerates_damage(&ids(nodes).into_iter().collect());
    assert_eq!([tolerates(&[2]), tolerates(&[2, 3]), tolerates(&[0])], [true, false, false]);
    assert!(plan.store.actions_of(meta).is_empty());
    let actions = Vec::from_iter(plan.store.actions_of(data)).join(" ");
    assert_eq!(actions, "add-member compact defragment remove-member replace-member transfer-leader upgrade");
    assert_eq!(parse_groups(&plan.to_toml().unwrap()).unwrap(), plan);
}

#[test]
fn a_command_follows_the_topology() {
    let plan = parse_groups(GROUPS).unwrap();
    let first = launch(&plan, 2);
    assert_eq!(first.command, ["old", "n1,n2", "n3,n4,n5", "--found"]);
    assert_eq!((first.env["SHARED"].as_str(), first.env["OWN"].as_str()), ("all", "n3"));

    let mut later = Topology::founded(&plan.store);
    later.members.remove(&NodeId(3));
    later.builds.insert(NodeId(2), 1);
    let command = |node| plan.renderer(NodeId(node), &later, address).launch().unwrap().command;
    assert_eq!(command(2), ["new", "n1,n2", "n3,n5"]);
    assert_eq!(command(5), ["old", "n1,n2", "n3,n5,n6"]);
}

#[test]
fn errors_in_groups_are_refused() {
    for (from, to, words) in [
        ("port = 1", "port = 1\ncommand = ['db']", "move this into one of them"),
        ("port = 1", "port = 1\nnodes = 4", "move this into one of them"),
        ("after = [\"meta\"]", "after = ['data']", "no group above this one"),
        ("readiness", "setup", "give a `readiness`"),
        ("{{ node.build }}", "db", "an upgrade would change nothing"),
        (", remove-member = {}", "", "declare both"),
        ("add-member = {}", "add-member = {}, vacuum = {}", "the adapter can't do this"),
        ("add-member = {}", "add-member = { run = ['add'] }", "give both `run` and `probe`"),
        ("groups.meta", "groups.metadata", "groups.toml:23:25"),
    ] {
        let plan_error = parse_groups(&GROUPS.replacen(from, to, 1)).unwrap_err();
        assert!(plan_error.contains(words), "{to}: {plan_error}");
    }
}

#[test]
fn a_concise_plan_means_the_same_and_repeats_no_default() {
    let plan = example("etcd-read-index.toml", &vars(&[]));
    let text = plan.to_concise_toml().unwrap();
    let same_seed = Overrides { seed: Some(plan.seed), ..Overrides::default() };
    assert_eq!(Plan::parse(&text, Path::new("other.toml"), &same_seed).unwrap(), plan);
    assert!(!text.contains("\nseed =") && !text.contains("list_length"), "{text}");
}

#[test]
fn a_saved_plan_has_no_absolute_path_and_finds_its_files_where_it_was_saved_and_in_another_checkout() {
    let [checkout, run, other] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    for folder in [checkout.path(), other.path()] {
        std::fs::create_dir(folder.join("build")).unwrap();
        ["build/db", "tool"].iter().for_each(|name| std::fs::write(folder.join(name), "").unwrap());
    }
    let load = |folder: &Path, text: &str| {
        std::fs::write(folder.join("plan.toml"), text).unwrap();
        Plan::load(&folder.join("plan.toml"), &Overrides::default()).unwrap()
    };
    let store = "[store]\nnodes = 1\nport = 1\ncommand = ['db']\nadapter.kind = 'etcd'";
    let mut plan =
        load(checkout.path(), &format!("{store}\nship = ['build/db', '{}/tool']", checkout.path().display()));
    plan.store.digests = ["db", "tool"].map(|name| (name.into(), "hash".into())).into();
    let saved = plan.to_toml().unwrap();
    assert!(!saved.contains(checkout.path().to_str().unwrap()), "{saved}");

    plan.store.link_shipped(run.path()).unwrap();
    assert_eq!(load(run.path(), &saved).store.shipped(), plan.store.shipped());
    assert_eq!(load(other.path(), &saved).store.shipped()["db"], other.path().join("build/db"));
}

#[test]
fn all_is_every_kind_that_the_store_tolerates_however_it_is_written_and_it_survives_being_saved() {
    for kinds in ["'all'", "['all']", "{ all_except = {} }"] {
        let store =
            "nodes = 1, port = 1, command = ['db'], adapter.kind = 'refstore', tolerates.full_disks = 0";
        let text = format!("store = {{ {store} }}\nworkload.duration = '1s'\nfaults.kinds = {kinds}");
        let plan = Plan::parse(&text, Path::new("all.toml"), &Overrides::default()).unwrap();
        let left_out: Vec<FaultKind> = plan.faults.kinds.left_out().map(|(kind, _)| kind).collect();
        for kind in [FaultKind::Partition, FaultKind::Wipe, FaultKind::DiskFull] {
            assert!(left_out.contains(&kind) && !plan.faults.kinds.contains(&kind), "{kind}");
        }
        assert!(plan.faults.kinds.contains(&FaultKind::DiskError));
        assert_eq!(plan.faults.kinds.len() + left_out.len(), FaultKind::ALL.len());
        let saved =
            Plan::parse(&plan.to_toml().unwrap(), Path::new("all.toml"), &Overrides::default()).unwrap();
        assert_eq!(saved, plan);
    }
}

#[test]
fn a_plan_keeps_its_disk_when_its_faults_are_replaced() {
    let store = "store = { nodes = 3, port = 1, command = ['store'], adapter = { kind = 'refstore' } }";
    for (kinds, kept) in
        [("['kill']", None), ("['power-loss']", None), ("['slow-disk']", Some(Persistence::Journal))]
    {
        let text = format!("{store}\nworkload.model = 'register'\nfaults.kinds = {kinds}");
        let plan = Plan::parse(&text, Path::new("plan.toml"), &Overrides::default()).unwrap();
        assert_eq!(plan.with_scripts(Vec::new()).store.persistence, kept, "{kinds}");
    }
}

#[test]
fn only_the_saved_plan_follows_the_links_beside_it() {
    let [old, older, plans] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let load = |file: &Path, text: &str| {
        std::fs::write(file, text).unwrap();
        Plan::load(file, &Overrides::default()).unwrap()
    };
    let by_hand = "[store]\nnodes = 1\nport = 1\ncommand = ['sh']\nadapter.kind = 'etcd'\nship = ['sh']";
    let saved = format!("{by_hand}\ndigests.sh = 'hash'");
    let nightly = || load(&plans.path().join("nightly.toml"), by_hand).store.shipped();
    let on_the_path = nightly();
    let builds = [("a.toml", old.path()), ("b.toml", older.path())];
    for (name, build) in builds {
        std::fs::write(build.join("sh"), "").unwrap();
        let store = load(&build.join("plan.toml"), &saved).store;
        store.link_shipped_for(&plans.path().join(name)).unwrap();
        store.link_shipped(plans.path()).unwrap();
    }
    assert_eq!(nightly(), on_the_path);
    assert_eq!(load(&plans.path().join("a.toml"), &saved).store.shipped()["sh"], old.path().join("sh"));
}

#[test]
fn a_saved_plan_takes_only_the_variables_that_it_can_still_apply() {
    let text = "vars = { size = 3, bug = 'none', unused = 1 }\n\
                [store]\nnodes = '{{ size }}'\nport = 1\nadapter.kind = 'etcd'\n\
                command = ['db', '{{ size }}', '{% if bug != \"none\" %}--buggy{% endif %}']";
    let parse = |text: &str, pair| Plan::parse(text, Path::new("plan.toml"), &vars(&[pair]));
    let plan = parse(text, ("size", "5")).unwrap();
    for saved in [plan.to_toml().unwrap(), plan.to_concise_toml().unwrap()] {
        assert_eq!(launch(&parse(&saved, ("bug", "some")).unwrap(), 0).command, ["db", "5", "--buggy"]);
        let saved_again = parse(&saved, ("size", "5")).unwrap().to_toml().unwrap();
        for saved in [saved, saved_again] {
            assert!(parse(&saved, ("size", "3")).unwrap_err().to_string().contains("the original plan"));
        }
    }
    assert!(parse(text, ("unused", "2")).unwrap_err().to_string().contains("nothing in this plan uses"));
}

/// A store that measures a message's age by its monotonic clock meets this plan.
#[test]
fn a_clock_may_jump_by_more_than_a_logs_retention() {
    let text = "[store]\nnodes = 3\nport = 1\ncommand = ['store']\nadapter = { kind = 'refstore' }\n\
                [workload]\nmodel = { name = 'log', retention = '1m' }\n[faults]\nscripts = [{ name = 'jump', steps = [\
                { at = '0s', until = '1s', fault.clock-jump = { nodes = 'n1', by = '+2m' } }] }]";
    Plan::parse(text, Path::new("plan.toml"), &vars(&[])).unwrap();
}

#[test]
fn a_runs_bank_opens_at_zero() {
    let text = "store = { nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore' }\nworkload.model = 'bank'";
    let plan = Plan::parse(text, Path::new("plan.toml"), &vars(&[])).unwrap();
    assert!(matches!(plan.checked_model().group(), Some(history::GroupModel::Bank(it)) if it.opens_at_zero));
}

#[test]
fn a_logs_retention_is_checked_for_as_long_as_the_clock_faults_leave_it() {
    let checked = |faults: &str| {
        let text = format!(
            "[store]\nnodes = 3\nport = 1\ncommand = ['store']\nadapter = {{ kind = 'refstore' }}\n\
             [workload]\nmodel = {{ name = 'log', retention = '44s' }}\n[faults]\n{faults}"
        );
        let plan =
            Plan::parse(&text, Path::new("plan.toml"), &vars(&[])).map_err(|error| error.to_string())?;
        let Some(history::GroupModel::Log(settings)) = plan.checked_model().group() else { unreachable!() };
        Ok::<_, String>((settings.retention.unwrap().as_secs(), settings.jumps_span_retention))
    };
    let jump = |by: &str| {
        let step =
            format!("{{ at = '0s', until = '1s', fault.clock-jump = {{ nodes = 'n1', by = '{by}' }} }}");
        checked(&format!("scripts = [{{ name = 'jump', steps = [{step}] }}]"))
    };
    assert_eq!(checked("kinds = ['kill']"), Ok((44, false)));
    assert_eq!(checked("kinds = ['clock-rate']"), Ok((40, false)));
    assert_eq!(checked("kinds = ['clock-jump', 'clock-strobe', 'clock-rate']"), Ok((20, false)));
    assert_eq!([jump("+4s"), jump("-4s")], [Ok((40, false)), Ok((40, false))]);
    assert_eq!([jump("+2m"), jump("-44s")], [Ok((44, true)), Ok((44, true))]);
}

#[test]
fn a_crash_point_that_cuts_the_power_damages_the_disks_of_a_store_that_does_not_sync() {
    let parse = |syncs: bool, nodes: &str, effect: &str| {
        let text = format!(
            "[store]\nnodes = 3\nport = 1\ncommand = ['db']\nadapter.kind = 'refstore'\n\
             syncs = {syncs}\ntolerates.damaged_disks = 1\n\
             [[faults.scripts]]\nname = 'crash'\n[[faults.scripts.steps]]\nat = '0s'\nuntil = '1s'\n\
             fault.crash-point = {{ nodes = '{nodes}', at = ['write *'], effect = '{effect}' }}"
        );
        Plan::parse(&text, Path::new("plan.toml"), &Overrides::default())
            .map(drop)
            .map_err(|it| it.to_string())
    };
    assert!(parse(false, "all", "power-loss").unwrap_err().contains("damages 3 disks"));
    for (syncs, nodes, effect) in
        [(true, "all", "power-loss"), (false, "all", "kill"), (false, "n1", "power-loss")]
    {
        assert_eq!(parse(syncs, nodes, effect), Ok(()));
    }
}

#[test]
fn every_example_means_the_same_when_saved_on_windows() {
    let overrides = Overrides { seed: Some(1), ..Overrides::default() };
    let files = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../examples")).unwrap();
    for file in
        files.map(|entry| entry.unwrap().path()).filter(|file| file.extension() == Some("toml".as_ref()))
    {
        let text = std::fs::read_to_string(&file).unwrap();
        let parse = |text: &str| Plan::parse(text, &file, &overrides).map_err(|error| error.to_string());
        assert_eq!(parse(&format!("\u{feff}{}", text.replace('\n', "\r\n"))), parse(&text), "{file:?}");
    }
}

#[test]
fn an_escaped_carriage_return_is_kept() {
    let text =
        r#"store = { nodes = 1, port = 1, command = ["db", "a\r\nb\r\n"], adapter.kind = "refstore" }"#;
    assert_survives_json_and_toml(&Plan::parse(text, Path::new("plan.toml"), &vars(&[])).unwrap());
}

#[test]
fn an_empty_output_stays_an_argument_unless_a_condition_leaves_it_out() {
    let text = r#"
        [store]
        nodes = 1
        port = 1
        command = ["db"]
        adapter.kind = "refstore"
        actions.flush.run = ["flush"]
        actions.flush.probe = [
            "test", "{{ output }}", "{{output|trim}}", "{{ '' }}",
            "{% if output %}--id={{ output }}{% endif %}", "{{ '-v' if output else '' }}",
        ]"#;
    let plan = Plan::parse(text, Path::new("plan.toml"), &vars(&[])).unwrap();
    let renderer = plan.renderer(NodeId(0), &Topology::founding(&plan.store), |_| Ipv4Addr::LOCALHOST);
    assert_eq!(renderer.action_probe("flush", "").unwrap(), ["test", "", ""]);
}

#[test]
fn all_has_no_kind_that_asks_more_of_the_store_than_the_plan_does() {
    let kinds = |tolerates: &str, except: &str| {
        let store = format!(
            "nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore', tolerates = {{ {tolerates} }}"
        );
        let text = format!("store = {{ {store} }}\nfaults.kinds.all_except = {{ {except} }}");
        let plan = Plan::parse(&text, Path::new("all.toml"), &Overrides::default()).unwrap();
        assert_survives_json_and_toml(&plan);
        Vec::from_iter(
            plan.faults.kinds.iter().filter(|kind| **kind >= FaultKind::LinkHold).map(|kind| kind.name()),
        )
    };
    let usual = ["link-hold", "half-open", "cpu-starvation"];
    assert_eq!(kinds("damaged_disks = 1", ""), usual);
    assert_eq!(kinds("lost_writes = true", ""), usual);
    assert_eq!(
        kinds("damaged_disks = 1, lost_writes = true", "delay = 'no'"),
        ["cpu-starvation", "lost-write"]
    );
    assert_eq!(kinds("", "pause = 'no', connection-reset = 'no'"), ["link-hold"]);
}

#[test]
fn regions_and_zones_have_their_links_and_stand_for_their_nodes() {
    let text = "store = { nodes = 4, port = 1, adapter.kind = 'etcd', command = ['{{ nodes | each(\"{region}\") | join }}', '{{ node.zone }}'] }
        faults.scripts = [{ name = 's', steps = [{ at = '0s', until = '1s', fault.kill = 'us eu-b' }] }]
        [network]
        regions = { us.zones.us-a = 'n1..n2', eu.zones = { eu-a = 'n3', eu-b = 'n4' } }
        between_regions.delay = '99ms'
        between_zones.delay = '1ms'
        links = [{ between = ['us', 'eu'], delay = '40ms', bandwidth = '2.5 Gbit/s' }]";
    let plan = Plan::parse(text, Path::new("plan.toml"), &vars(&[])).unwrap();
    assert_survives_json_and_toml(&plan);
    assert_eq!(launch(&plan, 2).command, ["ususeueu", "eu-a"]);
    assert_eq!(plan.faults.scripts[0].steps[0].fault.groups()[0].to_string(), "n1 n2 n4");
    let links = plan.network.directed_links();
    let sizes =
        Vec::from_iter(links.iter().map(|(from, to, link)| (from.len(), to.len(), link.delay.as_millis())));
    assert_eq!(sizes, [(1, 1, 1), (1, 1, 1), (2, 2, 40), (2, 2, 40)]);
}

#[test]
fn a_script_that_waits_for_a_file_operation_gets_a_disk_that_sees_it() {
    for (pattern, is_seen_by_disk) in
        [("fsync *", true), ("link*", true), ("log: x", false), ("start", false), ("*x", false)]
    {
        let text = format!(
            "store = {{ nodes = 1, port = 1, command = ['db'], adapter.kind = 'refstore' }}
            [[faults.scripts]]
            name = 'test'
            events.e = {{ on.node = {{ nodes = 'n1', matches = ['{pattern}'] }}, within = '1s' }}
            steps = [{{ at = 'e', until = 'e + 1s', fault.kill = 'n1' }}]"
        );
        let plan = Plan::parse(&text, Path::new("test.toml"), &vars(&[])).unwrap();
        assert_eq!(plan.persistence(), is_seen_by_disk.then_some(Persistence::Journal), "{pattern}");
    }
}

#[test]
fn a_current_leader_may_be_cut_off_from_any_other_role() {
    let is_accepted = |roles: &str, other: &str| {
        let text = format!(
            "store = {{ nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore' }}
            [[faults.scripts]]
            name = 'cut'
            roles = {{ N = 'current-leader', {roles} }}
            steps = [{{ at = '0s', until = '1s', fault.partition = [{{ from = 'N', to = '{other}' }}] }}]"
        );
        Plan::parse(&text, Path::new("plan.toml"), &Default::default()).is_ok()
    };
    assert!(is_accepted("A = 'follower', B = 'leader'", "A"));
    assert!(is_accepted("A = 'follower', B = 'leader'", "B"));
    assert!(is_accepted("M = 'current-leader'", "M"));
    assert!(!is_accepted("A = 'follower'", "N"));
    assert!(!is_accepted("A = 'follower'", "all"));
}
