//! Users, roles and their permissions.

use crate::{Done, methods};

methods! {
    Enable => Done, "Auth/AuthEnable";
    AddUser => Done, "Auth/UserAdd";
    AddRole => Done, "Auth/RoleAdd";
    GrantRole => Done, "Auth/UserGrantRole";
    GrantPermission => Done, "Auth/RoleGrantPermission";
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Enable {}

#[derive(Clone, PartialEq, prost::Message)]
pub struct AddUser {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(message, required, tag = "3")]
    pub options: UserOptions,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct UserOptions {
    /// Only a certificate can then speak for the user.
    #[prost(bool, tag = "1")]
    pub no_password: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct AddRole {
    #[prost(string, tag = "1")]
    pub name: String,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct GrantRole {
    #[prost(string, tag = "1")]
    pub user: String,
    #[prost(string, tag = "2")]
    pub role: String,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct GrantPermission {
    #[prost(string, tag = "1")]
    pub role: String,
    #[prost(message, required, tag = "2")]
    pub permission: Permission,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Permission {
    #[prost(enumeration = "Right", tag = "1")]
    pub right: i32,
    #[prost(bytes, tag = "2")]
    pub key: Vec<u8>,
    #[prost(bytes, tag = "3")]
    pub range_end: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum Right {
    Read = 0,
    ReadWrite = 2,
}
