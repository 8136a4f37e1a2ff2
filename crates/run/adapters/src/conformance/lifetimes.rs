//! Checks that a group model's data outlives a `prepare`, and that a value with a time to live does not outlive that.

use std::time::Duration;

use anyhow::Result;
use history::{GroupModel, ttl};
use tokio::time::sleep;

use crate::conformance::checks::{Check, PREPARE_RULE, check_of, was_reset};
use crate::conformance::example::Example;
use crate::conformance::setup::await_ready;

/// A value that lives longer than this is not waited for.
const MAX_EXPIRY_WAIT: Duration = Duration::from_secs(120);
/// So that a read is certain to begin after the value's last moment.
const EXPIRY_MARGIN: Duration = Duration::from_millis(50);

impl Example {
    /// Each check comes before the last of the example's `calls`, which shows what the earlier ones left.
    pub(super) async fn check_lifetimes(&mut self, calls: usize) -> Vec<Check> {
        let (direct, limit) = (self.direct.clone(), self.ready_limit);
        let prepare = async || await_ready(direct.as_ref(), limit).await;
        let reset = match self.model {
            GroupModel::Eventual(settings) => {
                self.blind_write_lost_at(prepare, settings.converges_within).await
            }
            _ => self.objection_after(calls, prepare).await,
        };
        let mut checks = vec![check_of(PREPARE_RULE, reset.map(|why| why.map(|why| was_reset(&why))))];
        if let GroupModel::Ttl(settings) = self.model
            && settings.max_ttl() <= MAX_EXPIRY_WAIT
        {
            let expiry = async || {
                sleep(settings.max_ttl() + EXPIRY_MARGIN).await;
                Ok(())
            };
            let advice = |why: String| format!("{why} Give the store `ttl_ms` in the unit that it expects.");
            // No fault can have extended the value's time here.
            self.model = GroupModel::Ttl(ttl::Settings { faults_extend: false, ..settings });
            let objection = self.objection_after(calls, expiry).await;
            self.model = GroupModel::Ttl(settings);
            checks.push(check_of("a value expires", objection.map(|why| why.map(advice))));
        }
        checks
    }

    async fn objection_after(
        &mut self,
        calls: usize,
        event: impl AsyncFn() -> Result<()>,
    ) -> Result<Option<String>> {
        // The store may close a connection that idles until an expiry. Other models' sessions may have state.
        let reconnects = matches!(self.model, GroupModel::Ttl(_));
        let before_call = async |made: usize| match made + 1 == calls {
            true => event().await.map(|()| reconnects),
            false => Ok(false),
        };
        let ops = self.play_with(None, before_call).await?.ops;
        self.objection(&ops)
    }
}
