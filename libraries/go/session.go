package adapter

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"
)

// session holds the one client that serves a sequence of a group model's calls.
type session struct {
	lock     sync.Mutex
	client   Client
	isClosed bool
}

// sessions is used in the order of the requests, so a `disconnect` comes after its session's calls.
type sessions map[uint64]*session

// find returns nil for a request that has no session.
func (open sessions) find(r request) *session {
	if r.Session == nil {
		return nil
	}
	if open[*r.Session] == nil {
		open[*r.Session] = &session{}
	}
	if r.F == "disconnect" {
		defer delete(open, *r.Session)
	}
	return open[*r.Session]
}

func (s *session) call(ctx context.Context, p *pool, r request) (found fields, err error) {
	s.lock.Lock()
	defer s.lock.Unlock()
	if s.isClosed {
		return nil, Failed(errors.New("the session has been closed"))
	}
	halfway := halfwayOf(ctx)
	if s.client == nil {
		if s.client, err = p.connect(ctx, r.Node); err != nil {
			return nil, err
		}
	}
	caller, ok := s.client.(Caller)
	if !ok {
		return nil, Failed(fmt.Errorf("the client does not support %s", r.F))
	}
	reply, err := caller.Call(ctx, Call{r.F, r.Key, r.Args, r.Settings})
	if err != nil {
		// The client may owe a reply, or have left a transaction open, which its next call would commit.
		if !hasState(r.F) || !time.Now().Before(halfway) || !isRefusal(err) {
			go s.client.Close()
			// A new client would lack the state on which the session's later calls rely.
			s.client, s.isClosed = nil, hasState(r.F)
		}
		return nil, err
	}
	found = fields{"reply": reply}
	return found, detach(found)
}

// hasState reports whether the sessions of a call's model have state, such as a consumer, that must outlive a refusal.
func hasState(f string) bool {
	for _, model := range []string{"lock-", "log-", "watch-", "weak-reads-"} {
		if strings.HasPrefix(f, model) {
			return true
		}
	}
	return false
}

// close waits for the session's last call.
func (s *session) close() {
	s.lock.Lock()
	defer s.lock.Unlock()
	s.isClosed = true
	if s.client != nil {
		s.client.Close()
	}
}
