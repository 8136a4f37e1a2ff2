//! Followers with wrong clocks, a real reference and its standby, over real sockets.

use std::time::Duration;

use clock::{Clock, Distortion, Local, Timeline};
use clock_sync::{Follower, hand_over_time, serve};
use coordination::timeouts::HEARTBEAT_TTL;
use coordination::{Key, Lease, RoleContext, RoleKind, TestCluster};
use tokio::time::{sleep, timeout};

async fn context(run: &TestCluster, kind: RoleKind, name: &str) -> RoleContext {
    run.context(kind, name, "here", tempfile::tempdir().unwrap().path(), &()).await.unwrap()
}

/// Two clocks 50 ms apart are read in turn. Each reading truly follows the last, so its bounds must not
/// say that it came before, even across a change of reference.
#[tokio::test(flavor = "multi_thread")]
async fn wrong_clocks_never_reverse_two_readings_even_when_the_reference_is_lost() {
    let run = TestCluster::start().await.unwrap();
    let first = tokio::spawn(context(&run, RoleKind::Clock, "clock-0").await.hold(serve));
    let driver = context(&run, RoleKind::Driver, "driver-0").await;
    let followers = [(25_000_000, 150), (-25_000_000, -150)].map(|(offset_ns, drift_ppm)| {
        Follower::start(&driver, Clock::new(Distortion { offset_ns, drift_ppm })).unwrap()
    });
    let mut exchanges = followers.each_ref().map(Follower::exchanges);
    for follower in &followers {
        follower.fresh().await;
    }
    tokio::spawn(context(&run, RoleKind::Clock, "clock-1").await.hold(serve));

    let mut readings: Vec<(usize, Local)> = Vec::new();
    for turn in 0..2000 {
        readings.push((turn % 2, followers[turn % 2].clock().now()));
        sleep(Duration::from_millis(1)).await;
        if turn == 1500 {
            first.abort();
        }
    }

    let mut timelines = [Timeline::default(), Timeline::default()];
    for (who, follower) in followers.iter().enumerate() {
        timeout(Duration::from_secs(60), follower.stamp()).await.expect("the standby takes over");
        let mut leap_ns = 0;
        while let Ok(exchange) = exchanges[who].try_recv() {
            timelines[who].push(exchange).unwrap();
            leap_ns = exchange.leap_ns;
        }
        assert!(leap_ns > 0, "the last exchange was with the standby");
    }
    assert!(readings.windows(2).any(|pair| pair[1].1 < pair[0].1), "the raw readings are out of order");
    let bounds: Vec<_> = readings.iter().map(|&(who, at)| timelines[who].bounds(at).unwrap()).collect();
    for pair in bounds.windows(2) {
        assert!(pair[0].earliest.0 <= pair[1].latest.0, "{pair:?} are reversed");
    }
}

/// The new clock starts after the only reference is gone, so only the controller can tell it the time.
#[tokio::test(flavor = "multi_thread")]
async fn the_time_outlives_the_loss_of_every_clock_and_does_not_run_backwards() {
    let run = TestCluster::start().await.unwrap();
    let first = context(&run, RoleKind::Clock, "clock-0").await;
    let (lease, reference) = (first.lease.id(), tokio::spawn(serve(first)));
    let controller = context(&run, RoleKind::Controller, "controller-0").await;
    let follower = Follower::start(&controller, Clock::default()).unwrap();
    let (mut exchanges, store) = (follower.exchanges(), controller.store.clone());
    tokio::spawn(async move { hand_over_time(&controller).await });
    // A reply shows that the controller has heard the reference.
    store.put(&Key::new("clock/requests/test"), &()).await.unwrap();
    store.wait_for(&Key::<IgnoredReply>::new("clock/replies/test")).await.unwrap();
    let before = follower.stamp().await;
    reference.abort();
    run.store.revoke(lease).await.unwrap();

    tokio::spawn(serve(context(&run, RoleKind::Clock, "clock-1").await));
    let mut timeline = Timeline::default();
    let first_of_new_epoch = async {
        loop {
            let exchange = exchanges.recv().await.unwrap();
            timeline.push(exchange).unwrap();
            if exchange.leap_ns > 0 {
                return exchange.stamp;
            }
        }
    };
    let after = timeout(Duration::from_secs(60), first_of_new_epoch).await.expect("the new clock takes over");
    // The new clock waits for 2 s before it asks.
    assert!(after.since(before) >= Duration::from_secs(2), "{before:?} {after:?}");
    assert_eq!(timeline.contradictions(), 0);
}

#[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
struct IgnoredReply {}

/// Gives the role a lease that is never renewed, as if it could not reach the store. The role stays registered.
async fn cut_off(run: &TestCluster, context: &mut RoleContext) {
    let (lease, renewal) = Lease::take_with_renewal(&run.store, HEARTBEAT_TTL).await.unwrap();
    std::mem::forget((std::mem::replace(&mut context.lease, lease), renewal));
}

/// Whether a driver that is cut off turns stale within 5 s of the reference's falling silent.
async fn turns_stale(is_standby_cut_off: bool) -> bool {
    let run = TestCluster::start().await.unwrap();
    let leader = context(&run, RoleKind::Clock, "clock-0").await;
    let reference = tokio::spawn(serve(leader.clone()));
    let mut driver = context(&run, RoleKind::Driver, "driver-0").await;
    let follower = Follower::start(&driver, Clock::default()).unwrap();
    follower.fresh().await;
    let mut standby = context(&run, RoleKind::Clock, "clock-1").await;
    if is_standby_cut_off {
        cut_off(&run, &mut standby).await;
    }
    tokio::spawn(serve(standby));
    cut_off(&run, &mut driver).await;

    follower.stamp().await;
    reference.abort();
    let stale = async {
        while follower.is_fresh() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        never = follower.detect_cut_off(&driver) => never,
        stale = timeout(Duration::from_secs(5), stale) => stale.is_ok(),
    }
}

/// If no clock reaches the store either, the store is down, and the load must go on.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_is_stale_at_once_only_if_it_alone_is_cut_off_from_the_store() {
    assert_eq!(tokio::join!(turns_stale(false), turns_stale(true)), (true, false));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clock_that_has_never_heard_the_reference_does_not_campaign() {
    let run = TestCluster::start().await.unwrap();
    let first = context(&run, RoleKind::Clock, "clock-0").await;
    let (lease, reference) = (first.lease.id(), tokio::spawn(serve(first)));
    let driver = context(&run, RoleKind::Driver, "driver-0").await;
    Follower::start(&driver, Clock::default()).unwrap().fresh().await;
    reference.abort();
    run.store.revoke(lease).await.unwrap();

    let newcomer = serve(context(&run, RoleKind::Clock, "clock-1").await);
    let ended = timeout(Duration::from_secs(1), newcomer).await;
    assert!(ended.is_err(), "{ended:?}");
}
