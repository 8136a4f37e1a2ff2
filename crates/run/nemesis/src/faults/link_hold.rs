//! The faults that keep packets back until their heal. Each counts once it has kept one of the store's own.
//!
//! Neither needs an `undo`: recovery clears the network's rules, and that releases what they held.

use std::time::Duration;

use adapters::async_trait;
use plan::{Fault, HoldScope};
use rand::Rng;
use rand::seq::IndexedRandom;
use results::journal::{Injection, Nodes};
use sandbox::{Action, Condition, Effect, Evidence, HoldState, Resets, Rule};

use super::network::LinkRules;
use super::{Drawing, Kind, Mechanism, Outcome, act, note_met, probe_met};
use crate::cluster::network::parties;
use crate::cluster::{evidence_at, together};
use crate::executor::StepContext;

/// `link-hold`: packets between nodes arrive only at the heal, after newer ones that took another way.
pub(super) const LINK_HOLD: Kind = Kind { draw: draw_link_hold };

fn draw_link_hold(Drawing { plan, victims, rng, .. }: Drawing<'_>) -> Fault<Nodes> {
    let others: Nodes = plan.store.node_ids().filter(|node| !victims.contains(node)).collect();
    let (from, to) = if rng.random_bool(0.7) { (victims, others) } else { (others, victims) };
    // A store that speaks UDP, or connects for each message, meets only the first.
    let scopes = [HoldScope::Link, HoldScope::Link, HoldScope::OpenConnections, HoldScope::OneConnection];
    let of = scopes.choose(rng).copied().unwrap_or_default();
    Fault::LinkHold { from, to, one_way: rng.random_bool(0.7), of }
}

pub(super) struct LinkHold {
    id: u64,
    senders: Nodes,
    rules: LinkRules,
}

/// No other hold that is in force may have this `id`.
pub(super) fn link_hold(from: &Nodes, to: &Nodes, one_way: bool, of: HoldScope, id: u64) -> LinkHold {
    let scope = match of {
        HoldScope::Link => sandbox::HoldScope::Link,
        HoldScope::OpenConnections => sandbox::HoldScope::OpenConnections,
        HoldScope::OneConnection => sandbox::HoldScope::OneConnection,
    };
    let rule = |from, to| Rule { from: parties(from), to: parties(to), effect: Effect::Hold { id, scope } };
    match one_way {
        true => LinkHold { id, senders: from.clone(), rules: LinkRules(vec![rule(from, to)]) },
        false => LinkHold { id, senders: from | to, rules: LinkRules(vec![rule(from, to), rule(to, from)]) },
    }
}

impl LinkHold {
    fn condition(&self, state: HoldState) -> Condition {
        Condition::Hold { id: self.id, state }
    }

    /// Held packets are counted by sender, so only then do the counts show which victims met the hold.
    fn are_victims_the_senders(&self, step: &StepContext<'_>) -> bool {
        step.read(Injection::nodes) == self.senders
    }

    /// A hold that the store has `met` is confirmed only if nothing gets round it. One that it has not met is probed every
    /// few milliseconds, which is too often for a survey.
    async fn confirm(&self, step: &StepContext<'_>, met: Outcome) -> Outcome {
        let Outcome::Confirmed(held) = met else { return met };
        match self.rules.probe(step).await {
            Outcome::Confirmed(survey) => Outcome::Confirmed(format!("{held}; {survey}")),
            failed => failed,
        }
    }
}

#[async_trait]
impl Mechanism for LinkHold {
    async fn inject(&self, step: &StepContext<'_>) -> Outcome {
        match self.rules.inject(step).await {
            Outcome::Confirmed(survey) => Outcome::NotReached(survey),
            failed => failed,
        }
    }

    async fn probe(&self, step: &StepContext<'_>) -> Outcome {
        let answer = step.cluster().probe(&self.senders, self.condition(HoldState::HasPackets)).await;
        if self.are_victims_the_senders(step) && answer.iter().flatten().any(|piece| piece.confirmed) {
            note_met(step, &self.senders, &answer);
            // A live sender may have nothing for these links, as a Raft follower has nothing for other followers.
            let live = &self.senders - &step.holds().held_nodes();
            step.note(|injection| injection.met.extend(live));
        }
        self.confirm(step, Outcome::at(&self.senders, answer, |_| true)).await
    }

    async fn heal(&self, step: &StepContext<'_>) -> Option<Evidence> {
        let survey = self.rules.heal(step).await?;
        if !survey.confirmed {
            return Some(survey);
        }
        let answer = step.cluster().probe(&self.senders, self.condition(HoldState::Released)).await;
        Some(together([evidence_at(&self.senders, answer), survey]))
    }

    fn is_probed_after_heal(&self) -> bool {
        true
    }
}

/// `half-open`: some nodes' connections are aborted, and the resets that would tell their peers are held.
pub(super) const HALF_OPEN: Kind = Kind { draw: |drawing| Fault::HalfOpen(drawing.victims) };

pub(super) struct HalfOpen(LinkHold);

pub(super) fn half_open(nodes: &Nodes, all: &Nodes, id: u64) -> HalfOpen {
    HalfOpen(link_hold(nodes, &(all - nodes), true, HoldScope::OpenConnections, id))
}

#[async_trait]
impl Mechanism for HalfOpen {
    async fn inject(&self, step: &StepContext<'_>) -> Outcome {
        let once = Resets { of_nodes: true, of_clients: false, every: Duration::MAX };
        match self.0.inject(step).await {
            Outcome::NotReached(_) => {
                Outcome::armed(act(step, &self.0.senders, &Action::ResetConnections(once)).await)
            }
            failed => failed,
        }
    }

    async fn probe(&self, step: &StepContext<'_>) -> Outcome {
        let met = probe_met(step, &self.0.senders, self.0.condition(HoldState::HasResets)).await;
        self.0.confirm(step, met).await
    }

    async fn heal(&self, step: &StepContext<'_>) -> Option<Evidence> {
        self.0.heal(step).await
    }

    fn is_probed_after_heal(&self) -> bool {
        true
    }
}
