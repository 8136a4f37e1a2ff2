//! Verifies a run whose cluster was replaced, one segment at a time.
//!
//! Each earlier segment is verified against its own `result.json`. What that claims is then taken out of the run's claims,
//! which must have included it, and the rest is verified against the last segment.

use std::path::Path;

use history::segments::{folder_of, key_name};
use serde_json::Value;

use crate::audit::{self, Audit, Limits};
use crate::claims::{Claims, ShownViolation};

pub fn audit(dir: &Path, limits: Limits) -> anyhow::Result<Audit> {
    history::require_plain_files(dir)?;
    let (facts, mut claims) = (identity(dir), load_claims(dir)?);
    let mut earlier = Vec::new();
    for (number, listed) in (1..).zip(&facts.earlier) {
        let folder = folder_of(dir, number);
        let found = identity(&folder);
        let mut audit = Audit::default();
        if found.run != facts.run || found.load["start"] != listed["report"]["start"] {
            audit.object("its folder is missing, or is that of another segment".into());
        } else {
            let own = Claims::load(&folder)?;
            audit = audit::audit(&folder, &own, limits)?;
            claims.take_out(&own, number).into_iter().for_each(|how| audit.object(how.into()));
            claims.violated_earlier += audit.violated;
            if let Some(obstacle) =
                crate::obstacles::first(&folder, true)?.filter(|_| claims.verdict == "pass")
            {
                audit.object(format!(
                    "the run's result.json says pass, but the segment's facts say that {obstacle}"
                ));
            }
        }
        earlier.push(audit);
    }
    let mut all = audit::audit(dir, &claims, limits)?;
    for (number, segment) in (1..).zip(earlier) {
        all.operations += segment.operations;
        all.passed += segment.passed;
        all.violated += segment.violated;
        all.rejected += segment.rejected;
        segment.objections.iter().for_each(|why| all.object(format!("segment {number}: {why}")));
    }
    Ok(all)
}

/// A folder with no history is the likelier mistake, and has the better message.
fn load_claims(dir: &Path) -> anyhow::Result<Claims> {
    Claims::load(dir).or_else(|error| match dir.join(record::Record::FOLDER).is_dir() {
        true => Err(error),
        false => crate::source::read_file(dir, |_, _| Ok(())).and(Err(error)),
    })
}

/// The fields of `facts.json` that tell one segment from another.
#[derive(Default, serde::Deserialize)]
#[serde(default)]
struct Identity {
    run: String,
    load: Value,
    earlier: Vec<Value>,
}

/// A file that can't be read is reported elsewhere.
fn identity(dir: &Path) -> Identity {
    history::read_in(dir, "facts.json")
        .ok()
        .and_then(|json| serde_json::from_slice(&json).ok())
        .unwrap_or_default()
}

impl Claims {
    /// Removes what the run's result says of an earlier `segment`, and returns how it differs from that segment's own.
    fn take_out(&mut self, segment: &Claims, number: usize) -> Option<&'static str> {
        let (keys, theirs) = (&mut self.keys, &segment.keys);
        self.operations = self.operations.wrapping_sub(segment.operations);
        keys.total = keys.total.wrapping_sub(theirs.total);
        keys.passed = keys.passed.wrapping_sub(theirs.passed);
        keys.violated = keys.violated.wrapping_sub(theirs.violated);
        keys.unknown = keys.unknown.wrapping_sub(theirs.unknown);

        let prefix = key_name(number, "");
        let is_its = |shown: &mut ShownViolation| shown.key.starts_with(&prefix);
        let shown = Vec::from_iter(
            self.violations.extract_if(.., is_its).chain(self.further_violations.extract_if(.., is_its)),
        );
        let is_confirmed = |ShownViolation { key, mut witness }| {
            witness
                .iter_mut()
                .filter_map(|op| op.get_mut("key"))
                .for_each(|name| *name = key[prefix.len()..].into());
            segment.violations.iter().chain(&segment.further_violations).any(|own| own.witness == witness)
        };
        let count = |claims: &Claims, verdict: &str| {
            let lasting =
                claims.reasons.iter().filter(|it| it.class != Some(history::ReasonClass::Shortfall));
            lasting.filter(|it| it.verdict == verdict).count()
        };
        // The reasons of an earlier version have no class. One of them is that the segment was cut short.
        let is_unclassed = segment.reasons.iter().all(|reason| reason.class.is_none());
        let is_kept = |verdict: &str| {
            count(self, verdict) + usize::from(is_unclassed && verdict == "invalid")
                >= count(segment, verdict)
        };
        if !shown.into_iter().all(is_confirmed) {
            Some("the run's result.json shows a witness that the segment's does not")
        } else if !segment.reasons.iter().all(|reason| is_kept(&reason.verdict)) {
            Some("the run's result.json lacks one of the segment's reasons against a pass")
        } else {
            None
        }
    }
}
