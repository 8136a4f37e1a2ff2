//! What a process can ask about itself and its machine. Every answer is invented, so that none comes from the host.

use libc::*;
use rand::RngCore;
pub use sim_protocol::MAX_DESCRIPTORS;

use super::Pid;
use crate::abi::{Buffers, Outcome, ensure, fail, time_words, unsupported};
use crate::clock::{Clock, MICROSECOND, MILLISECOND, SECOND};
use crate::memory::STACK_SIZE;
use crate::{GUEST_ADDRESSES, Kernel};

/// The user and the group of every process. Some stores refuse to run as root.
pub const USER: u32 = 1000;
pub const MEMORY_BYTES: u64 = 4 << 30;
/// Programs expect no call that this kernel lacked. `calls/refused.rs` relies on that.
const RELEASE: &str = "4.2.0";
const MAX_RANDOM_BYTES: u64 = (32 << 20) - 1;
const ARCH_SET_FS: i32 = 0x1002;
const ARCH_GET_FS: i32 = 0x1003;
const ARCH_GET_CPUID: i32 = 0x1011;

/// The soft and the hard limit of each resource. Those on descriptors and on the stack are enforced.
pub type Limits = [[u64; 2]; 16];

pub fn default_limits() -> Limits {
    let mut limits = [[RLIM_INFINITY; 2]; 16];
    limits[RLIMIT_STACK as usize][0] = STACK_SIZE;
    limits[RLIMIT_CORE as usize][0] = 0;
    limits[RLIMIT_NOFILE as usize] = [MAX_DESCRIPTORS; 2];
    limits
}

pub fn thread_name(name: &[u8]) -> [u8; 16] {
    let mut name = name.iter().copied().take_while(|&byte| byte != 0).take(15);
    std::array::from_fn(|_| name.next().unwrap_or(0))
}

/// The host loads this into a register that faults on a wild value, so such a value becomes null.
pub fn thread_pointer(address: u64) -> u64 {
    if address < GUEST_ADDRESSES.end { address } else { 0 }
}

impl Kernel {
    pub(crate) fn descriptor_limit(&self) -> u64 {
        self.process().limits[RLIMIT_NOFILE as usize][0]
    }

    pub(super) fn stack_limit(&self) -> u64 {
        self.process().limits[RLIMIT_STACK as usize][0]
    }

    pub(crate) fn prlimit(&mut self, pid: i32, resource: u32, new: u64, old: u64) -> Outcome {
        let pid = self.find_process(pid)?;
        let previous = *self.processes[pid].limits.get(resource as usize).ok_or(EINVAL)?;
        if new != 0 {
            let [soft, hard] = self.read_words(new)?;
            ensure(soft <= hard, EINVAL).and(ensure(hard <= previous[1], EPERM))?;
            match resource {
                RLIMIT_STACK if pid == self.current.process => self.grow_stack(soft)?,
                RLIMIT_STACK => return unsupported("a change of another process's RLIMIT_STACK"),
                RLIMIT_FSIZE | RLIMIT_CPU | RLIMIT_AS | RLIMIT_DATA if soft != RLIM_INFINITY => {
                    return unsupported("a limit on the size of files, on CPU time or on memory");
                }
                _ => {}
            }
            self.processes[pid].limits[resource as usize] = [soft, hard];
        }
        self.offer_words(old, previous).map(|()| 0)
    }

    pub(crate) fn uname(&mut self, address: u64) -> Outcome {
        let mut fields = [[0; 65]; 6];
        let texts = ["Linux", &self.node().spec.name, RELEASE, "#1 SMP simulated", "x86_64", "(none)"];
        for (field, text) in fields.iter_mut().zip(texts) {
            field[..text.len()].copy_from_slice(text.as_bytes());
        }
        self.write_bytes(address, fields.as_flattened()).map(|()| 0)
    }

    pub(crate) fn sysinfo(&mut self, address: u64) -> Outcome {
        let mut words = [0; 14];
        (words[0], words[4], words[5]) =
            (self.read_clock(Clock::Monotonic) / SECOND, MEMORY_BYTES, MEMORY_BYTES / 2);
        (words[10], words[13]) = (self.node().processes.len() as u64, 1);
        self.write_words(address, words).map(|()| 0)
    }

    pub(crate) fn getrusage(&mut self, who: i32, address: u64) -> Outcome {
        ensure([RUSAGE_SELF, RUSAGE_CHILDREN, RUSAGE_THREAD].contains(&who), EINVAL)?;
        let (mut words, time) = ([0; 18], if who == RUSAGE_CHILDREN { 0 } else { self.process().cpu_time });
        words[..2].copy_from_slice(&time_words(time, MICROSECOND));
        self.write_words(address, words).map(|()| 0)
    }

    pub(crate) fn times(&mut self, address: u64) -> Outcome {
        const TICK: u64 = 10 * MILLISECOND;
        self.offer_words(address, [self.process().cpu_time / TICK, 0, 0, 0])?;
        Ok(self.read_clock(Clock::Monotonic) / TICK)
    }

    pub(crate) fn sched_getaffinity(&mut self, size: u32, address: u64) -> Outcome {
        ensure(size >= 8 && size.is_multiple_of(8), EINVAL)?;
        self.write_words(address, [u64::MAX >> (64 - self.node().spec.cpus)]).map(|()| 8)
    }

    pub(crate) fn random_bytes(&mut self, length: u64) -> Vec<u8> {
        let mut bytes = vec![0; length.min(MAX_RANDOM_BYTES) as usize];
        self.random.guests.fill_bytes(&mut bytes);
        bytes
    }

    pub(crate) fn getrandom(&mut self, address: u64, length: u64, flags: u32) -> Outcome {
        ensure(flags & !(GRND_NONBLOCK | GRND_RANDOM | GRND_INSECURE) == 0, EINVAL)?;
        self.check_buffers(&Buffers::one(address, length), 0, length.min(MAX_RANDOM_BYTES) as usize)?;
        let bytes = self.random_bytes(length);
        self.write_bytes(address, &bytes).map(|()| bytes.len() as u64)
    }

    pub(crate) fn set_tid_address(&mut self, address: u64) -> Outcome {
        self.thread_mut().id_to_clear = address;
        Ok(self.current.thread.0.into())
    }

    pub(crate) fn arch_prctl(&mut self, operation: i32, address: u64) -> Outcome {
        match operation {
            ARCH_SET_FS => {
                ensure(thread_pointer(address) == address, EPERM).map(|()| self.context().fs = address)?
            }
            ARCH_GET_FS => self.write_words(address, [self.thread().context.fs])?,
            // This and all later operations came after this kernel's version.
            ARCH_GET_CPUID.. => return fail(EINVAL),
            _ => return unsupported(format!("the operation {operation:#x}")),
        }
        Ok(0)
    }

    pub(crate) fn prctl(&mut self, operation: i32, argument: u64) -> Outcome {
        match operation {
            PR_SET_NAME => {
                let bytes = (0..15)
                    .map_while(|at| self.read_array(argument.wrapping_add(at)).ok())
                    .map(|[byte]| byte);
                self.thread_mut().name = thread_name(&bytes.collect::<Vec<u8>>());
            }
            PR_GET_NAME => self.write_bytes(argument, &self.thread().name.clone())?,
            PR_GET_DUMPABLE => return Ok(1),
            PR_GET_TIMERSLACK => return Ok(50 * MICROSECOND),
            PR_SET_DUMPABLE | PR_SET_TIMERSLACK | PR_SET_NO_NEW_PRIVS | PR_SET_THP_DISABLE
            | PR_CAPBSET_READ | PR_GET_SECUREBITS => {}
            // No seccomp, no Yama, and none of the operations that came after this kernel's version.
            PR_GET_SECCOMP | PR_SET_SECCOMP | PR_CAP_AMBIENT.. => return fail(EINVAL),
            _ => return unsupported(format!("the operation {operation}")),
        }
        Ok(0)
    }

    /// For `getresuid` and `getresgid`.
    pub(crate) fn write_ids(&mut self, addresses: [u64; 3]) -> Outcome {
        addresses.into_iter().try_for_each(|address| self.write_u32(address, USER)).map(|()| 0)
    }

    pub(crate) fn getppid(&self) -> u64 {
        self.process().parent.map_or(1, |parent| parent.0.into())
    }

    pub(crate) fn getpgid(&self, pid: i32) -> Outcome {
        Ok(self.processes[self.find_process(pid)?].group.0.into())
    }

    pub(crate) fn getsid(&self, pid: i32) -> Outcome {
        Ok(self.processes[self.find_process(pid)?].session.0.into())
    }

    pub(crate) fn setpgid(&mut self, pid: i32, group: i32) -> Outcome {
        ensure(group >= 0, EINVAL)?;
        let pid = self.find_process(pid)?;
        ensure(self.processes[pid].session != pid, EPERM)?;
        self.processes[pid].group = if group == 0 { pid } else { Pid(group as u32) };
        Ok(0)
    }

    pub(crate) fn setsid(&mut self) -> Outcome {
        let (pid, process) = (self.current.process, self.process_mut());
        ensure(process.group != pid, EPERM)?;
        (process.group, process.session) = (pid, pid);
        Ok(pid.0.into())
    }
}
