//! What is true of every schedule, whatever the seed.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use history::NodeId;
use nemesis::{Schedule, Turn};
use plan::{Fault, Faults, Overrides, Plan, Shape, Target};
use results::journal::Covers;

fn plan(seed: u64, nodes: u16, faults: &str) -> Plan {
    let text = format!(
        r#"seed = {seed}
        workload.duration = "19s"
        store = {{ nodes = {nodes}, port = 1, command = ["db"], adapter.kind = "refstore", tolerates.damaged_disks = 1 }}
        [faults]
        {faults}"#
    );
    Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap()
}

fn every_kind(seed: u64, nodes: u16) -> Plan {
    let kinds = r#"["partition", "kill", "pause", "clock-jump", "power-loss", "clock-strobe", "client-cut",
        "packet-loss", "delay", "wipe", "bit-flip", "truncate"]"#;
    plan(seed, nodes, &format!("overlap = 0.5\nkinds = {kinds}"))
}

#[test]
fn the_seed_alone_decides() {
    let turns = |seed| Schedule::new(&every_kind(seed, 5)).take(50).collect::<Vec<Turn>>();
    assert_eq!(turns(1), turns(1));
    assert_ne!(turns(1), turns(2));
}

#[test]
fn the_first_round_has_every_kind_and_fits_the_shortest_load_that_is_accepted() {
    for seed in 0..200 {
        let plan = every_kind(seed, 5);
        let is_required: Vec<Turn> = Schedule::new(&plan).take_while(|turn| turn.is_required).collect();
        let kinds = is_required.iter().flat_map(|turn| &turn.script.steps).map(|step| step.fault.kind());
        assert_eq!(kinds.collect::<BTreeSet<_>>(), plan.faults.planned_kinds());
        let length: Duration = is_required.iter().map(|turn| turn.quiet + turn.script.length()).sum();
        assert!(length <= plan.workload.duration, "seed {seed} takes {length:?}");
    }
}

/// Those rules forbid faults that hide each other, cuts that cut nothing, and too much damage.
#[test]
fn whatever_is_drawn_obeys_the_rules_for_scripts_that_people_write() {
    for (seed, nodes) in (0..10).flat_map(|seed| [2, 3, 4, 5, 8, 15].map(|nodes| (seed, nodes))) {
        let mut plan = every_kind(seed, nodes);
        let scripts = Schedule::new(&plan).take(60).map(|turn| turn.script).collect();
        plan.faults = Faults { scripts, ..Faults::default() };
        plan.workload.duration = Duration::from_secs(3600);
        if let Err(plan_error) =
            Plan::parse(&plan.to_toml().unwrap(), Path::new("drawn.toml"), &Overrides::default())
        {
            panic!("seed {seed}, {nodes} nodes: {plan_error}");
        }
    }
}

/// For each node, those that it can exchange packets with, itself included.
fn reach(shape: &str, nodes: u16) -> Vec<BTreeSet<NodeId>> {
    let plan = plan(0, nodes, &format!("kinds = [\"partition\"]\nshapes = [\"{shape}\"]"));
    let script = Schedule::new(&plan).next().unwrap().script;
    let binding = script.roles.keys().cloned().zip(plan.store.node_ids()).collect();
    let Fault::Partition(cuts) = script.steps[0].fault.bind(&binding, nodes) else {
        panic!("not a partition")
    };
    let cut = |a, b| cuts.iter().any(|cut| cut.from.contains(&a) && cut.to.contains(&b));
    let all = || plan.store.node_ids();
    all().map(|a| all().filter(|b| !cut(a, *b) && !cut(*b, a)).collect()).collect()
}

#[test]
fn in_a_ring_each_node_reaches_a_majority_of_its_own() {
    for nodes in 4..=16 {
        let reach = reach("ring", nodes);
        assert!(reach.iter().all(|reached| reached.len() > usize::from(nodes / 2)));
        assert_eq!(reach.iter().collect::<BTreeSet<_>>().len(), usize::from(nodes));
    }
}

#[test]
fn across_a_bridge_only_one_node_reaches_all() {
    for nodes in 3..=16 {
        assert_eq!(
            reach("bridge", nodes).iter().filter(|reached| reached.len() == usize::from(nodes)).count(),
            1
        );
    }
}

#[test]
fn the_first_round_has_every_named_target_in_a_shape_that_uses_it_and_every_named_shape() {
    let faults = "kinds = ['partition', 'kill']\noverlap = 0.5\nshapes = ['ring', 'isolate', 'bridge']\n\
        tune.partition.targets = ['one', 'minority']";
    for seed in 0..200 {
        let plan = plan(seed, 5, faults);
        let is_required = Schedule::new(&plan).take_while(|turn| turn.is_required);
        let covered: Vec<Covers> = is_required.flat_map(|turn| turn.covers).collect();
        assert_eq!(covered.len(), 5, "the kill's default targets are not required");
        for target in [Target::One, Target::Minority] {
            assert!(covered.contains(&Covers { target: Some(target), shape: Some(Shape::Isolate) }));
        }
        for shape in [Shape::Ring, Shape::Bridge] {
            assert!(covered.iter().any(|covers| covers.shape == Some(shape)));
        }
    }
}

#[test]
fn targets_and_shapes_are_drawn_apart_and_every_pair_comes_first_on_some_seed() {
    let faults = "kinds = ['partition']\nshapes = ['isolate', 'one-way', 'bridge']\n\
        tune.partition.targets = ['leader', 'minority', 'one']";
    let pairs = |seed, turns| -> BTreeSet<String> {
        Schedule::new(&plan(seed, 5, faults)).take(turns).map(|turn| format!("{:?}", turn.covers)).collect()
    };
    assert!((0..50).all(|seed| pairs(seed, 120).len() == 9));
    assert_eq!((0..200).flat_map(|seed| pairs(seed, 1)).collect::<BTreeSet<_>>().len(), 9);
}

#[test]
fn a_quarter_of_the_seeds_make_the_second_default_partition_one_way() {
    let is_one_way = |seed: &u64| {
        let second = Schedule::new(&plan(*seed, 5, "kinds = ['partition']")).nth(1).unwrap();
        matches!(&second.script.steps[0].fault, Fault::Partition(cuts) if cuts[0].one_way)
    };
    assert!((70..130).contains(&(0..400).filter(is_one_way).count()));
}

/// The first two would be injected late, and another step would wait 30 s for them. The rest would hang the nemesis.
#[test]
fn a_script_is_refused_if_a_step_ends_before_it_begins_or_waits_for_its_own_end() {
    let refusal = |cues: [&str; 4]| {
        let [a, b, c, d] = cues;
        let text = format!(
            "workload.duration = '1h'\nstore = {{ nodes = 5, port = 1, command = ['db'], adapter.kind = 'refstore' }}
            faults.scripts = [{{ name = 'test', steps = [
                {{ name = 'a', at = '{a}', until = '{b}', fault.pause = 'n1' }},
                {{ name = 'b', at = '{c}', until = '{d}', fault.kill = 'n2' }}] }}]"
        );
        Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).err().map(|error| error.to_string())
    };
    for (cues, why) in [
        (["0s", "200ms", "a.end + 500ms", "100ms"], "no later than `at`"),
        (["0s", "2s", "a.start + 1s", "1s"], "no later than `at`"),
        (["a.end", "b.start + 2s", "0s", "1s"], "would never come"),
        (["b.end", "30s", "a.end", "20s"], "would never come"),
    ] {
        assert!(refusal(cues).is_some_and(|it| it.contains(why)), "{cues:?}: {:?}", refusal(cues));
    }
    assert_eq!(refusal(["0s", "2s", "a.start + 1s", "3s"]), None);
    assert_eq!(refusal(["0s", "b.start", "a.start + 1s", "b.start + 1s"]), None);
}
