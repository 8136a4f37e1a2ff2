//! How much of the store's code ran. No rule reads it.

use std::fmt;

use history::thousands;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// How much of the store's programs ran, with `--code-coverage`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CodeCoverage {
    /// The programs' functions, without the standard libraries of Go and Rust.
    pub functions: u64,
    /// Those that ran.
    pub reached: u64,
    /// Those that no run had reached before its first fault.
    pub reached_only_after_faults: u64,
    /// The functions' basic blocks.
    pub blocks: u64,
    pub blocks_reached: u64,
}

impl fmt::Display for CodeCoverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counts =
            [self.reached, self.functions, self.reached_only_after_faults, self.blocks_reached, self.blocks];
        let [reached, functions, after_faults, blocks_reached, blocks] = counts.map(thousands);
        write!(f, "{reached} of {functions} functions ran, {after_faults} only once faults had begun; ")?;
        write!(f, "{blocks_reached} of {blocks} blocks")
    }
}
