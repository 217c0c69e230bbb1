package flood

import (
	"context"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// These floods speak the protocols themselves, since the client would keep to its pace.

const (
	topUpEvery = 2 * time.Millisecond
	// A connection is topped up with at most burst frames, until it has queued bytes waiting.
	burst  = 32
	queued = 256 << 10

	// dialers is how many handshakes are under way with each broker, and held how many connections stay open.
	dialers = 4
	held    = 500
)

// raw calls start on a loop with the keys of the member's broker, which may open streams too.
func (f flooder) raw(ctx context.Context, start func(*client.Client) error) error {
	cfg, err := config.LoadBroker(f.Dir.Broker(f.Member))
	if err != nil {
		return err
	}
	l, trust := loop.New(), identity.NewTrust(cfg.Cluster)
	network := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: cfg.Credential.Current, Dial: f.Dial})
	defer network.Close()
	defer l.Stop()
	started := make(chan error)
	l.Post(func() {
		started <- start(client.New(client.Config{Loop: l, Network: network, Trust: trust, Credential: cfg.Credential}))
	})
	if err := <-started; err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// pump keeps a connection to every broker as full as it can. Open returns the
// connection's handler, and a function that sends one frame if it has one.
func (f flooder) pump(c *client.Client, ch transport.Channel, open func(transport.Conn) (transport.Handler, func() bool)) {
	for id := range c.Trust.Cluster().Seats() {
		var send func() bool
		link := transport.Keep(c.Loop, c.Network, ch, func() transport.Target { return c.Target(id) }, func(conn transport.Conn) (h transport.Handler) {
			h, send = open(conn)
			return h
		})
		loop.Every(c.Loop, topUpEvery, func() {
			for i := 0; i < burst && link.Conn() != nil && link.Conn().Queued() < queued && send(); i++ {
				f.count()
			}
		})
	}
}

// oneEventBatches returns a bundle's worth of the batches that cost brokers most for their size.
func oneEventBatches(c *client.Client) ([]*batch.Batch, error) {
	batches := make([]*batch.Batch, batch.MaxBatches)
	for i := range batches {
		b := batch.NewBuilder(0)
		b.Add(&lane.Fields{Timestamp: int64(i)})
		var err error
		if batches[i], err = b.Seal(c.Trust.Cluster(), c.Credential.Signer, batch.Terms{Key: c.Credential.Peer.Key}); err != nil {
			return nil, err
		}
	}
	return batches, nil
}

// stream opens a stream, and sends the same batches in every bundle that brokers have room for.
// A member has one stream an address, so it gives that of the broker so many places after its own.
func (f flooder) stream(c *client.Client, places int, batches []*batch.Batch) {
	address := c.Target(wire.Seat(f.Member+places) % c.Trust.Cluster().Seats()).Address
	open := &wire.OpenStream{Address: address, Key: c.Credential.Peer.Key[:], Embedded: true}
	c.Submit(&wire.Request{Op: &wire.Request_OpenStream{OpenStream: open}}, control.Lifetime, func(result *wire.Result, err error) {
		if err != nil {
			c.Loop.After(time.Second, func() { f.stream(c, places, batches) })
			return
		}
		packer := batch.Packer{Cluster: c.Trust.Cluster(), Signer: c.Credential.Signer, Key: c.Credential.Peer.Key, Stream: wire.StreamID(result.GetStream().GetId())}
		f.pump(c, channel.Stream, func(conn transport.Conn) (transport.Handler, func() bool) {
			var next, executed uint64
			transport.Send(conn, &wire.ToIntake{Stream: uint64(packer.Stream)})
			follow := transport.Decoding(func(m *wire.ToRelay, _ []byte) (func(), error) {
				return func() {
					executed = max(executed, m.GetStatus().GetExecuted())
					if m.Status != nil && m.Status.Resend != nil {
						next = *m.Status.Resend
					}
				}, nil
			})
			return transport.Handler{Receive: follow}, func() bool {
				if next >= executed+control.Window {
					return false
				}
				parts, err := packer.Pack(next, batches)
				conn.Send(nil, parts...)
				next++
				return err == nil
			}
		})
	})
}

func tinyBatches(ctx context.Context, f flooder) error {
	return f.raw(ctx, func(c *client.Client) error {
		batches, err := oneEventBatches(c)
		if err == nil {
			f.stream(c, 1, batches)
		}
		return err
	})
}

// badSignatures sends bundles whose last batch is forged, and forged requests.
func badSignatures(ctx context.Context, f flooder) error {
	return f.raw(ctx, func(c *client.Client) error {
		batches, err := oneEventBatches(c)
		if err != nil {
			return err
		}
		batches[len(batches)-1].Signature()[0] ^= 1
		f.stream(c, 2, batches)

		request, err := c.Credential.SignRequest(c.Trust.Cluster(), &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}})
		if err != nil {
			return err
		}
		request.Signed.Body = append(slices.Clone(request.Signed.Body), request.Signed.Body...)
		call := wire.Encode(&wire.FrontCall{Call: &wire.FrontCall_Submit{Submit: request.Signed}})
		f.pump(c, channel.Request, func(conn transport.Conn) (transport.Handler, func() bool) {
			return transport.Handler{}, func() bool { conn.Send(call); return true }
		})
		return nil
	})
}

// connections shakes hands without a pause, and holds the latest connections open.
func connections(ctx context.Context, f flooder) error {
	return f.raw(ctx, func(c *client.Client) error {
		for id := range c.Trust.Cluster().Seats() {
			var open []transport.Conn
			var dial func()
			dial = func() {
				f.count()
				c.Network.Dial(c.Loop, channel.Request, c.Target(id), func(conn transport.Conn) transport.Handler {
					if open = append(open, conn); len(open) > held {
						open[0].Close()
						open = open[1:]
					}
					dial()
					return transport.Handler{}
				}, func(error) { c.Loop.After(topUpEvery, dial) })
			}
			for range dialers {
				dial()
			}
		}
		return nil
	})
}
