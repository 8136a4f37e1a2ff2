//! The channel between a sandbox and a node's init: a socket, with one JSON request and one reply at a time.
//!
//! When the channel closes, for whatever reason, the node ends.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, BufWriter, IoSlice, IoSliceMut, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;

use anyhow::{Context, Result};
use nix::sys::socket::{ControlMessage, ControlMessageOwned, MsgFlags, recvmsg, sendmsg};
pub use node_model::Observation;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Action, Condition, NodeSpec, SandboxSpec};

const CHUNK: usize = 64 << 10;

/// The first message. It comes with a socket on which to announce exits, and for a FUSE disk with one to the daemon.
#[derive(Serialize, Deserialize)]
pub struct InitConfig {
    pub sandbox: SandboxSpec,
    pub node: NodeSpec,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    Act(Action),
    Probe(Condition),
    Status,
    /// Answered with a byte stream, a tar archive of at most about this size, and then a reply.
    Snapshot(u64),
    /// The same for the whole disk of a dead store. The reply is an error if that is larger.
    SaveDisk(u64),
    /// These two are answered with the node's root directory, and with the store's files or a sample of each of its processes.
    ListFiles,
    SampleStacks,
    StopTracing,
    Health,
    TakeTrace,
    /// Whether the trigger with this id has fired. Comes with a pipe, which init closes when any trigger next fires.
    Firing(u64),
}

pub type Reply<T> = Result<T, String>;

pub struct Channel(BufReader<Socket>);

/// A socket that keeps the file descriptors that arrive with its data.
struct Socket {
    stream: UnixStream,
    descriptors: VecDeque<OwnedFd>,
}

impl Channel {
    pub fn new(socket: UnixStream) -> Channel {
        Channel(BufReader::new(Socket { stream: socket, descriptors: VecDeque::new() }))
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<()> {
        self.send_with(message, &[])
    }

    pub fn send_with(&mut self, message: &impl Serialize, descriptors: &[BorrowedFd]) -> Result<()> {
        let mut line = serde_json::to_vec(message)?;
        line.push(b'\n');
        let (stream, mut sent) = (&mut self.0.get_mut().stream, 0);
        if !descriptors.is_empty() {
            let descriptors: Vec<RawFd> = descriptors.iter().map(AsRawFd::as_raw_fd).collect();
            let (data, rights) = ([IoSlice::new(&line)], [ControlMessage::ScmRights(&descriptors)]);
            sent = sendmsg::<()>(stream.as_raw_fd(), &data, &rights, MsgFlags::MSG_NOSIGNAL, None)?;
        }
        Ok(stream.write_all(&line[sent..])?)
    }

    /// The next file descriptor that came with the messages received so far.
    pub fn take_descriptor(&mut self) -> Result<OwnedFd> {
        self.0.get_mut().descriptors.pop_front().context("a message lacks its descriptor")
    }

    /// `None` once the other end has gone.
    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let mut line = String::new();
        match self.0.read_line(&mut line)? {
            0 => Ok(None),
            _ => Ok(Some(serde_json::from_str(&line)?)),
        }
    }

    /// Sends what `produce` writes as a byte stream, which is ended whether or not `produce` succeeds.
    pub fn send_stream<T>(&mut self, produce: impl FnOnce(&mut dyn Write) -> T) -> Result<T> {
        let mut chunks = BufWriter::with_capacity(CHUNK, Chunks(self));
        let outcome = produce(&mut chunks);
        chunks.flush()?;
        drop(chunks);
        self.send(&0u64).map(|()| outcome)
    }

    /// Reads a byte stream to its end even if `to` fails, so that the channel stays usable. That is the inner error.
    pub fn receive_stream(&mut self, mut to: impl Write) -> Result<io::Result<()>> {
        let (mut chunk, mut written) = (Vec::new(), Ok(()));
        while let length @ 1.. = self.receive::<u64>()?.context("the stream was cut off")? {
            chunk.clear();
            self.0.by_ref().take(length).read_to_end(&mut chunk)?;
            written = written.and_then(|()| to.write_all(&chunk));
        }
        Ok(written)
    }

    pub fn close(&self) {
        // This fails only if the socket is already closed.
        let _ = self.0.get_ref().stream.shutdown(Shutdown::Both);
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (mut buffers, mut space) = ([IoSliceMut::new(buffer)], nix::cmsg_space!([RawFd; 2]));
        let message = recvmsg::<()>(
            self.stream.as_raw_fd(),
            &mut buffers,
            Some(&mut space),
            MsgFlags::MSG_CMSG_CLOEXEC,
        )?;
        for control in message.cmsgs()? {
            if let ControlMessageOwned::ScmRights(descriptors) = control {
                // SAFETY: they have just been received, so nothing else owns them.
                self.descriptors
                    .extend(descriptors.into_iter().map(|fd| unsafe { OwnedFd::from_raw_fd(fd) }));
            }
        }
        Ok(message.bytes)
    }
}

/// Sends each write as a line with its length, and then its bytes. A length of 0 ends the stream.
struct Chunks<'a>(&'a mut Channel);

impl Write for Chunks<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !bytes.is_empty() {
            self.0.send(&bytes.len()).map_err(io::Error::other)?;
            self.0.0.get_mut().stream.write_all(bytes)?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.get_ref().stream.as_fd()
    }
}
