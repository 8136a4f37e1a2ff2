//! Just enough BPF to count at a raw tracepoint, or at probes in a program.
//!
//! A program is a few steps that pass one value on, in register 0. The verifier refuses any that could harm the kernel.

use std::ffi::CStr;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};

use nix::errno::Errno;

#[derive(Clone, Copy)]
pub enum Instruction<'a> {
    /// The value becomes this argument of the tracepoint.
    Argument(i16),
    Constant(i32),
    /// The value becomes the helper's result.
    Call(Helper<'a>),
    End,
    EndIf(i32),
    EndUnless(i32),
    /// Ends if the value is the address of something that is not on the stack of the tracepoint's callers. 0 and 1 are
    /// not addresses.
    EndIfOffStack,
    /// Skips this many instructions unless the value is the first number.
    SkipUnless(i32, usize),
    /// Adds 1 to the counter that the value points to.
    Increment,
    /// The value becomes the counter that it points to.
    Read,
}

/// Those of a map take the value as the key.
#[derive(Clone, Copy)]
pub enum Helper<'a> {
    /// Gives a pointer to the entry, or 0.
    Find(&'a Map),
    /// Gives 0 unless the map is full.
    Insert(&'a Map),
    Remove(&'a Map),
    /// Gives 0 if the current task's innermost PID namespace is this one.
    IsInNamespace {
        device: u64,
        inode: u64,
    },
    /// Gives 0 if the current task's version 2 cgroup has this id.
    IsInCgroup(u64),
    /// Gives the host's id of the current task's process.
    ProcessId,
    /// Gives the index of the probe that was hit, among those of [`attach_to_file`].
    ProbeIndex,
    /// Adds the value to a [queue](Map::queue), unless that is full.
    Push(&'a Map),
}

pub struct Map(OwnedFd);

const MAP_CREATE: u32 = 0;
const MAP_LOOKUP_ELEM: u32 = 1;
const MAP_UPDATE_ELEM: u32 = 2;
const PROG_LOAD: u32 = 5;
const RAW_TRACEPOINT_OPEN: u32 = 17;
const MAP_LOOKUP_AND_DELETE_ELEM: u32 = 21;
const LINK_CREATE: u32 = 28;

impl Map {
    /// Holds up to `capacity` keys of 64 bits.
    pub fn set(capacity: u32) -> nix::Result<Map> {
        const HASH: u32 = 1;
        // SAFETY: the attributes are the type, the sizes of a key and a value, and the capacity.
        unsafe { open(MAP_CREATE, &[pair(HASH, 8), pair(8, capacity)]).map(Map) }
    }

    /// As [`set`](Self::set), but a new key takes the place of one that has long been unused.
    pub fn recent_set(capacity: u32) -> nix::Result<Map> {
        const LRU_HASH: u32 = 9;
        // SAFETY: as above.
        unsafe { open(MAP_CREATE, &[pair(LRU_HASH, 8), pair(8, capacity)]).map(Map) }
    }

    pub fn counters(count: u32) -> nix::Result<Map> {
        const ARRAY: u32 = 2;
        // SAFETY: as above.
        unsafe { open(MAP_CREATE, &[pair(ARRAY, 4), pair(8, count)]).map(Map) }
    }

    pub fn queue(capacity: u32) -> nix::Result<Map> {
        const QUEUE: u32 = 22;
        // SAFETY: as above.
        unsafe { open(MAP_CREATE, &[pair(QUEUE, 0), pair(8, capacity)]).map(Map) }
    }

    /// The oldest value of a queue.
    pub fn pop(&self) -> Option<u64> {
        let mut value = 0_u64;
        let attributes = [self.0.as_raw_fd() as u64, 0, &raw mut value as u64];
        // SAFETY: no map's value has over 8 bytes.
        unsafe { call(MAP_LOOKUP_AND_DELETE_ELEM, &attributes) }.ok().map(|_| value)
    }

    /// 0 if there is no such counter.
    pub fn get(&self, index: u32) -> u64 {
        self.access(MAP_LOOKUP_ELEM, index)
    }

    pub fn clear(&self, index: u32) {
        self.access(MAP_UPDATE_ELEM, index);
    }

    fn access(&self, command: u32, index: u32) -> u64 {
        let (key, mut value) = (u64::from(index), 0_u64);
        let attributes = [self.0.as_raw_fd() as u64, &raw const key as u64, &raw mut value as u64];
        // SAFETY: no map's key or value has over 8 bytes. The call fails only for a key that the map lacks.
        let _ = unsafe { call(command, &attributes) };
        value
    }
}

/// Runs `program` at each hit of the tracepoint, until the descriptor is closed.
pub fn attach(tracepoint: &CStr, program: &[Instruction]) -> nix::Result<OwnedFd> {
    const RAW_TRACEPOINT: u32 = 17;
    let code = assemble(program);
    let header = pair(RAW_TRACEPOINT, code.len() as u32);
    // SAFETY: the kernel reads that many words of code, and two strings.
    unsafe {
        let program = open(PROG_LOAD, &[header, code.as_ptr() as u64, c"Apache-2.0".as_ptr() as u64])?;
        open(RAW_TRACEPOINT_OPEN, &[tracepoint.as_ptr() as u64, program.as_raw_fd() as u64])
    }
}

/// Runs `program` whenever any process is about to run the instruction at one of these `offsets` of the file, until the
/// descriptor is closed. It needs Linux 6.6.
pub fn attach_to_file(path: &CStr, offsets: &[u64], program: &[Instruction]) -> nix::Result<OwnedFd> {
    const KPROBE: u32 = 2;
    const UPROBE_MULTI: u32 = 48;
    let (code, indexes) = (assemble(program), Vec::from_iter(0..offsets.len() as u64));
    let (header, licence) = (pair(KPROBE, code.len() as u32), c"Apache-2.0".as_ptr() as u64);
    // SAFETY: the kernel reads that many words of code, two strings, and as many offsets and indexes as it is told.
    unsafe {
        let program =
            open(PROG_LOAD, &[header, code.as_ptr() as u64, licence, 0, 0, 0, 0, 0, pair(0, UPROBE_MULTI)])?;
        let link = [program.as_raw_fd() as u64, UPROBE_MULTI.into(), path.as_ptr() as u64];
        let probes = [offsets.as_ptr() as u64, 0, indexes.as_ptr() as u64, offsets.len() as u64];
        open(LINK_CREATE, &[&link[..], &probes].concat())
    }
}

// The opcodes and registers are those of RFC 9669.
const LOAD: u8 = 0x79;
const LOAD_WIDE: u8 = 0x18;
const STORE: u8 = 0x7b;
const ATOMIC_ADD: u8 = 0xdb;
const ADD: u8 = 0x07;
const SUBTRACT_REGISTER: u8 = 0x1f;
const SET: u8 = 0xb7;
const COPY: u8 = 0xbf;
const SHIFT_RIGHT: u8 = 0x77;
const JUMP: u8 = 0x05;
const JUMP_IF: u8 = 0x15;
const JUMP_UNLESS: u8 = 0x55;
const JUMP_IF_AT_MOST: u8 = 0xb5;
const JUMP_IF_BELOW_REGISTER: u8 = 0xad;
const JUMP_IF_ABOVE_REGISTER: u8 = 0x2d;
const CALL: u8 = 0x85;
const EXIT: u8 = 0x95;
const ARGUMENTS: u8 = 6;
const FRAME: u8 = 10;
/// No kernel stack of x86-64 is larger.
const STACK_BYTES: i32 = 32 * 1024;

fn assemble(program: &[Instruction]) -> Vec<u64> {
    // Jumps go only forwards, so the code is made from its end.
    let mut parts = vec![vec![word(SET, 0, 0, 0, 0), word(EXIT, 0, 0, 0, 0)]];
    for instruction in program.iter().rev() {
        let rest = &parts[1..];
        let jump = |opcode, value, count| {
            let distance: usize = rest.iter().rev().take(count).map(Vec::len).sum();
            vec![word(opcode, 0, 0, distance as i16, value)]
        };
        parts.push(match *instruction {
            Instruction::Argument(index) => vec![word(LOAD, 0, ARGUMENTS, 8 * index, 0)],
            Instruction::Call(helper) => helper.assemble(),
            Instruction::Constant(value) => vec![word(SET, 0, 0, 0, value)],
            Instruction::End => jump(JUMP, 0, rest.len()),
            Instruction::EndIf(value) => jump(JUMP_IF, value, rest.len()),
            Instruction::EndUnless(value) => jump(JUMP_UNLESS, value, rest.len()),
            // The arguments are on that stack, below their callers' frames.
            Instruction::EndIfOffStack => {
                let end = rest.iter().map(Vec::len).sum::<usize>() as i16;
                vec![
                    word(JUMP_IF_AT_MOST, 0, 0, 4, 1),
                    word(JUMP_IF_BELOW_REGISTER, 0, ARGUMENTS, end + 3, 0),
                    word(COPY, 1, ARGUMENTS, 0, 0),
                    word(ADD, 1, 0, 0, STACK_BYTES),
                    word(JUMP_IF_ABOVE_REGISTER, 0, 1, end, 0),
                ]
            }
            Instruction::SkipUnless(value, count) => jump(JUMP_UNLESS, value, count),
            Instruction::Increment => vec![word(SET, 1, 0, 0, 1), word(ATOMIC_ADD, 0, 1, 0, 0)],
            Instruction::Read => vec![word(LOAD, 0, 0, 0, 0)],
        });
    }
    parts.push(vec![word(COPY, ARGUMENTS, 1, 0, 0)]);
    parts.into_iter().rev().flatten().collect()
}

impl Helper<'_> {
    fn assemble(self) -> Vec<u64> {
        const IS_A_MAP: u8 = 1;
        let wide = |register, kind, value: u64| {
            vec![word(LOAD_WIDE, register, kind, 0, value as i32), word(0, 0, 0, 0, (value >> 32) as i32)]
        };
        let scratch = |register| vec![word(COPY, register, FRAME, 0, 0), word(ADD, register, 0, 0, -8)];
        let set = |register, value| vec![word(SET, register, 0, 0, value)];
        let entry = |map: &Map| {
            [vec![word(STORE, FRAME, 0, -8, 0)], wide(1, IS_A_MAP, map.0.as_raw_fd() as u64), scratch(2)]
                .concat()
        };
        let call = |number| vec![word(CALL, 0, 0, 0, number)];
        let subtract = |value| [wide(1, 0, value), vec![word(SUBTRACT_REGISTER, 0, 1, 0, 0)]].concat();
        match self {
            Helper::Find(map) => [entry(map), call(1)].concat(),
            Helper::Insert(map) => [entry(map), scratch(3), set(4, 0), call(2)].concat(),
            Helper::Remove(map) => [entry(map), call(3)].concat(),
            Helper::IsInNamespace { device, inode } => {
                [wide(1, 0, device), wide(2, 0, inode), scratch(3), set(4, 8), call(120)].concat()
            }
            Helper::IsInCgroup(id) => [call(80), subtract(id)].concat(),
            Helper::ProcessId => [call(14), vec![word(SHIFT_RIGHT, 0, 0, 0, 32)]].concat(),
            Helper::ProbeIndex => [vec![word(COPY, 1, ARGUMENTS, 0, 0)], call(174)].concat(),
            Helper::Push(map) => [entry(map), set(3, 0), call(87)].concat(),
        }
    }
}

fn word(opcode: u8, to: u8, from: u8, offset: i16, immediate: i32) -> u64 {
    let [low, high] = offset.to_le_bytes();
    pair(u32::from_le_bytes([opcode, from << 4 | to, low, high]), immediate.cast_unsigned())
}

fn pair(first: u32, second: u32) -> u64 {
    u64::from(second) << 32 | u64::from(first)
}

/// # Safety
///
/// Each address among the attributes must be of as much memory as the command reads or writes there.
unsafe fn call(command: u32, attributes: &[u64]) -> nix::Result<libc::c_long> {
    // SAFETY: the kernel takes the attributes that are left out as 0.
    Errno::result(unsafe {
        libc::syscall(libc::SYS_bpf, command, attributes.as_ptr(), size_of_val(attributes))
    })
}

/// # Safety
///
/// As for [`call`], and the command must make a new descriptor.
unsafe fn open(command: u32, attributes: &[u64]) -> nix::Result<OwnedFd> {
    // SAFETY: the descriptor is new, so nothing else owns it.
    unsafe { call(command, attributes).map(|new| OwnedFd::from_raw_fd(new as RawFd)) }
}
