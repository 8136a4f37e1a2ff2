//! Which request goes where, and who may make it.
//!
//! The team is always taken from the caller's certificate and never from a request, so there is no
//! way to even name another team's run. Only `DeleteRun` names a team, for the operator's sake, and
//! the requests with which agents restore an archive and the operator reads a result.

use std::convert::Infallible;
use std::io::SeekFrom;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use blake3::Hash;
use coordination::{Claim, Coordinator, Key, Loan, Role, RoleKind, RunId, Team};
use rpc::{Connection, Identity, Listener, Request, Router};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt};

use super::host::Host;
use super::hosted_run::HostedRun;
use super::{ArchiveStore, blocking, folder, hunt_runs, reserve, upkeep};
use crate::RelativePath;
use crate::archive::{MAX_MANIFEST_BYTES, Staging, is_needed_for_result};
use crate::hunting::{Borrow, EndLoan, HandIn, ListRuns, TakeShare};
use crate::request::*;
use crate::reservation::{Survey, TakeSurvey};
use crate::transfer::{Keep, Message, Transfer, TransferRequest};

/// The names of about 60,000 files of a record.
const MAX_TEAM_LISTING_BYTES: u64 = 4 << 20;

pub async fn serve(host: &Arc<Host>, listener: &Listener) -> Infallible {
    listener.serve_with_links(router(host), |connection| transfer(host.clone(), connection)).await
}

fn router(host: &Arc<Host>) -> Router<Host> {
    let survey =
        |host: Arc<Host>, peer, TakeSurvey| async move { Survey::for_peer(&host.store(), &peer).await };
    let delete = |host: Arc<Host>, peer: Identity, DeleteRun(team, run)| async move {
        ensure!(
            peer == Identity::Operator || peer == Identity::Team(team.clone()),
            "that run does not belong to {peer}"
        );
        host.delete(&team, &run).await
    };
    let attempts = |host: Arc<Host>, peer, ListAttempts(team, run)| async move {
        may_read_archive(&peer, &team)?;
        host.archive_store()?.attempts(&team, &run).await
    };
    let files = |host: Arc<Host>, peer, ListArchivedFiles(team, run, attempt)| async move {
        may_read_archive(&peer, &team)?;
        let (max_bytes, _room) = match peer {
            Identity::Agent => (MAX_MANIFEST_BYTES, None),
            _ => (
                MAX_TEAM_LISTING_BYTES,
                Some(host.memory.admit_restore(&team, MAX_TEAM_LISTING_BYTES).await?),
            ),
        };
        host.archive_store()?.files_of(&team, &run, &attempt, max_bytes).await
    };
    let restore = |host: Arc<Host>, peer, RestoreCopy(team, run, depth)| async move {
        may_read_archive(&peer, &team)?;
        upkeep::restore(&host, &team, &run, depth).await
    };
    let router = Router::new(host.clone()).paced_by(delay).on_from(attempts).on_from(files).on_from(restore);
    Routes(host.store().offer(router.on_from(survey).on_from(delete)))
        .for_team(|host, team, _, Describe| async move { host.describe(&team, &sandbox::Ability::ALL).await })
        .for_team(|host, team, _, DescribeFor(needed)| async move { host.describe(&team, &needed).await })
        .for_team(
            |host, team, run, MeasureDisk| async move { reserve::disk_use(&host.config, &team, &run).await },
        )
        .for_team(|host, team, run, Enqueue(wanted, needs)| async move {
            Claim::enqueue(&host.store(), &Claim::waiting(team, run, wanted, needs)).await
        })
        .for_team(|host, team, run, Requeue(avoid)| async move {
            Claim::requeue(&host.store(), &team, &run, avoid).await
        })
        .for_team(|host, team, run, TakeSpare(keep)| async move {
            Claim::take_spare(&host.store(), &team, &run, &keep).await
        })
        .for_team(|host, team, run, SavedExits(node)| async move {
            host.hosted_run(&team, &run).await?.saved_exits(node).await
        })
        .for_team(|host, team, run, Recheck| async move { host.recheck(&team, &run).await })
        .for_team(|host, team, run, BadPaths| async move { host.bad_paths(&team, &run).await })
        .for_team(
            |host, team, run, TakeTurn| async move { Claim::take_turn(&host.store(), &team, &run).await },
        )
        .for_team(|host, team, run, Renew| async move {
            Claim::renew(&host.store(), &Claim::find(&host.store(), &team, &run).await?).await
        })
        .for_team(|host, team, run, Release| async move { Claim::release(&host.store(), &team, &run).await })
        .for_team(|host, team, run, Admit(nodes)| async move { host.admit(&team, &run, nodes).await })
        .for_team(|host, _, _, OfferArchive(bytes)| async move {
            host.archive_store()?.check_room(bytes, host.config.reserve)?;
            Ok(host.archive_store()?.directory.is_none())
        })
        .for_team(|host, team, run, LinkStaged(attempt, files)| async move {
            blocking(move || link_staged(&host, &team, &run, &attempt, &files)).await
        })
        .for_team(|host, team, run, ListFiles(within)| async move {
            blocking(move || folder::list(&host.config.folders.run(&team, &run), &within)).await
        })
        .for_team(|host, team, hunt, TakeShare(demand)| async move {
            Loan::take_share(&host.store(), &team, &hunt, &demand).await
        })
        .for_team(|host, team, hunt, EndLoan| async move { Loan::release(&host.store(), &team, &hunt).await })
        .for_team(|host, team, hunt, Borrow(files)| async move {
            host.lend(&team, &hunt).await?.lacking(files).await
        })
        .for_team(|host, team, hunt, start| async move { host.start_hunter(&team, &hunt, start).await })
        .for_team(|host, team, hunt, it| async move {
            host.hosted_hunt(&team, &hunt).await?.open_cluster(it).await
        })
        .for_team(|host, team, hunt, it| async move {
            host.hosted_hunt(&team, &hunt).await?.cluster_ending(it).await
        })
        .for_team(|host, team, hunt, it| async move {
            host.hosted_hunt(&team, &hunt).await?.open_simulation(it).await
        })
        .for_team(|host, team, hunt, it| async move { host.hosted_hunt(&team, &hunt).await?.supervise(it) })
        .for_team(
            |host, team, hunt, it| async move { host.hosted_hunt(&team, &hunt).await?.watch_supervisor(it) },
        )
        .for_team(|host, team, hunt, it| async move {
            host.hosted_hunt(&team, &hunt).await?.close_cluster(it).await
        })
        .for_team(|host, team, hunt, HandIn(numbers)| async move {
            host.hosted_hunt(&team, &hunt).await?.hand_in(numbers).await
        })
        .for_team(|host, team, hunt, ListRuns { in_bucket }| async move {
            hunt_runs::list(&host.config, &team, &hunt, in_bucket).await
        })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.connect(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.lacking(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.install(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.unpack(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.add_node(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.statuses(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.status(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.take_trace(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.await_firing(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.check_health(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.measure_cpu(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.surviving_state(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.date_logs(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.save_disk(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.keep_evidence(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.stop_tracing(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.save_final_disk(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.export_shared(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.import_shared(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.act(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.probe(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.set_network(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.probe_network(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.start(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.stop(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.processes(request).await })
        .for_hosted_run(|hosted_run, request| async move { hosted_run.cost(request).await })
        .for_hosted_run(|_, DescribeSimulation| async move { bail!("this run is not simulated") })
        .0
}

/// A bucket takes only uploads.
fn link_staged(
    host: &Host,
    team: &Team,
    run: &RunId,
    attempt: &RelativePath,
    files: &[(RelativePath, Hash)],
) -> anyhow::Result<Vec<bool>> {
    let (config, store) = (&host.config, host.archive_store()?);
    let directory = store.directory.as_ref().context("this machine's archive is a bucket")?;
    config.keep_private()?;
    let copy = attempt.in_archive(&directory.join(format!("{team}/{run}")));
    let has_room = || store.check_room(0, config.reserve).is_ok();
    Staging::of(&config.folders.run(team, run)).link_into_archive(files, &copy, has_room)
}

/// A local agent serves only one team.
fn delay(host: &Host, peer: &Identity) -> Duration {
    match peer {
        Identity::Team(team) if host.config.folders.is_fleet() => host.call_rates.delay(team),
        _ => Duration::ZERO,
    }
}

fn may_read_archive(peer: &Identity, team: &Team) -> anyhow::Result<()> {
    ensure!(
        *peer == Identity::Agent || *peer == Identity::Team(team.clone()),
        "that run does not belong to {peer}"
    );
    Ok(())
}

struct Routes(Router<Host>);

impl Routes {
    /// A request that any team may make, about its own runs.
    fn for_team<R: Request, F>(self, handler: fn(Arc<Host>, Team, RunId, R) -> F) -> Self
    where
        F: Future<Output = anyhow::Result<R::Reply>> + Send + 'static,
    {
        Self(self.0.on_from(
            move |host: Arc<Host>, peer, ForRun { run, incarnation, request, .. }| async move {
                ensure!(incarnation == host.machine.incarnation, RESTARTED);
                handler(host, peer.into_team()?, run, request).await
            },
        ))
    }

    /// A request that only the run that holds this machine may make.
    fn for_hosted_run<R: Request, F>(self, handler: fn(Arc<HostedRun>, R) -> F) -> Self
    where
        F: Future<Output = anyhow::Result<R::Reply>> + Send + 'static,
    {
        Self(self.0.on_from(
            move |host: Arc<Host>, peer, ForRun { run, incarnation, command, request }| async move {
                ensure!(incarnation == host.machine.incarnation, RESTARTED);
                let hosted_run = host.hosted_run(&peer.into_team()?, &run).await?;
                let _in_command = match command {
                    Some(command) => Some(hosted_run.fences.pass(command).await?),
                    None => None,
                };
                handler(hosted_run.clone(), request).await
            },
        ))
    }
}

async fn transfer(host: Arc<Host>, connection: Connection) -> anyhow::Result<()> {
    let peer = connection.peer.clone();
    let mut transfer = Transfer(connection.into_link());
    match carry_out(&host, peer, &mut transfer).await {
        Ok(()) => Ok(()),
        Err(error) => transfer.send_message(Message::Failed(format!("{error:#}"))).await,
    }
}

async fn carry_out(host: &Host, peer: Identity, transfer: &mut Transfer) -> anyhow::Result<()> {
    let Message::TransferRequest(order) = transfer.receive_message().await? else {
        bail!("a transfer must start with a request")
    };
    let _room = match (&peer, &order) {
        // A team can have any number of agents restore from this one.
        (Identity::Team(team), _)
        | (Identity::Agent | Identity::Operator, TransferRequest::Replicate { team, .. }) => {
            Some(host.memory.admit_transfer(team, &order).await?)
        }
        _ => None,
    };
    match permit(host, peer, order).await? {
        Task::Send(path) => {
            let file = File::open(path).await.context("there is no such file")?;
            transfer.send_message(Message::Ready).await?;
            transfer.send_file(file).await.map(drop)
        }
        Task::SendPart(path, range) => {
            let mut file = File::open(path).await.context("there is no such file")?;
            file.seek(SeekFrom::Start(range.start)).await?;
            transfer.send_message(Message::Ready).await?;
            transfer.send(file.take(range.end.saturating_sub(range.start))).await.map(drop)
        }
        Task::Receive(path, keep) => {
            transfer.send_message(Message::Ready).await?;
            transfer.receive_file(&path, keep).await
        }
        Task::Deposit(name, context) => {
            let config = host.config.clone();
            blocking(move || config.keep_private()).await?;
            host.archive_store()?.deposit(name, host.config.reserve, transfer, is_still_held(context)).await
        }
        Task::Withdraw(name) => host.archive_store()?.withdraw(name, transfer).await,
    }
}

async fn is_still_held(context: Option<(Coordinator, Key<Role>)>) -> anyhow::Result<()> {
    let Some((store, key)) = context else { return Ok(()) };
    store.get(&key).await?.map(drop).context("this controller has been replaced")
}

enum Task {
    Send(PathBuf),
    SendPart(PathBuf, Range<u64>),
    Receive(PathBuf, Keep),
    Deposit(object_store::path::Path, Option<(Coordinator, Key<Role>)>),
    Withdraw(object_store::path::Path),
}

async fn permit(host: &Host, peer: Identity, order: TransferRequest) -> anyhow::Result<Task> {
    let folders = &host.config.folders;
    match order {
        TransferRequest::Read { run, path } => {
            Ok(Task::Send(path.under(&folders.run(&peer.into_team()?, &run))))
        }
        TransferRequest::ReadPart { run, path, range } => {
            Ok(Task::SendPart(path.under(&folders.run(&peer.into_team()?, &run)), range))
        }
        TransferRequest::PutContent { run, hash } => {
            let team = peer.into_team()?;
            if host.hosted_hunt(&team, &run).await.is_err() {
                host.hosted_run(&team, &run).await?;
            }
            Ok(Task::Receive(host.config.cache(&team).path(&hash), Keep::Content(hash)))
        }
        TransferRequest::Deposit { run, path, controller } => {
            let team = peer.into_team()?;
            let context = |name| (host.store().of_run(&team, &run), Role::key(RoleKind::Controller, &name));
            Ok(Task::Deposit(ArchiveStore::name(&team, &run, &path), controller.map(context)))
        }
        TransferRequest::Withdraw { run, path } => {
            Ok(Task::Withdraw(ArchiveStore::name(&peer.into_team()?, &run, &path)))
        }
        TransferRequest::Replicate { team, run, path } => {
            ensure!(
                peer == Identity::Agent || peer == Identity::Operator && is_needed_for_result(&path),
                "only agents may fetch from each other"
            );
            Ok(Task::Withdraw(ArchiveStore::name(&team, &run, &path)))
        }
        TransferRequest::GetContent { team, hash } => {
            ensure!(peer == Identity::Agent, "only agents may fetch from each other");
            Ok(Task::Send(host.config.cache(&team).path(&hash)))
        }
    }
}
