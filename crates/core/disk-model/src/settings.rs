//! What a disk promises, and what it does with the rest.

use core::fmt;

use serde::{Deserialize, Serialize};

/// Which of the pages whose sync has failed are dropped when the store dies. A power loss drops them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Eviction {
    None,
    /// Those of a file that has been synced since. A store that stopped at the error finds its pages again, as it
    /// usually does on Linux, and may build on them.
    OnceSkipped,
    All,
    /// `All` until that has dropped something, then `OnceSkipped` until that has, and so on. The first soon exposes a store
    /// that acknowledged the pages, and only the second one that trusts them after its restart.
    Alternating,
}

/// What a power loss may keep of the changes that were not synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Survival {
    /// No whole change, and at most the beginning of each file's first write.
    Fragment,
    /// Any part that the model allows, but never a size without the data that was appended to reach it.
    Partial,
    /// As `Partial`, and also a size whose data reads as zeros, except under [`Persistence::Journal`].
    PartialOrZeros,
}

/// What a sync promises about names. Under each, a sync of a file saves its data and its size, and a power
/// loss can keep any of the sectors that were overwritten since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Persistence {
    /// Any sync saves every name. Names and appends are lost only from the end.
    Journal,
    /// A sync saves the names of its file and of the directories above, and for a directory the names within.
    OwnName,
    /// Only a directory's sync saves the names within it.
    Strict,
}

impl fmt::Display for Persistence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Persistence::Journal => "journal",
            Persistence::OwnName => "own-name",
            Persistence::Strict => "strict",
        })
    }
}
