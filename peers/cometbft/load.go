package main

import (
	"crypto/rand"
	"crypto/sha256"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
)

const eventSize = 1024

// load is open loop: events fall due at a steady rate, whatever the validators do.
type load struct {
	settings
	producer ed25519.PrivKey
	requests [][]byte // each is a signature, and then its events
	start    atomic.Pointer[time.Time]
}

func newLoad(s settings) (*load, error) {
	l := &load{settings: s, producer: ed25519.GenPrivKey()}
	for range l.eventsDue(s.duration) / s.requestEvents {
		events := make([]byte, s.requestEvents*eventSize)
		_, _ = rand.Read(events) // it never fails
		digest := sha256.Sum256(events)
		signature, err := l.producer.Sign(digest[:])
		if err != nil {
			return nil, err
		}
		l.requests = append(l.requests, append(signature, events...))
	}
	return l, nil
}

func (l *load) signed(request []byte) bool {
	digest := sha256.Sum256(request[ed25519.SignatureSize:])
	return l.producer.PubKey().VerifySignature(digest[:], request[:ed25519.SignatureSize])
}

// now is the time since the load started, or zero before that.
func (l *load) now() time.Duration {
	if start := l.start.Load(); start != nil {
		return time.Since(*start)
	}
	return 0
}

func (l *load) eventsDue(by time.Duration) int { return int(by.Seconds() * float64(l.rate)) }

func (l *load) dueAt(event int) time.Duration {
	return time.Duration(event) * time.Second / time.Duration(l.rate)
}

// block returns as many requests as fit, of those from first on whose events are all due.
func (l *load) block(first int) [][]byte {
	due := min(l.eventsDue(l.now())/l.requestEvents, len(l.requests))
	return l.requests[first:min(due, first+l.blockEvents/l.requestEvents)]
}
