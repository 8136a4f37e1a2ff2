//! How soon a guard must look again at a resource that a run may use up.

use std::time::Duration;

/// About as fast as one core can touch new pages, or write to a file.
const BYTES_PER_CORE_SECOND: f64 = 2e9;
const MAX_INTERVAL: Duration = Duration::from_secs(1);

/// The least time in which so many `cores` could take the `spare` bytes, but no less than `least`.
pub fn time_to_use(spare: u64, cores: usize, least: Duration) -> Duration {
    Duration::from_secs_f64(spare as f64 / BYTES_PER_CORE_SECOND / cores as f64).clamp(least, MAX_INTERVAL)
}

/// The cores that this agent's children may use, whatever number it announces.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(usize::MAX, usize::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guard_looks_again_before_the_cores_could_have_used_what_is_left() {
        let millis = |(spare, cores)| time_to_use(spare, cores, Duration::from_millis(50)).as_millis();
        let cases = [(0, 1), (1_000_000_000, 1), (1_000_000_000, 4), (u64::MAX, 1)];
        assert_eq!(cases.map(millis), [50, 500, 125, 1000]);
    }
}
