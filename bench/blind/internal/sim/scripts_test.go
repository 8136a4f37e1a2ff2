package sim

import (
	"time"

	"faultline/bench/blind/internal/bug"
)

const ms = time.Millisecond

// scripts provoke the bugs that random faults seldom reach.
var scripts = map[*bug.Bug]func(*clients){
	bug.ReplayKeepsFirstEntry: func(c *clients) {
		leader, _, _ := c.roles()
		c.during("isolate", leader, 700*ms+draw(500*ms))
		c.runFor(150 * ms)
		c.during("kill", leader, 0)
	},
	bug.MonotonicLease: isolateSlowLeader,
	bug.WallClockLease: func(c *clients) {
		leader, _, _ := c.roles()
		heal := faults["isolate"](c.cluster, leader)
		c.runFor(100 * ms)
		c.during("clock jump", leader, 1500*ms)
		heal()
	},
	bug.LogResetBeforeSnapshot: crashWhileCatchingUp,
	bug.CommitBeforeSnapshot:   crashWhileCatchingUp,
	bug.NewestSnapshotLoaded:   crashWhileCatchingUp,
	bug.InstallKeepsOldPayload: func(c *clients) {
		_, a, b := c.roles()
		c.during("isolate", a, 2500*ms)
		c.runFor(150 * ms)
		c.during("wipe", b, 0)
	},
	bug.DamagedLogTruncated: dependOnHarmedNode("damage"),
	bug.EmptyNodeVotes:      dependOnHarmedNode("wipe"),

	bug.PrimaryLease:         isolateSlowLeader,
	bug.ResyncIgnoresEpoch:   failOverThrice,
	bug.AcksKeptAcrossEpochs: failOverThrice,
	bug.UncleanTakeover: func(c *clients) {
		leader, lagging, _ := c.roles()
		c.during("kill", lagging, 1500*ms)
		c.during("kill", leader, 1500*ms)
	},
	bug.TakeoverResetsInSync: func(c *clients) {
		leader, lagging, _ := c.roles()
		c.during("kill", lagging, 1500*ms)
		// The lagging node stays behind while another takes over, and then the two swap places.
		restart := c.hold(lagging, false)
		c.during("kill", leader, 0)
		for range 400 {
			if c.runFor(step); c.leader() != nil && c.leader() != leader {
				break
			}
		}
		restart()
		if next := c.leader(); next != nil {
			c.during("kill", next, 1500*ms)
		}
	},
	bug.EmptyNodeTakesOver: func(c *clients) {
		leader, _, _ := c.roles()
		c.during("wipe", leader, 0)
	},
	bug.ExpandBeforeCaughtUp: func(c *clients) {
		leader, lagging, _ := c.roles()
		c.during("kill", lagging, 1500*ms)
		lagging.disk.crashIn, lagging.disk.namesOnly = 8+draw(3), true
		c.runFor(draw(30 * step))
		c.during("kill", leader, 1500*ms)
	},
	bug.AckBeforePersist: func(c *clients) {
		leader, a, _ := c.roles()
		a.disk.crashIn, a.disk.namesOnly = 1, false
		c.runFor(30 * ms)
		c.during("kill", leader, 1500*ms)
	},
	bug.EpochFromWallClock: func(c *clients) {
		leader, a, _ := c.roles()
		a.wallSkew = time.Minute
		c.during("kill", leader, 1500*ms)
		a.wallSkew = 0
		c.during("kill", a, 0)
	},

	bug.RecoveryAppliesTail: func(c *clients) {
		leader, _, _ := c.roles()
		heal := faults["isolate"](c.cluster, leader)
		c.runFor(100 * ms)
		c.during("kill", leader, draw(700*ms))
		heal()
	},
	bug.RepeatedSyncApplied: func(c *clients) {
		leader, a, _ := c.roles()
		c.during("kill", a, 50*ms)
		toLeader := &c.links[a.id-1][leader.id-1]
		toLeader.delay = 350 * ms
		// Half the load makes the simulator's backlog last 1 s, as the real one does under the plan.
		for range 100 {
			c.runFor(step)
			c.advance()
		}
		toLeader.delay = 0
		c.runFor(500 * ms)
		c.during("kill", leader, 1500*ms)
	},
	bug.ManifestRewrittenInPlace: func(c *clients) {
		_, a, _ := c.roles()
		c.during("kill", a, 0)
		a.disk.crashIn, a.disk.namesOnly = 1+draw(16), false
	},
	bug.RepairKeepsManifest: func(c *clients) {
		_, a, _ := c.roles()
		c.during("damage", a, 0)
		c.runFor(draw(20 * step))
		c.during("kill", a, 0)
	},
	bug.LengthSavedBeforeRecords: func(c *clients) {
		for _, m := range c.machines {
			m.disk.crashIn, m.disk.namesOnly = 1+draw(4), false
		}
	},
}

func isolateSlowLeader(c *clients) {
	leader, _, _ := c.roles()
	leader.clockRate = 0.25
	c.during("isolate", leader, 1500*ms)
	leader.clockRate = 1
}

func failOverThrice(c *clients) {
	for range 3 {
		leader, _, _ := c.roles()
		c.during("isolate", leader, time.Second+draw(time.Second))
		c.runFor(500 * ms)
	}
}

func crashWhileCatchingUp(c *clients) {
	_, follower, _ := c.roles()
	c.during("isolate", follower, 2500*ms)
	c.during("crash point", follower, 0)
	// Without load the leader takes no newer snapshot, which would repair the follower.
	for end := c.now + 2*time.Second; c.now < end; {
		c.advance()
	}
}

// dependOnHarmedNode leaves a node that lags and one whose disk was harmed as the only quorum.
func dependOnHarmedNode(harm string) func(*clients) {
	return func(c *clients) {
		leader, harmed, lagging := c.roles()
		c.during("kill", lagging, 400*ms)
		c.during(harm, harmed, 0)
		c.during("kill", leader, 2500*ms)
	}
}

func (c *clients) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end && c.failure == ""; c.advance() {
		c.load()
	}
}

func (c *clients) during(kind string, m *machine, duration time.Duration) {
	undo := faults[kind](c.cluster, m)
	c.runFor(duration)
	undo()
}

// leader is the node that claims to lead in the highest term, or nil.
func (c *cluster) leader() (found *machine) {
	var highest uint64
	for _, m := range c.machines {
		if m.node == nil {
			continue
		}
		if id, term := m.node.Leader(); id == m.id && term > highest {
			found, highest = m, term
		}
	}
	return found
}

func (c *cluster) roles() (leader, a, b *machine) {
	if leader = c.leader(); leader == nil {
		leader = c.machines[0]
	}
	return leader, c.machines[leader.id%c.size()], c.machines[(leader.id+1)%c.size()]
}
