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
fn a_healed_cut_is_noticed_at_the_next_retransmission() {
    for (from, to) in [(CLIENT, SERVER), (SERVER, CLIENT)] {
        let mut echo = Echo::start(0, 0);
        // Retransmissions come after 0.2, 0.6, 1.4, 3.0 and 6.2 s.
        echo.apply(from, to, Effect::Cut).send(10).heal_after(seconds(4)).expect(62, "ok");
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
    echo.apply(CLIENT, SERVER, Effect::Standing(link)).send(1_000_000).expect(11, "ok");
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
    assert_eq!(echo.rig.simulation.inspect(SERVER).unwrap().listening_ports, [7]);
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
