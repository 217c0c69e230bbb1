// Package flood plays a member that asks for as much as it can get. It sends only
// to the servers in its own cluster file, and appends only to Topic.
package flood

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// Topic takes the floods of appends, so that the checked topic holds only known events.
const Topic = "flood"

const (
	appenders   = 8
	appendBytes = 64 << 10
	askers      = 512
	readers     = 8
)

// floods has every kind by name. Each runs until its context ends.
var floods = map[string]func(context.Context, flooder) error{
	"appends":        appends,
	"tiny-batches":   tinyBatches,
	"bad-signatures": badSignatures,
	"requests":       requests,
	"old-reads":      oldReads,
	"connections":    connections,
}

// Check refuses names that are not those of floods.
func Check(kinds []string) error {
	for _, kind := range kinds {
		if floods[kind] == nil {
			return fmt.Errorf("there is no flood %q; there are %s", kind, strings.Join(slices.Sorted(maps.Keys(floods)), ", "))
		}
	}
	return nil
}

// Config says who floods, and how.
type Config struct {
	Dir    devnet.Dir
	Member int
	// Dial, if set, opens its sockets.
	Dial transport.DialFunc
	// Kinds must have passed Check.
	Kinds []string
	// Group is the one to ask about.
	Group string
	// Count is called for each abusive act, from any goroutine.
	Count func(kind string)
}

type flooder struct {
	Config
	kind string
}

func (f flooder) count() { f.Count(f.kind) }

// Run floods until ctx ends. Refusals are expected: it fails only if a flood cannot be set up.
func Run(ctx context.Context, cfg Config) error {
	return together(len(cfg.Kinds), func(i int) error { return floods[cfg.Kinds[i]](ctx, flooder{cfg, cfg.Kinds[i]}) })
}

func together(n int, play func(i int) error) error {
	var running errgroup.Group
	for i := range n {
		running.Go(func() error { return play(i) })
	}
	return running.Wait()
}

// repeat has n goroutines share a client, and call act again and again.
func (f flooder) repeat(ctx context.Context, n int, act func(*tallylog.Client)) error {
	client, err := tallylog.Dial(ctx, f.Dir.MemberProfile(f.Member), tallylog.WithDialer(f.Dial))
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	return together(n, func(int) error {
		for ctx.Err() == nil {
			act(client)
		}
		return nil
	})
}

func appends(ctx context.Context, f flooder) error {
	event := tallylog.Event{Topic: Topic, Value: make([]byte, appendBytes)}
	return f.repeat(ctx, appenders, func(client *tallylog.Client) {
		producer, err := client.OpenProducer(ctx, "")
		for err == nil {
			f.count()
			_, err = producer.Send(ctx, nil, event)
		}
	})
}

// requests asks for the largest answer that a request can have.
func requests(ctx context.Context, f flooder) error {
	return f.repeat(ctx, askers, func(client *tallylog.Client) {
		f.count()
		_, _ = client.DescribeGroup(ctx, f.Group)
	})
}

func oldReads(ctx context.Context, f flooder) error {
	return f.repeat(ctx, readers, func(client *tallylog.Client) {
		for _, err := range client.ReadBatches(ctx, tallylog.Span{Topic: devnet.Topic, UntilEnd: true}) {
			if err == nil {
				f.count()
			}
		}
	})
}
