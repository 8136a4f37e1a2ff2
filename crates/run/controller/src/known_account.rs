//! What a controller remembers between two readings of the account.

use std::sync::Arc;

use results::account::Account;

/// The account, by the events that this controller has read or logged.
#[derive(Default)]
pub(crate) struct KnownAccount {
    pub account: Arc<Account>,
    /// How many of the log's first events, of any kind, are in the account.
    pub read: usize,
    pub logged_pauses: usize,
}
