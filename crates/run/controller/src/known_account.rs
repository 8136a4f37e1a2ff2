//! What a controller remembers between two readings of the account.

use std::collections::HashSet;
use std::sync::Arc;

use results::account::Account;
use results::event_log::LoggedEvent;

/// The account, by the events that this controller has read or logged.
#[derive(Default)]
pub(crate) struct KnownAccount {
    pub account: Arc<Account>,
    pub events: Vec<LoggedEvent>,
    /// The same events, as the record holds them.
    pub seen: HashSet<Vec<u8>>,
    /// How many of the log's events, of any kind, `Run::read_account` has had.
    pub read: usize,
    pub logged_pauses: usize,
}
