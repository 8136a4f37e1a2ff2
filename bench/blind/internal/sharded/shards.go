package sharded

import (
	"maps"
	"slices"
	"time"

	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/codec"
	"faultline/bench/blind/internal/multiraft"
	"faultline/bench/blind/internal/state"
)

// cell is a register. A deleted one stays for a while as a tombstone, so that a hand-over can pass the deletion on.
type cell struct {
	value   state.Reply
	version uint64
	written time.Duration
}

type cells map[string]cell

// shards is a data group's state machine.
type shards struct{ slots [slots]slot }

func newShards(group uint64) *shards {
	m := &shards{}
	for number := range uint64(slots) {
		if m.slots[number].cells = (cells{}); firstOwner(number) == group {
			m.slots[number].phase, m.slots[number].epoch = serving, 1
		}
	}
	return m
}

func (m *shards) Read(c state.Command, stamp multiraft.Stamp) state.Reply {
	s := &m.slots[slotOf(c[1])]
	if s.serves(stamp) || s.phase == released && s.cleanup != 0 && bug.OldCopyServesReads.Fires() {
		return s.cells.get(c[1])
	}
	return state.NotLeader
}

func (m *shards) Apply(c state.Command, stamp multiraft.Stamp) state.Reply {
	switch c[0] {
	case "SET", "DEL", "CAS", "CASNIL":
		if s := &m.slots[slotOf(c[1])]; s.serves(stamp) {
			return s.write(c, stamp)
		}
		return state.NotLeader
	case "PURGE":
		for number := range m.slots {
			m.slots[number].purge()
		}
		return state.OK
	}
	return m.slots[multiraft.ParseNumber(c[1])].step(c[0], multiraft.ParseNumber(c[2]), c[3], stamp)
}

func (s *slot) write(c state.Command, stamp multiraft.Stamp) state.Reply {
	found := s.cells.get(c[1])
	value, reply := state.Bulk(c[len(c)-1]), state.OK
	switch {
	case c[0] == "DEL" && found == state.Nil:
		return state.Integer(0)
	case c[0] == "DEL":
		value, reply = state.Nil, state.Integer(1)
	case c[0] == "CAS" && found != state.Bulk(c[2]), c[0] == "CASNIL" && found != state.Nil:
		return state.Array(state.Integer(0), found)
	case c[0] != "SET":
		reply = state.Array(state.Integer(1), found)
	}
	s.version++
	s.cells[c[1]] = cell{value, s.version, stamp.Wall}
	return reply
}

// Summary has the epoch of each slot that the group owns, and 0 for the others.
func (m *shards) Summary() []uint64 {
	epochs := make([]uint64, slots)
	for number, s := range m.slots {
		if s.phase == serving || s.phase == copying || s.phase == frozen {
			epochs[number] = s.epoch
		}
	}
	return epochs
}

func (m *shards) encode(forPeer bool) (w codec.Writer) {
	for _, s := range m.slots {
		w = w.Uint(uint64(s.phase), s.epoch, s.fence, s.version, s.purgeTo, s.cleanup)
		w = w.Uint(s.copiedVersion, uint64(s.copiedAt), s.frozenVersion, s.frozenTerm)
		if forPeer && s.phase == staging && bug.SnapshotOmitsStagedSlot.On() {
			s.cells = nil
		}
		w = w.Bytes(s.cells.encode(func(cell) bool { return true }))
	}
	return w
}

func (m *shards) Load(data []byte) error {
	in := codec.NewReader(data)
	for number := range m.slots {
		m.slots[number] = slot{
			phase: phase(in.Uint()), epoch: in.Uint(), fence: in.Uint(), version: in.Uint(), purgeTo: in.Uint(), cleanup: in.Uint(),
			copiedVersion: in.Uint(), copiedAt: time.Duration(in.Uint()), frozenVersion: in.Uint(), frozenTerm: in.Uint(),
			cells: decodeCells(in.Bytes()),
		}
	}
	return nil
}

func (m *shards) Import(data []byte) {
	m.Load(data)
	if slices.ContainsFunc(m.slots[:], func(s slot) bool { return s.phase == staging }) {
		bug.SnapshotOmitsStagedSlot.Fires()
	}
}

func (m *shards) Export() []byte              { return m.encode(true) }
func (m *shards) Save(uint64) ([]byte, error) { return m.encode(false), nil }
func (m *shards) Saved() error                { return nil }

func (c cells) get(key string) state.Reply {
	if found, ok := c[key]; ok {
		return found.value
	}
	return state.Nil
}

func (c cells) encode(wanted func(cell) bool) (w codec.Writer) {
	for _, key := range slices.Sorted(maps.Keys(c)) {
		if found := c[key]; wanted(found) {
			w = w.String(string(found.value)).String(key).Uint(found.version, uint64(found.written))
		}
	}
	return w
}

func decodeCells(data []byte) cells {
	in, decoded := codec.NewReader(data), cells{}
	for value := in.String(); value != ""; value = in.String() {
		key := in.String()
		decoded[key] = cell{state.Reply(value), in.Uint(), time.Duration(in.Uint())}
	}
	return decoded
}
