//! Replaces the traps on processors for which there is no shim.

use anyhow::{Result, bail};

use super::Pass;
use super::page::Page;
use crate::inside::seccomp::Call;
use crate::inside::tracer::Tracer;

pub enum Trapper {}

pub fn filter(_variable_rate: bool) -> Vec<libc::sock_filter> {
    Vec::new()
}

impl Trapper {
    pub fn new() -> Result<Trapper> {
        bail!("clock faults need an x86-64 machine: leave them out of the plan")
    }

    pub fn code(&self) -> &'static [u8] {
        match *self {}
    }

    pub fn serve(&mut self, _: Call, _: &Page, _: &mut Tracer) -> Result<()> {
        match *self {}
    }

    pub fn rearm(&mut self, _: Pass, _: &Page, _: &mut Tracer) {
        match *self {}
    }

    pub fn catching_up(&self, _: &Page) -> std::time::Duration {
        match *self {}
    }
}
