//! Strings that are one expression, and so keep its type.

use std::net::Ipv4Addr;
use std::path::Path;

use history::NodeId;
use plan::{FaultKind, Overrides, Plan, Topology};

const STORE: &str = "store.nodes = 3\nstore.port = 7\nstore.adapter.kind = 'refstore'";

fn parse(text: &str, vars: &[(&str, &str)]) -> Result<Plan, String> {
    let vars = vars.iter().map(|(name, value)| (name.to_string(), value.to_string())).collect();
    let overrides = Overrides { vars, ..Overrides::default() };
    Plan::parse(&format!("{STORE}\n{text}"), Path::new("db.toml"), &overrides).map_err(|it| it.to_string())
}

fn command_of(plan: &Plan) -> Vec<String> {
    let renderer = plan.renderer(NodeId(1), &Topology::founding(&plan.store), |_| Ipv4Addr::LOCALHOST);
    renderer.launch().unwrap().command
}

fn with_command(command: &str) -> Result<Plan, String> {
    parse(&format!("vars.flags = ['-v', 'two words']\nstore.command = {command}"), &[])
}

#[test]
fn a_sum_a_slice_or_a_reversal_of_lists_is_a_list() {
    use FaultKind::{Kill, Partition, Pause};
    for (expression, kinds) in [
        ("a + b", &[Kill, Pause, Partition][..]),
        ("(a + b)[1:]", &[Pause, Partition]),
        ("a | reverse", &[Pause, Kill]),
    ] {
        let text = format!(
            "vars = {{ a = ['kill', 'pause'], b = ['partition'] }}
            store.command = ['db']
            faults.kinds = '{{{{ {expression} }}}}'"
        );
        assert_eq!(*parse(&text, &[]).unwrap().faults.kinds, *kinds, "{expression}");
    }
}

#[test]
fn a_variable_whose_default_is_all_can_be_given_a_list() {
    let text = "vars.faults = 'all'\nstore.command = ['db']\nfaults.kinds = '{{ faults }}'";
    let kinds = |given| parse(text, &[("faults", given)]).map(|plan| plan.faults.kinds);
    assert_eq!(*kinds("kill,pause").unwrap(), [FaultKind::Kill, FaultKind::Pause]);
    assert_eq!(*kinds("kill").unwrap(), [FaultKind::Kill]);
    assert_eq!(*kinds("").unwrap(), []);
    assert!(kinds("kill,crash").unwrap_err().contains("unknown variant `crash`"));

    let plan = parse(text, &[("faults", "kill,pause")]).unwrap();
    assert_eq!(Plan::parse(&plan.to_toml().unwrap(), Path::new(""), &Overrides::default()).unwrap(), plan);
}

#[test]
fn a_command_can_be_one_expression_which_is_saved_as_it_is() {
    let plan = with_command(
        r#""""
        {{ ['db', node.number, node.founding, '', '--first' if node.index == 0 else none]
           + flags + peers | each('--peer={name}') }}
        """"#,
    )
    .unwrap();
    assert_eq!(command_of(&plan), ["db", "2", "true", "", "-v", "two words", "--peer=n1", "--peer=n3"]);
    assert_eq!(serde_json::from_str::<Plan>(&serde_json::to_string(&plan).unwrap()).unwrap(), plan);

    let overrides = Overrides { vars: vec![("flags".into(), "-q".into())], ..Overrides::default() };
    let saved = Plan::parse(&plan.to_toml().unwrap(), Path::new(""), &overrides).unwrap();
    assert_eq!(command_of(&saved)[4..], ["-q", "--peer=n1", "--peer=n3"]);
}

/// A store may take a list in JSON.
#[test]
fn an_argument_that_gives_a_list_is_still_one_argument() {
    assert_eq!(command_of(&with_command("['db', '{{ flags }}']").unwrap()), ["db", r#"["-v", "two words"]"#]);
}

#[test]
fn a_command_that_gives_no_list_of_arguments_is_refused_at_its_line() {
    for (command, remedy) in [
        ("'db --fast'", "expected a list of arguments, or one {{ expression }}"),
        ("'db {{ flags }}'", "expected a list of arguments"),
        ("'{{ node.name }}'", "this gives a string; give a list"),
        ("'{{ flgas }}'", "`flgas` has no value"),
        ("'{{ [1, flgas] }}'", "item 2 has no value"),
        ("'{{ [1, flags] }}'", "add lists with `+`"),
        ("'{{ [] }}'", "give the program that runs a node"),
        ("'{{ none }}'", "give the program that runs a node"),
    ] {
        let error = with_command(command).unwrap_err();
        assert!(error.starts_with("db.toml:5:") && error.contains(remedy), "{error}");
    }
}

#[test]
fn a_command_that_gives_none_is_absent_for_every_rule() {
    const NONE: &str = "\"{{ ['tool'] if has_tool else none }}\"";
    let with = |fields: &str, has_tool| {
        let text = format!("vars.has_tool = false\nstore.command = ['db']\n{}", fields.replace("NONE", NONE));
        parse(&text, &[("has_tool", has_tool)])
    };
    for (fields, remedy) in [
        (
            "store.actions.save = { inside = true, run = ['true'], probe = NONE }",
            "give both `run` and `probe`",
        ),
        (
            "store.actions.save = { inside = true, run = NONE, probe = ['true'] }",
            "give both `run` and `probe`",
        ),
        ("store.readiness = NONE\nstore.setup = ['tool']", "give a `readiness`"),
    ] {
        with(fields, "true").unwrap();
        assert!(with(fields, "false").unwrap_err().contains(remedy), "{fields}");
    }
    let plan = with("store.repair = NONE", "false").unwrap();
    assert!(plan.store.repair.is_empty());
    let overrides = Overrides { vars: vec![("has_tool".into(), "true".into())], ..Overrides::default() };
    Plan::parse(&plan.to_toml().unwrap(), Path::new(""), &overrides).unwrap_err();
}

#[test]
fn a_probe_that_is_there_only_in_some_cases_confirms_nothing() {
    let with_probe = |condition: &str| {
        let probe = format!("{{{{ ['test'] if {condition} else none }}}}");
        parse(
            &format!("store.command = ['db']\nstore.actions.save = {{ run = ['true'], probe = {probe:?} }}"),
            &[],
        )
    };
    assert!(with_probe("node.index == 0").unwrap_err().contains("only in some cases"));
    let plan = with_probe("output").unwrap();
    let renderer = plan.renderer(NodeId(0), &Topology::founded(&plan.store), |_| Ipv4Addr::LOCALHOST);
    renderer.action_probe("save", "").unwrap_err();
}

#[test]
fn none_a_flag_and_a_misspelt_name_mean_the_same_in_every_template() {
    let arguments = |template: &str| {
        with_command(&format!("['db', {template:?}]")).map(|it| command_of(&it)[1..].to_vec())
    };
    assert_eq!(arguments("{{ '--fast' if false else none }}").unwrap(), [""; 0]);
    assert_eq!(arguments("{{ peers | each('{founding}') | join(',') }}").unwrap(), ["true,true"]);
    assert_eq!(arguments("{{ [1, none, false, 'a'] | join(',') }}").unwrap(), ["1,false,a"]);
    for misspelt in ["{{ nodes | map(attribute='adress') | join }}", "{{ nodes | each('{zone}') }}"] {
        assert!(arguments(misspelt).unwrap_err().contains("has no value"), "{misspelt}");
    }
    arguments("{{ ndoes | join }}").unwrap_err();
}
