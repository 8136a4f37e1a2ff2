package sim

// Never read this file if you work on the nemesis.

import (
	"maps"
	"time"

	"faultline/bench/blind/internal/bug"
)

func init() { maps.Copy(aimed, aimedUnread) }

var aimedUnread = map[*bug.Bug]func(*clients){
	bug.StageKeepsOldCopy: abortHandover,
	bug.FreezeEndsWithLeader: func(c *clients) {
		_, source := c.awaitStep("FREEZE")
		_, target := c.awaitStep("INSTALL")
		c.stop(source, false)
		c.during("kill", target, time.Second)
	},
	bug.SnapshotOmitsStagedSlot: func(c *clients) {
		heal := faults["isolate"](c.cluster, c.machines[draw(c.size())])
		c.runFor(3 * time.Second)
		_, target := c.awaitStep("STAGE")
		heal()
		c.runFor(500 * ms)
		c.during("kill", target, time.Second)
	},
	bug.DataDeletedBeforeTombstone: func(c *clients) { c.crashAfter("destroying", 8) },
	bug.PositionBeforeData:         func(c *clients) { c.crashAfter("installing", 12) },
	bug.ReadsDuringTransfer: func(c *clients) {
		leader, _ := c.await("handing leadership", nil)
		c.slowInto(leader, 400*ms)
	},
	bug.ChangesByWallClock: func(c *clients) {
		_, source := c.awaitStep("COPY")
		c.awaitStep("STAGE")
		c.during("clock jump", source, 500*ms)
	},

	bug.EmptyAnsweredLocally: func(c *clients) {
		leader, _, _ := c.roles()
		leader.clockRate = 0.25
		c.during("isolate", leader, 2*time.Second)
		leader.clockRate = 1
	},
	bug.CursorSavesReadPosition: func(c *clients) {
		leader, _, _ := c.roles()
		c.during("kill", leader, 0)
	},
	bug.TimersEndWithTerm: func(c *clients) {
		_, a, b := c.roles()
		c.held(time.Second, a, b)
	},
	bug.CompactionDeletesFirst: func(c *clients) {
		c.crashAfter("compacting", 12)
		c.runFor(100 * ms)
		c.killLeader()
	},
	bug.CompactionNotSynced: func(c *clients) {
		c.await("compacting", nil)
		c.runFor(100 * ms)
		faults["power loss everywhere"](c.cluster, nil)
	},
	bug.CompactionErrorIgnored: func(c *clients) {
		m, _ := c.await("compacting", func(m *machine) { m.disk.failing = "write" })
		m.disk.failing = ""
		c.during("kill", m, 0)
		c.runFor(100 * ms)
		c.killLeader()
	},
}

// held keeps two nodes down for a while.
func (c *clients) held(duration time.Duration, a, b *machine) {
	restart := c.hold(a, false)
	c.during("kill", b, duration)
	restart()
}
