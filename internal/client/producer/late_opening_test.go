package producer_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

const lateName = "late-outbox"

// delayer holds back the requests that open lateName, as a leader may, until they are released.
type delayer struct {
	transport.Network
	held     []func()
	released bool
}

type delayedConn struct {
	transport.Conn
	d *delayer
}

func (d *delayer) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	d.Network.Dial(l, ch, to, func(c transport.Conn) transport.Handler { return open(delayedConn{c, d}) }, failed)
}

func (c delayedConn) Send(head []byte, body ...[]byte) {
	if c.d.released || !bytes.Contains(head, []byte(lateName)) {
		c.Conn.Send(head, body...)
		return
	}
	c.d.held = append(c.d.held, func() { c.Conn.Send(head, body...) })
}

func TestAnOpeningThatComesLateFencesALaterOneOnlyIfItIsStillAwaited(t *testing.T) {
	t.Parallel()
	for _, awaited := range []bool{false, true} {
		c := start(t)
		core, _ := c.Client(0, identity.Producer)
		d := &delayer{Network: core.Network}
		core.Network = d
		first, patience := &sender{t: t, cluster: c}, time.Second
		if awaited {
			patience = time.Minute
		}
		var failure error
		producer.Open(producer.Config{Client: core, Name: lateName}, patience, func(p *producer.Producer, err error) { first.Producer, failure = p, err })
		c.RunFor(2 * time.Second)
		if errors.Is(failure, client.ErrUnknown) == awaited || len(d.held) == 0 {
			t.Fatalf("with %d requests held, the first opening gave %v", len(d.held), failure)
		}
		second := open(t, c, 0, lateName)
		d.released = true
		for _, send := range d.held {
			core.Loop.Post(send)
		}
		c.RunFor(2 * time.Second)

		err := second.outcome(second.send(nil))
		switch {
		case !awaited && err != nil:
			t.Errorf("the retry of an opening that timed out got %v", err)
		case awaited && (first.Producer == nil || !errors.Is(err, client.ErrFenced)):
			t.Errorf("the opening that was awaited gave %v, and the other's send %v", failure, err)
		}
	}
}
