//! Guests' address spaces. Each is one real process.
//!
//! The kernel chooses every address itself and tells the host to map exactly there, so no address depends on the host's
//! randomization or version.

mod areas;
mod breakpoints;
mod call_probes;
mod code;
mod guards;
mod mapping;
mod probes;
mod shared;
mod stack;
mod time_slices;

use std::collections::BTreeMap;

use libc::EAGAIN;
use sim_protocol::NodeIndex;

pub use self::areas::{Areas, Backing};
pub use self::call_probes::CallProbes;
pub use self::code::JUMP_THROUGH;
pub use self::probes::ProbedFile;
pub use self::shared::SharedObjects;
use crate::abi::{Outcome, ensure};
use crate::process::{Executable, Pid};
use crate::table::id;
use crate::{GUEST_ADDRESSES, Kernel};

pub const STACK_TOP: u64 = GUEST_ADDRESSES.end - (1 << 20);
/// The default limit of the first thread's stack.
pub const STACK_SIZE: u64 = 8 << 20;
/// Mappings with no address go below this, from the top down.
pub const MAPPINGS_TOP: u64 = STACK_TOP - (4 << 30);
/// Where a position-independent program is loaded.
pub const PROGRAM_BASE: u64 = 0x3000_0000_0000;
const HEAP_BASE: u64 = 0x3200_0000_0000;

id!(
    /// An address space, and so a real process.
    SpaceId
);

impl SpaceId {
    /// The simulator's first process, which runs no guest. A new program gets a copy of it.
    pub const ROOT: SpaceId = SpaceId(0);
    /// Every index is below this.
    pub const LIMIT: usize = 1 << 22;

    pub fn index(self) -> usize {
        self.0 as usize
    }
}

pub struct Space {
    pub node: NodeIndex,
    /// More than one between a `vfork` and its `execve`.
    pub processes: u32,
    pub runnable: Vec<Pid>,
    pub is_queued: bool,
    pub naps: crate::naps::Naps,
    /// The program that is mapped when the space first has its turn.
    pub unloaded: Option<Box<Executable>>,
    pub layout: Layout,
}

/// What a fork copies.
#[derive(Clone)]
pub struct Layout {
    pub areas: Areas,
    heap_end: u64,
    /// The first free byte of each block of stubs, by the block's address.
    stubs: BTreeMap<u64, u64>,
    breakpoints: breakpoints::Breakpoints,
    probed_atomics: probes::ProbedAtomics,
    has_generated_code: bool,
    /// The [count of changes](SharedObjects::changes) that its guards are right for.
    guarded_at: u64,
    // Only a debugger needs the rest.
    shadows: call_probes::Shadows,
    /// For each address in a stub at which a thread can wait, the same place in the program's code.
    stub_origins: BTreeMap<u64, u64>,
    pub auxiliary: Vec<(u64, u64)>,
}

impl Layout {
    /// Where a thread would be if its call had not been rewritten.
    pub fn outside_stubs(&self, address: u64) -> u64 {
        self.stub_origins.get(&address).copied().unwrap_or(address)
    }
}

impl Kernel {
    pub(crate) fn space(&self) -> &Space {
        &self.spaces[self.current.space]
    }

    pub(crate) fn space_mut(&mut self) -> &mut Space {
        &mut self.spaces[self.current.space]
    }

    fn layout(&mut self) -> &mut Layout {
        &mut self.space_mut().layout
    }

    pub(crate) fn new_space(&mut self, node: NodeIndex, program: Executable) -> Outcome<SpaceId> {
        let (areas, stubs, breakpoints, probed_atomics) = Default::default();
        let layout = Layout {
            areas,
            heap_end: HEAP_BASE,
            stubs,
            breakpoints,
            probed_atomics,
            has_generated_code: false,
            guarded_at: 0,
            shadows: Default::default(),
            stub_origins: BTreeMap::new(),
            auxiliary: Vec::new(),
        };
        self.add_space(SpaceId::ROOT, node, Some(Box::new(program)), layout)
    }

    pub(crate) fn fork_space(&mut self) -> Outcome<SpaceId> {
        self.add_space(self.current.space, self.current.node, None, self.space().layout.clone())
    }

    fn add_space(
        &mut self,
        parent: SpaceId,
        node: NodeIndex,
        unloaded: Option<Box<Executable>>,
        layout: Layout,
    ) -> Outcome<SpaceId> {
        ensure(self.spaces.next_id().index() < SpaceId::LIMIT, EAGAIN)?;
        let id = self.spaces.add(Space {
            node,
            processes: 1,
            runnable: Vec::new(),
            is_queued: false,
            naps: Default::default(),
            unloaded,
            layout,
        });
        self.pending_forks.push_back((parent, id));
        Ok(id)
    }

    /// Notes that a process no longer uses the space.
    pub(crate) fn leave_space(&mut self, id: SpaceId) {
        self.spaces[id].processes -= 1;
        if self.spaces[id].processes == 0 {
            self.spaces.remove(id);
            self.host.end_space(id);
            self.drop_unused_shared_objects();
        }
    }
}
