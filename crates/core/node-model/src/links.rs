//! The effect of a list of rules on one direction between two endpoints.

use std::time::Duration;

use anyhow::{Result, ensure};

use fault_protocol::{Effect, Endpoint, HoldScope, MAX_NODES, Party, Rule, StandingLink};

pub const MAX_RULES: usize = 256;
const MIN_LOSS: f64 = 0.001;
const MIN_BITS_PER_SECOND: u64 = 1_000_000;
const LONGEST_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkEffect {
    pub cut: bool,
    /// Whether the whole link is held.
    pub held: bool,
    pub loss: f64,
    /// What faults add to the standing link's delay.
    pub delay: Duration,
    pub standing: StandingLink,
    /// The first sender and the first receiver of the standing link, which tell it from any other.
    pub standing_id: Option<(Party, Party)>,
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
                Effect::Standing(link) => {
                    (effect.standing, effect.standing_id) = (link, Some((rule.from[0], rule.to[0])))
                }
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

    pub fn has_fault(self) -> bool {
        self.may_drop() || self.held || !self.delay.is_zero()
    }

    pub fn total_delay(self) -> Duration {
        self.standing.delay + self.delay
    }

    /// The longest that `rules` delay anything that `from` sends.
    pub fn longest_delay(from: Endpoint, rules: &[Rule]) -> Duration {
        let (mut standing, mut added) = (Duration::ZERO, Duration::ZERO);
        for rule in rules.iter().filter(|rule| rule.from.contains(&from.party())) {
            match rule.effect {
                Effect::Standing(link) => standing = standing.max(link.delay),
                Effect::Delay(delay) => added = added.max(delay),
                _ => {}
            }
        }
        standing + added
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
            Effect::Standing(StandingLink { delay, bits_per_second }) => ensure!(
                delay <= LONGEST_DELAY
                    && bits_per_second.is_none_or(|rate| rate.get() >= MIN_BITS_PER_SECOND),
                "a link must have a delay of at most {LONGEST_DELAY:?}, and at least {MIN_BITS_PER_SECOND} bit/s"
            ),
        }
    }
    Ok(())
}
