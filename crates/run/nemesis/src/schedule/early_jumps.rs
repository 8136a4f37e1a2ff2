//! Keeps long forward clock jumps for the last quarter of an at-least-once load.
//!
//! A store may hide a message until the latest time that any of its clocks has shown. So after a jump of minutes, no loss
//! can be proved for as long. A jump of seconds fires most timers early just as well. In a long load, a jump also
//! reaches no further than the load's end, so that the verdict does not wait for it.

use std::time::Duration;

use plan::{Fault, Plan, Script};

const LONGEST: Duration = Duration::from_secs(3);
/// The last quarter of such a load has room for every jump that is drawn by default.
const LONG_LOAD: Duration = Duration::from_secs(30 * 60);

/// Shortens the forward jumps of a `script` that begins with so much `time_left`, unless the plan gives their size.
pub(crate) fn shorten_early_jumps(script: &mut Script, plan: &Plan, time_left: Duration) {
    let longest = match plan.workload.duration {
        duration if time_left > duration / 4 => LONGEST,
        duration if duration >= LONG_LOAD => time_left.max(LONGEST),
        _ => return,
    };
    if !plan.workload.model.properties().redelivers
        || plan.faults.scripts.iter().any(|own| own.name == script.name)
    {
        return;
    }
    for step in script.steps.iter_mut().filter(|step| plan.faults.tuned_size(step.fault.kind()).is_none()) {
        if let Fault::ClockJump { by, .. } | Fault::ClockStrobe { by, .. } = &mut step.fault {
            by.nanos = by.nanos.min(longest.as_nanos() as i64);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    /// What becomes of jumps of +60 s and -60 s, in a load of 60 s whose plan has a script named "own".
    fn jumps(model: &str, name: &str, seconds_left: u64) -> Vec<i64> {
        jumps_in("60s", model, name, seconds_left)
    }

    fn jumps_in(duration: &str, model: &str, name: &str, seconds_left: u64) -> Vec<i64> {
        let step = |by| format!("{{ at = '0s', until = '1s', fault.clock-jump = {by} }}");
        let text = format!(
            "store = {{ nodes = 3, port = 1, command = ['store'], adapter.kind = 'refstore' }}
            workload = {{ model = '{model}', keys = 1, duration = '{duration}' }}
            faults.scripts = [{{ name = 'own', steps = [{}, {}] }}]",
            step("{ nodes = 'n1', by = '+60s' }"),
            step("{ nodes = 'n2', by = '-60s' }")
        );
        let plan = Plan::parse(&text, Path::new("plan.toml"), &Default::default()).unwrap();
        let mut script = Script { name: name.into(), ..plan.faults.scripts[0].clone() };
        shorten_early_jumps(&mut script, &plan, Duration::from_secs(seconds_left));
        let seconds = script.steps.iter().map(|step| match step.fault {
            Fault::ClockJump { by, .. } => by.nanos / 1_000_000_000,
            _ => 0,
        });
        seconds.collect()
    }

    #[test]
    fn no_drawn_jump_outlasts_a_long_at_least_once_load() {
        let forward = |seconds_left| jumps_in("6h", "at-least-once-queue", "drawn", seconds_left)[0];
        assert_eq!([20_000, 5000, 20, 0].map(forward), [3, 60, 20, 3]);
    }

    #[test]
    fn only_a_drawn_jump_forward_early_in_an_at_least_once_load_is_shortened() {
        assert_eq!(jumps("at-least-once-queue", "drawn", 16), [3, -60]);
        assert_eq!(jumps("at-least-once-queue", "drawn", 14), [60, -60]);
        assert_eq!(jumps("at-least-once-queue", "own", 31), [60, -60]);
        assert_eq!(jumps("fifo-queue", "drawn", 31), [60, -60]);
    }
}
