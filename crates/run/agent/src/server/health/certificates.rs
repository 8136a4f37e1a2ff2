//! When the agent's certificate and etcd's expire. An open connection outlives both, so nothing else would show that.

use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime};

use futures::future::join_all;
use rpc::Identity;
use tokio::time::timeout;

use crate::server::Config;

/// A machine takes no run this close to the end of a certificate. A night's run has six hours of load.
const MARGIN: Duration = Duration::from_secs(12 * 3600);
/// Each look at etcd's certificate costs every member a handshake.
const ETCD_INTERVAL: Duration = Duration::from_secs(15 * 60);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct CertificateCheck {
    /// When the members were last asked, and the earliest expiry of those that answered.
    etcd: Option<(Instant, SystemTime)>,
}

impl CertificateCheck {
    /// The whole hours that both certificates have left, and the problem if that is too little. A run that is under way
    /// is left alone until one has expired.
    pub async fn run(&mut self, config: &Config, is_free: bool) -> (Option<u64>, Option<String>) {
        let needed = SystemTime::now() + if is_free { MARGIN } else { Duration::ZERO };
        // The operator may have renewed a certificate that would fail the check.
        if self.etcd.is_none_or(|(asked, expiry)| asked.elapsed() > ETCD_INTERVAL || expiry < needed) {
            let expiries = join_all(config.etcd.iter().map(|member| expiry_of_member(config, *member))).await;
            self.etcd =
                expiries.into_iter().flatten().min().map(|expiry| (Instant::now(), expiry)).or(self.etcd);
        }
        let own = config.access.credentials.expiry().ok().map(|expiry| (expiry, "the agent"));
        let Some((expiry, holder)) =
            own.into_iter().chain(self.etcd.map(|(_, expiry)| (expiry, "etcd"))).min()
        else {
            return (None, None);
        };
        let problem = (expiry < needed).then(|| {
            let expiry = humantime::format_rfc3339_seconds(expiry);
            format!("{holder}'s certificate ends at {expiry}; install a new one, and restart {holder}")
        });
        (Some(expiry.duration_since(SystemTime::now()).unwrap_or_default().as_secs() / 3600), problem)
    }
}

async fn expiry_of_member(Config { access, .. }: &Config, member: SocketAddr) -> Option<SystemTime> {
    let stream = timeout(HANDSHAKE_TIMEOUT, access.dialer.stream(member, &Identity::Store, "h2")).await;
    access.credentials.expiry_of_peer(&stream.ok()?.ok()?).ok()
}
