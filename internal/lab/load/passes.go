package load

import (
	"context"
	"slices"

	"github.com/tallyway/tallylog"
)

// originHeader is the last of a result's. It names the member that sent the payment, which the checker counts as content.
const originHeader = "origin"

// passingOn returns the worker's handler. That takes each result for the payment
// which it is a copy of, and emits copies for the groups that come after its own.
func (w *worker) passingOn() tallylog.Handler {
	var topics []string
	for _, g := range w.Scenario.Groups {
		if g.After == w.spec.Group.Name {
			topics = append(topics, g.Topic())
		}
	}
	return func(ctx context.Context, b tallylog.Batch) error {
		for i := 0; w.spec.Group.After != "" && i < len(b.Events); i++ {
			if e, last := &b.Events[i], len(b.Events[i].Headers)-1; last >= 0 {
				e.Member, e.Headers = string(e.Headers[last].Value), e.Headers[:last]
			}
		}
		err := w.handle(ctx, b)
		for _, topic := range topics {
			for i := 0; err == nil && i < len(b.Events); i++ {
				e := &b.Events[i]
				headers := append(slices.Clip(e.Headers), tallylog.Header{Name: originHeader, Value: []byte(e.Member)})
				err = b.Emit(tallylog.Event{Topic: topic, Key: e.Key, Value: e.Value, Timestamp: e.Timestamp, Headers: headers})
			}
		}
		return err
	}
}
