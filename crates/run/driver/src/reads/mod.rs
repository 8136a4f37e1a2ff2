//! Reads whose purpose is to find a loss: after a fault, of the keys on saved disks, and at the end of the run.

pub mod final_reads;
pub mod rereads;
pub mod saved_keys;
pub mod settling;
pub mod watchlist;
mod window;
