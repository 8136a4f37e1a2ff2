//! Leases.

use crate::{Done, methods};

methods! {
    Grant => Granted, "Lease/LeaseGrant";
    KeepAlive => Granted, "Lease/LeaseKeepAlive";
    Revoke => Done, "Lease/LeaseRevoke";
    TimeToLive => Granted, "Lease/LeaseTimeToLive";
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Grant {
    #[prost(int64, tag = "1")]
    pub seconds: i64,
    #[prost(int64, tag = "2")]
    pub id: i64,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Revoke {
    #[prost(int64, tag = "1")]
    pub id: i64,
}

/// The reply's `seconds` are cut to a whole number. They are negative if the lease is overdue, and -1 if it is gone.
#[derive(Clone, PartialEq, prost::Message)]
pub struct TimeToLive {
    #[prost(int64, tag = "1")]
    pub id: i64,
}

/// Sent with [`Client::open`](crate::Client::open).
#[derive(Clone, PartialEq, prost::Message)]
pub struct KeepAlive {
    #[prost(int64, tag = "1")]
    pub id: i64,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Granted {
    #[prost(int64, tag = "2")]
    pub id: i64,
    /// The lease's remaining TTL, or 0 if it has expired.
    #[prost(int64, tag = "3")]
    pub seconds: i64,
}
