// Package queue is a message broker: one Raft group, with a message store of its own.
//
// Each queue numbers its messages, and a cursor says which are consumed. At a checkpoint the new
// messages move from the Raft log to a segment file. A segment is deleted once all its messages are
// consumed, and sparse ones are compacted. A delivery is known only to the leader that made it, so
// the next leader delivers at once whatever is not acknowledged.
package queue

import (
	"faultline/bench/blind/internal/multiraft"
	"faultline/bench/blind/internal/node"
)

type store struct{ *multiraft.Host }

// Open recovers a node from its disk.
func Open(env node.Env) (node.Node, error) {
	host, err := multiraft.Open(env, 1, func(uint64) multiraft.Machine {
		return &broker{env: env, queues: map[string]*queue{}}
	})
	return store{host}, err
}

func (s store) Submit(request node.Request) {
	switch request.Command[0] {
	case "READY":
		s.Ready(request.Answer)
	case "ENQUEUE", "DEQUEUE", "RESERVE", "ACK":
		s.CallGroup(0, request.Command, request.Answer)
	default:
		request.Answer("-ERR this store has only queues\r\n")
	}
}
