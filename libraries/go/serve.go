package adapter

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"sync"
	"time"
)

type request struct {
	ID                                         uint64
	F, Node, Key, Value, Receipt, Name, Output string
	Expect                                     *string
	Nodes                                      []string
	TimeoutMs                                  int64 `json:"timeout_ms"`
	Session                                    *uint64
	Args                                       json.RawMessage
	Workload
	session *session
}

type fields = map[string]any

// Serve answers requests until standard input ends. Whatever else is printed goes to standard error.
func (a Adapter) Serve() {
	in, answers := bufio.NewScanner(os.Stdin), make(chan fields, 1024)
	in.Buffer(make([]byte, 1<<16), 1<<30)
	go write(os.Stdout, answers)
	os.Stdout = os.Stderr
	clients, open, idle := newPool(a), sessions{}, make(chan request)
	for in.Scan() {
		var r request
		if err := json.Unmarshal(in.Bytes(), &r); err != nil {
			log.Fatalf("reading a request: %v", err)
		}
		r.session = open.find(r)
		// Goroutines are kept, since a new one would have to grow its stack for each request.
		select {
		case idle <- r:
		default:
			go func(next request) {
				for ; ; next = <-idle {
					answers <- clients.answer(next)
				}
			}(r)
		}
	}
	if in.Err() != nil {
		log.Fatalf("reading a request: %v", in.Err())
	}
}

// write sends the answers that are ready in one call.
func write(out io.Writer, answers chan fields) {
	var lines []byte
	for answer := range answers {
		if lines = appendLine(lines, answer); len(answers) == 0 {
			runtime.Gosched()
		}
		if len(answers) == 0 || len(lines) > 1<<16 {
			if _, err := out.Write(lines); err != nil {
				log.Fatalf("writing an answer: %v", err)
			}
			lines = lines[:0]
		}
	}
}

// appendLine spares the fields that detach has encoded a second pass. No field's name needs escaping.
func appendLine(line []byte, answer fields) []byte {
	before := `{"`
	for name, value := range answer {
		encoded, isEncoded := value.(json.RawMessage)
		if !isEncoded {
			var err error
			if encoded, err = json.Marshal(value); err != nil {
				log.Fatalf("writing an answer: %v", err)
			}
		}
		line = append(append(append(append(line, before...), name...), `":`...), encoded...)
		before = `,"`
	}
	return append(line, "}\n"...)
}

func (p *pool) answer(r request) fields {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(r.TimeoutMs)*time.Millisecond)
	defer cancel()
	var values received
	answer := p.outcome(context.WithValue(ctx, receivedKey{}, &values), r)
	values.lock.Lock()
	defer values.lock.Unlock()
	if answer["outcome"] != "ok" && len(values.list) > 0 {
		answer["received"] = values.list
	}
	return answer
}

// received holds the values that the store has returned to one request.
type received struct {
	lock sync.Mutex
	list []fields
}

type receivedKey struct{}

func note(ctx context.Context, value fields) {
	if values, ok := ctx.Value(receivedKey{}).(*received); ok {
		values.lock.Lock()
		defer values.lock.Unlock()
		values.list = append(values.list, value)
	}
}

func (p *pool) outcome(ctx context.Context, r request) fields {
	found, err := p.perform(ctx, r)
	if isCertain(err) {
		return fields{"id": r.ID, "outcome": "failed", "error": err.Error()}
	} else if errors.As(err, &unreadable{}) {
		return fields{"id": r.ID, "outcome": "unreadable", "error": err.Error()}
	} else if err != nil && (r.F == "prepare" || isExplained(err) || ctx.Err() != nil) {
		// Any error is how Ready says no.
		return fields{"id": r.ID, "outcome": "unknown", "error": err.Error()}
	} else if err != nil {
		why := err.Error() + " (if this is no damaged reply, return adapter.Unknown)"
		return fields{"id": r.ID, "outcome": "unreadable", "error": why}
	}
	answer := fields{"id": r.ID, "outcome": "ok"}
	for name, value := range found {
		answer[name] = value
	}
	return answer
}

func (p *pool) perform(ctx context.Context, r request) (fields, error) {
	action := p.Actions[r.Name]
	switch {
	case r.F == "hello":
		return fields{"models": append([]string{}, p.Models...)}, nil
	case r.F == "disconnect" && r.session != nil:
		go r.session.close()
		return nil, nil
	case r.session != nil:
		return r.session.call(ctx, p, r)
	case r.F == "prepare":
		return nil, p.prepare(r)
	case r.F == "leader":
		return fields{"leaders": p.leaders(ctx, r)}, nil
	case r.F == "action" && action.Run != nil:
		output, err := action.Run(ctx, r.Node, r.Nodes)
		return fields{"output": output}, err
	case r.F == "probe" && action.Probe != nil:
		return nil, action.Probe(ctx, r.Node, r.Nodes, r.Output)
	case r.F == "ack":
		return nil, p.ack(ctx, r.Node, r.Receipt)
	case r.F == "close":
		p.closeAll()
		return nil, nil
	}
	use := forWrite
	if r.F == "read" || r.F == "read-list" {
		use = forRead
	}
	defer p.countRequest(r.Node)()
	loan, err := p.take(ctx, r.Node, use)
	if err != nil {
		return nil, err
	}
	client := loan.client
	if queue, ok := client.(Queue); ok && r.F == "dequeue" {
		message, err := queue.Dequeue(ctx, r.Key)
		p.report(loan, err)
		if err == nil && message != nil && message.Ack != nil {
			return fields{"value": message.Value, "receipt": p.awaitAck(client, message)}, nil
		}
		found := fields{"value": nil}
		if message != nil {
			found["value"] = message.Value
		}
		p.release(loan, err)
		return found, err
	}
	found, err := operate(ctx, client, r)
	p.report(loan, err)
	if c, ok := client.(Revisioner); ok && err == nil {
		if found == nil {
			found = fields{}
		}
		found["key_revision"], found["store_revision"] = c.Revisions()
	}
	if err == nil {
		err = detach(found)
	}
	p.release(loan, err)
	return found, err
}

// detach encodes each field, since one that points into a client changes with that client's next request.
func detach(found fields) error {
	for name, value := range found {
		encoded, err := json.Marshal(value)
		if err != nil {
			return Unreadable(err)
		}
		found[name] = json.RawMessage(encoded)
	}
	return nil
}

func operate(ctx context.Context, client Client, r request) (fields, error) {
	if c, ok := client.(Reader); ok && r.F == "read" {
		value, err := c.Read(ctx, r.Key)
		return fields{"value": value}, err
	}
	if c, ok := client.(Writer); ok && r.F == "write" {
		return nil, c.Write(ctx, r.Key, r.Value)
	}
	if c, ok := client.(Deleter); ok && r.F == "delete" {
		return nil, c.Delete(ctx, r.Key)
	}
	if c, ok := client.(Swapper); ok && r.F == "cas" {
		swapped, err := c.CompareAndSwap(ctx, r.Key, r.Expect, r.Value)
		return fields{"swapped": swapped}, err
	}
	if c, ok := client.(Appender); ok && r.F == "append" {
		return nil, c.Append(ctx, r.Key, r.Value)
	}
	if c, ok := client.(Appender); ok && r.F == "read-list" {
		values, err := c.ReadList(ctx, r.Key)
		// A nil slice would be written as null.
		return fields{"values": append([]string{}, values...)}, err
	}
	if c, ok := client.(Queue); ok && r.F == "enqueue" {
		return nil, c.Enqueue(ctx, r.Key, r.Value)
	}
	return nil, Failed(fmt.Errorf("the client does not support %s", r.F))
}

// prepare asks the first node, and then all the others at once, since each may take the whole timeout.
func (p *pool) prepare(r request) error {
	errs := make([]error, len(r.Nodes))
	var asked sync.WaitGroup
	for index, node := range r.Nodes {
		if index == 0 {
			if err := p.prepareAt(node, r, true); err != nil {
				return err
			}
			continue
		}
		asked.Add(1)
		go func(index int, node string) {
			defer asked.Done()
			errs[index] = p.prepareAt(node, r, false)
		}(index, node)
	}
	asked.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// prepareAt gives each of its steps a timeout of its own.
func (p *pool) prepareAt(node string, r request, isFirst bool) error {
	step := func(action func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(r.TimeoutMs)*time.Millisecond)
		defer cancel()
		return action(ctx)
	}
	var client Client
	if err := step(func(ctx context.Context) (err error) { client, err = p.connect(ctx, node); return }); err != nil {
		return err
	}
	defer func() { go client.Close() }()
	if preparer, ok := client.(Preparer); ok && isFirst {
		if err := step(func(ctx context.Context) error { return preparer.Prepare(ctx, r.Workload) }); err != nil {
			return err
		}
	}
	return step(client.Ready)
}

// leaders asks all the nodes at once, since any may be down or frozen, and takes the first name for each shard.
func (p *pool) leaders(ctx context.Context, r request) []*string {
	answers, deadline := make(chan []string, len(r.Nodes)), time.After(time.Duration(r.TimeoutMs)*time.Millisecond/2)
	for _, node := range r.Nodes {
		go func(node string) { answers <- p.leadersKnownTo(ctx, node, r.Nodes) }(node)
	}
	leaders, known := []*string{nil}, 0
	for pending := len(r.Nodes); pending > 0 && known < len(leaders); pending-- {
		select {
		case <-deadline:
			return leaders
		case names := <-answers:
			for shard := range names {
				if shard == len(leaders) {
					leaders = append(leaders, nil)
				}
				if leaders[shard] == nil && names[shard] != "" {
					leaders[shard] = &names[shard]
					known++
				}
			}
		}
	}
	return leaders
}

func (p *pool) leadersKnownTo(ctx context.Context, node string, nodes []string) (names []string) {
	if p.lacksLeaders.Load() {
		return nil
	}
	defer p.countRequest(node)()
	loan, err := p.take(ctx, node, forLeader)
	if err != nil {
		return nil
	}
	if finder, ok := loan.client.(LeaderFinder); ok {
		names, err = finder.Leaders(ctx, nodes)
		names = append([]string{}, names...)
	} else {
		p.lacksLeaders.Store(true)
		loan.use = forWrite
	}
	p.release(loan, err)
	if err != nil {
		return nil
	}
	return names
}
