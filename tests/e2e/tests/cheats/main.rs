//! Stores, adapters and plans that once got a wrong verdict, each beside a control.
//!
//! A control shows that the bug can be found, or that a correct store passes. A rule that stops a cheat must
//! not change its control's verdict.

mod clients;
mod clocks;
mod endings;
mod every_model;
mod excuses;
mod faults;
mod final_reads;
mod hidden;
mod killed_adapters;
mod models;
mod obligations;
mod pacing;
mod plans;
mod queues;
mod serving;
mod witnesses;
