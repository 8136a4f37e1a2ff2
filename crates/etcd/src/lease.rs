//! Leases.

use crate::{Done, methods};

methods! {
    Grant => Done, "Lease/LeaseGrant";
    Revoke => Done, "Lease/LeaseRevoke";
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
