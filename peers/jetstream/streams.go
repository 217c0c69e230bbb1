package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"github.com/tallyway/tallylog/internal/lab/scenario"
)

const (
	creators       = 32
	formTimeout    = time.Minute
	attemptTimeout = time.Second
)

// create makes every stream, and spreads their leaders evenly. It tries again while the cluster forms.
func (p *peer) create(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, formTimeout)
	defer cancel()
	js, err := p.connect(0)
	if err != nil {
		return err
	}
	defer js.Conn().Close()
	var streams []jetstream.StreamConfig
	for lane := range p.scenario.Cluster.Lanes {
		streams = append(streams, jetstream.StreamConfig{Name: streamName(lane), Replicas: replicas})
	}
	streams = append(streams, jetstream.StreamConfig{Name: offsetsStream, Subjects: []string{offsetsStream + ".>"}, MaxMsgsPerSubject: 1, Replicas: replicas})
	var creating sync.WaitGroup
	for first := range creators {
		creating.Go(func() {
			for i := first; i < len(streams) && ctx.Err() == nil; {
				if place(ctx, js, streams[i], scenario.BrokerName(i%replicas)) {
					i += creators
				} else {
					time.Sleep(retryAfter)
				}
			}
		})
	}
	creating.Wait()
	return ctx.Err()
}

// place reports whether a stream exists and has a given leader, and asks for that if not.
func place(ctx context.Context, js jetstream.JetStream, config jetstream.StreamConfig, leader string) bool {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	stream, err := js.Stream(ctx, config.Name)
	if err != nil {
		_, _ = js.CreateStream(ctx, config) // the next attempt shows whether it worked
		return false
	}
	if cluster := stream.CachedInfo().Cluster; cluster != nil && cluster.Leader == leader {
		return true
	}
	preference := fmt.Appendf(nil, `{"placement":{"preferred":%q}}`, leader)
	_, _ = js.Conn().RequestWithContext(ctx, "$JS.API.STREAM.LEADER.STEPDOWN."+config.Name, preference) // likewise
	return false
}
