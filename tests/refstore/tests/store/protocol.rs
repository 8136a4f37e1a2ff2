//! What `tests/refstore/README.md` says of commands and errors.

use rustix::process::Signal;

use crate::cluster::{ALL, Cluster, REDELIVERY_MS, sleep_ms};

const LONG_TIMEOUT: [&str; 2] = ["--request-timeout", "60s"];

#[test]
fn every_command_works_on_every_node_even_one_outside_the_group() {
    let cluster = Cluster::new(&[&LONG_TIMEOUT[..], &["--groups", "2", "--replicas", "3"]].concat());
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
    let counts = ALL.map(|node| cluster.retry_until_ok(node, "REQUESTS").parse::<usize>().unwrap());
    assert_eq!(counts.iter().sum::<usize>(), 19);
}

#[test]
fn a_tagged_request_is_answered_while_an_earlier_one_waits() {
    let cluster = Cluster::new(&LONG_TIMEOUT);
    let mut client = cluster.client(0);
    assert_eq!([client.call("TAGGED 7 SET k a").unwrap(), client.reply().unwrap()], ["7", "OK"]);
    cluster.signal(&ALL[1..], Signal::STOP);
    client.send("TAGGED 8 GET k\r\nTAGGED 9 NEXT\r\n").unwrap();
    assert_eq!(client.reply().unwrap(), "9");
    assert!(client.reply().unwrap().starts_with("-ERR"));
    cluster.signal(&ALL[1..], Signal::CONT);
    assert_eq!([client.reply().unwrap(), client.reply().unwrap()], ["8", "a"]);
}

/// Every request goes to the only replica, which therefore does not lag.
fn follows_on_one_replica(script: &[(&str, &str)]) {
    let cluster = Cluster::new(&[&LONG_TIMEOUT[..], &["--groups", "1", "--replicas", "1"]].concat());
    let mut client = cluster.client(2);
    for (request, reply) in script {
        assert_eq!(client.call(request).unwrap(), *reply, "{request}");
    }
}

#[test]
fn a_log_has_offsets_and_committed_positions() {
    follows_on_one_replica(&[
        ("SEND k 0 a 0 b 1 c", "0 1 0"),
        ("TRANSACT k ABORT 1 0 d g 0 1", "2"),
        ("COMMITTED k g", ""),
        ("TRANSACT k COMMIT 1 0 e g 0 1", "4"),
        ("POLL k 0 1", "1 b 4 e"),
        ("POLL k 0 9", ""),
        ("CONSUME k g", "0 1 0 1 b 4 e 1 0 c"),
        ("CONSUME k g", " 0  1 "),
        ("COMMIT k g 1 1", "OK"),
        ("COMMITTED k g", "0 1 1 1"),
        ("COMMITTED k h", ""),
    ]);
}

#[test]
fn a_watch_sends_its_range_until_it_is_compacted() {
    follows_on_one_replica(&[
        ("NEXT", "-ERR send WATCH first"),
        ("UPDATE k PUT a x PUT b x PUT c x", "1"),
        ("UPDATE other PUT a y", "2"),
        ("WATCH k a c 1", "2"),
        ("NEXT PROGRESS", "EVENTS 1 a x 1 b x"),
        ("NEXT PROGRESS", "PROGRESS 2"),
        ("WATCH k a c 0", "2"),
        ("UPDATE k DEL a", "3"),
        ("NEXT", "EVENTS 3 a nil"),
        ("WATCH k a c 9", "3"),
        ("NEXT PROGRESS", "EVENTS "),
        ("COMPACT k 3", "OK"),
        ("WATCH k a c 2", "3"),
        ("NEXT", "COMPACTED 3"),
        ("WATCH k a c 3", "3"),
        ("NEXT", "EVENTS 3 a nil"),
    ]);
}

#[test]
fn a_pipeline_runs_in_order_however_it_is_cut_up() {
    let cluster = Cluster::new(&LONG_TIMEOUT);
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
    let cluster = Cluster::new(&LONG_TIMEOUT);
    cluster.retry_until_ok(0, "ENQUEUE q m");
    assert_eq!(cluster.retry_until_ok(1, "RESERVE q"), "1 m");
    sleep_ms(REDELIVERY_MS);
    assert_eq!(cluster.retry_until_ok(2, "RESERVE q"), "1 m");
    cluster.retry_until_ok(3, "ACK q 1");
    sleep_ms(REDELIVERY_MS);
    assert_eq!(cluster.retry_until_ok(4, "RESERVE q"), "nil");
}

#[test]
fn a_node_outside_a_group_names_its_leader_term_and_members() {
    let cluster = Cluster::new(&["--groups", "1", "--replicas", "1"]);
    assert_eq!(cluster.retry_until_ok(3, "GROUPS"), "1 1 1");
}

#[test]
fn revisions_count_the_changes_of_a_register_and_of_its_group() {
    follows_on_one_replica(&[
        ("REVISED GET a", "nil nil 0"),
        ("REVISED SET a x", "OK 1 1"),
        ("REVISED CASNIL b y", "1 nil 2 2"),
        ("REVISED CASNIL a z", "0 x 1 2"),
        ("REVISED DEL a", "1 nil 3"),
        ("REVISED DEL a", "0 nil 3"),
        ("REVISED RESERVE a", "-ERR unknown command or wrong arguments: REVISED"),
    ]);
}

#[test]
fn a_session_reads_its_own_writes_on_every_node() {
    let cluster = Cluster::new(&LONG_TIMEOUT);
    for node in ALL {
        let mut client = cluster.client(node);
        for value in 0..20 {
            assert_eq!(client.call(&format!("SESSION SET k {node}.{value}")).unwrap(), "OK");
            assert_eq!(client.call("SESSION GET k").unwrap(), format!("{node}.{value}"));
        }
    }
}
