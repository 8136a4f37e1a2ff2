//! The code that replaces the vDSO's clock functions in the store's processes.
//!
//! It runs on whatever stack its caller has, with no library and no relocations, so it is written by
//! hand. Each function is entered with the vDSO's real `clock_gettime` in `rdx`.

use std::arch::global_asm;
use std::mem::offset_of;
use std::slice;

use super::drift::RATE_BITS;
use super::page::{CODE, STATE, State};

/// The vDSO's functions that are replaced, and where each replacement is.
pub const ENTRIES: [(&str, u64); 3] =
    [("clock_gettime", CODE), ("gettimeofday", CODE + 8), ("time", CODE + 16)];

/// Repeats a system call for a thread whose stack has been lowered by a [`Frame`].
pub const TRAMPOLINE: u64 = CODE + 24;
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

    // rax = the monotonic clock, with its drift, in nanoseconds. Leaves a witness if one is wanted. Keeps rdi and rdx.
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
3:  add rsp, 16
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
