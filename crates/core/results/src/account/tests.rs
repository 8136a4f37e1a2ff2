use super::*;
use crate::event_log::IncidentKind;

const SECOND: Duration = Duration::from_secs(1);
const DRAIN: SuspensionCause = SuspensionCause::EarlyDrain;

fn seconds(from: u32, until: u32) -> Interval {
    Interval { from: Time(0) + SECOND * from, until: Time(0) + SECOND * until }
}

fn logged(from: u32, until: u32, event: RunEvent) -> LoggedEvent {
    LoggedEvent { source: "controller-0".into(), during: seconds(from, until), event }
}

fn starved(from: u32, until: u32, share_percent: u8) -> LoggedEvent {
    let (machine, nodes, latest_wakeup, store_delay) = Default::default();
    let event = HealthEvent::Starved { machine, nodes, share_percent, latest_wakeup, store_delay };
    logged(from, until, RunEvent::Health(event))
}

#[test]
fn a_suspension_lasts_until_some_controller_logs_its_end() {
    let mut log = vec![logged(10, 10, RunEvent::Load(LoadEvent::Suspended { cause: DRAIN }))];
    let counted = |log: &[_]| Account::of(log).counted().length_within(seconds(0, 100)).as_secs();
    assert_eq!((counted(&log), Account::of(&log).open_suspension().is_some()), (10, true));
    log.insert(0, logged(10, 40, RunEvent::Load(LoadEvent::Resumed { cause: DRAIN, is_complete: false })));
    assert_eq!((counted(&log), Account::of(&log).open_suspension()), (70, None));
}

#[test]
fn time_that_is_both_lost_and_suspended_is_made_up_once_whatever_the_order_of_the_events() {
    let mut log = vec![
        logged(10, 10, RunEvent::Load(LoadEvent::Suspended { cause: DRAIN })),
        logged(10, 40, RunEvent::Load(LoadEvent::Resumed { cause: DRAIN, is_complete: true })),
        logged(30, 50, RunEvent::incident(IncidentKind::Stall, "a freeze")),
        logged(60, 65, RunEvent::Health(HealthEvent::Probing { slot: 0, unreachable: [].into() })),
        starved(70, 80, 50),
        logged(70, 72, RunEvent::Load(LoadEvent::Unsent { lost: SECOND })),
        logged(72, 75, RunEvent::Load(LoadEvent::Repeated)),
    ];
    let (account, load) = (Account::of(&log), seconds(0, 100));
    let lengths = [account.counted(), account.unsuspended(), account.offered()];
    assert_eq!(lengths.map(|spans| spans.length_within(load).as_secs()), [60, 70, 65]);
    assert_eq!((account.only_suspended(load), account.extension_needed(load)), (SECOND * 20, SECOND * 24));
    assert!(log.iter().all(Account::depends_on));
    log.extend(log.clone());
    log.reverse();
    assert_eq!(Account::of(&log), account);
}

#[test]
fn starvation_is_charged_no_more_than_it_could_explain() {
    let account = Account::of(&[starved(0, 10, 50), starved(10, 20, 90), starved(30, 40, 0)]);
    let taken = |from, until, unsent| account.taken_by_starvation(seconds(from, until), unsent).as_millis();
    assert_eq!([taken(1, 9, 0.25), taken(1, 9, 1.0), taken(21, 29, 1.0)], [2000, 7000, 0]);
    assert!((2160..2170).contains(&taken(11, 19, 1.0)) && (7590..=7600).contains(&taken(31, 39, 1.0)));
}

proptest::proptest! {
    #[test]
    fn events_that_are_added_as_they_come_and_again_give_the_account_of_them_all(
        drawn in proptest::collection::vec((0..6u8, 0..40u32, 0..9u32, 0..85u8), 0..24),
    ) {
        let event = |&(kind, from, lasted, share): &(u8, u32, u32, u8)| {
            let event = match kind {
                0 => return starved(from, from + lasted, share),
                1 => RunEvent::incident(IncidentKind::Stall, share.to_string()),
                2 => RunEvent::Load(LoadEvent::Unsent { lost: SECOND * u32::from(share) / 20 }),
                3 => RunEvent::Load(LoadEvent::Repeated),
                4 => RunEvent::Load(LoadEvent::Suspended { cause: DRAIN }),
                _ => RunEvent::Load(LoadEvent::Resumed { cause: DRAIN, is_complete: share % 2 == 0 }),
            };
            logged(from, from + lasted, event)
        };
        let (log, mut account) = (Vec::from_iter(drawn.iter().map(event)), Account::default());
        log.chunks(1).chain(log.chunks(3)).for_each(|events| account.add(events));
        proptest::prop_assert_eq!(account, Account::of(&log));
    }
}
