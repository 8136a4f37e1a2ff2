//! Begins a hunt on a fleet, or refuses it.

use std::time::{Duration, SystemTime};

use agent::{Borrower, Survey};
use anyhow::Result;
use bytesize::ByteSize;
use coordination::{Access, Demand, Entries, Member, RunId};

use super::follow::Follower;
use super::{CORPUS, HUNTS, ID_PREFIX, Listing, MAX_VALUE_BYTES, SPEC, Spec, size_of};
use crate::exit::usage;
use crate::hunt::progress::Progress;
use crate::hunt::result::Ended;
use crate::hunt::runs::HuntClock;
use crate::hunt::{Request, builds};
use crate::output::say;
use crate::run::{Fleet, Interrupts};

/// A finding is kept on two machines.
const MIN_MACHINES: usize = 2;
/// How long the last runs may need the team's certificate beyond the hunt's time.
const CERTIFICATE_MARGIN: Duration = Duration::from_secs(3600);
/// How many of a team's hunts, and of its builds, etcd remembers.
pub const HUNTS_KEPT: usize = 200;
const BUILDS_KEPT: usize = 1000;

pub(in crate::hunt) async fn hunt(fleet: &Fleet, mut request: Request<'_>) -> Result<Ended> {
    fleet.access.credentials.team().map_err(usage)?;
    // Pulling an image starts a runtime of its own.
    let (arguments, first, settings) = (request.arguments, &request.first, &request.settings);
    let prepared = std::thread::scope(|scope| scope.spawn(|| Spec::of(arguments, first, settings)).join());
    let (spec, shipments) = prepared.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    let access = &fleet.access.by_any_agent().await.map_err(usage)?;
    let members = Member::all(&access.store).await?;
    check(access, &spec, &members)?;
    request.require_time_to_confirm(members.iter().map(|member| member.machine.cores).sum())?;
    forget_the_oldest(access).await?;

    let interrupts = Interrupts::catch(controller::Mode::Fleet, None)?;
    let id: RunId = format!("{ID_PREFIX}{}", RunId::random()).parse()?;
    let (store, demand) = (access.run(&id)?, Demand { needs: spec.needs.clone(), ..Demand::default() });
    Borrower::new(access, &id, &spec.needs).take_share(&demand).await.map_err(usage)?;
    access.team()?.put(&HUNTS.key(&id), &Listing { plan: spec.name.clone(), began: spec.began }).await?;
    if size_of(&request.corpus) <= MAX_VALUE_BYTES {
        store.put(&CORPUS, &request.corpus).await?;
    }
    store.put(&SPEC, &spec).await?;
    say!("{id} of {}, from seed {}, into {}", spec.name, first.seed, request.folder.display());

    let progress = Progress::new(&spec.name, settings.time, request.metrics.take());
    let follower = Follower {
        access,
        id: &id,
        spec: &spec,
        shipments: &shipments,
        clock: HuntClock::at(Duration::ZERO),
    };
    let ledger = follower.follow(progress, Some(interrupts), request.folder).await?;
    let ended = follower.fetch(ledger, fleet.fetch_limit, request.folder).await?;
    for member in &ended.members {
        // The saved plans find their files by these links, and otherwise say what they lack.
        arguments
            .plan_with_seed(member.result.run.seed)
            .map(|plan| plan.store.link_shipped(&member.folder))
            .ok();
    }
    if spec.keeps_corpus
        && let Ok(Some(corpus)) = store.value(&CORPUS).await
    {
        request.corpus.take_learning_of(corpus);
        store.delete(&CORPUS).await.ok();
    }
    for hunt::KeptRun { name, .. } in &ended.ledger.tally.kept {
        if let Some(shrunk) = ended.shrunk.get(&name.number) {
            arguments.add_to_corpus(&mut request.corpus, name.seed, shrunk);
        }
    }
    Ok(ended)
}

fn check(access: &Access, spec @ Spec { needs, settings, .. }: &Spec, members: &[Member]) -> Result<()> {
    let (size, limit) = (ByteSize(size_of(spec) as u64), ByteSize(MAX_VALUE_BYTES as u64));
    if size > limit {
        return Err(usage(format!(
            "the plan and its list of files take {size}, and a fleet's hunt may have {limit}; ship fewer files, or an image"
        )));
    }
    let needed = settings.time + settings.shrink.unwrap_or_default() + CERTIFICATE_MARGIN;
    if access.credentials.expiry()? < SystemTime::now() + needed {
        return Err(usage(
            "your team's certificate expires too soon for this hunt; ask the operator for a new one from `faultline fleet certs`",
        ));
    }
    needs.check_possible(MIN_MACHINES, members).map_err(usage)?;
    let in_service =
        members.iter().filter(|it| it.state().is_in_service() && needs.accepts_build(&it.machine));
    let obstacles: Option<Vec<_>> = in_service.map(|member| needs.obstacle(member)).collect();
    match obstacles.unwrap_or_default().first() {
        Some(it) => Err(usage(format!("no machine can run the plan: some {} ({})", it.summary, it.detail))),
        None => Ok(()),
    }
}

/// A team may hunt for every commit, and etcd's space is limited. The hunts' archived runs stay.
async fn forget_the_oldest(access: &Access) -> Result<()> {
    fn surplus<T>(entries: Entries<T>, kept: usize) -> Vec<String> {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|(_, entry)| std::cmp::Reverse(entry.revision));
        entries.into_iter().skip(kept).map(|(name, _)| name).collect()
    }
    let team = access.team()?;
    for name in surplus(team.list(&builds::ALL).await?, BUILDS_KEPT) {
        team.delete(&builds::ALL.key(name)).await?;
    }
    for id in surplus(team.list(&HUNTS).await?, HUNTS_KEPT) {
        if Survey::take(access).await?.loans.iter().all(|loan| loan.hunt.as_str() != id) {
            super::manage::forget(&access.store, &access.credentials.team()?, &id.parse()?).await?;
        }
    }
    Ok(())
}
