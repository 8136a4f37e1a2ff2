//! The line between a site and a node's init: a socket, with one JSON request and one reply at a time.
//!
//! It is also the node's lifeline. When it closes, for whatever reason, the node ends.

use std::io::{BufRead, BufReader, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;

use anyhow::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Action, Condition, Evidence, NodeSpec, SiteSpec};

/// The first message.
#[derive(Serialize, Deserialize)]
pub struct Blueprint {
    pub site: SiteSpec,
    pub node: NodeSpec,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    Act(Action),
    Probe(Condition),
    Status,
}

pub type Reply<T> = Result<T, String>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Observation {
    pub evidence: Evidence,
    /// False if asking again a little later may confirm it.
    pub settled: bool,
}

pub struct Channel(BufReader<UnixStream>);

impl Channel {
    pub fn new(socket: UnixStream) -> Channel {
        Channel(BufReader::new(socket))
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let mut line = serde_json::to_vec(message)?;
        line.push(b'\n');
        Ok(self.0.get_mut().write_all(&line)?)
    }

    /// `None` once the other end has gone.
    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let mut line = String::new();
        match self.0.read_line(&mut line)? {
            0 => Ok(None),
            _ => Ok(Some(serde_json::from_str(&line)?)),
        }
    }

    pub fn close(&self) {
        // It fails only if it is closed already.
        let _ = self.0.get_ref().shutdown(Shutdown::Both);
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.get_ref().as_fd()
    }
}

impl From<Evidence> for Observation {
    fn from(evidence: Evidence) -> Observation {
        Observation { evidence, settled: true }
    }
}
