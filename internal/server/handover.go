package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
)

// handOverTimeout ends the wait of a leader whose peers are connected but do not replace it.
const handOverTimeout = time.Second

// afterHandOver returns a context that ends after ctx, once the broker no longer leads.
// Its clients need no warning: a closed connection moves them to another broker at once.
func afterHandOver(ctx context.Context, started func() *broker.Broker, log *slog.Logger) (context.Context, func()) {
	running, end := context.WithCancel(context.WithoutCancel(ctx))
	forget := context.AfterFunc(ctx, func() {
		defer end()
		if b := started(); b != nil {
			handOver(b, log)
		}
	})
	return running, func() {
		forget()
		end()
	}
}

func handOver(b *broker.Broker, log *slog.Logger) {
	led, began := b.Leads(), time.Now()
	for b.Resign(); b.Leads(); time.Sleep(time.Millisecond) {
		if !b.HearsQuorum() || time.Since(began) > handOverTimeout {
			log.Warn("stopping as the leader, since too few brokers answered to replace it")
			return
		}
	}
	if led {
		log.Info("handed over leadership", "took", time.Since(began))
	}
}
