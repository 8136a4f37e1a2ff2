//! Measures how long each fault and its probe take, and the sandbox's overhead on a store. Run it as root.
//!
//! The same program is shipped into a node as the store, to time the operations that only a store can make.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hint::black_box;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};
use std::{env, thread};

use anyhow::{Result, bail, ensure};
use history::NodeId;
use sandbox::{
    Action, ClientId, Clock, Disk, Effect, FuseSpec, Host, NodeSpec, Party, Persistence, Program, Rule,
    Sandbox, SandboxSpec, Survival, capabilities,
};
use tempfile::TempDir;

const ECHO_PORT: u16 = 7000;
const ROUNDS: usize = 200;
const EXT4: Disk = Disk::Ext4 { bytes: 256 << 20 };
const FUSE: Disk = Disk::Fuse(FuseSpec {
    bytes: 256 << 20,
    persistence: Persistence::Strict,
    survival: Survival::PartialOrZeros,
    sync_latency: [Duration::ZERO; 2],
    eviction: sandbox::Eviction::All,
});
const AHEAD: Action = Action::SetClock(Clock::Offset { millis: 3_600_000 });

#[derive(Default)]
struct Timings(BTreeMap<String, Vec<Duration>>);

fn main() -> Result<()> {
    match env::args().nth(1).as_deref() {
        Some("tick") => loop {
            black_box(Instant::now());
            thread::sleep(Duration::from_millis(1));
        },
        Some("echo") => TcpListener::bind(("0.0.0.0", ECHO_PORT))?.incoming().try_for_each(|stream| {
            let stream = stream?;
            stream.set_nodelay(true)?;
            thread::spawn(move || std::io::copy(&mut &stream, &mut &stream));
            Ok(())
        }),
        Some("heals") => time_heals(),
        Some("costs") => print_costs_to_a_store(),
        Some("exercise") => match [2, 3].map(|index| env::args().nth(index)) {
            [Some(tool), Some(script)] => exercise(tool.as_ref(), script),
            _ => bail!("usage: exercise TOOL SCRIPT"),
        },
        _ => {
            for disk in [EXT4, FUSE] {
                println!("{disk:?}");
                time_faults(disk)?;
            }
            time_heals()?;
            compare_stores()
        }
    }
}

fn time_faults(disk: Disk) -> Result<()> {
    let mut timings = Timings::default();
    timings.time("survey the machine", || Ok(capabilities(&host())))?;
    let (sandbox, _folder) = timings.time("make 15 nodes", || sandbox(15, ourselves("tick")?, disk, true))?;
    sandbox.add_client(ClientId(0))?;
    let all = sandbox.nodes();
    act(&sandbox, &all, &Action::Start)?;
    let parties: Vec<Party> = all.iter().copied().map(Party::Node).collect();
    let rule = |effect| vec![Rule { from: parties[..7].to_vec(), to: parties[7..].to_vec(), effect }];
    let delay = Effect::Delay(Duration::from_millis(5));
    let networks = [
        ("cut", rule(Effect::Cut)),
        ("loss", rule(Effect::Loss(0.1))),
        ("delay", rule(delay)),
        ("heal", vec![]),
    ];
    let (one, start) = (&all[..1], Action::Start);
    let steps = [
        ("pause", one, Action::Pause),
        ("resume", one, Action::Resume),
        ("clock jump", one, AHEAD),
        ("clock back", one, Action::SetClock(Clock::True)),
        ("kill", one, Action::Kill),
        ("start", one, start.clone()),
        ("power loss on 15", &all, Action::PowerLoss { seed: 0 }),
        ("start on 15", &all, start),
    ];
    for _ in 0..ROUNDS {
        for (name, rules) in &networks {
            timings.time(&format!("{name}: set"), || sandbox.set_network(rules))?;
            let evidence = timings.time(&format!("{name}: probe"), || sandbox.probe_network(rules))?;
            ensure!(evidence.confirmed, "{name}: {}", evidence.detail);
        }
        for (name, nodes, action) in &steps {
            timings.time(name, || act(&sandbox, nodes, action))?;
        }
    }
    timings.time("remove the sandbox", move || {
        drop(sandbox);
        Ok(())
    })?;
    timings.print();
    Ok(())
}

/// How long after a heal a connection has had all its answers. TCP's backoff would make that about as long as the fault.
fn time_heals() -> Result<()> {
    const MESSAGES: usize = 170;
    let (sandbox, _folder) = sandbox(1, ourselves("echo")?, Disk::Directory, false)?;
    let (client, mut timings) = (sandbox.add_client(ClientId(0))?, Timings::default());
    act(&sandbox, &sandbox.nodes(), &Action::Start)?;
    thread::sleep(Duration::from_millis(500));
    let connect = || -> Result<Vec<TcpStream>> {
        sandbox::enter_network(&client)?;
        (0..20).map(|_| Ok(TcpStream::connect((sandbox::node_address(NodeId(0)), ECHO_PORT))?)).collect()
    };
    let ends = vec![Party::Clients, Party::Node(NodeId(0))];
    for (name, senders, effect) in
        [("cut", 2, Effect::Cut), ("one-way cut", 1, Effect::Cut), ("50% loss", 2, Effect::Loss(0.5))]
    {
        let streams = thread::scope(|scope| scope.spawn(connect).join().expect("it does not panic"))?;
        streams.iter().try_for_each(|stream| stream.set_nodelay(true))?;
        sandbox.set_network(&[Rule { from: ends[..senders].to_vec(), to: ends.clone(), effect }])?;
        for _ in 0..MESSAGES {
            streams.iter().try_for_each(|mut stream| stream.write_all(&[0; 100]))?;
            thread::sleep(Duration::from_millis(10));
        }
        let healed = Instant::now();
        sandbox.set_network(&[])?;
        let drain =
            |mut stream: &TcpStream| stream.read_exact(&mut [0; 100 * MESSAGES]).map(|()| healed.elapsed());
        let times = thread::scope(|scope| {
            let readers = Vec::from_iter(streams.iter().map(|stream| scope.spawn(move || drain(stream))));
            readers
                .into_iter()
                .map(|reader| reader.join().expect("it does not panic"))
                .collect::<Result<_, _>>()
        })?;
        timings.0.insert(format!("flow after {name}"), times);
    }
    timings.print();
    Ok(())
}

fn compare_stores() -> Result<()> {
    for (name, disk, settable_clock) in [
        ("directory, true clock", Disk::Directory, false),
        ("ext4, shim", EXT4, true),
        ("FUSE, shim", FUSE, true),
    ] {
        let log = run_to_its_end(ourselves("costs")?, disk, settable_clock)?;
        log.lines().filter(|line| !line.starts_with("faultline")).for_each(|line| println!("{name}: {line}"));
    }
    Ok(())
}

/// Returns the node's log.
fn run_to_its_end(program: Program, disk: Disk, settable_clock: bool) -> Result<String> {
    let (sandbox, folder) = sandbox(1, program, disk, settable_clock)?;
    act(&sandbox, &sandbox.nodes(), &Action::Start)?;
    while sandbox.status(NodeId(0))?.unplanned_exits == 0 {
        thread::sleep(Duration::from_millis(50));
    }
    Ok(fs::read_to_string(folder.path().join("n1.log"))?)
}

/// Runs a script on a FUSE disk, with the tool that it needs shipped, and requires that it succeed.
fn exercise(tool: &Path, script: String) -> Result<()> {
    let shipped = [(tool.file_name().unwrap_or_default().display().to_string(), tool.to_owned())].into();
    let program = Program { command: vec!["sh".into(), "-ec".into(), script], shipped, ..Program::default() };
    let log = run_to_its_end(program, FUSE, false)?;
    print!("{log}");
    ensure!(log.ends_with("exit code 0\n"), "the script failed");
    Ok(())
}

fn ourselves(role: &str) -> Result<Program> {
    let shipped = [("store".to_owned(), env::current_exe()?)].into();
    Ok(Program { command: vec!["store".into(), role.into()], shipped, ..Program::default() })
}

fn print_costs_to_a_store() -> Result<()> {
    let (mut timings, mut log) = (Timings::default(), File::create("log")?);
    for _ in 0..ROUNDS {
        timings.time("1,000 clock reads", || Ok((0..1000).map(|_| SystemTime::now()).max()))?;
        timings.time("run a program", || Ok(Command::new("/bin/true").status()?))?;
        timings.time("append 128 bytes", || Ok(log.write_all(&[1; 128])?))?;
        timings.time("append 4 KiB and sync", || {
            Ok(log.write_all(&[1; 4096]).and_then(|()| log.sync_data())?)
        })?;
    }
    timings.print();
    Ok(())
}

fn host() -> Host {
    Host { init: env!("CARGO_BIN_EXE_sandbox-fixture").into(), hidden: Vec::new() }
}

fn sandbox(nodes: u16, program: Program, disk: Disk, settable_clock: bool) -> Result<(Sandbox, TempDir)> {
    let scratch = tempfile::tempdir()?;
    let (run, folder) = ("bench".to_owned(), scratch.path().to_owned());
    let sandbox = Sandbox::create(SandboxSpec {
        run,
        nodes,
        logs: folder.clone(),
        folder,
        host: host(),
        overlay: None,
    })?;
    for id in (0..nodes).map(NodeId) {
        sandbox.add_node(NodeSpec {
            id,
            program: program.clone(),
            rendered: BTreeMap::new(),
            disk,
            persistent: None,
            settable_clock,
            variable_clock_rate: false,
            port: None,
            limits: Default::default(),
        })?;
    }
    Ok((sandbox, scratch))
}

fn act(sandbox: &Sandbox, nodes: &[NodeId], action: &Action) -> Result<()> {
    for evidence in sandbox.act(nodes, action)? {
        ensure!(evidence.confirmed, "{action:?}: {}", evidence.detail);
    }
    Ok(())
}

impl Timings {
    fn time<T>(&mut self, name: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let began = Instant::now();
        let outcome = black_box(work()?);
        self.0.entry(name.to_owned()).or_default().push(began.elapsed());
        Ok(outcome)
    }

    fn print(self) {
        for (name, mut times) in self.0 {
            times.sort();
            println!(
                "{name:<24} median {:>8.1?}  worst {:>8.1?}",
                times[times.len() / 2],
                times[times.len() - 1]
            );
        }
    }
}
