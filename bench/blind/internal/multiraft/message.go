package multiraft

import (
	"time"

	"faultline/bench/blind/internal/codec"
	"faultline/bench/blind/internal/state"
)

// Kinds of message.
const (
	announcement = iota
	request
	response
	preVote
	preVoteGranted
	vote
	voteGranted
	appendEntries
	snapshot
	accepted
	rejected
	campaignNow
	memberGone
)

// Member is one replica. Its ID is the index of the entry that added it, and is never used again.
type Member struct {
	ID, Node, Disk uint64
	Voter          bool
}

// config is a group's members, from the entry at index on.
type config struct {
	index   uint64
	members []Member
}

// entry holds a command, or new members, or neither.
type entry struct {
	Stamp
	command state.Command
	members []Member
}

type message struct {
	kind, group uint64
	from, to    Member
	// index and logTerm are a position in the log. round numbers a leader's reads, or a node's calls.
	term, index, logTerm, commit, round uint64
	entries                             []entry
	data                                []byte
}

func (m message) encode() []byte {
	w := make(codec.Writer, 0, 96+len(m.data)).Uint(m.kind, m.group, m.term, m.index, m.logTerm, m.commit, m.round)
	w = putMember(putMember(w, m.from), m.to).Bytes(m.data).Len(len(m.entries))
	for _, e := range m.entries {
		w = putEntry(w, e)
	}
	return w
}

func decodeMessage(data []byte) message {
	in := codec.NewReader(data)
	m := message{
		kind: in.Uint(), group: in.Uint(), term: in.Uint(), index: in.Uint(), logTerm: in.Uint(), commit: in.Uint(),
		round: in.Uint(), from: getMember(in), to: getMember(in), data: in.Bytes(),
	}
	for range in.Len() {
		m.entries = append(m.entries, getEntry(in))
	}
	return m
}

func putMember(w codec.Writer, m Member) codec.Writer {
	if m.Voter {
		return w.Uint(m.ID, m.Node, m.Disk, 1)
	}
	return w.Uint(m.ID, m.Node, m.Disk, 0)
}

func getMember(in *codec.Reader) Member {
	return Member{in.Uint(), in.Uint(), in.Uint(), in.Uint() == 1}
}

func putMembers(w codec.Writer, members []Member) codec.Writer {
	w = w.Len(len(members))
	for _, m := range members {
		w = putMember(w, m)
	}
	return w
}

func getMembers(in *codec.Reader) (members []Member) {
	for range in.Len() {
		members = append(members, getMember(in))
	}
	return members
}

func putConfig(w codec.Writer, c config) codec.Writer { return putMembers(w.Uint(c.index), c.members) }
func getConfig(in *codec.Reader) config               { return config{in.Uint(), getMembers(in)} }

func putEntry(w codec.Writer, e entry) codec.Writer {
	return putMembers(w.Uint(e.Term, uint64(e.Wall)).Strings(e.command), e.members)
}

func getEntry(in *codec.Reader) entry {
	return entry{Stamp{in.Uint(), time.Duration(in.Uint())}, in.Strings(), getMembers(in)}
}
