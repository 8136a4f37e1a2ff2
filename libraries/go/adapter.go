// Package adapter speaks Faultline's adapter protocol (docs/reference/adapters.md) on behalf of a store's client.
//
// There are two rules, and `faultline conform` checks both. Send each request once: turn a client library's
// retries and redirects off. Return [Failed] only if the request certainly had no effect, and [Unknown] for
// the store's other errors and for a connection that ended. A [net.Error] is unknown too. Any other error may come from a
// damaged reply, and makes the run invalid.
package adapter

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"regexp"
)

// Adapter describes a store. Every context has the request's deadline, and every node is "host:port".
type Adapter struct {
	// Connect makes a client for this one node. Nothing has been sent yet, so an error is a certain failure.
	Connect func(ctx context.Context, node string) (Client, error)
	// Routes says that a client finds the nodes for itself, and so can take any node's request.
	// The plan must say `routes = true` too.
	// On, one pool of clients serves every node; no gain was measured. Off because bugs show on the nodes that a routing
	// client avoids. Turn it on only if the client's routing can't be turned off. No journal entry covers this option;
	// journal/sabotage.md has the plan's.
	Routes bool
	// Models names the group models, such as "lock", for which a client is a [Caller].
	Models []string
	// Actions are the operator actions that the plan declares without commands.
	Actions map[string]Action
}

// Action is an operator action on a node, which may be down. The members are those that serve clients.
type Action struct {
	// Run must be safe to repeat. Its output is given to Probe.
	Run func(ctx context.Context, node string, members []string) (output string, err error)
	// Probe returns nil only if the action's effect is there.
	Probe func(ctx context.Context, node string, members []string, output string) error
}

// Client is given one request at a time, and is closed after any error but a read's prompt [Failed]. For each operation
// in the plan's mix it implements one more of the interfaces below.
type Client interface {
	// Ready returns nil if the node is fit to serve.
	Ready(ctx context.Context) error
	// Close leaves any consumer group, and acknowledges nothing.
	Close() error
}

// Preparer creates what the workload needs and does not find. It is called many times, so it must reset nothing.
type Preparer interface {
	Prepare(ctx context.Context, workload Workload) error
}

// Workload is what a Preparer is told. Registers and queues are k0 up to one less than Keys. The keys of other
// models have no bound, and must be created on first use.
type Workload struct {
	Model        string
	Keys         uint64
	RedeliveryMs uint64 `json:"redelivery_ms"`
	// Settings are those of a group model.
	Settings json.RawMessage
}

// LeaderFinder returns one of nodes for each shard, or "" where this node knows of no leader.
type LeaderFinder interface {
	Leaders(ctx context.Context, nodes []string) ([]string, error)
}

// Reader returns nil if the key is absent.
type Reader interface {
	Read(ctx context.Context, key string) (*string, error)
}

// Writer performs `write`.
type Writer interface {
	Write(ctx context.Context, key, value string) error
}

// Deleter performs `delete`.
type Deleter interface {
	Delete(ctx context.Context, key string) error
}

// Swapper performs `cas`. If expect is nil, the key must be absent.
type Swapper interface {
	CompareAndSwap(ctx context.Context, key string, expect *string, value string) (swapped bool, err error)
}

// Revisioner returns the revisions that came with the client's last reply, or nil for one that the store lacks.
// docs/models/revisions.md says what they promise.
type Revisioner interface {
	Revisions() (key, store *uint64)
}

// Appender performs `append` and `read-list`.
type Appender interface {
	Append(ctx context.Context, key, value string) error
	ReadList(ctx context.Context, key string) ([]string, error)
}

// Queue performs `enqueue` and `dequeue`. Dequeue returns nil if the queue is empty.
type Queue interface {
	Enqueue(ctx context.Context, key, value string) error
	Dequeue(ctx context.Context, key string) (*Message, error)
}

// Message is a delivery.
type Message struct {
	Value string
	// Ack is nil unless the store awaits an acknowledgement. The client gets no other request before it is called.
	Ack func(ctx context.Context) error
}

// Caller performs the calls of group models, such as "lock-acquire". The reply is encoded as JSON. One client gets all
// the calls of a session, and is kept after a [Failed] error, so it can hold a consumer or a transaction.
type Caller interface {
	Call(ctx context.Context, call Call) (reply any, err error)
}

// Call is one operation on the key group Key. Settings are the model's.
type Call struct {
	F, Key         string
	Args, Settings json.RawMessage
}

// Received notes a value that the store returned to the [Caller] that was given ctx, so that it is judged even if the
// call then fails.
func Received(ctx context.Context, value string) {
	note(ctx, fields{"value": value})
}

// ReceivedFrom is [Received] for a value that this key of a transaction held.
func ReceivedFrom(ctx context.Context, key int64, value string) {
	note(ctx, fields{"key": key, "value": value})
}

// Failed marks an error after which the request certainly had no effect, and never will.
func Failed(err error) error {
	return certain{err}
}

type certain struct{ error }

func (c certain) Unwrap() error { return c.error }

// isCertain goes by the outermost mark, since one step's certain failure says nothing of the steps before it.
func isCertain(err error) bool {
	switch err := err.(type) {
	case certain:
		return true
	case unknown, unreadable:
		return false
	case interface{ Unwrap() error }:
		return isCertain(err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, branch := range err.Unwrap() {
			if !isCertain(branch) {
				return false
			}
		}
		return len(err.Unwrap()) > 0
	}
	return false
}

// Unknown marks an error that the store answered with, or a lost reply, after which the request may have taken effect.
func Unknown(err error) error {
	return unknown{err}
}

type unknown struct{ error }

func (u unknown) Unwrap() error { return u.error }

// isExplained says whether something other than a damaged reply is known to have caused err. Timeouts and the
// system's errors are each a [net.Error]. An io.EOF is no evidence, since a decoder returns one for a torn value.
func isExplained(err error) bool {
	var network net.Error
	return errors.As(err, &unknown{}) || errors.As(err, &network) && !isMalformedHTTP(network) ||
		errors.Is(err, context.Canceled)
}

var (
	malformedHead = regexp.MustCompile(`malformed (HTTP|MIME) |(bad|empty|multiple) Content-Length|bad trailer key|` +
		`(unsupported|too many) transfer encoding|response headers exceeded|too many 1xx`)
	// The client found these for itself. Those that the server sends are worded otherwise.
	malformedFrame = regexp.MustCompile(`connection error: (PROTOCOL|FRAME_SIZE|COMPRESSION)_ERROR|http2: frame too large`)
	// A store that dies may leave any prefix of a line, which net/http parses as if it were whole.
	cutOffLine = regexp.MustCompile(`(response "[HTP/.\d]*"|code "\d{0,2}"|(colon|line): "?[\w-]*"?|\r|\\r")$`)
)

// isMalformedHTTP reads the text of err, since an [http.Client] makes a [net.Error] of every error, and has no type for
// a reply that it can't parse.
func isMalformedHTTP(err net.Error) bool {
	text := err.Error()
	return malformedHead.MatchString(text) && !cutOffLine.MatchString(text) || malformedFrame.MatchString(text)
}

// Unreadable marks an error after which the store's reply can't be passed on. The reply may have been damaged, so the
// run can't pass.
func Unreadable(err error) error {
	return unreadable{err}
}

type unreadable struct{ error }

func (u unreadable) Unwrap() error { return u.error }
