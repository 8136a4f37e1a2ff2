//! The `clock` role: a standby, until it is the reference.
//!
//! The timeline must never run backwards, or a later operation could seem to precede an earlier one. So a
//! reference answers only while its lease certainly holds, and its successor, which takes over only after
//! that lease has ended, starts from the latest that the old clock could read.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, ensure};
use clock::{Clock, Exchange, Local};
use coordination::timeouts::HEARTBEAT_TTL;
use coordination::{Key, Lease, Revision, Role, RoleContext, RoleName};
use history::Time;
use rpc::{Connection, Router};
use tracing::info;

use crate::cut_off::{ReachesStore, any_reaches_store};
use crate::handover::ask_followers;
use crate::{EPOCH, Epoch, Follower, Stamp};

const LEADER_KEY: Key<RoleName> = Key::new("clock/leader");

pub async fn serve(context: RoleContext) -> anyhow::Result<()> {
    let reference = Arc::new(Reference {
        clock: context.clock.clone(),
        offset_ns: OnceLock::new(),
        lease: context.lease.clone(),
    });
    let router = Router::new(reference.clone()).on(Reference::reaches_store);
    let lead = async {
        take_over(&context, &reference).await?;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        failed = lead => failed,
        never = context.listener.serve_with_links(router, |link| reference.clone().answer(link)) => never,
    }
}

/// Whether the run's timeline would outlast this `silent` clock: another is the reference and answers, or none has been.
pub async fn can_spare(context: &RoleContext, silent: &Role) -> anyhow::Result<bool> {
    let Some(epoch) = context.store.value(&EPOCH).await? else { return Ok(true) };
    Ok(epoch.address != silent.address && any_reaches_store(vec![context.dialer.client(epoch.address)]).await)
}

/// Stands by, and returns once this process is the reference.
async fn take_over(context: &RoleContext, reference: &Reference) -> anyhow::Result<()> {
    let clock = &reference.clock;
    let follower = Follower::start(context, clock.clone())?;
    let synchronize = async {
        follower.fresh().await;
        info!("standing by, and able to carry the run's time on");
    };
    let mut handed_over = None;
    let store = if context.store.get(&EPOCH).await?.is_some() {
        // A process that has never heard the reference can't carry its time on, and must not beat one that can.
        tokio::select! {
            biased;
            () = synchronize => {}
            exchange = ask_followers(context) => handed_over = Some(exchange?),
        }
        context.lead(&LEADER_KEY).await?
    } else {
        tokio::select! {
            biased;
            store = async { context.lead(&LEADER_KEY).await } => store?,
            never = async { synchronize.await; std::future::pending().await } => never,
        }
    };

    let previous = store.get(&EPOCH).await?;
    let now = clock.now();
    let (starts_at, leap_ns) = match &previous {
        None => (Time(0), 0),
        Some(previous) => {
            let exchange = follower
                .last()
                .or(handed_over)
                .context("the reference clock was lost before its standby had synchronized with it")?;
            join(&previous.value, exchange, now)
        }
    };
    drop(follower);
    let epoch = Epoch { address: context.listener.address().clone(), leap_ns };
    let unchanged =
        store.transaction().require(&EPOCH, previous.map_or(Revision::ABSENT, |was| was.revision));
    ensure!(unchanged.put(&EPOCH, &epoch).commit().await?.is_some(), "another epoch has begun meanwhile");
    info!("serving as the reference clock from {} ns, after a jump of at most {leap_ns} ns", starts_at.0);
    reference.offset_ns.set(starts_at.0 - now.0).expect("a process takes over once");
    Ok(())
}

/// Where the new timeline starts, and the total of its jumps over all failovers.
fn join(previous: &Epoch, last: Exchange, now: Local) -> (Time, u64) {
    let bounds = last.extrapolate(now);
    let missed_leaps = previous.leap_ns - last.leap_ns;
    let starts_at = bounds.latest.0.saturating_add_unsigned(missed_leaps);
    (Time(starts_at), previous.leap_ns + starts_at.abs_diff(bounds.earliest.0))
}

struct Reference {
    clock: Clock,
    /// Unset in a standby.
    offset_ns: OnceLock<i64>,
    lease: Lease,
}

impl Reference {
    async fn reaches_store(self: Arc<Self>, _: ReachesStore) -> anyhow::Result<bool> {
        Ok(self.lease.is_being_renewed(HEARTBEAT_TTL))
    }

    async fn answer(self: Arc<Self>, connection: Connection) -> anyhow::Result<()> {
        let mut link = connection.into_link::<Stamp, ()>();
        loop {
            link.recv().await?;
            // Read the clock before checking the lease, so that a process frozen between the two can't stamp
            // a successor's time.
            let now = self.offset_ns.get().map(|offset_ns| Time(self.clock.now().0 + offset_ns));
            link.send(&now.filter(|_| self.lease.certainly_holds())).await?;
        }
    }
}
