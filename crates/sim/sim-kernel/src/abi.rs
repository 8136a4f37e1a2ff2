//! How a call ends, and how its arguments are read from and written to the guest's memory.

use std::io;

use libc::{EFAULT, EINVAL, ENAMETOOLONG};
use sim_loader::PAGE;

use crate::Kernel;
use crate::clock::{Nanos, SECOND};
use crate::fs::Inode;

/// Linux transfers no more in one call.
pub const MAX_TRANSFER: u64 = 0x7fff_f000;
const LARGE_TRANSFER: usize = 1 << 20;
const MAX_BUFFERS: u64 = 1024;

/// Why a call has no value.
#[derive(Debug)]
pub enum Stop {
    Errno(i32),
    /// The thread waits, and the call is made again when it is woken.
    Blocked,
    /// A signal's handler has to run first.
    Interrupted(Restart),
    /// The thread has ended or has new registers, so nothing is returned.
    Diverted,
    /// What is not emulated, as a noun phrase.
    Unsupported(String),
    Host(io::Error),
}

/// Whether an interrupted call is made again after the handler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restart {
    /// If the handler has `SA_RESTART`.
    IfAsked,
    Never,
}

pub type Outcome<T = u64> = Result<T, Stop>;

impl From<i32> for Stop {
    fn from(errno: i32) -> Stop {
        Stop::Errno(errno)
    }
}

impl From<disk_model::Errno> for Stop {
    fn from(errno: disk_model::Errno) -> Stop {
        Stop::Errno(errno as i32)
    }
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Stop {
        Stop::Host(error)
    }
}

pub fn fail<T>(errno: i32) -> Outcome<T> {
    Err(Stop::Errno(errno))
}

pub fn ensure(condition: bool, errno: i32) -> Outcome<()> {
    if condition { Ok(()) } else { fail(errno) }
}

pub fn unsupported<T>(what: impl Into<String>) -> Outcome<T> {
    Err(Stop::Unsupported(what.into()))
}

pub fn only_flags(flags: i32, emulated: i32) -> Outcome<()> {
    match flags & !emulated {
        0 => Ok(()),
        others => unsupported(format!("the flags {others:#x}")),
    }
}

/// The addresses and lengths of the guest's buffers for one transfer.
pub struct Buffers {
    pieces: Vec<(u64, u64)>,
    /// What is written in place of the guest's memory, for `sendfile`.
    own: Option<Vec<u8>>,
    /// The file and the offset that those bytes are from, if it can change.
    pub origin: Option<(Inode, u64)>,
}

impl Buffers {
    pub fn one(address: u64, length: u64) -> Buffers {
        Buffers { pieces: vec![(address, length.min(MAX_TRANSFER))], own: None, origin: None }
    }

    pub fn of_file(bytes: Vec<u8>, origin: Option<(Inode, u64)>) -> Buffers {
        Buffers { pieces: vec![(0, bytes.len() as u64)], own: Some(bytes), origin }
    }

    pub fn are_aligned_to(&self, bytes: u64) -> bool {
        self.pieces.iter().all(|&(address, length)| length == 0 || (address | length).is_multiple_of(bytes))
    }

    pub fn length(&self) -> usize {
        self.pieces.iter().map(|&(_, length)| length).sum::<u64>().min(MAX_TRANSFER) as usize
    }

    /// The address and the length of each piece of the `length` bytes that follow the first `skip`.
    fn pieces(&self, mut skip: usize, mut length: usize) -> impl Iterator<Item = (u64, usize)> {
        self.pieces.iter().map(move |&(address, size)| {
            let skipped = skip.min(size as usize);
            let taken = length.min(size as usize - skipped);
            (skip, length) = (skip - skipped, length - taken);
            (address.wrapping_add(skipped as u64), taken)
        })
    }
}

impl Kernel {
    pub(crate) fn read_array<const N: usize>(&self, address: u64) -> Outcome<[u8; N]> {
        let mut bytes = [0; N];
        self.read_into(address, &mut bytes).map(|()| bytes)
    }

    pub(crate) fn read_bytes(&self, address: u64, length: usize) -> Outcome<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.read_into(address, &mut bytes).map(|()| bytes)
    }

    fn read_into(&self, address: u64, bytes: &mut [u8]) -> Outcome<()> {
        ensure(self.host.read_memory(address, bytes), EFAULT)?;
        if !self.debugging.call_probes.is_empty() {
            self.show_shadows(address, bytes);
        }
        Ok(())
    }

    pub(crate) fn write_bytes(&mut self, address: u64, bytes: &[u8]) -> Outcome<()> {
        if !self.host.write_memory(address, bytes) {
            self.admit_stores(address..address.saturating_add(bytes.len() as u64))?;
            ensure(self.host.write_memory(address, bytes), EFAULT)?;
        }
        if !self.debugging.call_probes.is_empty() {
            self.keep_shadows(address, bytes.len());
        }
        Ok(())
    }

    pub(crate) fn read_u32(&self, address: u64) -> Outcome<u32> {
        self.read_array(address).map(u32::from_le_bytes)
    }

    pub(crate) fn write_u32(&mut self, address: u64, value: u32) -> Outcome<()> {
        self.write_bytes(address, &value.to_le_bytes())
    }

    pub(crate) fn read_words<const N: usize>(&self, address: u64) -> Outcome<[u64; N]> {
        let mut words = [[0; 8]; N];
        ensure(self.host.read_memory(address, words.as_flattened_mut()), EFAULT)?;
        Ok(words.map(u64::from_le_bytes))
    }

    pub(crate) fn write_words<const N: usize>(&mut self, address: u64, words: [u64; N]) -> Outcome<()> {
        self.write_bytes(address, words.map(u64::to_le_bytes).as_flattened())
    }

    /// For a result that the guest may decline with a null pointer.
    pub(crate) fn offer_words<const N: usize>(&mut self, address: u64, words: [u64; N]) -> Outcome<()> {
        if address == 0 { Ok(()) } else { self.write_words(address, words) }
    }

    /// A string of fewer than `limit` bytes.
    pub(crate) fn read_string(&self, mut address: u64, limit: usize) -> Outcome<Vec<u8>> {
        let mut string = Vec::new();
        while string.len() < limit {
            let piece = self.read_bytes(address, (PAGE - address % PAGE).min(256) as usize)?;
            let end = piece.iter().position(|&byte| byte == 0);
            string.extend(&piece[..end.unwrap_or(piece.len())]);
            if end.is_some() && string.len() < limit {
                return Ok(string);
            }
            address += piece.len() as u64;
        }
        fail(ENAMETOOLONG)
    }

    /// A `timespec` if `unit` is 1, and a `timeval` if it is 1,000.
    pub(crate) fn read_time(&self, address: u64, unit: Nanos) -> Outcome<Nanos> {
        let [seconds, fraction] = self.read_words(address)?;
        ensure(seconds as i64 >= 0 && fraction < SECOND / unit, EINVAL)?;
        Ok(seconds.saturating_mul(SECOND).saturating_add(fraction * unit))
    }

    pub(crate) fn read_optional_time(&self, address: u64, unit: Nanos) -> Outcome<Option<Nanos>> {
        (address != 0).then(|| self.read_time(address, unit)).transpose()
    }

    pub(crate) fn read_iovecs(&self, address: u64, count: u64) -> Outcome<Buffers> {
        ensure(count <= MAX_BUFFERS, EINVAL)?;
        let buffer = |index| {
            let [base, length] = self.read_words(address.wrapping_add(16 * index))?;
            ensure(length as i64 >= 0, EINVAL).map(|()| (base, length.min(MAX_TRANSFER)))
        };
        (0..count).map(buffer).collect::<Outcome<_>>().map(|pieces| Buffers {
            pieces,
            own: None,
            origin: None,
        })
    }

    /// Refuses a large transfer with a wild address before any memory is spent on it.
    pub(crate) fn check_buffers(&self, buffers: &Buffers, skip: usize, length: usize) -> Outcome<()> {
        let is_mapped = |(start, length)| {
            self.space().layout.areas.covers(&(start..u64::saturating_add(start, length as u64)))
        };
        ensure(length <= LARGE_TRANSFER || buffers.pieces(skip, length).all(is_mapped), EFAULT)
    }

    /// Reads bytes that the guest sends or writes, and adds them to the trace.
    pub(crate) fn gather(&mut self, buffers: &Buffers, skip: usize, length: usize) -> Outcome<Vec<u8>> {
        let bytes = match &buffers.own {
            Some(own) => own[skip..skip + length].to_vec(),
            None => {
                self.check_buffers(buffers, skip, length)?;
                let (mut bytes, mut done) = (vec![0; length], 0);
                for (address, length) in buffers.pieces(skip, length) {
                    ensure(self.host.read_memory(address, &mut bytes[done..done + length]), EFAULT)?;
                    done += length;
                }
                bytes
            }
        };
        self.trace.add_bytes(&bytes);
        self.charge_for_bytes(length);
        Ok(bytes)
    }

    pub(crate) fn scatter(&mut self, buffers: &Buffers, skip: usize, mut bytes: &[u8]) -> Outcome<()> {
        for (address, length) in buffers.pieces(skip, bytes.len()) {
            let (piece, rest) = bytes.split_at(length);
            self.write_bytes(address, piece)?;
            bytes = rest;
        }
        Ok(())
    }
}

/// The two words of a `timespec` if `unit` is 1, and of a `timeval` if it is 1,000.
pub fn time_words(time: Nanos, unit: Nanos) -> [u64; 2] {
    [time / SECOND, time % SECOND / unit]
}
