//! What `docs/refstore.md` says of commands and errors.

use crate::cluster::{ALL, Cluster, REDELIVERY_MS, sleep_ms};

const PATIENT: [&str; 2] = ["--request-timeout", "60s"];

#[test]
fn every_command_works_on_every_node_even_one_outside_the_group() {
    let cluster = Cluster::new(&[&PATIENT[..], &["--groups", "2", "--replicas", "3"]].concat());
    let script = [
        ("PING", "PONG"),
        ("GROUPOF k1", &*(crc32fast::hash(b"k1") % 2).to_string()),
        ("GET k", "nil"),
        ("CAS k a b", "0 nil"),
        ("CASNIL k a", "1 nil"),
        ("CASNIL k b", "0 a"),
        ("cas k a b", "1 a"),
        ("SET k c", "OK"),
        ("RPUSH k x", "1"),
        ("RPUSH k y", "2"),
        ("LRANGE k 0 -1", "x y"),
        ("GET k", "c"),
        ("DEL k", "1"),
        ("DEL k", "0"),
        ("ENQUEUE k m", "OK"),
        ("ENQUEUE k n", "OK"),
        ("DEQUEUE k", "m"),
        ("RESERVE k", "2 n"),
        ("ACK k 2", "1"),
        ("ACK k 2", "0"),
        ("DEQUEUE k", "nil"),
        ("LRANGE k 1 2", "-ERR unknown command or wrong arguments: LRANGE"),
    ];
    for (step, (request, reply)) in script.into_iter().enumerate() {
        assert_eq!(cluster.client(step % 5).call(request).unwrap(), reply, "{request}");
    }
    let counts = ALL.map(|node| cluster.insist(node, "REQUESTS").parse::<usize>().unwrap());
    assert_eq!(counts.iter().sum::<usize>(), 19);
}

#[test]
fn a_pipeline_runs_in_order_however_it_is_cut_up() {
    let cluster = Cluster::new(&PATIENT);
    let mut client = cluster.client(0);
    for piece in
        ["SET k 1\r\nGET k\r\n*3\r\n$3\r\nSET\r\n$1\r", "\nk\r\n$1\r\n2", "\r\nGET k\r\n*99999999999\r\n"]
    {
        client.send(piece).unwrap();
        sleep_ms(10);
    }
    assert_eq!([(); 4].map(|()| client.reply().unwrap()), ["OK", "1", "OK", "2"]);
    assert!(client.reply().unwrap().starts_with("-ERR"));
}

#[test]
fn a_reserved_message_comes_back_unless_acknowledged() {
    let cluster = Cluster::new(&PATIENT);
    cluster.insist(0, "ENQUEUE q m");
    assert_eq!(cluster.insist(1, "RESERVE q"), "1 m");
    sleep_ms(REDELIVERY_MS);
    assert_eq!(cluster.insist(2, "RESERVE q"), "1 m");
    cluster.insist(3, "ACK q 1");
    sleep_ms(REDELIVERY_MS);
    assert_eq!(cluster.insist(4, "RESERVE q"), "nil");
}

#[test]
fn a_node_outside_a_group_names_its_leader_term_and_members() {
    let cluster = Cluster::new(&["--groups", "1", "--replicas", "1"]);
    assert_eq!(cluster.insist(3, "GROUPS"), "1 1 1");
}
