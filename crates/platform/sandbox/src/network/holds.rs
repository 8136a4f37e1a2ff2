//! The probes of a hold.
//!
//! A survey's datagrams can't test a hold that takes only some connections, nor its release. So each sender also sends a
//! canary, which the hold takes whatever its scope. No canary may be answered while the hold is in force, and one must be
//! answered after the release, which sends it behind the store's own packets.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Result;
use history::{NodeId, count};

use super::relay::HeldCounts;
use super::{Network, sample};
use crate::address::Endpoint;
use crate::{Evidence, HoldState, Rule, lock, wait};

const REPEAT_INTERVAL: Duration = Duration::from_millis(250);

/// Probes what the hold with this `id` has done to the packets of `sender`.
pub fn probe_hold(network: &Mutex<Network>, id: u64, sender: NodeId, state: HoldState) -> Result<Evidence> {
    let sender = Endpoint::Node(sender);
    let (HeldCounts { packets, resets }, has_canary) = match &lock(network).relay {
        Some((_, relay)) => (relay.counts(id, sender), relay.has_canary(id, sender)),
        None => Default::default(),
    };
    let evidence = |confirmed, detail: String| Ok(Evidence::new(confirmed, detail));
    match state {
        HoldState::HasPackets => evidence(packets > 0, format!("{} held", count(packets, "packet"))),
        HoldState::HasResets => {
            evidence(resets > 0, format!("{} kept from the peers", count(resets, "reset")))
        }
        HoldState::Released if packets == 0 => evidence(true, "there was nothing to release".into()),
        HoldState::Released if has_canary && await_canary(network, id, sender)? => {
            evidence(true, format!("{} released, and a canary behind them arrived", count(packets, "packet")))
        }
        HoldState::Released => evidence(false, "no canary that was held has arrived".into()),
    }
}

fn await_canary(network: &Mutex<Network>, id: u64, sender: Endpoint) -> Result<bool> {
    let mut repeat_at = Instant::now() + REPEAT_INTERVAL;
    wait::until(|| {
        let network = lock(network);
        if let Some((_, relay)) = network.relay.as_ref().filter(|_| repeat_at <= Instant::now()) {
            relay.repeat_canaries(id)?;
            repeat_at = Instant::now() + REPEAT_INTERVAL;
        }
        Ok(network.echo.is_canary_answered(id, sender))
    })
}

impl Network {
    /// Call it before a survey, whose end then shows that each canary has been answered or is held.
    pub(super) fn send_canaries(&self) {
        for (index, (id, sender, rule)) in self.held_senders().enumerate() {
            let (later, first) = rule.to.split_at(index % rule.to.len().max(1));
            let receivers = first.iter().chain(later).filter_map(sample::node_of).filter(|it| *it != sender);
            let wanted = if sample::is_sampled(self.nodes) { 1 } else { usize::MAX };
            receivers.take(wanted).for_each(|receiver| self.echo.send_canary(id, sender, receiver));
        }
    }

    pub(super) fn find_escaped_canary(&self) -> Option<String> {
        let (_, sender, _) =
            self.held_senders().find(|(id, sender, _)| self.echo.is_canary_answered(*id, *sender))?;
        Some(format!("a canary from {sender} was not held"))
    }

    fn held_senders(&self) -> impl Iterator<Item = (u64, Endpoint, &Rule)> {
        let holds = self.rules.iter().filter_map(|rule| Some((rule.hold()?.0, rule)));
        holds.flat_map(|(id, rule)| {
            let senders = self.members.keys().filter(|sender| rule.from.contains(&sender.party()));
            senders.map(move |sender| (id, *sender, rule))
        })
    }
}
