//! The status that one member reports.

use crate::{Header, methods};

methods! {
    Status => Member, "Maintenance/Status";
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Status {}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Member {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    /// The size of the member's database, free pages included.
    #[prost(int64, tag = "3")]
    pub database_bytes: i64,
    /// The leader's member id, or 0 if the member knows of no leader.
    #[prost(uint64, tag = "4")]
    pub leader: u64,
}

impl Member {
    pub fn leads(&self) -> bool {
        self.leader == self.header.member_id
    }
}
