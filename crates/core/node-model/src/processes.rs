//! How evidence names a node's processes.

use fault_protocol::{Circumstance, Evidence, State};

/// The evidence of a kill. `earlier` is the store's state if it was not alive, and `dead` the probe that followed. `fate` is what
/// became of the `victims`, as in "killed".
pub fn evidence_of_kill(
    earlier: Option<State>,
    victims: Vec<String>,
    fate: &str,
    dead: Evidence,
) -> Evidence {
    match earlier {
        Some(state) => Evidence::unconfirmed(format!("there was nothing to kill: {}", state.describe()))
            .with(Circumstance::NothingToKill),
        None if !dead.confirmed => dead,
        None if victims.is_empty() => Evidence::confirmed(format!("killed at once; {}", dead.detail)),
        None => Evidence::confirmed(format!("{} {fate}; {}", describe_names(victims), dead.detail)),
    }
}

/// As in `3 processes (etcd, sh)`.
pub fn describe_names(mut names: Vec<String>) -> String {
    let count = names.len();
    names.sort_unstable();
    names.dedup();
    names.truncate(4);
    format!("{count} {} ({})", if count == 1 { "process" } else { "processes" }, names.join(", "))
}
