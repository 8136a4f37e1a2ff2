//! Repeating a download that a busy registry refused, or that broke off.

use std::time::Duration;
use std::{fmt, io, thread};

use anyhow::Result;
use tracing::warn;

const ATTEMPTS: u32 = 6;
/// It doubles with each attempt, so five waits take 15.5 s.
const FIRST_WAIT: Duration = Duration::from_millis(500);
/// A registry that asks for a longer wait has a quota of hours, so the pull fails at once.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// A failure that may not recur.
#[derive(Debug)]
pub struct Transient {
    pub why: String,
    /// The wait that the registry asked for.
    pub retry_after: Option<Duration>,
}

impl Transient {
    pub fn new(why: impl Into<anyhow::Error>) -> Transient {
        Transient { why: format!("{:#}", why.into()), retry_after: None }
    }

    fn within(error: &anyhow::Error) -> Option<&Transient> {
        error.downcast_ref().or_else(|| error.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref())
    }
}

impl fmt::Display for Transient {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.why)
    }
}

impl std::error::Error for Transient {}

/// Calls `attempt` until it succeeds, or fails with anything but a [`Transient`], or has failed [`ATTEMPTS`] times.
pub fn with_retries<T>(attempt: impl FnMut() -> Result<T>) -> Result<T> {
    retry(attempt, thread::sleep)
}

fn retry<T>(mut attempt: impl FnMut() -> Result<T>, mut sleep: impl FnMut(Duration)) -> Result<T> {
    for failures in 0..ATTEMPTS - 1 {
        let error = match attempt() {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        let wait = Transient::within(&error).map(|it| it.retry_after.unwrap_or(FIRST_WAIT * (1 << failures)));
        let Some(wait) = wait.filter(|&wait| wait <= MAX_WAIT) else { return Err(error) };
        warn!("{error:#}; trying again in {wait:?}");
        sleep(wait);
    }
    attempt()
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    fn waits_in_ms(error: impl Fn() -> anyhow::Error) -> Vec<u128> {
        let mut waits = Vec::new();
        retry::<()>(|| Err(error()), |wait| waits.push(wait.as_millis())).unwrap_err();
        waits
    }

    #[test]
    fn only_a_transient_failure_is_retried_and_not_for_ever() {
        let busy =
            |seconds| Transient { why: "busy".into(), retry_after: Some(Duration::from_secs(seconds)) };
        let broken = || io::Error::other(Transient::new(anyhow!("reset")));
        assert_eq!(waits_in_ms(|| anyhow!(broken()).context("blob")), [500, 1000, 2000, 4000, 8000]);
        assert_eq!(waits_in_ms(|| busy(3).into()), [3000; 5]);
        assert_eq!(waits_in_ms(|| busy(3600).into()), [0; 0]);
        assert_eq!(waits_in_ms(|| io::Error::other("disk full").into()), [0; 0]);
    }
}
