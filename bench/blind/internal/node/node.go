// Package node is the boundary between a store's logic, which is single-threaded and does no I/O
// of its own, and whatever runs it: the server or the simulator.
package node

import (
	"math/rand/v2"
	"time"

	"faultline/bench/blind/internal/disk"
	"faultline/bench/blind/internal/state"
)

const (
	TickInterval = 25 * time.Millisecond
	// RequestTimeout is how long a node tries to get a request served.
	RequestTimeout = 900 * time.Millisecond
)

// Node is one replica. Its inputs may take effect only at the next Flush.
type Node interface {
	Tick()
	Receive(from uint64, message []byte)
	// Reconnected says that messages to the peer may have been lost with a connection.
	Reconnected(peer uint64)
	Submit(request Request)
	// Flush persists, sends and answers. After an error the process must stop.
	Flush() error
	// Leader is 0 if the node knows none.
	Leader() (leader, term uint64)
}

// Sharded is a Node whose keys are not all in one group.
type Sharded interface {
	// Groups is the reply to GROUPS.
	Groups() state.Reply
}

// Request is a client's command. Answer is called once at most, and does not block.
type Request struct {
	Command state.Command
	Answer  func(state.Reply)
}

// Env is all that a node can reach. Nodes are numbered from 1 to Size.
type Env struct {
	Self, Size    uint64
	SnapshotEvery uint64
	FS            disk.FS
	// Send may lose or reorder messages, and never duplicates one.
	Send func(to uint64, message []byte)
	// Now is monotonic.
	Now  func() time.Duration
	Wall func() time.Time
	// Background runs work on another thread, and then done on the node's.
	Background func(work func() error, done func(error))
	Logf       func(format string, args ...any)
	Rand       *rand.Rand
}

// Open recovers a node from its disk.
type Open func(Env) (Node, error)

// Peers lists the other nodes.
func (e Env) Peers() (peers []uint64) {
	for id := uint64(1); id <= e.Size; id++ {
		if id != e.Self {
			peers = append(peers, id)
		}
	}
	return peers
}
