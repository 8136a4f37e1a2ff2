package sim

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/node"
	"faultline/bench/blind/internal/queue"
	"faultline/bench/blind/internal/sharded"
)

var firstSeed = flag.Uint64("first-seed", 1, "of the trials of the sharded store and the queue")

var seededStores = map[string]struct {
	open   node.Open
	size   int
	models []string
}{
	"sharded": {sharded.Open, 9, []string{"register"}},
	"queue":   {queue.Open, 3, []string{"fifo-queue", "at-least-once-queue"}},
}

// seededTrial returns what the store did wrong under the script, or under random faults if that is nil.
func seededTrial(store, model string, seed uint64, script func(*clients)) (failure string, ended time.Duration) {
	random = rand.New(rand.NewPCG(seed, 0))
	var kinds []fault
	for share := 2 + draw(5); kinds == nil; {
		for _, table := range []map[string]fault{faults, wideFaults} {
			for _, name := range slices.Sorted(maps.Keys(table)) {
				if draw(share) == 0 {
					kinds = append(kinds, table[name])
				}
			}
		}
	}
	// Half of the faults wait for a line in a log, and fall on the node that wrote it.
	for _, kind := range slices.Clone(kinds) {
		kinds = append(kinds, atNextLine(kind))
	}
	c := newClients(newCluster(seededStores[store].open, seededStores[store].size), model)
	c.abandons = 3
	c.awaitReady()
	for range 8 {
		if c.runFor(someTime() + time.Second); script == nil {
			c.episode(kinds, c.load)
			continue
		}
		script(c)
		c.onLog = nil
		c.runFor(2 * time.Second)
		c.awaitReady()
	}
	for _, m := range c.machines {
		m.disk.crashIn = 0
	}
	c.finish()
	return c.failure, c.now
}

// wideFaults reach many nodes at once, as it takes to harm a store of nine.
var wideFaults = map[string]fault{
	"halves": func(c *cluster, m *machine) func() {
		return c.split(func(other *machine) bool { return other == m || draw(2) == 0 })
	},
	"kill some":  func(c *cluster, m *machine) func() { return onSome(c, m, faults["kill"]) },
	"delay some": func(c *cluster, m *machine) func() { return onSome(c, m, faults["delay"]) },
}

func (c *cluster) split(inFirstSide func(*machine) bool) (undo func()) {
	var sides []bool
	for _, m := range c.machines {
		sides = append(sides, inFirstSide(m))
	}
	set := func(on bool) {
		for from := range c.links {
			for to := range c.links {
				c.links[from][to].cut = on && sides[from] != sides[to]
			}
		}
	}
	set(true)
	return func() { set(false) }
}

func onSome(c *cluster, m *machine, inject fault) (undo func()) {
	var undos []func()
	for _, other := range c.machines {
		if other == m || draw(2) == 0 {
			undos = append(undos, inject(c, other))
		}
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

// atNextLine injects a fault just after one of the next few lines that any node logs.
func atNextLine(inject fault) fault {
	return func(c *cluster, _ *machine) func() {
		undo, skip, healed := func() {}, draw(6), false
		c.onLog = func(m *machine, _ string) {
			if skip--; skip == -1 {
				c.soon = append(c.soon, func() {
					if !healed {
						undo = inject(c, m)
					}
				})
			}
		}
		return func() { healed = true; undo() }
	}
}

func TestASeedReplaysATrial(t *testing.T) {
	bug.Enable("none")
	for name, store := range seededStores {
		_, first := seededTrial(name, store.models[0], 1, nil)
		if _, second := seededTrial(name, store.models[0], 1, nil); first != second {
			t.Errorf("%s: one trial took %v, and its replay %v", name, first, second)
		}
	}
}

func TestSeededCorrectStoresSurvive(t *testing.T) {
	bug.Enable("none")
	survive := func(name, store, model string, trials int, script func(*clients)) {
		t.Run(name, func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+uint64(trials); seed++ {
				if failure, _ := seededTrial(store, model, seed, script); failure != "" {
					t.Fatalf("seed %d: %s", seed, failure)
				}
			}
		})
	}
	for name, store := range seededStores {
		for _, model := range store.models {
			survive(name+"-"+model, name, model, *trials, nil)
		}
	}
	for b, script := range aimed {
		survive(fmt.Sprint("script-", b.ID), b.Store, b.Model, *trials/10, script)
	}
}

func TestEachSeededBugIsReachable(t *testing.T) {
	eachSeededBug(t, func(t *testing.T, b *bug.Bug) {
		const limit = 300
		for seed := *firstSeed; seed < *firstSeed+limit; seed++ {
			bug.Enable(b.ID)
			failure, _ := seededTrial(b.Store, b.Model, seed, aimed[b])
			if failure == "" {
				continue
			}
			if *verbose {
				t.Log(failure)
			}
			if !bug.Armed() {
				t.Errorf("seed %d: the store failed, and the bug is not armed", seed)
			}
			t.Logf("reached with seed %d", seed)
			return
		}
		t.Fatalf("not reached in %d trials", limit)
	})
}

func TestNoSeededBugShowsWithoutFaults(t *testing.T) {
	eachSeededBug(t, func(t *testing.T, b *bug.Bug) {
		bug.Enable(b.ID)
		failure, _ := seededTrial(b.Store, b.Model, *firstSeed, func(c *clients) { c.runFor(10 * time.Second) })
		if failure != "" || bug.Armed() {
			t.Errorf("failed: %t, armed: %t", failure != "", bug.Armed())
		}
	})
}

func eachSeededBug(t *testing.T, test func(*testing.T, *bug.Bug)) {
	for _, b := range bug.All {
		if _, ok := seededStores[b.Store]; ok {
			t.Run(b.ID, func(t *testing.T) { test(t, b) })
		}
	}
}
