//! The code that stands in for the vDSO's clock functions in the store's processes.
//!
//! It runs on whatever stack its caller has, with no library and no relocations, so it is written by
//! hand. Each function is entered with the vDSO's real `clock_gettime` in `rdx`.

use std::arch::global_asm;
use std::mem::offset_of;
use std::slice;

use super::page::{CODE, STATE, State};

/// The vDSO's functions that are replaced, and where each replacement is.
pub const ENTRIES: [(&str, u64); 3] =
    [("clock_gettime", CODE), ("gettimeofday", CODE + 8), ("time", CODE + 16)];

/// Repeats a system call for a thread whose stack has been lowered by a [`Frame`].
pub const TRAMPOLINE: u64 = CODE + 24;

/// What the trampoline needs to put a thread back as it was.
#[repr(C)]
pub struct Frame {
    pub deadline: [i64; 2],
    pub rdx: u64,
    pub r10: u64,
    pub rip: u64,
}

/// The frame, rounded up, below the 128 bytes under the stack pointer that a function may be using.
pub const FRAME_DEPTH: u64 = 128 + 48;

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
    mov rdx, [rsp + {frame_rdx}]
    mov r10, [rsp + {frame_r10}]
    mov rcx, [rsp + {frame_rip}]
    lea rsp, [rsp + {frame_depth}]
    jmp rcx

    // rax = the wall clock named by edi, shifted, in nanoseconds. Leaves a witness if one is wanted.
.Lwall:
    push rbx
    sub rsp, 16
    movabs rax, {state}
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
    // Other clocks are left alone, but a store that reads only those must still be able to witness.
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
2:  jmp rdx
3:  push rsi
    call .Lsplit_wall
    pop rsi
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
    frame_rdx = const offset_of!(Frame, rdx),
    frame_r10 = const offset_of!(Frame, r10),
    frame_rip = const offset_of!(Frame, rip),
    frame_depth = const FRAME_DEPTH,
    realtime = const libc::CLOCK_REALTIME,
    realtime_coarse = const libc::CLOCK_REALTIME_COARSE,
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
        let [seconds, nanos] = self.deadline.map(i64::cast_unsigned);
        [seconds, nanos, self.rdx, self.r10, self.rip].map(u64::to_ne_bytes).concat()
    }
}
