//! Silent roles: one that wakes carries on, unless it was evicted first.

use std::time::Duration;

use coordination::timeouts::{HEARTBEAT_TTL, MAX_SILENCE};
use coordination::{Coordinator, Error, FreezableRole, Key, Role, RoleKind, RoleName};
use tokio::time::{Instant, sleep, timeout};

const LEADER_KEY: Key<RoleName> = Key::new("office");
const PHASE: Key<u32> = Key::new("phase");

async fn two_controllers() -> [FreezableRole; 2] {
    let (store, kind) = (Coordinator::embedded(), RoleKind::Controller);
    let sweeper = store.clone();
    tokio::spawn(async move { sweeper.expire_leases().await });
    [
        FreezableRole::start(&store, kind, 0).await.unwrap(),
        FreezableRole::start(&store, kind, 1).await.unwrap(),
    ]
}

#[tokio::test(start_paused = true)]
async fn a_standby_replaces_a_silent_leader_in_seconds_and_that_stays_fenced() {
    let [leader, standby] = two_controllers().await;
    let (old, frozen) = (leader.context.lead(&LEADER_KEY).await.unwrap(), Instant::now());
    leader.set_frozen(true);
    standby.context.lead(&LEADER_KEY).await.unwrap();
    assert!(frozen.elapsed() < 2 * HEARTBEAT_TTL && !leader.context.lease.certainly_holds());

    leader.set_frozen(false);
    timeout(HEARTBEAT_TTL, leader.context.lease.lost()).await.unwrap();
    assert!(matches!(old.put(&PHASE, &1).await, Err(Error::Fenced)));
}

#[tokio::test(start_paused = true)]
async fn after_a_common_freeze_the_leader_either_carries_on_or_is_fenced_whenever_it_wakes() {
    for lag in (0..60).map(|tenths| Duration::from_millis(100 * tenths)) {
        let [leader, standby] = two_controllers().await;
        let old = leader.context.lead(&LEADER_KEY).await.unwrap();
        [&leader, &standby].iter().for_each(|role| role.set_frozen(true));
        sleep(Duration::from_secs(60)).await;
        assert_eq!(Role::silent(&old).await.unwrap().len(), 2);

        standby.set_frozen(false);
        let wake = async {
            sleep(lag).await;
            leader.set_frozen(false);
        };
        let is_replaced =
            tokio::join!(timeout(4 * HEARTBEAT_TTL, async { standby.context.lead(&LEADER_KEY).await }), wake)
                .0
                .is_ok();
        assert_eq!(old.put(&PHASE, &1).await.is_err(), is_replaced, "{lag:?}");
        assert_eq!(leader.context.lease.certainly_holds(), !is_replaced, "{lag:?}");
        assert!(lag >= HEARTBEAT_TTL || !is_replaced, "{lag:?}");
        assert!(lag < HEARTBEAT_TTL * 3 / 2 || is_replaced, "{lag:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_role_that_nobody_evicts_pauses_its_peers_until_its_registration_expires() {
    let [silent, peer] = two_controllers().await;
    silent.set_frozen(true);
    sleep(2 * HEARTBEAT_TTL).await;
    assert!(peer.context.active_time().is_paused());
    timeout(MAX_SILENCE, peer.context.active_time().resumed()).await.unwrap();
    assert_eq!(peer.context.roles(RoleKind::Controller).await.unwrap().len(), 1);
}
