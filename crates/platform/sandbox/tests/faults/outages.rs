//! A power loss, as seen from the far end of the node's connections.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::time::{Duration, Instant};

use results::DeviationKind;
use sandbox::{Action, ClientId, Disk, NodeSpec, Persistence, Reaction, Trigger, When, node_address};

use crate::exits::started_with_library;
use crate::fuse::fuse;
use crate::rig::*;

/// Binds without `SO_REUSEADDR`. It echoes each byte, but closes the connection at a "c" and makes a file at an "f".
const SERVER: &str = r#"exec python3 -c '
import socket, threading
def echo(stream):
    while (byte := stream.recv(1)) not in b"c": byte == b"f" and open("made", "w"), stream.send(byte)
    stream.close()
server = socket.socket(socket.AF_INET6)
server.bind(("::", 8000)), server.listen()
print("listening", flush=True)
while True: threading.Thread(target=echo, args=server.accept()[:1]).start()' 2>&1"#;
const BRIEF: Duration = Duration::from_millis(200);

fn serving(disk: Disk) -> Rig {
    let rig = Rig::empty(2, None);
    rig.sandbox.add_node(NodeSpec { disk, ..script(SERVER) }).unwrap();
    rig.sandbox.add_node(NodeSpec { id: N2, ..script(IDLE) }).unwrap();
    rig.act(&[N1], Action::Start);
    assert_eq!(rig.await_lines(N1, 1), ["listening"]);
    rig
}

fn address() -> SocketAddr {
    (node_address(N1), 8000).into()
}

fn connect(from: &Path) -> TcpStream {
    let mut stream = within(from, || TcpStream::connect(address()).unwrap());
    stream.write_all(b"x").and_then(|()| stream.read_exact(&mut [0])).unwrap();
    stream
}

/// `WouldBlock` if nothing comes.
fn hears(stream: &mut TcpStream, within: Duration) -> Result<usize, ErrorKind> {
    stream.set_read_timeout(Some(within)).unwrap();
    stream.read(&mut [0]).map_err(|error| error.kind())
}

fn is_reset(stream: &mut TcpStream) -> bool {
    hears(stream, Duration::from_secs(20)) == Err(ErrorKind::ConnectionReset)
}

fn assert_sends_nothing_and_leaves_no_socket(disk: Disk) {
    let rig = serving(disk);
    let (peer, client) = (rig.network_of(N2), rig.sandbox.add_client(ClientId(0)).unwrap());
    let [mut idle, mut busy, mut closed, mut of_client] =
        [&peer, &peer, &peer, &client].map(|it| connect(it));
    // The server closes first, and so is left in TIME_WAIT.
    closed.write_all(b"c").unwrap();
    assert_eq!(closed.read(&mut [0]).unwrap(), 0);
    drop(closed);

    drop(rig.attempt(Action::PowerLoss { seed: 0 }));
    assert_eq!(within(&rig.network_of(N1), || shell("ss --no-header --tcp --all")), "");
    busy.write_all(b"x").unwrap();
    for stream in [&mut idle, &mut busy, &mut of_client] {
        assert_eq!(hears(stream, BRIEF), Err(ErrorKind::WouldBlock));
    }
    let attempt = within(&peer, || TcpStream::connect_timeout(&address(), BRIEF));
    assert_eq!(attempt.unwrap_err().kind(), ErrorKind::TimedOut);
    let attempt = within(&client, || TcpStream::connect(address()));
    assert_eq!(attempt.unwrap_err().kind(), ErrorKind::ConnectionRefused);
    assert_confirmed(rig.sandbox.probe_network(&[]).unwrap());

    // Only the node's own answer can reset `busy` now.
    let rule = "table inet t { chain c { type filter hook output priority 0; tcp dport 8000 drop; }; }";
    within(&peer, || shell(&format!("nft '{rule}'")));
    let started = Instant::now();
    rig.act(&[N1], Action::Start);
    assert_eq!(rig.await_lines(N1, 2), ["listening"; 2]);
    assert!(is_reset(&mut busy) && is_reset(&mut of_client));
    within(&peer, || shell("nft flush ruleset"));
    match hears(&mut idle, BRIEF) {
        Err(ErrorKind::WouldBlock) => assert!(idle.write_all(b"x").is_err() || is_reset(&mut idle)),
        heard => {
            assert!(heard == Err(ErrorKind::ConnectionReset) && started.elapsed() >= Duration::from_secs(2))
        }
    }
    connect(&peer);
}

#[test]
fn as_root_an_idle_connection_of_another_node_is_reset_although_its_first_probes_are_lost() {
    let rig = serving(EXT4);
    let peer = rig.network_of(N2);
    let mut idle = connect(&peer);
    drop(rig.attempt(Action::PowerLoss { seed: 0 }));
    let rule = "table inet t { chain c { type filter hook input priority 0; tcp sport 8000 drop; }; }";
    within(&peer, || shell(&format!("nft '{rule}'")));
    rig.act(&[N1], Action::Start);
    assert_eq!(hears(&mut idle, Duration::from_secs(3)), Err(ErrorKind::WouldBlock));
    within(&peer, || shell("nft flush ruleset"));
    assert!(is_reset(&mut idle));
}

#[test]
fn as_root_a_power_loss_on_ext4_sends_nothing_and_leaves_no_socket() {
    assert_sends_nothing_and_leaves_no_socket(EXT4);
}

/// With this name, it is also run in a user namespace.
mod fuse {
    use super::*;

    #[test]
    fn as_root_a_power_loss_sends_nothing_and_leaves_no_socket() {
        assert_sends_nothing_and_leaves_no_socket(crate::fuse::fuse(Persistence::Journal));
    }
}

#[test]
fn as_root_a_crash_point_is_silent_only_if_it_cuts_the_power() {
    let cases = [(Reaction::PowerLoss { seed: 0 }, Err(ErrorKind::WouldBlock)), (Reaction::Kill, Ok(0))];
    for (reaction, heard) in cases {
        let rig = serving(fuse(Persistence::Journal));
        let [mut idle, mut busy] = [(); 2].map(|()| connect(&rig.network_of(N2)));
        let trigger = Trigger {
            any_of: vec!["create made".into()],
            except: Vec::new(),
            nth: 1,
            when: When::After,
            reaction,
        };
        rig.act(&[N1], Action::Arm { id: 1, trigger });
        busy.write_all(b"f").unwrap();
        assert!(eventually(|| rig.sandbox.await_firing(N1, 1, BRIEF).unwrap().is_some()));
        assert_eq!(hears(&mut idle, BRIEF), heard);
    }
}

/// Gives each `SOCK_DESTROY` a type that the kernel refuses.
const NO_DESTROY: &str = r"#include <linux/netlink.h>
    #include <sys/socket.h>
    ssize_t send(int socket, const void *bytes, size_t length, int flags) { int protocol = 0; socklen_t size = 4;
        getsockopt(socket, SOL_SOCKET, SO_PROTOCOL, &protocol, &size);
        struct nlmsghdr *header = (void *)bytes;
        if (protocol == NETLINK_SOCK_DIAG && header->nlmsg_type == 21) header->nlmsg_type = 99;
        return sendto(socket, bytes, length, flags, 0, 0); }";

#[test]
fn as_root_a_socket_that_outlives_a_power_loss_is_a_deviation_only_if_it_keeps_the_server_from_its_port() {
    let reusing = SERVER
        .replace("server.bind", "server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1), server.bind");
    for (server, is_refused) in [(SERVER, true), (&reusing, false)] {
        let (rig, _programs) = started_with_library(NodeSpec { disk: EXT4, ..script(server) }, NO_DESTROY);
        assert_eq!(rig.await_lines(N1, 1), ["listening"]);
        let mut closed = connect(&rig.sandbox.add_client(ClientId(0)).unwrap());
        // The server closes first, and so is left in TIME_WAIT.
        closed.write_all(b"c").unwrap();
        assert_eq!(closed.read(&mut [0]).unwrap(), 0);
        drop(closed);
        drop(rig.attempt(Action::PowerLoss { seed: 0 }));

        if is_refused {
            for start in 0..2 {
                drop(rig.attempt(Action::Start));
                let exits = || rig.sandbox.status(N1).unwrap().recent_exits;
                assert!(eventually(|| exits().len() > start));
                assert_eq!(exits()[start].deviation, Some(DeviationKind::SurvivingSocket));
            }
        } else {
            rig.act(&[N1], Action::Start);
            assert_eq!(rig.await_lines(N1, 2), ["listening"; 2]);
            assert_eq!(rig.deviations(), []);
        }
    }
}
