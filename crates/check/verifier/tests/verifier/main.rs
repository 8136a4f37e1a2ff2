//! The verifier must accept what is true and, above all, reject what is forged.

mod definition;
mod folder;
mod legal;
mod notation;
mod orders;
mod revisions;
mod scale;
mod witnesses;
