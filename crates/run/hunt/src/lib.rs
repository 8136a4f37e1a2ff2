//! Decides which runs a hunt makes, and what their results add up to. It does no I/O: the caller makes the runs.
//!
//! A long run keeps one cluster, with one draw of the plan's variables, and a store that has failed once may be
//! damaged for the rest of it. A hunt gives every run a new cluster and a new seed, and ends each at its first failure.
//!
//! Each machine [reports](Hunt::receive) all the runs that it has, and is then [assigned](Hunt::assign) more. A report
//! is a state and not a change, so a message may be lost or repeated, and a run that a report lacks is lost. A local
//! hunt is the same with one machine.
//!
//! All that must outlive a fleet's coordinator is in the [`Ledger`]. The coordinator commits that before it sends any
//! answer, so its successor knows of every run that was begun, and counts none twice.

mod baseline;
mod comparison;
mod conclusion;
mod engines;
mod gate;
mod hunt;
mod idle_stretches;
mod late_runs;
mod leads;
mod ledger;
mod loads;
mod orders;
mod settings;
mod shrinking;
mod sightings;
#[cfg(test)]
mod simulation;
mod slots;
mod starvation;
mod summary;

pub use baseline::is_baseline_verdict;
pub use conclusion::{Conclusion, Confirmation};
pub use engines::{ExtraRuns, Slots, UNDECIDED_LOSSES};
pub use gate::Gate;
pub use hunt::{Directive, Hunt, Loss, RunState, Saved};
pub use leads::Lead;
pub use ledger::{Finding, KeptRun, Ledger, RunName, Seen, Tally};
pub use loads::{Rates, draw_load};
pub use orders::{Order, Plans};
pub use results::FailureRate;
pub use settings::{Build, Fix, Pace, Settings, Uncounted};
pub use shrinking::{Reduction, Shrinking};
pub use sightings::Sightings;
pub use slots::{SATURATED, next_slots};
pub use starvation::longest_overtime;
pub use summary::{Coverage, Summary, clip};
pub use verdict::Gone;
