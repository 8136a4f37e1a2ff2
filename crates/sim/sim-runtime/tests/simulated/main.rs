//! Runs real programs in the simulator. Every test is in virtual time, so none depends on how busy the machine is.

mod clients;
mod cluster;
mod debugging;
mod disks;
mod exactness;
mod hostile;
mod limits;
mod linux;
mod naps;
mod network;
mod nodes;
mod rig;
mod stores;
mod supervisor;
