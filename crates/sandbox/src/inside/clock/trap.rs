//! The system calls that a shifted clock has to change, and what is done about each.
//!
//! - `exec`: the new program is given the shim before its first instruction.
//! - A wait until a wall-clock time: the deadline was worked out on the shifted clock, so it is shifted
//!   back. Otherwise a 100 ms wait would last an hour, which no real jump does.
//! - `clock_gettime` made without the vDSO: answered here.

use anyhow::{Context, Result};
use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W, sock_filter};
use nix::errno::Errno;
use nix::time::{ClockId, clock_gettime};

use super::listener::Call;
use super::page::{self, Page};
use super::shim::{self, FRAME_DEPTH, Frame};
use super::tracee::{self, Stop, Tracee};
use super::vdso::{self, Redirection};
use crate::inside::event::Event;

const NANOS: i128 = 1_000_000_000;

pub struct Trapper(Redirection);

/// A test of 32 bits of a `struct seccomp_data`, by their offset.
#[derive(Clone, Copy)]
enum Test {
    Is(u32, u32),
    HasBit(u32, u32),
}

pub fn filter() -> Vec<sock_filter> {
    use Test::{HasBit, Is};
    let (number, caller_high, argument) = (0, 12, |index: u32| 16 + 8 * index);
    let is = |call: i64| Is(number, call as u32);
    let wall_clock = Is(argument(0), libc::CLOCK_REALTIME as u32);
    let from_trampoline = Is(caller_high, (page::CODE >> 32) as u32);
    let (futex, sleep) = (is(libc::SYS_futex), is(libc::SYS_clock_nanosleep));
    let (trap, allow) = (libc::SECCOMP_RET_USER_NOTIF, libc::SECCOMP_RET_ALLOW);
    // Each starts with the call's number, which lets the kernel skip the filter for all other calls.
    let clauses: [(&[Test], u32); 9] = [
        (&[is(libc::SYS_execve)], trap),
        (&[is(libc::SYS_execveat)], trap),
        (&[is(libc::SYS_clock_gettime), wall_clock], trap),
        (&[sleep, from_trampoline], allow),
        (&[sleep, wall_clock, HasBit(argument(1), libc::TIMER_ABSTIME as u32)], trap),
        (&[futex, from_trampoline], allow),
        (&[futex, Is(argument(3), 0), Is(argument(3) + 4, 0)], allow),
        (&[futex, HasBit(argument(1), libc::FUTEX_CLOCK_REALTIME as u32)], trap),
        (&[], allow),
    ];
    clauses.into_iter().flat_map(|(tests, action)| compile(tests, action)).collect()
}

/// Returns `action` if every test holds, and otherwise goes on to whatever comes next.
fn compile(tests: &[Test], action: u32) -> Vec<sock_filter> {
    let instruction = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
    let mut code = Vec::new();
    for (index, &test) in tests.iter().enumerate() {
        let (offset, comparison, value) = match test {
            Test::Is(offset, value) => (offset, BPF_JEQ, value),
            Test::HasBit(offset, bit) => (offset, BPF_JSET, bit),
        };
        let rest_of_clause = 2 * (tests.len() - index) - 1;
        code.push(instruction(BPF_LD | BPF_W | BPF_ABS, offset, 0));
        code.push(instruction(BPF_JMP | comparison, value, rest_of_clause as u8));
    }
    code.push(instruction(BPF_RET, action, 0));
    code
}

impl Trapper {
    pub fn new() -> Result<Trapper> {
        Redirection::plan().map(Trapper)
    }

    pub fn code(&self) -> &'static [u8] {
        shim::code()
    }

    /// The call goes on in any case. An error means that its program did not get the shifted time.
    pub fn serve(&self, call: Call, page: &Page, exits: &mut Vec<Event>) -> Result<()> {
        let outcome = match i64::from(call.data.nr) {
            libc::SYS_clock_gettime => self.tell_time(call, page),
            libc::SYS_futex => shift_deadline(call, 3, page.offset(), exits),
            libc::SYS_clock_nanosleep => shift_deadline(call, 2, page.offset(), exits),
            _ => self.follow_exec(call, exits),
        };
        match outcome {
            Err(error) if error.downcast_ref() == Some(&Errno::ESRCH) => Ok(()),
            outcome => outcome,
        }
    }

    fn follow_exec(&self, call: Call, exits: &mut Vec<Event>) -> Result<()> {
        let seized = Tracee::seize(call.thread, exits);
        call.proceed();
        let mut tracee = seized.context("it could not be traced, perhaps because it is already")?;
        if tracee.wait()? != Stop::Exec {
            return Ok(());
        }
        // Out of `exec`, with one thread and nothing yet run.
        tracee.step()?;
        let outcome = self.install_shim(&mut tracee);
        tracee.registers()?;
        outcome
    }

    fn install_shim(&self, tracee: &mut Tracee) -> Result<()> {
        let vdso = vdso::address_in(tracee.id())?;
        let syscall = vdso + self.0.syscall;
        let path = tracee.registers()?.rsp - FRAME_DEPTH;
        for (address, word) in (path..).step_by(8).zip(words(page::PATH.to_bytes_with_nul())) {
            tracee.poke(address, word)?;
        }
        let file = tracee
            .call(syscall, libc::SYS_open, [path, libc::O_RDWR as u64, 0, 0, 0, 0])
            .context("it could not open the clock's page")?;
        let flags = (libc::MAP_SHARED | libc::MAP_FIXED_NOREPLACE) as u64;
        for (address, access) in [(page::CODE, libc::PROT_EXEC), (page::STATE, libc::PROT_WRITE)] {
            let access = (access | libc::PROT_READ) as u64;
            tracee
                .call(
                    syscall,
                    libc::SYS_mmap,
                    [address, page::SIZE, access, flags, file, address - page::CODE],
                )
                .context("it could not map the clock's page")?;
        }
        tracee.call(syscall, libc::SYS_close, [file, 0, 0, 0, 0, 0])?;
        for &(offset, word) in &self.0.edits {
            tracee.poke(vdso + offset, word).context("its vDSO could not be changed")?;
        }
        Ok(())
    }

    fn tell_time(&self, call: Call, page: &Page) -> Result<()> {
        // Where the vDSO has no clock of its own it asks the kernel, and the shim adds the offset after.
        let in_vdso = |vdso| (vdso..vdso + self.0.length).contains(&call.data.instruction_pointer);
        if vdso::address_in(call.thread).is_ok_and(in_vdso) {
            call.proceed();
            return Ok(());
        }
        let now = clock_gettime(ClockId::CLOCK_REALTIME)?;
        let time = add([now.tv_sec(), now.tv_nsec()], page.offset()).map(i64::to_ne_bytes);
        let told = tracee::write(call.thread, call.data.args[1], time.as_flattened());
        if told.is_ok() {
            page.witness_for_store();
        }
        call.answer(told);
        Ok(())
    }
}

/// The caller's deadline may be shared or read-only, so the thread is sent to the shim's trampoline, to
/// make the same call with a copy. `argument` is the one that points to the deadline.
fn shift_deadline(call: Call, argument: usize, offset: i64, exits: &mut Vec<Event>) -> Result<()> {
    let Some(deadline) = (offset != 0).then(|| deadline_of(&call, argument)).flatten() else {
        call.proceed();
        return Ok(());
    };
    let number = call.data.nr as u64;
    let mut tracee = match Tracee::seize(call.thread, exits) {
        Ok(tracee) => tracee,
        Err(error) => {
            call.proceed();
            return Err(error).context("a timed wait could not be traced");
        }
    };
    call.answer(Err(Errno::EINTR));
    tracee.wait()?;

    let mut registers = tracee.registers()?;
    let frame = Frame {
        deadline: add(deadline, -offset),
        rdx: registers.rdx,
        r10: registers.r10,
        rip: registers.rip,
    };
    registers.rsp -= FRAME_DEPTH;
    for (address, word) in (registers.rsp..).step_by(8).zip(words(&frame.bytes())) {
        tracee.poke(address, word)?;
    }
    *(if argument == 2 { &mut registers.rdx } else { &mut registers.r10 }) = registers.rsp;
    (registers.rip, registers.rax, registers.orig_rax) = (shim::TRAMPOLINE, number, u64::MAX);
    Ok(tracee.set_registers(registers)?)
}

/// `None` if it is not valid, which is for the kernel to say, or if the thread has no trampoline.
fn deadline_of(call: &Call, argument: usize) -> Option<[i64; 2]> {
    tracee::read(call.thread, shim::TRAMPOLINE, &mut [0]).ok()?;
    let mut deadline = [[0; 8]; 2];
    tracee::read(call.thread, call.data.args[argument], deadline.as_flattened_mut()).ok()?;
    let [seconds, nanos] = deadline.map(i64::from_ne_bytes);
    (seconds >= 0 && (0..NANOS).contains(&nanos.into())).then_some([seconds, nanos])
}

/// Seconds and nanoseconds, kept from 1970 to the end of time.
fn add([seconds, nanos]: [i64; 2], offset: i64) -> [i64; 2] {
    let total = (i128::from(seconds) * NANOS + i128::from(nanos) + i128::from(offset)).max(0);
    [i64::try_from(total / NANOS).unwrap_or(i64::MAX), (total % NANOS) as i64]
}

fn words(bytes: &[u8]) -> impl Iterator<Item = i64> {
    bytes.chunks(8).map(|chunk| chunk.iter().rev().fold(0, |word, &byte| word << 8 | i64::from(byte)))
}
