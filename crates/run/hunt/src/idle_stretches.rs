//! Decides which of a simulated hunt's runs leave the store idle for minutes.
//!
//! An idle second costs a fifth to a twentieth of a loaded one, and the more nodes, the more. So stretches come by the hunt's
//! seconds of load, and take about a quarter of its CPU. The first run has none, since most bugs need no timer.
//! journal/idle-stretches.md has the measurements.

use std::time::Duration;

use plan::Plan;

/// One stretch comes for so much load for each node.
const LOAD_PER_NODE: Duration = Duration::from_secs(20);
const FEWEST_NODES: u16 = 3;
/// They take turns, and the longest comes late. Each is a little longer than a common timeout.
const LENGTHS_S: [u64; 5] = [630, 320, 320, 320, 320];

/// Sets `faults.idle` for the run of the hunt's seed with this `index`, unless the plan has set it or keeps its load.
pub(crate) fn add_idle_stretch(plan: &mut Plan, index: u64) {
    let period = LOAD_PER_NODE * plan.store.nodes.max(FEWEST_NODES).into();
    let share = plan.workload.duration.div_duration_f64(period);
    let [before, after] = [index, index + 1].map(|runs| (runs as f64 * share) as usize);
    // The plan's scripts may have been timed against each other.
    let may_vary = plan.engine.is_simulated() && plan.workload.vary && plan.faults.scripts.is_empty();
    if may_vary && index > 0 && after > before {
        plan.faults.idle.get_or_insert(Duration::from_secs(LENGTHS_S[after % LENGTHS_S.len()]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds for which each of a hunt's first eight runs is to be idle.
    fn stretches(nodes: u16, fields: &str) -> Vec<u64> {
        let store =
            format!("store = {{ nodes = {nodes}, port = 1, command = ['db'], adapter.kind = 'refstore' }}");
        let text = format!("{store}\nworkload.duration = '60s'\n{fields}");
        let of_run = |index| {
            let mut plan = Plan::parse(&text, "plan.toml".as_ref(), &Default::default()).unwrap();
            add_idle_stretch(&mut plan, index);
            plan.faults.idle.unwrap_or_default().as_secs()
        };
        (0..8).map(of_run).collect()
    }

    #[test]
    fn stretches_come_by_the_seconds_of_load_and_more_rarely_with_more_nodes() {
        assert_eq!(stretches(3, "engine = 'simulated'"), [0, 320, 320, 320, 630, 320, 320, 320]);
        assert_eq!(stretches(6, "engine = 'simulated'"), [0, 320, 0, 320, 0, 320, 0, 320]);
    }

    #[test]
    fn a_real_run_has_none_and_a_plan_can_refuse_them() {
        for fields in
            ["", "engine = 'simulated'\nfaults.idle = '0s'", "engine = 'simulated'\nworkload.vary = false"]
        {
            assert_eq!(stretches(3, fields), [0; 8]);
        }
    }
}
