//! What the user can ask of a run that is no part of its plan.

use digest::Endpoint;

pub struct Options {
    pub fail_fast: bool,
    pub metrics: Option<Endpoint>,
}
