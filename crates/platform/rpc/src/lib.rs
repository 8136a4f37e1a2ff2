//! How the tester's processes talk to each other: mutual TLS over TCP, on one machine as on many.
//!
//! A connection is used in one of two ways. A [`Link`] carries a stream of binary messages, for
//! data. A [`Client`] makes calls that a [`Router`] answers, in JSON, for control. Nothing here
//! sends a message twice, since only the caller knows whether that is safe.

mod address;
mod authority;
mod client_verifier;
mod dialer;
mod error;
mod handshakes;
mod identity;
mod in_process;
mod link;
mod listener;
mod name;
mod quota;
mod revocation;
mod rpc;
mod socket;

pub use address::{Address, Purpose};
pub use authority::Authority;
pub use dialer::{Dialer, HostFilter, Transport};
pub use error::Error;
pub use identity::{Credentials, Identity, Team, install_default_crypto};
pub use in_process::InProcessNetwork;
pub use link::{Connection, Link, MESSAGE_LIMIT, Receiver, Sender, decode};
pub use listener::Listener;
pub use name::{BadName, check_name};
pub use revocation::Revocations;
pub use rpc::{Client, Request, Router};
pub use socket::{Stream, keep_sockets_in_this_namespace};
