//! What surrounds a run: its outputs for CI, batches, and the tools for an adapter's author.
//!
//! No output is judged by our own idea of its format. Each is given to a reader that somebody else wrote.

mod batch;
mod both_engines;
mod builds;
mod conform;
mod debugging;
mod folders;
mod hunt;
mod libraries;
mod outputs;
mod own_model;
mod pages;
mod shrink;
mod terminal;
mod user_dir;
