package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"
)

// A plan that is tuned after its bugs are known measures the tuning. To change one, add new bugs, and measure again.
func TestPlansAreFrozen(t *testing.T) {
	for path, frozen := range map[string]string{
		"plans/sharded.toml": "cc270ea9f44df092a994beaff16818071bb682e1b73729dc14926c0444ac56f9",
		"plans/queue.toml":   "b436784d42cd62dd1fac2da2bc4c4d504d8079076b412e092f2acb582640e822",
		"plans/broker.toml":  "b54a45996dae45fd3e80e0ae5dcb6220520b9cb743807960c8d620f7946a2821",
	} {
		plan, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if found := fmt.Sprintf("%x", sha256.Sum256(plan)); found != frozen {
			t.Errorf("%s has SHA-256 %s, and was frozen at %s: undo the change", path, found, frozen)
		}
	}
}
