//! Sets, scans and unique ids on etcd. It has no atomic add, so it has no counter and no bank.
//!
//! A set's members and a table's names are keys under the prefix `k7/`. An id is the revision of a put.

use etcd::kv::{Delete, KeyValue, Range};
use history::{GroupCall, GroupModel, GroupReply, scan, set, ttl, unique_ids};
use plan::EtcdReads;

use super::{Member, put};
use crate::redis_commands::number;
use crate::{Failure, Key, received};

impl Member {
    pub(super) async fn call_promise(&self, key: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        Ok(match (call, self.model.group()) {
            (GroupCall::Set(call), _) => self.call_set(key, call).await?.into(),
            (GroupCall::Scan(call), _) => self.call_scan(key, call).await?.into(),
            (GroupCall::Ttl(call), Some(GroupModel::Ttl(settings))) => {
                ttl::Reply(self.call_ttl(key, &call.0, settings).await?).into()
            }
            (GroupCall::UniqueIds(_), _) => unique_ids::Reply::Id(
                self.call(put(key.name().as_bytes(), b"")).await?.header.revision.into(),
            )
            .into(),
            _ => return Err(Failure::unsupported()),
        })
    }

    async fn call_set(&self, key: Key, call: &set::Call) -> Result<set::Reply, Failure> {
        let prefix = format!("{key}/");
        let set::Call::Add { value } = call else {
            let pairs = self.pairs(prefix.clone(), format!("{key}0")).await?;
            let member = |pair: &KeyValue| {
                received::value(pair.key.strip_prefix(prefix.as_bytes()).unwrap_or(&pair.key))
            };
            return Ok(set::Reply::Values(pairs.iter().map(member).collect()));
        };
        self.call(put(&[prefix.as_bytes(), value.as_bytes()].concat(), b"")).await.map(|_| set::Reply::Done)
    }

    async fn call_scan(&self, key: Key, call: &scan::Call) -> Result<scan::Reply, Failure> {
        // A table has at most 255 names, so three digits keep them in order.
        let (prefix, path) = (format!("{key}/"), |name: &scan::Name| format!("{key}/{name:03}"));
        let name_of = |pair: &KeyValue| number(pair.key.strip_prefix(prefix.as_bytes()).unwrap_or(&pair.key));
        match call {
            scan::Call::Put { name, value } => {
                self.call(put(path(name).as_bytes(), value.as_bytes())).await.map(|_| scan::Reply::Done)
            }
            scan::Call::Delete { name } => self
                .call(Delete { key: path(name).into(), ..Delete::default() })
                .await
                .map(|_| scan::Reply::Done),
            scan::Call::Scan { from, to } => {
                let entry = |pair: &KeyValue| Ok((name_of(pair)?, received::value(&pair.value)));
                self.pairs(path(from), path(to))
                    .await?
                    .iter()
                    .map(entry)
                    .collect::<Result<_, _>>()
                    .map(scan::Reply::Entries)
            }
            scan::Call::List { from, to } => self
                .pairs(path(from), path(to))
                .await?
                .iter()
                .map(name_of)
                .collect::<Result<_, _>>()
                .map(scan::Reply::Names),
        }
    }

    pub(super) async fn pairs(&self, first: String, end: String) -> Result<Vec<KeyValue>, Failure> {
        let serializable = self.reads == EtcdReads::Serializable;
        Ok(self
            .call(Range { key: first.into(), range_end: end.into(), serializable, ..Range::default() })
            .await?
            .kvs)
    }
}
