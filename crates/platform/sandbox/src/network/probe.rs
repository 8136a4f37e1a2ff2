//! The probe of one machine's share of the network's rules: datagrams first, and then whatever those could miss.

use std::collections::BTreeSet;
use std::sync::Mutex;

use anyhow::Result;
use history::{NodeId, thousands};

use super::echo::RulesChanged;
use super::{Network, effect, sample, survey};
use crate::address::Endpoint;
use crate::{Evidence, Party, Rule, lock};

/// The survey does not lock the `network`, so that a slow probe does not delay the next fault.
pub fn probe_rules(network: &Mutex<Network>, rules: &[Rule], lost: &BTreeSet<NodeId>) -> Result<Evidence> {
    let (echo, local, nodes, healed) = {
        let network = lock(network);
        effect::validate(rules, network.nodes)?;
        network.send_canaries();
        (network.echo.clone(), network.endpoints(), network.nodes, network.healed.clone())
    };
    let mut paths = match sample::is_sampled(nodes) {
        true => sample::sampled_paths(&local, nodes, rules.iter().chain(&healed), &mut rand::rng()),
        false => sample::all_paths(&local, nodes),
    };
    let is_lost = |end: &Endpoint| matches!(end, Endpoint::Node(node) if lost.contains(node));
    paths.retain(|(here, there, _)| !is_lost(here) && !is_lost(there));
    let mut evidence = match survey::survey(&mut echo.lock_probes(), paths, rules, sample::is_brief(nodes)) {
        Ok(pairs) => node_model::survey::assess(&pairs),
        Err(RulesChanged) => Evidence::unconfirmed("the rules were changed during the probe"),
    };
    if !evidence.confirmed {
        return Ok(evidence);
    }
    let mut network = lock(network);
    if let Some(bypass) = network.find_bypass(rules)? {
        return Ok(Evidence::unconfirmed(bypass));
    }
    network.healed.retain(|rule| !healed.contains(rule));
    if sample::is_sampled(nodes) {
        let all = thousands(sample::count_all_paths(&local, nodes) as u64);
        evidence.detail = format!("rules read back, and pairs sampled from {all}: {}", evidence.detail);
    }
    Ok(evidence)
}

impl Network {
    /// Datagrams sample one protocol, at one moment, by one route.
    fn find_bypass(&mut self, rules: &[Rule]) -> Result<Option<String>> {
        if self.has_lapsed || self.was_tampered_with()? {
            return Ok(Some("something else changed the firewall while rules were in force".to_owned()));
        }
        let local = BTreeSet::from_iter(self.members.keys().map(|member| member.party()));
        let is_local = |rule: &&Rule| rule.parties().any(|party| local.contains(&party));
        if !rules.iter().filter(is_local).eq(self.rules.iter().filter(is_local)) {
            return Ok(Some("a machine was given other rules".to_owned()));
        }
        let has_had_rules = !(self.rules.is_empty() && self.healed.is_empty());
        if has_had_rules && !self.nftables.holds(&self.contents)? {
            return Ok(Some("the firewall's rules read back wrong".to_owned()));
        }
        let named: BTreeSet<Party> = rules.iter().flat_map(Rule::parties).collect();
        for (endpoint, member) in self.members.iter_mut().filter(|(it, _)| named.contains(&it.party())) {
            if let Some(link) = member.links.names()?.difference(&member.born_with).next() {
                return Ok(Some(format!("{endpoint} has a second path, by the link {link}")));
            }
        }
        Ok(self.find_escaped_canary())
    }
}
