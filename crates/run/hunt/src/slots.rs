//! How many clusters a fleet's machine runs at once. What one needs depends on the store, so it is measured.

/// A machine whose cores are busy for more than this share of the time may starve its runs.
pub const SATURATED: f64 = 0.9;
/// A cluster is added only if the cores would then be busy for less than this share, since a run's peaks exceed its mean.
const COMFORTABLE: f64 = 0.7;

/// The clusters for a machine that has been `busy` for that share of its cores' time with all its `slots` in use.
pub fn next_slots(slots: usize, busy: f64, cores: usize) -> usize {
    let with_one_more = busy * (slots + 1) as f64 / slots as f64;
    (slots + usize::from(with_one_more < COMFORTABLE) - usize::from(busy > SATURATED && slots > 1)).min(cores)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slots_settle_at_what_the_cores_carry() {
        let settled = |cores_each: f64, cores: usize| {
            let busy = |slots| (cores_each * slots as f64 / cores as f64).min(1.0);
            (0..20).fold(cores.div_ceil(2), |slots, _| next_slots(slots, busy(slots), cores))
        };
        assert_eq!([0.2, 1.0, 3.0, 20.0].map(|each| settled(each, 8)), [8, 5, 2, 1]);
        assert_eq!([0.2, 3.0].map(|each| settled(each, 1)), [1, 1]);
        assert_eq!(settled(1.0, 0), 0);
    }
}
