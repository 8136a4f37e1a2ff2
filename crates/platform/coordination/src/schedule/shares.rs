//! Which machines a hunt gets, of those that runs leave. These rules do no I/O.
//!
//! The shares are max-min fair: first between teams, and then between one team's hunts. A hunt takes free machines, and
//! then takes from whoever has at least two more than it. So a machine moves only when that evens the shares, and no
//! hunt needs another's cooperation.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use crate::{Claim, Demand, Loan, Member, Quota};

/// A hunt asks for at least this many machines, so that another can take over from its coordinator.
const MIN_MACHINES: usize = 2;
/// One transaction changes all of their loans.
const MAX_DONORS: usize = 100;

pub(crate) struct Shares<'a> {
    /// Sorted by name.
    pub members: &'a [Member],
    pub claims: &'a [Claim],
    /// That of the team whose hunt is asking.
    pub quota: Option<Quota>,
}

impl Shares<'_> {
    /// Brings `loans[mine]` to its share, and takes from the others what that needs.
    pub fn rebalance(&self, loans: &mut [Loan], mine: usize, demand: &Demand) {
        let held: HashSet<_> = self.claims.iter().flat_map(|claim| &claim.machines).collect();
        let is_usable = |member: &&Member| {
            let (name, needs) = (&member.machine.name, &demand.needs);
            let has_room = member.health.as_ref().is_some_and(|health| needs.lacks_room(health).is_none());
            has_room
                && needs.obstacle(member).is_none()
                && !held.contains(name)
                && !demand.returned.contains(name)
        };
        let usable = self.members.iter().filter(is_usable).map(|member| &member.machine);
        let clusters: HashMap<_, _> =
            usable.clone().map(|machine| (&machine.name, machine.clusters())).collect();

        let team = loans[mine].team.clone();
        let mut machines = std::mem::take(&mut loans[mine].machines);
        // What each loan has left once runs have taken theirs, and the sum for each team.
        let left = |loan: &Loan| loan.machines.iter().filter(|name| !held.contains(name)).count();
        let (mut sizes, mut of_teams) = (Vec::from_iter(loans.iter().map(left)), BTreeMap::<_, usize>::new());
        loans
            .iter()
            .zip(&sizes)
            .for_each(|(loan, size)| *of_teams.entry(loan.team.clone()).or_default() += size);
        let quota = self.quota.map_or(usize::MAX, |quota| quota.machines);
        machines.retain(|name| clusters.contains_key(name));
        machines.sort_by_key(|name| Some(name) != demand.coordinator.as_ref());
        machines.truncate(quota.saturating_sub(of_teams[&team]));

        let lent: HashSet<_> =
            loans.iter().flat_map(|loan| &loan.machines).chain(&machines).cloned().collect();
        // Runs take the first machines by name, so the last are the least likely to be preempted.
        let mut free: Vec<_> =
            usable.map(|machine| machine.name.clone()).filter(|it| !lent.contains(it)).collect();
        let (mut carried, mut donors) =
            (machines.iter().map(|name| clusters[name]).sum::<usize>(), BTreeSet::new());
        while (carried < demand.clusters || machines.len() < MIN_MACHINES) && donors.len() < MAX_DONORS {
            let of_team = of_teams[&team] + machines.len();
            let take_from_another = || {
                let is_richer = |&other: &usize| match loans[other].team == team {
                    true => sizes[other] > machines.len() + 1 && of_team <= quota,
                    false => of_teams[&loans[other].team] > of_team + 1 && of_team < quota,
                };
                let offer = |other: usize| {
                    Some((other, loans[other].machines.iter().rposition(|name| clusters.contains_key(name))?))
                };
                let wealth =
                    |other: usize| (loans[other].team != team, of_teams[&loans[other].team], sizes[other]);
                let offers = (0..loans.len()).filter(is_richer).filter_map(offer);
                let (donor, index) = offers.max_by_key(|(other, _)| wealth(*other))?;
                sizes[donor] -= 1;
                *of_teams.get_mut(&loans[donor].team)? -= 1;
                donors.insert(donor);
                Some(loans[donor].machines.remove(index))
            };
            let Some(name) = free.pop_if(|_| of_team < quota).or_else(take_from_another) else { break };
            carried += clusters[&name];
            machines.push(name);
        }
        loans[mine].machines = machines;
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::schedule::tests::fleet;
    use crate::{Needs, RunId};

    /// Each hunt is its team, and the clusters that it wants.
    struct Hunts {
        members: Vec<Member>,
        claims: Vec<Claim>,
        quota_of_red: Option<Quota>,
        wanted: Vec<usize>,
        loans: Vec<Loan>,
    }

    impl Hunts {
        fn new(machines: usize, hunts: &[(&str, usize)]) -> Hunts {
            let loan =
                |team: &str| Loan { hunt: RunId::random(), team: team.parse().unwrap(), machines: vec![] };
            let (loans, wanted) = hunts.iter().map(|&(team, wanted)| (loan(team), wanted)).unzip();
            Hunts { members: fleet(machines), claims: Vec::new(), quota_of_red: None, wanted, loans }
        }

        fn rebalance(&mut self, hunt: usize) {
            let quota = self.quota_of_red.filter(|_| self.loans[hunt].team.as_str() == "red");
            let demand = Demand { clusters: self.wanted[hunt], ..Demand::default() };
            Shares { members: &self.members, claims: &self.claims, quota }.rebalance(
                &mut self.loans,
                hunt,
                &demand,
            );
            let lent: Vec<_> = self.loans.iter().flat_map(|loan| &loan.machines).collect();
            assert_eq!(lent.len(), HashSet::<_>::from_iter(&lent).len(), "a machine is lent twice");
            assert!(
                !self.loans[hunt].machines.iter().any(|name| self.claims.iter().any(|it| it.holds(name)))
            );
        }

        /// The size of each loan, once the hunts have asked often enough in a random order.
        fn settle(&mut self, seed: u64) -> Vec<usize> {
            let (mut rng, hunts) = (SmallRng::seed_from_u64(seed), self.loans.len());
            (0..40 * hunts).for_each(|_| self.rebalance(rng.random_range(0..hunts)));
            let settled = self.loans.clone();
            (0..hunts).for_each(|hunt| self.rebalance(hunt));
            assert_eq!(self.loans, settled, "machines move for ever");
            settled.iter().map(|loan| loan.machines.len()).collect()
        }
    }

    #[test]
    fn teams_get_equal_shares_however_many_hunts_they_have_and_leave_what_they_do_not_want() {
        for seed in 0..20 {
            let hunts = [("red", 99), ("red", 99), ("red", 99), ("blue", 99), ("green", 4)];
            assert_eq!(Hunts::new(40, &hunts).settle(seed), [6, 6, 6, 18, 4], "seed {seed}");
        }
    }

    #[test]
    fn a_new_hunt_gets_its_share_at_its_first_request() {
        let mut hunts = Hunts::new(40, &[("red", 99), ("blue", 99)]);
        [0, 1].into_iter().for_each(|hunt| hunts.rebalance(hunt));
        assert_eq!(hunts.loans[1].machines.len(), 20);
    }

    #[test]
    fn hunts_share_what_runs_and_quotas_leave_and_take_it_back_afterwards() {
        for seed in 0..20 {
            let mut hunts = Hunts::new(40, &[("red", 99), ("red", 99), ("blue", 99)]);
            assert_eq!(hunts.settle(seed), [10, 10, 20]);
            let mut claim = Claim::waiting("green".parse().unwrap(), RunId::random(), 24, Needs::default());
            claim.machines = hunts.members[..24].iter().map(|member| member.machine.name.clone()).collect();
            hunts.claims.push(claim);
            assert_eq!(hunts.settle(seed), [4, 4, 8]);
            hunts.claims.clear();
            for (quota, sizes) in [(6, [3, 3, 34]), (0, [0, 0, 40]), (99, [10, 10, 20])] {
                hunts.quota_of_red = Some(Quota { machines: quota });
                assert_eq!(hunts.settle(seed), sizes, "seed {seed}");
            }
        }
    }
}
