//! How each kind of fault is drawn, injected, probed and healed. Kinds that share a mechanism share a module.
//!
//! To add a kind, declare it in the `plan` crate, write its [`Kind`] and [`Mechanism`], and add them to [`kind`] and
//! [`mechanism`].

mod action;
mod clock;
mod connection_reset;
mod cpu;
mod crash_point;
mod disk;
mod link_hold;
mod network;
mod pause;
mod stop;
mod thread_stall;

use std::time::Duration;

use adapters::async_trait;
use anyhow::Result;
use history::NodeId;
use plan::{ActionKind, Between, Fault, FaultKind, Offset, Plan, Shape};
use rand::{Rng, RngCore};
use results::journal::Nodes;
use sandbox::{Circumstance, Condition, Evidence};

use crate::cluster::evidence_at;
use crate::executor::StepContext;
use crate::supervise::holds::Hold;

/// What the scheduler needs to know of a kind. [`plan::Store::max_victims`] and [`Fault::clashes_with`] have the rest.
pub(crate) struct Kind {
    draw: fn(Drawing<'_>) -> Fault<Nodes>,
}

pub(crate) fn kind(kind: FaultKind) -> Kind {
    match kind {
        FaultKind::Partition => network::PARTITION,
        FaultKind::Kill => stop::KILL,
        FaultKind::Pause => pause::KIND,
        FaultKind::ClockJump => clock::CLOCK_JUMP,
        FaultKind::PowerLoss => stop::POWER_LOSS,
        FaultKind::ClockStrobe => clock::CLOCK_STROBE,
        FaultKind::ClientCut => network::CLIENT_CUT,
        FaultKind::PacketLoss => network::PACKET_LOSS,
        FaultKind::Delay => network::DELAY,
        FaultKind::Wipe => stop::WIPE,
        FaultKind::BitFlip => stop::BIT_FLIP,
        FaultKind::Truncate => stop::TRUNCATE,
        FaultKind::CrashPoint => crash_point::KIND,
        FaultKind::SlowDisk => disk::SLOW_DISK,
        FaultKind::DiskError => disk::DISK_ERROR,
        FaultKind::DiskFull => disk::DISK_FULL,
        FaultKind::Action => action::KIND,
        FaultKind::ConnectionReset => connection_reset::KIND,
        FaultKind::ClockRate => clock::CLOCK_RATE,
        FaultKind::LinkHold => link_hold::LINK_HOLD,
        FaultKind::HalfOpen => link_hold::HALF_OPEN,
        FaultKind::CpuStarvation => cpu::STARVATION,
        FaultKind::LostWrite => stop::LOST_WRITE,
        FaultKind::ThreadStall => thread_stall::KIND,
    }
}

/// `seed` decides what is left to the node, such as which bytes are damaged.
pub(crate) fn mechanism(fault: &Fault<Nodes>, all: &Nodes, seed: u64) -> Box<dyn Mechanism> {
    match fault.clone() {
        Fault::Partition(cuts) => Box::new(network::partition(&cuts)),
        Fault::Kill(nodes) => Box::new(stop::kill(nodes)),
        Fault::Pause(nodes) => Box::new(pause::Pause(nodes)),
        Fault::ClockJump { nodes, by } => Box::new(clock::clock_jump(nodes, by)),
        Fault::PowerLoss(nodes) => Box::new(stop::power_loss(nodes, seed)),
        Fault::ClockStrobe { nodes, by, period } => Box::new(clock::clock_strobe(nodes, by, period)),
        Fault::ClientCut(nodes) => Box::new(network::client_cut(&nodes)),
        Fault::PacketLoss { nodes, percent } => Box::new(network::packet_loss(&nodes, all, percent)),
        Fault::Delay { nodes, by } => Box::new(network::delay(&nodes, all, by)),
        Fault::Wipe(nodes) => Box::new(stop::wipe(nodes)),
        Fault::BitFlip { nodes, bits, files } => Box::new(stop::bit_flip(nodes, bits, files, seed)),
        Fault::Truncate { nodes, bytes, files } => Box::new(stop::truncate(nodes, bytes, files, seed)),
        Fault::CrashPoint { nodes, at, except, nth, when, effect } => Box::new(crash_point::CrashPoint::new(
            nodes,
            crash_point::trigger(at, except, nth, when, effect, seed),
        )),
        Fault::SlowDisk { nodes, by } => Box::new(disk::slow_disk(nodes, by)),
        Fault::DiskError { nodes, operation, count, at } => {
            Box::new(disk::disk_error(nodes, operation, count, at))
        }
        Fault::Action { name, nodes } => Box::new(action::Action::new(name, nodes)),
        Fault::DiskFull { nodes, free } => Box::new(disk::disk_full(nodes, free)),
        Fault::ConnectionReset { nodes, of, every } => {
            Box::new(connection_reset::mechanism(nodes, of, every))
        }
        Fault::ClockRate { nodes, percent } => Box::new(clock::clock_rate(nodes, percent)),
        Fault::LinkHold { from, to, one_way, of } => {
            Box::new(link_hold::link_hold(&from, &to, one_way, of, seed))
        }
        Fault::HalfOpen(nodes) => Box::new(link_hold::half_open(&nodes, all, seed)),
        Fault::CpuStarvation { nodes, percent } => Box::new(cpu::starvation(nodes, percent)),
        Fault::LostWrite { nodes, misdirected } => Box::new(stop::lost_write(nodes, misdirected, seed)),
        Fault::ThreadStall { nodes, by } => Box::new(thread_stall::ThreadStall { nodes, longest: by }),
    }
}

/// One fault of `kind` on `victims`, with its size drawn from `rng`. Only a partition uses `shape`.
pub(crate) fn draw(
    plan: &Plan,
    kind: FaultKind,
    victims: Nodes,
    shape: Shape,
    rng: &mut impl Rng,
) -> Fault<Nodes> {
    let tuned_size = plan.faults.tuned_size(kind);
    (self::kind(kind).draw)(Drawing { plan, victims, shape, tuned_size, rng })
}

/// Draws a log-uniform duration, in whole milliseconds.
pub(crate) fn log_uniform(rng: &mut dyn RngCore, least: Duration, most: Duration) -> Duration {
    let [least, most] = [least, most].map(|end| (end.as_millis().max(1) as f64).ln());
    Duration::from_millis(rng.random_range(least..=most).exp().round() as u64)
}

/// The operator action of this `name`, on as many of `victims` as it may take. A restore takes every node.
pub(crate) fn action(plan: &Plan, name: String, victims: Nodes) -> Fault<Nodes> {
    if name == plan::RESTORE {
        return Fault::Action { name, nodes: plan.store.node_ids().collect() };
    }
    let is_backup = name == plan::BACKUP && plan.store.has_restore();
    let most = if is_backup || ActionKind::of(&name).changes_membership() { 1 } else { victims.len() };
    Fault::Action { name, nodes: victims.into_iter().take(most).collect() }
}

struct Drawing<'a> {
    plan: &'a Plan,
    victims: Nodes,
    shape: Shape,
    tuned_size: Option<Between>,
    rng: &'a mut dyn RngCore,
}

impl Drawing<'_> {
    /// Draws a length of time within the plan's `by`, or else within `default`.
    fn size(&mut self, default: Between) -> Duration {
        let Between { least, most } = self.tuned_size.unwrap_or(default);
        log_uniform(self.rng, least, most)
    }

    fn offset(&mut self, default: Between) -> Offset {
        let size = self.size(default).as_nanos() as i64;
        Offset { nanos: if self.rng.random() { size } else { -size } }
    }
}

/// How one fault is injected, probed and healed.
#[async_trait]
pub(crate) trait Mechanism: Send + Sync {
    /// The hold that is taken before the injection, and released after the heal. The release resumes or restarts the
    /// nodes.
    fn hold(&self) -> Option<(Hold, &Nodes)> {
        None
    }

    async fn inject(&self, step: &StepContext<'_>) -> Outcome;

    async fn probe(&self, step: &StepContext<'_>) -> Outcome;

    /// Waits for up to `limit` for a fault that is [`Outcome::NotReached`] to be reached, so that a probe is worthwhile.
    async fn await_effect(&self, _step: &StepContext<'_>, limit: Duration) {
        tokio::time::sleep(limit.min(Duration::from_millis(10))).await;
    }

    /// Whether the store may be affected before a probe has shown that it is. If so, the window opens at the injection.
    fn acts_at_once(&self) -> bool {
        true
    }

    /// Returns `None` if releasing the hold is the whole heal.
    async fn heal(&self, _step: &StepContext<'_>) -> Option<Evidence> {
        None
    }

    /// Whether a probe after the heal can still show that the store reached the fault just before it.
    fn is_probed_after_heal(&self) -> bool {
        false
    }

    /// Removes whatever the fault may have left, however far it got and whichever nemesis injected it. Recovery itself
    /// clears the network's rules, and resumes or restarts every node.
    async fn undo(&self, _step: &StepContext<'_>) -> Result<()> {
        Ok(())
    }
}

/// What an injection or a probe found.
pub(crate) enum Outcome {
    Confirmed(String),
    /// The mechanism is in place, but has not affected the store, which has not yet made the request.
    NotReached(String),
    /// There was nothing to act on, as when another step had stopped every node. It counts as not reached, and no probe
    /// can change that.
    NothingToDo(String),
    /// The mechanism failed.
    Unconfirmed(String),
}

impl From<Evidence> for Outcome {
    fn from(Evidence { confirmed, detail, .. }: Evidence) -> Outcome {
        if confirmed { Outcome::Confirmed(detail) } else { Outcome::Unconfirmed(detail) }
    }
}

impl Outcome {
    fn already_stopped() -> Outcome {
        Outcome::NothingToDo("another fault had stopped these nodes".into())
    }

    /// The outcome of putting a mechanism in place, which the store has yet to meet.
    fn armed(Evidence { confirmed, detail, .. }: Evidence) -> Outcome {
        if confirmed { Outcome::NotReached(detail) } else { Outcome::Unconfirmed(detail) }
    }

    /// Combines one piece of evidence for each of `nodes`. A node that is `excused` need not confirm the fault, but at
    /// least one node must.
    fn at(nodes: &Nodes, answer: Result<Vec<Evidence>>, excused: impl Fn(NodeId) -> bool) -> Outcome {
        let pieces = match answer {
            Ok(pieces) if pieces.len() == nodes.len() => pieces,
            answer => return evidence_at(nodes, answer).into(),
        };
        let is_reached = pieces.iter().any(|piece| piece.confirmed);
        let explanation = |(node, piece): (&NodeId, Evidence)| Evidence {
            confirmed: piece.confirmed || excused(*node),
            ..piece
        };
        match evidence_at(nodes, Ok(nodes.iter().zip(pieces).map(explanation).collect())) {
            Evidence { confirmed: true, detail, .. } if !is_reached => Outcome::NotReached(detail),
            evidence => evidence.into(),
        }
    }
}

async fn act(step: &StepContext<'_>, nodes: &Nodes, action: &sandbox::Action) -> Evidence {
    evidence_at(nodes, step.cluster().act(nodes, action).await)
}

/// Journals which of `nodes` have confirmed in `answer` that they met the fault.
fn note_met(step: &StepContext<'_>, nodes: &Nodes, answer: &Result<Vec<Evidence>>) {
    let met = nodes.iter().zip(answer.iter().flatten()).filter(|(_, piece)| piece.confirmed);
    step.note(|injection| injection.met.extend(met.map(|(node, _)| *node)));
}

/// Probes a fault that a node meets only by a request or a connection of its own. One such node confirms it.
async fn probe_met(step: &StepContext<'_>, nodes: &Nodes, condition: Condition) -> Outcome {
    let answer = step.cluster().probe(nodes, condition).await;
    note_met(step, nodes, &answer);
    Outcome::at(nodes, answer, |_| true)
}

/// After the heal, finds the nodes that met a confirmed fault since its last probe.
async fn note_latecomers(step: &StepContext<'_>, nodes: &Nodes, condition: Condition) {
    if step.read(|injection| !injection.not_reached && injection.met != *nodes) {
        note_met(step, nodes, &step.cluster().probe(nodes, condition).await);
    }
}

fn require(evidence: Evidence) -> Result<()> {
    anyhow::ensure!(evidence.confirmed, evidence.detail);
    Ok(())
}

/// The nodes whose evidence in `answer` has this `circumstance`.
fn reporting(nodes: &Nodes, answer: &Result<Vec<Evidence>>, circumstance: Circumstance) -> Nodes {
    let pieces = nodes.iter().zip(answer.iter().flatten());
    pieces.filter(|(_, piece)| piece.has(circumstance)).map(|(node, _)| *node).collect()
}
