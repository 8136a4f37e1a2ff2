//! What operators do to etcd, and how each action shows.

use std::net::IpAddr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use etcd::cluster::{AddMember, Defragment, ListMembers, Member, MoveLeader, RemoveMember};
use etcd::kv::Range;
use etcd::status::Status;
use history::NodeId;
use plan::{ADD_MEMBER, REMOVE_MEMBER};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::watch::COMPACTED;
use super::{Etcd, range};

const DEFRAGMENTATIONS: &str = "etcd_disk_backend_defrag_duration_seconds_count";

/// What shows that a member was defragmented. Its count always does, and its size only if it had free pages.
#[derive(Serialize, Deserialize)]
struct Defragmentation {
    /// The count beforehand. `None` if the client port speaks only gRPC, as with `--listen-client-http-urls`.
    count: Option<u64>,
    bytes_before: i64,
    bytes_after: i64,
}

impl Etcd {
    /// Returns what [`Self::probe`] needs to know.
    pub(super) async fn perform(&self, action: &str, node: NodeId) -> Result<String> {
        match action {
            "compact" => {
                let member = self.dial(node).await?;
                let revision = member.call(range(b"ready")).await?.header.revision;
                member.compact(revision).await?;
                Ok(revision.to_string())
            }
            "defragment" => {
                let (member, count) = (self.dial(node).await?, self.defragmentations(node).await.ok());
                let bytes_before = member.call(Status {}).await?.database_bytes;
                member.call(Defragment {}).await?;
                // Under load the database soon grows back, so the probe can't read its size.
                let bytes_after = member.call(Status {}).await?.database_bytes;
                Ok(serde_json::to_string(&Defragmentation { count, bytes_before, bytes_after })?)
            }
            // To `node`, or away from it if it leads.
            "transfer-leader" => {
                let leader = self.leader().await?.context("no member leads")?;
                let mut others = self.target.node_ids().filter(|other| *other != leader);
                let new_leader =
                    if node == leader { others.next().context("the leader has no peer")? } else { node };
                let to = self.dial(new_leader).await?.call(Status {}).await?.header.member_id;
                self.dial(leader).await?.call(MoveLeader { to }).await?;
                Ok(new_leader.to_string())
            }
            ADD_MEMBER => {
                let (peer, members) = self.members_without_asking(node).await?;
                let theirs = self.find(&members, peer)?.and_then(|member| member.peer_urls.first());
                let url = theirs.with_context(|| format!("{peer} is not in its own list of members"))?;
                let peer_urls = vec![url_like(url, node, self.target.address(node).ip())];
                self.dial(peer).await?.call(AddMember { peer_urls }).await?;
                Ok(String::new())
            }
            REMOVE_MEMBER => {
                let (peer, members) = self.members_without_asking(node).await?;
                let id = self.find(&members, node)?.with_context(|| format!("{node} is not a member"))?.id;
                self.dial(peer).await?.call(RemoveMember { id }).await?;
                Ok(String::new())
            }
            _ => bail!("etcd has no action {action}"),
        }
    }

    pub(super) async fn probe(&self, action: &str, node: NodeId, output: &str) -> Result<String> {
        match action {
            "compact" => {
                let revision = output.parse::<i64>()? - 1;
                let read = self.dial(node).await?.call(Range { revision, ..range(b"ready") }).await;
                let is_gone = read.is_err_and(|failure| failure.to_string().contains(COMPACTED));
                ensure!(is_gone, "{node} does not say that revision {revision} is compacted");
                Ok(format!("revision {revision} can no longer be read"))
            }
            "defragment" => {
                let Defragmentation { count, bytes_before, bytes_after } = serde_json::from_str(output)?;
                let Some(before) = count else {
                    let seen =
                        format!("the member's database went from {bytes_before} to {bytes_after} bytes");
                    ensure!(bytes_after < bytes_before, seen);
                    return Ok(seen);
                };
                let now = self.defragmentations(node).await?;
                ensure!(now > before, "the member's count of defragmentations is {now}, and was {before}");
                Ok(format!("the member's count of defragmentations went from {before} to {now}"))
            }
            "transfer-leader" => {
                let new_leader = NodeId::named(output).context("the action named no new leader")?;
                ensure!(
                    self.dial(new_leader).await?.call(Status {}).await?.leads(),
                    "{new_leader} does not lead"
                );
                Ok(format!("{new_leader} now leads"))
            }
            ADD_MEMBER | REMOVE_MEMBER => {
                let (peer, members) = self.members_without_asking(node).await?;
                let is_member = self.find(&members, node)?.is_some();
                let seen = format!(
                    "{peer} lists {} members, {} {node}",
                    members.len(),
                    if is_member { "with" } else { "without" }
                );
                ensure!(is_member == (action == ADD_MEMBER), seen);
                Ok(seen)
            }
            _ => bail!("etcd has no action {action}"),
        }
    }

    /// How many `node` has finished since it started, from the metrics on its client port.
    async fn defragmentations(&self, node: NodeId) -> Result<u64> {
        let (mut socket, mut page) = (TcpStream::connect(self.target.address(node)).await?, String::new());
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
        socket.read_to_string(&mut page).await?;
        let count = page.lines().find_map(|line| line.strip_prefix(DEFRAGMENTATIONS));
        Ok(count.with_context(|| format!("the member's metrics lack {DEFRAGMENTATIONS}"))?.trim().parse()?)
    }

    /// The current members, and who listed them: the leader if possible, since a change that a follower forwards
    /// may be delayed in the network.
    async fn members_without_asking(&self, node: NodeId) -> Result<(NodeId, Vec<Member>)> {
        let list = async |peer: NodeId| {
            ensure!(peer != node, "no other member answered");
            let member = self.dial(peer).await?;
            // The list is local, so a linearizable read first brings the member up to date.
            member.call(range(b"ready")).await?;
            Ok((member.call(ListMembers {}).await?.members, member.call(Status {}).await?.leads()))
        };
        let answers = self.target.survey(list).await?;
        let (peer, (members, _)) =
            answers.into_iter().max_by_key(|(_, (_, leads))| *leads).context("no answer")?;
        Ok((peer, members))
    }

    fn find<'a>(&self, members: &'a [Member], node: NodeId) -> Result<Option<&'a Member>> {
        member_at(members, self.target.address(node).ip(), |host| self.target.resolve(host))
    }
}

/// Fails if there is none and some member's host is unknown, since that member may be the one.
fn member_at(
    members: &[Member],
    address: IpAddr,
    resolve: impl Fn(&str) -> Result<IpAddr>,
) -> Result<Option<&Member>> {
    let mut absence = Ok(None);
    for member in members {
        let addresses = Vec::from_iter(member.peer_urls.iter().filter_map(|url| resolve(host_of(url)).ok()));
        if addresses.contains(&address) {
            return Ok(Some(member));
        }
        if addresses.is_empty() {
            let urls = &member.peer_urls;
            absence = Err(anyhow!("a member's peer URLs are {urls:?}; use a node's name or address in them"));
        }
    }
    absence
}

fn host_of(url: &str) -> &str {
    let authority = url.split_once("//").map_or(url, |(_, rest)| rest);
    authority.split([':', '/']).next().unwrap_or_default()
}

/// The peer URL of a `node` at this `address`. A joining member must advertise the very same, so it has the form of
/// another member's `url`.
fn url_like(url: &str, node: NodeId, address: IpAddr) -> String {
    let theirs = host_of(url);
    let own = if theirs.parse::<IpAddr>().is_ok() { address.to_string() } else { node.to_string() };
    url.replacen(&format!("//{theirs}"), &format!("//{own}"), 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_is_found_by_name_or_address_and_is_absent_only_if_all_others_are_known() {
        let address = |last| IpAddr::from([10, 0, 0, last]);
        let resolve = |host: &str| if host == "n1" { Ok(address(1)) } else { Ok(host.parse()?) };
        let is_listed = |urls: &[&str], last| {
            let member = |url: &&str| Member { peer_urls: vec![url.to_string()], ..Member::default() };
            let members = Vec::from_iter(urls.iter().map(member));
            member_at(&members, address(last), resolve).ok().map(|found| found.is_some())
        };
        let known = ["http://n1:2380", "https://10.0.0.2:2380"];
        assert_eq!([1, 2, 3].map(|last| is_listed(&known, last)), [Some(true), Some(true), Some(false)]);
        assert_eq!([1, 3].map(|last| is_listed(&["http://db:2380", known[0]], last)), [Some(true), None]);
        assert_eq!(
            known.map(|url| url_like(url, NodeId(2), address(3))),
            ["http://n3:2380", "https://10.0.0.3:2380"]
        );
    }
}
