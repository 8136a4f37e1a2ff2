//! What is left of a run's failures and segments, if it loses a machine or dies at the worst moment.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use agent::{FileInfo, RelativePath, SurvivingState};
use analysis::streaming::Share;
use coordination::RoleKind;
use coordination::timeouts::AGENT_LEASE_TTL;
use history::{Anomaly, Interval, NodeId};
use live_check::Confirmed;
use results::Phase;
use results::event_log::{EventLog, ProcessEvent, ReplyEvent, RunEvent};
use results::health::{Cause, HostProblem, Problem};
use tokio::time::sleep;
use verdict::{CheckConfig, RunDir, Violation};

use super::failures::{Failure, Injector, Scenario};
use super::fleet::MACHINES;
use super::network::{at_once, read};
use super::{few_seeds, passed, simulate_all};
use crate::{STATUS, fallback_copies};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Case {
    /// The copies are read as soon as a status shows the failure.
    AnnouncedCrash,
    AnnouncedViolation,
    /// A node is destroyed with its disk as soon as the leader has a violation saved, which is before any status shows it.
    ViolationBeforeLoss,
    /// A host's disk has filled up before the violation.
    ExcusedViolation,
    /// A driver logs a reply that it could not read.
    LostReply,
    /// The leader's machine is lost for good just as the leader has ended a segment.
    LeaderLostWithSegment,
    /// The standby saves nothing until 8 s after a violation.
    ViolationWithSlowStandby,
    /// The standby never copies an ended segment.
    SegmentWithSlowStandby,
}

impl Injector {
    pub(super) async fn test_copies(self: Arc<Self>, case: Case) {
        let (fleet, network) = (&self.fleet, &self.fleet.network);
        self.await_phase(Phase::Loading).await;
        sleep(self.up_to(8)).await;
        match case {
            Case::AnnouncedCrash => self.crash_once(1).await,
            Case::SegmentWithSlowStandby => {
                self.record.lock().is_standby_slow = true;
                return self.inflict(Failure::Reboot(0, AGENT_LEASE_TTL, SurvivingState::Nothing)).await;
            }
            Case::AnnouncedViolation
            | Case::ViolationBeforeLoss
            | Case::ViolationWithSlowStandby
            | Case::ExcusedViolation => {
                self.record.lock().is_standby_slow = case == Case::ViolationWithSlowStandby;
                let record = self.record.clone();
                tokio::spawn(async move {
                    sleep(Duration::from_secs(8)).await;
                    record.lock().is_standby_slow = false;
                });
                if case == Case::ExcusedViolation {
                    let (log, now) = (fleet.log.lock().open("controller-9"), network.now());
                    let found =
                        HostProblem { problem: Problem::new(Cause::DiskFull, ""), after: None, until: None };
                    let events = [
                        ProcessEvent::HostChecked { machine: "other".into(), nodes: vec![NodeId(0)] },
                        ProcessEvent::HostProblem { machine: "other".into(), found },
                    ];
                    for event in events {
                        log.append(Interval { from: now, until: now }, RunEvent::Process(event));
                    }
                    log.flush().await.unwrap();
                }
                let witness = vec![serde_json::json!({ "start": network.now(), "end": network.now() })];
                let (key, explanation) = ("k0".to_owned(), "a write is missing".to_owned());
                let violation = Violation::new(key, Anomaly::LostWrite, explanation, witness);
                at_once(Confirmed::commit(&fleet.store, Share { index: 0, of: 1 }, |_| [violation.clone()]));
                self.record.lock().violated_keys = 1;
            }
            Case::LostReply => {
                let (log, now) = (fleet.log.lock().open("driver-9"), network.now());
                let event = ReplyEvent::Unreadable { detail: "a bad frame".into() };
                log.append(Interval { from: now, until: now }, RunEvent::Reply(event));
                log.flush().await.unwrap();
                sleep(Duration::from_secs(3)).await;
                return network
                    .log(format!("has_suspicion: {}", read(&fleet.store, &STATUS).unwrap().has_suspicion));
            }
            Case::LeaderLostWithSegment => {
                tokio::spawn(self.clone().inflict(Failure::Reboot(
                    0,
                    AGENT_LEASE_TTL,
                    SurvivingState::Nothing,
                )));
                while fleet.oracle.phase() < Phase::Replacing {
                    network.after_messages(1).await;
                }
                let leader = fleet.oracle.leader(RoleKind::Controller).unwrap();
                let machine = network.state().processes[&leader].machine;
                return self.clone().inflict(Failure::Lose(machine)).await;
            }
        }
        if case == Case::ViolationBeforeLoss {
            while read(&fleet.store, &crate::fallback::COPY_REQUEST).is_none() {
                network.after_messages(1).await;
            }
            return self.inflict(Failure::Reboot(0, AGENT_LEASE_TTL, SurvivingState::Nothing)).await;
        }
        let has_news = |it: results::Status| {
            it.store_failures + it.violated_keys > 0
                || case == Case::ExcusedViolation && it.cannot_pass.is_some()
        };
        while !read(&fleet.store, &STATUS).is_some_and(has_news) {
            network.after_messages(1).await;
        }
        network.log(format!("violated keys shown: {}", read(&fleet.store, &STATUS).unwrap().violated_keys));
        let copies_on = |machine| fallback_copies(&RunDir::at(fleet.run_folder(machine)));
        let holders =
            (0..MACHINES).filter(|machine| copies_on(*machine).iter().any(blames_the_store)).count();
        network.log(format!("{holders} machines have the failure"));
    }
}

/// Whether the copy does so by itself, with no record and no coordination store.
fn blames_the_store(copy: &RunDir) -> bool {
    copy.facts().is_ok_and(|facts| {
        let (result, _) = analysis::check_run(copy, &facts, &CheckConfig::after(&facts), None).unwrap();
        !result.failures.is_empty()
    })
}

/// The files at or under `path`, as an agent lists them.
pub fn list(top: &Path, path: RelativePath) -> Vec<FileInfo> {
    if let Some(file) = path.under(top).metadata().ok().filter(|it| it.is_file()) {
        return vec![FileInfo { path, bytes: file.len() }];
    }
    let entries = path.under(top).read_dir().into_iter().flatten().flatten();
    let mut names = Vec::from_iter(entries.map(|entry| entry.file_name().into_string().unwrap()));
    names.retain(|name| !name.starts_with('.'));
    names.sort();
    names.iter().flat_map(|name| list(top, path.join(&name.parse().unwrap()))).collect()
}

#[test]
fn a_failure_can_be_judged_on_two_machines_before_any_status_shows_it() {
    for case in [Case::AnnouncedCrash, Case::AnnouncedViolation, Case::ViolationWithSlowStandby] {
        simulate_all(Scenario::Copies(case), few_seeds(), |outcome| {
            outcome.log.iter().any(|line| line.contains("2 machines have the failure"))
        });
    }
}

#[test]
fn a_violation_that_a_status_has_shown_is_not_excused_by_the_loss_of_a_node() {
    simulate_all(Scenario::Copies(Case::ViolationBeforeLoss), few_seeds(), |outcome| {
        (outcome.segments, outcome.violations) == (1, 1)
    });
}

#[test]
fn a_status_counts_no_violation_that_has_an_excuse() {
    simulate_all(Scenario::Copies(Case::ExcusedViolation), few_seeds(), |outcome| {
        outcome.log.iter().any(|line| line.contains("violated keys shown: 0"))
    });
}

#[test]
fn an_ended_segment_outlives_the_machine_that_ended_it() {
    let scenario = Scenario::Copies(Case::LeaderLostWithSegment);
    simulate_all(scenario, few_seeds(), |outcome| passed(outcome) && outcome.segments == 1);
}

#[test]
fn no_fresh_cluster_ends_the_recorders_of_a_segment_that_only_one_machine_has() {
    simulate_all(Scenario::Copies(Case::SegmentWithSlowStandby), few_seeds(), |outcome| {
        let has_ended = outcome.reasons.iter().any(|why| why.contains("no other machine copied segment 1"));
        has_ended && outcome.launches == 11
    });
}

#[test]
fn a_status_shows_a_lost_reply_as_a_suspicion() {
    simulate_all(Scenario::Copies(Case::LostReply), few_seeds(), |outcome| {
        outcome.log.iter().any(|line| line.contains("has_suspicion: true"))
    });
}
