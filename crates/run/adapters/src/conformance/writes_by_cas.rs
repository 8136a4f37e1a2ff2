//! Most checks write a register, and a client need not have `write` if the plan's mix has none.

use tokio::time::sleep;

use crate::conformance::watched_key::POLL;
use crate::{Client, Failure, Request, Response, async_trait};

/// The `reader` may lag behind the last write.
const MAX_ATTEMPTS: usize = 20;

/// Carries out a write as a `cas` of whatever the register holds.
pub struct WritesByCas {
    pub client: Box<dyn Client>,
    /// Goes past the relay, so that a check holds or loses only the `cas`.
    pub reader: Box<dyn Client>,
}

#[async_trait]
impl Client for WritesByCas {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        let Request::Write { key, value } = request else { return self.client.perform(request).await };
        for _ in 0..MAX_ATTEMPTS {
            let held = match self.reader.perform(Request::Read { key }).await? {
                Response::Value(held) => held,
                other => return Err(Failure::unexpected(other)),
            };
            if self.client.perform(Request::Cas { key, expect: held.as_deref(), value }).await?
                == Response::Swapped
            {
                return Ok(Response::Done);
            }
            sleep(POLL).await;
        }
        Err(Failure::unknown("a cas never swapped, although it expected what a read had just returned"))
    }
}
