package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
)

// patience bounds each wait for a host or an answer. A frozen server enforces none
// of its own timeouts, so the client must. pgx then drops the connection.
type patience time.Duration

const (
	// usualPatience is for work that is safe to try again, whether or not it was committed.
	usualPatience = patience(15 * time.Second)
	// endless is for work that may take long, or must not be left in doubt.
	endless patience = 0
)

var errNoAnswer = errors.New("the database has not answered")

type cancelKey struct{}

func (p patience) start(ctx context.Context) context.Context {
	ctx, cancel := context.WithTimeoutCause(ctx, time.Duration(p), errNoAnswer)
	return context.WithValue(ctx, cancelKey{}, cancel)
}

func (p patience) end(ctx context.Context, err error) {
	if err != nil && errors.Is(context.Cause(ctx), errNoAnswer) {
		slog.Error(errNoAnswer.Error(), "waited", time.Duration(p))
	}
	if cancel, ok := ctx.Value(cancelKey{}).(context.CancelFunc); ok {
		cancel()
	}
}

func (p patience) TraceQueryStart(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryStartData) context.Context {
	return p.start(ctx)
}

func (p patience) TraceQueryEnd(ctx context.Context, _ *pgx.Conn, data pgx.TraceQueryEndData) {
	p.end(ctx, data.Err)
}
