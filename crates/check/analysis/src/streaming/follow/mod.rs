//! Certifies a key incrementally, and drops the operations that are certified.
//!
//! Each time the watermark moves, the checker is given a key's *window*: the key's state at the last cut, and the
//! operations since. The verifier replays a prefix of the order that the checker finds, up to a *cut* that no later
//! operation can invalidate, and those operations are dropped. What is left depends on the number of keys and of pending
//! writes, and goes to disk if there are many.
//!
//! This module is not trusted. A pass needs the verifier's replay of every `ok` operation, and no violation is
//! reported here. A key whose window has no legal order is only [stuck](Halt::Stuck), and goes to the [recheck](super::recheck).
//! A cut that was made too early costs time there, and never gives a wrong answer.

mod cut;
mod open;
mod order;
mod pending;
mod window;

pub(crate) use order::{Halt, KeyOrder, OwnPart, Shared, StuckAt, StuckWindow};
pub(crate) use pending::Pending;
pub(crate) use window::{effect_only, known_before, needs};
