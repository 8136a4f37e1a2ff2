package multiraft

import (
	"cmp"
	"slices"

	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/codec"
	"faultline/bench/blind/internal/state"
)

// Commands that a group's leader serves itself.
const (
	// Move adds a replica on another node, and then removes the oldest.
	Move = "MOVE"
	// Transfer hands leadership to another voter.
	Transfer = "TRANSFER"
	// health names a node and its disk.
	health = "HEALTH"
)

const (
	learnerTimeoutTicks = 80
	// promotionLag is how many entries a learner may lack when it becomes a voter.
	promotionLag = 32
)

func (r *replica) mayReconfigure() bool {
	return r.successor == 0 && r.commit >= max(r.termStart, r.current.index)
}

func (r *replica) rebalance(c state.Command) state.Reply {
	switch {
	case !r.mayReconfigure() || len(r.current.members) != replicationFactor:
		return state.Busy
	case c[0] == Move:
		r.addLearner()
	default:
		r.transfer()
	}
	return state.OK
}

// reconfigure takes one step towards a full set of voters. Each step changes one member.
func (r *replica) reconfigure() {
	for _, m := range r.current.members {
		if p := r.progress[m.ID]; p.gone && (!m.Voter || r.current.voters() >= replicationFactor) ||
			!m.Voter && r.ticks-p.heard > learnerTimeoutTicks {
			r.logf("removing the lost replica on node %d", m.Node)
			r.change(r.without(m))
			return
		}
	}
	learner := slices.IndexFunc(r.current.members, func(m Member) bool { return !m.Voter })
	switch {
	case learner >= 0:
		r.promote(r.current.members[learner])
	case len(r.current.members) < replicationFactor:
		r.addLearner()
	case len(r.current.members) > replicationFactor && r.surplus().ID == r.id:
		r.transfer()
	case len(r.current.members) > replicationFactor:
		r.logf("removing the replica on node %d", r.surplus().Node)
		r.change(r.without(r.surplus()))
	}
}

func (r *replica) promote(m Member) {
	if match := r.progress[m.ID].match; match == 0 || match+promotionLag < r.commit {
		return
	}
	r.logf("promoting the replica on node %d", m.Node)
	members := r.without(m)
	if old := r.surplus(); bug.SwapInOneStep.On() && len(members) == replicationFactor && old.ID != r.id {
		members = slices.DeleteFunc(members, func(other Member) bool { return other == old })
	}
	m.Voter = true
	r.change(append(members, m))
}

// surplus is a voter that is silent, or else the oldest.
func (r *replica) surplus() Member {
	for _, m := range r.current.members {
		if m.Voter && m.ID != r.id && r.ticks-r.progress[m.ID].heard > electionTicks {
			return m
		}
	}
	return r.current.members[0]
}

func (r *replica) addLearner() {
	free := slices.DeleteFunc(r.livePeers(), func(n uint64) bool {
		return slices.ContainsFunc(r.current.members, func(m Member) bool { return m.Node == n })
	})
	if len(free) > 0 {
		n := free[r.Rand.IntN(len(free))]
		r.logf("adding a replica on node %d", n)
		r.change(append(slices.Clone(r.current.members), Member{ID: r.last() + 1, Node: n, Disk: r.peers[n].disk}))
	}
}

// transfer chooses the newest of the voters that answered last.
func (r *replica) transfer() {
	others := slices.DeleteFunc(slices.Clone(r.current.members), func(m Member) bool { return m.ID == r.id || !m.Voter })
	slices.Reverse(others)
	to := slices.MaxFunc(others, func(a, b Member) int { return cmp.Compare(r.progress[a.ID].heard, r.progress[b.ID].heard) })
	r.successor, r.transferEnds = to.ID, r.ticks+electionTicks
}

func (r *replica) without(m Member) []Member {
	return slices.DeleteFunc(slices.Clone(r.current.members), func(other Member) bool { return other.ID == m.ID })
}

func (r *replica) change(members []Member) {
	r.propose(entry{members: members})
	r.trackMembers()
}

// health is OK if the group has all its voters, and relies on no disk that the asking node has lost.
func (r *replica) health(c state.Command) state.Reply {
	asker, disk := ParseNumber(c[1]), ParseNumber(c[2])
	for _, c := range []config{r.settled, r.current} {
		lost := func(m Member) bool { return m.Node == asker && m.Disk != disk }
		if c.voters() < replicationFactor || slices.ContainsFunc(c.members, lost) {
			return "-LOADING a replica is being replaced\r\n"
		}
	}
	return state.OK
}

// destroy deletes a replica whose removal is committed. The tombstone keeps a late message from creating it again.
func (r *replica) destroy() {
	r.logf("destroying replica %d", r.id)
	r.follow()
	if bug.DataDeletedBeforeTombstone.On() && !r.checkpointDue {
		r.record(codec.Writer{}.Uint(dataDeletedRecord, r.group))
		r.persistNow()
	}
	r.replicas[r.group], r.tombstones[r.group] = nil, r.id
	r.record(r.tombstoneRecord(r.group))
}
