package multiraft

import "slices"

func (c config) find(id uint64) (Member, bool) {
	if at := slices.IndexFunc(c.members, func(m Member) bool { return m.ID == id }); at >= 0 {
		return c.members[at], true
	}
	return Member{}, false
}

func (c config) voters() (n int) {
	for _, m := range c.members {
		if m.Voter {
			n++
		}
	}
	return n
}

// quorum reports whether this replica and the voters for which agrees holds are a majority.
func (r *replica) quorum(agrees func(id uint64) bool) bool {
	n := 0
	for _, m := range r.current.members {
		if m.Voter && (m.ID == r.id || agrees(m.ID)) {
			n++
		}
	}
	return 2*n > r.current.voters()
}

func (r *replica) postponeCampaign() {
	r.campaignAt = r.ticks + electionTicks + r.Rand.Uint64N(electionTicks)
}

func (r *replica) follow() {
	if r.role == leading {
		r.logf("stepping down in term %d", r.term)
		r.refuseReads()
		r.leadership = leadership{}
		r.postponeCampaign()
	}
	r.role = following
}

func (r *replica) campaign(as role) {
	r.postponeCampaign()
	if self, _ := r.current.find(r.id); !self.Voter {
		return
	}
	r.role, r.votes = as, map[uint64]bool{}
	m := message{kind: preVote, term: r.term + 1, index: r.last(), logTerm: r.termAt(r.last())}
	if as == candidate {
		m.kind, r.term, r.votedFor = vote, r.term+1, r.id
		r.record(r.stateRecord())
	}
	for _, member := range r.current.members {
		if member.Voter && member.ID != r.id {
			r.send(member, m)
		}
	}
}

// stepElection lets a learner vote too, since it may not yet have heard of its promotion.
func (r *replica) stepElection(m message) {
	lastTerm := r.termAt(r.last())
	upToDate := m.logTerm > lastTerm || m.logTerm == lastTerm && m.index >= r.last()
	won := func() bool {
		r.votes[m.from.ID] = true
		return r.quorum(func(id uint64) bool { return r.votes[id] })
	}
	switch m.kind {
	case preVote:
		if upToDate && r.role != leading && r.ticks-r.heardLeader > electionTicks*3/4 {
			r.send(m.from, message{kind: preVoteGranted, term: m.term})
		}
	case preVoteGranted:
		if r.role == preCandidate && m.term == r.term+1 && won() {
			r.campaign(candidate)
		}
	case vote:
		if upToDate && (r.votedFor == 0 || r.votedFor == m.from.ID) {
			r.votedFor = m.from.ID
			r.record(r.stateRecord())
			r.postponeCampaign()
			r.send(m.from, message{kind: voteGranted})
		}
	case voteGranted:
		if r.role == candidate && won() {
			r.lead()
		}
	case campaignNow:
		r.campaign(candidate)
	}
}
