use std::collections::BTreeSet;

use rand::SeedableRng;

use super::*;

const MS: Duration = Duration::from_millis(1);

fn follower(node: u16) -> Replica {
    Replica { node: NodeId(node), shard: 0, leads: false }
}

struct Driver {
    rereads: Rereads,
    written: WriteHistory,
    start: Instant,
}

impl Driver {
    /// One that has written key `n` at millisecond `n`, for a second.
    fn new() -> Driver {
        let (mut rng, start, mut written) =
            (SmallRng::seed_from_u64(1), Instant::now(), WriteHistory::default());
        (0..1000).for_each(|n| written.push(Key(n.into()), true, start + MS * n, &mut rng));
        Driver { rereads: Rereads::new(Some(1000.0), 100, rng), written, start }
    }

    /// All the reads that it sends now, if each is answered at once.
    fn reads(&mut self) -> Vec<(u64, NodeId)> {
        let next = || {
            let Reread { key, node, .. } = self.rereads.next(&self.written, self.start, Some)?;
            self.rereads.settled(key, self.start);
            Some((key.0, node))
        };
        std::iter::from_fn(next).collect()
    }
}

#[test]
fn a_node_that_recovers_is_asked_first_for_the_last_writes_before_the_fault_and_then_for_keys_of_all_ages() {
    let mut driver = Driver::new();
    driver.rereads.disrupted(driver.start + MS * 800, &driver.written);
    assert_eq!(driver.reads(), []);
    driver.rereads.recovered(follower(2), 1, driver.start + MS * 1000);
    let (keys, nodes): (Vec<u64>, BTreeSet<NodeId>) = driver.reads().into_iter().unzip();
    assert_eq!(nodes, [NodeId(2)].into());
    assert_eq!(keys[..32], Vec::from_iter((785..=816).rev()));
    assert_eq!(keys.iter().map(|key| key / 100).collect::<BTreeSet<_>>().len(), 10);
}

#[test]
fn a_store_whose_lanes_keep_flapping_gets_no_more_reads_than_were_left_out() {
    let (mut driver, mut sent, mut left_out) = (Driver::new(), 0, 0);
    for flap in 0..1000 {
        driver.rereads.disrupted(driver.start + MS * flap, &driver.written);
        driver.rereads.recovered(follower(flap as u16 % 5), 1, driver.start + TOGETHER * flap);
        sent += driver.reads().len();
        left_out += usize::from(driver.rereads.replaces_a_read());
    }
    assert!((left_out..=left_out + 500).contains(&sent), "{sent} against {left_out}");
}

#[test]
fn a_node_that_hangs_again_holds_a_third_of_the_workers_at_most() {
    let Driver { mut rereads, written, start } = Driver::new();
    rereads.recovered(follower(0), 1, start);
    assert_eq!(std::iter::from_fn(|| rereads.next(&written, start, Some)).count(), 34);
}

#[test]
fn a_new_leader_is_swept_although_the_followers_have_had_all_that_they_may() {
    let mut driver = Driver::new();
    (0..4).for_each(|node| driver.rereads.recovered(follower(node), 1, driver.start));
    assert_eq!(driver.reads().len(), 250);
    driver.rereads.recovered(Replica { leads: true, ..follower(4) }, 1, driver.start);
    let nodes: Vec<NodeId> = driver.reads().into_iter().map(|(_, node)| node).collect();
    assert_eq!(nodes, [NodeId(4); 500]);
}

#[test]
fn a_new_leader_is_asked_for_what_was_at_risk_although_a_follower_has_been() {
    let mut driver = Driver::new();
    driver.rereads.disrupted(driver.start + MS * 800, &driver.written);
    driver.rereads.recovered(follower(2), 1, driver.start + MS * 1000);
    driver.reads();
    driver.rereads.recovered(Replica { leads: true, ..follower(2) }, 1, driver.start + MS * 3000);
    let keys: BTreeSet<u64> = driver.reads().into_iter().take(50).map(|(key, _)| key).collect();
    assert!((785..=816).all(|key| keys.contains(&key)));
}

#[test]
fn a_sweep_has_the_deleted_keys_however_few_they_are() {
    let mut driver = Driver::new();
    [2, 4, 6].into_iter().for_each(|key| driver.written.note_delete(Key(key)));
    driver.rereads.recovered(follower(2), 1, driver.start);
    assert!(driver.reads().iter().filter(|(key, _)| [2, 4, 6].contains(key)).count() > 25);
}

#[test]
fn a_new_leader_is_asked_for_each_of_the_latest_writes_and_only_once_for_one_election() {
    let (mut driver, leader) = (Driver::new(), Replica { leads: true, ..follower(2) });
    driver.rereads.recovered(leader, 1, driver.start);
    let keys: BTreeSet<u64> = driver.reads().into_iter().map(|(key, _)| key).collect();
    assert!((700..1000).all(|key| keys.contains(&key)) && keys.first() < Some(&100));

    driver.rereads.left_out(500);
    driver.rereads.recovered(leader, 1, driver.start + MS * 100);
    assert_eq!(driver.reads(), []);
    driver.rereads.recovered(Replica { node: NodeId(1), ..leader }, 1, driver.start + MS * 200);
    assert_eq!(driver.reads().len(), 500);
}

#[test]
fn frequent_elections_cut_the_sweeps_of_a_heavy_load_short_but_each_has_every_recent_write() {
    let (mut driver, mut sweeps) = (Driver::new(), Vec::new());
    driver.rereads = Rereads::new(Some(8000.0), 400, SmallRng::seed_from_u64(1));
    for election in 0..40 {
        driver.start += MS * 500;
        driver.rereads.left_out(4000);
        driver.rereads.recovered(Replica { leads: true, ..follower(election % 3) }, 1, driver.start);
        let keys = Vec::from_iter(driver.reads().into_iter().map(|(key, _)| key));
        assert_eq!(BTreeSet::from_iter(&keys).len(), 1000);
        sweeps.push(keys.len());
    }
    assert!(sweeps[0] == 2048 && sweeps[20..].iter().all(|&reads| reads < 1450), "{sweeps:?}");
}
