//! Runs real programs in the simulator. Every test is in virtual time, so none depends on how busy the machine is.

mod cluster;
#[allow(dead_code, reason = "the stores need only a part of it")]
mod rig;
mod stores;
