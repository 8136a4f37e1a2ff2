//! Whether the replicas of a stream or a consumer have caught up.
//!
//! NATS calls a follower `current` only if it has all that the leader has applied at that instant. Under writes, one that
//! the quorum did not need is often an entry behind. So each follower must be current at some look, and not all at one.
//! A small lag is not enough, since a follower that is stuck has one too if little is written.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, bail};
use async_nats::jetstream::stream::ClusterInfo;
use tokio::time::sleep;

const MAX_LOOKS: usize = 100;
const LOOK_INTERVAL: Duration = Duration::from_millis(5);

/// Fails unless the group has a leader, and each other of its `members` is seen to be current.
pub(super) async fn ensure_settled<F>(members: usize, mut look: impl FnMut() -> F) -> anyhow::Result<()>
where
    F: Future<Output = anyhow::Result<Option<ClusterInfo>>>,
{
    let (mut seen_current, mut caught_up) = (BTreeSet::new(), 0);
    for _ in 0..MAX_LOOKS {
        let cluster = look().await?;
        if cluster.is_none() && members == 1 {
            return Ok(());
        }
        let cluster = cluster.filter(|cluster| cluster.leader.is_some()).context("no leader yet")?;
        let followers = || cluster.replicas.iter();
        seen_current.extend(followers().filter(|it| it.current).map(|it| it.name.clone()));
        caught_up = followers().filter(|it| !it.offline && seen_current.contains(&it.name)).count();
        if caught_up + 1 == members {
            return Ok(());
        }
        if followers().filter(|it| !it.offline).count() + 1 != members {
            break;
        }
        sleep(LOOK_INTERVAL).await;
    }
    bail!("only {caught_up} replicas have caught up")
}

#[cfg(test)]
mod tests {
    use async_nats::jetstream::stream::PeerInfo;

    use super::*;

    /// Each look says whether the two followers are current, and the looks repeat.
    async fn is_settled(looks: &[[bool; 2]]) -> bool {
        let mut looks = looks.iter().cycle();
        let look = || {
            let follower =
                |(name, &current): (&str, _)| PeerInfo { name: name.into(), current, ..PeerInfo::default() };
            let replicas = ["n2", "n3"].into_iter().zip(looks.next().unwrap()).map(follower).collect();
            std::future::ready(Ok(Some(ClusterInfo {
                leader: Some("n1".into()),
                replicas,
                ..ClusterInfo::default()
            })))
        };
        ensure_settled(3, look).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn followers_that_take_turns_to_be_behind_have_caught_up() {
        assert!(is_settled(&[[true, false], [true, false], [false, true]]).await);
    }

    #[tokio::test]
    async fn only_a_single_server_may_name_no_cluster() {
        for members in [1, 3] {
            assert_eq!(ensure_settled(members, || async { Ok(None) }).await.is_ok(), members == 1);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_follower_that_is_never_current_has_not_caught_up() {
        assert!(!is_settled(&[[true, false]]).await);
    }
}
