// Times Porcupine on one of Faultline's register histories: one thread, parsing excluded.
//
// It prints the file's name, the verdict, and the CPU time in seconds. One process checks one file, because
// the only way to keep Porcupine within a memory limit is to exit.
//
// With -each-key it gives a second opinion instead: every key's name and verdict, in limited time.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	timeLimit   = 30 * time.Second
	keyLimit    = 2 * time.Second
	memoryLimit = 8 << 30
	// The benchmark's values are integers, and none of them is this.
	null = math.MinInt64
)

type line struct {
	SkewNs  json.RawMessage `json:"skew_ns"`
	Host    string
	Key     string
	F       string
	Value   *int64
	Expect  *int64
	Swapped bool
	Found   json.RawMessage
	Start   int64
	End     int64
	Outcome string
}

type function int

const (
	read function = iota
	write
	cas
)

type call struct {
	f              function
	value, expect  int64
	known, swapped bool
	// What a refused cas saw, if the store said.
	found *int64
}

func step(state, input, _ any) (bool, any) {
	held, c := state.(int64), input.(*call)
	switch {
	case c.f == read:
		return held == c.value, state
	case c.f == write:
		return true, c.value
	case c.found != nil && held != *c.found:
		return false, state
	case held == c.expect:
		return !c.known || c.swapped, c.value
	default:
		return !c.known || !c.swapped, state
	}
}

func orNull(value *int64) int64 {
	if value == nil {
		return null
	}
	return *value
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// load follows Porcupine's own advice: an unknown read is dropped, and an unknown write never returns.
func load(path string) map[string][]porcupine.Operation {
	file, err := os.Open(path)
	must(err)
	defer file.Close()
	decoder := json.NewDecoder(file)
	var header struct {
		SkewNs map[string]int64 `json:"skew_ns"`
	}
	must(decoder.Decode(&header))

	functions := map[string]function{"read": read, "write": write, "delete": write, "cas": cas}
	keys := map[string][]porcupine.Operation{}
	for decoder.More() {
		var l line
		must(decoder.Decode(&l))
		known := l.Outcome == "ok"
		if !known && (l.Outcome != "unknown" || l.F == "read") {
			continue
		}
		skew := header.SkewNs[l.Host]
		if l.SkewNs != nil {
			must(json.Unmarshal(l.SkewNs, &skew))
		}
		input := &call{functions[l.F], orNull(l.Value), orNull(l.Expect), known, l.Swapped, nil}
		if known && l.Found != nil {
			found := int64(null)
			must(json.Unmarshal(l.Found, &found))
			input.found = &found
		}
		op := porcupine.Operation{Input: input, Call: l.Start - skew, Return: math.MaxInt64}
		if known {
			op.Return = l.End + skew
		}
		keys[l.Key] = append(keys[l.Key], op)
	}
	return keys
}

// cpuTime hardly depends on what else the machine is doing.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func enforceLimits(report func(string)) {
	began := cpuTime()
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	for range time.Tick(50 * time.Millisecond) {
		if metrics.Read(heap); heap[0].Value.Uint64() > memoryLimit {
			report("out-of-memory")
		} else if cpuTime()-began > timeLimit {
			report("timeout")
		}
	}
}

func judgeEachKey(model porcupine.Model, keys map[string][]porcupine.Operation) {
	verdicts := map[porcupine.CheckResult]string{
		porcupine.Ok: "pass", porcupine.Illegal: "violation", porcupine.Unknown: "timeout",
	}
	for key, ops := range keys {
		fmt.Printf("%s\t%s\n", key, verdicts[porcupine.CheckOperationsTimeout(model, ops, keyLimit)])
	}
}

func main() {
	eachKey := flag.Bool("each-key", false, "print a verdict for each key, and no time")
	flag.Parse()
	path := flag.Arg(0)
	keys := load(path)
	model := porcupine.Model{
		Init: func() any { return int64(null) },
		Step: step,
		Hash: func(state any) uint64 { return uint64(state.(int64)) * 0x9e3779b97f4a7c15 },
	}
	if *eachKey {
		judgeEachKey(model, keys)
		return
	}
	runtime.GOMAXPROCS(1)
	runtime.GC()

	began := cpuTime()
	report := func(verdict string) {
		fmt.Printf("%s\t%s\t%.6f\n", path, verdict, (cpuTime() - began).Seconds())
		os.Exit(0)
	}
	go enforceLimits(report)
	verdict := "pass"
	for _, ops := range keys {
		if !porcupine.CheckOperations(model, ops) {
			verdict = "violation"
		}
	}
	report(verdict)
}
