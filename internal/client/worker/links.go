package worker

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// shutOutSeconds is how long n-f brokers must turn a worker away before it gives up. That
// leaves time to load a renewed certificate, or to learn of brokers' new keys.
const shutOutSeconds = 10

// lookInLineEvery is how soon a worker that waits to join sees that dials have failed. Thousands may be looking.
const lookInLineEvery = 500 * time.Millisecond

// links are the presence connections to all brokers. They outlast sessions, so that
// a new one has no dialling to wait for.
type links struct {
	client      *client.Client
	links       []*transport.Link
	pulse       *pulse // of the session, if there is one
	watch       loop.Timer
	stopSeating func()
	// silenced says that the last session ended by silence, so the next begins as slow.
	silenced bool
	// rest is how long it stays away then, and stopWaiting is set while it does.
	rest        time.Duration
	stopWaiting func()
	// admitted, if set, is waiting for the links' turn at the brokers.
	admitted func()
}

// newLinks calls shutOut if the brokers will not take the certificate, since no news
// of the session can come then.
func newLinks(c *client.Client, shutOut func(error)) *links {
	ls := &links{client: c}
	ls.stopSeating = transport.FollowSeats(c.Loop, c.Trust, func(broker wire.Seat, changed bool) {
		if int(broker) == len(ls.links) {
			open := func(conn transport.Conn) transport.Handler { return ls.open(int(broker), conn) }
			ls.links = append(ls.links, c.Keep(channel.Presence, broker, open))
		}
		if ls.links[broker].Retarget(); changed && ls.pulse != nil {
			ls.pulse.brokers = wire.Vacate(ls.pulse.brokers, broker)
		}
	})
	seconds := 0
	ls.watch = loop.Every(c.Loop, time.Second, func() {
		if err := ls.denial(); err == nil {
			seconds = 0
		} else if seconds++; seconds >= shutOutSeconds {
			shutOut(fmt.Errorf("%w: %w: %w", client.ErrRefused, client.ErrDenied, err))
		}
	})
	return ls
}

// denial returns one broker's reason, if n-f turn the worker away, and no clock may be to blame.
func (ls *links) denial() error {
	var reasons []error
	for _, link := range ls.links {
		if refusal, refused := errors.AsType[transport.Refusal](link.Err()); refused && !ls.client.DatesDisputed(refusal) {
			reasons = append(reasons, link.Err())
		}
	}
	if len(reasons) < ls.client.Trust.Cluster().Quorum() {
		return nil
	}
	return reasons[0]
}

// whenAdmitted keeps a worker from joining while its heartbeats would wait in a crowd, or it would lose its session and
// hold lanes up. A link that has failed for any other reason does not delay the join, which may find out why.
func (ls *links) whenAdmitted(join func()) {
	look := loop.Every(ls.client.Loop, lookInLineEvery, func() { ls.admitted() })
	ls.stopWaiting = func() {
		ls.stopWaiting, ls.admitted = nil, nil
		look.Stop()
	}
	ls.admitted = func() {
		if quorum.Count(ls.links, (*transport.Link).InLine) <= ls.client.Trust.Cluster().Faulty() {
			ls.stopWaiting()
			join()
		}
	}
}

func (ls *links) open(broker int, conn transport.Conn) transport.Handler {
	if ls.admitted != nil {
		ls.admitted()
	}
	if ls.pulse != nil {
		transport.Send(conn, ls.pulse.heartbeat())
	}
	return transport.Handler{
		Receive: transport.Decoding(func(update *wire.PresenceUpdate, _ []byte) (func(), error) {
			var hash proof.Hash
			if update.Assignment != nil {
				hash = proof.Sum(proof.KindAssignment, wire.Encode(update.Assignment))
			}
			return func() {
				if ls.pulse != nil {
					ls.pulse.receive(broker, update, hash)
				}
			}, nil
		}),
		Closed: func(error) {
			if ls.pulse != nil {
				ls.pulse.hungUp(broker)
			}
		},
	}
}

func (ls *links) close() {
	ls.stopSeating()
	if ls.watch.Stop(); ls.stopWaiting != nil {
		ls.stopWaiting()
	}
	for _, link := range ls.links {
		link.Close()
	}
}
