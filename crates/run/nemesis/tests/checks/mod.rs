//! The plan's check commands, while the run's record is out of reach.

use results::event_log::{CheckEnding, LoggedEvent, Pending, RunEvent};
use tokio::sync::watch;

use super::*;

/// A log that stops committing as a check fails, until the test ends the outage.
struct CutOff {
    log: MemoryLog,
    is_out: watch::Sender<bool>,
}

fn is_failure(event: &RunEvent) -> bool {
    matches!(event, RunEvent::Check(check) if check.ending == CheckEnding::Exited(1))
}

impl EventLog for CutOff {
    fn append(&self, during: Interval, event: RunEvent) {
        self.is_out.send_modify(|is_out| *is_out |= is_failure(&event));
        self.log.append(during, event);
    }

    fn flush(&self) -> Pending<'_, ()> {
        Box::pin(async {
            self.is_out.subscribe().wait_for(|is_out| !is_out).await.unwrap();
            self.log.flush().await
        })
    }

    fn read(&self, known: usize) -> Pending<'_, Vec<LoggedEvent>> {
        self.log.read(known)
    }
}

async fn until_a_check_fails(settle: &str) -> (Run, Arc<CutOff>, RunningNemesis) {
    let check = format!("checks.hashes = {{ run = ['compare'], settle = '{settle}' }}");
    let run = Run::with_store(&check, "kinds = ['kill', 'pause']").await;
    run.model.facts().failing_check = Some(2);
    let log = Arc::new(CutOff { log: run.log.open("nemesis"), is_out: watch::Sender::new(false) });
    let nemesis = Nemesis::new(run.plan.clone(), run.model.clone(), run.store.clone(), log.clone());
    let nemesis = run.start(nemesis.await.unwrap());

    run.model.until(|facts| facts.checks_run >= 2).await;
    (run, log, nemesis)
}

#[tokio::test(start_paused = true)]
async fn neither_a_fault_nor_another_try_follows_a_failed_check_until_it_is_recorded() {
    for settle in ["0s", "1s"] {
        let (run, log, nemesis) = until_a_check_fails(settle).await;
        let progress = || {
            let facts = run.model.facts();
            (facts.checks_run, facts.actions_done.len())
        };
        let before = progress();
        sleep(LONGER_THAN_A_TEST).await;
        assert_eq!(progress(), before, "{settle}");

        log.is_out.send_replace(false);
        nemesis.until(|progress| progress.done).await;
        assert!(run.log.events().iter().any(|logged| is_failure(&logged.event)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_check_outlives_a_nemesis_that_could_not_record_it() {
    let (run, _, nemesis) = until_a_check_fails("0s").await;
    drop(nemesis);
    run.run_once().await;
    assert!(run.log.events().iter().any(|logged| is_failure(&logged.event)));
}

#[tokio::test(start_paused = true)]
async fn a_check_runs_as_the_load_begins_if_no_fault_is_due_soon() {
    let late = script("", &step(0, 20, "pause = 'n1'")) + "start = '30s'";
    for faults in ["kinds = []", &late] {
        let run = Run::with_store("checks.hashes.run = ['compare']", faults).await;
        run.model.facts().failing_check = Some(2);
        let nemesis = run.start_nemesis().await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(run.model.facts().checks_run, 1, "{faults}");
        assert!(nemesis.finish().await.confirmed);
        assert_eq!(nemesis.nemesis.poll_exits().await.count, 1, "{faults}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_check_that_fails_as_a_node_exits_is_run_again() {
    let store = "checks.hashes.run = ['compare']\nexpected_exits = [{ code = 7 }]";
    let run = Run::with_store(store, &script("", &step(0, 20, "pause = 'n2'"))).await;
    run.model.facts().failing_check = Some(2);
    run.model.facts().exit_at_failing_check = Some(sandbox::ExitStatus::Code(7));
    let nemesis = run.start_nemesis().await;
    nemesis.until(|progress| progress.done).await;
    assert_eq!(nemesis.nemesis.poll_exits().await.count, 0);
    assert!(run.model.facts().checks_run > 2);
}
