//! The search for the fewest faults that reproduce a failure. It does no I/O: the caller makes the runs.
//!
//! A run is not repeatable, so a bug shows in only some runs of a schedule that provokes it. A run that fails
//! therefore proves that the steps it lacked are not needed, while one that passes is only weak evidence that
//! they are. Two things follow. Every schedule is repeated for the whole of its run, to raise the chance that
//! it fails. And no step is kept permanently: each has a probability of being needed, which passing runs
//! raise (probabilistic delta debugging).
//!
//! `origin` picks from a failed run the steps and episodes to try first, a `Schedule` is some of their steps, and the
//! [`Search`] chooses each next [`Trial`].

mod origin;
mod removal;
mod schedule;
mod search;
mod study;
mod suspects;

pub use origin::{Origin, scripts_before, time_of_failure};
pub use schedule::Schedule;
pub use search::{Best, Search, Trial, has_enough_fresh_runs, is_reproduced};
pub use study::{Branch, Study, Suspect};
