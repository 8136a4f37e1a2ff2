//! Takes each call from its choice to its recorded outcome. Nothing here decides what to ask.
//!
//! [`worker_pool`] runs the stateless operations on single keys, and [`session`] the calls of the group models. Both
//! pick a node by [`lanes`], borrow a connection from the [`client_pool`], keep to the rate of [`pace`], and
//! send by [`call`].

pub mod call;
pub mod client_pool;
pub mod context;
pub mod final_timeouts;
pub mod in_flight;
pub mod job;
pub mod lanes;
pub mod late_replies;
pub mod overdue_calls;
pub mod pace;
pub mod reply_log;
pub mod session;
pub mod starts;
pub mod wait_time;
pub mod worker;
pub mod worker_pool;
