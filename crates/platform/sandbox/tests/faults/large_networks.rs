//! The probes of a cluster that has too many pairs to send each a burst, or to try them all.

use history::NodeId;
use sandbox::{ClientId, Effect, HoldScope, Party, Rule};

use crate::network::{enforce, hub_cutting, rule, split};
use crate::rig::*;

#[test]
fn sampled_probes_confirm_each_effect_and_find_one_node_that_escapes_it() {
    // Only this test has so many nodes, so only its hub names the last.
    let (rig, last) = (Rig::running(36, script(IDLE)), NodeId(35));
    rig.sandbox.add_client(ClientId(0)).unwrap();
    let (nodes, probe) = (rig.sandbox.nodes(), |rules: &[Rule]| rig.sandbox.probe_network(rules).unwrap());
    let (one, other) = nodes.split_at(18);
    let delay = Effect::Delay(std::time::Duration::from_millis(2));
    for effect in [Effect::Loss(0.1), delay, Effect::Hold { id: 1, scope: HoldScope::Link }] {
        enforce(&[&rig], &[rule(one, other, effect)]);
    }
    enforce(&[&rig], &[Rule { from: vec![Party::Node(N2)], to: vec![Party::Clients], effect: Effect::Cut }]);

    let halves = split(one, other);
    enforce(&[&rig], &halves);
    let seen = probe(&halves).detail;
    assert!(seen.contains("pairs sampled from 1,332: 76 pairs answered and 72 were silent"), "{seen}");
    // The first set has the senders of the first rule.
    within(&hub_cutting(last), || shell("nft delete element bridge faultline set1 '{ 198.18.0.7 }'"));
    assert_refuted(probe(&halves), "crossed the cut: n7→");

    // A machine that has missed the heal of a cut between two nodes, which a sample of all pairs would seldom find.
    enforce(&[&rig], &split(&[N1], &[N2]));
    assert!(!probe(&[]).confirmed);

    // Something else goes on dropping that pair's packets after the heal.
    let rule =
        "table ip t { chain c { type filter hook input priority 0; ip saddr 198.18.0.2 @th,64,8 0 drop; }; }";
    within(&rig.network_of(N1), || shell(&format!("nft '{rule}'")));
    rig.sandbox.set_network(&[]).unwrap();
    assert_refuted(probe(&[]), "no rule for it: n2→n1");
}

#[test]
fn a_brief_probe_tries_every_pair_and_finds_one_that_drops_packets_with_no_rule() {
    let rig = Rig::running(9, script(IDLE));
    let (nodes, probe) = (rig.sandbox.nodes(), |rules: &[Rule]| rig.sandbox.probe_network(rules).unwrap());
    let rules = split(&nodes[7..8], &nodes[8..]);
    enforce(&[&rig], &rules);
    let seen = probe(&rules).detail;
    assert!(seen.contains("70 pairs answered and 2 were silent"), "{seen}");
    assert_refuted(probe(&[]), "no rule for it: n8→n9, n9→n8");
    assert_refuted(probe(&[rules, split(&[N1], &[N2])].concat()), "crossed the cut: n1→n2, n2→n1");
}
