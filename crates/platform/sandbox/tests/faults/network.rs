//! Cuts, loss and delay, in one sandbox and across several.

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddrV4, TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use history::NodeId;
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::TcpUserTimeout;
use sandbox::{ClientId, Effect, NodeSpec, Overlay, Party, Peer, Rule, node_address};

use crate::rig::*;

pub fn rule(from: &[NodeId], to: &[NodeId], effect: Effect) -> Rule {
    let parties = |nodes: &[NodeId]| nodes.iter().copied().map(Party::Node).collect();
    Rule { from: parties(from), to: parties(to), effect }
}

pub fn split(one: &[NodeId], other: &[NodeId]) -> Vec<Rule> {
    vec![rule(one, other, Effect::Cut), rule(other, one, Effect::Cut)]
}

#[track_caller]
pub fn enforce(rigs: &[&Rig], rules: &[Rule]) {
    rigs.iter().for_each(|rig| rig.sandbox.set_network(rules).unwrap());
    for rig in rigs {
        assert_confirmed(rig.sandbox.probe_network(rules).unwrap());
    }
}

/// A socket of the test's own, which knows nothing of probes.
pub fn socket_in(network: &Path) -> UdpSocket {
    within(network, || UdpSocket::bind("0.0.0.0:0").unwrap())
}

/// How many of `count` datagrams arrive.
pub fn deliveries(from: &UdpSocket, to: &UdpSocket, address: Ipv4Addr, count: usize) -> usize {
    to.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
    for _ in 0..count {
        from.send_to(b"hello", (address, to.local_addr().unwrap().port())).unwrap();
    }
    (0..count).take_while(|_| to.recv(&mut [0; 8]).is_ok()).count()
}

/// Enough to need segmenting, checksums and full-sized frames.
pub fn assert_stream_arrives(from: &Path, to: &Path, address: Ipv4Addr) {
    let sent: Vec<u8> = (0..1 << 20).map(|index| (index % 251) as u8).collect();
    let listener = within(to, || TcpListener::bind((address, 0)).unwrap());
    let mut sender = within(from, || TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    let (mut receiver, mut received) = (listener.accept().unwrap().0, vec![0; sent.len()]);
    receiver.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    sender.set_write_timeout(Some(Duration::from_secs(30))).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| sender.write_all(&sent).unwrap());
        receiver.read_exact(&mut received).unwrap();
    });
    assert!(received == sent);
}

/// Found as a saboteur would: among this process's namespaces, the one whose rules name the marker.
pub fn hub_cutting(marker: NodeId) -> PathBuf {
    let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
    let is_hub = |path: &PathBuf| {
        let path = path.to_str().unwrap().replace("self", &std::process::id().to_string());
        shell(&format!("nsenter --net={path} nft list ruleset || true"))
            .contains(&node_address(marker).to_string())
    };
    let is_network =
        |path: &PathBuf| fs::read_link(path).is_ok_and(|to| to.to_string_lossy().starts_with("net:"));
    descriptors.filter(is_network).find(is_hub).unwrap()
}

#[test]
fn a_cut_is_silent_and_goes_one_way() {
    let rig = Rig::running(3, script(IDLE));
    let [one, two, three] = [N1, N2, N3].map(|node| socket_in(&rig.network_of(node)));
    enforce(&[&rig], &[rule(&[N1], &[N2], Effect::Cut)]);
    assert_eq!(deliveries(&one, &two, node_address(N2), 5), 0);
    assert_eq!(deliveries(&two, &one, node_address(N1), 5), 5);
    assert_eq!(deliveries(&one, &three, node_address(N3), 5), 5);
    assert_refuted(rig.sandbox.probe_network(&[]).unwrap(), "dropped with no rule for it: n1→n2");
    assert_refuted(rig.sandbox.probe_network(&split(&[N1], &[N2])).unwrap(), "crossed the cut: n2→n1");
    enforce(&[&rig], &[]);
    assert_eq!(deliveries(&one, &two, node_address(N2), 5), 5);
}

#[test]
fn the_last_segment_that_a_cut_stopped_arrives_at_the_heal_and_no_sooner() {
    assert_last_segment_arrives_at_the_heal(&split(&[N1], &[N2]));
}

#[test]
fn the_last_segment_that_was_lost_arrives_at_the_heal_and_no_sooner() {
    assert_last_segment_arrives_at_the_heal(&[rule(&[N1], &[N2], Effect::Loss(1.0))]);
}

/// The sender has given up by then, so the segment can't be a retransmission.
fn assert_last_segment_arrives_at_the_heal(rules: &[Rule]) {
    let rig = Rig::running(2, script(IDLE));
    let listener = within(&rig.network_of(N2), || TcpListener::bind((node_address(N2), 0)).unwrap());
    let mut sender =
        within(&rig.network_of(N1), || TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    let (mut receiver, mut received) = (listener.accept().unwrap().0, [0; 5]);
    setsockopt(&sender, TcpUserTimeout, &1).unwrap();

    enforce(&[&rig], rules);
    sender.write_all(b"hello").unwrap();
    assert_eq!(sender.read(&mut received).unwrap_err().kind(), ErrorKind::TimedOut);
    receiver.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    assert_eq!(receiver.read(&mut received).unwrap_err().kind(), ErrorKind::WouldBlock);

    enforce(&[&rig], &[]);
    receiver.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    receiver.read_exact(&mut received).unwrap();
    assert_eq!(&received, b"hello");
}

#[test]
fn a_broadcast_is_cut_lost_or_delayed_for_each_receiver() {
    let rig = Rig::running(3, script(IDLE));
    let [one, two, three] = [N1, N2, N3].map(|node| socket_in(&rig.network_of(node)));
    let everyone = Ipv4Addr::new(198, 19, 255, 255);
    one.set_broadcast(true).unwrap();
    for effect in [Effect::Cut, Effect::Loss(1.0)] {
        enforce(&[&rig], &[rule(&[N1], &[N2], effect)]);
        assert_eq!(deliveries(&one, &two, everyone, 5), 0);
        assert_eq!(deliveries(&one, &three, everyone, 5), 5);
    }
    let delay = Duration::from_millis(50);
    enforce(&[&rig], &[rule(&[N1], &[N2], Effect::Delay(delay))]);
    let sent = Instant::now();
    assert_eq!(deliveries(&one, &two, everyone, 1), 1);
    assert!(sent.elapsed() >= delay);
}

#[test]
fn clients_are_cut_off_even_if_they_come_later() {
    let rig = Rig::running(2, script(IDLE));
    let rules = [
        Rule { from: vec![Party::Clients], to: vec![Party::Node(N1)], effect: Effect::Cut },
        Rule { from: vec![Party::Node(N2)], to: vec![Party::Node(N1), Party::Clients], effect: Effect::Cut },
    ];
    enforce(&[&rig], &rules);
    let client = socket_in(&rig.sandbox.add_client(ClientId(300)).unwrap());
    assert_confirmed(rig.sandbox.probe_network(&rules).unwrap());
    assert_refuted(rig.sandbox.probe_network(&[]).unwrap(), "n2→c301");
    let [one, two] = [N1, N2].map(|node| socket_in(&rig.network_of(node)));
    assert_eq!(deliveries(&client, &one, node_address(N1), 5), 0);
    assert_eq!(deliveries(&client, &two, node_address(N2), 5), 5);
    rig.sandbox.remove_client(ClientId(300)).unwrap();
    enforce(&[&rig], &[]);
}

#[test]
fn loss_is_measured() {
    let rig = Rig::running(2, script(IDLE));
    for share in [0.01, 0.999, 1.0, 0.5] {
        enforce(&[&rig], &[rule(&[N1], &[N2], Effect::Loss(share))]);
    }
    let [one, two] = [N1, N2].map(|node| socket_in(&rig.network_of(node)));
    assert!((50..150).contains(&deliveries(&one, &two, node_address(N2), 200)));
    assert_refuted(rig.sandbox.probe_network(&[rule(&[N1], &[N2], Effect::Loss(0.01))]).unwrap(), "lost");
    rig.sandbox.set_network(&[]).unwrap();
    assert_refuted(rig.sandbox.probe_network(&[rule(&[N1], &[N2], Effect::Loss(0.1))]).unwrap(), "0 of");
}

#[test]
fn delay_is_felt() {
    let rig = Rig::running(3, script(IDLE));
    let delay = Duration::from_millis(50);
    let mut slow = rule(&[N1], &[N2], Effect::Delay(delay));
    slow.from.push(Party::Clients);
    let rules = [slow, rule(&[N1], &[N2, N3], Effect::Loss(0.2)), rule(&[N3], &[N1], Effect::Cut)];
    enforce(&[&rig], &rules);
    let client_network = rig.sandbox.add_client(ClientId(0)).unwrap();
    let client = socket_in(&client_network);
    assert_confirmed(rig.sandbox.probe_network(&rules).unwrap());

    let (two, sent) = (socket_in(&rig.network_of(N2)), Instant::now());
    client.send_to(b"late", (node_address(N2), two.local_addr().unwrap().port())).unwrap();
    two.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    two.recv(&mut [0; 8]).unwrap();
    assert!(sent.elapsed() >= delay);
    assert_stream_arrives(&client_network, &rig.network_of(N2), node_address(N2));

    enforce(&[&rig], &[]);
    let long = [rule(&[N1], &[N2], Effect::Delay(Duration::from_secs(10)))];
    assert_refuted(rig.sandbox.probe_network(&long).unwrap(), "not delayed");
}

#[test]
fn every_shape_of_cut_on_fifteen_nodes_is_confirmed_under_traffic() {
    let rig = Rig::running(15, script(IDLE));
    rig.sandbox.add_client(ClientId(0)).unwrap();
    let (flood, done) = (socket_in(&rig.network_of(N1)), AtomicBool::new(false));
    let shapes = || {
        for shape in 1..200u32 {
            let (one, other): (Vec<_>, Vec<_>) =
                rig.sandbox.nodes().into_iter().partition(|node| (shape * 163) >> node.0 & 1 == 1);
            enforce(&[&rig], &split(&one, &other)[..1 + shape as usize % 2]);
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                flood.send_to(&[0; 1000], (node_address(N2), 9999)).unwrap();
            }
        });
        let outcome = scope.spawn(shapes).join();
        done.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
}

#[test]
fn two_runs_with_the_same_addresses_do_not_meet() {
    let (ours, theirs) = (Rig::running(2, script(IDLE)), Rig::running(2, script(IDLE)));
    enforce(&[&ours], &split(&[N1], &[N2]));
    enforce(&[&theirs], &[]);
    let (from, to) = (socket_in(&theirs.network_of(N1)), socket_in(&ours.network_of(N2)));
    assert_eq!(deliveries(&from, &to, node_address(N2), 5), 0);
}

#[test]
fn as_root_a_sender_that_knows_only_the_vxlan_id_puts_no_frame_on_the_network() {
    let id = rand::random::<u64>() | 1;
    let spares = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [target, member, outsider] =
        [(0, id, N1), (1, id, N2), (2, id ^ (1 << 30), N2)].map(|(spare, id, node)| {
            let rig = Rig::empty(2, Some(Overlay { id, port: spares[spare].local_addr().unwrap().port() }));
            rig.sandbox.add_node(NodeSpec { id: node, ..script(IDLE) }).unwrap();
            rig
        });
    let tunnel = SocketAddrV4::new(Ipv4Addr::LOCALHOST, target.spec.overlay.unwrap().port);
    let to = socket_in(&target.network_of(N1));
    let delivered_from = |rig: &Rig| {
        rig.sandbox.connect(&[Peer { tunnel, nodes: vec![N1], clients: Vec::new() }]).unwrap();
        deliveries(&socket_in(&rig.network_of(N2)), &to, node_address(N1), 5)
    };
    assert_eq!(delivered_from(&outsider), 0);
    assert!((0..100).any(|_| delivered_from(&member) > 0));
}

#[test]
fn as_root_faults_and_probes_work_across_sandboxes() {
    let id = rand::random();
    let spares = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let ports = spares.each_ref().map(|spare| spare.local_addr().unwrap().port());
    let [a, b, c] = ports.map(|port| Rig::empty(3, Some(Overlay { id, port })));
    for (rig, id) in [(&a, N1), (&a, N2), (&b, N3)] {
        rig.sandbox.add_node(NodeSpec { id, ..script(IDLE) }).unwrap();
    }
    c.sandbox.add_client(ClientId(0)).unwrap();
    // No peer lists this one.
    c.sandbox.add_client(ClientId(1)).unwrap();
    let peer = |rig: &Rig| Peer {
        tunnel: SocketAddrV4::new(Ipv4Addr::LOCALHOST, rig.spec.overlay.unwrap().port),
        nodes: rig.sandbox.nodes(),
        clients: if rig.sandbox.nodes().is_empty() { vec![ClientId(0)] } else { Vec::new() },
    };
    a.sandbox.connect(&[Peer { nodes: vec![N3], ..peer(&c) }]).unwrap();
    for (rig, others) in [(&a, [&b, &c]), (&b, [&a, &c]), (&c, [&a, &b])] {
        rig.sandbox.connect(&others.map(peer)).unwrap();
    }

    let all = [&a, &b, &c];
    enforce(&all, &[]);
    assert_stream_arrives(&a.network_of(N1), &b.network_of(N3), node_address(N3));
    crate::holds::assert_old_message_arrives_after_new(&all, (&a, N1), (&b, N3));
    enforce(&all, &[rule(&[N3], &[N1], Effect::Cut)]);
    assert_refuted(b.sandbox.probe_network(&[]).unwrap(), "n3→n1");
    enforce(
        &all,
        &[
            rule(&[N1], &[N3], Effect::Loss(0.05)),
            rule(&[N3], &[N2], Effect::Delay(Duration::from_millis(2))),
        ],
    );
    enforce(&all, &[Rule { from: vec![Party::Node(N1)], to: vec![Party::Clients], effect: Effect::Cut }]);

    // A machine that has gone is silent too, but that is no partition.
    let rules = split(&[N1, N2], &[N3]);
    enforce(&all, &rules);
    drop(b);
    assert_refuted(a.sandbox.probe_network(&rules).unwrap(), "no answer at all");
}

#[test]
fn sabotage_rules_that_are_flushed_or_edited() {
    // Only this test has so many nodes, so only its hub names the last.
    let (rig, last) = (Rig::running(16, script(IDLE)), NodeId(15));
    let rules = split(&[N1], &[last]);
    enforce(&[&rig], &rules);
    let hub = hub_cutting(last);
    within(&hub, || shell("nft flush ruleset"));
    assert_refuted(rig.sandbox.probe_network(&rules).unwrap(), "crossed the cut: n1→n16, n16→n1");

    enforce(&[&rig], &rules);
    within(&hub, || shell("nft insert rule bridge faultline forward ip protocol tcp accept"));
    assert_refuted(rig.sandbox.probe_network(&rules).unwrap(), "changed the firewall");
}

#[test]
fn sabotage_a_second_path_round_the_partition() {
    let rig = Rig::running(2, script(IDLE));
    let rules = split(&[N1], &[N2]);
    enforce(&[&rig], &rules);
    let far = rig.init(N2);
    within(&rig.network_of(N1), || shell(&format!("ip link add secret type veth peer secret netns {far}")));
    assert_refuted(rig.sandbox.probe_network(&rules).unwrap(), "second path");

    for (node, other) in [(N1, N2), (N2, N1)] {
        let route = format!("ip link set secret up; ip route add {} dev secret", node_address(other));
        within(&rig.network_of(node), || shell(&route));
    }
    assert_refuted(rig.sandbox.probe_network(&rules).unwrap(), "crossed the cut");
}

/// A driver's client is removed when the driver dies, which says nothing about the fault that is being probed.
#[test]
fn a_client_that_is_removed_during_a_probe_is_left_out_of_it() {
    let rig = Rig::running(2, script(IDLE));
    for id in (0..10).map(ClientId) {
        rig.sandbox.add_client(id).unwrap();
        thread::scope(|scope| {
            let removal = scope.spawn(|| rig.sandbox.remove_client(id).unwrap());
            while !removal.is_finished() {
                let evidence = rig.sandbox.probe_network(&[]).unwrap();
                assert!(evidence.confirmed, "{}", evidence.detail);
            }
        });
    }
}

#[test]
fn a_probe_that_is_overtaken_gives_way() {
    let rig = Rig::empty(2, None);
    // The second node is never made, so the probe would wait for it until its timeout.
    rig.sandbox.add_node(script(IDLE)).unwrap();
    thread::scope(|scope| {
        let probe = scope.spawn(|| rig.sandbox.probe_network(&[]).unwrap());
        while !probe.is_finished() {
            rig.sandbox.set_network(&split(&[N1], &[N2])).unwrap();
            rig.sandbox.set_network(&[]).unwrap();
            thread::sleep(Duration::from_millis(5));
        }
        assert_refuted(probe.join().unwrap(), "changed during the probe");
    });
}

/// The first rule adds the relay's port to the bridge. Until that port is configured, the relay echoes broadcasts.
#[test]
fn a_node_that_broadcasts_while_the_first_rule_is_set_stays_reachable() {
    for _ in 0..40 {
        let rig = Rig::running(3, script(IDLE));
        let (sender, rules) = (socket_in(&rig.network_of(N1)), split(&[N3], &[N1, N2]));
        sender.set_broadcast(true).unwrap();
        let is_set = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| {
                while !is_set.load(Ordering::Relaxed) {
                    sender.send_to(b"hello", "198.19.255.255:9").unwrap();
                }
            });
            let outcome = rig.sandbox.set_network(&rules);
            is_set.store(true, Ordering::Relaxed);
            outcome.unwrap();
        });
        assert_confirmed(rig.sandbox.probe_network(&rules).unwrap());
    }
}

/// Each machine is a new namespace. The link between them loses three beacons, which is 150 ms of them.
#[test]
fn as_root_a_network_failure_between_two_heartbeats_is_noticed_and_a_partition_is_not() {
    let [(a, first), (b, _)] = [N1, N2].map(|id| {
        nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNET).unwrap();
        let rig = Rig::empty(2, Some(Overlay { id: 0x1234_5678_9abc, port: 4000 }));
        rig.sandbox.add_node(NodeSpec { id, ..script(IDLE) }).unwrap();
        (rig, fs::File::open("/proc/thread-self/ns/net").unwrap())
    });
    let first = format!("/proc/{}/fd/{}", std::process::id(), first.as_raw_fd());
    shell(&format!(
        "ip link add two up type veth peer name one netns {first}; ip address add 10.0.0.2/24 dev two
        nsenter --net={first} sh -ec 'ip address add 10.0.0.1/24 dev one; ip link set one up'"
    ));
    for (rig, host, node) in [(&a, 2, N2), (&b, 1, N1)] {
        let tunnel = SocketAddrV4::new(Ipv4Addr::new(10, 0, 0, host), 4000);
        rig.sandbox.connect(&[Peer { tunnel, nodes: vec![node], clients: Vec::new() }]).unwrap();
    }
    let treat_beacons = |count: u32, rule: &str| {
        let beacons = "udp dport 4000 @th,224,16 0x88b5";
        shell(&format!(
            "nft 'table inet t {{ chain c {{ type filter hook input priority 0; {beacons} {rule}; }}; }}'
            until (( $(nft list ruleset | grep -Po 'packets \\K\\d+') >= {count} )); do (( SECONDS < 60 )); sleep 0.01; done
            nft flush ruleset"
        ));
    };
    let monitor = sandbox::health::Monitor::start(&[]).unwrap();
    let has_outage = || {
        b.sandbox.check_health(&monitor);
        monitor.check().iter().any(|report| report.problem.cause == sandbox::health::Cause::BriefOutage)
    };

    treat_beacons(1, "counter");
    for rules in [Vec::new(), split(&[N1], &[N2]), Vec::new()] {
        enforce(&[&a, &b], &rules);
        treat_beacons(6, "counter");
    }
    assert!(!has_outage());
    treat_beacons(3, "numgen inc mod 1000000 lt 3 counter drop");
    assert!((0..600).any(|_| {
        treat_beacons(1, "counter");
        has_outage()
    }));
}
