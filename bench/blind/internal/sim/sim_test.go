// Package sim runs the stores on simulated disks, clocks and links under random faults. It shows
// that each bug can be seen by a client, and that the correct builds survive the same faults.
//
// A seed replays a trial of the sharded store or the queue. The other two stores draw their own timeouts.
package sim

import (
	"flag"
	"io"
	"log"
	"os"
	"runtime/debug"
	"testing"
	"time"

	"faultline/bench/blind/internal/bug"
	"faultline/bench/blind/internal/node"
	"faultline/bench/blind/internal/primarybackup"
	"faultline/bench/blind/internal/raftstore"
)

var (
	trials  = flag.Int("trials", 200, "trials of each correct store under each workload")
	verbose = flag.Bool("reveal", false, "print how each bug was reached")
)

const searchLimit = 10000

var stores = map[string]node.Open{"raft": raftstore.Open, "primary-backup": primarybackup.Open}

func TestMain(m *testing.M) {
	if os.Getenv("NODE_LOGS") == "" {
		log.SetOutput(io.Discard)
		debug.SetGCPercent(2000)
	}
	os.Exit(m.Run())
}

// trial returns what the store did wrong under the script, or under random faults if it is nil, or else "".
func trial(open node.Open, model string, script func(*clients)) (failure string, chosen []string) {
	var kinds []fault
	for share := 2 + draw(5); kinds == nil; {
		for name, kind := range faults {
			if draw(share) == 0 {
				kinds, chosen = append(kinds, kind), append(chosen, name)
			}
		}
	}
	c := newClients(newCluster(open, 3), model)
	c.awaitReady()
	for range 8 {
		if script == nil {
			c.episode(kinds, c.load)
			continue
		}
		c.runFor(someTime() + time.Second)
		script(c)
		c.runFor(2 * time.Second)
		c.awaitReady()
	}
	c.finish()
	return c.failure, chosen
}

func TestCorrectStoresSurvive(t *testing.T) {
	bug.Enable("none")
	for name, open := range stores {
		for _, model := range []string{"register", "append", "fifo-queue", "at-least-once-queue"} {
			t.Run(name+"-"+model, func(t *testing.T) {
				for range *trials {
					if failure, kinds := trial(open, model, nil); failure != "" {
						t.Fatalf("%s, under %q", failure, kinds)
					}
				}
			})
		}
	}
}

func TestEachBugIsReachable(t *testing.T) {
	for _, b := range bug.All {
		if stores[b.Store] == nil {
			continue // See seeded_test.go.
		}
		t.Run(b.ID, func(t *testing.T) {
			bug.Enable(b.ID)
			for n := 1; n <= searchLimit; n++ {
				if failure, kinds := trial(stores[b.Store], b.Model, scripts[b]); failure != "" {
					if *verbose {
						t.Logf("%s, under %q", failure, kinds)
					}
					t.Logf("reached in trial %d", n)
					return
				}
			}
			t.Fatalf("not reached in %d trials", searchLimit)
		})
	}
}

func TestCorrectStoresSurviveTheScripts(t *testing.T) {
	bug.Enable("none")
	for b, script := range scripts {
		for range *trials / 10 {
			if failure, _ := trial(stores[b.Store], b.Model, script); failure != "" {
				t.Fatalf("%s, under the script for %s", failure, b.ID)
			}
		}
	}
}
