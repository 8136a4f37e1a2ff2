//! Finds the mistakes in an adapter that would make a correct store look broken.
//!
//! The checks know nothing of the store's protocol, and observe only effects. The adapter under test reaches a
//! healthy store through a relay, while a second copy connects directly and watches the key. The relay holds each
//! reply until the second copy has read the key. Once the write has taken effect, the held reply must be its
//! acknowledgement, and the relay drops it. The checks then know what the adapter can't: that the write took effect,
//! once. So `failed` is wrong, and a second effect is a retry.

mod blind_write;
mod checks;
mod damage;
mod example;
mod leaders;
mod lifetimes;
mod local_store;
mod missing_answers;
mod relay;
mod setup;
mod values;
mod warm_up;
mod watched_key;
mod writes_by_cas;

pub use checks::{Check, Outcome};
pub use local_store::LocalStore;
