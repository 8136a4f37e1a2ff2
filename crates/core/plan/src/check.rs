//! Check commands: a team's own tests of the whole cluster, such as a comparison of its replicas.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::rules::{Checked, require};
use crate::{CommandTemplate, Plan, PlanError, Topology};

const LONGEST: Duration = Duration::from_secs(3600);

/// A command that exits with 0 if the cluster is as it should be. It runs on a client's machine before the first fault,
/// whenever the store has recovered, and once the load has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Check {
    /// Exits with 0 if the cluster is correct. Its `node` is the first that serves clients.
    pub run: CommandTemplate,
    /// Only in the stored plans of earlier versions, whose runs read a sample of the saved keys in place of a command.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schemars(extend("readOnly" = true))]
    pub reads: BTreeMap<String, String>,
    /// How long one run of the command may take.
    #[serde(default = "default_timeout", with = "humantime_serde")]
    #[schemars(with = "String")]
    pub timeout: Duration,
    /// How long the command may keep failing, as while replicas catch up.
    #[serde(default, with = "humantime_serde")]
    #[schemars(with = "String")]
    pub settle: Duration,
}

impl Check {
    /// The exit code of a check whose `reads` were answered wrongly. That is the store's doing, even before any fault.
    pub const WRONG_VALUE: u8 = 3;
}

fn default_timeout() -> Duration {
    Duration::from_secs(30)
}

impl Plan {
    /// The command of the check with this `name`, for the cluster as it is.
    pub fn check_command(
        &self,
        name: &str,
        topology: &Topology,
        address_of: fn(history::NodeId) -> Ipv4Addr,
    ) -> Result<Vec<String>, PlanError> {
        let node = topology.serving(&self.store).first().copied().unwrap_or(history::NodeId(0));
        self.renderer(node, topology, address_of).check(name)
    }
}

pub(crate) fn validate(plan: &Plan) -> Checked {
    for (name, check) in &plan.store.checks {
        let field = format!("store.checks.{name}");
        let is_a_word =
            !name.is_empty() && name.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it));
        require!(is_a_word, field, "give the check a name of letters, digits, `-` and `_`");
        let command = plan.check_command(name, &Topology::founded(&plan.store), |_| Ipv4Addr::LOCALHOST)?;
        require!(
            command.is_empty() != check.reads.is_empty(),
            format!("{field}.run"),
            "give the program to run"
        );
        let has_timeout = !check.timeout.is_zero() && check.timeout <= LONGEST;
        require!(has_timeout, format!("{field}.timeout"), "give a time above 0, and of up to 1 hour");
        require!(check.settle <= LONGEST, format!("{field}.settle"), "give a time of up to 1 hour");
    }
    Ok(())
}
