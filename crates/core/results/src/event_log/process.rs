//! Events of the store's processes, from which a crash is attributed.

use history::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ProcessEvent {
    /// The tester started the node's command.
    Started { node: NodeId },
}
