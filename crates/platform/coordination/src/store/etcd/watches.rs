//! An agent's watches of etcd: one stream for each span, which outlasts the calls that wait on it.
//!
//! A call to an agent must be answered within seconds, or a frozen agent would go unnoticed. If each call opened a stream
//! and was followed by a read, every watch would poll etcd. So a stream is kept between calls, and shared among callers.
//!
//! A silent stream may mean a frozen member or a dead connection. So it shows that nothing has changed only if its member
//! has answered the agent meanwhile, and the agent has not had to reconnect. The renewals of leases usually show that.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use etcd::{Code, Stream, kv};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{Etcd, RESTORED, range};
use crate::store::backend::{QUIET_LIMIT, Span, Waited};
use crate::store::{Backend, Error, Revision};
use crate::watch;

/// A watch is sent the values that changed, and needs none. A team chooses their size, and may have thousands of watches.
const MAX_CHANGE_BYTES: usize = 256 << 10;
/// How long a stream is kept with no caller, who reads after each change before it waits again.
const LINGER: Duration = Duration::from_secs(1);
/// A younger stream may have been opened since its caller last read, and etcd may have been restored in between. The
/// caller's revision would then say nothing of the stream's.
const MIN_TRUSTED_AGE: Duration = QUIET_LIMIT.saturating_mul(2);

type Streams = Mutex<HashMap<Span, (Subscription, AbortOnDropHandle<()>)>>;

#[derive(Default)]
pub struct Watches(Arc<Streams>);

#[derive(Clone)]
struct Subscription {
    origin: Origin,
    /// The span has not changed since this revision.
    quiet_since: watch::Sender<Revision>,
}

/// Where and when a stream was opened.
#[derive(Clone, Copy, PartialEq)]
struct Origin {
    member: usize,
    connections_made: u64,
    at: Instant,
}

impl Etcd {
    pub(super) async fn wait_on_stream(&self, span: &Span, revision: Revision) -> Result<Waited, Error> {
        let began = Instant::now();
        let known = self.watches.0.lock().get(span).map(|(it, _)| (it.origin, it.quiet_since.subscribe()));
        let (origin, mut quiet_since) = match known {
            Some(known) => known,
            None => self.subscribe(span).await?,
        };
        match timeout(QUIET_LIMIT, quiet_since.wait_for(|since| *since > revision)).await {
            Ok(Ok(_)) => return Ok(Waited::MayHaveChanged),
            Ok(Err(_)) => return Err(Error::Unavailable("a watch of etcd has ended".into())),
            Err(_) => {}
        }
        let has_answered = || self.members.has_answered(origin.member, began);
        let is_current =
            has_answered() || self.read(&Span::Key(RESTORED.into())).await.is_ok() && has_answered();
        if !is_current || origin.connections_made != self.members.connections_made() {
            unsubscribe(&self.watches.0, span, origin);
            return Ok(Waited::MayHaveChanged);
        }
        Ok(if origin.at.elapsed() < MIN_TRUSTED_AGE { Waited::MayHaveChanged } else { Waited::Unchanged })
    }

    /// The stream begins at etcd's present revision. To begin at an earlier one, etcd scans every later write of the whole
    /// fleet, and serves nothing else meanwhile.
    async fn subscribe(&self, span: &Span) -> Result<(Origin, watch::Receiver<Revision>), Error> {
        let (key, range_end) = range(span);
        let open = |client: etcd::Client| async move {
            let connections_made = self.members.connections_made();
            let create = kv::Watch::create(kv::Watched { key, range_end, start_revision: 0 });
            let mut stream = client.with_reply_limit(MAX_CHANGE_BYTES).open(create).await?;
            let created = stream.message().await?.filter(|first| first.created && !first.canceled);
            let created = created.ok_or_else(|| etcd::Status::unavailable("etcd has refused a watch"))?;
            Ok((connections_made, Revision(created.header.revision), stream))
        };
        let (member, (connections_made, now, stream)) = self.members.attempt_at_any(open).await?;
        let mut streams = self.watches.0.lock();
        let (subscription, _) = streams.entry(span.clone()).or_insert_with(|| {
            let origin = Origin { member, connections_made, at: Instant::now() };
            let new = Subscription { origin, quiet_since: watch::Sender::new(now) };
            let following = new.clone().follow(stream, span.clone(), Arc::downgrade(&self.watches.0));
            (new, AbortOnDropHandle::new(tokio::spawn(following)))
        });
        Ok((subscription.origin, subscription.quiet_since.subscribe()))
    }
}

impl Subscription {
    async fn follow(self, mut stream: Stream<kv::Watch>, span: Span, streams: Weak<Streams>) {
        let changes = async {
            while let Some(changes) = stream.message().await?.filter(|changes| !changes.canceled) {
                if let Some(last) = changes.events.last() {
                    self.quiet_since.send_replace(Revision(last.kv.mod_revision));
                }
            }
            Ok::<_, etcd::Status>(())
        };
        let abandoned = async {
            loop {
                self.quiet_since.closed().await;
                sleep(LINGER).await;
                if self.quiet_since.is_closed() {
                    return;
                }
            }
        };
        tokio::select! {
            // Only a change makes a reply that long.
            ended = changes => if ended.is_err_and(|status| status.code() == Code::OutOfRange) {
                self.quiet_since.send_replace(Revision(i64::MAX));
            },
            () = abandoned => {}
        }
        streams.upgrade().iter().for_each(|streams| unsubscribe(streams, &span, self.origin));
    }
}

/// Ends the stream, and so the waits on it, unless another has taken its place.
fn unsubscribe(streams: &Streams, span: &Span, origin: Origin) {
    let mut streams = streams.lock();
    if streams.get(span).is_some_and(|(subscription, _)| subscription.origin == origin) {
        streams.remove(span);
    }
}
