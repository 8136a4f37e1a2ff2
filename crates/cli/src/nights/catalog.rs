//! Every run and hunt that a fleet has of a team, with what it came to.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use agent::Survey;
use agent::archive::{Archive, Archived, UNARCHIVED};
use agent::hunting::{is_run_of_a_hunt, number_of_run};
use anyhow::{Context, Result};
use controller::RunSpec;
use coordination::{Access, Claim, RunId, Team};
use futures::{StreamExt, stream};
use report::nights::{Kind, Outcome};
use tokio::time::{Instant, timeout_at};
use tracing::warn;
use verdict::{RunDir, Verdict};

use super::digest::{self, Digest};
use crate::hunt::fleet::{HUNTS_KEPT, manage};

const READ_AT_ONCE: usize = 8;
/// For one run's result, from all the machines that may have it.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// A run or a hunt.
#[derive(Clone, Debug)]
pub struct Item {
    pub id: RunId,
    /// Where it is: `waiting`, `running`, `unarchived` or `archived`, or for a hunt `waiting`, `hunting` or `ended`.
    pub state: &'static str,
    pub detail: String,
    /// Why one that is under way can no longer pass.
    pub cannot_pass: Option<String>,
    pub outcome: Outcome,
    pub digest: Digest,
}

pub struct TeamsItems {
    pub team: Team,
    pub items: Result<Vec<Item>>,
}

/// How much to read from the archive, for the runs that lack a digest. Those that are not read are `unreadable`.
#[derive(Clone, Copy)]
pub struct Scope {
    pub time: Duration,
    /// Whether the runs that hunts have kept are listed as runs. Otherwise one is listed only in place of a lost hunt.
    pub has_runs_of_hunts: bool,
}

impl Scope {
    /// The first report after an upgrade reads every result of the archive.
    pub const WHOLE: Scope = Scope { time: Duration::from_secs(600), has_runs_of_hunts: false };
}

/// The caller's team, or for the operator every team. Each team writes its own keys, so one's failure hides no other.
pub async fn read(access: &Access, scope: Scope) -> Result<Vec<TeamsItems>> {
    let deadline = Instant::now() + scope.time;
    let teams = match access.credentials.team() {
        Ok(team) => BTreeSet::from([team]),
        Err(_) => {
            let Survey { claims, loans, .. } = Survey::take(access).await?;
            let busy =
                claims.into_iter().map(|claim| claim.team).chain(loans.into_iter().map(|loan| loan.team));
            let all =
                access.store.teams().await.context("can't list the teams; have the agents been upgraded?")?;
            all.into_iter().chain(busy).collect()
        }
    };
    let of_team = async |team: Team| {
        let items = Reader { access, team: &team, scope, deadline }.items().await;
        TeamsItems { team, items }
    };
    Ok(stream::iter(teams).map(of_team).buffered(READ_AT_ONCE).collect().await)
}

struct Reader<'a> {
    access: &'a Access,
    team: &'a Team,
    scope: Scope,
    deadline: Instant,
}

impl Reader<'_> {
    /// The runs under way, the hunts, the unarchived runs, and then the archived ones, the latest first.
    async fn items(&self) -> Result<Vec<Item>> {
        let store = self.access.store.of_team(self.team);
        // A run is listed, has a claim and is archived in this order, so none that goes on meanwhile is taken for lost.
        let mut unarchived = store.list_in_pages(&UNARCHIVED).await?;
        let survey = Survey::take(self.access).await?;
        let archived = store.list_in_pages(&Archived::ALL).await?;
        let digests = store.list_in_pages(&digest::ALL).await?.into_iter();
        let mut digests: BTreeMap<String, Digest> =
            digests.filter_map(|(id, entry)| Some((id, serde_json::from_value(entry.value).ok()?))).collect();
        let kept = Vec::from_iter(unarchived.keys().chain(archived.keys()).filter_map(|id| id.parse().ok()));

        let claims = Vec::from_iter(survey.claims.iter().filter(|claim| claim.team == *self.team));
        let mut items = Vec::new();
        for claim in &claims {
            items.push(self.under_way(claim, digests.remove(claim.run.as_str())).await);
        }
        let hunts = manage::list(self.access, self.team, &survey.loans, &digests, &kept).await?;
        items.extend(hunts.iter().cloned());

        let wanted = |id: &str, time: SystemTime| {
            let id = id.parse().ok().filter(|id| claims.iter().all(|claim| claim.run != *id))?;
            (self.scope.has_runs_of_hunts || !is_run_of_a_hunt(&id) || is_orphan(&id, time, &hunts))
                .then_some(id)
        };
        unarchived.retain(|id, _| !archived.contains_key(id));
        for (id, entry) in
            unarchived.into_iter().filter_map(|(id, entry)| Some((wanted(&id, entry.value)?, entry)))
        {
            let digest = digests.remove(id.as_str());
            items.push(self.unarchived(id, entry.value, digest).await);
        }
        let mut archived =
            Vec::from_iter(archived.into_iter().filter_map(|(id, it)| Some((wanted(&id, it.value.at)?, it))));
        archived.sort_by_key(|(_, entry)| Reverse(entry.created));
        let reads = archived.into_iter().map(|(id, entry): (RunId, _)| {
            let digest = digests.remove(id.as_str());
            self.archived(id, entry.value, digest)
        });
        items.extend(stream::iter(reads).buffered(READ_AT_ONCE).collect::<Vec<_>>().await);
        if !self.scope.has_runs_of_hunts {
            items.iter_mut().filter(|item| is_run_of_a_hunt(&item.id)).for_each(Item::stand_for_lost_hunt);
        }
        Ok(items)
    }

    /// A run of an earlier release has no digest.
    async fn submission(&self, id: &RunId, digest: Option<Digest>, submitted: SystemTime) -> Digest {
        if let Some(digest) = digest {
            return digest;
        }
        match RunSpec::load(&self.access.store.of_run(self.team, id)).await {
            Ok(Some(run_spec)) => Digest::of_submission(&run_spec.plan, submitted.min(run_spec.began)),
            _ => Digest::blank(Kind::Run, submitted),
        }
    }

    async fn under_way(&self, claim: &Claim, digest: Option<Digest>) -> Item {
        let status = self.access.store.of_run(self.team, &claim.run).value(&controller::STATUS).await;
        let status = status.inspect_err(|error| warn!("{error}")).unwrap_or_default();
        let digest = self.submission(&claim.run, digest, SystemTime::now()).await;
        let (state, outcome) =
            if claim.is_waiting() { ("waiting", Outcome::Waiting) } else { ("running", Outcome::Running) };
        Item {
            id: claim.run.clone(),
            state,
            detail: match &claim.needs.build {
                Some(build) => format!("{} machines of build {build}", claim.wanted),
                None => format!("{} machines", claim.wanted),
            },
            cannot_pass: status.and_then(why_no_pass),
            outcome: digest.verdict.map_or(outcome, Outcome::Verdict),
            digest,
        }
    }

    async fn unarchived(&self, id: RunId, submitted: SystemTime, digest: Option<Digest>) -> Item {
        let mut digest = self.submission(&id, digest, submitted).await;
        if digest.verdict.is_none() {
            let status = self.access.store.of_run(self.team, &id).value(&controller::STATUS).await;
            let found = status.ok().flatten().and_then(why_no_pass).map(|why| format!("{why}; "));
            let advice =
                format!("it has no verdict until `faultline fleet fetch --archive {id}` gives it one");
            digest.why = Some(found.unwrap_or_default() + &advice);
        }
        let (detail, outcome) =
            (format!("submitted {}", in_utc(submitted)), digest.verdict.map(Outcome::Verdict));
        Item {
            id,
            state: "unarchived",
            detail,
            cannot_pass: None,
            outcome: outcome.unwrap_or(Outcome::Lost),
            digest,
        }
    }

    async fn archived(&self, id: RunId, archived: Archived, saved: Option<Digest>) -> Item {
        let is_current = |it: &Digest| it.verdict.is_some() && it.attempt.as_ref() == Some(&archived.attempt);
        let digest = match saved {
            Some(digest) if is_current(&digest) => digest,
            saved => match (self.read_digest(&id, &archived).await, saved) {
                (Ok(digest), saved) => digest.after(saved),
                // An earlier attempt's failure stands, and its pass does not.
                (Err(_), Some(saved)) if saved.verdict.is_some_and(|it| it != Verdict::Pass) => saved,
                (Err(error), saved) => Digest {
                    verdict: None,
                    has_looked: false,
                    why: Some(format!("{error:#}; try `faultline fleet fetch {id}`")),
                    ..saved.unwrap_or_else(|| Digest::blank(Kind::Run, archived.at))
                },
            },
        };
        let detail = format!("{} MB, {}", archived.bytes.div_ceil(1_000_000), in_utc(archived.at));
        let outcome = digest.verdict.map_or(Outcome::Unreadable, Outcome::Verdict);
        Item { id, state: "archived", detail, cannot_pass: None, outcome, digest }
    }

    async fn read_digest(&self, id: &RunId, archived: &Archived) -> Result<Digest> {
        anyhow::ensure!(Instant::now() < self.deadline, "there was no time to read its result");
        let (store, folder) = (self.access.store.of_team(self.team), tempfile::tempdir()?);
        let archive = Archive::of_team(self.access, self.team, id);
        let deadline = self.deadline.min(Instant::now() + READ_TIMEOUT);
        let result = timeout_at(deadline, archive.read_result(archived, folder.path())).await;
        let result = result.ok().context("its result was not read in time")??;
        let digest = digest::of_fetched(&store, id, result, &RunDir::at(folder.path())).await?;
        let digest = Digest { attempt: Some(archived.attempt.clone()), ..digest };
        digest.save(&store, id).await;
        Ok(digest)
    }
}

/// Whether etcd has lost the hunt that kept this `run` at that `time`. A full list of `hunts` drops its oldest on purpose.
pub(super) fn is_orphan(run: &RunId, time: SystemTime, hunts: &[Item]) -> bool {
    let is_outdated = hunts.len() >= HUNTS_KEPT && hunts.iter().all(|hunt| time < hunt.digest.submitted);
    !is_outdated && hunts.iter().all(|hunt| number_of_run(&hunt.id, run).is_none())
}

impl Item {
    /// One run can show that its hunt failed, and never that it passed. It does not say on which engine the hunt was, so it
    /// joins no plan's row.
    pub(super) fn stand_for_lost_hunt(&mut self) {
        let digest = &mut self.digest;
        let of_plan = digest.plan.take().map(|plan| format!(" of {plan}")).unwrap_or_default();
        (digest.kind, digest.has_looked) = (Kind::Hunt, false);
        digest.why = Some(format!("etcd has lost the hunt{of_plan} that kept this run; hunt again"));
        if digest.failures.is_empty() {
            (self.outcome, digest.verdict) = (Outcome::Lost, None);
        }
    }
}

fn why_no_pass(results::Status { cannot_pass, violated_keys, .. }: results::Status) -> Option<String> {
    let violated = || format!("a violation was found in {}", history::count(violated_keys, "key"));
    cannot_pass.or_else(|| (violated_keys > 0).then(violated))
}

pub fn in_utc(time: SystemTime) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(time.min(SystemTime::now()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_with_a_violation_can_no_longer_pass() {
        let why = |violated_keys| why_no_pass(results::Status { violated_keys, ..Default::default() });
        assert_eq!((why(0), why(2).as_deref()), (None, Some("a violation was found in 2 keys")));
    }
}
