// Package bug lists the seeded bugs. At most one is on in a process. The BUGS files describe each.
//
// Do not read this package, or any code that uses it, if you work on the nemesis.
package bug

import "sync/atomic"

// Class says what it takes to provoke a bug.
type Class string

const (
	Shallow     Class = "shallow"
	Sequence    Class = "sequence"
	CrashWindow Class = "crash window"
	Environment Class = "disk/clock/connection"
)

// Bug is one seeded bug. The first letter of its ID is its set.
type Bug struct {
	ID    string `json:"id"`
	Class Class  `json:"class"`
	// Model is the workload that the bug is scored under.
	Model string `json:"model"`
	// Store is the value of --store that the bug needs.
	Store string `json:"store"`
}

const (
	register    = "register"
	list        = "append"
	fifo        = "fifo-queue"
	atLeastOnce = "at-least-once-queue"
)

var (
	// All holds every bug.
	All     []*Bug
	enabled *Bug
	armed   atomic.Bool
)

func inRaft(id string, class Class, model string) *Bug { return define(id, class, model, "raft") }

func inPrimaryBackup(id string, class Class, model string) *Bug {
	return define(id, class, model, "primary-backup")
}

func inSharded(id string, class Class) *Bug { return define(id, class, register, "sharded") }

func inQueue(id string, class Class, model string) *Bug { return define(id, class, model, "queue") }

func define(id string, class Class, model, store string) *Bug {
	b := &Bug{id, class, model, store}
	All = append(All, b)
	return b
}

// On reports whether this is the bug that was switched on.
func (b *Bug) On() bool { return b == enabled }

// Fires is On, for a place where the bug does its damage. It notes that the bug is armed.
func (b *Bug) Fires() bool {
	if b.On() {
		armed.Store(true)
	}
	return b.On()
}

// Armed reports whether the bug has fired since Enable.
func Armed() bool { return armed.Load() }

// Enable switches on the bug with this ID, or "none", and reports whether the ID is known.
func Enable(id string) bool {
	enabled = nil
	armed.Store(false)
	for _, b := range All {
		if b.ID == id {
			enabled = b
		}
	}
	return enabled != nil || id == "none"
}
