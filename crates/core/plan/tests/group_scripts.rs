//! Scripts that have roles in one group, and name the nodes of another.

use std::path::Path;

use plan::{Overrides, Plan};

/// n1 is `meta`, and n2 and n3 are `data`.
fn parse(script: &str, steps: &str) -> Result<Plan, String> {
    let text = format!(
        "store = {{ port = 7, adapter.kind = 'refstore', groups = [
            {{ name = 'meta', nodes = 1, serves = false, command = ['meta'] }},
            {{ name = 'data', nodes = 2, command = ['data'] }},
        ] }}
        network = {{ regions.us.nodes = 'n1', regions.eu.nodes = 'n2 n3', between_regions.delay = '1ms' }}
        [[faults.scripts]]
        name = 'it'
        {script}
        steps = [{steps}]"
    );
    Plan::parse(&text, Path::new("db.toml"), &Overrides::default()).map_err(|error| error.to_string())
}

const IN_DATA: &str = "group = 'data'\nroles.F = 'follower'";

fn kill(nodes: &str) -> String {
    format!("{{ at = '0s', until = '1s', fault.kill = '{nodes}' }}")
}

#[test]
fn a_node_or_a_region_outside_the_group_is_never_a_role() {
    for other in ["n1", "us"] {
        let cut =
            format!("{{ at = '2s', until = '3s', fault.partition = [{{ from = 'F', to = '{other}' }}] }}");
        parse(IN_DATA, &[kill(other), kill("F"), cut].join(", ")).unwrap();
    }
}

#[test]
fn a_node_that_a_role_may_fall_on_is_refused() {
    let too_many = "group = 'meta'\nroles = { F = 'any', G = 'any' }";
    for (script, nodes) in
        [(IN_DATA, "F n3"), (IN_DATA, "F eu"), ("roles.F = 'follower'", "F n1"), (too_many, "F n3")]
    {
        let error = parse(script, &kill(nodes)).unwrap_err();
        assert!(error.contains("a role might be bound"), "{error}");
    }
}
