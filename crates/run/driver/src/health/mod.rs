//! Detects the driver's own trouble, so that the store is not blamed for it.

pub mod adapter_delay;
pub mod exhaustion;
pub mod lag;
pub mod saturation;
pub mod wide_skew;
