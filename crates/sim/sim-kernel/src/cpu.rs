//! The processor that every guest sees: a Haswell with no `rdrand` and no transactional memory, whatever the host has.
//!
//! Programs choose their code by these answers, so a run takes the same path on Intel's processors and on AMD's.

/// The value of XCR0: x87, SSE and AVX.
pub const ENABLED_STATE: u64 = 7;
pub const TICKS_PER_NANOSECOND: u64 = 2;
pub const BRAND: &str = "Simulated x86-64-v3 CPU @ 2.00GHz";
/// FPU, TSC, CX8, CMOV, CLFLUSH, MMX, FXSR, SSE and SSE2. Also the value of `AT_HWCAP`.
pub const BASIC_FEATURES: u32 = bits(&[0, 4, 8, 15, 19, 23, 24, 25, 26]);
/// SSE3, PCLMULQDQ, SSSE3, FMA, CX16, SSE4.1, SSE4.2, MOVBE, POPCNT, AES, XSAVE, OSXSAVE, AVX and F16C.
const LATER_FEATURES: u32 = bits(&[0, 1, 9, 12, 13, 19, 20, 22, 23, 25, 26, 27, 28, 29]);
/// BMI1, AVX2, BMI2 and ERMS.
const STRUCTURED_FEATURES: u32 = bits(&[3, 5, 8, 9]);
/// A guest's own XSAVE writes all that the host has enabled, so it must reserve room for AVX-512 too.
const XSAVE_BYTES: u32 = crate::context::VECTOR_STATE_BYTES as u32;

const fn bits(positions: &[u32]) -> u32 {
    match positions {
        [first, rest @ ..] => 1 << *first | bits(rest),
        [] => 0,
    }
}

/// `eax`, `ebx`, `ecx` and `edx`.
pub fn cpuid(leaf: u32, subleaf: u32) -> [u32; 4] {
    let text = |text: &[u8; 4]| u32::from_le_bytes(*text);
    match (leaf, subleaf) {
        (0, _) => [0xd, text(b"Genu"), text(b"ntel"), text(b"ineI")],
        (1, _) => [0x306c3, 0x0001_0800, LATER_FEATURES, BASIC_FEATURES],
        // One descriptor, which refers to leaf 4.
        (2, _) => [0xff01, 0, 0, 0],
        (4, 0) => cache(1, 1, 8, 64),
        (4, 1) => cache(2, 1, 8, 64),
        (4, 2) => cache(3, 2, 8, 512),
        (4, 3) => cache(3, 3, 16, 8192),
        (7, 0) => [0, STRUCTURED_FEATURES, 0, 0],
        (0xd, 0) => [ENABLED_STATE as u32, XSAVE_BYTES, XSAVE_BYTES, 0],
        (0xd, 2) => [256, 576, 0, 0],
        (0x8000_0000, _) => [0x8000_0008, 0, 0, 0],
        // LAHF and LZCNT; SYSCALL, NX, RDTSCP and long mode.
        (0x8000_0001, _) => [0, 0, bits(&[0, 5]), bits(&[11, 20, 27, 29])],
        (0x8000_0002..=0x8000_0004, _) => {
            let mut brand =
                BRAND.bytes().chain(std::iter::repeat(0)).skip(16 * (leaf - 0x8000_0002) as usize);
            std::array::from_fn(|_| u32::from_le_bytes(std::array::from_fn(|_| brand.next().unwrap_or(0))))
        }
        (0x8000_0006, _) => [0, 0, 0x0100_6040, 0],
        (0x8000_0008, _) => [0x3028, 0, 0, 0],
        _ => [0; 4],
    }
}

/// A cache with lines of 64 bytes. Kind 1 holds data, 2 instructions and 3 both.
fn cache(kind: u32, level: u32, ways: u32, sets: u32) -> [u32; 4] {
    [0x100 | level << 5 | kind, (ways - 1) << 22 | 63, sets - 1, 0]
}
