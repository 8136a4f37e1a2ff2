//! Incidents that fall within the tester's recovery from another, or within a cluster's start.

use std::sync::Arc;
use std::time::Duration;

use agent::SurvivingState;
use coordination::RoleKind;
use coordination::timeouts::AGENT_LEASE_TTL;
use history::{Interval, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;
use results::Phase;
use results::event_log::{EventLog, RunEvent, ServiceEvent};
use tokio::time::sleep;
use verdict::Verdict;

use super::failures::{Failure, Injector, Scenario};
use super::fleet::{Defect, MACHINES, NODES};
use super::nodes::Node;
use super::{Outcome, few_seeds, half_the_seeds, passed, simulate_all};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overlap {
    /// The host kills a store or an init, or a node's machine fails, while the first or a fresh cluster starts.
    FalseStart,
    /// The host kills a store at every start.
    OnlyFalseStarts,
    /// One store crashes at the start, and the host kills another.
    CrashInFalseStart,
    /// A node's machine is lost while another node has a fault, whose agent then refuses heals for so many seconds.
    RefusedHeal(u64),
    /// A driver's machine is lost while every other agent is slow, and has just lost a role.
    LossAmongBusyMachines,
    /// The machines of two of the three nodes are lost.
    LostMajority,
    /// A node's machine reboots or is lost for good, within a few messages of the last final read.
    LossAfterFinalReads,
    /// A node's machine reboots in the final reads, and the leading controller is killed while the node is created again.
    FailoverDuringLateRestart,
    /// A node refuses the final reads until the restart that it is owed for a disk fault, and the leading controller is
    /// killed before it hears of that restart.
    FailoverDuringOwedRestart,
}

impl Injector {
    pub async fn inflict_overlap(self: Arc<Self>, overlap: Overlap) {
        let (fleet, network) = (&self.fleet, &self.fleet.network);
        match overlap {
            Overlap::FalseStart => {
                if self.chance(0.5) {
                    self.await_phase(Phase::Loading).await;
                    sleep(self.up_to(10)).await;
                    tokio::spawn(self.clone().inflict(Failure::Lose(0)));
                    self.await_phase(Phase::Replacing).await;
                }
                self.await_a_start().await;
                let node = network.state().rng.random_range(0..NODES);
                let reboot = Failure::Reboot(node, AGENT_LEASE_TTL + self.up_to(10), SurvivingState::Nothing);
                let failures =
                    [Failure::KillStore(node), Failure::KillInit(node), Failure::Lose(node), reboot];
                let failure = failures.choose(&mut network.state().rng).unwrap().clone();
                self.clone().inflict(failure).await;
            }
            Overlap::OnlyFalseStarts => loop {
                self.await_a_start().await;
                self.clone().inflict(Failure::KillStore(0)).await;
            },
            Overlap::CrashInFalseStart => {
                self.await_a_start().await;
                self.clone().inflict(Failure::CrashNode(1)).await;
                self.clone().inflict(Failure::KillStore(2)).await;
            }
            Overlap::RefusedHeal(seconds) => {
                self.await_phase(Phase::Loading).await;
                let faulty = loop {
                    match fleet.oracle.faulty_node() {
                        Some(node) => break node,
                        None => network.after_messages(1).await,
                    }
                };
                let refusal = Failure::BreakAgent(faulty, Defect::RefusesHeals, Duration::from_secs(seconds));
                let loss = Failure::Lose((faulty + 1) % NODES);
                tokio::join!(self.clone().inflict(refusal), self.clone().inflict(loss));
            }
            Overlap::LostMajority => {
                self.await_phase(Phase::Loading).await;
                sleep(Duration::from_secs(1) + self.up_to(10)).await;
                tokio::join!(self.clone().inflict(Failure::Lose(0)), self.clone().inflict(Failure::Lose(1)));
            }
            Overlap::LossAfterFinalReads => {
                self.await_phase(Phase::Reading).await;
                while self.record.lock().final_reads.values().any(Option::is_none) {
                    network.after_messages(1).await;
                }
                let messages = network.state().rng.random_range(1..60);
                network.after_messages(messages).await;
                let reboot = Failure::Reboot(0, AGENT_LEASE_TTL + self.up_to(10), SurvivingState::Disk);
                self.clone().inflict(if self.chance(0.5) { reboot } else { Failure::Lose(0) }).await;
            }
            Overlap::FailoverDuringLateRestart => {
                self.await_phase(Phase::Reading).await;
                self.clone().inflict(Failure::Reboot(0, AGENT_LEASE_TTL, SurvivingState::Disk)).await;
                sleep(self.up_to(3)).await;
                let leader = fleet.oracle.leader(RoleKind::Controller).unwrap();
                self.clone().inflict(Failure::Kill(leader)).await;
            }
            Overlap::FailoverDuringOwedRestart => {
                self.record.lock().refuses_final_reads = true;
                while self.record.lock().reconnects == 0 {
                    network.after_messages(1).await;
                }
                sleep(Duration::from_secs(1)).await;
                let (log, now) = (fleet.log.lock().open("nemesis-0"), network.now());
                let (nodes, follows_later_fault) = ([NodeId(0)].into(), false);
                let restart = ServiceEvent::RestartedAfterDiskFault { nodes, follows_later_fault };
                log.append(Interval { from: now, until: now }, RunEvent::Service(restart));
                log.flush().await.unwrap();
                fleet.end_process(&fleet.oracle.leader(RoleKind::Controller).unwrap(), "it was killed");
                self.record.lock().refuses_final_reads = false;
            }
            Overlap::LossAmongBusyMachines => {
                self.await_phase(Phase::Loading).await;
                let leader = fleet.oracle.leader(RoleKind::Controller).unwrap();
                for machine in NODES + 1..MACHINES {
                    fleet.hosts()[machine].defect = Some(Defect::IsBusy);
                    let is_there =
                        |name: &_| *name != leader && network.state().processes[name].machine == machine;
                    fleet.end_process(
                        &self.live_roles(None).into_iter().rfind(is_there).unwrap(),
                        "it was killed",
                    );
                }
                self.clone().inflict(Failure::Lose(NODES)).await;
            }
        }
    }

    async fn await_a_start(&self) {
        let runs = |node: usize| self.fleet.hosts()[node].node.as_ref().is_some_and(Node::is_running);
        while self.fleet.oracle.phase() != Phase::Starting || !(0..NODES).all(runs) {
            self.fleet.network.after_messages(1).await;
        }
    }
}

fn is_invalid(outcome: &Outcome, reason: &str) -> bool {
    outcome.verdict == Some(Verdict::Invalid) && outcome.reasons.iter().any(|why| why.contains(reason))
}

#[test]
fn a_run_passes_although_an_incident_disturbs_a_clusters_start() {
    simulate_all(Scenario::Overlap(Overlap::FalseStart), half_the_seeds(), |outcome| {
        passed(outcome) && outcome.log.iter().any(|line| line.contains("so the cluster was set up again"))
    });
}

#[test]
fn a_run_passes_although_a_nodes_machine_is_lost_after_its_last_final_read() {
    simulate_all(Scenario::Overlap(Overlap::LossAfterFinalReads), half_the_seeds(), passed);
}

#[test]
fn a_run_passes_although_its_leader_is_lost_while_a_node_is_restarted_in_the_final_reads() {
    simulate_all(Scenario::Overlap(Overlap::FailoverDuringLateRestart), half_the_seeds(), passed);
}

#[test]
fn final_reads_that_needed_an_owed_restart_are_not_held_against_the_next_controller() {
    simulate_all(Scenario::Overlap(Overlap::FailoverDuringOwedRestart), few_seeds(), passed);
}

#[test]
fn a_cluster_is_set_up_again_only_a_few_times() {
    let has_ended = |outcome: &Outcome| is_invalid(outcome, "4 starts in a row");
    simulate_all(Scenario::Overlap(Overlap::OnlyFalseStarts), few_seeds(), has_ended);
}

#[test]
fn no_false_start_hides_a_crash() {
    let is_found =
        |outcome: &Outcome| outcome.reasons.iter().any(|why| why.contains("n2") && why.contains("SIGSEGV"));
    simulate_all(Scenario::Overlap(Overlap::CrashInFalseStart), few_seeds(), is_found);
}

/// The oracle checks that a pass has no final read under a fault.
#[test]
fn the_survivors_final_reads_wait_until_their_heal_is_confirmed() {
    simulate_all(Scenario::Overlap(Overlap::RefusedHeal(150)), few_seeds(), passed);
    simulate_all(Scenario::Overlap(Overlap::RefusedHeal(800)), few_seeds(), |outcome| {
        is_invalid(outcome, "were not seen to be healed")
    });
}

/// One role of each slot may be sent there before anything shows that the machine is dead.
#[test]
fn a_role_is_not_placed_on_a_dead_machine_again_because_the_others_are_slow() {
    simulate_all(Scenario::Overlap(Overlap::LossAmongBusyMachines), few_seeds(), |outcome| {
        let is_repeated = |line: &String| line.contains("on m3 was lost") && line.contains("on m3 took over");
        passed(outcome) && !outcome.log.iter().any(is_repeated)
    });
}

#[test]
fn a_run_whose_survivors_cannot_be_read_is_invalid_and_names_the_lost_nodes() {
    simulate_all(Scenario::Overlap(Overlap::LostMajority), few_seeds(), |outcome| {
        is_invalid(outcome, "after an incident had taken n1 n2")
    });
}
