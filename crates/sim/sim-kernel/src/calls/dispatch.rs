//! Every call that is emulated, and where.

use libc::*;
use syscalls::Sysno;

use crate::Kernel;
use crate::abi::{Buffers, Outcome, Restart, ensure, fail, unsupported};
use crate::clock::{MICROSECOND, MILLISECOND};
use crate::fs::Target;
use crate::process::USER;

impl Kernel {
    #[rustfmt::skip]
    pub(super) fn dispatch(&mut self, call: Sysno, arguments: [u64; 6]) -> Outcome {
        let [a, b, c, d, e, f] = arguments;
        // The same arguments, where a call takes an `int`.
        let [ia, ib, ic, id, ie, _] = arguments.map(|argument| argument as i32);
        // A file that is named by a path, or by a descriptor.
        let follow = |path| Target::Path { directory: AT_FDCWD, path, flags: 0 };
        let no_follow = |path| Target::Path { directory: AT_FDCWD, path, flags: AT_SYMLINK_NOFOLLOW };
        let (at, open) = (|flags| Target::Path { directory: ia, path: b, flags }, Target::Descriptor(ia));
        match call {
            // Time.
            Sysno::clock_gettime => self.clock_gettime(ia, b),
            Sysno::clock_getres => self.clock_getres(ia, b),
            Sysno::gettimeofday => self.gettimeofday(a, b),
            Sysno::time => self.time(a),
            Sysno::nanosleep => self.clock_nanosleep(CLOCK_MONOTONIC, 0, a, b),
            Sysno::clock_nanosleep => self.clock_nanosleep(ia, ib, c, d),
            Sysno::alarm => self.alarm(a as u32),
            Sysno::setitimer => self.setitimer(ia, Some(b), c),
            Sysno::getitimer => self.setitimer(ia, None, b),
            Sysno::timer_create => self.timer_create(ia, b, c),
            Sysno::timer_settime => self.timer_settime(ia, ib, Some(c), d),
            Sysno::timer_gettime => self.timer_settime(ia, 0, None, b),
            Sysno::timer_getoverrun => self.timer_getoverrun(ia),
            Sysno::timer_delete => self.timer_delete(ia),

            // Threads and processes.
            Sysno::futex => self.futex(arguments),
            Sysno::sched_yield => {
                self.back_off();
                Ok(0)
            }
            Sysno::clone => self.clone_task(ia, b, [c, d, e]),
            Sysno::fork => self.clone_task(SIGCHLD, 0, [0; 3]),
            Sysno::vfork => self.clone_task(CLONE_VM | CLONE_VFORK | SIGCHLD, 0, [0; 3]),
            Sysno::execve => self.execve(a, b, c),
            Sysno::exit => self.exit_thread(a as u8),
            Sysno::exit_group => self.exit_group(a as u8),
            Sysno::wait4 => self.wait4(ia, b, ic, d),
            Sysno::waitid => self.waitid(a as u32, ib, c, id, e),
            Sysno::set_tid_address => self.set_tid_address(a),
            Sysno::set_robust_list => self.set_robust_list(a, b),
            Sysno::arch_prctl => self.arch_prctl(ia, b),
            Sysno::prctl => self.prctl(ia, b),

            // Signals.
            Sysno::rt_sigaction => self.sigaction(ia, b, c, d),
            Sysno::rt_sigprocmask => self.sigprocmask(ia, b, c, d),
            Sysno::rt_sigreturn => self.sigreturn(),
            Sysno::rt_sigpending => self.sigpending(a),
            Sysno::rt_sigtimedwait => self.sigtimedwait(a, b, c, d),
            Sysno::rt_sigsuspend => self.mask_signals_in_call(a, b).and_then(|()| self.wait(Restart::Never)),
            Sysno::pause => self.wait(Restart::Never),
            Sysno::sigaltstack => self.sigaltstack(a, b),
            Sysno::signalfd => self.signalfd(ia, b, c, 0),
            Sysno::signalfd4 => self.signalfd(ia, b, c, id),
            Sysno::kill => self.kill(ia, ib),
            Sysno::tkill => self.tgkill(None, ia, ib),
            Sysno::tgkill => self.tgkill(Some(ia), ib, ic),

            // Identity and limits.
            Sysno::getpid => Ok(self.current.process.0.into()),
            Sysno::gettid => Ok(self.current.thread.0.into()),
            Sysno::getppid => Ok(self.getppid()),
            Sysno::getpgrp => self.getpgid(0),
            Sysno::getpgid => self.getpgid(ia),
            Sysno::setpgid => self.setpgid(ia, ib),
            Sysno::getsid => self.getsid(ia),
            Sysno::setsid => self.setsid(),
            Sysno::getuid | Sysno::geteuid | Sysno::getgid | Sysno::getegid => Ok(USER.into()),
            Sysno::getresuid | Sysno::getresgid => self.write_ids([a, b, c]),
            Sysno::setuid | Sysno::setgid => keep_ids(&[ia]),
            Sysno::setreuid | Sysno::setregid => keep_ids(&[ia, ib]),
            Sysno::setresuid | Sysno::setresgid => keep_ids(&[ia, ib, ic]),
            Sysno::getgroups => Ok(0),
            Sysno::umask => Ok(std::mem::replace(&mut self.process_mut().umask, a as u32 & 0o777).into()),
            Sysno::getrlimit => self.prlimit(0, a as u32, 0, b),
            Sysno::setrlimit => self.prlimit(0, a as u32, b, 0),
            Sysno::prlimit64 => self.prlimit(ia, b as u32, c, d),
            Sysno::getrusage => self.getrusage(ia, b),
            Sysno::times => self.times(a),
            Sysno::uname => self.uname(a),
            Sysno::sysinfo => self.sysinfo(a),
            Sysno::getrandom => self.getrandom(a, b, c as u32),

            // The seed schedules threads, so priorities and affinities are accepted and have no effect.
            Sysno::sched_getaffinity => self.sched_getaffinity(b as u32, c),
            Sysno::getcpu => [a, b].into_iter().filter(|&at| at != 0).try_for_each(|at| self.write_u32(at, 0)).map(|()| 0),
            Sysno::sched_getparam => self.write_u32(b, 0).map(|()| 0),
            Sysno::getpriority => Ok(20),
            Sysno::sched_setaffinity | Sysno::setpriority | Sysno::ioprio_set | Sysno::ioprio_get => Ok(0),
            Sysno::sched_getscheduler => Ok(0),
            Sysno::sched_get_priority_min => priorities(ia).map(|[least, _]| least),
            Sysno::sched_get_priority_max => priorities(ia).map(|[_, most]| most),
            Sysno::sched_setscheduler => ensure([SCHED_OTHER, SCHED_BATCH, SCHED_IDLE].contains(&ib), EPERM).map(|()| 0),

            // Memory.
            Sysno::mmap => self.mmap(arguments),
            Sysno::munmap => self.munmap(a, b),
            Sysno::mprotect => self.mprotect(a, b, ic),
            Sysno::mremap => self.mremap(a, b, c, id),
            Sysno::madvise => self.madvise(a, b, ic),
            Sysno::msync => self.msync(a, b, ic),
            Sysno::mincore => self.mincore(a, b, c),
            Sysno::brk => self.brk(a),
            Sysno::mlock | Sysno::munlock => self.check_mapped(a, b),
            Sysno::mlockall => ensure((1..=MCL_CURRENT | MCL_FUTURE).contains(&ia), EINVAL).map(|()| 0),
            Sysno::munlockall => Ok(0),

            // Any descriptor.
            Sysno::read => self.read(ia, Buffers::one(b, c), None),
            Sysno::pread64 => self.read(ia, Buffers::one(b, c), Some(d)),
            Sysno::readv => self.read(ia, self.read_iovecs(b, c)?, None),
            Sysno::preadv => self.read(ia, self.read_iovecs(b, c)?, Some(d)),
            Sysno::write => self.write(ia, Buffers::one(b, c), None),
            Sysno::pwrite64 => self.write(ia, Buffers::one(b, c), Some(d)),
            Sysno::writev => self.write(ia, self.read_iovecs(b, c)?, None),
            Sysno::pwritev => self.write(ia, self.read_iovecs(b, c)?, Some(d)),
            Sysno::close => self.close_and_linger(ia),
            Sysno::dup => self.dup(ia, false, 0),
            Sysno::dup2 if ia == ib => self.file_at(ia).map(|_| ia as u64),
            Sysno::dup2 => self.dup3(ia, ib, 0),
            Sysno::dup3 => self.dup3(ia, ib, ic),
            Sysno::fcntl => self.fcntl(ia, ib, c),
            Sysno::ioctl => self.ioctl(ia, b as u32, c),
            Sysno::pipe => self.pipe2(a, 0),
            Sysno::pipe2 => self.pipe2(a, ib),
            Sysno::eventfd => self.eventfd(a as u32, 0),
            Sysno::eventfd2 => self.eventfd(a as u32, ib),
            Sysno::timerfd_create => self.timerfd_create(ia, ib),
            Sysno::timerfd_settime => self.timerfd_settime(ia, ib, Some(c), d),
            Sysno::timerfd_gettime => self.timerfd_settime(ia, 0, None, b),
            Sysno::sendfile => self.sendfile(ia, ib, c, d),

            // Waiting for descriptors.
            Sysno::epoll_create => ensure(ia > 0, EINVAL).and_then(|()| self.epoll_create(0)),
            Sysno::epoll_create1 => self.epoll_create(ia),
            Sysno::epoll_ctl => self.epoll_ctl(ia, ib, ic, d),
            Sysno::epoll_wait => self.epoll_wait(ia, b, ic, id),
            Sysno::epoll_pwait => self.mask_signals_in_call(e, f).and_then(|()| self.epoll_wait(ia, b, ic, id)),
            Sysno::poll => self.poll(a, b as u32, u64::try_from(ic).ok().map(|millis| millis * MILLISECOND)),
            Sysno::ppoll => {
                self.mask_signals_in_call(d, e)?;
                self.with_timeout(c, 1, |kernel, timeout| kernel.poll(a, b as u32, timeout))
            }
            Sysno::select => self.with_timeout(e, MICROSECOND, |kernel, timeout| kernel.select(ia, [b, c, d], timeout)),
            Sysno::pselect6 => {
                let [mask, size] = if f == 0 { [0; 2] } else { self.read_words(f)? };
                self.mask_signals_in_call(mask, size)?;
                self.with_timeout(e, 1, |kernel, timeout| kernel.select(ia, [b, c, d], timeout))
            }

            // Sockets.
            Sysno::socket => self.socket(ia, ib, ic),
            Sysno::socketpair => self.socketpair(ia, ib, d),
            Sysno::bind => self.bind(ia, b, c as u32),
            Sysno::listen => self.listen(ia, ib),
            Sysno::accept => self.accept(ia, b, c, 0),
            Sysno::accept4 => self.accept(ia, b, c, id),
            Sysno::connect => self.connect(ia, b, c as u32),
            Sysno::shutdown => self.shutdown(ia, ib),
            Sysno::getsockname => self.socket_name(ia, b, c, false),
            Sysno::getpeername => self.socket_name(ia, b, c, true),
            Sysno::setsockopt => self.setsockopt(ia, (ib, ic), d, e as u32),
            Sysno::getsockopt => self.getsockopt(ia, (ib, ic), d, e),
            Sysno::sendto => self.sendto(ia, Buffers::one(b, c), id, (e, f as u32)),
            Sysno::recvfrom => self.recvfrom(ia, Buffers::one(b, c), id, (e, f)).map(|(count, _)| count),
            Sysno::sendmsg => self.sendmsg(ia, b, ic),
            Sysno::recvmsg => self.recvmsg(ia, b, ic),

            // Files and their names.
            Sysno::open => self.openat(AT_FDCWD, a, ib, c as u32),
            Sysno::creat => self.openat(AT_FDCWD, a, O_CREAT | O_WRONLY | O_TRUNC, b as u32),
            Sysno::openat => self.openat(ia, b, ic, d as u32),
            Sysno::memfd_create => self.memfd_create(a, ib),
            Sysno::lseek => self.lseek(ia, b as i64, ic),
            Sysno::getdents64 => self.getdents(ia, b, c as u32),
            Sysno::stat => self.stat(follow(a), b),
            Sysno::lstat => self.stat(no_follow(a), b),
            Sysno::fstat => self.stat(open, b),
            Sysno::newfstatat => self.stat(at(id), c),
            Sysno::statfs => self.statfs(follow(a), b),
            Sysno::fstatfs => self.statfs(open, b),
            Sysno::access => self.access(follow(a), ib),
            Sysno::faccessat => self.access(at(0), ic),
            Sysno::readlink => self.readlink(AT_FDCWD, a, b, ic),
            Sysno::readlinkat => self.readlink(ia, b, c, id),
            Sysno::getcwd => self.getcwd(a, b),
            Sysno::chdir => self.chdir(follow(a)),
            Sysno::fchdir => self.chdir(open),
            Sysno::mkdir => self.mkdir(AT_FDCWD, a, b as u32),
            Sysno::mkdirat => self.mkdir(ia, b, c as u32),
            Sysno::rmdir => self.unlink(AT_FDCWD, a, AT_REMOVEDIR),
            Sysno::unlink => self.unlink(AT_FDCWD, a, 0),
            Sysno::unlinkat => self.unlink(ia, b, ic),
            Sysno::rename => self.rename((AT_FDCWD, a), (AT_FDCWD, b), 0),
            Sysno::renameat => self.rename((ia, b), (ic, d), 0),
            Sysno::renameat2 => self.rename((ia, b), (ic, d), e as u32),
            Sysno::link => self.link((AT_FDCWD, a), (AT_FDCWD, b), 0),
            Sysno::linkat => self.link((ia, b), (ic, d), ie),
            Sysno::symlink => self.symlink(a, AT_FDCWD, b),
            Sysno::symlinkat => self.symlink(a, ib, c),
            Sysno::chmod => self.chmod(follow(a), b as u32),
            Sysno::fchmod => self.chmod(open, b as u32),
            Sysno::fchmodat => self.chmod(at(0), c as u32),
            Sysno::chown => self.place_of(follow(a)).and(keep_ids(&[ib, ic])),
            Sysno::lchown => self.place_of(no_follow(a)).and(keep_ids(&[ib, ic])),
            Sysno::fchown => self.file_at(ia).and(keep_ids(&[ib, ic])),
            Sysno::fchownat => self.place_of(at(ie)).and(keep_ids(&[ic, id])),
            Sysno::utimensat => self.utimens(if b == 0 { open } else { at(id) }, c),
            Sysno::truncate => self.truncate(follow(a), b as i64),
            Sysno::ftruncate => self.truncate(open, b as i64),
            Sysno::fallocate => self.fallocate(ia, ib, c as i64, d as i64),
            Sysno::flock => self.flock(ia, ib),
            Sysno::fsync | Sysno::fdatasync => self.fsync(ia),
            Sysno::sync => self.sync_all(None),
            Sysno::syncfs => self.sync_all(Some(ia)),
            Sysno::sync_file_range => self.sync_file_range(ia),
            Sysno::fadvise64 | Sysno::readahead => self.file_of_call(ia).map(|_| 0),

            _ => super::refused::refusal(call).map_or_else(|| unsupported("that call"), fail),
        }
    }
}

/// Without privilege, an id can only be set to what it is, or be left alone with -1.
fn keep_ids(ids: &[i32]) -> Outcome {
    ensure(ids.iter().all(|&id| id == -1 || id as u32 == USER), EPERM).map(|()| 0)
}

fn priorities(policy: i32) -> Outcome<[u64; 2]> {
    match policy {
        SCHED_FIFO | SCHED_RR => Ok([1, 99]),
        SCHED_OTHER | SCHED_BATCH | SCHED_IDLE | SCHED_DEADLINE => Ok([0, 0]),
        _ => fail(EINVAL),
    }
}
