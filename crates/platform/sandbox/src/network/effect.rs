//! The effect of a list of rules on one direction between two endpoints.

use std::time::Duration;

use anyhow::{Result, ensure};

use crate::address::Endpoint;
use crate::{Effect, HoldScope, MAX_NODES, Party, Rule};

pub const MAX_RULES: usize = 256;
const MIN_LOSS: f64 = 0.001;
const LONGEST_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkEffect {
    pub cut: bool,
    /// Whether the whole link is held.
    pub held: bool,
    pub loss: f64,
    pub delay: Duration,
}

impl LinkEffect {
    pub fn of(from: Endpoint, to: Endpoint, rules: &[Rule]) -> LinkEffect {
        let mut effect = LinkEffect::default();
        for rule in rules.iter().filter(|rule| rule.covers(from, to)) {
            match rule.effect {
                Effect::Cut => effect.cut = true,
                Effect::Hold { scope, .. } => effect.held |= scope == HoldScope::Link,
                Effect::Loss(share) => effect.loss += (1.0 - effect.loss) * share,
                Effect::Delay(delay) => effect.delay = effect.delay.max(delay),
            }
        }
        effect
    }

    pub fn may_drop(self) -> bool {
        self.cut || self.loss > 0.0
    }

    pub fn is_silent(self) -> bool {
        self.cut || self.held
    }

    /// The longest that `rules` delay anything that `from` sends.
    pub fn longest_delay(from: Endpoint, rules: &[Rule]) -> Duration {
        let delay = |rule: &Rule| if let Effect::Delay(delay) = rule.effect { Some(delay) } else { None };
        rules
            .iter()
            .filter(|rule| rule.from.contains(&from.party()))
            .filter_map(delay)
            .max()
            .unwrap_or_default()
    }
}

/// Refuses rules that could not be carried out, or could not be confirmed in a reasonable time.
pub fn validate(rules: &[Rule], nodes: u16) -> Result<()> {
    ensure!(rules.len() <= MAX_RULES, "more than {MAX_RULES} network rules at once");
    for rule in rules {
        for side in [&rule.from, &rule.to] {
            ensure!(side.len() <= usize::from(MAX_NODES) + 1, "a network rule names too many parties");
            for party in side {
                if let Party::Node(node) = party {
                    ensure!(node.0 < nodes, "a network rule names {node}, but there are {nodes} nodes");
                }
            }
        }
        match rule.effect {
            Effect::Cut => {}
            Effect::Hold { .. } => {
                ensure!(
                    !rule.from.iter().chain(&rule.to).any(|party| *party == Party::Clients),
                    "only links between nodes can be held"
                )
            }
            Effect::Loss(share) => {
                ensure!((MIN_LOSS..=1.0).contains(&share), "a loss must be from {MIN_LOSS} to 1, not {share}")
            }
            Effect::Delay(delay) => {
                ensure!(delay <= LONGEST_DELAY, "a delay must be at most {LONGEST_DELAY:?}")
            }
        }
    }
    Ok(())
}
