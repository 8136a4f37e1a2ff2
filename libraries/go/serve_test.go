package adapter

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

type fake struct {
	node   string
	events []string
}

func (f *fake) note(event string) error                       { f.events = append(f.events, event); return nil }
func (f *fake) Ready(context.Context) error                   { return nil }
func (f *fake) Close() error                                  { return f.note("closed") }
func (f *fake) Enqueue(context.Context, string, string) error { return nil }

func (f *fake) Dequeue(context.Context, string) (*Message, error) {
	return &Message{"m", func(context.Context) error { return f.note("acked") }}, nil
}

func (f *fake) Leaders(context.Context, []string) ([]string, error) {
	return map[string][]string{"a": {"a", ""}, "b": {"", "b"}}[f.node], nil
}

type rig struct {
	*pool
	clients []*fake
}

func newRig() *rig {
	r, lock := &rig{}, &sync.Mutex{}
	r.pool = newPool(Adapter{Connect: func(_ context.Context, node string) (Client, error) {
		lock.Lock()
		defer lock.Unlock()
		r.clients = append(r.clients, &fake{node: node})
		return r.clients[len(r.clients)-1], nil
	}})
	return r
}

func (r *rig) ask(question request) fields {
	question.TimeoutMs = 60_000
	return r.answer(question)
}

func expect(t *testing.T, want string, got ...any) {
	t.Helper()
	if text, _ := json.Marshal(got); string(text) != want {
		t.Errorf("got %s, want %s", text, want)
	}
}

func TestAnAckGoesToItsConsumerAndCloseAcknowledgesNothing(t *testing.T) {
	r := newRig()
	ack := func(delivery fields) any {
		return r.ask(request{F: "ack", Receipt: delivery["receipt"].(string)})["outcome"]
	}
	first, second := r.ask(request{F: "dequeue"}), r.ask(request{F: "dequeue"})
	expect(t, `["ok"]`, ack(first))
	r.ask(request{F: "close"})
	expect(t, `["failed",["acked","closed"],["closed"]]`, ack(second), r.clients[0].events, r.clients[1].events)
}

// closing says when it is closed.
type closing struct {
	fake
	closed chan bool
}

func (c *closing) Close() error { c.closed <- true; return nil }

func TestADeliveryThatGetsNoAckIsHeldForThePlansRedelivery(t *testing.T) {
	t.Setenv("FAULTLINE_REDELIVERY_MS", "7")
	closed := make(chan bool, 1)
	r := &rig{pool: newPool(Adapter{Connect: func(context.Context, string) (Client, error) {
		return &closing{closed: closed}, nil
	}})}
	delivery := r.ask(request{F: "dequeue"})
	<-closed
	ack := r.ask(request{F: "ack", Receipt: delivery["receipt"].(string)})
	expect(t, `[7,"failed"]`, r.redelivery.Milliseconds(), ack["outcome"])
}

func TestEachShardsLeaderComesFromAnyNodeThatKnows(t *testing.T) {
	expect(t, `[["a","b"]]`, newRig().ask(request{F: "leader", Nodes: []string{"a", "b", "c"}})["leaders"])
}

func TestOnlyARoutingClientServesAnotherNodesRequest(t *testing.T) {
	for routes, want := range map[bool]string{false: "[2]", true: "[1]"} {
		r := newRig()
		r.Routes = routes
		r.ask(request{F: "enqueue", Node: "a"})
		r.ask(request{F: "enqueue", Node: "b"})
		expect(t, want, len(r.clients))
	}
}

func TestOnlyFailedIsCertainAndAMissingProbeNeverPasses(t *testing.T) {
	r, refusal := newRig(), fmt.Errorf("wrapped: %w", Failed(errors.New("no")))
	for err, want := range map[error]string{nil: `["ok"]`, refusal: `["failed"]`, context.Canceled: `["unknown"]`} {
		run := func(context.Context, string, []string) (string, error) { return "", err }
		r.Actions = map[string]Action{"compact": {Run: run}}
		expect(t, want, r.ask(request{F: "action", Name: "compact"})["outcome"])
	}
	expect(t, `["failed"]`, r.ask(request{F: "probe", Name: "compact"})["outcome"])
}

// counter returns pointers to its own fields, which each read changes.
type counter struct {
	fake
	value    string
	revision uint64
}

func (c *counter) Revisions() (key, store *uint64) { return &c.revision, &c.revision }

func (c *counter) Read(_ context.Context, key string) (*string, error) {
	c.value, c.revision = key, c.revision+1
	return &c.value, nil
}

func TestAnAnswerDoesNotChangeWithItsClientsNextRequest(t *testing.T) {
	r := &rig{pool: newPool(Adapter{Connect: func(context.Context, string) (Client, error) { return &counter{}, nil }})}
	first, second := r.ask(request{F: "read", Key: "a"}), r.ask(request{F: "read", Key: "b"})
	expect(t, `["a",1,"b",2]`, first["value"], first["key_revision"], second["value"], second["key_revision"])
}

type failing struct {
	fake
	err error
}

func (f *failing) Read(context.Context, string) (*string, error) { return nil, f.err }

func TestAnErrorThatNothingExplainsIsUnreadable(t *testing.T) {
	for err, want := range map[error]string{
		base64.CorruptInputError(3):      `["unreadable"]`,
		errors.New("a bad checksum"):     `["unreadable"]`,
		Unknown(errors.New("no leader")): `["unknown"]`,
		Unknown(io.EOF):                  `["unknown"]`,
		syscall.ECONNRESET:               `["unknown"]`,
		os.ErrDeadlineExceeded:           `["unknown"]`,
		context.DeadlineExceeded:         `["unknown"]`,
	} {
		connect := func(context.Context, string) (Client, error) { return &failing{err: err}, nil }
		r := &rig{pool: newPool(Adapter{Connect: connect})}
		expect(t, want, r.ask(request{F: "read"})["outcome"])
	}
}

func (f *failing) Call(ctx context.Context, _ Call) (any, error) {
	Received(ctx, "a")
	ReceivedFrom(ctx, 3, "b")
	return "done", f.err
}

func TestOnlyACallThatDoesNotSucceedListsWhatItReceived(t *testing.T) {
	values := `[[{"value":"a"},{"key":3,"value":"b"}]]`
	for err, want := range map[error]string{nil: "[null]", Failed(io.EOF): values, Unknown(io.EOF): values} {
		connect := func(context.Context, string) (Client, error) { return &failing{err: err}, nil }
		r := &rig{pool: newPool(Adapter{Connect: connect})}
		expect(t, want, r.ask(request{F: "lock-read", session: &session{}})["received"])
	}
}

func outcomeOf(err error) any {
	connect := func(context.Context, string) (Client, error) { return &failing{err: err}, nil }
	return (&rig{pool: newPool(Adapter{Connect: connect})}).ask(request{F: "read"})["outcome"]
}

func TestADecoderThatMeetsTheEndOfATornValueIsUnreadable(t *testing.T) {
	for _, torn := range []string{`{"value": "1`, ""} {
		err := json.NewDecoder(strings.NewReader(torn)).Decode(new(any))
		expect(t, `["unreadable"]`, outcomeOf(fmt.Errorf("decoding: %w", err)))
	}
}

// both is what errors.Join returns, from Go 1.20 on.
type both [2]error

func (b both) Error() string   { return fmt.Sprint(b[0], b[1]) }
func (b both) Unwrap() []error { return b[:] }

func TestOneStepsCertainFailureDoesNotMakeTheRequestsCertain(t *testing.T) {
	refused := Failed(syscall.ECONNREFUSED)
	expect(t, `["unknown"]`, outcomeOf(Unknown(fmt.Errorf("confirming: %w", refused))))
	expect(t, `["unreadable"]`, outcomeOf(Unreadable(refused)))
	if outcomeOf(both{os.ErrDeadlineExceeded, refused}) == "failed" {
		t.Error("the step that timed out may have taken effect")
	}
	expect(t, `["failed"]`, outcomeOf(both{refused, refused}))
	expect(t, `["failed"]`, outcomeOf(fmt.Errorf("sending: %w", refused)))
	expect(t, `["failed"]`, outcomeOf(Failed(Unknown(io.EOF))))
}

// isExplainedOverHTTP2 is as isExplainedAfter, for the frames that follow the server's settings.
func isExplainedOverHTTP2(frames string) bool {
	server := httptest.NewUnstartedServer(nil)
	server.EnableHTTP2 = true
	serve := func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
		io.WriteString(conn, "\x00\x00\x00\x04\x00\x00\x00\x00\x00")
		io.CopyN(io.Discard, conn, int64(len("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")))
		const headers = 1
		for head := make([]byte, 9); head[3] != headers; io.CopyN(io.Discard, conn, int64(head[2])) {
			if _, err := io.ReadFull(conn, head); err != nil {
				return
			}
		}
		io.WriteString(conn, frames)
		conn.CloseWrite()
		io.Copy(io.Discard, conn)
	}
	server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": serve}
	server.StartTLS()
	defer server.Close()
	_, err := server.Client().Get(server.URL)
	return err == nil || isExplained(err)
}

func TestAMalformedFrameOfHTTP2IsUnreadable(t *testing.T) {
	const whole = "\x00\x00\x01\x01\x05\x00\x00\x00\x01\x88"
	for length := 0; length <= len(whole); length++ {
		if !isExplainedOverHTTP2(whole[:length]) {
			t.Errorf("%q was only cut off", whole[:length])
		}
	}
	for damaged, intact := range map[string]string{"\x00\x88": "\x01\x88", "\x80": "\x88", "\x06\x05": "\x01\x05"} {
		if frames := strings.Replace(whole, intact, damaged, 1); isExplainedOverHTTP2(frames) {
			t.Errorf("%q is damaged", frames)
		}
	}
}

// isExplainedAfter says whether a request's error is explained, if the server sends reply and closes the connection.
func isExplainedAfter(reply string) bool {
	dial := func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			http.ReadRequest(bufio.NewReader(theirs))
			io.WriteString(theirs, reply)
		}()
		return ours, nil
	}
	_, err := (&http.Client{Transport: &http.Transport{DialContext: dial}}).Get("http://store/k0")
	return err == nil || isExplained(err)
}

func TestMalformedHTTPIsUnreadableUnlessACutCanLeaveIt(t *testing.T) {
	const whole = "HTTP/1.1 200 OK\r\nX-Value: 12\r\nContent-Length: 2\r\n\r\n12"
	for length := range whole {
		if !isExplainedAfter(whole[:length]) {
			t.Errorf("%q was only cut off", whole[:length])
		}
	}
	for damaged, intact := range map[string]string{
		"\x00\x00": whole, "HTTQ": "HTTP", "2p0": "200", "e: 1\x00": "e: 12", "X-Value;": "X-Value:", "h: r": "h: 2",
		"Content-Length": "X-Value", "Transfer-Encoding: chunked\r\nTransfer-Encoding": "X-Value",
		"Transfer-Encoding: chunked\r\nTrailer: Content-Length": "X-Value: 12",
	} {
		if reply := strings.Replace(whole, intact, damaged, 1); isExplainedAfter(reply) {
			t.Errorf("%q is damaged", reply)
		}
	}
}

func (f *failing) Ready(context.Context) error { return f.err }

func TestAnyErrorButAnUnreadableOneSaysThatANodeIsNotReady(t *testing.T) {
	for err, want := range map[error]string{
		errors.New("no leader"):                  `["unknown"]`,
		Unreadable(errors.New("a bad checksum")): `["unreadable"]`,
	} {
		connect := func(context.Context, string) (Client, error) { return &failing{err: err}, nil }
		r := &rig{pool: newPool(Adapter{Connect: connect})}
		expect(t, want, r.ask(request{F: "prepare", Nodes: []string{"a:1"}})["outcome"])
	}
}

// meeting is ready only while another node is being asked too.
type meeting struct {
	fake
	place chan bool
}

func (m *meeting) Ready(context.Context) error {
	if m.node == "first" {
		return nil
	}
	select {
	case m.place <- true:
	case <-m.place:
	case <-time.After(10 * time.Second):
		return errors.New("asked alone")
	}
	return map[string]error{"down": errors.New("down")}[m.node]
}

func TestPrepareAsksTheLaterNodesAtOnceAndNeedsThemAll(t *testing.T) {
	place := make(chan bool)
	r := rig{pool: newPool(Adapter{Connect: func(_ context.Context, node string) (Client, error) {
		return &meeting{fake{node: node}, place}, nil
	}})}
	prepare := func(last string) any {
		return r.ask(request{F: "prepare", Nodes: []string{"first", "a", last}})["error"]
	}
	expect(t, `[null,"down"]`, prepare("b"), prepare("down"))
}
