//! A result in other formats: an HTML page, summaries for CI servers and dashboards, and exports of the history.
//!
//! Each is made from the files of a result's directory, so none can change a verdict.

pub mod export;
pub mod html;
pub mod nights;
mod run_folders;
pub mod summary;

pub use run_folders::RunFolder;
