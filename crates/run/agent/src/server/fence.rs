//! Fences a controller or nemesis that has been replaced and does not know it.

use std::collections::HashMap;

use anyhow::ensure;
use coordination::{Revision, RoleKind};
use tokio::sync::{RwLock, RwLockReadGuard};

use crate::request::Command;

pub struct Fences(HashMap<RoleKind, RwLock<Revision>>);

impl Default for Fences {
    fn default() -> Self {
        Self(
            [RoleKind::Controller, RoleKind::Nemesis]
                .map(|kind| (kind, RwLock::new(Revision::ABSENT)))
                .into(),
        )
    }
}

impl Fences {
    /// Hold the result while executing the request: a successor then waits for it to finish, so no fault can
    /// land after the heal that was meant to undo it.
    pub async fn pass(
        &self,
        Command { kind, epoch }: Command,
    ) -> anyhow::Result<RwLockReadGuard<'_, Revision>> {
        let Some(fence) = self.0.get(&kind) else { anyhow::bail!("a {kind} does not command agents") };
        if *fence.read().await < epoch {
            let mut latest = fence.write().await;
            *latest = epoch.max(*latest);
        }
        let latest = fence.read().await;
        ensure!(*latest == epoch, "this {kind} has been replaced, or has withdrawn its earlier orders");
        Ok(latest)
    }
}
