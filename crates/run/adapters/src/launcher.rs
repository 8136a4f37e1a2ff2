//! Where a role's clients of the store run: on this machine, or as guests of a simulation.
//!
//! The driver and the nemesis reach the store only through a [`Launcher`], so neither knows which engine it runs on.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;

use crate::{Adapter, Child, Target};

pub trait Launcher: Send + Sync {
    /// Starts a program on the clients' network, without waiting. If the program can't start, its standard error may say why.
    fn launch(&self, command: &[String], purpose: Purpose<'_>) -> Result<Child>;

    /// An adapter that is not a program. By default it runs in this process.
    fn open_built_in(&self, choice: &plan::Adapter, target: Target) -> Result<Arc<dyn Adapter>> {
        crate::open(choice, target, None)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Purpose<'a> {
    /// An adapter's program, with these variables added to its environment.
    Adapter(&'a BTreeMap<String, String>),
    /// One of the plan's commands, such as an operator action.
    Command,
    /// The same, with no route to anywhere.
    OfflineCommand,
    /// One of the plan's checks. If it ends by itself, its code is in the agent's [`ExitCodes`](sandbox::ExitCodes) under
    /// this id before the caller hears of it.
    Check(u64),
}

impl Launcher for sandbox::Launcher {
    fn launch(&self, command: &[String], purpose: Purpose<'_>) -> Result<Child> {
        let confined = match purpose {
            Purpose::Adapter(env) => self.launch_with(command, env),
            Purpose::Command => self.launch(command),
            Purpose::OfflineCommand => self.launch_offline(command),
            Purpose::Check(id) => self.launch_and_keep_code(command, id),
        };
        Ok(confined?.try_into()?)
    }
}
