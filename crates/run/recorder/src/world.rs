//! Everything outside a process, as the record's protocol sees it: recorders and the catalog.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use coordination::{ActiveTime, Coordinator, Dir, Key, Role, RoleContext, RoleKind, RoleName};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use rpc::{Dialer, Link};
use tokio::time::timeout;

use crate::listing::{Published, Slot};
use crate::lock;
use crate::message::{Request, Response};

pub trait World: Send + Sync {
    /// Delivers a request at most once, and waits without limit.
    fn call<'a>(&'a self, recorder: &'a Role, request: Request) -> BoxFuture<'a, Result<Response>>;

    /// The roles that hold a lease. One that has left this list never returns.
    fn live(&self, kind: RoleKind) -> BoxFuture<'_, Result<Vec<Role>>>;

    /// The published positions, and the catalog's slots in order of their numbers, as of then or later.
    fn catalog(&self) -> BoxFuture<'_, Result<(Published, Vec<Slot>)>>;

    /// Compare and write. After an error it may have happened or not.
    fn swap(&self, slot: usize, old: Option<Slot>, new: Slot) -> BoxFuture<'_, Result<bool>>;

    /// Raises the published positions. It never lowers one.
    fn publish(&self, positions: Published) -> BoxFuture<'_, Result<()>>;

    /// The clock for the timeouts after which a recorder is given up.
    fn active_time(&self) -> ActiveTime {
        ActiveTime::default()
    }
}

/// The processes that hold a lease and may write a stream.
pub async fn live_writers(world: &dyn World) -> Result<Vec<RoleName>> {
    let kinds = [RoleKind::Driver, RoleKind::Nemesis, RoleKind::Controller];
    Ok(try_join_all(kinds.map(|kind| world.live(kind)))
        .await?
        .into_iter()
        .flatten()
        .map(|role| role.name)
        .collect())
}

pub async fn ask(world: &dyn World, recorder: &Role, request: Request, limit: Duration) -> Result<Response> {
    let answer = timeout(limit, world.call(recorder, request)).await;
    answer.with_context(|| format!("{} did not answer within {limit:?}", recorder.name))?
}

/// Holds the two below, and little else. Every checker reads it five times a second, so that takes one request.
const RECORD: Dir<serde_json::Value> = Dir::new("record");
const SLOTS: Dir<Slot> = Dir::new("record/streams");
const PUBLISHED: Key<Published> = Key::new("record/published");

/// The production [`World`]: TLS links and the run's coordination store.
pub struct RealWorld {
    store: Coordinator,
    dialer: Dialer,
    /// A role's lease ends with the last clone of its context, and a writer needs that lease.
    _role: Option<RoleContext>,
    /// A link carries one request at a time, and comes back here only with its answer. So a late
    /// answer can't be taken for another's.
    idle: Mutex<HashMap<RoleName, Vec<Link<Request, Response>>>>,
}

impl RealWorld {
    pub fn around(context: &RoleContext) -> Arc<dyn World> {
        Arc::new(RealWorld {
            _role: Some(context.clone()),
            ..RealWorld::of_run(&context.store, &context.dialer)
        })
    }

    pub fn of_run(store: &Coordinator, dialer: &Dialer) -> RealWorld {
        RealWorld { store: store.clone(), dialer: dialer.clone(), _role: None, idle: Mutex::default() }
    }
}

impl World for RealWorld {
    fn call<'a>(&'a self, recorder: &'a Role, request: Request) -> BoxFuture<'a, Result<Response>> {
        async move {
            let idle = lock(&self.idle).get_mut(&recorder.name).and_then(Vec::pop);
            let mut link = match idle {
                Some(link) => link,
                None => Box::pin(self.dialer.link(&recorder.address)).await?,
            };
            link.send(&request).await?;
            let response = link.recv().await?;
            lock(&self.idle).entry(recorder.name.clone()).or_default().push(link);
            Ok(response)
        }
        .boxed()
    }

    fn live(&self, kind: RoleKind) -> BoxFuture<'_, Result<Vec<Role>>> {
        async move {
            let roles = self.store.values(&Role::of_kind(kind)).await?;
            if kind == RoleKind::Recorder {
                lock(&self.idle).retain(|name, _| roles.iter().any(|role| role.name == *name));
            }
            Ok(roles)
        }
        .boxed()
    }

    fn catalog(&self) -> BoxFuture<'_, Result<(Published, Vec<Slot>)>> {
        async {
            let (mut published, mut slots) = (Published::new(), Vec::new());
            for (name, entry) in self.store.list(&RECORD).await? {
                let malformed = || format!("the value at record/{name} is malformed");
                if name == "published" {
                    published = serde_json::from_value(entry.value).with_context(malformed)?;
                } else if name.starts_with("streams/") {
                    slots.push(serde_json::from_value(entry.value).with_context(malformed)?);
                }
            }
            Ok((published, slots))
        }
        .boxed()
    }

    fn swap(&self, slot: usize, old: Option<Slot>, new: Slot) -> BoxFuture<'_, Result<bool>> {
        async move {
            // Padded, so that the store's order of names is the order of numbers.
            let key = SLOTS.key(format_args!("{slot:010}"));
            Ok(self.store.update(&key, |found| (found == old).then(|| new.clone())).await?.is_some())
        }
        .boxed()
    }

    fn publish(&self, positions: Published) -> BoxFuture<'_, Result<()>> {
        async move {
            self.store.update(&PUBLISHED, |old| Some(raised(old.unwrap_or_default(), &positions))).await?;
            Ok(())
        }
        .boxed()
    }

    fn active_time(&self) -> ActiveTime {
        self.store.active_time().clone()
    }
}

pub fn raised(mut published: Published, positions: &Published) -> Published {
    for (&id, &position) in positions {
        let known = published.entry(id).or_default();
        *known = position.max(*known);
    }
    published
}
