package multiraft

import (
	"slices"
	"strconv"
	"time"

	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/codec"
	"faultline/bench/blind/internal/node"
	"faultline/bench/blind/internal/state"
)

const (
	maxBatch           = 256
	snapshotRetryTicks = 20
)

// leadership is zero while the replica does not lead.
type leadership struct {
	// termStart is the index of this leader's first entry.
	termStart uint64
	progress  map[uint64]*progress
	round     uint64
	reads     []read
	// successor is the member that is to lead next. Until transferEnds no write is taken.
	successor, transferEnds uint64
	successorTold           bool
}

type progress struct {
	disk, match, next uint64
	// round is the latest that the member has answered, and sentRound the latest that it was sent.
	round, sentRound uint64
	// heard, sent and snapshotAfter are in ticks.
	heard, sent, snapshotAfter uint64
	// heardAt serves only to note that a bug is armed.
	heardAt time.Time
	gone    bool
}

// read is answered once a majority has answered its round, and its index is applied.
type read struct {
	round, index uint64
	command      state.Command
	answer       func(state.Reply)
}

func (r *replica) lead() {
	r.logf("leading in term %d", r.term)
	r.role, r.leadership = leading, leadership{termStart: r.last() + 1, progress: map[uint64]*progress{}}
	r.trackMembers()
	r.propose(entry{})
}

func (r *replica) trackMembers() {
	for _, m := range r.current.members {
		if r.progress[m.ID] == nil {
			r.progress[m.ID] = &progress{disk: m.Disk, next: r.last() + 1, heard: r.ticks, heardAt: r.Wall()}
		}
	}
}

func (r *replica) propose(e entry) {
	e.Stamp = r.stamp()
	r.put(r.last()+1, e)
	r.record(r.entryRecord(r.last()))
}

func (r *replica) tickLeader() {
	if !r.quorum(func(id uint64) bool { return r.ticks-r.progress[id].heard < 2*electionTicks }) {
		r.follow()
		return
	}
	if r.ticks >= r.transferEnds {
		r.successor, r.successorTold = 0, false
	}
	if r.mayReconfigure() {
		r.reconfigure()
	}
}

// take serves a command that was routed to this group's leader.
func (r *replica) take(c state.Command, answer func(state.Reply)) {
	switch {
	case r.role != leading:
		answer(state.NotLeader)
	case c[0] == Move || c[0] == Transfer:
		answer(r.rebalance(c))
	case c.IsRead() && r.successorTold && r.applied == r.last() && bug.ReadsDuringTransfer.On():
		if p := r.progress[r.successor]; r.Wall().Sub(p.heardAt) > 2*node.TickInterval {
			bug.ReadsDuringTransfer.Fires()
		}
		answer(r.machine.Read(c, r.stamp()))
	case c.IsRead() || c[0] == health:
		r.reads = append(r.reads, read{r.round + 1, max(r.commit, r.termStart), c, answer})
	case c[0] == "DEQUEUE" && bug.EmptyAnsweredLocally.On() && r.machine.Read(c, r.stamp()) == state.Nil:
		recent := func(id uint64) bool { return r.Wall().Sub(r.progress[id].heardAt) < electionTicks*node.TickInterval }
		if r.applied < r.termStart || !r.quorum(recent) {
			bug.EmptyAnsweredLocally.Fires()
		}
		answer(state.Nil)
	case r.successor != 0:
		answer(state.NotLeader)
	default:
		r.propose(entry{command: c})
		r.proposals = append(r.proposals, proposal{r.last(), r.term, answer})
	}
}

func (r *replica) answerReads() {
	for ; len(r.reads) > 0; r.reads = r.reads[1:] {
		next := r.reads[0]
		if next.index > r.applied || !r.quorum(func(id uint64) bool { return r.progress[id].round >= next.round }) {
			return
		}
		if next.command[0] == health {
			next.answer(r.health(next.command))
		} else {
			next.answer(r.machine.Read(next.command, r.stamp()))
		}
	}
}

func (r *replica) refuseReads() {
	for _, waiting := range r.reads {
		waiting.answer(state.NotLeader)
	}
}

func (r *replica) replicate() {
	if n := len(r.reads); n > 0 {
		r.round = r.reads[n-1].round
	}
	for _, m := range r.current.members {
		// A member's id is unique only once the entry that added it is committed. A voter's always
		// is, though a leader that has restarted may not know it.
		if m.ID != r.id && (m.Voter || m.ID <= r.commit) {
			r.replicateTo(m, r.progress[m.ID])
		}
	}
	if to, ok := r.current.find(r.successor); ok && !r.successorTold && r.progress[to.ID].match == r.last() {
		r.logf("handing leadership to node %d", to.Node)
		r.successorTold = true
		r.send(to, message{kind: campaignNow})
	}
}

func (r *replica) replicateTo(to Member, p *progress) {
	// A learner gets only committed entries. With the longest log it could block every election.
	end := r.last()
	if !to.Voter {
		end = r.commit
	}
	due := p.sentRound < r.round || r.ticks-p.sent >= heartbeatTicks
	m := message{kind: appendEntries, index: p.next - 1, commit: r.commit, round: r.round}
	switch {
	case p.next <= r.base && r.ticks >= p.snapshotAfter:
		r.logf("sending snapshot %d to node %d", r.applied, to.Node)
		m.kind, m.index, m.data = snapshot, r.applied, putConfig(nil, r.settled).Bytes(r.machine.Export())
		p.next, p.snapshotAfter = r.applied+1, r.ticks+snapshotRetryTicks
	case p.next > r.base && p.next <= end:
		m.entries = r.entries[m.index-r.base : min(end, m.index+maxBatch)-r.base]
		p.next += uint64(len(m.entries))
	case due:
		m.index = max(m.index, r.base)
	default:
		return
	}
	m.logTerm = r.termAt(m.index)
	p.sent, p.sentRound = r.ticks, r.round
	r.send(to, m)
}

// stepLeader counts the leader's own entries as durable, since none is sent before it is synced.
func (r *replica) stepLeader(m message) {
	p := r.progress[m.from.ID]
	if p == nil {
		return
	}
	p.heard, p.heardAt, p.round = r.ticks, r.Wall(), max(p.round, m.round)
	if m.kind == rejected {
		p.next = min(p.next, max(m.index, p.match)+1)
		return
	}
	p.match, p.next = max(p.match, m.index), max(p.next, m.index+1)
	if p.match > r.commit && p.match >= r.termStart {
		matches := []uint64{}
		for _, member := range r.current.members {
			matches = append(matches, r.progress[member.ID].match)
		}
		slices.Sort(matches)
		for _, index := range matches {
			if index >= r.termStart && r.quorum(func(id uint64) bool { return r.progress[id].match >= index }) {
				r.commit = max(r.commit, index)
			}
		}
	}
}

// Number formats an argument of a command, and ParseNumber reads one.
func Number(n uint64) string { return strconv.FormatUint(n, 10) }

func ParseNumber(word string) uint64 {
	n, _ := strconv.ParseUint(word, 10, 64)
	return n
}

func commandOf(m message) state.Command { return codec.NewReader(m.data).Strings() }
