//! A run on this machine: a one-machine fleet that lasts as long as the command.

use std::time::SystemTime;

use agent::{Bundle, Local, Reservation};
use anyhow::Result;
use controller::{Mode, Unfit, follow_violations};
use coordination::{Access, RunId};
use plan::Plan;
use sandbox::health::{Monitor, Report};
use verdict::{Facts, HostProblem, RunDir, RunResult};

use super::hold;
use super::interrupts::Interrupts;
use super::runner::Options;
use super::salvage::{agreed_facts, latest_facts, salvage, save_manifest, seal};
use super::watch::{Ending, watch};

/// The agent of one run on this machine. A hunter has no privileges, so the machine's agent starts that for it.
pub trait PrivateAgent {
    /// With the plan's files, if the agent has them already.
    fn access(&self) -> (Access, Option<Bundle>);
    /// As [`Local::died`].
    async fn died(&mut self) -> anyhow::Error;
    async fn stop(self) -> Result<()>;
}

impl PrivateAgent for Local {
    fn access(&self) -> (Access, Option<Bundle>) {
        (self.access.clone(), None)
    }

    async fn died(&mut self) -> anyhow::Error {
        self.died().await
    }

    async fn stop(self) -> Result<()> {
        self.stop().await
    }
}

pub async fn run(plan: Plan, id: &RunId, options: &Options, run_dir: &RunDir) -> Result<RunResult> {
    let mut measurement = None;
    let start = async {
        let agent = Local::start(&std::env::current_exe()?, run_dir.folder()).await?;
        if let Some(meter) = &options.code_coverage {
            match meter.begin(&plan, id, &agent).await {
                Ok(begun) => measurement = Some((meter, begun)),
                Err(error) => return agent.stop().await.and(Err(error)),
            }
        }
        Ok(agent)
    };
    let mut result = run_on(start, plan.clone(), id, options, run_dir).await?;
    if let Some((meter, measurement)) = measurement {
        meter.end(measurement, &mut result, run_dir).await;
    }
    Ok(result)
}

pub async fn run_on(
    start: impl Future<Output = Result<impl PrivateAgent>>,
    plan: Plan,
    id: &RunId,
    options: &Options,
    run_dir: &RunDir,
) -> Result<RunResult> {
    // The agent monitors the machine too, but a problem there can kill the agent before it reports it.
    let health = Monitor::start(&[run_dir.folder().to_owned()])?;
    conduct(start, plan, id, options, run_dir, &health).await.map_err(|error| match health.check().first() {
        Some(Report { problem, .. }) if !error.is::<Unfit>() => {
            error.context(format!("machine {} {problem}", Local::MACHINE))
        }
        _ => error,
    })
}

async fn conduct(
    start: impl Future<Output = Result<impl PrivateAgent>>,
    plan: Plan,
    id: &RunId,
    options: &Options,
    run_dir: &RunDir,
    health: &Monitor,
) -> Result<RunResult> {
    let mut interrupts = Interrupts::catch(Mode::Local, Some(options.cancel.clone()))?;
    let mut facts = Facts::new(id.to_string(), plan.clone(), SystemTime::now(), 1);
    let mut local = start.await?;
    let (access, cached) = local.access();
    let (mut agreed, so_far) = (None, tokio::sync::watch::Sender::default());
    let run_to_end = async {
        let (store, reservation) = (access.run(id)?, Reservation::wait(&access, id, 1, |_| ()).await?);
        let run_spec =
            controller::provision(&plan, options.on_failure, &store, &reservation.agents, cached.as_ref())
                .await?;
        // Save the facts now, so that even a run that is killed leaves a folder that can be checked.
        run_dir.save_facts(&facts)?;

        let ending = tokio::select! {
            biased;
            never = follow_violations(&store, &access.dialer, &so_far) => match never {},
            ending = watch(&store, &plan, Some(&mut interrupts), options) => ending,
        };
        if let Ok(ending @ (Ending::Broken(_) | Ending::Leaderless(_))) = &ending {
            tokio::select! {
                biased;
                manifest = seal(ending, &access, id, &run_spec) => save_manifest(manifest, run_dir),
                () = interrupts.next_signal() => {}
            }
            agreed = agreed_facts(id, &run_spec, &store).await;
        }
        anyhow::Ok(ending.unwrap_or_else(|error| Ending::Broken(error.to_string())))
    };
    let ending = tokio::select! {
        ending = run_to_end => ending,
        death = local.died() => Ok(Ending::Broken(format!("{death:#}"))),
    };
    if options.holds_cluster
        && matches!(ending, Ok(Ending::Done))
        && !interrupts.has_had_signal
        && let Some(result) =
            run_dir.result().ok().filter(|it| it.run_verdict.verdict() != verdict::Verdict::Pass)
    {
        if let Err(error) = hold::leave_nodes_alone(&access, id).await {
            tracing::warn!("the tester may still act on the nodes: {error:#}");
        }
        options.say(hold::instructions(id, &result));
        tokio::select! {
            () = interrupts.next() => {}
            _ = local.died() => {}
        }
    }
    local.stop().await?;
    std::fs::remove_dir_all(run_dir.folder().join(controller::WORK)).ok();

    match ending? {
        Ending::Done => {
            run_dir.remove_confirmed();
            run_dir.result()
        }
        Ending::Broken(why) | Ending::Leaderless(why) => {
            facts =
                latest_facts(run_dir, agreed, so_far.borrow().clone(), || Some(facts)).expect("one is given");
            facts.problems.push(why.into());
            for Report { problem, .. } in health.check() {
                facts.hosts.record(Local::MACHINE, HostProblem { problem, after: None, until: None });
            }
            salvage(&facts, run_dir)
        }
    }
}
