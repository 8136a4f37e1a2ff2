//! Turns the signals that a guest causes into [`Trap`]s.
//!
//! The handlers run with the guest's thread pointer, so they use no thread-local data and don't allocate. Each notes the
//! trap, and returns into [`switch::leave_guest`], which saves the guest's registers as it does for a rewritten call.

use std::arch::global_asm;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};

use libc::{
    REG_EFL, REG_RIP, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP, SIGVTALRM, siginfo_t, ucontext_t,
};
use sim_kernel::{GUEST_ADDRESSES, TICK, TRAP_FLAG, Trap};

use crate::processes::{abort, check};
use crate::switch;

const PR_SET_SYSCALL_USER_DISPATCH: i32 = 59;
const PR_SYS_DISPATCH_ON: u64 = 1;
const SIGNAL_STACK_SIZE: usize = 64 << 10;

/// 0 after a rewritten call.
static SIGNAL: AtomicI32 = AtomicI32::new(0);
static CODE: AtomicI32 = AtomicI32::new(0);
static ADDRESS: AtomicU64 = AtomicU64::new(0);
static ARCHITECTURE: AtomicU64 = AtomicU64::new(0);
static HAS_TRAPPED_SINCE_TICK: AtomicBool = AtomicBool::new(false);

unsafe extern "C" {
    /// Returns how many bytes were not copied, because of a bad address.
    pub fn copy_guest_memory(to: *mut u8, from: *const u8, length: usize) -> usize;
    fn copy_may_fault();
    fn copy_ends();
}

global_asm!(
    ".globl copy_guest_memory, copy_may_fault, copy_ends",
    "copy_guest_memory: mov rcx, rdx",
    "copy_may_fault: rep movsb",
    "copy_ends: mov rax, rcx",
    "ret",
);

/// Call it before the first fork, which passes the handlers on.
pub fn install() -> io::Result<()> {
    // SAFETY: the stack is a new private mapping that is never unmapped, and the structures outlive the calls.
    unsafe {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        let stack = libc::mmap(
            std::ptr::null_mut(),
            SIGNAL_STACK_SIZE,
            libc::PROT_READ | libc::PROT_WRITE,
            flags,
            -1,
            0,
        );
        check(stack as i64, "map a signal stack")?;
        let stack = libc::stack_t { ss_sp: stack, ss_flags: 0, ss_size: SIGNAL_STACK_SIZE };
        check(libc::sigaltstack(&stack, std::ptr::null_mut()), "set a signal stack")?;
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigprocmask(libc::SIG_SETMASK, &action.sa_mask, std::ptr::null_mut());
        action.sa_sigaction = on_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        libc::sigfillset(&mut action.sa_mask);
        for signal in [SIGSYS, SIGTRAP, SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGVTALRM] {
            check(libc::sigaction(signal, &action, std::ptr::null_mut()), "handle a signal")?;
        }
    }
    Ok(())
}

/// Makes the guest's calls raise SIGSYS, and starts to watch for a loop with no call. A fork inherits neither.
pub fn intercept() {
    let tick = libc::timeval { tv_sec: 0, tv_usec: TICK.subsec_micros().into() };
    let timer = libc::itimerval { it_interval: tick, it_value: tick };
    // This program and its libraries are above the guest's addresses, and their calls go through.
    let (start, length) = (GUEST_ADDRESSES.end, u64::MAX / 2);
    // SAFETY: there is no selector, and the timer outlives the call.
    let has_failed = unsafe {
        libc::prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, start, length, 0_u64) != 0
            || libc::syscall(libc::SYS_setitimer, libc::ITIMER_VIRTUAL, &timer, 0_usize) != 0
    };
    if has_failed {
        abort(format_args!("cannot intercept system calls: simulation needs Linux 5.11 or later"));
    }
}

/// Why the guest has just been left.
pub fn take() -> Trap {
    let signal = SIGNAL.load(Relaxed);
    HAS_TRAPPED_SINCE_TICK.store(signal != SIGVTALRM, Relaxed);
    SIGNAL.store(0, Relaxed);
    match signal {
        0 => Trap::RewrittenCall,
        SIGSYS => Trap::Call { architecture: ARCHITECTURE.load(Relaxed) as u32 },
        SIGVTALRM => Trap::Tick,
        _ => Trap::Fault { signal, code: CODE.load(Relaxed), address: ADDRESS.load(Relaxed) },
    }
}

extern "C" fn on_signal(signal: i32, info: &siginfo_t, context: &mut ucontext_t) {
    let rip = &mut context.uc_mcontext.gregs[REG_RIP as usize];
    // A guest that jumps to a bad address faults there, and so not always among its own addresses.
    // SAFETY: every `siginfo_t` is initialised that far.
    let address = unsafe { info.si_addr() } as u64;
    let is_in_guest = (*rip as u64) < GUEST_ADDRESSES.end || signal == SIGSEGV && address == *rip as u64;
    if signal == SIGVTALRM {
        if HAS_TRAPPED_SINCE_TICK.swap(false, Relaxed) || !is_in_guest {
            return;
        }
    } else if info.si_code <= 0 {
        abort(format_args!("the host sent signal {signal} to a guest's process"));
    } else if *rip as usize == copy_may_fault as *const () as usize {
        *rip = copy_ends as *const () as i64;
        return;
    } else if (switch::quick_read_stores as *const () as i64..switch::decline_quick_read as *const () as i64)
        .contains(rip)
    {
        *rip = switch::decline_quick_read as *const () as i64;
        return;
    } else if !is_in_guest {
        abort(format_args!("the simulator got signal {signal} at {rip:#x}, for address {address:#x}"));
    }
    SIGNAL.store(signal, Relaxed);
    CODE.store(info.si_code, Relaxed);
    ADDRESS.store(address, Relaxed);
    // SAFETY: for SIGSYS, the eighth 32-bit word of the 128 bytes is `si_arch`.
    ARCHITECTURE.store(unsafe { std::ptr::from_ref(info).cast::<u32>().add(7).read() }.into(), Relaxed);
    switch::GUEST_RIP.store(*rip as u64, Relaxed);
    *rip = switch::leave_guest as *const () as i64;
    context.uc_mcontext.gregs[REG_EFL as usize] &= !(TRAP_FLAG as i64);
}
