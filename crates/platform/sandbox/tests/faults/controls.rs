//! The FUSE disk must never make a correct program fail.

use std::time::Duration;
use std::{env, fs};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandbox::{Action, Disk, NodeSpec, Persistence, Reaction, Trigger, When};
use tempfile::TempDir;

use crate::fuse::{DROP_ALL, MODELS, Shell, fuse};
use crate::host_sync::{expect_loss, lose_power, unless_the_host_syncs};
use crate::rig::*;

/// Crashes of each database under each model. `bench/disk-controls` asks for more.
const CRASHES: u32 = 40;

const DURABLE: &[&str] = &[
    "fdatasync",
    "O_DSYNC",
    "RWF_DSYNC",
    "O_DIRECT+fdatasync",
    "O_DIRECT+O_DSYNC",
    "O_DIRECT+RWF_DSYNC",
    "mmap+msync",
    "mmap+fdatasync",
    "uring+OP_FSYNC",
    "uring+O_DSYNC",
    "uring+O_DIRECT+O_DSYNC",
    "uring+O_DIRECT+RWF_DSYNC",
    "aio+O_DIRECT+O_DSYNC",
    "aio+O_DIRECT+RWF_DSYNC",
    "fallocate+fdatasync",
    "link+fdatasync",
    "flock+fdatasync",
    "syncfs",
    "mmap+syncfs",
    "sync-all",
    "mmap+sync-all",
];
const VOLATILE: &[&str] = &["write", "mmap"];
/// These reach a drive's write cache and no further. The loop device under ext4 has none, so it keeps them.
const CACHED_BY_THE_DRIVE: &[&str] = &["O_DIRECT", "aio+O_DIRECT", "sync_file_range"];

pub fn compile(name: &str, source: &str, libraries: &str) -> TempDir {
    let folder = open_folder();
    fs::write(folder.path().join("source.c"), source).unwrap();
    shell(&format!("cd {}; cc -o {name} source.c {libraries}", folder.path().display()));
    folder
}

pub fn shipping(folder: &TempDir, name: &str, mut node: NodeSpec) -> NodeSpec {
    node.program.shipped.insert(name.into(), folder.path().join(name));
    node
}

#[test]
fn as_root_each_way_of_writing_survives_a_power_loss_as_it_does_on_ext4() {
    let folder = compile("ways", include_str!("ways.c"), "-luring");
    let check = |disk: Disk| {
        let shell = Shell::of(shipping(&folder, "ways", NodeSpec { disk, ..script("") }));
        let expectations = [(DURABLE, true), (VOLATILE, false), (CACHED_BY_THE_DRIVE, disk == EXT4)];
        // A void trial runs to its end, so that it still checks every durable way.
        let mut trial = Ok(());
        for (way, survives) in
            expectations.into_iter().flat_map(|(ways, it)| ways.iter().map(move |way| (way, it)))
        {
            shell.run(&format!("head -c 4096 /dev/zero | tr '\\0' o > {way}; sync {way} ."));
            assert_eq!(shell.run(&format!("head -n 1 < <(exec ways {way} 2>&1)")), "0 written", "{way}");
            trial = trial.and(lose_power(&shell.0, &[N1], DROP_ALL));
            shell.start();
            let found =
                format!("{way} on {disk:?}: {}", shell.run(&format!("head -c 4096 {way} | tr -s no")));
            let [new, old] = ["0 n", "0 o"].map(|content| format!("{way} on {disk:?}: {content}"));
            trial = trial.and(expect_loss(&found, if survives { &new } else { &old }, &new));
        }
        trial
    };
    MODELS.map(fuse).into_iter().try_for_each(check).unwrap();
    unless_the_host_syncs(|| check(EXT4));
}

#[test]
fn as_root_sqlite_survives_every_crash() {
    assert_survives(
        "sqlite 'pragma journal_mode=wal; pragma synchronous=full; pragma wal_autocheckpoint=20'",
    );
    assert_survives("sqlite 'pragma journal_mode=delete; pragma synchronous=extra'");
}

#[test]
fn as_root_lmdb_survives_every_crash() {
    assert_survives("lmdb 0");
    // MDB_WRITEMAP
    assert_survives("lmdb 0x80000");
}

#[test]
fn as_root_a_database_that_does_not_sync_is_caught() {
    // The second has MDB_NOSYNC.
    for database in ["sqlite 'pragma synchronous=off'", "lmdb 0x10000"] {
        assert!(crash(database, Persistence::Journal, CRASHES).is_err(), "{database}");
    }
}

fn assert_survives(database: &str) {
    let crashes = env::var("CRASHES").map_or(CRASHES, |count| count.parse().unwrap());
    for model in MODELS {
        let commits =
            crash(database, model, crashes).unwrap_or_else(|why| panic!("{database}, {model}: {why}"));
        assert!(commits > crashes / 2, "{database}, {model}: only {commits} commits");
        println!("{database}, {model}: {crashes} crashes among {commits} commits");
    }
}

/// Crashes the database at random file operations, recovery's included. Returns how many commits it made, or how it broke.
fn crash(database: &str, model: Persistence, crashes: u32) -> Result<u32, String> {
    let folder = compile("databases", include_str!("databases.c"), "-lsqlite3 -llmdb");
    let node = NodeSpec { disk: fuse(model), ..script(&format!("exec databases {database}")) };
    let rig = Rig::running(1, shipping(&folder, "databases", node));
    // LMDB does not sync the directory in which it has made its files.
    rig.await_lines(N1, 2);
    rig.act(&[N1], Action::Kill);
    rig.act(&[N1], Action::Flush);

    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..crashes {
        let reaction = if random.random_ratio(1, 5) {
            Reaction::Kill
        } else {
            Reaction::PowerLoss { seed: random.random() }
        };
        let when = if random.random() { When::Before } else { When::After };
        let trigger = Trigger {
            any_of: vec!["*".into()],
            except: Vec::new(),
            nth: random.random_range(1..100),
            when,
            reaction,
        };
        rig.act(&[N1], Action::Arm { id: 1, trigger });
        drop(rig.attempt(Action::Start));
        let firing = || rig.sandbox.await_firing(N1, 1, Duration::from_millis(50)).unwrap();
        assert!(eventually(|| firing().is_some() || rig.sandbox.status(N1).unwrap().unplanned_exits > 0));
        assert_confirmed(
            firing().ok_or_else(|| format!("it exited after {:?}", rig.output(N1).last()))?.evidence,
        );
    }
    // The last crash must be checked too.
    let lines = rig.output(N1).len();
    drop(rig.attempt(Action::Start));

    let mut saved = 0;
    for line in rig.await_lines(N1, lines + 1) {
        match line.split_once(' ').map(|(what, number)| (what, number.parse::<u32>())) {
            Some(("saved", Ok(number))) => saved = number,
            Some(("found", Ok(number))) if number >= saved => {}
            _ => return Err(format!("it saved {saved}, and then printed `{line}`")),
        }
    }
    Ok(saved)
}
