//! The files that a run ships, named by their content so that no machine is sent one twice.

use std::collections::BTreeMap;

use blake3::Hash;
use serde::{Deserialize, Serialize};

use crate::RelativePath;

/// Each file's place under the nodes' `/files`, and its content's hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle(pub(crate) BTreeMap<RelativePath, Hash>);
