//! A cluster of a real store, with a guest client that the supervisor drives through its pipes, as it does an adapter program.

use std::path::{Path, PathBuf};
use std::time::Duration;

use fault_protocol::{Effect, Party, Rule};
use history::NodeId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sim_supervisor::*;

use crate::rig::{Programs, Rig, SIMULATOR, address, mount, seconds};

const WORKERS: usize = 16;
const STORE: &str = "/store/server";

pub struct Store {
    pub program: PathBuf,
    pub nodes: u16,
    /// A node's arguments, given its number from 1 and every node's address.
    arguments: fn(usize, &[String]) -> String,
    /// As the client names it.
    protocol: &'static str,
    /// Whether only the first node serves, and so no other is sent a request.
    has_fixed_primary: bool,
}

impl Store {
    pub fn refstore(nodes: u16) -> Store {
        let arguments =
            |number, peers: &[String]| format!("--node={number} --peers={} --data=/data", peers.join(","));
        let program = Path::new(SIMULATOR).with_file_name("faultline-refstore");
        Store { program, nodes, arguments, protocol: "resp", has_fixed_primary: false }
    }

    pub fn etcd() -> Store {
        let arguments = |number: usize, peers: &[String]| {
            let members: Vec<_> =
                (1..).zip(peers).map(|(number, peer)| format!("n{number}=http://{peer}:2380")).collect();
            let (own, members) = (&peers[number - 1], members.join(","));
            format!(
                "--name=n{number} --data-dir=/data/etcd --initial-cluster={members} \
                 --listen-client-urls=http://{own}:2379 --advertise-client-urls=http://{own}:2379 \
                 --listen-peer-urls=http://{own}:2380 --initial-advertise-peer-urls=http://{own}:2380"
            )
        };
        Store {
            program: "/usr/bin/etcd".into(),
            nodes: 3,
            arguments,
            protocol: "grpc",
            has_fixed_primary: false,
        }
    }

    pub fn redis() -> Store {
        let arguments = |number, _: &[String]| {
            let role = if number == 1 { "" } else { " --replicaof n1 6379" };
            format!(
                "--protected-mode no --appendonly yes --appendfsync always --repl-diskless-sync-delay 0{role}"
            )
        };
        Store {
            program: "/usr/bin/redis-server".into(),
            nodes: 3,
            arguments,
            protocol: "resp",
            has_fixed_primary: true,
        }
    }

    /// The Raft store of `bench/blind`, with no bug.
    #[allow(dead_code, reason = "only the benchmark needs the Go module proxy")]
    pub fn blind() -> Store {
        let arguments = |number, peers: &[String]| {
            format!("--store=raft --node={number} --peers={} --data=/data --bug=none", peers.join(","))
        };
        let program = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../bench/blind/bin/blindstore");
        Store { program, nodes: 3, arguments, protocol: "resp", has_fixed_primary: false }
    }
}

/// Each worker writes rising numbers to a key of its own, and reads them back.
#[derive(Default)]
struct Worker {
    /// `Some(None)` during a read.
    in_flight: Option<Option<u64>>,
    last_written: u64,
    last_acknowledged: u64,
    /// Writes that failed, any of which may still take effect.
    indeterminate: Vec<u64>,
}

pub struct Cluster<'a> {
    pub rig: Rig,
    store: &'a Store,
    servers: Vec<GuestId>,
    client: GuestId,
    workers: [Worker; WORKERS],
    random: ChaCha8Rng,
    pub served: u64,
    pub failed: u64,
}

impl Cluster<'_> {
    /// `programs` must have the client.
    pub fn start<'a>(store: &'a Store, programs: &Programs, config: &Config) -> Cluster<'a> {
        let node = |index| {
            let mut spec = programs.node(index);
            spec.mounts.push(mount(STORE, &store.program));
            NodeSpec { party: if index == store.nodes { Party::Clients } else { spec.party }, ..spec }
        };
        let mut rig = Rig::new(config, (0..=store.nodes).map(node));
        let client = rig.spawn(store.nodes, Role::Client, &format!("client {} {WORKERS}", store.protocol));
        let (workers, random) = (Default::default(), ChaCha8Rng::seed_from_u64(config.seed));
        let mut cluster =
            Cluster { rig, store, servers: Vec::new(), client, workers, random, served: 0, failed: 0 };
        cluster.servers = (0..store.nodes).map(|node| cluster.spawn_server(node)).collect();
        cluster.rig.run_for(seconds(4));
        cluster
    }

    fn spawn_server(&mut self, node: u16) -> GuestId {
        let peers: Vec<String> = (0..self.store.nodes).map(|index| address(index).to_string()).collect();
        let arguments = (self.store.arguments)(usize::from(node) + 1, &peers);
        self.rig.spawn(node, Role::Store, &format!("{STORE} {arguments}"))
    }

    /// Sends operations at this rate, checks every read, and returns how many were served.
    pub fn load(&mut self, time: Duration, per_second: u32) -> u64 {
        let (began, served_before, interval) =
            (self.rig.simulation.now(), self.served, seconds(1) / per_second);
        for due in (1..).map(|count| began + interval * count).take_while(|&due| due <= began + time) {
            self.send();
            while self.rig.step(due).unwrap() {
                self.take_replies();
            }
        }
        for server in &self.servers {
            assert_eq!(
                self.rig.exits.get(server).filter(|&&exit| exit != Exit::Signal(9)),
                None,
                "{}",
                self.logs()
            );
        }
        self.served - served_before
    }

    /// Loads the store until it serves nine tenths of a second's operations, for up to two virtual minutes.
    pub fn await_service(&mut self, per_second: u32) {
        let serves = (0..120).any(|_| self.load(seconds(1), per_second) >= (per_second * 9 / 10).into());
        assert!(serves, "the store does not serve:\n{}", self.logs());
    }

    fn send(&mut self) {
        let first = self.random.random_range(0..WORKERS);
        let mut workers = (first..first + WORKERS).map(|index| index % WORKERS);
        let Some(index) = workers.find(|&index| self.workers[index].in_flight.is_none()) else { return };
        let (worker, nodes) =
            (&mut self.workers[index], if self.store.has_fixed_primary { 1 } else { self.store.nodes });
        let value = self.random.random_bool(0.5).then_some(worker.last_written + 1);
        (worker.in_flight, worker.last_written) = (Some(value), value.unwrap_or(worker.last_written));
        let request = format!("{index} {} {}\n", self.random.random_range(1..=nodes), value.unwrap_or(0));
        self.rig.simulation.write_stdin(self.client, request.as_bytes());
    }

    fn take_replies(&mut self) {
        let replies = self.rig.output.remove(&(self.client, Stream::Stdout)).unwrap_or_default();
        for reply in String::from_utf8(replies).unwrap().lines() {
            let (index, result) = reply.split_once(' ').unwrap();
            let worker = &mut self.workers[index.parse::<usize>().unwrap()];
            let result = result.parse::<u64>().ok();
            match (worker.in_flight.take().unwrap(), result) {
                (Some(written), Some(_)) => worker.last_acknowledged = written,
                (Some(written), None) => worker.indeterminate.push(written),
                (None, Some(read)) => {
                    let is_legal = read == worker.last_acknowledged || worker.indeterminate.contains(&read);
                    assert!(
                        is_legal,
                        "worker {index} read {read} after it wrote {}",
                        worker.last_acknowledged
                    );
                }
                (None, None) => {}
            }
            *(if result.is_some() { &mut self.served } else { &mut self.failed }) += 1;
        }
    }

    /// Kills, pauses and cuts off a node, resets its connections and cuts the power of all, under load.
    pub fn suffer_faults(&mut self, per_second: u32) {
        let nodes = self.store.nodes;
        let [killed, paused, cut] = [(); 3].map(|()| self.random.random_range(0..nodes));
        self.rig.simulation.kill(NodeIndex(killed)).unwrap();
        self.load(seconds(2), per_second);
        self.servers[usize::from(killed)] = self.spawn_server(killed);
        self.load(seconds(2), per_second);

        self.rig.simulation.pause(NodeIndex(paused)).unwrap();
        self.load(seconds(3), per_second);
        self.rig.simulation.resume(NodeIndex(paused)).unwrap();

        let (minority, majority): (Vec<_>, _) =
            (0..nodes).map(NodeId).map(Party::Node).partition(|&it| it == Party::Node(NodeId(cut)));
        let rules = [(&minority, &majority), (&majority, &minority)];
        let rules = rules.map(|(from, to)| Rule { from: from.clone(), to: to.clone(), effect: Effect::Cut });
        self.rig.simulation.set_rules(rules.to_vec()).unwrap();
        self.load(seconds(3), per_second);
        self.rig.simulation.set_rules(Vec::new()).unwrap();
        self.rig.simulation.reset_connections(NodeIndex(cut), true, true).unwrap();
        self.load(seconds(2), per_second);

        for node in 0..nodes {
            self.rig
                .simulation
                .lose_power(NodeIndex(node), self.random.random())
                .map(|evidence| assert!(evidence.confirmed))
                .unwrap();
        }
        self.servers = (0..nodes).map(|node| self.spawn_server(node)).collect();
        self.load(seconds(5), per_second);
    }

    pub fn logs(&self) -> String {
        self.servers.iter().map(|&server| self.rig.transcript(server)).collect::<Vec<_>>().join("\n")
    }
}
