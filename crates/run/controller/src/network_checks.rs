//! Checks the network between a fleet's machines during provisioning, and names the machines that are at fault.

use std::collections::BTreeMap;

use agent::Agent;
use anyhow::Result;
use coordination::MachineName;
use futures::future::try_join_all;
use results::Evidence;

/// Machines that a set-up found at fault, each with the reason.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.iter().map(|(machine, why)| format!("machine {machine} {why}")).collect::<Vec<_>>().join("; "))]
pub(crate) struct BadMachines(pub BTreeMap<MachineName, String>);

/// Has every machine measure loss and delay to every other, through the port of the run's tunnel.
pub(crate) async fn check_paths(agents: &[Agent]) -> Result<()> {
    let from = async |agent: &Agent| {
        let path = |(to, seen)| BadPath { ends: [agent.machine().name.clone(), to], seen };
        anyhow::Ok(agent.bad_paths().await?.into_iter().map(path).collect::<Vec<_>>())
    };
    let bad = blame(try_join_all(agents.iter().map(from)).await?.concat());
    if bad.0.is_empty() { Ok(()) } else { Err(bad.into()) }
}

/// Whether the machine's nodes reach every other node, before any fault.
pub(crate) async fn check_private_network(agent: &Agent) -> Result<()> {
    let Evidence { confirmed, detail, .. } = agent.probe_network(&[], &Default::default()).await?;
    let bad = [(agent.machine().name.clone(), format!("has a bad private network ({detail})"))];
    if confirmed { Ok(()) } else { Err(BadMachines(bad.into()).into()) }
}

#[derive(Clone)]
struct BadPath {
    ends: [MachineName; 2],
    seen: String,
}

/// Takes the machine with the most bad paths until none is left, so that one machine is blamed and not all its peers.
fn blame(mut paths: Vec<BadPath>) -> BadMachines {
    let mut bad = BTreeMap::new();
    loop {
        let count = |machine: &&MachineName| paths.iter().filter(|path| path.ends.contains(machine)).count();
        let Some(worst) = paths.iter().flat_map(|path| &path.ends).max_by_key(count).cloned() else {
            return BadMachines(bad);
        };
        let its: Vec<BadPath> = paths.extract_if(.., |path| path.ends.contains(&worst)).collect();
        let BadPath { ends: [from, to], seen } = &its[0];
        bad.insert(worst, format!("has a bad network ({seen}, from {from} to {to})"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_machines_that_all_bad_paths_share_are_blamed_and_not_their_peers() {
        let pairs =
            (1..=7).flat_map(|from| (1..=7).map(move |to| [from, to])).filter(|[from, to]| from != to);
        let path = |ends: [u8; 2]| BadPath {
            ends: ends.map(|n| format!("m{n}").parse().unwrap()),
            seen: "loss".into(),
        };
        let bad = blame(pairs.filter(|ends| ends.contains(&2) || ends.contains(&5)).map(path).collect());
        assert_eq!(bad.0.keys().map(MachineName::as_str).collect::<Vec<_>>(), ["m2", "m5"]);
    }
}
