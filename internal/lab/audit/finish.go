package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// tooFewWait is how much longer than the full reads a reader with only f sources is
// given to release an event, which it must not.
const tooFewWait = 2 * time.Second

// finish demands progress with the liars still at work. It then kills every broker and store,
// brings back only the honest ones, and notes what they hold.
func (r *run) finish(ctx context.Context) error {
	return inTurn(ctx, r.windDown, r.proveRejections, r.proveLies, r.keepHonest, r.readStored, r.noteRules, r.noteRetention, r.searchDisks, r.readHistory)
}

// windDown stops the clients, once the group has committed every event.
func (r *run) windDown(ctx context.Context) error {
	return inTurn(ctx, r.awaitFlow, toEach(r.nodes[producer], (*node).stop), r.fenceProducers, r.awaitDrained, toEach(r.nodes[worker], (*node).stop))
}

func (r *run) keepHonest(ctx context.Context) error {
	return inTurn(ctx, toEach(r.all(broker, store), (*node).kill), toEach(slices.Concat(r.honest, r.storesOf(r.honest...)), (*node).start), r.awaitWhole)
}

// fenceProducers settles every send whose outcome is still unknown.
func (r *run) fenceProducers(ctx context.Context) error {
	return each(r.nodes[producer], func(n *node) error {
		client, err := tallylog.Dial(ctx, clusterDir(r.Dir).MemberProfile(n.Member))
		if err != nil {
			return err
		}
		_, err = user{part: n.part, diary: r.diary, client: client}.openOutbox(ctx)
		return errors.Join(err, client.Close())
	})
}

func (r *run) awaitDrained(ctx context.Context) error {
	return await(ctx, "the group to commit every event", func(ctx context.Context) bool {
		group := r.describe(ctx)
		return reached(group, group)
	})
}

// readStored has every honest broker serve the whole topic, and then asks too few of them.
func (r *run) readStored(ctx context.Context) error {
	began := time.Now()
	if err := r.readFromEveryHonest(ctx, Stored); err != nil {
		return err
	}
	return r.readFrom(ctx, Stored, r.honest[:faulty], time.Since(began)+tooFewWait)
}

func (r *run) readFromEveryHonest(ctx context.Context, kind Kind) error {
	return errors.Join(r.readFrom(ctx, kind, r.honest[:faulty+1], patience), r.readFrom(ctx, kind, r.honest[faulty:], patience))
}

// readFrom reads the whole topic with a client that can get events from only some brokers.
func (r *run) readFrom(ctx context.Context, kind Kind, sources []*node, limit time.Duration) error {
	stored, allowed := Entry{Kind: kind, Began: now(), Brokers: indexes(sources)}, map[string]bool{}
	for _, n := range slices.Concat(sources, r.storesOf(sources...)) {
		allowed[n.address] = true
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil || allowed[address] {
			return conn, err
		}
		return noFeed{conn}, nil
	}
	client, err := tallylog.Dial(ctx, clusterDir(r.Dir).Profile(), tallylog.WithDialer(dial))
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	records, err := collect(client.Read(ctx, tallylog.Span{Topic: devnet.Topic, UntilEnd: true}))
	if !errors.Is(err, tallylog.ErrTrimmed) {
		stored.Events = received(records)
		r.note(stored)
	}
	if err != nil && len(sources) > faulty {
		return fmt.Errorf("reading from brokers %v: %w", stored.Brokers, err)
	}
	return nil
}

// noFeed breaks a connection for deliveries, which names its channel in its TLS hello.
type noFeed struct{ net.Conn }

func (c noFeed) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte("tallylog/feed/")) {
		return 0, errCut
	}
	return c.Conn.Write(b)
}

func (r *run) readHistory(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	history, err := historyOf(ctx, r.client, devnet.Group)
	r.note(history)
	return err
}

func historyOf(ctx context.Context, client *tallylog.Client, group string) (Entry, error) {
	all := tallylog.HistoryFilter{Group: group}
	ledger, noLedger := collect(client.Ledger(ctx, all))
	moves, noMoves := collect(client.Moves(ctx, all))
	rejections, noRejections := collect(client.Rejected(ctx, all))
	return Entry{Kind: History, Ledger: ledger, Moves: moves, Rejections: rejections}, errors.Join(noLedger, noMoves, noRejections)
}

func collect[T any](items iter.Seq2[T, error]) (list []T, _ error) {
	for item, err := range items {
		if err != nil {
			return list, err
		}
		list = append(list, item)
	}
	return list, nil
}
