//! A user's claim on machines, from joining the queue until the run's controllers take it over.
//!
//! Teams can't write claims, so an agent does it for them. Any agent will do, and if it stops
//! answering we ask another.

use std::time::Duration;

use anyhow::Context;
use fleet::{Access, Claim, Machine, Queue, RunId, Turn};
use rand::seq::SliceRandom;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tracing::warn;

use crate::Agent;
use crate::request::RESTARTED;

const POLL: Duration = Duration::from_secs(1);
const AGENTS_TRIED: usize = 8;

/// Keeps the claim alive until it is dropped. After that the claim lasts while any agent hosts one
/// of the run's controllers, and for [`Claim::TERM`] more.
pub struct Reservation {
    pub agents: Vec<Agent>,
    _renewing: AbortOnDropHandle<()>,
}

impl Reservation {
    /// Claims machines for the run, and tells `waiting` whenever its place in the queue changes.
    pub async fn wait(
        access: &Access,
        run: &RunId,
        machines: usize,
        mut waiting: impl FnMut(Queue),
    ) -> anyhow::Result<Self> {
        let mut clerk = Clerk::new(access, run);
        clerk.ask(|agent| async move { agent.enqueue(machines).await }).await?;
        let renewing = AbortOnDropHandle::new(tokio::spawn(clerk.clone().keep_renewing()));
        let mut told = None;
        loop {
            match clerk.ask(|agent| async move { agent.take_turn().await }).await? {
                Turn::Granted(machines) => {
                    let agents = machines.iter().map(|machine| Agent::new(access, run, machine)).collect();
                    return Ok(Self { agents, _renewing: renewing });
                }
                Turn::Waiting(queue) if told.replace(queue) != Some(queue) => waiting(queue),
                Turn::Waiting(_) => {}
            }
            sleep(POLL).await;
        }
    }

    /// Frees a run's machines, or its place in the queue, at once.
    pub async fn release(access: &Access, run: &RunId) -> anyhow::Result<()> {
        Clerk::new(access, run).ask(|agent| async move { agent.release().await }).await
    }
}

/// Whichever agent answered last.
#[derive(Clone)]
struct Clerk {
    access: Access,
    run: RunId,
    agent: Option<Agent>,
}

impl Clerk {
    fn new(access: &Access, run: &RunId) -> Self {
        Self { access: access.clone(), run: run.clone(), agent: None }
    }

    async fn ask<T, F>(&mut self, request: impl Fn(Agent) -> F) -> anyhow::Result<T>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        let mut untried = Vec::new();
        let mut tries = 0;
        loop {
            let agent = match self.agent.take() {
                Some(agent) => agent,
                None => self.another(&mut untried).await?,
            };
            let answer = request(agent.clone()).await;
            tries += 1;
            if !answer.as_ref().is_err_and(is_silent) || tries == AGENTS_TRIED {
                self.agent = Some(agent);
                return answer;
            }
        }
    }

    async fn another(&self, untried: &mut Vec<Machine>) -> anyhow::Result<Agent> {
        if untried.is_empty() {
            *untried = self.access.machines().await?;
            untried.shuffle(&mut rand::rng());
        }
        let machine = untried.pop().context("the fleet has no machines: start `faultline agent` on some")?;
        Ok(Agent::new(&self.access, &self.run, &machine))
    }

    async fn keep_renewing(mut self) {
        loop {
            sleep(Claim::TERM / 8).await;
            if let Err(error) = self.ask(|agent| async move { agent.renew().await }).await {
                warn!("can't renew the claim of run {}: {error:#}", self.run);
            }
        }
    }
}

/// Whether another agent may do better: this one did not answer, or is no longer the one that we knew.
fn is_silent(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(wire::Error::Refused(why)) => why == RESTARTED,
        _ => true,
    }
}
