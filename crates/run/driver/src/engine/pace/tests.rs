use recorder::Waits;

use super::*;

const WORKERS: usize = 12;

/// How many of 10,000 operations in 10 s are missed by a driver that runs each `tick_ms` and then issues
/// up to `each`.
fn missed(tick_ms: u64, each: u64, store_share: f64) -> u64 {
    let (scoreboard, start) = (Scoreboard::default(), Instant::now());
    let mut pace = Pace::new(Some(1000.0), WORKERS, scoreboard.clone(), start);
    for tick in 1..=10_000 / tick_ms {
        pace.advance(start + Duration::from_millis(tick * tick_ms), || store_share);
        (0..each).for_each(|_| pace.spend());
    }
    // An operation that is dropped is attributed within a period.
    let counts = scoreboard.progress(Waits::default()).counts;
    assert_eq!(counts.offered, 10_000);
    counts.missed + pace.end_period()
}

#[test]
fn a_driver_that_keeps_up_or_catches_up_misses_nothing() {
    assert_eq!(missed(5, 5, 0.0), 0);
    assert_eq!(missed(200, 200, 0.0), 0);
}

#[test]
fn a_new_share_changes_the_rate_from_then_on() {
    let (scoreboard, start) = (Scoreboard::default(), Instant::now());
    let mut pace = Pace::new(Some(1000.0), WORKERS, scoreboard.clone(), start);
    let offered = [(1, 1.0), (2, 1.5), (3, 0.5)].map(|(second, share)| {
        pace.set_tempo(Tempo { share, burst_until: None });
        pace.advance(start + Duration::from_secs(second), || 0.0);
        scoreboard.progress(Waits::default()).counts.offered
    });
    assert_eq!(offered, [1000, 2500, 3000]);
}

#[test]
fn a_burst_adds_to_the_rate_until_it_ends_and_is_never_owed() {
    let sent_and_counted = |most_a_tick: u64| {
        let (scoreboard, start, mut sent) = (Scoreboard::default(), Instant::now(), 0);
        let mut pace = Pace::new(Some(200.0), WORKERS, scoreboard.clone(), start).with_bursts(800.0);
        pace.set_tempo(Tempo { share: 1.0, burst_until: Some(start + Duration::from_secs(1)) });
        for tick in 1..=400 {
            pace.advance(start + Duration::from_millis(tick * 5), || 0.0);
            for _ in 0..most_a_tick {
                sent += u64::from(pace.is_due());
                pace.spend();
            }
        }
        let counts = scoreboard.progress(Waits::default()).counts;
        [sent, counts.offered, counts.missed]
    };
    assert_eq!([100, 1].map(sent_and_counted), [[1200, 400, 0], [400, 400, 0]]);
}

#[test]
fn a_slow_store_is_not_the_testers_fault_and_a_slow_record_is() {
    assert_eq!(missed(5, 1, 1.0), 0);
    assert_eq!(missed(5, 1, 0.0), 7751);
}

#[test]
fn a_driver_that_was_frozen_is_at_fault_whatever_its_workers_were_waiting_for() {
    assert_eq!(missed(1000, 1000, 1.0), 7500);
}

/// The percentages of a 60 s load that are sent and missed, if each operation first waits `tester_ms`, and then for
/// as long as `store_ms` gives for that moment.
fn sent_and_missed(rate: u64, tester_ms: u64, store_ms: impl Fn(u64) -> u64) -> (u64, u64) {
    let (scoreboard, start) = (Scoreboard::default(), Instant::now());
    let mut pace = Pace::new(Some(rate as f64), WORKERS, scoreboard.clone(), start);
    let (mut requests, mut sent) = ([const { 0..0 }; WORKERS], 0);
    for now in 1..=60_000 {
        let waiting = requests.iter().filter(|request| request.contains(&(now - 1))).count();
        pace.advance(start + Duration::from_millis(now), || waiting as f64 / WORKERS as f64);
        for request in requests.iter_mut().filter(|request| request.end <= now) {
            if pace.is_due() {
                pace.spend();
                sent += 1;
                *request = now + tester_ms..now + tester_ms + store_ms(now + tester_ms);
            }
        }
    }
    let Counts { offered, missed, .. } = scoreboard.progress(Waits::default()).counts;
    (100 * sent / offered, 100 * missed / offered)
}

#[test]
fn the_tester_misses_what_the_store_could_have_taken_although_the_store_takes_longer() {
    assert_eq!(sent_and_missed(800, 0, |_| 13), (100, 0));
    assert_eq!(sent_and_missed(800, 11, |_| 13), (62, 37));
}

/// These workers could send 60% of the load to a store that answers at once.
#[test]
fn the_tester_misses_what_it_could_not_have_sent_to_any_store() {
    for store_ms in [1, 9, 11, 15] {
        let (_, missed) = sent_and_missed(2000, 10, |_| store_ms);
        assert!(missed >= 40, "{missed}% at {store_ms} ms");
    }
}

#[test]
fn a_slow_store_gets_what_it_could_not_have_taken() {
    assert_eq!(sent_and_missed(800, 0, |_| 50), (30, 0));
    assert_eq!(sent_and_missed(800, 3, |_| 50), (28, 2));
}

/// In every other second the store answers nothing.
#[test]
fn a_store_that_freezes_gets_what_is_dropped_meanwhile() {
    let (sent, missed) = sent_and_missed(800, 3, |now| if now % 2000 < 1000 { 1 } else { 2001 - now % 2000 });
    assert!(sent < 70 && missed == 0, "{sent}% sent, {missed}% missed");
}

#[test]
fn a_store_at_which_every_request_times_out_gets_what_is_dropped() {
    for timeout_ms in [97, 250, 499, 1000] {
        assert!(sent_and_missed(800, 3, |_| timeout_ms).1 <= 1, "{timeout_ms} ms");
    }
}
