package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Every failed write or request matches exactly one of these two.
var (
	// ErrRefused means that nothing changed, and nothing will.
	ErrRefused = errors.New("refused")
	// ErrUnknown means that it may have taken effect, or may yet.
	ErrUnknown = errors.New("outcome unknown")
)

// Cause is an error's text without its outcome, for an error of the whole that has another.
func Cause(err error) string {
	return strings.TrimPrefix(strings.TrimPrefix(err.Error(), ErrUnknown.Error()+": "), ErrRefused.Error()+": ")
}

// ErrUnanswered marks what Unasked returns, whose cause is only text.
var ErrUnanswered = errors.New("the cluster did not answer")

// timedOut says what stood in the way of a call whose time ran out.
type timedOut string

func (e timedOut) Error() string { return string(e) }

// Unanswered reports whether a read failed only for want of an answer, so that it may succeed later.
func Unanswered(err error) bool {
	_, late := errors.AsType[timedOut](err)
	return (late || errors.Is(err, ErrUnknown) || errors.Is(err, ErrUnanswered)) && !errors.Is(err, ErrClosed)
}

// Unasked is for a failed read before a write: whatever became of it, nothing was written.
func Unasked(err error) error {
	if errors.Is(err, ErrUnknown) {
		return fmt.Errorf("%w: %w: %s", ErrRefused, ErrUnanswered, Cause(err))
	}
	return err
}

// These say more about a failure.
var (
	ErrInvalid  = errors.New("invalid")
	ErrDenied   = errors.New("not allowed")
	ErrNotFound = errors.New("not found")
	ErrFenced   = errors.New("fenced")
	ErrLimit    = errors.New("over a limit")
	ErrConflict = errors.New("conflict")
	ErrTrimmed  = errors.New("no longer kept")
	ErrClosed   = errors.New("closed")

	ErrHistoryLost = errors.New("a recovery gave up history that this client had seen")
	// ErrAwaitsReopening passes once members have voted, so whatever waits out an outage waits for that too.
	ErrAwaitsReopening = errors.New("the cluster is closed after a recovery")
	// ErrSessionIdled comes with ErrNotFound when it is the producer's session that is gone, and nothing that was sent is at fault.
	ErrSessionIdled = errors.New("a new producer may send the same events")
)

var causes = map[wire.Refusal_Code]error{
	wire.Refusal_INVALID:   ErrInvalid,
	wire.Refusal_DENIED:    ErrDenied,
	wire.Refusal_NOT_FOUND: ErrNotFound,
	wire.Refusal_FENCED:    ErrFenced,
	wire.Refusal_LIMIT:     ErrLimit,
	wire.Refusal_CONFLICT:  ErrConflict,
	wire.Refusal_TRIMMED:   ErrTrimmed,

	wire.Refusal_HISTORY_LOST:     ErrHistoryLost,
	wire.Refusal_AWAITS_REOPENING: ErrAwaitsReopening,
}

// RefusalError returns an error that matches ErrRefused and the refusal's cause,
// or nil for no refusal.
func RefusalError(r *wire.Refusal) error {
	if r == nil {
		return nil
	}
	return refusal{r}
}

type refusal struct{ *wire.Refusal }

func (r refusal) Error() string {
	if cause := causes[r.Code]; r.Reason == "" && cause != nil {
		return ErrRefused.Error() + ": " + cause.Error()
	}
	return ErrRefused.Error() + ": " + r.Reason
}

func (r refusal) Is(target error) bool { return target == ErrRefused || target == causes[r.Code] }

// wordsPatience is how long a proven refusal waits for enough brokers to word it alike.
const wordsPatience = 250 * time.Millisecond

// refuse ends a call whose refusal is proven. A root covers only its code, and builds may
// word it differently, so the words are those that f+1 brokers gave, or else none.
func (c *Client) refuse(k *call) {
	for _, a := range k.answers {
		same := func(other *wire.Proven) bool { return other.GetReason() == a.GetReason() }
		if k.refusal.Reason == "" && a.GetReason() != "" && quorum.Count(k.answers, same) >= c.Trust.Cluster().Witnesses() {
			k.refusal.Reason = a.Reason
		}
	}
	if k.refusal.Reason != "" || !slices.Contains(k.answers, nil) {
		c.end(k, nil, RefusalError(k.refusal))
	}
}

// refused takes a call's proven refusal.
func (c *Client) refused(k *call, refusal *wire.Refusal) {
	k.refusal = refusal
	k.timer.Stop()
	k.timer = c.Loop.After(min(wordsPatience, k.deadline.Sub(c.Loop.Now())), func() { c.end(k, nil, RefusalError(refusal)) })
	c.refuse(k)
}
