//! A run's result, the rules that decide its verdict, and the directory that holds it.
//!
//! A verdict has two sources: the record, from which an [`Analysis`] can be computed at any time, and the
//! [`Facts`], which only the controller could know. [`conclude`] is the one place where they meet. A live run and
//! `faultline check` on its directory both call it, so they can't disagree. It can only give reasons against a pass:
//! see [`RunVerdict::reach`].

mod analysis;
pub mod attribution;
mod availability;
pub mod causes;
mod checks;
mod circumstances;
mod clock_jumps;
mod code_coverage;
mod confirmed_file;
mod coverage;
mod decision;
mod earlier_latency;
mod facts;
mod faster_clocks;
mod hosts;
mod incidents;
mod inert_json;
pub mod known;
mod leads;
mod log_excerpt;
pub mod migration;
mod prefix;
mod ranges;
mod restores;
mod result;
mod rules;
mod run_dir;
pub mod segments;
mod shallow_json;
mod signatures;
mod simulation;
mod store_failures;
mod withdrawals;

pub use analysis::{
    Analysis, Attempts, CheckConfig, Compactions, Coverage, CoverageQuestions, Point, Questions, Series,
    ServiceAnswers, Wait, Writes,
};
pub use availability::{
    Availability, Latencies, LiveQuestions, abandoned_writes, availability, load_owed_to_latency, slew_at,
};
pub use checker::{LOSS_UNDECIDED, ToleratedAnomalies};
pub use checks::{failed_check, time_to_fail};
pub use circumstances::Circumstances;
pub use code_coverage::CodeCoverage;
pub use confirmed_file::{Addition, ConfirmedFile};
pub use coverage::{TESTERS_MIN_SHARE, exceeds_allowance};
pub use decision::{KeyCounts, Listing, Reason, RunVerdict, Tally, UnknownKey, Verdict, Violation};
pub use facts::{Event, Facts, Load};
pub use hosts::Hosts;
pub use incidents::{INCIDENT_REPORT_LAG, too_many_incidents};
pub use leads::Lead;
pub use prefix::LoggedFacts;
pub use result::{
    ClockReport, CostReport, GapReport, HostClock, LoadReport, ProcessCost, RecordReport, RunReport,
    RunResult, Timing,
};
pub use results::health::HostProblem;
pub use results::obligations::Obligation;
pub use rules::{
    clock_faults_outlasted_at, conclude, hidden_until, questions, rules_out_pass, unexcused_anomalies,
    unexplained_hangs, unrecorded_values,
};
pub use run_dir::{ConfirmedSoFar, RunDir, write_derived};
pub use signatures::{Against, Failure, Gone};
pub use simulation::SimulationFacts;
pub use store_failures::unrecovered_nodes;
pub use withdrawals::Withdrawals;

/// The file in a result's folder that holds the [`RunVerdict`], with the other figures of the check or run.
pub const RESULT_FILE: &str = "result.json";

/// The exit code for bad usage or malformed input.
pub const EXIT_USAGE: u8 = 2;
/// The exit code for a failure of the tester itself.
pub const EXIT_INTERNAL: u8 = 70;
