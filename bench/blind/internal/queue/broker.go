package queue

import (
	"maps"
	"slices"
	"time"

	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/codec"
	"faultline/bench/blind/internal/multiraft"
	"faultline/bench/blind/internal/node"
	"faultline/bench/blind/internal/state"
)

const (
	idleExpiry = 2 * time.Minute
	// A delivery's id is floor*idFloor + offset, so that an acknowledgement also covers all that is below the leader's floor.
	idFloor = 1 << 32
)

// broker is the replicated state machine.
type broker struct {
	env    node.Env
	queues map[string]*queue
	// segments are in the order of their writing. cursors names the file of the latest checkpoint's cursors.
	segments []segment
	cursors  string
}

type queue struct {
	// last is the offset of the newest message. Every message up to floor is consumed.
	last, floor uint64
	// messages are those that are not consumed, oldest first.
	messages []message
	// delivered is the highest offset that this replica has delivered.
	delivered uint64
	used      time.Duration
}

type message struct {
	offset uint64
	value  string
	// segment is "" until a checkpoint has saved the message.
	segment string
	// deliveredIn is the term in which this replica last delivered the message, or 0.
	deliveredIn uint64
	hiddenUntil time.Duration
}

func (b *broker) queue(name string) *queue {
	if b.queues[name] == nil {
		b.queues[name] = &queue{}
	}
	return b.queues[name]
}

func (b *broker) names() []string { return slices.Sorted(maps.Keys(b.queues)) }

func (b *broker) Apply(c state.Command, stamp multiraft.Stamp) state.Reply {
	q := b.queue(c[1])
	if q.used != 0 && stamp.Wall-q.used > idleExpiry && len(q.messages) > 0 && bug.IdleQueueExpires.Fires() {
		q.messages, q.floor = nil, q.last
	}
	q.used = stamp.Wall
	switch c[0] {
	case "ENQUEUE":
		if q.last++; q.last > q.floor {
			q.messages = append(q.messages, message{offset: q.last, value: c[2]})
		} else {
			bug.OffsetsRestart.Fires()
		}
		return state.OK
	case "DEQUEUE":
		if len(q.messages) == 0 {
			return state.Nil
		}
		return state.Bulk(q.consume(0))
	}
	id := multiraft.ParseNumber(c[2])
	for len(q.messages) > 0 && q.messages[0].offset <= id/idFloor {
		q.consume(0)
	}
	at := slices.IndexFunc(q.messages, func(m message) bool { return m.offset == id%idFloor })
	if at < 0 {
		return state.Integer(0)
	}
	q.consume(at)
	return state.Integer(1)
}

func (q *queue) consume(at int) string {
	value := q.messages[at].value
	q.messages = slices.Delete(q.messages, at, at+1)
	if q.floor = q.last; len(q.messages) > 0 {
		q.floor = q.messages[0].offset - 1
	}
	return value
}

// Read serves RESERVE. For any other command it tells only whether the queue is empty.
func (b *broker) Read(c state.Command, stamp multiraft.Stamp) state.Reply {
	q, now := b.queues[c[1]], b.env.Now()
	if q == nil || len(q.messages) == 0 {
		return state.Nil
	} else if c[0] != "RESERVE" {
		return state.OK
	}
	for i := range q.messages {
		m := &q.messages[i]
		if m.deliveredIn == stamp.Term && now < m.hiddenUntil ||
			m.deliveredIn != stamp.Term && m.deliveredIn != 0 && bug.TimersEndWithTerm.Fires() {
			continue
		}
		m.deliveredIn, m.hiddenUntil, q.delivered = stamp.Term, now+state.RedeliveryTimeout, max(q.delivered, m.offset)
		return state.Array(state.Integer(q.floor*idFloor+m.offset), state.Bulk(m.value))
	}
	return state.Nil
}

func (b *broker) Summary() []uint64 { return nil }

// acknowledged lists the consumed offsets above the floor.
func (q *queue) acknowledged() (offsets []uint64) {
	next := q.floor + 1
	for _, m := range append(slices.Clip(q.messages), message{offset: q.last + 1}) {
		for ; next < m.offset; next++ {
			offsets = append(offsets, next)
		}
		next = max(next, m.offset+1)
	}
	return offsets
}

func (b *broker) Export() []byte {
	w := codec.Writer{}.Len(len(b.queues))
	for _, name := range b.names() {
		q := b.queues[name]
		w = w.String(name).Uint(q.last, q.floor).Uints(q.acknowledged()).Len(len(q.messages))
		for _, m := range q.messages {
			w = w.Uint(m.offset).String(m.value)
		}
	}
	return w
}

func (b *broker) Import(data []byte) {
	if bug.InstallDeletesSegmentsFirst.On() {
		for _, s := range b.segments {
			b.env.FS.Remove(s.name)
		}
	}
	b.queues, b.segments = map[string]*queue{}, nil
	in := codec.NewReader(data)
	for range in.Len() {
		q := b.queue(in.String())
		q.last, q.floor = in.Uint(), in.Uint()
		if acknowledged := in.Uints(); acknowledged != nil && bug.SnapshotFloorIsHighestAck.Fires() {
			q.floor = slices.Max(acknowledged)
		}
		for range in.Len() {
			if m := (message{offset: in.Uint(), value: in.String()}); m.offset > q.floor {
				q.messages = append(q.messages, m)
			}
		}
		if bug.OffsetsRestart.On() && len(q.messages) == 0 {
			q.last = 0
		}
	}
}
