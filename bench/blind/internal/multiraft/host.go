// Package multiraft runs a node's replicas of several Raft groups, whose members change.
//
// The sharded store and the queue are built on it. It does not use etcd's library, which draws its
// own timeouts, so that a seed replays a simulated trial. No clock affects safety.
//
// A member is one replica on one disk. A node that loses its disk takes a new disk id, so it can't
// vote in its old members' names, and each leader replaces those members.
package multiraft

import (
	"time"

	"faultline/bench/blind/internal/disk"
	"faultline/bench/blind/internal/node"
	"faultline/bench/blind/internal/state"
)

const replicationFactor = 3

// Stamp is the term and the wall clock of the leader that took a command.
type Stamp struct {
	Term uint64
	Wall time.Duration
}

// Machine is one replica's state machine.
type Machine interface {
	// Apply and Read return state.NotLeader to have the command routed again.
	Apply(state.Command, Stamp) state.Reply
	Read(state.Command, Stamp) state.Reply
	// Summary is sent to every node while this replica leads.
	Summary() []uint64
	// Export and Import carry the whole state to another node.
	Export() []byte
	Import([]byte)
	// Save returns this replica's part of a checkpoint, and Saved follows once that is durable.
	Save(checkpoint uint64) ([]byte, error)
	Saved() error
	// Load returns disk.ErrNoState if a file is damaged.
	Load([]byte) error
}

// Host is a node.Node but for Submit, which each store supplies.
type Host struct {
	node.Env
	newMachine func(group uint64) Machine
	ticks      uint64
	// replicas is indexed by group, and has nil for a group that is not here.
	replicas []*replica
	// tombstones has the highest replica id of each group that was destroyed here.
	tombstones []uint64
	// outbox waits until all that its messages promise is durable.
	outbox  []outgoing
	failure error

	storage
	gossip
	calls
}

type outgoing struct {
	to   uint64
	data []byte
}

// Open recovers a node that may hold replicas of groups 0 to groups-1.
func Open(env node.Env, groups uint64, newMachine func(group uint64) Machine) (*Host, error) {
	h := &Host{
		Env: env, newMachine: newMachine, replicas: make([]*replica, groups), tombstones: make([]uint64, groups),
		storage: storage{store: disk.New(env.FS)},
		gossip:  gossip{peers: make([]peer, env.Size+1), routes: make([]Route, groups)},
		calls:   calls{lastCall: env.Rand.Uint64() >> 1, waiting: map[uint64]*call{}},
	}
	return h, h.recover()
}

func (h *Host) Tick() {
	h.ticks++
	for _, r := range h.replicas {
		if r != nil {
			r.tick()
		}
	}
	h.announce()
	h.retryCalls()
}

func (h *Host) Reconnected(uint64) {}

func (h *Host) Receive(from uint64, data []byte) {
	switch m := decodeMessage(data); m.kind {
	case announcement:
		h.hear(from, m.data)
	case request:
		h.serve(from, m)
	case response:
		h.complete(m)
	default:
		h.deliver(from, m)
	}
}

// deliver gives a Raft message to the replica that it names, which a leader's first message creates.
func (h *Host) deliver(from uint64, m message) {
	if h.founders == nil {
		return
	}
	r := h.replicas[m.group]
	if m.to.Disk != h.disk || m.to.ID <= h.tombstones[m.group] || r != nil && m.to.ID < r.id {
		if m.kind == appendEntries {
			h.post(from, message{kind: memberGone, group: m.group, from: m.to, to: m.from})
		}
		return
	}
	if r == nil || r.id < m.to.ID {
		if m.kind != appendEntries {
			return
		}
		if r != nil {
			r.destroy()
		}
		r = h.newReplica(m.group, m.to.ID)
		r.logf("created replica %d", r.id)
	}
	r.step(m)
}

func (h *Host) post(to uint64, m message) { h.outbox = append(h.outbox, outgoing{to, m.encode()}) }

func (h *Host) Flush() error {
	for _, r := range h.replicas {
		if r != nil {
			r.applyCommitted()
			r.answerReads()
		}
	}
	for len(h.local) > 0 {
		m := h.local[0]
		h.local = h.local[1:]
		h.Receive(h.Self, m)
	}
	for _, r := range h.replicas {
		if r != nil && r.role == leading {
			r.replicate()
		}
	}
	if h.failure == nil {
		h.failure = h.persist()
	}
	if h.failure != nil {
		return h.failure
	}
	for _, m := range h.outbox {
		h.Send(m.to, m.data)
	}
	h.outbox = h.outbox[:0]
	return nil
}

// Leader is that of group 0.
func (h *Host) Leader() (leader, term uint64) {
	route := h.Route(0)
	return route.Leader, route.Term
}

// Leading returns the group's machine if this node believes that it leads the group, or else nil.
func (h *Host) Leading(group uint64) (machine Machine, term uint64) {
	if r := h.replicas[group]; r != nil && r.role == leading && r.applied >= r.termStart {
		return r.machine, r.term
	}
	return nil, 0
}
