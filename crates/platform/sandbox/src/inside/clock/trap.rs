//! The system calls that a shifted clock has to change, and what is done about each.
//!
//! - `exec`: the new program is given the shim before its first instruction.
//! - A wait until a wall-clock time: the deadline was worked out on the shifted clock, so it is shifted
//!   back. Otherwise a 100 ms wait would last an hour, which no real jump does.
//! - On a node whose clock's rate can change, the same for monotonic deadlines, and lengths of time are scaled.
//! - A timer that is set to a deadline, or to a length of time if the rate can change: converted as a wait is.
//! - `clock_gettime`, `gettimeofday` or `time` made without the vDSO, and a read by `adjtimex`: answered here.
//!
//! A filter can't be changed, so each of these calls costs a trap even while the clocks are true.

use std::mem::offset_of;
use std::time::Duration;

use anyhow::{Context, Result};
use libc::sock_filter;
use nix::errno::Errno;
use nix::time::ClockId;

use super::Pass;
use super::page::{self, Page};
use super::rearm::Deadlines;
use super::shim::{self, FRAME_DEPTH, TIMEOUT_AT};
use super::vdso::{self, Redirection};
use super::waits;
use crate::inside::seccomp::{Call, Test, compile};
use crate::inside::tracee::{self, Stop, Tracee};
use crate::inside::tracer::Tracer;

const WALL_CLOCKS: [i32; 3] = [libc::CLOCK_REALTIME, libc::CLOCK_REALTIME_COARSE, libc::CLOCK_TAI];

pub struct Trapper {
    vdso: Redirection,
    deadlines: Deadlines,
}

pub fn filter(variable_rate: bool) -> Vec<sock_filter> {
    use Test::{HasBit, Is};
    let (number, argument) = (0, |index: u32| 16 + 8 * index);
    let is = |call: i64| Is(number, call as u32);
    let is_converted = |call: i64| Is(argument(waits::marked_argument(call) as u32) + 4, waits::CONVERTED);
    let is_copy = |timeout: u32| HasBit(argument(timeout), TIMEOUT_AT as u32);
    let is_absolute = HasBit(argument(1), libc::TIMER_ABSTIME as u32);
    let (futex, sleep) = (is(libc::SYS_futex), is(libc::SYS_clock_nanosleep));
    let (trap, allow) = (libc::SECCOMP_RET_USER_NOTIF, libc::SECCOMP_RET_ALLOW);
    // Each starts with the call's number, which lets the kernel skip the filter for all other calls.
    let mut clauses = vec![
        (vec![is(libc::SYS_execve)], trap),
        (vec![is(libc::SYS_execveat)], trap),
        (vec![is(libc::SYS_gettimeofday)], trap),
        (vec![is(libc::SYS_time)], trap),
        (vec![is(libc::SYS_adjtimex)], trap),
        (vec![is(libc::SYS_clock_adjtime), Is(argument(0), libc::CLOCK_REALTIME as u32)], trap),
        (vec![sleep, is_copy(2)], allow),
        (vec![futex, is_copy(3)], allow),
        (vec![futex, Is(argument(3), 0), Is(argument(3) + 4, 0)], allow),
        (vec![futex, HasBit(argument(1), libc::FUTEX_CLOCK_REALTIME as u32)], trap),
    ];
    let trap_futex = |operation: i32| {
        [operation, operation | libc::FUTEX_PRIVATE_FLAG]
            .map(|it| (vec![futex, Is(argument(1), it as u32)], trap))
    };
    clauses.extend(trap_futex(libc::FUTEX_LOCK_PI));
    for (call, timeout, clock) in waits::DEADLINES.map(|(call, at, clock)| (is(call), at as u32, clock)) {
        let is_endless = vec![call, Is(argument(timeout), 0), Is(argument(timeout) + 4, 0)];
        let is_wall = clock.map(|clock| Is(argument(clock as u32), libc::CLOCK_REALTIME as u32));
        let may_be_wrong = [call].into_iter().chain(is_wall.filter(|_| !variable_rate)).collect();
        clauses.extend([(vec![call, is_copy(timeout)], allow), (is_endless, allow), (may_be_wrong, trap)]);
    }
    for clock in WALL_CLOCKS.map(|clock| Is(argument(0), clock as u32)) {
        clauses.extend([
            (vec![is(libc::SYS_clock_gettime), clock], trap),
            (vec![sleep, clock, is_absolute], trap),
        ]);
    }
    for timer in waits::TIMERS {
        let tests = if variable_rate { vec![is(timer)] } else { vec![is(timer), is_absolute] };
        clauses.extend([(vec![is(timer), is_converted(timer)], allow), (tests, trap)]);
    }
    if variable_rate {
        for clock in [libc::CLOCK_MONOTONIC, libc::CLOCK_MONOTONIC_COARSE, libc::CLOCK_BOOTTIME] {
            clauses.push((vec![is(libc::SYS_clock_gettime), Is(argument(0), clock as u32)], trap));
        }
        clauses.extend(
            [libc::FUTEX_WAIT, libc::FUTEX_WAIT_BITSET, libc::FUTEX_LOCK_PI2].map(trap_futex).concat(),
        );
        clauses.push((vec![sleep], trap));
        for (call, timeout) in waits::LENGTHS.map(|(call, timeout)| (is(call), timeout as u32)) {
            let is_endless = vec![call, Is(argument(timeout), 0), Is(argument(timeout) + 4, 0)];
            clauses.extend([(vec![call, is_copy(timeout)], allow), (is_endless, allow), (vec![call], trap)]);
        }
        for (poll, timeout) in waits::POLLS.map(|(poll, timeout)| (poll, argument(timeout as u32))) {
            let untrapped = [is_converted(poll), HasBit(timeout, 1 << 31), Is(timeout, 0)];
            clauses.extend(untrapped.map(|test| (vec![is(poll), test], allow)));
            clauses.push((vec![is(poll)], trap));
        }
    }
    let noted = super::unconverted::filter(variable_rate);
    clauses.into_iter().flat_map(|(tests, action)| compile(&tests, action)).chain(noted).collect()
}

impl Trapper {
    pub fn new() -> Result<Trapper> {
        Redirection::plan().map(|vdso| Trapper { vdso, deadlines: Deadlines::default() })
    }

    pub fn code(&self) -> &'static [u8] {
        shim::code()
    }

    pub fn rearm(&mut self, pass: Pass, page: &Page, tracer: &mut Tracer) {
        self.deadlines.rearm(pass, page.clocks(), self.vdso.trampoline, tracer);
    }

    pub fn catching_up(&self, page: &Page) -> Duration {
        self.deadlines.catching_up(page.clocks())
    }

    /// Handles a trapped call, which continues in any case. An error means that its program did not get the
    /// shifted time.
    pub fn serve(&mut self, call: Call, page: &Page, tracer: &mut Tracer) -> Result<()> {
        let outcome = match i64::from(call.data.nr) {
            libc::SYS_clock_gettime | libc::SYS_gettimeofday | libc::SYS_time => self.tell_time(call, page),
            libc::SYS_adjtimex | libc::SYS_clock_adjtime => tell_ntp_time(call, page),
            libc::SYS_execve | libc::SYS_execveat => self.follow_exec(call, tracer),
            _ => {
                let (clocks, request) = (page.clocks(), waits::Request::of(&call, page.clocks()));
                self.deadlines.note(call.thread, &call.data, request, clocks);
                waits::serve(call, request, clocks, self.vdso.trampoline, tracer)
            }
        };
        match outcome {
            Err(error) if error.downcast_ref() == Some(&Errno::ESRCH) => Ok(()),
            outcome => outcome,
        }
    }

    fn follow_exec(&self, call: Call, tracer: &mut Tracer) -> Result<()> {
        let seized = Tracee::seize(call.thread, tracer);
        call.proceed();
        let mut tracee = seized.context("the program could not be traced, perhaps because it already is")?;
        if tracee.wait()? != Stop::Exec {
            return Ok(());
        }
        // Out of `exec`, with one thread and nothing yet run.
        tracee.step()?;
        let outcome = tracee.interject(|tracee| self.install_shim(tracee));
        tracee.registers()?;
        outcome
    }

    fn install_shim(&self, tracee: &mut Tracee) -> Result<()> {
        let vdso = vdso::address_in(tracee.id())?;
        let syscall = vdso + self.vdso.syscall;
        let path = tracee.registers()?.rsp - FRAME_DEPTH;
        tracee.write(path, page::PATH.to_bytes_with_nul())?;
        let file = tracee
            .call(syscall, libc::SYS_open, [path, libc::O_RDWR as u64, 0, 0, 0, 0])
            .context("the program could not open the clock's page")?;
        let flags = (libc::MAP_SHARED | libc::MAP_FIXED_NOREPLACE) as u64;
        for (address, access) in [(page::CODE, libc::PROT_EXEC), (page::STATE, libc::PROT_WRITE)] {
            let access = (access | libc::PROT_READ) as u64;
            tracee
                .call(
                    syscall,
                    libc::SYS_mmap,
                    [address, page::SIZE, access, flags, file, address - page::CODE],
                )
                .context("the program could not map the clock's page")?;
        }
        tracee.call(syscall, libc::SYS_close, [file, 0, 0, 0, 0, 0])?;
        for &(offset, word) in &self.vdso.edits {
            tracee.poke(vdso + offset, word).context("the program's vDSO could not be changed")?;
        }
        Ok(())
    }

    fn tell_time(&self, call: Call, page: &Page) -> Result<()> {
        // Where the vDSO has no clock of its own it asks the kernel, and the shim adds the offset after.
        let in_vdso = |vdso| (vdso..vdso + self.vdso.length).contains(&call.data.instruction_pointer);
        if vdso::address_in(call.thread).is_ok_and(in_vdso) {
            call.proceed();
            return Ok(());
        }
        let read = |clock: i32| {
            let clocks = page.clocks();
            waits::timespec(i128::from(match clock {
                _ if WALL_CLOCKS.contains(&clock) => clocks.wall(ClockId::from_raw(clock)),
                libc::CLOCK_BOOTTIME => clocks.monotonic() + clocks.suspended,
                _ => clocks.monotonic(),
            }))
        };
        let put = |address: u64, fields: &[i64]| {
            tracee::write(
                call.thread,
                address,
                &Vec::from_iter(fields.iter().flat_map(|it| it.to_ne_bytes())),
            )
        };
        let put_if_asked = |address, fields: &[i64]| if address == 0 { Ok(()) } else { put(address, fields) };
        let [first, second, ..] = call.data.args;
        let told = match i64::from(call.data.nr) {
            libc::SYS_gettimeofday => {
                let [seconds, nanos] = read(libc::CLOCK_REALTIME);
                put_if_asked(first, &[seconds, nanos / 1000]).and(put_if_asked(second, &[0])).map(|()| 0)
            }
            libc::SYS_time => {
                let [seconds, _] = read(libc::CLOCK_REALTIME_COARSE);
                put_if_asked(first, &[seconds]).map(|()| seconds)
            }
            _ => put(second, &read(first as i32)).map(|()| 0),
        };
        if told.is_ok() {
            page.witness_for_store();
        }
        call.answer(told);
        Ok(())
    }
}

/// Answers with the host's state of NTP and the node's time. The kernel refuses a call that would change that state.
fn tell_ntp_time(call: Call, page: &Page) -> Result<()> {
    let address = call.data.args[usize::from(i64::from(call.data.nr) == libc::SYS_clock_adjtime)];
    let mut bytes = [0; size_of::<libc::timex>()];
    let asked = tracee::read(call.thread, address, &mut bytes);
    let modes = u32::from_ne_bytes(*bytes.first_chunk().expect("`modes` is the first field"));
    if asked.is_err() || ![0, libc::ADJ_OFFSET_SS_READ].contains(&modes) {
        call.proceed();
        return Ok(());
    }
    // SAFETY: the kernel reads and writes one `timex`, which need not be aligned.
    let state = Errno::result(unsafe { libc::syscall(libc::SYS_adjtimex, bytes.as_mut_ptr()) });
    let status =
        bytes[offset_of!(libc::timex, status)..].first_chunk().expect("the field is within the whole");
    let unit = if i32::from_ne_bytes(*status) & libc::STA_NANO == 0 { 1000 } else { 1 };
    let [seconds, nanos] = waits::timespec(i128::from(page.clocks().wall(ClockId::CLOCK_REALTIME)));
    let time = [seconds, nanos / unit].map(i64::to_ne_bytes).concat();
    bytes[offset_of!(libc::timex, time)..][..time.len()].copy_from_slice(&time);
    let told = state.and_then(|state| tracee::write(call.thread, address, &bytes).map(|()| state));
    if told.is_ok() {
        page.witness_for_store();
    }
    call.answer(told);
    Ok(())
}
