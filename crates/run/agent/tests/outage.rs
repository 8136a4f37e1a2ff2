//! An agent whose etcd is away.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::time::Duration;

use agent::{Config, Folders, serve};
use coordination::{Access, Coordinator};
use rpc::{Authority, Dialer, Identity};

fn unused_address() -> SocketAddr {
    TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_agent_keeps_its_port_and_keeps_trying_for_as_long_as_etcd_is_away() {
    let (credentials, data) =
        (Authority::generate().unwrap().issue(&Identity::Agent).unwrap(), tempfile::tempdir().unwrap());
    let dialer = Dialer::new(&credentials).unwrap();
    let listen = unused_address();
    let config = Config {
        name: "m1".parse().unwrap(),
        listen,
        access: Access {
            store: Coordinator::etcd(vec![unused_address()], dialer.clone()),
            dialer,
            credentials,
        },
        etcd: Vec::new(),
        cores: None,
        folders: Folders::Fleet(data.path().into()),
        program: "faultline".into(),
        build: String::new(),
        secrets: Vec::new(),
        revoked: None,
        archive_store: None,
        keep: Duration::ZERO,
        reserve: None,
        retention: Default::default(),
        limits: Default::default(),
    };
    let mut kept_its_port = false;
    let stop = async {
        tokio::time::sleep(Duration::from_secs(300)).await;
        kept_its_port = TcpListener::bind(listen).is_err();
    };
    serve(config, Box::pin(stop)).await.unwrap();
    assert!(kept_its_port, "it gave up, or let go of its port");
}
