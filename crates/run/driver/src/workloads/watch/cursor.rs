//! A client's position in a watch, which outlasts the connection as it does in a store's own client library.

use adapters::Key;
use history::NodeId;
use history::watch::{Batch, Call, Keys, Poll, Reply, Revision, Settings};

use crate::engine::session::{Answer, Connection, Session, To};

pub struct Cursor {
    group: Key,
    keys: Keys,
    /// The first revision that has not been delivered. `None` until a watch from now has been opened.
    next: Option<Revision>,
    /// See [`Poll::from_now`].
    from_now: bool,
    /// The connection of the open watch, if any.
    connection: Option<Connection>,
    /// Whether the store refused the last call.
    was_refused: bool,
}

impl Cursor {
    pub fn new(group: Key, keys: Keys, from: Option<Revision>) -> Cursor {
        Cursor { group, keys, next: from, from_now: false, connection: None, was_refused: false }
    }

    pub fn is_open(&mut self) -> bool {
        self.connection.as_mut().is_some_and(Connection::is_open)
    }

    pub fn was_refused(&self) -> bool {
        self.was_refused
    }

    pub fn keys(&self) -> Keys {
        self.keys
    }

    /// Whether it is a watch from now that has delivered nothing.
    pub fn awaits_first_event(&self) -> bool {
        self.from_now
    }

    pub fn has_passed(&self, revision: Revision) -> bool {
        self.next.is_some_and(|next| next > revision)
    }

    /// Opens the watch at `node`, from where the last one ended.
    pub async fn open(&mut self, session: &mut Session<Settings>, node: NodeId) -> anyhow::Result<()> {
        self.connection = None;
        let mut connection = Connection::to(node);
        let call = Call::Watch { keys: self.keys, from: self.next };
        let answer = session.call(To::Connection(&mut connection), self.group, call).await?;
        self.was_refused = answer == Answer::Failed;
        if let Some(Reply::Revision(now)) = answer.ok() {
            self.from_now = self.next.is_none();
            self.next.get_or_insert(now.saturating_add(1));
            self.connection = Some(connection);
        }
        Ok(())
    }

    /// Closes the watch if the poll fails. After a compaction, the next one begins at the oldest revision that is left.
    pub async fn poll(
        &mut self,
        session: &mut Session<Settings>,
        ask_progress: bool,
    ) -> anyhow::Result<Option<Batch>> {
        let Some((mut connection, from)) = self.connection.take().zip(self.next) else { return Ok(None) };
        let call = Call::Poll(Poll { keys: self.keys, from, from_now: self.from_now, ask_progress });
        let answer = session.call(To::Connection(&mut connection), self.group, call).await?;
        self.was_refused = answer == Answer::Failed;
        let Some(Reply::Batch(batch)) = answer.ok() else { return Ok(None) };
        self.advance(&batch);
        self.connection = batch.compacted.is_none().then_some(connection);
        Ok(Some(batch))
    }

    /// A stale event or notice does not move it back, or the next poll would claim revisions that were never asked for.
    /// Only the first events of a watch from now may show that it began earlier.
    fn advance(&mut self, batch: &Batch) {
        let after = batch.last_revision().map(|last| last.saturating_add(1));
        self.next = if self.from_now && !batch.events.is_empty() { after } else { self.next.max(after) };
        self.next = self.next.max(batch.compacted);
        self.from_now &= after.is_none();
    }
}

#[cfg(test)]
mod tests {
    use history::watch::Event;

    use super::*;

    #[test]
    fn only_the_first_events_of_a_watch_from_now_move_it_back() {
        let event =
            |revision| Batch { events: vec![Event { revision, key: 0, value: None }], ..Batch::default() };
        let mut cursor = Cursor { from_now: true, ..Cursor::new(Key(0), Keys(0, 1), Some(10)) };
        let notice = |revision| Batch { progress: Some(revision), ..Batch::default() };
        let positions = [Batch::default(), event(7), event(3), notice(2), notice(20)].map(|batch| {
            cursor.advance(&batch);
            cursor.next
        });
        assert_eq!(positions, [10, 8, 8, 8, 21].map(Some));
    }
}
