package load

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/record"
)

// stallNotes is a worker's log. It passes warnings on, and records what a healthy worker says of the lanes that stall.
type stallNotes struct {
	slog.Handler
	worker *worker
	attrs  []slog.Attr
}

func (w *worker) logger() *slog.Logger {
	return slog.New(stallNotes{Handler: slog.Default().Handler(), worker: w})
}

func (n stallNotes) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }

func (n stallNotes) WithAttrs(attrs []slog.Attr) slog.Handler {
	return stallNotes{n.Handler.WithAttrs(attrs), n.worker, attrs}
}

func (n stallNotes) Handle(ctx context.Context, r slog.Record) error {
	if w := n.worker; r.Message == string(measure.Stalled) && !w.hampered() {
		var words []string
		add := func(a slog.Attr) bool {
			words = append(words, fmt.Sprintf("%s=%q", a.Key, a.Value.String()))
			return true
		}
		for _, a := range n.attrs {
			add(a)
		}
		r.Attrs(add)
		w.mu.Lock()
		w.record.Stalls = append(w.record.Stalls, record.Stall{At: w.Clock.Now().Round(time.Millisecond), Account: strings.Join(words, " ")})
		w.mu.Unlock()
	}
	return n.Handler.Handle(ctx, r)
}
