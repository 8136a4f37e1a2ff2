// A Faultline adapter for the registers of the reference store, with nothing but the standard library.
// The protocol is in docs/adapters.md, and examples/refstore-program.toml runs this.
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"sync"
	"time"
)

type request struct {
	ID                  uint64
	F, Node, Key, Value string
	Nodes               []string
	TimeoutMs           time.Duration `json:"timeout_ms"`
}

// errNotSent marks the only failures that are certain. After any other, a write may yet land.
var errNotSent = errors.New("not sent")

// call sends one command, once. It returns the string in the reply, or nil if there is none.
func call(node string, timeout time.Duration, words ...string) (any, error) {
	conn, err := net.DialTimeout("tcp", node, timeout)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", errNotSent, err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(timeout))
	command := fmt.Appendf(nil, "*%d\r\n", len(words))
	for _, word := range words {
		command = fmt.Appendf(command, "$%d\r\n%s\r\n", len(word), word)
	}
	if _, err := conn.Write(command); err != nil {
		return nil, err
	}
	reply := bufio.NewReader(conn)
	line, err := reply.ReadString('\n')
	switch {
	case err != nil:
		return nil, errors.New("no reply")
	case line[0] == '+' || line[0] == ':' || line == "$-1\r\n":
		return nil, nil
	case line[0] != '$':
		return nil, errors.New(line[:len(line)-2])
	}
	length, err := strconv.Atoi(line[1 : len(line)-2])
	value := make([]byte, length)
	_, cut := io.ReadFull(reply, value)
	return string(value), errors.Join(err, cut)
}

func perform(r request) (value any, err error) {
	timeout := r.TimeoutMs * time.Millisecond
	switch r.F {
	case "prepare":
		for _, node := range r.Nodes {
			if _, err := call(node, timeout, "READY"); err != nil {
				return nil, err
			}
		}
		return nil, nil
	case "read":
		return call(r.Node, timeout, "GET", r.Key)
	case "write":
		return call(r.Node, timeout, "SET", r.Key, r.Value)
	}
	return nil, fmt.Errorf("%w: %s is not supported", errNotSent, r.F)
}

func main() {
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var outLock sync.Mutex
	for r := (request{}); in.Decode(&r) == nil; r = (request{}) {
		go func(r request) {
			value, err := perform(r)
			answer := map[string]any{"id": r.ID, "outcome": "ok", "value": value}
			if errors.Is(err, errNotSent) {
				answer = map[string]any{"id": r.ID, "outcome": "failed", "error": err.Error()}
			} else if err != nil {
				answer = map[string]any{"id": r.ID, "outcome": "unknown", "error": err.Error()}
			}
			outLock.Lock()
			defer outLock.Unlock()
			out.Encode(answer)
		}(r)
	}
}
