//! The one model of an export whose segments were each checked with their own times of faults.

use history::{ClockJumps, GroupModel, Model, Restores, eventual, log};

/// The rules for the keys of two segments together, if there are such. A segment's restores and clock jumps lie outside the
/// time of the other's keys, and so excuse nothing of those.
pub(super) fn joined(one: Model, other: Model) -> Option<Model> {
    match (one.group(), other.group()) {
        _ if one == other => Some(one),
        (Some(GroupModel::Eventual(one)), Some(GroupModel::Eventual(other))) => {
            let restores_unknown = one.restores_unknown || other.restores_unknown;
            let restores = match restores_unknown {
                true => Restores::default(),
                false => Restores::new([one.restores.as_slice(), other.restores.as_slice()].concat())?,
            };
            let [one, other] = [one, other].map(|it| eventual::Settings { restores_unknown, restores, ..it });
            (one == other).then(|| one.into())
        }
        (Some(GroupModel::Log(one)), Some(GroupModel::Log(other))) => {
            let clock_jumps =
                ClockJumps::new([one.clock_jumps.as_slice(), other.clock_jumps.as_slice()].concat());
            let [one, other] = [one, other].map(|it| log::Settings { clock_jumps, ..it });
            (one == other).then(|| one.into())
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use history::{ClockJump, Restore, Time};

    use super::*;

    #[test]
    fn segments_with_different_restores_or_jumps_share_one_model() {
        let restored = |times: &[i64], restores_unknown| {
            let restores =
                times.iter().map(|&at| Restore { backup: Time(at), from: Time(at), until: Time(at) });
            let restores = Restores::new(restores.collect()).unwrap();
            Model::from(eventual::Settings { restores, restores_unknown, ..Default::default() })
        };
        let jumped = |times: &[i64]| {
            let jumps = times.iter().map(|&at| ClockJump { from: Time(at), until: Time(at), by: 1 });
            Model::from(log::Settings { clock_jumps: ClockJumps::new(jumps.collect()), ..Default::default() })
        };
        assert_eq!(joined(restored(&[9], false), restored(&[1], false)), Some(restored(&[1, 9], false)));
        assert_eq!(joined(restored(&[9], false), restored(&[], true)), Some(restored(&[], true)));
        assert_eq!(joined(jumped(&[9]), jumped(&[1])), Some(jumped(&[1, 9])));
        assert_eq!(joined(jumped(&[9]), Model::Register), None);
    }
}
