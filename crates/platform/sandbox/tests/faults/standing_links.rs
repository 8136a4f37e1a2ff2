//! The links between regions, as a node's own traffic finds them, and with faults on top.

use std::num::NonZero;
use std::time::{Duration, Instant};

use sandbox::{Effect, Rule, StandingLink, node_address};

use crate::network::{assert_stream_arrives, deliveries, enforce, rule, socket_in, split};
use crate::rig::*;

const DELAY: Duration = Duration::from_millis(20);

/// From `n1` and `n2` to `n3`.
fn link(delay: Duration, bits_per_second: u64) -> Rule {
    let bits_per_second = NonZero::new(bits_per_second);
    rule(&[N1, N2], &[N3], Effect::Standing(StandingLink { delay, bits_per_second }))
}

#[test]
fn a_fault_adds_to_a_links_delay_or_cuts_it() {
    let rig = Rig::running(3, script(IDLE));
    let [one, three] = [N1, N3].map(|node| socket_in(&rig.network_of(node)));
    enforce(&[&rig], &[link(DELAY, 0), rule(&[N1], &[N3], Effect::Delay(DELAY))]);
    let sent = Instant::now();
    one.send_to(b"late", (node_address(N3), three.local_addr().unwrap().port())).unwrap();
    three.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    three.recv(&mut [0; 8]).unwrap();
    assert!(sent.elapsed() >= 2 * DELAY);

    enforce(&[&rig], &[vec![link(DELAY, 0)], split(&[N1], &[N3])].concat());
    assert_eq!(deliveries(&one, &three, node_address(N3), 5), 0);
}

#[test]
fn two_streams_share_a_links_bandwidth() {
    let rig = Rig::running(3, script(IDLE));
    // Each stream has 1 MiB.
    enforce(&[&rig], &[link(Duration::from_millis(1), 16 << 20)]);
    let (began, receiver) = (Instant::now(), &rig.network_of(N3));
    std::thread::scope(|scope| {
        for sender in [N1, N2].map(|node| rig.network_of(node)) {
            scope.spawn(move || assert_stream_arrives(&sender, receiver, node_address(N3)));
        }
    });
    assert!(began.elapsed() >= Duration::from_secs(1), "{:?}", began.elapsed());
}

/// A busy machine may be as slow as the link for one probe, which then fails only because the rules differ.
#[test]
fn a_link_that_is_quicker_than_its_rule_is_not_confirmed() {
    let rig = Rig::running(3, script(IDLE));
    enforce(&[&rig], &[link(DELAY, 1_000_000_000)]);
    for (claimed, why) in
        [(link(10 * DELAY, 0), "not delayed"), (link(DELAY, 1_000_000), "exceeded the link's")]
    {
        assert!(eventually(|| {
            let evidence = rig.sandbox.probe_network(std::slice::from_ref(&claimed)).unwrap();
            assert!(!evidence.confirmed, "{evidence:?}");
            evidence.detail.contains(why)
        }));
    }
}
