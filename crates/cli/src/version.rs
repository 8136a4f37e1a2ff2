//! Two builds of one version need not understand each other, so machines compare more than that.

/// The version, and a hash of the source.
pub const BUILD: &str = env!("FAULTLINE_BUILD");
