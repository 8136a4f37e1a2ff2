package sim

import (
	"strconv"
	"strings"
	"time"

	"faultline/bench/blind/internal/bug"
)

// aimed provoke the bugs of the sharded store and the queue that random faults seldom reach.
var aimed = map[*bug.Bug]func(*clients){
	bug.TombstonesPurgedEarly: func(c *clients) {
		_, target := c.awaitStep("STAGE")
		c.during("kill", target, 1500*ms)
	},
	bug.CleanupNotCancelled: abortHandover,
	bug.SwapInOneStep: func(c *clients) {
		leader, learner := c.await("promoting", nil)
		heal := c.split(func(m *machine) bool { return m == leader || m.id == uint64(learner) })
		c.runFor(2 * time.Second)
		heal()
	},
	bug.ActivateBeforeCommit: func(c *clients) {
		placement, _ := c.await("placement: COMMIT", func(m *machine) { m.disk.crashIn, m.disk.namesOnly = 1, false })
		c.during("kill", placement, 1500*ms)
	},
	bug.BlankReplicaIsFatal: func(c *clients) {
		m, _ := c.await("created replica", nil)
		c.during("kill", m, 0)
	},
	bug.SlowCommitThaws: func(c *clients) {
		placement, _ := c.awaitStep("COMMIT")
		c.slowInto(placement, 600*ms)
	},
	bug.ChangesSentOnce: func(c *clients) {
		placement, source := c.awaitStep("FREEZE")
		l := &c.links[source.id-1][placement.id-1]
		l.cut = true
		c.runFor(100 * ms)
		l.cut, l.queue = false, nil
	},

	bug.CommitOnRejection: func(c *clients) {
		leader, _, _ := c.roles()
		heal := faults["isolate"](c.cluster, leader)
		c.runFor(50 * ms)
		restart := c.hold(leader, false)
		heal()
		c.await("leading", nil)
		c.runFor(20 * ms)
		restart()
		c.runFor(300 * ms)
		c.killLeader()
	},
	bug.SnapshotFloorIsHighestAck: leadAfter("wipe"),
	bug.OffsetsRestart:            leadAfter("wipe"),
	bug.DamagedSegmentTruncated:   leadAfter("damage"),
	bug.InstallDeletesSegmentsFirst: func(c *clients) {
		_, follower, _ := c.roles()
		c.during("kill", follower, 2*time.Second)
		c.crashAfter("installing", 8)
	},
	bug.IdleQueueExpires: func(c *clients) {
		leader, _, _ := c.roles()
		leader.wallSkew = 3 * time.Minute
		c.runFor(time.Second)
		leader.wallSkew = 0
	},
}

// await runs the load until a node logs a line that contains the text, or for 30 s. It returns that
// node, and the line's last number. atOnce, if any, is called while the node is writing the line.
func (c *clients) await(text string, atOnce func(*machine)) (found *machine, number int) {
	c.onLog = func(m *machine, line string) {
		if found == nil && strings.Contains(line, text) {
			number, _ = strconv.Atoi(line[strings.LastIndex(line, " ")+1:])
			if found = m; atOnce != nil {
				atOnce(m)
			}
		}
	}
	defer func() { c.onLog = nil }()
	for end := c.now + 30*time.Second; found == nil; c.advance() {
		if c.load(); c.now > end || c.failure != "" {
			return c.machines[0], 0
		}
	}
	return found, number
}

// awaitStep returns the leaders that send and receive the next such step of a hand-over.
func (c *clients) awaitStep(verb string) (placement, receiver *machine) {
	placement, group := c.await("placement: "+verb, nil)
	return placement, c.elected[group]
}

// crashAfter crashes the node that next logs the text, within so many file operations.
func (c *clients) crashAfter(text string, operations int) *machine {
	m, _ := c.await(text, func(m *machine) { m.disk.crashIn, m.disk.namesOnly = 1+draw(operations), false })
	return m
}

func (c *clients) slowInto(m *machine, delay time.Duration) {
	heal := c.onLinks(m, 2, func(l *link, on bool) {
		if l.delay = 0; on {
			l.delay = delay
		}
	})
	c.runFor(delay + 200*ms)
	heal()
}

func abortHandover(c *clients) {
	placement, _ := c.awaitStep("INSTALL")
	c.during("kill", placement, 500*ms)
	c.runFor(2 * time.Second)
}

// leadAfter harms a follower, and kills the leader as soon as the follower may be able to take over.
func leadAfter(harm string) func(*clients) {
	return func(c *clients) {
		_, follower, _ := c.roles()
		c.during(harm, follower, 0)
		c.runFor(100 * ms)
		c.awaitReady()
		c.killLeader()
	}
}

func (c *clients) killLeader() {
	leader, _, _ := c.roles()
	c.during("kill", leader, 1500*ms)
}
