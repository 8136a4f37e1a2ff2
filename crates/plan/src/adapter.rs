//! Which client speaks to the store, and that client's settings.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Written as a table named for the adapter: `[store.adapter.refstore]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Adapter {
    /// Faultline's reference store.
    Refstore {},
}
