//! `poll` and `select`.

use libc::*;

use super::{ERROR, Events, FileId, HANGUP, READABLE, WRITABLE};
use crate::Kernel;
use crate::abi::{Outcome, Restart, Stop, ensure, time_words};
use crate::clock::{MICROSECOND, Nanos, SECOND};

impl Kernel {
    /// Returns `Ok` once the timeout has passed. As in Linux, the files stay open if another thread closes their descriptors.
    fn wait_for_any(&mut self, files: Vec<FileId>, timeout: Option<Nanos>) -> Outcome<()> {
        if timeout != Some(0) {
            for &file in &files {
                self.retain_file(file);
                self.wake_at_next_event(file);
            }
            std::mem::replace(&mut self.call_mut().polled, files)
                .into_iter()
                .for_each(|it| self.release_file(it));
        }
        self.wait_until(timeout.map(|timeout| self.deadline_after(timeout)), Restart::Never)
    }

    pub(crate) fn poll(&mut self, address: u64, count: u32, timeout: Option<Nanos>) -> Outcome {
        ensure(u64::from(count) <= self.descriptor_limit(), EINVAL)?;
        let mut entries = self.read_bytes(address, 8 * count as usize)?;
        let (mut files, mut ready) = (Vec::new(), 0);
        for entry in entries.as_chunks_mut::<8>().0 {
            let (fd, wanted) = (u64::from_le_bytes(*entry) as i32, (u64::from_le_bytes(*entry) >> 32) as u16);
            let events = match self.file_of_call(fd) {
                Ok(file) => {
                    files.push(file);
                    self.readiness(file) & (Events::from(wanted) | ERROR | HANGUP)
                }
                Err(_) if fd < 0 => 0,
                Err(_) => POLLNVAL as Events,
            };
            entry[6..].copy_from_slice(&(events as u16).to_le_bytes());
            ready += u64::from(events != 0);
        }
        if ready == 0 {
            self.wait_for_any(files, timeout)?;
        }
        self.write_bytes(address, &entries).map(|()| ready)
    }

    /// `sets` are the addresses of those for reading, writing and urgent data.
    pub(crate) fn select(&mut self, count: i32, sets: [u64; 3], timeout: Option<Nanos>) -> Outcome {
        ensure(count >= 0, EINVAL)?;
        let count = (count as u64).min(crate::process::MAX_DESCRIPTORS) as usize;
        let (mut files, mut ready, mut results) = (Vec::new(), 0, Vec::new());
        for (address, wanted) in sets.into_iter().zip([READABLE | HANGUP | ERROR, WRITABLE | ERROR, 0]) {
            let asked = self.read_bytes(address, if address == 0 { 0 } else { count.div_ceil(64) * 8 })?;
            let mut result = vec![0; asked.len()];
            for fd in (0..count.min(8 * asked.len())).filter(|fd| asked[fd / 8] & 1 << (fd % 8) != 0) {
                let file = self.file_of_call(fd as i32)?;
                let is_ready = self.readiness(file) & wanted != 0;
                result[fd / 8] |= u8::from(is_ready) << (fd % 8);
                ready += u64::from(is_ready);
                files.push(file);
            }
            results.push((address, result));
        }
        if ready == 0 {
            self.wait_for_any(files, timeout)?;
        }
        results.iter().try_for_each(|(address, result)| self.write_bytes(*address, result)).map(|()| ready)
    }

    /// `select` alone carries whole seconds over from its microseconds.
    fn read_timeout(&self, address: u64, unit: Nanos) -> Outcome<Nanos> {
        match self.read_words(address)?.map(|word| word as i64) {
            [seconds @ (0..), micros @ (0..)] if unit == MICROSECOND => Ok((seconds as u64)
                .saturating_mul(SECOND)
                .saturating_add((micros as u64).saturating_mul(unit))),
            _ => self.read_time(address, unit),
        }
    }

    /// Makes a call whose timeout is in memory, where the time that is left replaces it. `unit` is as for `read_time`.
    pub(crate) fn with_timeout(
        &mut self,
        address: u64,
        unit: Nanos,
        call: impl FnOnce(&mut Kernel, Option<Nanos>) -> Outcome,
    ) -> Outcome {
        let timeout = (address != 0).then(|| self.read_timeout(address, unit)).transpose()?;
        let outcome = call(self, timeout);
        if self.call().deadline.is_some() && !matches!(outcome, Err(Stop::Blocked)) {
            // Linux allows a timeout in read-only memory.
            let _ = self.write_words(address, time_words(self.time_left(), unit));
        }
        outcome
    }
}
