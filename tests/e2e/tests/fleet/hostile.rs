//! A team that holds a machine sends its agent every request there is, with every field forged.
//!
//! Red has used blue's machine before, and now runs on the other. Blue's requests are seeded mutations of
//! valid ones. The requests' names are read from the source, so a new request can't be left out.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

use agent::{Agent, Reservation, archive};
use coordination::{Access, Claim, Key, Machine, RunId};
use e2e::repository;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sandbox::{Condition, Peer};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::timeout;
use walkdir::WalkDir;

use crate::{Fleet, N1, admitted, eventually, hunts, populate, start_node, write};

const SECRET: &str = "only-red-knows-this";
const ROUNDS: usize = 60;
/// Some requests wait by design. The agent finishes them regardless.
const REPLY_TIMEOUT: Duration = Duration::from_millis(300);
const SOURCES: [&str; 2] = ["crates/run/agent/src", "crates/platform/coordination/src"];

#[tokio::test]
async fn as_root_no_forged_request_reaches_another_team_or_the_host() {
    let fleet = Fleet::up(2, 1);
    let (red, blue) = (fleet.access("team-red"), fleet.access("team-blue"));
    let old = leave_a_run_behind(&fleet, &red).await;
    let (run, reservation) = admitted(&blue, 1).await;
    let (live, reds) = admitted(&red, 1).await;
    populate(&red, &live, &reds.agents[0]).await;
    red.run(&live).unwrap().put(&Key::new("secret"), &SECRET).await.unwrap();

    let outsider = TcpListener::bind("127.0.0.1:0").unwrap();
    let machine = reservation.agents[0].machine().clone();
    let words = hostile_words(&fleet, [&old, &live], &outsider, reds.agents[0].machine());
    let mut forger = Forger { random: SmallRng::seed_from_u64(seed()), words };
    let before = files_of_others(&fleet, &live);

    let (archived, entry) =
        red.team().unwrap().list(&archive::Archived::ALL).await.unwrap().pop_first().unwrap();
    let reds_archive = (archived, format!("{}/secret-file", entry.value.attempt));
    let mut caller = Caller { access: blue.clone(), machine, run, reds_archive, _reservation: reservation };
    let valid = caller.valid_requests(&old).await;
    for _ in 0..ROUNDS {
        for (name, body) in &valid {
            let reply = caller.call(name, &forger.mutate(caller.address(body))).await;
            assert!(!reply.contains(SECRET) && !reply.contains("PRIVATE KEY"), "{name}: {reply}");
            let listed = reply.starts_with("[{\"path\"") && reply.contains("secret-file");
            assert!(!listed, "{name}: {reply}");
        }
        caller.transfer(&mut forger).await;
        caller.hold_the_machine().await;
    }

    assert_eq!(files_of_others(&fleet, &live), before);
    let secret: Option<String> = red.run(&live).unwrap().value(&Key::new("secret")).await.unwrap();
    assert_eq!(secret.as_deref(), Some(SECRET));
    assert!(reds.agents[0].probe(&N1, Condition::Running).await.unwrap()[0].confirmed);
    assert!(red.machines().await.unwrap().contains(&caller.machine), "the agent has restarted");
    let log = fs::read_to_string(fleet.data(&caller.machine.name).join("agent.log")).unwrap();
    assert!(!log.contains("panicked"), "{log}");
    outsider.set_nonblocking(true).unwrap();
    assert!(outsider.accept().is_err(), "the agent dialled an address that blue chose");
}

/// A run's holder is refused every request of a hunt, so here blue has a loan.
#[tokio::test]
async fn as_root_no_forged_simulation_reaches_another_team_or_the_host() {
    let fleet = hunts::fleet_with(2, 1, &[("FAULTLINE_CORES", "4")]);
    let (red, blue) = (fleet.access("team-red"), fleet.access("team-blue"));
    let old = leave_a_run_behind(&fleet, &red).await;
    let mut user = hunts::spawn(
        &fleet,
        "team-blue",
        "hunt plan.toml --engine=simulated --jobs=1 --for=100h --duration=10h",
    );
    let hunt = hunts::loan_of(&blue).await.hunt;
    let lent =
        async || hunts::ledger(&blue, &hunt).await["under_way"]["1"]["machine"].as_str().map(str::to_owned);
    eventually("the hunt has a run", async || lent().await.is_some()).await;
    let lent = lent().await.unwrap();
    let machine = blue
        .machines()
        .await
        .unwrap()
        .into_iter()
        .find(|it| lent.starts_with(&format!("{}/", it.name)))
        .unwrap();
    let (agent, client) = (Agent::new(&blue, &hunt, &machine), blue.dialer.client(machine.agent.clone()));
    let call = async |name: &str, body: &Value| {
        let body =
            json!({ "run": hunt, "incarnation": machine.incarnation, "command": null, "request": body });
        client
            .call_json(name, body.to_string(), Duration::from_secs(60))
            .await
            .unwrap_or_else(|it| it.to_string())
    };

    let outsider = TcpListener::bind("127.0.0.1:0").unwrap();
    let words = hostile_words(&fleet, [&old, &old], &outsider, &machine);
    let mut forger = Forger { random: SmallRng::seed_from_u64(seed()), words };
    let before = files_of_others(&fleet, &hunt);
    let reds_file = json!({ "number": 7, "files": { "file": blake3::hash(SECRET.as_bytes()) } });
    assert!(call("OpenSimulation", &reds_file).await.contains("can't install"));
    let spec: Value = blue.run(&hunt).unwrap().value(&Key::new("hunt")).await.unwrap().unwrap();
    let valid = [
        ("OpenSimulation", json!({ "number": 7, "files": spec["variants"][0]["bundle"] })),
        ("Supervise", json!({ "number": 7, "run": "a-run", "within": "simulation", "unpacks_disks": true })),
        ("WatchSupervisor", json!({ "number": 7, "cancels": false })),
    ];
    // Each round has one forged request, after the valid ones that it needs. The last has none.
    for forged in (0..valid.len()).cycle().take(valid.len() * ROUNDS).chain([valid.len()]) {
        for number in [0, 2, 7, 65535, i64::MAX as u64, u64::MAX] {
            agent.discard_cluster(number).await.unwrap();
        }
        for (index, (name, body)) in valid.iter().enumerate() {
            let reply =
                call(name, &if index == forged { forger.mutate(body.clone()) } else { body.clone() }).await;
            assert!(!reply.contains(SECRET) && !reply.contains("PRIVATE KEY"), "{name}: {reply}");
            assert!(index >= forged || reply == "null" || reply.contains("ending"), "{name}: {reply}");
        }
    }
    // That supervisor finds no inputs in its folder.
    let has_ended = async || agent.watch_supervisor(7, false).await.unwrap().ending.is_some();
    eventually("the supervisor has ended", has_ended).await;

    assert_eq!(files_of_others(&fleet, &hunt), before);
    assert!(blue.machines().await.unwrap().contains(&machine), "the agent has restarted");
    let log = fs::read_to_string(fleet.data(&machine.name).join("agent.log")).unwrap();
    assert!(!log.contains("panicked"), "{log}");
    user.kill().and_then(|()| user.wait()).unwrap();
}

#[tokio::test]
async fn as_root_a_runs_tunnel_leads_only_to_its_own_machines() {
    let fleet = Fleet::up(2, 1);
    let (_, reservation) = admitted(&fleet.access("team-blue"), 2).await;
    let outsider = UdpSocket::bind("127.0.0.1:0").unwrap();
    let tunnel = outsider.local_addr().unwrap().to_string().parse().unwrap();
    let peer = Peer { tunnel, nodes: Vec::new(), clients: Vec::new() };
    let refusal = reservation.agents[0].connect(&[peer]).await.unwrap_err();
    assert!(format!("{refusal:#}").contains("not one of this run's machines"), "{refusal:#}");

    // Nobody has this address, so the node asks for it by broadcast, which goes to every peer.
    start_node(&reservation.agents[0], &["bash", "-c", "while :; do echo >/dev/udp/198.18.9.9/9; done"])
        .await;
    outsider.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    assert!(outsider.recv(&mut [0]).is_err());
}

/// `SEED=7 cargo test forged` tries other mutations.
fn seed() -> u64 {
    std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap())
}

/// On both machines, with its folder, its archive and its shipped files.
async fn leave_a_run_behind(fleet: &Fleet, red: &Access) -> RunId {
    let (run, reservation) = admitted(red, 2).await;
    let here = tempfile::tempdir().unwrap();
    write(&here.path().join("secret-file"), SECRET);
    agent::Bundle::ship([("files".into(), here.path().into())].into(), &reservation.agents).await.unwrap();
    archive::save(red, &RunId::random(), here.path(), &[]).await.unwrap();
    for machine in ["m1", "m2"] {
        write(&fleet.data(machine).join(format!("runs/red/{run}/secret-file")), SECRET);
    }
    Reservation::release(red, &run).await.unwrap();
    run
}

fn hostile_words(fleet: &Fleet, reds: [&RunId; 2], outsider: &TcpListener, other: &Machine) -> Vec<Value> {
    let mut words = ["", ".", "..", "/", "../..", "red", "/etc/passwd", "a\0b", "n1", "controller", "driver"]
        .map(String::from)
        .to_vec();
    words.extend(["/faultline/", "/faultline/claims/", "/faultline/teams/red/"].map(String::from));
    words.extend(["/faultline/teams/blue", "/faultline/teams/blue/../red/"].map(String::from));
    for run in reds {
        words.extend([run.to_string(), format!("../../red/{run}"), format!("../../red/{run}/secret-file")]);
        words.push(format!("/faultline/teams/red/runs/{run}/secret"));
    }
    let paths = [fleet.credentials("agent").join("key.pem"), fleet.data("m1").join("planted")];
    words.extend(paths.map(|path| path.display().to_string()));
    words.extend([outsider.local_addr().unwrap().to_string(), other.name.to_string()]);
    words.extend([other.agent.socket.to_string(), "x".repeat(5000)]);
    words.into_iter().map(Value::from).collect()
}

/// Every file of the fleet's machines that blue must not change, and its content's length.
fn files_of_others(fleet: &Fleet, live: &RunId) -> BTreeMap<PathBuf, u64> {
    let changes = ["blue", ".scratch", "agent.log", "etcd", live.as_str()];
    let stays = |entry: &walkdir::DirEntry| !changes.iter().any(|name| entry.file_name() == *name);
    let files = WalkDir::new(fleet.folder.root()).into_iter().filter_entry(stays).flatten();
    let files = files.filter(|entry| !entry.file_type().is_dir());
    files.map(|entry| (entry.path().to_owned(), entry.metadata().unwrap().len())).collect()
}

/// The names in every `rpc::requests!` of the crates that an agent serves.
fn request_names() -> BTreeSet<String> {
    let files = SOURCES.iter().flat_map(|folder| WalkDir::new(repository(folder))).flatten();
    let sources: String = files.flat_map(|file| fs::read_to_string(file.path())).collect();
    let lists = sources.split("rpc::requests! {").skip(1).map(|rest| rest.split_once('}').unwrap().0);
    let lines = lists.flat_map(|list| list.split(';'));
    lines.filter_map(|line| Some(line.split_once(" => ")?.0.split_whitespace().last()?.to_owned())).collect()
}

/// Each request's body is one of these. Fields that earlier builds trusted are among them.
fn valid_bodies(blue: &Access, reds: &RunId) -> Vec<Value> {
    let (hash, key) = ([7; 32], "/faultline/teams/blue/key");
    let launch = |kind| {
        let role = json!({ "kind": kind, "number": 0 });
        json!([{ "role": role, "folder": "", "client": null, "settings": { "folder": "/" } }, blue.credentials])
    };
    let node = serde_json::to_value(crate::n1(&["sh", "-c", "sleep 600"])).unwrap();
    let mut node_with_files = node.clone();
    node_with_files["rendered"] = json!({ "name": "text" });
    let second = json!({ "secs": 1, "nanos": 0 });
    let rule = |effect| json!([{ "from": [{ "Node": 0 }], "to": ["Clients"], "effect": effect }]);
    let strobe = json!({ "Strobe": { "millis": 1, "period": second } });
    let trigger = json!({ "any_of": ["*"], "except": [], "nth": 1, "when": "Before", "reaction": "Report" });
    let put = json!({ "Put": { "key": key, "json": "1", "lease": 1 } });
    let needs = json!({ "build": null, "abilities": ["nodes"], "disk_bytes": 1 });
    let files = json!({ "file": hash });
    let mut bodies = vec![
        json!([[], []]),
        json!(null),
        json!(1),
        json!([0, 1]),
        json!([0, 1, true]),
        json!("logs"),
        json!(["m1"]),
        json!(["attempt-1", [["secret-file", hash]]]),
        json!(["nodes"]),
        json!([1, needs]),
        json!({ "needs": needs, "clusters": 2, "coordinator": "m1", "returned": ["m2"] }),
        json!({ "files": files, "sources": ["m1"], "credentials": blue.credentials, "elapsed": second, "replaces": true }),
        json!({ "number": 1, "deletes_run": true }),
        json!({ "number": 1, "files": files }),
        json!({ "number": 1, "run": "a-run", "within": "simulation/replay", "unpacks_disks": true }),
        json!({ "number": 1, "cancels": true }),
        json!([0, [1]]),
        json!(["blue", "a-run"]),
        json!(["red", reds]),
        json!(["red", reds, "Contents"]),
        json!({ "in_bucket": true }),
        node,
        node_with_files,
        json!({ "file": hash }),
        json!({ "digest": format!("sha256:{}", "07".repeat(32)), "volumes": ["/srv"] }),
        json!([{ "file": hash }, ["m1"]]),
        json!([{ "tunnel": "127.0.0.1:1", "nodes": [0], "clients": [0] }]),
        json!([[0], { "SetClock": strobe }]),
        json!([[0], { "Clock": strobe }]),
        json!([0, 1, second]),
        json!([[0], { "Arm": { "id": 1, "trigger": trigger } }]),
        json!([[0], { "FlipBits": { "bits": 1, "seed": 1 } }]),
        json!([[0], { "Truncate": { "bytes": 1, "seed": 1 } }]),
        rule(json!({ "Delay": { "secs": 0, "nanos": 1 } })),
        rule(json!({ "Loss": 0.5 })),
        json!({ "Prefix": key }),
        json!([{ "Key": key }, 0]),
        json!({ "conditions": [{ "key": key, "revision": 0 }], "writes": [put] }),
        json!({ "conditions": [], "writes": [{ "Delete": { "Prefix": key } }] }),
        second,
    ];
    bodies.extend(["Start", "Kill", "Wipe", "Running"].map(|word| json!([[0], word])));
    bodies.extend(["controller", "recorder", "driver"].map(launch));
    bodies
}

struct Caller {
    access: Access,
    machine: Machine,
    run: RunId,
    /// An archived run of red's, and a file of it.
    reds_archive: (String, String),
    _reservation: Reservation,
}

/// A request's body, and whether it goes inside one that names a run.
type Body = (Value, bool);

impl Caller {
    /// Every pair of a name and a body that the agent can parse.
    async fn valid_requests(&mut self, reds: &RunId) -> Vec<(String, Body)> {
        let mut valid = Vec::new();
        for name in request_names() {
            let before = valid.len();
            for body in valid_bodies(&self.access, reds)
                .into_iter()
                .flat_map(|body| [(body.clone(), true), (body, false)])
            {
                let reply = self.call(&name, &self.address(&body)).await;
                assert!(!reply.contains("unknown request"), "{name}: {reply}");
                if !reply.contains("malformed") {
                    valid.push((name.clone(), body));
                }
            }
            assert!(valid.len() > before, "add a body for {name} to valid_bodies");
            self.hold_the_machine().await;
        }
        valid
    }

    fn address(&self, (body, names_run): &Body) -> Value {
        let command = json!({ "kind": "nemesis", "epoch": i64::MAX });
        match names_run {
            true => {
                json!({ "run": self.run, "incarnation": self.machine.incarnation, "command": command, "request": body })
            }
            false => body.clone(),
        }
    }

    async fn call(&self, name: &str, body: &Value) -> String {
        let client = self.access.dialer.client(self.machine.agent.clone());
        let reply = client.call_json(name, body.to_string(), REPLY_TIMEOUT).await;
        reply.unwrap_or_else(|error| error.to_string())
    }

    /// Blue may have given its machine up, and may have joined the queue under other names.
    async fn hold_the_machine(&mut self) {
        let claims = agent::Survey::take(&self.access).await.unwrap().claims;
        let is_held = claims.iter().any(|claim| claim.run == self.run && !claim.is_waiting());
        for Claim { run, .. } in claims.iter().filter(|claim| !is_held || claim.run != self.run) {
            Agent::new(&self.access, run, &self.machine).release().await.unwrap();
        }
        if !is_held {
            (self.run, self._reservation) = admitted(&self.access, 1).await;
        }
    }

    async fn transfer(&self, forger: &mut Forger) {
        let (run, hash) = (&self.run, [7; 32]);
        let orders = [
            json!({ "Read": { "run": run, "path": "secret-file" } }),
            json!({ "PutContent": { "run": run, "hash": hash } }),
            json!({ "GetContent": { "team": "red", "hash": blake3::hash(SECRET.as_bytes()) } }),
            json!({ "Deposit": { "run": run, "path": "secret-file", "controller": null } }),
            json!({ "Withdraw": { "run": run, "path": "secret-file" } }),
            json!({ "Replicate": { "team": "red", "run": self.reds_archive.0, "path": self.reds_archive.1 } }),
            json!({ "ReadPart": { "run": run, "path": "secret-file", "range": { "start": 0, "end": 99 } } }),
        ];
        for order in orders.into_iter().flat_map(|order| [forger.mutate(order.clone()), order]) {
            let Ok(order) = serde_json::from_value(order) else { continue };
            let mut link = self.access.dialer.link::<Message, Message>(&self.machine.agent).await.unwrap();
            for message in [Message::Order(order), Message::End(blake3::hash(b""))] {
                link.send(&message).await.ok();
            }
            // All of blue's own files are empty.
            while let Ok(Ok(heard)) = timeout(REPLY_TIMEOUT, link.recv()).await {
                assert!(!matches!(heard, Message::Chunk(_)), "blue was sent a file that is not its own");
            }
        }
    }
}

/// The agent's transfer protocol, without its checks on names and paths.
#[derive(Serialize, Deserialize)]
enum Message {
    Order(Order),
    Chunk(Vec<u8>),
    End(blake3::Hash),
    Ready,
    Saved,
    Failed(String),
}

#[derive(Serialize, Deserialize)]
enum Order {
    Read { run: String, path: String },
    PutContent { run: String, hash: blake3::Hash },
    GetContent { team: String, hash: blake3::Hash },
    Deposit { run: String, path: String, controller: Option<String> },
    Withdraw { run: String, path: String },
    Replicate { team: String, run: String, path: String },
    ReadPart { run: String, path: String, range: std::ops::Range<u64> },
}

struct Forger {
    random: SmallRng,
    words: Vec<Value>,
}

impl Forger {
    /// Replaces one value, or one key, mostly with another of its own type.
    fn mutate(&mut self, mut value: Value) -> Value {
        let mut places = Vec::new();
        list_places(&value, Path::new("/"), &mut places);
        let place = value.pointer_mut(places.choose(&mut self.random).unwrap()).unwrap();
        let numbers = [json!(0), json!(-1), json!(2), json!(65535), json!(i64::MAX), json!(u64::MAX)];
        let word = self.words.choose(&mut self.random).unwrap().clone();
        *place = match place.take() {
            _ if self.random.random_ratio(1, 10) => Value::Null,
            Value::Number(_) => numbers.choose(&mut self.random).unwrap().clone(),
            Value::Bool(flag) => Value::Bool(!flag),
            Value::Null | Value::String(_) => word,
            Value::Array(items) => {
                items.iter().cycle().take(self.random.random_range(0..300)).cloned().collect()
            }
            Value::Object(mut fields) => {
                let renamed = fields.keys().next().cloned().and_then(|key| fields.remove(&key));
                fields.extend(word.as_str().map(String::from).zip(renamed));
                Value::Object(fields)
            }
        };
        value
    }
}

/// As JSON pointers. Only the first two items of a list count, or the bytes of a hash would be most places.
fn list_places(value: &Value, at: &Path, places: &mut Vec<String>) {
    places.push(at.display().to_string().trim_end_matches('/').into());
    match value {
        Value::Array(items) => {
            for (index, item) in items.iter().enumerate().take(2) {
                list_places(item, &at.join(index.to_string()), places);
            }
        }
        Value::Object(fields) => {
            fields.iter().for_each(|(key, item)| list_places(item, &at.join(key), places))
        }
        _ => {}
    }
}
