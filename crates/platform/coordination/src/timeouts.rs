//! The timeouts that depend on one another across processes. The compiler checks their relations, at the end of this
//! file. A timeout that only one module depends on stays in that module.
//!
//! A timeout that ends a role or a run is measured in [`ActiveTime`](crate::ActiveTime), so it need not allow for a freeze
//! or for an outage of the coordination store. Only [`MAX_SILENCE`] and [`MAX_OUTAGE`] limit those.

use std::time::Duration;

/// How long a role may send no heartbeat before it is silent, and is replaced if the run can spare it.
pub const HEARTBEAT_TTL: Duration = Duration::from_secs(3);
/// How long a run waits for a silent role that it can't spare. It is the TTL of a role's registration.
pub const MAX_SILENCE: Duration = Duration::from_secs(80);
/// How often a role renews its registration.
pub const REGISTRATION_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// The longest freeze of any of its processes that a run must survive.
const LONGEST_FREEZE: Duration = Duration::from_secs(60);
/// How long an agent may fail to renew its lease before its machine leaves the fleet. A fleet may have 1,000 to renew.
pub const AGENT_LEASE_TTL: Duration = Duration::from_secs(10);
/// How long roles and agents wait for the coordination store before they give up their leases.
pub const MAX_OUTAGE: Duration = Duration::from_secs(15 * 60);

/// How long the controller waits for an agent to say whether a role has started.
pub const AGENT_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a role may take from its launch until it has registered.
pub const ROLE_START_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the controller allows for a role to be lost, replaced and asked again.
pub const ROLE_FAILOVER_TIMEOUT: Duration = Duration::from_secs(60);
/// How often the controller looks for machines that have left or rejoined the fleet.
pub const MACHINE_REVIEW_INTERVAL: Duration = Duration::from_secs(5);
/// How long the leading controller may publish no status from a sick machine, before its standby evicts it.
pub const LEADER_SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a run may have no controller before its command ends it: enough for one to start on a busy machine.
pub const LEADERLESS_LIMIT: Duration = Duration::from_secs(15);
/// How long the controller avoids a machine that has lost a role.
pub const MACHINE_SUSPICION: Duration = Duration::from_secs(20);
/// The deadline of a call that ends by itself when it stops making progress.
pub const LONG_CALL_TIMEOUT: Duration = Duration::from_secs(3600);

/// How long after its last exchange with the reference clock a role still trusts its own reading of the run's time.
pub const CLOCK_FRESHNESS: Duration = Duration::from_secs(10);
/// How long the controller waits for a timestamp from the reference clock.
pub const CLOCK_STAMP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a driver goes without the reference clock before it exits. A stream that can't be timed holds up the
/// checking of all the others until it is closed.
pub const DRIVER_CLOCK_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a driver goes without a quorum of recorders before it exits.
pub const DRIVER_RECORD_TIMEOUT: Duration = Duration::from_secs(20);

/// How often the controller counts the record's copies.
pub const RECORD_SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// How long the record must show a gap before the controller believes it. One survey may miss a frame that is being copied.
pub const GAP_CERTAINTY: Duration = Duration::from_secs(4);

/// How long the nemesis waits for the drivers to send again, which may take a new driver or a new controller.
pub const LOAD_SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// The least time that the nemesis waits for a node's machine to come back.
pub const MIN_MACHINE_OUTAGE: Duration = Duration::from_secs(90);

/// A slot is crash-looping, and is not filled again, once it has lost `count` roles within `window`.
#[derive(Clone, Copy, Debug)]
pub struct CrashLoop {
    pub count: usize,
    pub window: Duration,
}

/// Counts every loss of a role.
pub const LOSSES: CrashLoop = CrashLoop { count: 8, window: Duration::from_secs(60) };
/// Counts the roles that exited with an error of their own.
pub const ERROR_EXITS: CrashLoop = CrashLoop { count: 3, window: Duration::from_secs(120) };

/// Fails the build unless the timeouts on the left add up to less than the one on the right.
macro_rules! relations {
    ($($why:literal: [$($part:expr),+] < $whole:expr;)*) => {
        $(const _: () = assert!(0 $(+ $part.as_millis())+ < $whole.as_millis(), $why);)*
    };
}

/// From the first of a crash loop's losses to the last, if each role lasts for `lifetime`.
const fn span(crash_loop: CrashLoop, lifetime: Duration) -> Duration {
    lifetime.saturating_mul(crash_loop.count as u32 - 1)
}

relations! {
    "a role must be replaced before its machine is dropped": [HEARTBEAT_TTL] < AGENT_LEASE_TTL;
    "a dead machine must be dropped before it is trusted again": [AGENT_LEASE_TTL, MACHINE_REVIEW_INTERVAL] < MACHINE_SUSPICION;
    "a failover must outlast a launch on a dead machine and a slow start":
        [HEARTBEAT_TTL, AGENT_SILENCE_TIMEOUT, ROLE_START_TIMEOUT] < ROLE_FAILOVER_TIMEOUT;
    "a frozen role must have time to wake and reconnect":
        [REGISTRATION_RENEWAL_INTERVAL, LONGEST_FREEZE, AGENT_LEASE_TTL] < MAX_SILENCE;
    "a standby clock must take over before the load stalls": [HEARTBEAT_TTL, HEARTBEAT_TTL] < CLOCK_FRESHNESS;
    "a driver must pause for a lost clock before it exits": [CLOCK_FRESHNESS] < DRIVER_CLOCK_TIMEOUT;
    "a timestamp must outlast the replacement of both clocks": [HEARTBEAT_TTL, AGENT_SILENCE_TIMEOUT, CLOCK_FRESHNESS] < CLOCK_STAMP_TIMEOUT;
    "a driver must outlast the loss of a recorder with its controller":
        [HEARTBEAT_TTL, HEARTBEAT_TTL, AGENT_SILENCE_TIMEOUT] < DRIVER_RECORD_TIMEOUT;
    "the nemesis must outlast a driver that exits and is replaced":
        [DRIVER_RECORD_TIMEOUT, HEARTBEAT_TTL, AGENT_SILENCE_TIMEOUT] < LOAD_SILENCE_TIMEOUT;
    "the nemesis must report a silent load before the controller ends it": [LOAD_SILENCE_TIMEOUT] < ROLE_FAILOVER_TIMEOUT;
    "a gap must be seen in three surveys": [RECORD_SURVEY_INTERVAL, RECORD_SURVEY_INTERVAL, RECORD_SURVEY_INTERVAL] < GAP_CERTAINTY;
    "a restarted agent must have time to rejoin and be set up, even through a controller's failover":
        [AGENT_LEASE_TTL, MACHINE_REVIEW_INTERVAL, ROLE_FAILOVER_TIMEOUT] < MIN_MACHINE_OUTAGE;
    "roles that freeze at once must count as a crash loop": [span(LOSSES, HEARTBEAT_TTL.saturating_mul(2))] < LOSSES.window;
    "drivers that find no clock must count as a crash loop": [span(ERROR_EXITS, DRIVER_CLOCK_TIMEOUT)] < ERROR_EXITS.window;
    "drivers that find no recorders must count as a crash loop":
        [span(ERROR_EXITS, DRIVER_RECORD_TIMEOUT)] < ERROR_EXITS.window;
}
