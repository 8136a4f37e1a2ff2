//! Which of a store's code ran.
//!
//! A [`CodeMap`] divides an unmodified Go, Rust, C or C++ program into functions and basic blocks, and gives each block one
//! place for a probe. Whatever runs the program says which probes it hit, and [`Coverage`] adds that up. Nothing here does
//! I/O, and no verdict depends on it.

mod blocks;
mod coverage;
mod functions;
mod go;
mod inlined;
mod lcov;
mod map;
mod native;

pub use coverage::{Coverage, FunctionReach, Reach, SavedCoverage, Tally};
pub use functions::{Functions, Place, inlined_copies};
pub use map::{Block, CodeMap, Function, Line, is_elf, is_go};
