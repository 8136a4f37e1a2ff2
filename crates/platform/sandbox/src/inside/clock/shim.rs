//! The code that replaces the vDSO's clock functions in the store's processes.
//!
//! It runs on whatever stack its caller has, with no library and no relocations, so it is written by
//! hand. Each function is entered with the vDSO's real `clock_gettime` in `rdx`.

use std::arch::global_asm;
use std::mem::offset_of;
use std::slice;

use super::drift::RATE_BITS;
use super::page::{CODE, STATE, State};
use super::waits::{CONVERTED, SHORTEST_WAIT_AT_SPEED};

/// The vDSO's functions that are replaced, and where each replacement is.
pub const ENTRIES: [(&str, u64); 3] =
    [("clock_gettime", CODE), ("gettimeofday", CODE + 8), ("time", CODE + 16)];

/// Takes the place of a `syscall` instruction, with the address after that in `rcx` and the trampoline's in `r11`. It makes
/// a [`Frame`] for one of [`WAITS`] on the monotonic clock, as init would. Any other call goes back to its instruction.
pub const WAIT: u64 = CODE + 24;
pub const WAITS: [i64; 6] = [
    libc::SYS_futex,
    libc::SYS_nanosleep,
    libc::SYS_clock_nanosleep,
    libc::SYS_poll,
    libc::SYS_epoll_wait,
    libc::SYS_epoll_pwait,
];
/// The word of a [`Frame`] in which [`WAIT`] keeps the call's number. It is 0 in a frame that init has made.
pub const OWN_CALL_AT: u64 = 32;

/// Repeats a system call for a thread whose stack has been lowered by a [`Frame`].
pub const TRAMPOLINE: u64 = CODE + 32;
/// The rest of the trampoline, after its `syscall` instruction.
pub const AFTER_THE_CALL: u64 = TRAMPOLINE + 2;

/// What the trampoline needs to put a thread back as it was.
#[repr(C)]
pub struct Frame {
    /// A `timespec`, or a timer's interval and then its deadline. They begin at the [second byte](TIMEOUT_AT).
    pub timeout: [i64; 5],
    /// Where the caller is told the time that it has left, or 0.
    pub remainder: u64,
    /// Where the kernel gives that, in true time. If the two are the same, it does so only with `EINTR`.
    pub true_remainder: u64,
    /// The nanoseconds in a unit of the remainder's second field.
    pub unit: i64,
    /// The drift's rate, and how much of the wait's true length comes after the drift has ended.
    pub rate: i64,
    pub undrifted: i64,
    pub rdi: u64,
    pub rdx: u64,
    pub r10: u64,
    pub r8: u64,
    pub rip: u64,
}

/// A converted timeout has an odd address, by which the filter knows not to trap its call again.
pub const TIMEOUT_AT: u64 = 1;

/// The frame, below the 128 bytes under the stack pointer that a function may be using.
pub const FRAME_DEPTH: u64 = 128 + size_of::<Frame>() as u64;

global_asm!(
    r"
    .pushsection .rodata
    .balign 8
    .globl faultline_shim_start, faultline_shim_end
    .hidden faultline_shim_start, faultline_shim_end
faultline_shim_start:
    jmp .Lclock_gettime
    .balign 8
    jmp .Lgettimeofday
    .balign 8
    jmp .Ltime
    .balign 8
    jmp .Lwait
    .balign 8

    syscall
    mov r8, rax
    mov rdi, [rsp + {frame_remainder}]
    test rdi, rdi
    jz 2f
    mov rcx, [rsp + {frame_true_remainder}]
    cmp rcx, rdi
    jne 3f
    cmp rax, -{eintr}
    jne 2f
    // Convert the time left to the node's clock, since the caller may wait for it again.
3:  imul r10, [rcx], 1000000000
    mov rax, [rcx + 8]
    imul rax, [rsp + {frame_unit}]
    add r10, rax
    mov rax, r10
    xor edx, edx
    sub rax, [rsp + {frame_undrifted}]
    cmovl rax, rdx
    imul qword ptr [rsp + {frame_rate}]
    shrd rax, rdx, {rate_bits}
    add rax, r10
    movabs rcx, {state}
    imul rax, [rcx + {speed}]
    xor edx, edx
    mov ecx, 1000000000
    div rcx
    mov [rdi], rax
    mov rax, rdx
    xor edx, edx
    div qword ptr [rsp + {frame_unit}]
    mov [rdi + 8], rax
2:  mov rax, r8
    mov rdi, [rsp + {frame_rdi}]
    mov rdx, [rsp + {frame_rdx}]
    mov r10, [rsp + {frame_r10}]
    mov r8, [rsp + {frame_r8}]
    mov rcx, [rsp + {frame_rip}]
    // A system call keeps the flags, and leaves a copy of them in r11.
    push r11
    popfq
    lea rsp, [rsp + {frame_depth}]
    jmp rcx

    // Other calls leave before the stack is touched, since a goroutine's is small.
.Lwait:
    .irp call, {futex}, {nanosleep}, {clock_nanosleep}, {poll}, {epoll_wait}, {epoll_pwait}
    cmp eax, \call
    je 2f
    .endr
.Lleave:
    sub rcx, 2
    jmp rcx
2:  sub rsp, {frame_depth}
    mov [rsp + {frame_call}], rax
    mov [rsp + {frame_rdi}], rdi
    mov [rsp + {frame_rdx}], rdx
    mov [rsp + {frame_r10}], r10
    mov [rsp + {frame_r8}], r8
    mov [rsp + {frame_rip}], rcx
    mov qword ptr [rsp + {frame_remainder}], 0
    mov qword ptr [rsp + {frame_rate}], 0
    mov qword ptr [rsp + {frame_unit}], 1
    movabs r8, {state}
    mov r8, [r8 + {wait_scale}]
    test r8, r8
    jz .Ldecline
    cmp eax, {futex}
    je .Lfutex
    cmp eax, {clock_nanosleep}
    je .Lclock_nanosleep
    cmp eax, {nanosleep}
    jne .Lmilliseconds
    mov r10, rsi
    jmp .Lsleep

.Lclock_nanosleep:
    cmp edi, {monotonic}
    ja .Ldecline
    test esi, esi
    jnz .Ldecline
    mov rdi, rdx
.Lsleep:
    mov [rsp + {frame_remainder}], r10
    mov [rsp + {frame_true_remainder}], r10
    xor ecx, ecx
    jmp .Ltimespec

.Lfutex:
    mov rdi, r10
    mov ecx, esi
    and ecx, ~{futex_private}
    jz .Ltimespec
    cmp ecx, {futex_wait_bitset}
    jne .Ldecline

    // Copies the timeout at rdi, which is a length if ecx is 0, and otherwise a deadline.
.Ltimespec:
    test rdi, rdi
    jz .Ldecline
    cmp dword ptr [rdi + 4], 0
    jne .Ldecline
    cmp qword ptr [rdi + 8], 1000000000
    jae .Ldecline
    imul rax, [rdi], 1000000000
    add rax, [rdi + 8]
    test ecx, ecx
    jnz 4f
    cmp rax, {shortest_wait}
    jae 2f
    jmp 3f
4:  movabs rcx, {state}
    sub rax, [rcx + {wait_reading}]
    mov rcx, [rcx + {wait_reached}]
2:  imul r8
    shrd rax, rdx, {rate_bits}
    inc rax
    xor edx, edx
    add rax, rcx
    cmovs rax, rdx
3:  xor edx, edx
    mov ecx, 1000000000
    div rcx
    lea rcx, [rsp + {timeout_at}]
    mov [rcx], rax
    mov [rcx + 8], rdx
    call .Lrestore
    cmp eax, {futex}
    cmove r10, rcx
    cmp eax, {clock_nanosleep}
    cmove rdx, rcx
    cmp eax, {nanosleep}
    cmove rdi, rcx
    jmp r11

.Lmilliseconds:
    cmp eax, {poll}
    cmove r10, rdx
    test r10d, r10d
    jle .Ldecline
    mov eax, r10d
    imul rax, r8
    dec rax
    shr rax, {rate_bits}
    lea ecx, [rax + 1]
    call .Lrestore
    cmp eax, {poll}
    cmovne r10, rcx
    cmove edx, ecx
    movabs rcx, {converted} << 32
    or rdx, rcx
    jmp r11

.Ldecline:
    call .Lrestore
    mov rcx, [rsp + {frame_rip}]
    add rsp, {frame_depth}
    jmp .Lleave

    // Loads the call's number and arguments from the caller's frame.
.Lrestore:
    mov rax, [rsp + 8 + {frame_call}]
    mov rdi, [rsp + 8 + {frame_rdi}]
    mov rdx, [rsp + 8 + {frame_rdx}]
    mov r10, [rsp + 8 + {frame_r10}]
    mov r8, [rsp + 8 + {frame_r8}]
    ret

    // rax = the monotonic clock, with its drift and speed, in nanoseconds. Leaves a witness if one is wanted. Keeps rdi and rdx.
.Lmonotonic:
    push rbx
    push rdi
    push rdx
    sub rsp, 16
2:  movabs rax, {state}
    mov rbx, [rax + {drift_sequence}]
    test bl, 1
    jnz 2b
    mov edi, {monotonic}
    mov rsi, rsp
    call [rsp + 16]
    imul rcx, [rsp], 1000000000
    add rcx, [rsp + 8]
    movabs rsi, {state}
    mov rax, rcx
    xor edx, edx
    sub rax, [rsi + {drift_from}]
    cmovl rax, rdx
    cmp rax, [rsi + {drift_span}]
    cmovg rax, [rsi + {drift_span}]
    imul qword ptr [rsi + {drift_rate}]
    shrd rax, rdx, {rate_bits}
    add rax, [rsi + {drift_ahead}]
    add rax, rcx
    // The time stamp counter must have been read before the sequence is checked.
    lfence
    cmp rbx, [rsi + {drift_sequence}]
    jne 2b
    cmp qword ptr [rsi + {rate_witness_wanted}], 0
    je 3f
    xor edx, edx
    xchg rdx, [rsi + {rate_witness_wanted}]
    test edx, edx
    jz 3f
    mov [rsi + {rate_witness_at}], rcx
    mov [rsi + {rate_witness_given}], rax
3:  sub rax, [rsi + {monotonic_origin}]
    imul rax, [rsi + {speed}]
    add rax, [rsi + {monotonic_origin}]
    add rsp, 16
    pop rdx
    pop rdi
    pop rbx
    ret

    // rax = the wall clock named by edi, shifted, in nanoseconds. Leaves a witness if one is wanted.
.Lwall:
    push rbx
    sub rsp, 16
    // A store that reads only the wall clock must still be able to witness a rate.
    movabs rax, {state}
    cmp qword ptr [rax + {rate_witness_wanted}], 0
    je 3f
    call .Lmonotonic
3:  movabs rax, {state}
    mov rbx, [rax + {generation}]
    mov rsi, rsp
    call rdx
    imul rcx, [rsp], 1000000000
    add rcx, [rsp + 8]
    movabs rsi, {state}
    sub rcx, [rsi + {wall_origin}]
    imul rcx, [rsi + {speed}]
    add rcx, [rsi + {wall_origin}]
    mov rax, [rsi + {offset}]
    add rax, rcx
    cmp rbx, [rsi + {witnessed_generation}]
    je 2f
    mov rdx, rax
    sub rdx, rcx
    mov [rsi + {witnessed_offset}], rdx
    mov [rsi + {witnessed_generation}], rbx
2:  add rsp, 16
    pop rbx
    ret

    // The same, as seconds in rax and nanoseconds in rdx.
.Lsplit_wall:
    push rbx
    call .Lwall
    pop rbx
    xor edx, edx
    mov ecx, 1000000000
    div rcx
    ret

.Lclock_gettime:
    cmp edi, {realtime}
    je 3f
    cmp edi, {realtime_coarse}
    je 3f
    cmp edi, {tai}
    je 3f
    // A store that reads only other clocks must still be able to witness a jump.
    movabs rax, {state}
    mov rcx, [rax + {generation}]
    cmp rcx, [rax + {witnessed_generation}]
    je 2f
    push rdi
    push rsi
    push rdx
    mov edi, {realtime}
    call .Lwall
    pop rdx
    pop rsi
    pop rdi
2:  movabs rax, {state}
    cmp qword ptr [rax + {variable_rate}], 0
    je 4f
    cmp edi, {monotonic}
    je 5f
    // The coarse clock is served by the fine one, or a slow rate would take it back between two ticks.
    cmp edi, {monotonic_coarse}
    je 5f
    cmp edi, {boottime}
    je 5f
4:  jmp rdx
5:  push rsi
    call .Lmonotonic
    cmp edi, {boottime}
    jne 6f
    movabs rcx, {state}
    add rax, [rcx + {suspended}]
6:  xor edx, edx
    mov ecx, 1000000000
    div rcx
    jmp 7f
3:  push rsi
    call .Lsplit_wall
7:  pop rsi
    mov [rsi], rax
    mov [rsi + 8], rdx
    xor eax, eax
    ret

.Lgettimeofday:
    test rsi, rsi
    jz 2f
    mov qword ptr [rsi], 0
2:  test rdi, rdi
    jz 3f
    push rdi
    mov edi, {realtime}
    call .Lsplit_wall
    pop rdi
    mov [rdi], rax
    mov eax, edx
    xor edx, edx
    mov ecx, 1000
    div ecx
    mov [rdi + 8], rax
3:  xor eax, eax
    ret

.Ltime:
    push rdi
    mov edi, {realtime_coarse}
    call .Lsplit_wall
    pop rdi
    test rdi, rdi
    jz 2f
    mov [rdi], rax
2:  ret
faultline_shim_end:
    .popsection
    ",
    state = const STATE,
    offset = const offset_of!(State, offset),
    generation = const offset_of!(State, generation),
    witnessed_offset = const offset_of!(State, witnessed_offset),
    witnessed_generation = const offset_of!(State, witnessed_generation),
    variable_rate = const offset_of!(State, variable_rate),
    drift_sequence = const offset_of!(State, drift_sequence),
    drift_from = const offset_of!(State, drift_from),
    drift_ahead = const offset_of!(State, drift_ahead),
    drift_rate = const offset_of!(State, drift_rate),
    drift_span = const offset_of!(State, drift_span),
    suspended = const offset_of!(State, suspended),
    rate_witness_wanted = const offset_of!(State, rate_witness_wanted),
    rate_witness_at = const offset_of!(State, rate_witness_at),
    rate_witness_given = const offset_of!(State, rate_witness_given),
    speed = const offset_of!(State, speed),
    wall_origin = const offset_of!(State, wall_origin),
    monotonic_origin = const offset_of!(State, monotonic_origin),
    wait_scale = const offset_of!(State, wait_scale),
    wait_reading = const offset_of!(State, wait_reading),
    wait_reached = const offset_of!(State, wait_reached),
    shortest_wait = const SHORTEST_WAIT_AT_SPEED,
    converted = const CONVERTED,
    timeout_at = const TIMEOUT_AT,
    frame_call = const OWN_CALL_AT,
    futex = const libc::SYS_futex,
    futex_private = const libc::FUTEX_PRIVATE_FLAG,
    futex_wait_bitset = const libc::FUTEX_WAIT_BITSET,
    nanosleep = const libc::SYS_nanosleep,
    clock_nanosleep = const libc::SYS_clock_nanosleep,
    poll = const libc::SYS_poll,
    epoll_wait = const libc::SYS_epoll_wait,
    epoll_pwait = const libc::SYS_epoll_pwait,
    rate_bits = const RATE_BITS,
    eintr = const libc::EINTR,
    frame_remainder = const offset_of!(Frame, remainder),
    frame_true_remainder = const offset_of!(Frame, true_remainder),
    frame_unit = const offset_of!(Frame, unit),
    frame_rate = const offset_of!(Frame, rate),
    frame_undrifted = const offset_of!(Frame, undrifted),
    frame_rdi = const offset_of!(Frame, rdi),
    frame_rdx = const offset_of!(Frame, rdx),
    frame_r10 = const offset_of!(Frame, r10),
    frame_r8 = const offset_of!(Frame, r8),
    frame_rip = const offset_of!(Frame, rip),
    frame_depth = const FRAME_DEPTH,
    realtime = const libc::CLOCK_REALTIME,
    realtime_coarse = const libc::CLOCK_REALTIME_COARSE,
    monotonic = const libc::CLOCK_MONOTONIC,
    monotonic_coarse = const libc::CLOCK_MONOTONIC_COARSE,
    boottime = const libc::CLOCK_BOOTTIME,
    tai = const libc::CLOCK_TAI,
);

unsafe extern "C" {
    static faultline_shim_start: u8;
    static faultline_shim_end: u8;
}

pub fn code() -> &'static [u8] {
    let (start, end) = (&raw const faultline_shim_start, &raw const faultline_shim_end);
    // SAFETY: the two labels bracket the read-only bytes assembled above.
    unsafe { slice::from_raw_parts(start, end.addr() - start.addr()) }
}

impl Frame {
    pub fn bytes(&self) -> Vec<u8> {
        let Frame { timeout, remainder, true_remainder, unit, rate, undrifted, rdi, rdx, r10, r8, rip } =
            *self;
        let mut bytes = timeout.map(i64::to_ne_bytes).concat();
        bytes.rotate_right(TIMEOUT_AT as usize);
        let [unit, rate, undrifted] = [unit, rate, undrifted].map(i64::cast_unsigned);
        let rest = [remainder, true_remainder, unit, rate, undrifted, rdi, rdx, r10, r8, rip];
        [bytes, rest.map(u64::to_ne_bytes).concat()].concat()
    }
}
