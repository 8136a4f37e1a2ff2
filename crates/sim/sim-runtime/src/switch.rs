//! Enters a guest's thread, and leaves it at its next call or trap.
//!
//! A thread is only its saved [`Context`], since the kernel retries a blocked call and keeps no stack for it. Neither
//! direction touches the guest's stack, which may be tiny or have a red zone.

use std::arch::{global_asm, x86_64::_xgetbv};
use std::mem::offset_of;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use sim_kernel::{CALL_COST, Context, GUEST_ADDRESSES, TRAP_FLAG, Trap};

/// The x87, SSE, AVX and AVX-512 state.
const WANTED_COMPONENTS: u64 = 0xe7;
static COMPONENTS: AtomicU32 = AtomicU32::new(0);
static DEFAULT_MXCSR: u32 = 0x1f80;

static CONTEXT: AtomicU64 = AtomicU64::new(0);
static OWN_STACK: AtomicU64 = AtomicU64::new(0);
static OWN_FS: AtomicU64 = AtomicU64::new(0);
static GUEST_STACK: AtomicU64 = AtomicU64::new(0);
/// Where the guest goes on. A signal handler sets it before it diverts the guest to [`leave_guest`].
pub static GUEST_RIP: AtomicU64 = AtomicU64::new(0);

unsafe extern "C" {
    fn enter_guest(context: *mut Context);
    /// A rewritten call jumps here, with its return address in `rcx`.
    pub fn leave_guest_at_call();
    pub fn leave_guest();
    /// A quick read of the clock stores to the guest's memory from here on, and goes to the second if that faults.
    pub fn quick_read_stores();
    pub fn decline_quick_read();
}

global_asm!(
    ".macro each_register operation",
    ".set offset, {registers}",
    ".irp register, rax,rcx,rdx,rbx,rsp,rbp,rsi,rdi,r8,r9,r10,r11,r12,r13,r14,r15",
    ".ifnc \\register,rsp",
    "\\operation \\register",
    ".endif",
    ".set offset, offset + 8",
    ".endr",
    ".endm",
    ".macro load register",
    "mov offset(%rsp), %\\register",
    ".endm",
    ".macro save register",
    "mov %\\register, offset(%rsp)",
    ".endm",
    //
    ".globl enter_guest, leave_guest_at_call, leave_guest, quick_read_stores, decline_quick_read",
    "enter_guest:",
    ".irp register, rbx,rbp,r12,r13,r14,r15",
    "push %\\register",
    ".endr",
    "mov %rsp, {own_stack}(%rip)",
    "mov %rdi, {context}(%rip)",
    "mov {rip}(%rdi), %rax",
    "mov %rax, {guest_rip}(%rip)",
    "mov {fs}(%rdi), %rax",
    "wrfsbase %rax",
    "mov {components}(%rip), %eax",
    "xor %edx, %edx",
    "xrstor64 {vector}(%rdi)",
    "testq ${trap_flag}, {flags}(%rdi)",
    "jnz 1f",
    "push {flags}(%rdi)",
    "popfq",
    "mov %rdi, %rsp",
    "each_register load",
    "mov {registers} + 32(%rsp), %rsp",
    "jmp *{guest_rip}(%rip)",
    // Only `iretq` sets the trap flag so that the guest's instruction is the first to be stepped.
    "1: mov %ss, %eax",
    "push %rax",
    "push {registers} + 32(%rdi)",
    "push {flags}(%rdi)",
    "mov %cs, %eax",
    "push %rax",
    "push {rip}(%rdi)",
    "mov %rsp, {guest_stack}(%rip)",
    "mov %rdi, %rsp",
    "each_register load",
    "mov {guest_stack}(%rip), %rsp",
    "iretq",
    //
    // A call may change only `rax`, `rcx` and `r11`, so a quick read keeps the arithmetic flags in `r11`.
    ".macro restore_flags",
    "mov %r11d, %eax",
    "add $0x7f, %al",
    "sahf",
    ".endm",
    "leave_guest_at_call:",
    "mov %rcx, {guest_rip}(%rip)",
    "lea -{clock_gettime}(%rax), %rcx",
    "jrcxz 2f",
    "jmp leave_guest",
    "2: lahf",
    "seto %al",
    "mov %eax, %r11d",
    "cmp $1, %rdi",
    "ja decline_quick_read",
    "mov %rsi, %rax",
    "shr ${address_bits}, %rax",
    "jnz decline_quick_read",
    "mov {context}(%rip), %rcx",
    "mov {elapsed}(%rcx), %rax",
    "cmp {limit}(%rcx), %rax",
    "jae decline_quick_read",
    "quick_read_stores:",
    "add {nanos}(%rcx,%rdi,8), %rax",
    "add ${read_cost}, %rax",
    "mov %rax, 8(%rsi)",
    "mov {seconds}(%rcx,%rdi,8), %rax",
    "mov %rax, (%rsi)",
    "addq ${read_cost}, {elapsed}(%rcx)",
    "restore_flags",
    "mov $0, %eax",
    "mov %eax, %r11d",
    "mov {guest_rip}(%rip), %rcx",
    "jmp *%rcx",
    "decline_quick_read:",
    "restore_flags",
    "mov ${clock_gettime}, %eax",
    "leave_guest:",
    "mov %rsp, {guest_stack}(%rip)",
    "mov {context}(%rip), %rsp",
    "each_register save",
    "mov %rsp, %rdi",
    "mov {own_stack}(%rip), %rsp",
    "pushfq",
    "pop {flags}(%rdi)",
    "cld",
    "mov {guest_stack}(%rip), %rax",
    "mov %rax, {registers} + 32(%rdi)",
    "mov {guest_rip}(%rip), %rax",
    "mov %rax, {rip}(%rdi)",
    "mov {components}(%rip), %eax",
    "xor %edx, %edx",
    "xsaveopt64 {vector}(%rdi)",
    "vzeroupper",
    "ldmxcsr {default_mxcsr}(%rip)",
    "mov {own_fs}(%rip), %rax",
    "wrfsbase %rax",
    ".irp register, r15,r14,r13,r12,rbp,rbx",
    "pop %\\register",
    ".endr",
    "ret",
    registers = const offset_of!(Context, registers),
    rip = const offset_of!(Context, rip),
    flags = const offset_of!(Context, flags),
    fs = const offset_of!(Context, fs),
    vector = const offset_of!(Context, vector),
    elapsed = const offset_of!(Context, quick_clock.elapsed),
    limit = const offset_of!(Context, quick_clock.limit),
    seconds = const offset_of!(Context, quick_clock.seconds),
    nanos = const offset_of!(Context, quick_clock.nanos),
    read_cost = const CALL_COST,
    clock_gettime = const libc::SYS_clock_gettime,
    address_bits = const GUEST_ADDRESSES.end.ilog2(),
    trap_flag = const TRAP_FLAG,
    components = sym COMPONENTS,
    default_mxcsr = sym DEFAULT_MXCSR,
    context = sym CONTEXT,
    own_stack = sym OWN_STACK,
    own_fs = sym OWN_FS,
    guest_stack = sym GUEST_STACK,
    guest_rip = sym GUEST_RIP,
    options(att_syntax),
);

/// Returns the components of the vector state that are saved. The processor must have XSAVE and FSGSBASE.
pub fn prepare() -> u64 {
    let fs: u64;
    // SAFETY: the caller has checked for both instructions, which only read registers.
    let components = unsafe {
        std::arch::asm!("rdfsbase {}", out(reg) fs);
        _xgetbv(0) & WANTED_COMPONENTS
    };
    OWN_FS.store(fs, Relaxed);
    COMPONENTS.store(components as u32, Relaxed);
    components
}

pub fn run(context: &mut Context) -> Trap {
    // SAFETY: the guest's code runs here, and can do all that this process can. The process is the boundary: it holds
    // nothing secret, and the supervisor checks what it says. A guest that stays in its own memory comes back through
    // `leave_guest`, which restores what the C ABI requires.
    unsafe { enter_guest(context) };
    crate::traps::take()
}
