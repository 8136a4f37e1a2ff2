//! What becomes of a run on a fleet when its machines are lost.
//!
//! Each machine is a network namespace, etcd is real, and the product has no hooks for any of this.

mod disks;
mod ending;
mod fatal;
mod load;
mod machine;
mod nodes;
mod outages;
mod rack;
mod run;
mod shared_folder;
mod sickness;
