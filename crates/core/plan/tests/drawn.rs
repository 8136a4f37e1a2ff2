//! Variables that each run draws from its seed.

use std::collections::BTreeSet;
use std::path::Path;

use plan::{Overrides, Plan, PlanError, Var};

const PLAN: &str = r#"
store = { nodes = "{{ size }}", port = 1, command = ["db"], adapter.kind = "etcd" }
[vars]
size = { choices = [3, 5] }
snapshot = { range = [10, 100000], scale = "log" }
batch = { range = [1, 3] }
share = { range = [0.25, 0.5] }
"#;

fn parse(text: &str, seed: u64, vars: &[(&str, &str)]) -> Result<Plan, PlanError> {
    let vars = vars.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    Plan::parse(text, Path::new("plan.toml"), &Overrides { seed: Some(seed), vars, ..Overrides::default() })
}

fn integer(plan: &Plan, name: &str) -> i64 {
    let Var::Integer(value) = plan.vars[name] else { panic!("{name} is no integer") };
    value
}

#[test]
fn the_seeds_reach_every_choice_and_both_ends_and_every_magnitude_of_a_range() {
    let plans: Vec<Plan> = (0..200).map(|seed| parse(PLAN, seed, &[]).unwrap()).collect();
    let seen = |of: fn(&Plan) -> i64| Vec::from_iter(plans.iter().map(of).collect::<BTreeSet<_>>());
    assert_eq!(seen(|plan| plan.store.nodes.into()), [3, 5]);
    assert_eq!(seen(|plan| integer(plan, "batch")), [1, 2, 3]);
    assert_eq!(seen(|plan| integer(plan, "snapshot").ilog10().into()), [1, 2, 3, 4]);
    assert!(plans.iter().all(|plan| matches!(plan.vars["share"], Var::Real(0.25..=0.5))));
}

#[test]
fn fixing_one_variable_or_adding_one_leaves_the_others_as_the_seed_drew_them() {
    for seed in 0..10 {
        let drawn = parse(PLAN, seed, &[]).unwrap();
        let changed =
            parse(&format!("{PLAN}another = {{ choices = [1, 2] }}"), seed, &[("size", "7")]).unwrap();
        assert_eq!((changed.store.nodes, &changed.vars["snapshot"]), (7, &drawn.vars["snapshot"]));
    }
}

#[test]
fn an_expression_can_give_a_model_with_its_settings() {
    let model = |model: &str, vars| {
        let text = format!("workload.model = {model}\n{}", PLAN.replace("etcd", "nats-log"));
        parse(&text, 1, vars).unwrap().workload.model
    };
    assert_eq!(
        model(r#""{{ {'name': 'log', 'topics': batch} }}""#, &[("batch", "2")][..]),
        model("{ name = 'log', topics = 2 }", &[])
    );
}

#[test]
fn a_field_whose_expression_gives_none_has_its_default() {
    let text = format!("workload.value_size = \"{{{{ '1 KiB' if size == 5 else none }}}}\"\n{PLAN}");
    let has_size = |size| parse(&text, 1, &[("size", size)]).unwrap().workload.value_size.is_some();
    assert_eq!(["3", "5"].map(has_size), [false, true]);
}

#[test]
fn a_saved_plan_keeps_its_values_under_another_seed() {
    let drawn = parse(PLAN, 1, &[]).unwrap();
    assert_eq!(parse(&drawn.to_toml().unwrap(), 2, &[]).unwrap().vars, drawn.vars);
}

#[test]
fn the_seed_in_the_file_decides_the_draw() {
    let text = format!("seed = '{{{{ night }}}}'\n{PLAN}night = 4");
    let plan = Plan::parse(&text, Path::new("plan.toml"), &Overrides::default()).unwrap();
    assert_eq!(plan, parse(&text, 4, &[]).unwrap());
}

#[test]
fn a_declaration_that_nothing_can_be_drawn_from_is_refused_at_its_line() {
    for (declaration, advice) in [
        ("{ choices = [] }", "at least one"),
        ("{ choices = [1, 'two'] }", "of one type"),
        ("{ range = [5, 1] }", "[least, most]"),
        ("{ range = [nan, 1.0] }", "[least, most]"),
        ("{ range = [0, 9], scale = 'log' }", "above 0"),
        ("{ range = [1, 9], step = 2 }", "{ range = [least, most] }"),
    ] {
        let plan_error = parse(&format!("{PLAN}wrong = {declaration}"), 1, &[]).unwrap_err();
        assert!(plan_error.to_string().contains(advice) && plan_error.line() == Some(8), "{plan_error}");
    }
}
