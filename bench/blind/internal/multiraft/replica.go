package multiraft

import (
	"fmt"
	"slices"
	"time"

	"faultline/bench/blind/internal/state"
)

type role int

const (
	following role = iota
	preCandidate
	candidate
	leading
)

const (
	heartbeatTicks = 4
	electionTicks  = 16
)

type replica struct {
	*Host
	group, id uint64
	machine   Machine

	term, votedFor uint64
	// entries follow the position base. A replica that has had no snapshot yet is at 0.
	base, baseTerm               uint64
	entries                      []entry
	commit, applied, appliedTerm uint64
	// current is the last config in the log, which is the one in force. settled is the last applied.
	current, settled config

	role                    role
	votes                   map[uint64]bool
	heardLeader, campaignAt uint64
	// proposals wait for their index to be applied, even after this replica has been deposed.
	proposals []proposal
	leadership
}

type proposal struct {
	index, term uint64
	answer      func(state.Reply)
}

func (h *Host) newReplica(group, id uint64) *replica {
	r := &replica{Host: h, group: group, id: id, machine: h.newMachine(group)}
	r.postponeCampaign()
	h.replicas[group] = r
	return r
}

func (r *replica) logf(format string, args ...any) {
	r.Logf("group %d: %s", r.group, fmt.Sprintf(format, args...))
}

func (r *replica) last() uint64          { return r.base + uint64(len(r.entries)) }
func (r *replica) at(index uint64) entry { return r.entries[index-r.base-1] }
func (r *replica) stamp() Stamp          { return Stamp{r.term, time.Duration(r.Wall().UnixNano())} }

// termAt is 0 for an index that is not in the log.
func (r *replica) termAt(index uint64) uint64 {
	switch {
	case index == r.base:
		return r.baseTerm
	case index < r.base || index > r.last():
		return 0
	}
	return r.at(index).Term
}

// put replaces the log from index on with one entry.
func (r *replica) put(index uint64, e entry) {
	r.entries = append(r.entries[:index-r.base-1], e)
	if e.members == nil && r.current.index < index {
		return
	}
	r.current = r.settled
	for i := r.applied + 1; i <= index; i++ {
		if members := r.at(i).members; members != nil {
			r.current = config{i, members}
		}
	}
}

// resetTo empties the log, and moves the replica to a snapshot's position.
func (r *replica) resetTo(index, term uint64, c config) {
	r.base, r.baseTerm, r.entries = index, term, nil
	r.commit, r.applied, r.appliedTerm = index, index, term
	r.current, r.settled = c, c
}

func (r *replica) send(to Member, m message) {
	m.group, m.from, m.to = r.group, Member{ID: r.id, Node: r.Self, Disk: r.disk}, to
	if m.term == 0 {
		m.term = r.term
	}
	r.post(to.Node, m)
}

func (r *replica) tick() {
	switch {
	case r.role == leading:
		r.tickLeader()
	case r.ticks >= r.campaignAt:
		r.campaign(preCandidate)
	}
}

func (r *replica) step(m message) {
	switch {
	case m.kind == memberGone:
		if p := r.progress[m.from.ID]; p != nil && p.disk == m.from.Disk {
			p.gone = true
		}
		return
	case m.kind == preVote || m.kind == preVoteGranted:
		if m.term > r.term {
			r.stepElection(m)
			return
		}
	case m.term > r.term:
		r.follow()
		r.term, r.votedFor = m.term, 0
		r.record(r.stateRecord())
	}
	switch {
	case m.kind == preVote, m.kind == appendEntries && m.term < r.term:
		r.send(m.from, message{kind: rejected, index: r.last()}) // Tells the sender of the later term.
	case m.term < r.term:
	case m.kind == appendEntries || m.kind == snapshot:
		r.stepFollower(m)
	case m.kind == accepted || m.kind == rejected:
		r.stepLeader(m)
	default:
		r.stepElection(m)
	}
}

func (r *replica) applyCommitted() {
	for r.applied < min(r.commit, r.last()) {
		r.applied++
		e, reply := r.at(r.applied), state.OK
		r.appliedTerm = e.Term
		if e.members != nil {
			r.settled = config{r.applied, e.members}
		} else if len(e.command) > 0 {
			reply = r.machine.Apply(e.command, e.Stamp)
		}
		r.proposals = slices.DeleteFunc(r.proposals, func(p proposal) bool {
			if p.index == r.applied && p.term == e.Term {
				p.answer(reply)
			} else if p.index == r.applied {
				p.answer(state.NotLeader)
			}
			return p.index <= r.applied
		})
	}
}
