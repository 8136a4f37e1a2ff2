//! The times that a node gives its store's processes to end.

use std::time::Duration;

/// A first process that ends this soon after its server is a wrapper, and the two exits are one crash.
pub const WRAPPER_DELAY: Duration = Duration::from_secs(1);
/// A store that has not stopped this long after SIGTERM is killed, as by a service manager.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(10);
