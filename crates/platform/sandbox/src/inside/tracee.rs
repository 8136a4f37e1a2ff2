//! A thread of the store, traced for the moment that it takes to change it.

use std::io::{IoSlice, IoSliceMut};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::time::{Duration, Instant};

#[cfg(target_arch = "x86_64")]
use libc::user_regs_struct;
use nix::errno::Errno;
use nix::sys::ptrace::{self, AddressType};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::time::TimeSpec;
use nix::sys::uio::{RemoteIoVec, process_vm_readv, process_vm_writev};
use nix::unistd::Pid;

use super::processes::{self, Event, status_field};
use super::tracer::{self, AT_SYSCALL, Tracer};

/// How often init looks at a thread that has not stopped yet.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// A traced thread. Every method fails with `ESRCH` if the thread has been killed. Dropping it resumes the
/// thread.
pub struct Tracee<'a> {
    thread: Pid,
    /// A thread that calls `exec` takes over its process's id.
    process: Pid,
    /// Whether the thread was traced before, and so stays traced.
    is_kept: bool,
    /// Whether the thread is about to get another tracer.
    is_lent: bool,
    /// `None` while the thread runs.
    stop: Option<Event>,
    /// Whether the store must be frozen again afterwards.
    has_thawed: bool,
    tracer: &'a mut Tracer,
}

#[derive(PartialEq, Eq)]
pub enum Stop {
    Exec,
    Syscall,
    Other,
}

impl<'a> Tracee<'a> {
    /// The thread will stop as soon as it leaves its current system call.
    pub fn seize(thread: Pid, tracer: &'a mut Tracer) -> nix::Result<Tracee<'a>> {
        let status = processes::read(thread, "status").ok_or(Errno::ESRCH)?;
        let process = status_field(&status, "Tgid").and_then(|id| id.parse().ok()).ok_or(Errno::ESRCH)?;
        let is_kept = status_field(&status, "TracerPid") == Some("1");
        if !is_kept {
            // The kernel refuses a dying thread with the same error as an already traced one, but a dying thread
            // has not escaped.
            let has_memory =
                || processes::read(thread, "statm").is_some_and(|sizes| !sizes.starts_with("0 "));
            ptrace::seize(thread, tracer::OPTIONS)
                .map_err(|error| if has_memory() { error } else { Errno::ESRCH })?;
        }
        let tracee = Tracee {
            thread,
            process: Pid::from_raw(process),
            is_kept,
            is_lent: false,
            stop: None,
            has_thawed: false,
            tracer,
        };
        ptrace::interrupt(thread)?;
        Ok(tracee)
    }

    pub fn id(&self) -> Pid {
        self.thread
    }

    /// The thread will not stay traced, even if it was before.
    pub fn let_go(&mut self) {
        (self.is_kept, self.is_lent) = (false, true);
    }

    /// Does `work` while the thread stays as it is.
    pub fn meanwhile(&mut self, work: impl FnOnce(&mut Tracer)) {
        work(self.tracer)
    }

    /// For a thread that is sure to stop.
    pub fn wait(&mut self) -> nix::Result<Stop> {
        loop {
            if let Some(stop) = self.wait_briefly()? {
                return Ok(stop);
            }
        }
    }

    /// Waits for a thread that may be anywhere in its program, until it is between two instructions. Gives up if it blocks
    /// in the kernel instead, since it may be waiting for init. Such a thread stays traced.
    pub fn stops_soon(&mut self) -> nix::Result<bool> {
        let began = Instant::now();
        loop {
            let status = |thread| processes::read(thread, "status").unwrap_or_default();
            match (self.wait_briefly()?, self.stop) {
                (Some(_), Some(stop)) => {
                    return Ok([0, libc::PTRACE_EVENT_STOP].contains(&(stop.status >> 16)));
                }
                _ if began.elapsed() > crate::wait::LIMIT / 4 => return Ok(false),
                _ if status_field(&status(self.thread), "State")
                    .is_some_and(|it| it.starts_with(['R', 't'])) => {}
                _ => return Ok(false),
            }
        }
    }

    /// Resumes any other thread that stops meanwhile.
    fn wait_briefly(&mut self) -> nix::Result<Option<Stop>> {
        let give_up_at = Instant::now() + CHECK_INTERVAL;
        loop {
            let Some(event) = Event::next(libc::WNOHANG)? else {
                let Some(left) = give_up_at.checked_duration_since(Instant::now()) else { return Ok(None) };
                let (children, left) = (SigSet::from(Signal::SIGCHLD), TimeSpec::from(left));
                // SAFETY: the kernel reads one set of signals and one `timespec`.
                unsafe { libc::sigtimedwait(children.as_ref(), std::ptr::null_mut(), left.as_ref()) };
                continue;
            };
            let is_exec = event.status >> 16 == libc::PTRACE_EVENT_EXEC;
            if !event.is_stop() {
                self.tracer.exits.push(event);
                if [self.thread, self.process].contains(&event.pid) {
                    return Err(Errno::ESRCH);
                }
            } else if tracer::is_at_exit(event) && [self.thread, self.process].contains(&event.pid) {
                // It stays traced, so that its end is reported here.
                let _ = tracer::request(libc::PTRACE_CONT, event.pid, 0);
            } else if event.pid == self.thread || (is_exec && event.pid == self.process) {
                (self.thread, self.stop) = (event.pid, Some(event));
                self.is_kept &= !is_exec || super::supervised::is_traced_server(event.pid);
                #[cfg(target_arch = "x86_64")]
                super::short_write::give_up(event);
                let at_syscall = libc::WSTOPSIG(event.status) == AT_SYSCALL;
                return Ok(Some(if is_exec {
                    Stop::Exec
                } else if at_syscall {
                    Stop::Syscall
                } else {
                    Stop::Other
                }));
            } else {
                tracer::resume(event);
            }
        }
    }

    /// Runs to the next stop. Any signal at this one goes back in its queue, if it is blocked.
    fn run(&mut self, request: libc::c_uint) -> nix::Result<Stop> {
        tracer::request(request, self.thread, self.stop.take().map_or(0, tracer::signal_at))?;
        loop {
            if let Some(stop) = self.wait_briefly()? {
                return Ok(stop);
            }
            // A trigger may have frozen the store, and only this thread of init would end that pause.
            self.has_thawed |= self.tracer.freezer.thaw();
        }
    }

    /// Runs to the next entry to a system call, or exit from one.
    pub fn step(&mut self) -> nix::Result<()> {
        while self.run(libc::PTRACE_SYSCALL)? != Stop::Syscall {}
        Ok(())
    }

    /// Does `work`, which runs the thread, with its signals blocked. The thread then stops where the kernel restarts
    /// an interrupted call.
    pub fn interject<T, E: From<Errno>>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        let mask = |request: libc::c_uint, thread: Pid, mut signals: u64| {
            // SAFETY: the kernel reads or writes one set of signals, of the given size.
            let result =
                unsafe { libc::syscall(libc::SYS_ptrace, request, thread.as_raw(), 8_usize, &mut signals) };
            Errno::result(result).map(|_| signals)
        };
        let blocked = mask(libc::PTRACE_GETSIGMASK, self.thread, 0)?;
        mask(libc::PTRACE_SETSIGMASK, self.thread, u64::MAX)?;
        let outcome = work(self);
        ptrace::interrupt(self.thread)?;
        self.run(libc::PTRACE_CONT)?;
        mask(libc::PTRACE_SETSIGMASK, self.thread, blocked)?;
        outcome
    }

    #[cfg(target_arch = "x86_64")]
    pub fn registers(&self) -> nix::Result<user_regs_struct> {
        ptrace::getregs(self.thread)
    }

    #[cfg(target_arch = "x86_64")]
    pub fn set_registers(&self, registers: user_regs_struct) -> nix::Result<()> {
        ptrace::setregs(self.thread, registers)
    }

    /// Makes a system call in the thread, by way of the `syscall` instruction at `rip`.
    #[cfg(target_arch = "x86_64")]
    pub fn call(&mut self, rip: u64, number: i64, arguments: [u64; 6]) -> nix::Result<u64> {
        let (saved, [rdi, rsi, rdx, r10, r8, r9]) = (self.registers()?, arguments);
        let (rax, orig_rax) = (number as u64, u64::MAX);
        self.set_registers(user_regs_struct { rip, rax, orig_rax, rdi, rsi, rdx, r10, r8, r9, ..saved })?;
        self.step()?;
        self.step()?;
        let result = self.registers()?.rax;
        self.set_registers(saved)?;
        match result.cast_signed() {
            error @ -4095..0 => Err(Errno::from_raw(-error as i32)),
            _ => Ok(result),
        }
    }

    /// Writes to a stack that may have to grow, and then in whole words.
    pub fn write(&self, address: u64, bytes: &[u8]) -> nix::Result<()> {
        // Only a poke makes a stack grow, and each is a system call.
        if write(self.thread, address, bytes).is_ok() {
            return Ok(());
        }
        let word = |chunk: &[u8]| chunk.iter().rev().fold(0, |word, &byte| word << 8 | i64::from(byte));
        (address..)
            .step_by(8)
            .zip(bytes.chunks(8))
            .try_for_each(|(address, chunk)| self.poke(address, word(chunk)))
    }

    /// Writes even where the thread itself could not.
    pub fn poke(&self, address: u64, word: i64) -> nix::Result<()> {
        ptrace::write(self.thread, address as AddressType, word)
    }
}

impl Drop for Tracee<'_> {
    fn drop(&mut self) {
        if self.has_thawed {
            // If this fails, so does the pause's probe.
            let _ = self.tracer.freezer.begin();
        }
        // Only a tracer can restart a timed wait that the stop has ended, and then end it on time.
        #[cfg(target_arch = "x86_64")]
        if !self.is_lent && self.registers().is_ok_and(|it| it.rax.cast_signed() == -i64::from(libc::EINTR)) {
            self.is_kept = true;
            self.tracer.next_survey.get_or_insert_with(Instant::now);
        }
        self.stop.into_iter().for_each(if self.is_kept { tracer::resume } else { tracer::detach });
        tracer::wake_init();
    }
}

pub fn read(thread: Pid, address: u64, bytes: &mut [u8]) -> nix::Result<()> {
    let place = RemoteIoVec { base: address as usize, len: bytes.len() };
    whole(process_vm_readv(thread, &mut [IoSliceMut::new(bytes)], &[place])?, place)
}

/// Two words, such as a `timespec`.
pub fn read_words(thread: Pid, address: u64) -> Option<[u64; 2]> {
    let mut words = [[0; 8]; 2];
    read(thread, address, words.as_flattened_mut()).ok()?;
    Some(words.map(u64::from_ne_bytes))
}

/// A copy of one of a process's descriptors.
pub fn descriptor(process: Pid, descriptor: i32) -> nix::Result<OwnedFd> {
    // SAFETY: both calls take integers, and return a new descriptor that nothing else owns.
    let own = |result| Errno::result(result).map(|new| unsafe { OwnedFd::from_raw_fd(new as i32) });
    // SAFETY: as above.
    let process = own(unsafe { libc::syscall(libc::SYS_pidfd_open, process.as_raw(), 0) })?;
    // SAFETY: as above.
    own(unsafe { libc::syscall(libc::SYS_pidfd_getfd, process.as_raw_fd(), descriptor, 0) })
}

pub fn write(thread: Pid, address: u64, bytes: &[u8]) -> nix::Result<()> {
    let place = RemoteIoVec { base: address as usize, len: bytes.len() };
    whole(process_vm_writev(thread, &[IoSlice::new(bytes)], &[place])?, place)
}

fn whole(copied: usize, place: RemoteIoVec) -> nix::Result<()> {
    if copied == place.len { Ok(()) } else { Err(Errno::EFAULT) }
}
