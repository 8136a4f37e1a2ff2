//! How a command tells CI of its verdict: the exit code, and a webhook.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, StatusCode, Url, redirect};
use serde::Serialize;
use tracing::warn;
use verdict::{Failure, RunResult, Verdict};

const ATTEMPTS: u32 = 3;
const ATTEMPT_LIMIT: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(next_help_heading = "For CI")]
pub struct CiFlags {
    /// Exit with 0 if the only failures are among the plan's known_failures. The verdict is unchanged.
    // On, a job stays green while a filed bug is open, and fails at a new one; no gain was measured. Off because 0
    // otherwise means a pass, and a new bug with a known signature is hidden. Turn it on in a job that looks for new
    // bugs, and not in one that gates a release. See journal/bugs/L-3-new-anomaly-on-a-known-key.md.
    #[arg(long)]
    allow_known: bool,

    /// POST the verdict to this address, as JSON whose `text` chat services show.
    // On, a team hears of a verdict without opening CI; no gain was measured. Off because it needs an address, and
    // sends the failures there. Set it for a job that nobody watches. No journal entry covers it.
    #[arg(long, env = "FAULTLINE_WEBHOOK", value_name = "URL", hide_env_values = true)]
    webhook: Option<Url>,
}

/// The verdict of one command, however many runs it made.
#[derive(Serialize)]
pub struct Outcome<'a> {
    pub plan: &'a str,
    pub verdict: Verdict,
    /// The verdict without the known failures.
    pub verdict_of_new_failures: Verdict,
    pub runs: usize,
    /// The first failure of each signature.
    pub failures: Vec<&'a Failure>,
    pub folder: &'a Path,
}

impl<'a> Outcome<'a> {
    /// `is_cut_short` if runs that were asked for never reached a verdict.
    pub fn of(plan: &'a str, results: &[&'a RunResult], is_cut_short: bool, folder: &'a Path) -> Outcome<'a> {
        let gravest = |verdict_of: fn(&RunResult) -> Verdict| {
            let verdicts = results.iter().copied().map(verdict_of);
            verdicts.chain(is_cut_short.then_some(Verdict::Invalid)).min().unwrap_or(Verdict::Invalid)
        };
        let failures = results.iter().rev().flat_map(|result| &result.failures);
        let failures: BTreeMap<_, _> = failures.map(|failure| (&failure.signature, failure)).collect();
        Outcome {
            plan,
            verdict: gravest(|result| result.run_verdict.verdict()),
            verdict_of_new_failures: gravest(RunResult::verdict_of_new_failures),
            runs: results.len(),
            failures: failures.into_values().collect(),
            folder,
        }
    }

    fn text(&self) -> String {
        let runs = history::count(self.runs as u64, "run");
        let mut headline = format!("Faultline: {} for {}, from {runs}", self.verdict, self.plan);
        if ![self.verdict, Verdict::Pass].contains(&self.verdict_of_new_failures) {
            headline += &format!("; {} without its known failures", self.verdict_of_new_failures);
        }
        self.failures.iter().fold(headline, |text, failure| format!("{text}\n{}", failure.label()))
    }
}

impl CiFlags {
    /// Announces `outcome`, and gives the code to exit with. A webhook that fails changes nothing.
    pub async fn conclude(&self, outcome: &Outcome<'_>) -> ExitCode {
        if let Some(url) = &self.webhook
            && let Err(error) = post(url, outcome).await
        {
            warn!("could not send the verdict to the webhook: {error:#}");
        }
        let verdict = if self.allow_known { outcome.verdict_of_new_failures } else { outcome.verdict };
        ExitCode::from(verdict.exit_code())
    }
}

async fn post(url: &Url, outcome: &Outcome<'_>) -> Result<()> {
    let mut body = serde_json::to_value(outcome)?;
    body["text"] = outcome.text().into();
    send(url, &body).await
}

async fn send(url: &Url, body: &serde_json::Value) -> Result<()> {
    rpc::install_default_crypto();
    let redirects = redirect::Policy::custom(|attempt| match attempt.status() {
        StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT => {
            redirect::Policy::default().redirect(attempt)
        }
        StatusCode::SEE_OTHER => attempt.stop(),
        status => attempt.error(format!("it answered {status}, which drops the body; give its new address")),
    });
    let client = Client::builder().redirect(redirects).timeout(ATTEMPT_LIMIT).build()?;
    let attempt = async || {
        let request =
            client.post(url.clone()).header(CONTENT_TYPE, "application/json").body(body.to_string());
        // The address is usually a secret.
        request.send().await.and_then(|reply| reply.error_for_status()).map_err(reqwest::Error::without_url)
    };
    for _ in 1..ATTEMPTS {
        match attempt().await {
            Ok(_) => return Ok(()),
            Err(_) => tokio::time::sleep(RETRY_AFTER).await,
        }
    }
    Ok(attempt().await.map(drop)?)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_redirect_that_drops_the_body_is_no_delivery() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let mut start = [0; 10];
                stream.read_exact(&mut start).await.unwrap();
                let status = &str::from_utf8(&start).unwrap().split_once('/').unwrap().1[..3];
                let headers = "location: /200\r\ncontent-length: 0\r\nconnection: close";
                stream
                    .write_all(format!("HTTP/1.1 {status} X\r\n{headers}\r\n\r\n").as_bytes())
                    .await
                    .unwrap();
                stream.read_to_end(&mut Vec::new()).await.ok();
            }
        });
        for (status, is_delivered) in [(307, true), (303, true), (301, false)] {
            let url = format!("http://{address}/{status}").parse().unwrap();
            assert_eq!(send(&url, &"verdict".into()).await.is_ok(), is_delivered, "{status}");
        }
    }
}
