package multiraft

import (
	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/codec"
)

func (r *replica) stepFollower(m message) {
	r.follow()
	r.heardLeader = r.ticks
	r.postponeCampaign()
	reply := message{kind: accepted, round: m.round, index: m.index + uint64(len(m.entries))}
	switch {
	case m.index < r.base || r.termAt(m.index) == m.logTerm:
		r.extend(m)
	case m.kind == snapshot:
		r.install(m)
	case m.index > r.last():
		reply.kind, reply.index = rejected, r.last()
	default:
		reply.kind, reply.index = rejected, min(r.commit, m.index-1)
		if min(m.commit, m.index) > r.commit && bug.CommitOnRejection.Fires() {
			r.commit = min(m.commit, m.index)
		}
	}
	r.send(m.from, reply)
}

func (r *replica) extend(m message) {
	index := m.index
	for _, e := range m.entries {
		if index++; index > r.base && r.termAt(index) != e.Term {
			r.put(index, e)
			r.record(r.entryRecord(index))
		}
	}
	r.commit = max(r.commit, min(m.commit, index))
}

// install is made durable by a checkpoint, before the reply leaves.
func (r *replica) install(m message) {
	r.logf("installing snapshot %d", m.index)
	in := codec.NewReader(m.data)
	r.resetTo(m.index, m.logTerm, getConfig(in))
	r.machine.Import(in.Bytes())
	r.checkpointDue = true
	if bug.PositionBeforeData.On() {
		r.record(r.stateRecord(), r.positionRecord(jumpRecord))
		r.persistNow()
	}
}
