//! Compares random operations with a naive model that keeps every state that each file has been in.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::Memory;

type FileSystem = super::FileSystem<Memory>;

const MODELS: [Persistence; 3] = [Persistence::Journal, Persistence::OwnName, Persistence::Strict];
const SECTOR: usize = 512;
const LONGEST: u64 = 3 * BLOCK;

/// A file system with the store's directory in its root.
fn new(model: Persistence) -> (FileSystem, Ino) {
    let mut fs = FileSystem::new(Memory::new(4 << 20), model, Survival::PartialOrZeros);
    let top = make(&mut fs, ROOT, "data", Kind::Directory);
    fs.sync_all(fs.last_seq());
    (fs, top)
}

fn make(fs: &mut FileSystem, directory: Ino, name: &str, kind: Kind) -> Ino {
    let attributes = Attributes { kind, mode: 0, user: 0, group: 0, modified: Duration::ZERO };
    fs.create(directory, name.as_bytes(), attributes).unwrap()
}

fn sync(fs: &mut FileSystem, ino: Ino) {
    fs.finish_sync(fs.begin_sync(ino));
}

fn contents(fs: &FileSystem, ino: Ino) -> Vec<u8> {
    fs.read(ino, 0, u32::MAX.into())
}

fn tree(fs: &FileSystem, directory: Ino) -> BTreeMap<String, Ino> {
    let below = fs.inode(directory).entries.values().flat_map(|(name, ino)| {
        let name = String::from_utf8_lossy(name).into_owned();
        let deeper = tree(fs, *ino).into_iter().map(|(path, ino)| (format!("{name}/{path}"), ino));
        deeper.chain([(name.clone(), *ino)]).collect::<Vec<_>>()
    });
    below.collect()
}

/// Changes the file and its twin alike. No byte that is written is zero.
fn change_at_random(fs: &mut FileSystem, ino: Ino, twin: &mut Vec<u8>, random: &mut impl Rng) {
    let (offset, length) = (random.random_range(0..LONGEST), random.random_range(1..BLOCK + 999));
    let choice = random.random_range(0..10);
    let offset = if choice < 3 { twin.len() as u64 } else { offset };
    let range = offset as usize..(offset + length) as usize;
    match choice {
        0..7 => {
            let byte = random.random_range(1..=u8::MAX);
            assert_eq!(fs.write(ino, offset, &vec![byte; range.len()]).unwrap(), range.len());
            twin.resize(twin.len().max(range.end), 0);
            twin[range].fill(byte);
        }
        7 => {
            fs.truncate(ino, offset).unwrap();
            twin.resize(range.start, 0);
        }
        8 => {
            fs.punch_hole(ino, offset, length).unwrap();
            twin.iter_mut().take(range.end).skip(range.start).for_each(|byte| *byte = 0);
        }
        _ => {
            fs.allocate(ino, offset, length, false).unwrap();
            twin.resize(twin.len().max(range.end), 0);
        }
    }
}

/// Each sector must be as it was in some state since the last sync, or in the one that the sync saved. Under `journal`
/// that state must reach as far into the sector as the file does.
fn assert_legal(found: &[u8], states: &[Vec<u8>], model: Persistence, case: &str) {
    for (number, sector) in found.chunks(SECTOR).enumerate() {
        let start = number * SECTOR;
        let shows = |state: &Vec<u8>| {
            let is_long_enough = model != Persistence::Journal || state.len() >= start + sector.len();
            is_long_enough && sector.iter().zip(start..).all(|(byte, at)| byte == state.get(at).unwrap_or(&0))
        };
        assert!(states.iter().any(shows), "{case}: sector {number} was never in the file");
    }
    let is_torn = found.len().is_multiple_of(SECTOR) && states.iter().any(|state| state.len() < found.len());
    assert!(
        is_torn || states.iter().any(|state| state.len() == found.len()),
        "{case}: {} bytes",
        found.len()
    );
}

#[test]
fn reads_see_every_change_and_a_power_loss_leaves_only_what_was_in_the_file_since_its_sync() {
    for (seed, model) in (0..1500).zip(MODELS.into_iter().cycle()) {
        let (mut random, (mut fs, top)) = (ChaCha8Rng::seed_from_u64(seed), new(model));
        let files = ["a", "b"].map(|name| make(&mut fs, top, name, Kind::File));
        sync(&mut fs, top);
        let mut states = [vec![Vec::new()], vec![Vec::new()]];
        for round in 0..3 {
            let case = format!("seed {seed}, round {round}, {model}");
            for _ in 0..random.random_range(0..12) {
                let which = random.random_range(0..files.len());
                let (ino, states) = (files[which], &mut states[which]);
                let (mut twin, before) = (states.last().unwrap().clone(), fs.begin_sync(ino));
                change_at_random(&mut fs, ino, &mut twin, &mut random);
                assert!(contents(&fs, ino) == twin, "{case}");
                states.push(twin);
                // A sync that began after the change, or one that was already in flight.
                let syncs = [(fs.begin_sync(ino), 1), (before, 2)];
                if let Some((begun, open)) = syncs.into_iter().nth(random.random_range(0..8)) {
                    fs.finish_sync(begun);
                    states.drain(..states.len() - open);
                }
            }
            fs.lose_power(random.random());
            for (&ino, states) in files.iter().zip(&mut states) {
                assert_legal(&contents(&fs, ino), states, model, &case);
                *states = vec![contents(&fs, ino)];
            }
        }
        ["a", "b"].iter().for_each(|name| fs.unlink(top, name.as_bytes()).unwrap());
        sync(&mut fs, top);
        assert_eq!(fs.image.used(), 0, "seed {seed} leaks blocks");
    }
}

#[test]
fn a_failed_sync_never_leaves_a_sector_that_was_not_in_the_file_nor_harms_a_page_that_is_written_again() {
    for seed in 0..500 {
        let (mut random, (mut fs, top)) = (ChaCha8Rng::seed_from_u64(seed), new(Persistence::Strict));
        let ino = make(&mut fs, top, "a", Kind::File);
        sync(&mut fs, top);
        let (mut twin, mut states) = (Vec::new(), vec![Vec::new()]);
        for _ in 0..12 {
            change_at_random(&mut fs, ino, &mut twin, &mut random);
            states.push(twin.clone());
            match random.random_range(0..4) {
                0 => _ = fs.fail_sync(ino, fs.last_seq()),
                1 => sync(&mut fs, ino),
                _ => {}
            }
            assert!(contents(&fs, ino) == twin, "seed {seed}");
        }
        if seed % 2 == 0 {
            fs.write(ino, 0, &twin).unwrap();
            sync(&mut fs, ino);
            states = vec![twin];
        }
        fs.lose_power(seed);
        assert_legal(&contents(&fs, ino), &states, Persistence::Strict, &format!("seed {seed}"));
    }
}

#[test]
fn every_other_failed_sync_outlasts_a_restart_and_is_lost_once_the_store_has_built_on_it() {
    let (mut fs, top) = new(Persistence::Journal);
    let ino = make(&mut fs, top, "log", Kind::File);
    sync(&mut fs, ino);
    let after_death = |fs: &mut FileSystem| {
        fs.evict_failed_syncs(crate::Eviction::Alternating);
        fs.read(ino, 0, 1).contains(&1)
    };
    for outlasts in [false, true, false, true] {
        fs.write(ino, 0, &[1]).unwrap();
        assert!(fs.fail_sync(ino, fs.last_seq()));
        assert_eq!([after_death(&mut fs), after_death(&mut fs)], [outlasts; 2]);
        fs.write(ino, BLOCK, &[2]).unwrap();
        sync(&mut fs, ino);
        assert!(!after_death(&mut fs));
    }
}

#[test]
fn names_survive_as_each_model_promises_and_no_file_that_was_only_moved_is_lost() {
    for (seed, model) in (0..3000).zip(MODELS.into_iter().cycle()) {
        let (mut random, (mut fs, top)) = (ChaCha8Rng::seed_from_u64(seed), new(model));
        let precious = make(&mut fs, top, "precious", Kind::File);
        sync(&mut fs, top);
        let mut states = vec![tree(&fs, top)];
        for step in 0..random.random_range(1..25) {
            let all: Vec<Ino> = tree(&fs, top).into_values().collect();
            let is_directory = |ino: &Ino| fs.inode(*ino).attributes.kind == Kind::Directory;
            let directories: Vec<Ino> = all.iter().copied().filter(is_directory).chain([top]).collect();
            let (ino, into) = (*all.choose(&mut random).unwrap(), *directories.choose(&mut random).unwrap());
            let (parent, name) = (fs.inode(ino).parent, fs.inode(ino).name.clone());
            match random.random_range(0..7) {
                0 => drop(make(&mut fs, into, &step.to_string(), Kind::File)),
                1 => drop(make(&mut fs, into, &step.to_string(), Kind::Directory)),
                2 if ino != precious => _ = fs.unlink(parent, &name),
                3 => sync(&mut fs, *[ino, into].choose(&mut random).unwrap()),
                _ if fs.lineage(into).any(|above| above == ino) => {}
                _ => fs.rename((parent, &name), (into, step.to_string().as_bytes()), false).unwrap(),
            }
            states.push(tree(&fs, top));
        }
        let before = states.last().unwrap().clone();
        let (path, &ino) = before.iter().nth(random.random_range(0..before.len())).unwrap();
        let promised = match model {
            _ if seed % 2 == 0 => Vec::new(),
            Persistence::Strict => fs.lineage(ino).skip(1).collect(),
            _ => vec![ino],
        };
        promised.iter().for_each(|&ino| sync(&mut fs, ino));

        fs.lose_power(seed);
        let after = tree(&fs, top);
        assert!(after.values().any(|&ino| ino == precious), "seed {seed}");
        assert_eq!(after.values().collect::<BTreeSet<_>>().len(), after.len(), "seed {seed} doubles a name");
        assert!(promised.is_empty() || after.get(path) == Some(&ino), "seed {seed} loses {path}");
        assert!(model != Persistence::Journal || states.contains(&after), "seed {seed} reorders names");
    }
}

#[test]
fn a_sync_saves_the_name_that_its_file_had_when_it_began_and_no_later_one() {
    for model in [Persistence::Journal, Persistence::OwnName] {
        let path_after_loss = |seed| {
            let (mut fs, top) = new(model);
            let directory = make(&mut fs, top, "drafts", Kind::Directory);
            let ino = make(&mut fs, directory, "draft", Kind::File);
            let begun = fs.begin_sync(ino);
            fs.rename((directory, b"draft"), (top, b"state"), false).unwrap();
            fs.finish_sync(begun);
            fs.lose_power(seed);
            tree(&fs, top).into_iter().find(|(_, found)| *found == ino).expect("the file was synced").0
        };
        let paths = BTreeSet::from_iter((0..50).map(path_after_loss));
        assert_eq!(Vec::from_iter(paths), ["drafts/draft", "state"], "{model}");
    }
}

#[test]
fn every_way_of_losing_occurs_and_only_where_the_model_allows_it() {
    for model in MODELS {
        let mut seen = BTreeSet::new();
        for seed in 0..200 {
            let (mut fs, top) = new(model);
            let log = make(&mut fs, top, "log", Kind::File);
            sync(&mut fs, top);
            ["first", "second"].iter().for_each(|name| _ = make(&mut fs, top, name, Kind::File));
            fs.write(log, 0, &[1; 5000]).unwrap();
            fs.lose_power(seed);
            let (names, data) = (tree(&fs, top), contents(&fs, log));
            seen.insert(match data.len() {
                _ if data.contains(&0) => "zeros",
                0 => "empty",
                5000 => "whole",
                _ => "torn",
            });
            seen.extend(
                (names.contains_key("second") && !names.contains_key("first")).then_some("reordered"),
            );
        }
        let beyond_journal = ["reordered", "zeros"].into_iter().filter(|_| model != Persistence::Journal);
        assert_eq!(seen, ["empty", "torn", "whole"].into_iter().chain(beyond_journal).collect(), "{model}");
    }
}

/// Real ext4 with its default options lost the data in the last two cases, 10 times in 10.
#[test]
fn a_file_that_is_replaced_without_a_sync_is_at_risk_where_it_is_on_ext4() {
    for (syncs, is_preallocated, is_at_risk) in
        [(0, false, false), (2, false, false), (1, false, true), (2, true, true)]
    {
        let is_lost = |seed| {
            let (mut fs, top) = new(Persistence::Journal);
            let [_, draft] = ["state", "draft"].map(|name| make(&mut fs, top, name, Kind::File));
            sync(&mut fs, top);
            if is_preallocated {
                fs.allocate(draft, 0, BLOCK, false).unwrap();
            }
            fs.write(draft, 0, b"new").unwrap();
            fs.rename((top, b"draft"), (top, b"state"), false).unwrap();
            (0..syncs).for_each(|_| sync(&mut fs, top));
            fs.lose_power(seed);
            tree(&fs, top)["state"] == draft && !contents(&fs, draft).starts_with(b"new")
        };
        assert_eq!((0..30).any(is_lost), is_at_risk, "{syncs} syncs, preallocated: {is_preallocated}");
    }
}

#[test]
fn what_is_thirty_seconds_old_is_written_back() {
    let ((mut fs, top), start) = (new(Persistence::Strict), Duration::ZERO);
    for second in [0, 1, 30] {
        let ino = make(&mut fs, top, &second.to_string(), Kind::File);
        fs.write(ino, 0, b"data").unwrap();
        fs.write_back(start + Duration::from_secs(second));
    }
    assert_eq!((fs.pending_names.len(), fs.dirty.len()), (2, 2));
}

#[test]
fn overwrites_that_are_never_synced_take_bounded_memory() {
    let ((mut fs, top), now) = (new(Persistence::Strict), Duration::ZERO);
    let ino = make(&mut fs, top, "a", Kind::File);
    for _ in 0..100 {
        fs.write(ino, 0, &vec![1; 1 << 20]).unwrap();
        fs.write_back(now);
    }
    assert!((60..=64).contains(&fs.inode(ino).contents.pending().count()));
}

/// The twin replays every write but one.
#[test]
fn a_lost_write_leaves_the_file_as_if_one_synced_write_had_never_been_made() {
    for seed in 0..300 {
        let (mut random, (mut fs, top)) = (ChaCha8Rng::seed_from_u64(seed), new(Persistence::Journal));
        let ino = make(&mut fs, top, "file", Kind::File);
        let (mut writes, mut synced) = (Vec::new(), 0);
        for byte in 1..random.random_range(2..20u8) {
            let (offset, length) = (random.random_range(0..LONGEST as usize), random.random_range(1..3000));
            fs.write(ino, offset as u64, &vec![byte; length]).unwrap();
            writes.push((offset..offset + length, byte));
            if random.random_bool(0.7) {
                sync(&mut fs, ino);
                synced = writes.len();
            }
        }
        let intact = contents(&fs, ino);
        let without = |lost: usize| {
            let mut twin = vec![0; intact.len()];
            let kept = writes.iter().enumerate().filter(|(index, _)| *index != lost);
            kept.for_each(|(_, (range, byte))| twin[range.clone()].fill(*byte));
            twin
        };
        let visible =
            Vec::from_iter((synced.saturating_sub(8)..synced).map(without).filter(|twin| *twin != intact));
        let Some(lost) = fs.draw_lost_write(false, seed) else {
            assert!(visible.is_empty(), "seed {seed}");
            continue;
        };
        let mut damaged = intact.clone();
        damaged[lost.range.start as usize..lost.range.end as usize].copy_from_slice(&lost.stale);
        assert!(
            visible.contains(&damaged) && lost.path == "data/file" && lost.stray.is_none(),
            "seed {seed}"
        );
    }
}

#[test]
fn a_lost_write_stays_within_its_file_whatever_has_happened_to_that() {
    let mut drawn = 0;
    for seed in 0..200 {
        let (mut random, (mut fs, top)) = (ChaCha8Rng::seed_from_u64(seed), new(Persistence::Journal));
        let ino = make(&mut fs, top, "file", Kind::File);
        sync(&mut fs, ino);
        for _ in 0..30 {
            let mut twin = contents(&fs, ino);
            change_at_random(&mut fs, ino, &mut twin, &mut random);
            match random.random_range(0..12) {
                0 => drop(fs.lose_power(seed)),
                1 => _ = fs.fail_sync(ino, fs.last_seq()),
                2 => fs.evict_failed_syncs(crate::Eviction::All),
                3 => fs.sync_all(fs.last_seq()),
                4 => {}
                _ => sync(&mut fs, ino),
            }
            if let Some(LostWrite { range, stray: Some((offset, bytes)), .. }) =
                fs.draw_lost_write(true, seed)
            {
                assert!(range.end.max(offset + bytes.len() as u64) <= fs.inode(ino).contents.size);
                assert_eq!(fs.read(ino, range.start, bytes.len() as u64), bytes);
                drawn += 1;
            }
        }
    }
    assert!(drawn > 500, "{drawn}");
}

/// The distinct contents of a synced file of 2 blocks of ones, after `change` and a power loss.
fn outcomes(survival: Survival, change: impl Fn(&mut FileSystem, Ino)) -> BTreeSet<Vec<u8>> {
    let outcome = |seed| {
        let (mut fs, top) = new(Persistence::Journal);
        fs.survival = survival;
        let ino = make(&mut fs, top, "file", Kind::File);
        fs.write(ino, 0, &[1; 2 * BLOCK as usize]).unwrap();
        sync(&mut fs, ino);
        change(&mut fs, ino);
        fs.lose_power(seed);
        contents(&fs, ino)
    };
    (0..200).map(outcome).collect()
}

#[test]
fn a_truncation_does_not_order_the_writes_to_the_rest_of_its_file() {
    let header = |fs: &mut FileSystem, ino| _ = fs.write(ino, 0, &[2]).unwrap();
    let cut = |fs: &mut FileSystem, ino| fs.truncate(ino, BLOCK).unwrap();
    for steps in [[header, cut], [cut, header]] {
        let found = outcomes(Survival::Partial, |fs, ino| steps.iter().for_each(|step| step(fs, ino)));
        let found = BTreeSet::from_iter(found.iter().map(|bytes| (bytes[0], bytes.len() as u64 / BLOCK)));
        assert_eq!(found, [(1, 1), (1, 2), (2, 1), (2, 2)].into());
    }
}

#[test]
fn the_default_disk_tears_the_first_unsynced_write_and_keeps_none_whole() {
    let append =
        |fs: &mut FileSystem, ino| _ = fs.write(ino, fs.inode(ino).contents.size, &[2; 1200]).unwrap();
    let found = outcomes(Survival::Fragment, |fs, ino| (0..2).for_each(|_| append(fs, ino)));
    assert_eq!(Vec::from_iter(found.iter().map(|bytes| bytes.len() - 2 * BLOCK as usize)), [0, 512, 1024]);
}

#[test]
fn a_sync_of_a_range_saves_its_pages_and_leaves_others_to_be_lost() {
    let mut losses = 0;
    for (seed, model) in (0..3000).zip(MODELS.into_iter().cycle()) {
        let ((mut fs, top), mut random) = (new(model), ChaCha8Rng::seed_from_u64(seed));
        let (file, mut twin) = (make(&mut fs, top, "file", Kind::File), vec![1; LONGEST as usize]);
        fs.write(file, 0, &twin).unwrap();
        fs.sync_all(fs.last_seq());
        let mut synced = 0..0;
        for _ in 0..random.random_range(1..4) {
            (0..random.random_range(1..5))
                .for_each(|_| change_at_random(&mut fs, file, &mut twin, &mut random));
            let page = random.random_range(0..4) * BLOCK;
            fs.finish_sync(fs.begin_sync(file).of_range(page + 7..page + 9));
            synced = page as usize..(page + BLOCK) as usize;
        }
        assert_eq!(contents(&fs, file), twin);
        fs.lose_power(seed);
        let left = contents(&fs, file);
        let page_of =
            |bytes: &[u8]| Vec::from_iter(synced.clone().map(|at| bytes.get(at).copied().unwrap_or(0)));
        assert!(page_of(&left) == page_of(&twin), "seed {seed}");
        losses += u32::from(left != twin);
    }
    assert!(losses > 1000, "{losses}");
}
