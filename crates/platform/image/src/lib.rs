//! Container images as a node's root file system, with no container runtime.
//!
//! The user's command [pulls](pull()) each image into its cache, as a folder of blobs that is shipped like any other.
//! Each agent then [unpacks](Image::unpack) that folder. The agent is root and the folder is a team's, so unpacking
//! trusts nothing in it: see `tree` and `layer`.

mod digest;
mod format;
mod layer;
mod pull;
mod retry;
mod source;
mod tree;
mod unpack;

pub use digest::Digest;
pub use pull::pull;
pub use unpack::Image;
