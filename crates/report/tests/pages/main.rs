//! Pages made from made-up runs, and read as a person would read them: in Chromium, which must be on the
//! `PATH` with its `chromedriver`. The pages of real runs are tested with the command.

mod browser;
mod content;
mod experiments;
mod fleet;
mod night;
mod reading;
