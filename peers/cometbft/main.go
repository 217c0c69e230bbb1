// Command cometbft times seven validators of CometBFT on this machine, as they order
// events of 1 KB. It is a module of its own, so that nothing that ships depends on CometBFT.
//
// Links are encrypted, votes are signed with Ed25519, and each validator syncs its
// write-ahead log and its blocks, and checks the signature of every request. The rest is
// left out, in CometBFT's favour. Requests are signed beforehand and reach the proposer
// through memory, and there are no consumers, groups or lanes.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

const (
	validators = 7
	faulty     = (validators - 1) / 3
	// maxBlockEvents keeps a block within CometBFT's limit of 100 MiB.
	maxBlockEvents = 90_000

	formTimeout = time.Minute
	warmUp      = 3 * time.Second
	drain       = 3 * time.Second
)

type settings struct {
	rate                       int
	duration                   time.Duration
	requestEvents, blockEvents int
	gossipSleep                time.Duration
}

func main() {
	var s settings
	flag.IntVar(&s.rate, "rate", 20_000, "events a second")
	flag.DurationVar(&s.duration, "duration", 15*time.Second, "length of the load")
	flag.IntVar(&s.requestEvents, "request", 64, "events in a signed request")
	flag.IntVar(&s.blockEvents, "block", 32768, "most events in a block")
	flag.DurationVar(&s.gossipSleep, "gossip-sleep", 20*time.Millisecond, "CometBFT's peer_gossip_sleep_duration")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, s)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "cometbft:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, s settings) error {
	if s.requestEvents < 1 || s.requestEvents > min(s.rate, s.blockEvents) {
		return errors.New("-request must be at least 1, and at most -rate and -block")
	}
	if s.blockEvents > maxBlockEvents {
		return fmt.Errorf("-block must be at most %d", maxBlockEvents)
	}
	if s.duration < warmUp+time.Second {
		return fmt.Errorf("-duration must be at least a second more than the warm-up of %v", warmUp)
	}
	dir, err := os.MkdirTemp("", "cometbft-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	l, err := newLoad(s)
	if err != nil {
		return err
	}
	apps := make([]*app, validators)
	for i := range apps {
		apps[i] = &app{load: l, running: make(chan struct{})}
	}
	if err := play(ctx, dir, l, apps); err != nil {
		return err
	}
	return report(l, apps)
}

// play starts the load once every validator decides blocks, and stops them all after it.
func play(ctx context.Context, dir string, l *load, apps []*app) error {
	nodes, err := startNodes(dir, l.settings, apps)
	defer stopNodes(nodes)
	if err != nil {
		return err
	}
	forming, cancel := context.WithTimeout(ctx, formTimeout)
	defer cancel()
	for i, a := range apps {
		select {
		case <-a.running:
		case <-forming.Done():
			return fmt.Errorf("waiting for validator %d to decide blocks: %w", i, forming.Err())
		}
	}
	l.start.Store(new(time.Now()))
	select {
	case <-time.After(l.duration + drain):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
