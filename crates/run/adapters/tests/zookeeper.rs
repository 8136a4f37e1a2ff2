//! Who the ZooKeeper adapter takes to lead, asked of servers that know only `srvr`.

use std::net::SocketAddr;
use std::time::Duration;

use adapters::{Members, Target, open};
use history::{Model, NodeId};
use plan::ZookeeperReads;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

async fn server(mode: &'static str) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            client.read_exact(&mut [0; 4]).await.unwrap();
            client.write_all(format!("Zxid: 0x1\nMode: {mode}\n").as_bytes()).await.unwrap();
        }
    });
    address
}

async fn is_ready(modes: &[&'static str]) -> bool {
    let nodes = futures::future::join_all(modes.iter().map(|mode| server(mode))).await;
    let second = Duration::from_secs(1);
    let members = Members::new((0..).map(NodeId).take(nodes.len()));
    let target = Target {
        nodes,
        members,
        model: Model::Register,
        keys: 1,
        revisions: true,
        timeout: second,
        action_timeout: Duration::from_secs(60),
        connections_per_node: 8,
        redelivery: second,
    };
    let zookeeper = plan::Adapter::Zookeeper { reads: ZookeeperReads::Plain };
    open(&zookeeper, target, None).unwrap().prepare().await.is_ok()
}

#[tokio::test]
async fn an_ensemble_is_ready_when_one_server_leads_and_the_rest_follow_or_observe() {
    assert!(is_ready(&["standalone"]).await);
    assert!(is_ready(&["observer", "leader", "follower"]).await);
    assert!(!is_ready(&["observer", "follower", "follower"]).await);
    assert!(!is_ready(&["read-only", "leader", "follower"]).await);
    assert!(!is_ready(&["leader", "leader", "follower"]).await);
}
