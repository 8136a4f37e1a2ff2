//! Socket options.

use std::collections::BTreeMap;

use libc::*;

use super::{Socket, State};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail, time_words, unsupported};
use crate::clock::{MICROSECOND, MILLISECOND, NEVER, Nanos, SECOND};
use crate::files::{FileId, Kind};

/// A level and a name.
type Name = (i32, i32);

/// That of any socket but a TCP connection, whose buffers [grow](super::windows) unless a program sets them.
const DEFAULT_BUFFER: u64 = 212_992;
const MAX_SET_BUFFER: u64 = DEFAULT_BUFFER;
const MIN_BUFFER: u64 = 4608;
const MAX_KEEPALIVE_SECONDS: u64 = 32767;

enum Shape {
    Flag,
    Number,
    Timeout,
    Linger,
}

/// The shape and the default of each option that can be set. Those that only tune packets are kept and have no effect.
fn describe(name: Name) -> Option<(Shape, u64)> {
    Some(match name {
        (SOL_SOCKET, SO_REUSEADDR | SO_REUSEPORT | SO_KEEPALIVE | SO_BROADCAST | SO_OOBINLINE) => {
            (Shape::Flag, 0)
        }
        (SOL_SOCKET, SO_SNDBUF | SO_RCVBUF) => (Shape::Number, DEFAULT_BUFFER),
        (SOL_SOCKET, SO_SNDTIMEO | SO_RCVTIMEO) => (Shape::Timeout, 0),
        (SOL_SOCKET, SO_LINGER) => (Shape::Linger, 0),
        (SOL_SOCKET, SO_PRIORITY) | (IPPROTO_IP, IP_TOS) => (Shape::Number, 0),
        (IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT) | (IPPROTO_TCP, TCP_NODELAY | TCP_CORK) => (Shape::Flag, 0),
        (IPPROTO_IP, IP_TTL) => (Shape::Number, 64),
        (IPPROTO_TCP, TCP_QUICKACK) => (Shape::Flag, 1),
        (IPPROTO_TCP, TCP_KEEPIDLE) => (Shape::Number, 7200),
        (IPPROTO_TCP, TCP_KEEPINTVL) => (Shape::Number, 75),
        (IPPROTO_TCP, TCP_KEEPCNT) => (Shape::Number, 9),
        (IPPROTO_TCP, TCP_MAXSEG) => (Shape::Number, 1448),
        (IPPROTO_TCP, TCP_USER_TIMEOUT | TCP_DEFER_ACCEPT | TCP_FASTOPEN) => (Shape::Number, 0),
        _ => return None,
    })
}

/// Options that came after this kernel's version, and those of protocols that it lacks.
fn unknown<T>(name: Name) -> Outcome<T> {
    match name {
        (SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF..) | (IPPROTO_TCP, TCP_REPAIR_WINDOW..) => fail(ENOPROTOOPT),
        (IPPROTO_IPV6 | SOL_MPTCP, _) => fail(ENOPROTOOPT),
        (level, name) => unsupported(format!("the socket option {name} of level {level}")),
    }
}
const SOL_MPTCP: i32 = 284;

/// The options that have been set. A timeout is in nanoseconds, and a `linger` is its two fields as one word.
#[derive(Clone, Default)]
pub struct Options(BTreeMap<Name, u64>);

pub struct Keepalive {
    pub idle: Nanos,
    pub interval: Nanos,
    pub count: u32,
}

impl Options {
    pub fn get(&self, name: Name) -> u64 {
        self.0.get(&name).copied().or_else(|| Some(describe(name)?.1)).unwrap_or(0)
    }

    pub fn set(&mut self, name: Name, value: u64) {
        let is_buffer = matches!(name, (SOL_SOCKET, SO_SNDBUF | SO_RCVBUF));
        self.0.insert(name, if is_buffer { (2 * value.min(MAX_SET_BUFFER)).max(MIN_BUFFER) } else { value });
    }

    /// `SO_SNDBUF` or `SO_RCVBUF`, if the program has set it.
    pub fn buffer(&self, name: i32) -> Option<usize> {
        self.0.get(&(SOL_SOCKET, name)).map(|&bytes| bytes as usize)
    }

    pub fn user_timeout(&self) -> Option<Nanos> {
        Some(self.get((IPPROTO_TCP, TCP_USER_TIMEOUT)) * MILLISECOND).filter(|&timeout| timeout != 0)
    }

    pub fn keepalive(&self) -> Option<Keepalive> {
        let [idle, interval, count] =
            [TCP_KEEPIDLE, TCP_KEEPINTVL, TCP_KEEPCNT].map(|name| self.get((IPPROTO_TCP, name)));
        let keepalive = Keepalive { idle: idle * SECOND, interval: interval * SECOND, count: count as u32 };
        (self.get((SOL_SOCKET, SO_KEEPALIVE)) != 0).then_some(keepalive)
    }

    /// Whether `linger` is on, with a time of 0.
    pub fn resets_on_close(&self) -> bool {
        self.get((SOL_SOCKET, SO_LINGER)) == 1
    }
}

impl Kernel {
    /// `SO_RCVTIMEO` or `SO_SNDTIMEO`, if the file is a socket that has it.
    pub(crate) fn timeout_of(&self, file: FileId, name: i32) -> Option<Nanos> {
        let Kind::Socket(socket) = &self.files[file].kind else { return None };
        Some(socket.options.get((SOL_SOCKET, name))).filter(|&timeout| timeout != 0)
    }

    pub(crate) fn setsockopt(&mut self, fd: i32, name: Name, address: u64, length: u32) -> Outcome {
        let file = self.file_of_call(fd)?;
        ensure(!self.socket_in(file)?.is_unix || name.0 == SOL_SOCKET, EOPNOTSUPP)?;
        let Some((shape, _)) = describe(name) else { return unknown(name) };
        let least = match shape {
            Shape::Timeout => 16,
            Shape::Linger => 8,
            Shape::Flag | Shape::Number => 4,
        };
        ensure(length >= least, EINVAL)?;
        let value = match shape {
            Shape::Flag => (self.read_u32(address)? != 0).into(),
            Shape::Number => self.read_u32(address)?.into(),
            Shape::Timeout => self.read_time(address, MICROSECOND)?.min(NEVER),
            Shape::Linger => {
                self.read_words(address).map(|[word]| word & !0xffff_ffff | u64::from(word as u32 != 0))?
            }
        };
        if let (IPPROTO_TCP, TCP_KEEPIDLE | TCP_KEEPINTVL | TCP_KEEPCNT) = name {
            ensure((1..=MAX_KEEPALIVE_SECONDS).contains(&value), EINVAL)?;
        }
        let socket = self.socket_mut(file)?;
        socket.options.set(name, value);
        if let State::Connected { end, .. } = socket.state {
            self.end_at(end).options.set(name, value);
            if matches!(name, (SOL_SOCKET, SO_KEEPALIVE) | (IPPROTO_TCP, TCP_KEEPIDLE)) {
                self.on_idle_timer(end);
            }
        }
        Ok(0)
    }

    pub(crate) fn getsockopt(&mut self, fd: i32, name: Name, address: u64, length_address: u64) -> Outcome {
        let file = self.file_of_call(fd)?;
        let Socket { state, is_unix, unix, options, .. } = self.socket_in(file)?;
        ensure(!is_unix || name.0 == SOL_SOCKET, EOPNOTSUPP)?;
        let number = |value: i32| value.to_le_bytes().to_vec();
        let bytes = match (name, describe(name), state) {
            ((SOL_SOCKET, SO_ERROR), _, &State::Connected { end, .. }) => {
                number(std::mem::take(&mut self.end_at(end).error))
            }
            ((SOL_SOCKET, SO_ERROR), _, &State::Paired(ends)) => {
                number(if self.take_reset(ends) { ECONNRESET } else { 0 })
            }
            ((SOL_SOCKET, SO_ERROR), _, State::Udp(_)) => {
                number(std::mem::take(&mut self.mailbox(file)?.error))
            }
            ((SOL_SOCKET, SO_ERROR), ..) => number(0),
            ((SOL_SOCKET, SO_SNDBUF), _, State::Connected { end, .. }) => {
                number(self.network.ends[end].send_buffer() as i32)
            }
            ((SOL_SOCKET, SO_RCVBUF), _, State::Connected { end, .. }) => {
                number(self.network.ends[end].receive_buffer() as i32)
            }
            ((SOL_SOCKET, SO_TYPE), _, State::Udp(_)) => number(SOCK_DGRAM),
            ((SOL_SOCKET, SO_PROTOCOL), _, State::Udp(_)) => number(IPPROTO_UDP),
            ((SOL_SOCKET, SO_TYPE), ..) => number(SOCK_STREAM),
            ((SOL_SOCKET, SO_DOMAIN), ..) => number(if *is_unix { AF_UNIX } else { AF_INET }),
            ((SOL_SOCKET, SO_PROTOCOL), ..) => number(if *is_unix { 0 } else { IPPROTO_TCP }),
            ((SOL_SOCKET, SO_ACCEPTCONN), ..) => {
                number(matches!(state, State::Listening { .. } | State::UnixListening { .. }).into())
            }
            ((SOL_SOCKET, SO_PEERCRED), ..) => unix.peer_credentials(),
            ((IPPROTO_TCP, TCP_INFO), _, State::Udp(_)) => return fail(EOPNOTSUPP),
            ((IPPROTO_TCP, TCP_INFO), ..) => self.tcp_info(state),
            (_, Some((Shape::Timeout, _)), _) => {
                time_words(options.get(name), MICROSECOND).map(u64::to_le_bytes).concat()
            }
            (_, Some((Shape::Linger, _)), _) => options.get(name).to_le_bytes().to_vec(),
            (_, Some(_), _) => number(options.get(name) as i32),
            (_, None, _) => return unknown(name),
        };
        let length = bytes.len().min(self.read_u32(length_address)? as usize);
        self.write_bytes(address, &bytes[..length])?;
        self.write_u32(length_address, length as u32).map(|()| 0)
    }
}
