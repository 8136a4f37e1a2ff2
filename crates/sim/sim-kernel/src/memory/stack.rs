//! The stack of a process's first thread. Linux grows it on demand up to `RLIMIT_STACK`, and here all of that is mapped at once.

use libc::{PROT_READ, PROT_WRITE};
use sim_loader::PAGE;

use super::STACK_TOP;
use crate::Kernel;
use crate::abi::Outcome;

/// What a higher limit, or none, gives. An endless recursion takes this much of the host's memory.
const MAX_STACK_BYTES: u64 = 1 << 30;

impl Kernel {
    /// Makes the current stack at least this large. As in Linux, it never grows into another mapping.
    pub(crate) fn grow_stack(&mut self, bytes: u64) -> Outcome<()> {
        let (areas, wanted) = (&self.layout().areas, STACK_TOP - bytes.min(MAX_STACK_BYTES) / PAGE * PAGE);
        let bottom = areas.at(STACK_TOP - 1).map_or(STACK_TOP, |area| area.range.start);
        if wanted < bottom && areas.is_free(&(wanted..bottom)) {
            self.map_zeros(wanted..bottom, PROT_READ | PROT_WRITE)?;
        }
        Ok(())
    }
}
