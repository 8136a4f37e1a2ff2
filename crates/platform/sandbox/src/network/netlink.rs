//! Just enough netlink to configure links and rules.
//!
//! Speaking it directly means that a machine needs neither `ip` nor `nft`, and that a rule takes
//! effect without a process being started. A socket stays in the namespace where it was opened.

use std::os::fd::{AsRawFd, OwnedFd};

use nix::errno::Errno;
use nix::sys::socket::{
    self, AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, setsockopt, sockopt,
};

pub const CREATE: u16 = libc::NLM_F_CREATE as u16;
pub const REPLACE: u16 = libc::NLM_F_REPLACE as u16;
pub const APPEND: u16 = libc::NLM_F_APPEND as u16;
pub const DUMP: u16 = libc::NLM_F_DUMP as u16;

/// A socket refuses a request that is longer than its buffer, which by default has room for this much.
const LONG_REQUEST: usize = 128 << 10;
const HEADER: usize = 16;
const LONGEST_REPLY: usize = 32 << 10;

pub struct Netlink(OwnedFd);

/// The body of a message, or of a nested attribute.
#[derive(Clone, Default)]
pub struct Attributes(Vec<u8>);

pub struct Message(Vec<u8>);

impl Netlink {
    pub fn open(protocol: SockProtocol) -> nix::Result<Netlink> {
        socket::socket(AddressFamily::Netlink, SockType::Raw, SockFlag::SOCK_CLOEXEC, protocol).map(Netlink)
    }

    /// Returns the body of each reply, or the first error.
    ///
    /// The kernel acts on the messages before `send` returns, so there is nothing to wait for.
    pub fn send(&mut self, messages: &[Message]) -> nix::Result<Vec<Vec<u8>>> {
        let bytes: Vec<u8> = messages.iter().flat_map(|message| &message.0).copied().collect();
        if bytes.len() > LONG_REQUEST {
            // Only root may exceed the host's limit.
            setsockopt(&self.0, sockopt::SndBufForce, &bytes.len())
                .or_else(|_| setsockopt(&self.0, sockopt::SndBuf, &bytes.len()))?;
        }
        socket::send(self.0.as_raw_fd(), &bytes, MsgFlags::empty())?;

        let mut buffer = vec![0; LONGEST_REPLY];
        let mut outcome = Ok(Vec::new());
        loop {
            match socket::recv(self.0.as_raw_fd(), &mut buffer, MsgFlags::MSG_DONTWAIT) {
                Ok(length) => outcome = outcome.and_then(|bodies| add_bodies(bodies, &buffer[..length])),
                Err(Errno::EAGAIN) => return outcome,
                Err(Errno::ENOBUFS) => outcome = outcome.and(Err(Errno::ENOBUFS)),
                Err(error) => return Err(error),
            }
        }
    }
}

fn add_bodies(mut bodies: Vec<Vec<u8>>, mut replies: &[u8]) -> nix::Result<Vec<Vec<u8>>> {
    while !replies.is_empty() {
        let length = u32::from_ne_bytes(field(replies, 0)?) as usize;
        match i32::from(u16::from_ne_bytes(field(replies, 4)?)) {
            // The reply that ends a list says whether the list is whole.
            libc::NLMSG_ERROR | libc::NLMSG_DONE => match i32::from_ne_bytes(field(replies, HEADER)?) {
                0.. => {}
                error => return Err(Errno::from_raw(-error)),
            },
            _ => bodies.push(replies.get(HEADER..length).ok_or(Errno::EBADMSG)?.to_vec()),
        }
        replies = replies.get(length.next_multiple_of(4)..).unwrap_or_default();
    }
    Ok(bodies)
}

pub fn field<const N: usize>(reply: &[u8], offset: usize) -> nix::Result<[u8; N]> {
    reply.get(offset..).and_then(|rest| rest.first_chunk()).copied().ok_or(Errno::EBADMSG)
}

/// The value of each attribute of this `kind`, among those that fill `bytes`.
pub fn values_of(kind: u16, mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let attributes = std::iter::from_fn(move || {
        let [length, kind] = [field(bytes, 0).ok()?, field(bytes, 2).ok()?].map(u16::from_ne_bytes);
        let value = bytes.get(4..length.into())?;
        bytes = bytes.get(usize::from(length).next_multiple_of(4)..).unwrap_or_default();
        Some((kind & libc::NLA_TYPE_MASK as u16, value))
    });
    attributes.filter(move |(own, _)| *own == kind).map(|(_, value)| value)
}

impl Message {
    pub fn new(kind: u16, flags: u16, body: Attributes) -> Message {
        let length = (HEADER + body.0.len()) as u32;
        let flags = flags | libc::NLM_F_REQUEST as u16;
        Message(
            [&length.to_ne_bytes()[..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8], &body.0].concat(),
        )
    }
}

impl Attributes {
    pub fn new() -> Attributes {
        Attributes::default()
    }

    /// Starts with the fixed header that a family puts before its attributes.
    pub fn after(header: &[&[u8]]) -> Attributes {
        Attributes(header.concat())
    }

    pub fn bytes(mut self, kind: u16, value: &[u8]) -> Attributes {
        let length = u16::try_from(4 + value.len()).expect("the largest attribute is a set of MAX_NODES");
        self.0.extend(length.to_ne_bytes());
        self.0.extend(kind.to_ne_bytes());
        self.0.extend(value);
        self.0.resize(self.0.len().next_multiple_of(4), 0);
        self
    }

    pub fn text(self, kind: u16, value: &str) -> Attributes {
        self.bytes(kind, &[value.as_bytes(), &[0]].concat())
    }

    pub fn native(self, kind: u16, value: u32) -> Attributes {
        self.bytes(kind, &value.to_ne_bytes())
    }

    pub fn big_endian(self, kind: u16, value: u32) -> Attributes {
        self.bytes(kind, &value.to_be_bytes())
    }

    pub fn nested(self, kind: u16, inner: Attributes) -> Attributes {
        self.bytes(kind | libc::NLA_F_NESTED as u16, &inner.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_that_the_kernel_could_not_make_is_an_error_and_not_empty() {
        let end =
            |code: i32| Message::new(libc::NLMSG_DONE as u16, 0, Attributes::after(&[&code.to_ne_bytes()])).0;
        assert_eq!(add_bodies(Vec::new(), &end(0)), Ok(Vec::new()));
        assert_eq!(add_bodies(Vec::new(), &end(-libc::ENOENT)), Err(Errno::ENOENT));
    }
}
