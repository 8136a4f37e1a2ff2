//! Measured bounds on clock skew.
//!
//! A run's timeline is the monotonic clock of one process, the reference. Every other process reads its own
//! [`Clock`] and makes periodic [`Exchange`]s with the reference. A [`Timeline`] turns those into bounds on
//! when a [`Local`] reading was really taken.
//!
//! There is no network code here, so a later reader of a record derives exactly the same bounds from the
//! exchanges in it. The `clock-sync` crate makes the exchanges.

mod drift;
mod exchange;
mod local;
mod timeline;

pub use drift::Stall;
pub use exchange::{Bounds, DRIFT_LIMIT_PPM, Exchange};
pub use local::{Clock, Distortion, Local, TimeSource};
pub use timeline::{Backwards, Span, Timeline, widest_skew};
