package queries

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

const (
	// pingPatience is how long renewals wait for one ping. Their clients then ask again.
	pingPatience = 2 * time.Second
	// maxRenewals is how many of one member's may wait for the next.
	maxRenewals = 64
)

// renewals wait until the broker has executed a ping that it made after they came. Otherwise a broker that
// is cut off would count a key that has since been replaced, and so turn a forgery into a sound proof.
type renewals struct {
	next, pinged []job
	ping         atomic.Pointer[identity.RequestID] // nil unless pinged has any
	patience     loop.Timer
}

func (s *Server) awaitPing(j job) {
	r, member := &s.renewals, j.conn.Peer().Member
	if quorum.Count(r.next, func(other job) bool { return other.conn.Peer().Member == member }) >= maxRenewals {
		j.putOff()
		return
	}
	r.next = append(r.next, j)
	s.ping()
}

func (s *Server) ping() {
	r, last := &s.renewals, s.last.Load()
	if len(r.pinged) > 0 || len(r.next) == 0 {
		return
	}
	r.pinged, r.next = r.next, nil
	r.patience = s.cfg.Loop.After(pingPatience, func() { s.endPing(job.putOff) })
	if last == nil {
		return
	}
	request, err := s.cfg.Credential.SignRequest(last.cluster, &wire.Request{
		Nonce: loop.Random(s.cfg.Loop, identity.NonceSize), Expires: last.steady + int64(control.Lifetime), Recovery: last.recoveries.Signed(),
		Op: &wire.Request_Ping{Ping: &wire.Ping{}},
	})
	if err == nil {
		r.ping.Store(&request.ID)
		s.cfg.Submit(request)
	}
}

// notePing is safe from any loop.
func (s *Server) notePing(answers []state.Answer) {
	if id := s.renewals.ping.Load(); id != nil && slices.ContainsFunc(answers, func(a state.Answer) bool { return a.Request == *id }) {
		s.cfg.Loop.Post(func() {
			if s.renewals.ping.Load() == id {
				s.endPing(s.enqueue)
			}
		})
	}
}

func (s *Server) endPing(each func(job)) {
	r := &s.renewals
	r.patience.Stop()
	r.ping.Store(nil)
	for _, j := range r.pinged {
		each(j)
	}
	r.pinged = nil
	s.ping()
}

// renew signs again, in its own era, what f+1 present voters have attested. The broker need never have had that history.
func (s *Server) renew(old *wire.Renewal) *wire.Signed {
	c, _, err := evidence.OpenRenewal(s.last.Load().cluster, old)
	if err != nil {
		return nil
	}
	return s.cfg.Notary.In(c.Era()).Sign(evidence.DomainAttestation, old.GetStatement())
}
