//! The network's faults, as a TCP client sees them.

use std::num::NonZeroU64;
use std::time::Duration;

use fault_protocol::{Effect, HoldScope, Party, Rule, StandingLink};
use history::NodeId;
use sim_supervisor::*;

use crate::rig::{Programs, Rig, seconds};

const SERVER: NodeIndex = NodeIndex(0);
const CLIENT: NodeIndex = NodeIndex(1);

/// An echo server, and a client that has had one reply from it.
struct Echo {
    rig: Rig,
    client: GuestId,
    _programs: Programs,
}

impl Echo {
    fn start(user_timeout_millis: u32, keepalive_seconds: u32) -> Echo {
        let programs = Programs::build(&["scenes"]);
        let mut rig = Rig::of(&programs, 2, 1);
        rig.spawn(SERVER.0, Role::Store, "scenes echo_server");
        let client = rig.spawn(
            CLIENT.0,
            Role::Client,
            &format!("scenes echo_client n1 {user_timeout_millis} {keepalive_seconds}"),
        );
        rig.run_for(seconds(1));
        let mut echo = Echo { rig, client, _programs: programs };
        assert_eq!(echo.send(10).outcome(), (0, "ok".to_owned()));
        echo
    }

    fn send(&mut self, bytes: usize) -> &mut Echo {
        self.rig.simulation.write_stdin(self.client, format!("{bytes}\n").as_bytes());
        self
    }

    /// How many tenths of a second the last request took, and how it ended.
    fn outcome(&mut self) -> (u64, String) {
        self.rig.run_for(seconds(3600));
        let line =
            String::from_utf8(self.rig.output.remove(&(self.client, Stream::Stdout)).unwrap_or_default())
                .unwrap();
        let (millis, outcome) = line.trim().split_once(' ').unwrap_or(("0", "still waiting"));
        (millis.parse::<u64>().unwrap() / 100, outcome.to_owned())
    }

    fn apply(&mut self, from: NodeIndex, to: NodeIndex, effect: Effect) -> &mut Echo {
        let [from, to] = [from, to].map(|node| vec![Party::Node(NodeId(node.0))]);
        self.rig.simulation.set_rules(vec![Rule { from, to, effect }]).unwrap();
        self
    }

    fn heal_after(&mut self, time: Duration) -> &mut Echo {
        self.rig.run_for(time);
        self.rig.simulation.set_rules(Vec::new()).unwrap();
        self
    }

    #[track_caller]
    fn expect(&mut self, tenths: u64, outcome: &str) {
        assert_eq!(self.outcome(), (tenths, outcome.to_owned()));
    }
}

#[test]
fn a_cut_ends_with_its_heal_and_not_with_the_next_retransmission() {
    for (from, to) in [(CLIENT, SERVER), (SERVER, CLIENT)] {
        let mut echo = Echo::start(0, 0);
        // Retransmissions come after 0.2, 0.6, 1.4, 3.0 and 6.2 s.
        echo.apply(from, to, Effect::Cut).send(10).heal_after(seconds(4)).expect(40, "ok");
        assert!(echo.rig.simulation.inspect(from).unwrap().packets_dropped >= 5);
        assert_eq!(echo.rig.simulation.inspect(to).unwrap().packets_dropped, 0);
    }
}

#[test]
fn a_cut_that_lasts_times_out_as_on_linux() {
    Echo::start(0, 0).apply(CLIENT, SERVER, Effect::Cut).send(10).expect(9246, "Connection timed out");
    Echo::start(2500, 0).apply(CLIENT, SERVER, Effect::Cut).send(10).expect(25, "Connection timed out");
}

#[test]
fn a_lossy_link_delivers_a_megabyte_intact() {
    let mut echo = Echo::start(0, 0);
    assert_eq!(echo.apply(CLIENT, SERVER, Effect::Loss(0.2)).send(1 << 20).outcome().1, "ok");
    assert!(echo.rig.simulation.inspect(CLIENT).unwrap().packets_dropped > 0);
}

#[test]
fn delays_holds_and_narrow_links_take_their_time() {
    let mut echo = Echo::start(0, 0);
    echo.apply(CLIENT, SERVER, Effect::Delay(Duration::from_millis(700))).send(10).expect(7, "ok");
    let hold = Effect::Hold { id: 1, scope: HoldScope::OpenConnections };
    echo.apply(CLIENT, SERVER, hold).send(10).heal_after(seconds(4)).expect(40, "ok");
    let link =
        StandingLink { delay: Duration::from_millis(100), bits_per_second: NonZeroU64::new(8_000_000) };
    // A second for the bytes, one delay, and two round trips that the slow start loses.
    echo.apply(CLIENT, SERVER, Effect::Standing(link)).send(1_000_000).expect(13, "ok");
}

#[test]
fn a_far_link_carries_its_bandwidth() {
    let programs = Programs::build(&["scenes"]);
    for (delay, megabits) in [(1, 10), (40, 10), (120, 10), (400, 10), (120, 1)] {
        let (mut rig, bits_per_second) = (Rig::of(&programs, 2, 1), NonZeroU64::new(megabits * 1_000_000));
        let effect = Effect::Standing(StandingLink { delay: Duration::from_millis(delay), bits_per_second });
        let rule = |[from, to]: [u16; 2]| Rule {
            from: vec![Party::Node(NodeId(from))],
            to: vec![Party::Node(NodeId(to))],
            effect,
        };
        rig.simulation.set_rules(vec![rule([0, 1]), rule([1, 0])]).unwrap();
        // Ten seconds' worth.
        rig.spawn(SERVER.0, Role::Store, &format!("scenes source_server {}", megabits * 1_250_000));
        rig.run_for(seconds(1));
        let millis: u64 = rig.run(CLIENT.0, "scenes fetch").parse().unwrap();
        // The handshake and the slow start take up to ten round trips.
        assert!(
            (10_000..10_700 + 20 * delay).contains(&millis),
            "{millis} ms, at {delay} ms and {megabits} Mbit/s"
        );
    }
}

#[test]
fn a_quiet_connection_soon_fills_when_its_peer_is_cut_off_or_paused() {
    let programs = Programs::build(&["scenes"]);
    let kib_taken = |fault: fn(&mut Simulation)| {
        let mut rig = Rig::of(&programs, 2, 1);
        rig.spawn(SERVER.0, Role::Store, "scenes echo_server");
        rig.run_for(seconds(1));
        let sender = rig.spawn(CLIENT.0, Role::Store, "scenes fill_socket");
        rig.run_for(Duration::from_millis(500));
        fault(&mut rig.simulation);
        rig.await_exit(sender).unwrap();
        rig.stdout(sender).parse::<u64>().unwrap()
    };
    let cut = |simulation: &mut Simulation| {
        let [from, to] = [CLIENT, SERVER].map(|node| vec![Party::Node(NodeId(node.0))]);
        simulation.set_rules(vec![Rule { from, to, effect: Effect::Cut }]).unwrap();
    };
    assert_eq!([kib_taken(cut), kib_taken(|simulation| simulation.pause(SERVER).unwrap())], [84, 212]);
}

#[test]
fn a_killed_servers_connections_keep_its_port_for_a_minute_or_until_a_reboot() {
    for is_power_loss in [false, true] {
        let mut echo = Echo::start(0, 0);
        echo.rig.simulation.kill(SERVER).unwrap();
        echo.rig.run_for(seconds(1));
        echo.rig.simulation.kill(CLIENT).unwrap();
        echo.rig.run_for(seconds(59));
        assert_eq!(echo.rig.run(SERVER.0, "scenes bind_port 7000"), "Address already in use");
        match is_power_loss {
            true => assert!(echo.rig.simulation.lose_power(SERVER, 1).unwrap().confirmed),
            false => echo.rig.run_for(seconds(2)),
        }
        assert_eq!(echo.rig.run(SERVER.0, "scenes bind_port 7000"), "bound");
        assert_eq!(echo.rig.run(SERVER.0, "scenes bind_port 1023"), "Permission denied");
    }
}

#[test]
fn a_close_that_lingers_waits_for_the_peer_or_for_its_time() {
    for (cut_seconds, tenths) in [(2, "15"), (9, "50")] {
        let mut echo = Echo::start(0, 0);
        let closer = echo.rig.spawn(CLIENT.0, Role::Store, "scenes lingering_close");
        echo.rig.run_for(Duration::from_millis(550));
        echo.apply(CLIENT, SERVER, Effect::Cut)
            .heal_after(seconds(cut_seconds))
            .rig
            .await_exit(closer)
            .unwrap();
        assert_eq!(echo.rig.stdout(closer), tenths);
    }
}

#[test]
fn a_hold_of_one_connection_takes_one_in_each_direction() {
    let programs = Programs::build(&["scenes"]);
    let mut rig = Rig::of(&programs, 3, 1);
    let (effect, party) =
        (Effect::Hold { id: 1, scope: HoldScope::OneConnection }, |id| Party::Node(NodeId(id)));
    rig.simulation
        .set_rules(vec![Rule { from: vec![party(0)], to: vec![party(1), party(2)], effect }])
        .unwrap();
    rig.spawn(0, Role::Store, "scenes source_server 10");
    rig.run_for(seconds(1));
    let held = [1, 2].map(|node| rig.spawn(node, Role::Store, "scenes fetch"));
    rig.run_for(seconds(1));
    assert_eq!(rig.run(1, "scenes fetch"), "0");
    assert!(held.iter().all(|guest| !rig.exits.contains_key(guest)));
}

#[test]
fn a_paused_node_acknowledges_and_answers_once_it_is_resumed() {
    let mut echo = Echo::start(1000, 0);
    echo.rig.simulation.pause(SERVER).unwrap();
    echo.send(10).rig.run_for(seconds(30));
    echo.rig.simulation.resume(SERVER).unwrap();
    assert!(matches!(echo.outcome(), (299 | 300, outcome) if outcome == "ok"));
}

#[test]
fn a_kill_closes_connections_and_a_reset_resets_them() {
    let mut echo = Echo::start(0, 0);
    assert_eq!(echo.rig.simulation.inspect(SERVER).unwrap().listening_ports, [7000]);
    assert_eq!(echo.rig.simulation.kill(SERVER).unwrap(), 1);
    assert_eq!(echo.rig.simulation.inspect(SERVER).unwrap().listening_ports, [0; 0]);
    echo.send(0).expect(0, "closed");

    let mut echo = Echo::start(0, 0);
    assert_eq!(echo.rig.simulation.reset_connections(SERVER, false, true).unwrap(), 0);
    assert_eq!(echo.rig.simulation.reset_connections(SERVER, true, false).unwrap(), 1);
    echo.send(0).expect(0, "Connection reset by peer");
}

#[test]
fn only_a_write_or_a_keepalive_notices_a_silent_power_loss() {
    let mut echo = Echo::start(0, 0);
    echo.rig.simulation.lose_power(SERVER, 1).map(|evidence| assert!(evidence.confirmed)).unwrap();
    echo.send(0).expect(0, "still waiting");

    let mut echo = Echo::start(0, 0);
    echo.rig.simulation.lose_power(SERVER, 1).map(|evidence| assert!(evidence.confirmed)).unwrap();
    echo.send(10).expect(0, "Connection reset by peer");

    let mut echo = Echo::start(0, 15);
    echo.rig.simulation.lose_power(SERVER, 1).map(|evidence| assert!(evidence.confirmed)).unwrap();
    assert!(matches!(echo.send(0).outcome(), (..=150, outcome) if outcome == "Connection reset by peer"));
}
