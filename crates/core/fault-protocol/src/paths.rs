//! Where a program finds things in a node, on either engine.

/// The store's working and home directory. Like all that the store can write, it is on the node's disk.
pub const DATA: &str = "/data";
/// Where a node sees its rendered files, which it may change.
pub const CONFIG: &str = "/config";
/// Where a confined program sees its shipped files, read-only. It is first on the `PATH`.
pub const FILES: &str = "/files";
/// Where a [command inside a node](crate::NodeCommand) sees a folder that no fault reaches, and that lasts for the run.
pub const SHARED: &str = "/shared";
/// A built-in program for [`Configuration::init`](crate::Configuration::init). It unpacks the saved disk that its first argument names. The others name
/// the rendered files.
pub const UNPACK_DISK: &str = "faultline:unpack-disk";
/// The `PATH` of a program that has no image, after [`FILES`].
pub const SYSTEM_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
