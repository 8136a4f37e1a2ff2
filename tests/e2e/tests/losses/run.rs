//! A run on a [`Rack`]: where its roles are, and what must hold when it ends.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use agent::Layout;
use coordination::{Claim, Coordinator, Key, MachineName, Role, RoleKind, RoleName, RunId};
use e2e::{WAIT_LIMIT, assert_whole, check, eventually, printed_result, verify};
use record::{Position, Record, StreamId};
use results::journal::{Ending, Episode};
use results::{Phase, Status};
use tokio::time::timeout;
use verdict::{RunDir, RunResult, Verdict};

use crate::machine::Loss;
use crate::rack::{DESK, Rack};

const PLAN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/losses/plan.toml");
const PUBLISHED: Key<BTreeMap<StreamId, Position>> = Key::new("record/published");
/// Two controllers, two clocks, two drivers, three recorders, a checker and a nemesis.
const SLOTS: usize = 11;

/// Which store is under test.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Subject {
    Correct,
    /// It loses one write, early on.
    Forgetful,
}

pub struct Run {
    pub rack: Rack,
    pub id: RunId,
    store: Coordinator,
    subject: Subject,
    /// How far each stream had been acknowledged before any of the losses so far.
    acknowledged: BTreeMap<StreamId, Position>,
}

impl Run {
    /// Returns once the load is being recorded, and any seeded bug has fired.
    pub async fn under_load(rack: Rack, subject: Subject, duration: &str) -> Run {
        Run::of_plan(rack, subject, duration, &[]).await
    }

    /// The same, with more of the plan's variables set.
    pub async fn of_plan(rack: Rack, subject: Subject, duration: &str, more: &[&str]) -> Run {
        Run::of_file(rack, PLAN, subject, duration, more).await
    }

    /// The same, with more `tables` at the plan's end.
    pub async fn of_longer_plan(rack: Rack, tables: &str, duration: &str, more: &[&str]) -> Run {
        let file = rack.path("plan.toml");
        fs::write(&file, fs::read_to_string(PLAN).unwrap() + tables).unwrap();
        Run::of_file(rack, file.to_str().unwrap(), Subject::Correct, duration, more).await
    }

    async fn of_file(mut rack: Rack, plan: &str, subject: Subject, duration: &str, more: &[&str]) -> Run {
        let variables: &[&str] = match subject {
            Subject::Correct => &[],
            // Only n1 forgets, so a restart or another leader would bring the write back. A second write
            // would hide the loss, and with this exponent no key comes up twice.
            Subject::Forgetful => &[
                "--var=bug=dropped-write:always,once,cold",
                "--var=faults=clock-jump",
                "--var=zipf=0.01",
                "--var=cas=0",
            ],
        };
        rack.run_command(&[&["run", plan, "--out=run", "--duration", duration], variables, more].concat());
        eventually("the run has a claim", async || !Claim::all(&rack.store).await.unwrap().is_empty()).await;
        let Claim { team, run: id, .. } = Claim::all(&rack.store).await.unwrap().remove(0);
        let store = rack.store.of_run(&team, &id);
        let mut run = Run { rack, id, store, subject, acknowledged: BTreeMap::new() };
        run.reach(Phase::Loading).await;
        if subject == Subject::Forgetful {
            let machine = run.node_machine().await;
            let log = run.rack.machine(machine).disk.join(format!("runs/red/{}/logs/n1.log", run.id));
            eventually("the bug fires", async || fs::read_to_string(&log).unwrap().contains("fired")).await;
        }
        run.progress().await;
        run
    }

    pub async fn status(&self) -> Status {
        self.store.value(&controller::STATUS).await.unwrap().unwrap_or_default()
    }

    pub async fn cancel(&self) {
        self.store.put(&coordination::CANCELLED, &()).await.unwrap();
    }

    pub async fn phase(&self) -> Phase {
        self.status().await.phase
    }

    /// Returns as soon as the run is in that phase, or past it.
    pub async fn reach(&self, phase: Phase) {
        let mut status = self.store.watch(&controller::STATUS);
        let reach = async { while status.next().await.unwrap().is_none_or(|now| now.value.phase < phase) {} };
        timeout(WAIT_LIMIT, reach).await.unwrap_or_else(|_| panic!("the run never came to {phase}"));
    }

    /// Waits for two more rounds of acknowledgements, the second of which follows this call for certain.
    pub async fn progress(&self) {
        for _ in 0..2 {
            let issued = async || {
                let published = self.store.value(&PUBLISHED).await.unwrap().unwrap_or_default();
                published.values().map(|position| position.issued).sum::<u64>()
            };
            let before = issued().await;
            let has_moved = async || issued().await != before || self.phase().await > Phase::Loading;
            eventually("more is acknowledged", has_moved).await;
        }
    }

    /// Waits until the store has recovered from a confirmed fault that began after this call.
    pub async fn await_healed_fault(&self) {
        let episodes = async || nemesis::read_journal(&self.store).await.unwrap().episodes;
        let earlier = episodes().await.len();
        let is_healed = |episode: &Episode| {
            matches!(episode.ending, Some(Ending::Recovered(_)))
                && episode.faults.iter().any(|fault| fault.is_confirmed())
        };
        eventually("a fault is healed", async || episodes().await.iter().skip(earlier).any(is_healed)).await;
    }

    pub async fn roles(&self, kind: RoleKind) -> Vec<Role> {
        self.store.values(&Role::of_kind(kind)).await.unwrap()
    }

    /// The role of that kind whose loss matters most: the one that leads, or holds the most data.
    pub async fn key_role(&mut self, kind: RoleKind) -> Role {
        let leader_key: Key<RoleName> = match kind {
            RoleKind::Controller => Key::new("controller"),
            RoleKind::Clock => Key::new("clock/leader"),
            _ => return self.roles(kind).await.into_iter().max_by_key(|role| self.files_of(role)).unwrap(),
        };
        let name = self.store.wait_for(&leader_key).await.unwrap();
        self.store.wait_for(&Role::key(kind, &name)).await.unwrap()
    }

    /// Where `n1` is.
    pub async fn node_machine(&self) -> MachineName {
        self.node_machines().await.remove(0)
    }

    pub async fn node_machines(&self) -> Vec<MachineName> {
        let places = self.store.wait_for(&Layout::KEY).await.unwrap().places;
        places.into_iter().filter(|place| !place.nodes.is_empty()).map(|place| place.machine.name).collect()
    }

    /// The run's folder on a machine.
    pub fn folder_on(&self, machine: &MachineName) -> PathBuf {
        self.rack.path(&format!("{machine}/runs/red/{}", self.id))
    }

    pub async fn lose(&mut self, machine: impl ToString, loss: Loss) {
        self.note_acknowledged().await;
        self.rack.machine(machine).lose(loss);
    }

    pub async fn lose_packets(&mut self, machine: impl ToString, matching: &str) {
        self.note_acknowledged().await;
        self.rack.machine(machine).drop_packets(matching);
    }

    async fn note_acknowledged(&mut self) {
        let published = self.store.value(&PUBLISHED).await.unwrap().unwrap_or_default();
        self.acknowledged.extend(published);
    }

    /// Returns once every slot is filled, and none on `lost`.
    pub async fn await_replacements(&self, lost: &MachineName) {
        eventually("every slot is filled again", async || {
            let roles = self.store.values(&Role::ALL).await.unwrap();
            roles.len() == SLOTS && roles.iter().all(|role| role.machine != *lost)
        })
        .await;
    }

    /// Waits for the user's command, which must end as its result says.
    pub async fn result(&mut self) -> RunResult {
        let user_dir = self.rack.machine(DESK);
        eventually("the user's command ends", async || user_dir.ended().is_some()).await;
        let printed = user_dir.output();
        let result = printed_result(&printed, user_dir.ended().unwrap()).expect(&printed);
        let store = &self.rack.store;
        eventually("its machines are free", async || Claim::all(store).await.unwrap().is_empty()).await;
        result
    }

    /// Asserts the expected verdict, on a complete record that has all that was acknowledged.
    pub async fn assert_expected_verdict(&mut self) -> RunResult {
        let result = self.result().await;
        let forgot = self.subject == Subject::Forgetful;
        let (run_verdict, verdict) =
            (&result.run_verdict, if forgot { Verdict::Violation } else { Verdict::Pass });
        assert_eq!(run_verdict.verdict(), verdict, "{:#?}\n{:#?}", run_verdict.reasons(), result.events);
        assert!(
            run_verdict.reasons().iter().all(|reason| reason.verdict == verdict),
            "{:#?}",
            run_verdict.reasons()
        );
        assert_eq!(run_verdict.keys().violated, u64::from(forgot));
        assert_whole(&result);

        let folder = self.rack.machine(DESK).disk.join("run");
        self.assert_holds_what_was_acknowledged(&folder);
        assert_eq!(verify(&folder), 0);
        self.assert_checks_again_as(verdict);
        result
    }

    pub fn assert_checks_again_as(&mut self, verdict: Verdict) {
        let folder = self.rack.machine(DESK).disk.join("run");
        let again = check(&folder);
        assert_eq!(again.verdict(), verdict, "{:#?}", again.reasons());
    }

    fn assert_holds_what_was_acknowledged(&self, folder: &Path) {
        assert!(
            self.acknowledged.values().map(|position| position.issued).sum::<u64>() > 0,
            "nothing was at stake"
        );
        // Every loss is in the run's first segment.
        let first = Some(RunDir::at(folder).segment(1)).filter(RunDir::exists).unwrap_or(RunDir::at(folder));
        let record = Record::open(&first.record()).unwrap();
        assert_eq!(record.each_event(|_| anyhow::Ok(())).unwrap(), []);
        let (read, events) =
            (record.each(|_| anyhow::Ok(())).unwrap().streams, &record.manifest().unwrap().event_streams);
        for (stream, acknowledged) in &self.acknowledged {
            if let Some(sealed) = events.iter().find(|sealed| sealed.stream.id == *stream) {
                assert!(sealed.closure.end >= *acknowledged, "{acknowledged:?}, but {sealed:?}");
                continue;
            }
            let acknowledged = acknowledged.issued;
            let found = read.iter().find(|summary| summary.stream == *stream).unwrap();
            assert!(found.gap.is_none() && found.recorded >= acknowledged, "{acknowledged}, but {found:?}");
        }
    }

    fn files_of(&self, role: &Role) -> usize {
        let folder = RunDir::at(self.folder_on(&role.machine)).record().join(role.name.as_str());
        folder.read_dir().map_or(0, Iterator::count)
    }
}
