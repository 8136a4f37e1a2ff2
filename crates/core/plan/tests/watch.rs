//! Plans of the `watch` model that no correct store could pass.

use std::path::Path;

use plan::{Overrides, Plan};

fn parse(nodes: u16, model: &str, rest: &str) -> Result<Plan, String> {
    let text = format!(
        "store.nodes = {nodes}\nstore.port = 7\nstore.command = ['db']\nstore.adapter.kind = 'etcd'
        workload = {{ model = '{model}', duration = '5m' }}\n{rest}"
    );
    Plan::parse(&text, Path::new("db.toml"), &Overrides::default()).map_err(|it| it.to_string())
}

#[test]
fn some_fault_must_leave_a_node_that_can_deliver_an_event() {
    assert!(parse(1, "watch", "faults.kinds = ['kill']").unwrap_err().contains("leaves the only node dead"));
    parse(
        1,
        "watch",
        "faults.scripts = [{ name = 'kill', steps = [{ at = '0s', until = '1s', fault.kill = 'n1' }] }]",
    )
    .unwrap();
    for (nodes, model, kinds) in
        [(1, "watch", "'kill', 'pause'"), (1, "watch", ""), (3, "watch", "'kill'"), (1, "register", "'kill'")]
    {
        parse(nodes, model, &format!("faults.kinds = [{kinds}]")).unwrap();
    }
}

#[test]
fn the_adapters_compaction_is_drawn_only_if_the_plan_names_it() {
    let compacts = |model, rest| parse(3, model, rest).unwrap().store.action_names().contains("compact");
    assert!(!compacts("watch", "faults.kinds = ['action']"));
    assert!(compacts("register", "faults.kinds = ['action']"));
    assert!(compacts("watch", "store.actions.compact = {}"));
}
