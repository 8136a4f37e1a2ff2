use std::collections::HashMap;

use plan::Mix;
use rand::SeedableRng;

use super::*;

const OPERATIONS: u64 = 200_000;

fn workload() -> Workload {
    Workload { keys: 1000, mix: Some(Mix { read: 50, write: 50, ..Mix::default() }), ..Workload::default() }
}

/// Runs a load on a perfect store, and returns the share of operations that were writes, and the share of
/// those that were overwritten unread.
fn writes_and_overwritten(biased: bool) -> (f64, f64) {
    let mut generator = Generator::new(&workload(), Home::NOWHERE, None, SmallRng::seed_from_u64(1)).unwrap();
    let mut store = HashMap::<Key, (i64, bool)>::new();
    let (mut writes, mut overwritten) = (0.0, 0.0);
    for seq in 0..OPERATIONS {
        let (Draw { key, intent, .. }, id) =
            (generator.draw(&LoadShape::PLAIN, Duration::ZERO), OpId { worker: 0, seq });
        let reply = if intent == Intent::Write {
            writes += 1.0;
            overwritten += f64::from(store.insert(key, (id.value(), false)).is_some_and(|(_, read)| !read));
            Reply::Done
        } else {
            store.entry(key).and_modify(|(_, read)| *read = true);
            Reply::Saw(store.get(&key).map(|&(value, _)| Value::Int(value)))
        };
        // A generator that is told nothing draws keys and operations independently.
        if biased {
            generator.learn(key, intent, id, &reply, Instant::now());
        }
    }
    (writes / OPERATIONS as f64, overwritten / writes)
}

#[test]
fn the_mix_is_kept_while_far_fewer_writes_go_unread() {
    let ((_, independently), (writes, overwritten)) =
        (writes_and_overwritten(false), writes_and_overwritten(true));
    println!("overwritten unread: {independently:.3} when drawn independently, {overwritten:.3} when bent");
    assert!((writes - 0.5).abs() < 0.01, "{writes}");
    assert!(overwritten < independently * 0.6);
}

#[test]
fn a_swap_expects_what_was_last_seen() {
    let swaps = Workload { keys: 1, mix: Some(Mix { cas: 1, ..Mix::default() }), ..Workload::default() };
    let mut generator = Generator::new(&swaps, Home::NOWHERE, None, SmallRng::seed_from_u64(1)).unwrap();
    let Draw { key, intent: first, .. } = generator.draw(&LoadShape::PLAIN, Duration::ZERO);
    assert_eq!(first, Intent::Cas { expect: None });
    generator.learn(
        key,
        first,
        OpId { worker: 0, seq: 0 },
        &Reply::Refused(Found::Value(Value::Int(9))),
        Instant::now(),
    );
    assert_eq!(generator.draw(&LoadShape::PLAIN, Duration::ZERO).intent, Intent::Cas { expect: Some(9) });
}

#[test]
fn some_swaps_are_false_in_each_way_although_no_key_is_contended() {
    let mix = Some(Mix { cas: 1, ..Mix::default() });
    let swaps =
        Workload { keys: 1_000_000, distribution: plan::Distribution::Uniform, mix, ..Workload::default() };
    let mut generator = Generator::new(&swaps, Home::NOWHERE, None, SmallRng::seed_from_u64(1)).unwrap();
    let (mut store, mut refused) = (HashMap::new(), Vec::new());
    for seq in 0..48 {
        let (Draw { key, intent, .. }, id) =
            (generator.draw(&LoadShape::PLAIN, Duration::ZERO), OpId { worker: 0, seq });
        let (Intent::Cas { expect }, held) = (intent, store.get(&key).copied()) else { panic!("{intent:?}") };
        if expect == held {
            store.insert(key, id.value());
            generator.learn(key, intent, id, &Reply::Swapped, Instant::now());
        } else {
            refused.push((expect.is_some(), held.is_some()));
        }
    }
    assert_eq!(refused, [(true, true), (false, true), (true, false)]);
}

#[test]
fn only_the_last_write_is_chased_and_only_once() {
    let mut generator = Generator::new(&workload(), Home::NOWHERE, None, SmallRng::seed_from_u64(1)).unwrap();
    let (mut unchased, mut chases) = (None, 0);
    for _ in 0..10_000 {
        let draw = generator.draw(&LoadShape::PLAIN, Duration::ZERO);
        if draw.chases {
            assert_eq!((draw.intent, Some(draw.key)), (Intent::Read, unchased.take()));
            chases += 1;
        } else if draw.intent == Intent::Write {
            unchased = Some(draw.key);
        }
    }
    assert!((300..600).contains(&chases), "{chases}");
}

#[test]
fn deletes_keep_their_share_of_the_mix_on_the_even_keys_alone() {
    let mix = Mix { read: 50, write: 40, delete: 10, ..Mix::default() };
    let workload = Workload { mix: Some(mix), ..workload() };
    let mut generator = Generator::new(&workload, Home::NOWHERE, None, SmallRng::seed_from_u64(1)).unwrap();
    let draws = (0..10_000).map(|_| generator.draw(&LoadShape::PLAIN, Duration::ZERO));
    let deleted: Vec<Key> = draws.filter(|draw| draw.intent == Intent::Delete).map(|draw| draw.key).collect();
    assert!(deleted.iter().all(|key| key.0 % 2 == 0));
    assert!((900..1100).contains(&deleted.len()), "{}", deleted.len());
}

#[test]
fn a_key_at_risk_is_not_overwritten_until_a_read_of_it_has_succeeded() {
    let one_key = Workload { keys: 1, ..workload() };
    let mut generator = Generator::new(&one_key, Home::NOWHERE, None, SmallRng::seed_from_u64(1)).unwrap();
    let writes = |generator: &mut Generator| {
        (0..1000)
            .filter(|_| generator.draw(&LoadShape::PLAIN, Duration::ZERO).intent == Intent::Write)
            .count()
    };
    generator.hold(Key(0));
    assert_eq!(writes(&mut generator), 0);
    generator.learn(Key(0), Intent::Read, OpId { worker: 0, seq: 0 }, &Reply::Saw(None), Instant::now());
    assert!(writes(&mut generator) > 400);
}

#[test]
fn a_write_once_key_keeps_its_value_for_a_lap_and_is_read_late_in_it() {
    let write_once = WriteOnceKeys::new(&workload(), 0, Some(250.0));
    let mut generator =
        Generator::new(&workload(), Home::NOWHERE, write_once, SmallRng::seed_from_u64(1)).unwrap();
    let load_shape = LoadShape { write_once_share: 0.4, ..LoadShape::PLAIN };
    let (mut written, mut read, mut laps) = (HashMap::new(), HashMap::new(), 0);
    for at in 0..OPERATIONS {
        let Draw { key, intent, .. } = generator.draw(&load_shape, Duration::ZERO);
        generator.issued(key);
        if intent == Intent::Read {
            read.insert(key, at);
        } else if let Some(last) = written.insert(key, at).filter(|_| key.0 >= 1000) {
            assert!(at - last > 4000 && at - read[&key] < 1000, "{key} at {last}, {} and {at}", read[&key]);
            laps += 1;
        }
    }
    assert!(laps > 30_000, "{laps}");
}

#[test]
fn bursts_separate_the_writes_from_the_reads_and_keep_the_mix() {
    let mut generator = Generator::new(&workload(), Home::NOWHERE, None, SmallRng::seed_from_u64(1)).unwrap();
    let load_shape = LoadShape { burst_period: Some(Duration::from_millis(100)), ..LoadShape::PLAIN };
    for millisecond in (1..1000).step_by(2) {
        let Draw { intent, .. } = generator.draw(&load_shape, Duration::from_millis(millisecond));
        assert_eq!(intent == Intent::Write, millisecond % 100 < 50);
    }
}

/// The driver is one of 64, so it may have 512 messages in a queue and 131,072 in all.
#[test]
fn queues_stop_growing_under_a_mix_with_more_enqueues_than_dequeues() {
    let longest_and_total = |keys| {
        let mix = Some(Mix { enqueue: 90, dequeue: 10, ..Mix::default() });
        let workload = Workload { model: Model::FifoQueue, keys, mix, ..Workload::default() };
        let home = Home { drivers: 64, ..Home::NOWHERE };
        let mut generator = Generator::new(&workload, home, None, SmallRng::seed_from_u64(1)).unwrap();
        let mut lengths = HashMap::<Key, u64>::new();
        for seq in 0..2 * OPERATIONS {
            let Draw { key, intent, .. } = generator.draw(&LoadShape::PLAIN, Duration::ZERO);
            let length = lengths.entry(key).or_default();
            let reply;
            (reply, *length) = match intent {
                Intent::Enqueue => (Reply::Done, *length + 1),
                _ => (Reply::Saw((*length > 0).then_some(Value::Int(0))), length.saturating_sub(1)),
            };
            generator.learn(key, intent, OpId { worker: 0, seq }, &reply, Instant::now());
        }
        (*lengths.values().max().unwrap(), lengths.values().sum::<u64>())
    };
    assert!((500..=512).contains(&longest_and_total(1).0));
    assert!((32_700..=32_768).contains(&longest_and_total(1_000_000).1));
}

/// Two drivers at 1,000 op/s in all. Each operation takes effect after 3 to 8 ms, and is answered 3 ms later.
#[test]
fn few_writes_go_unread_although_drivers_share_hot_keys_and_their_writes_race() {
    let mix = Some(Mix { read: 50, write: 30, cas: 15, delete: 5, ..Mix::default() });
    let workload = Workload { keys: 200, mix, ..Workload::default() };
    let mut generators = [0, 1].map(|slot| {
        let home = Home { share: plan::HomeKeys::Half, ranks: 200, drivers: 2, slot };
        let write_once = WriteOnceKeys::new(&workload, slot as u32, Some(500.0));
        Generator::new(&workload, home, write_once, SmallRng::seed_from_u64(slot)).unwrap()
    });
    let (mut store, mut in_flight) = (HashMap::<Key, (Option<i64>, bool)>::new(), Vec::new());
    let (mut blind_writes, mut writes, mut unread, mut races) = (0, 0, 0, 0);
    for now in 0..OPERATIONS {
        let hot_keys = (now / 1500 % 4 == 0).then_some(2);
        let load_shape = LoadShape { hot_keys, write_once_share: 0.4, ..LoadShape::PLAIN };
        let generator = &mut generators[now as usize % 2];
        let Draw { key, intent, .. } = generator.draw(&load_shape, Duration::from_millis(now));
        generator.issued(key);
        generator.sending(key, intent);
        blind_writes += u64::from(matches!(intent, Intent::Write | Intent::Delete));
        let is_rival =
            |(_, _, other, intent, _): &(_, _, Key, Intent, _)| *other == key && !intent.observes();
        races += u64::from(!intent.observes() && in_flight.iter().any(is_rival));
        in_flight.push((now + 3 + now * 7 % 11 / 2, OpId { worker: 0, seq: now }, key, intent, Reply::Done));

        for (_, id, key, intent, reply) in in_flight.iter_mut().filter(|(due, ..)| *due == now) {
            let (value, is_unread) = store.entry(*key).or_default();
            *reply = match *intent {
                Intent::Read => Reply::Saw(value.map(Value::Int)),
                Intent::Cas { expect } if expect == *value => Reply::Swapped,
                Intent::Cas { .. } => Reply::Refused(value.map_or(Found::Null, |it| Found::Value(it.into()))),
                _ => Reply::Done,
            };
            unread += u64::from(*is_unread && *reply == Reply::Done);
            *is_unread = matches!(reply, Reply::Done | Reply::Swapped);
            if *is_unread {
                (writes, *value) = (writes + 1, (*intent != Intent::Delete).then(|| id.value()));
            }
        }
        for (_, id, key, intent, reply) in in_flight.extract_if(.., |(due, ..)| *due + 3 == now) {
            generators[id.seq as usize % 2].learn(key, intent, id, &reply, Instant::now());
        }
    }
    println!("of {writes} writes, {unread} went unread and {races} raced");
    assert!(blind_writes.abs_diff(OPERATIONS * 35 / 100) < OPERATIONS / 100, "{blind_writes}");
    assert!(unread * 20 < writes && races * 20 > writes, "{unread} and {races} of {writes}");
}

#[test]
fn some_write_once_keys_keep_their_values_for_many_laps() {
    let mut keys = WriteOnceKeys::new(&workload(), 0, Some(250.0)).unwrap();
    let mut turns = HashMap::<Key, u32>::new();
    for _ in 0..16 * 1024 {
        *turns.entry(keys.next()).or_default() += 1;
        keys.advance(keys.next());
    }
    assert_eq!(turns.values().filter(|&&turns| turns == 1).count(), 1024);
}
