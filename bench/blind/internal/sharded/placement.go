package sharded

import (
	"faultline/bench/blind/internal/codec"
	"faultline/bench/blind/internal/multiraft"
	"faultline/bench/blind/internal/state"
)

// stale refuses a step of a hand-over that has moved on.
const stale state.Reply = "-STALE\r\n"

type decision uint64

const (
	finished decision = iota
	undecided
	committed
	aborted
)

// handover is one attempt to move a slot. Its epoch is higher than that of any before it.
type handover struct {
	epoch, slot, from, to uint64
	decision              decision
}

// placement is the placement service's state machine. It decides one hand-over at a time.
type placement struct {
	owners [slots]uint64
	// moved is the epoch of each slot's last committed hand-over.
	moved  [slots]uint64
	latest handover
}

func newPlacement() *placement {
	p := &placement{latest: handover{epoch: 1}}
	for slot := range uint64(slots) {
		p.owners[slot] = firstOwner(slot)
	}
	return p
}

// next is the hand-over that BEGIN would start. A slot alternates between two groups, as it does
// when two loads are nearly equal.
func (p *placement) next(slot uint64) handover {
	to := firstOwner(slot)
	if p.owners[slot] == to {
		to = firstOwner(slot + 1 + slot/dataGroups)
	}
	return handover{p.latest.epoch + 1, slot, p.owners[slot], to, undecided}
}

func (p *placement) Apply(c state.Command, _ multiraft.Stamp) state.Reply {
	slot, epoch, h := multiraft.ParseNumber(c[1]), multiraft.ParseNumber(c[2]), &p.latest
	switch {
	case c[0] == "BEGIN" && h.decision == finished && epoch == h.epoch+1:
		*h = p.next(slot)
	case epoch != h.epoch:
		return stale
	case c[0] == "COMMIT" && h.decision == undecided:
		h.decision, p.owners[h.slot], p.moved[h.slot] = committed, h.to, epoch
	case c[0] == "ABORT" && h.decision == undecided:
		h.decision = aborted
	case c[0] == "FINISH":
		h.decision = finished
	default:
		return stale
	}
	return state.OK
}

func (p *placement) Export() []byte {
	h := p.latest
	return codec.Writer{}.Uints(p.owners[:]).Uints(p.moved[:]).Uint(h.epoch, h.slot, h.from, h.to, uint64(h.decision))
}

func (p *placement) Import(data []byte) {
	in := codec.NewReader(data)
	copy(p.owners[:], in.Uints())
	copy(p.moved[:], in.Uints())
	p.latest = handover{in.Uint(), in.Uint(), in.Uint(), in.Uint(), decision(in.Uint())}
}

func (p *placement) Read(state.Command, multiraft.Stamp) state.Reply { return state.Nil }
func (p *placement) Summary() []uint64                               { return nil }
func (p *placement) Save(uint64) ([]byte, error)                     { return p.Export(), nil }
func (p *placement) Saved() error                                    { return nil }
func (p *placement) Load(data []byte) error                          { p.Import(data); return nil }
