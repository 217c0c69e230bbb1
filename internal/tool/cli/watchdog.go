package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// watchdog ends a context when a stream of answers falls silent for the timeout.
type watchdog struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer
	timeout time.Duration
}

func (a *app) watch(ctx context.Context) (context.Context, *watchdog) {
	w := &watchdog{timeout: a.timeout}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.timer = time.AfterFunc(a.timeout, func() {
		w.cancel(fmt.Errorf("nothing came for %v: try tallylog status, or a longer --timeout", a.timeout))
	})
	return w.ctx, w
}

// pause is for time spent on the output, which is not the cluster's fault.
func (w *watchdog) pause()  { w.timer.Stop() }
func (w *watchdog) resume() { w.timer.Reset(w.timeout) }

// explain replaces an error that the context's end has caused by the reason for that.
func (w *watchdog) explain(err error) error {
	if err == nil {
		return nil
	}
	return cmp.Or(context.Cause(w.ctx), err)
}

func (w *watchdog) close() {
	w.pause()
	w.cancel(nil)
}
