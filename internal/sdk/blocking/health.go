package blocking

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/health"
)

// Health asks every broker about itself, and judges the answers.
func (c *Conn) Health(ctx context.Context) (*health.Report, error) {
	answers, stale, err := c.poll(ctx)
	if err != nil {
		return nil, err
	}
	lied := make([]bool, len(answers))
	var checks sync.WaitGroup
	for id := range lied {
		checks.Go(func() { lied[id] = c.provenLiar(ctx, id, answers) })
	}
	checks.Wait()
	report := health.Judge(c.Cluster(), answers, lied, time.Now())
	if stale {
		report.DoubtConfiguration()
	}
	return report, nil
}

// Statuses returns each broker's own answer.
func (c *Conn) Statuses(ctx context.Context) ([]*wire.BrokerStatus, error) {
	answers, _, err := c.poll(ctx)
	return answers, err
}

// poll also reports whether the brokers follow a configuration that this client could not get.
func (c *Conn) poll(ctx context.Context) (answers []*wire.BrokerStatus, stale bool, err error) {
	type outcome struct {
		answers []*wire.BrokerStatus
		stale   bool
	}
	got, err := Await(ctx, c, func(done func(outcome, error)) func() {
		c.Core.Status(min(TimeLeft(ctx), health.Patience), func(s []*wire.BrokerStatus) {
			err := c.Core.Unwelcome()
			if errors.Is(err, identity.ErrOutdated) {
				err = nil // the status says so, and shows which build to install
			}
			done(outcome{s, c.Core.Stale()}, Refused(err))
		})
		return nil
	})
	return got.answers, got.stale, err
}

// evidenceTimeout bounds the wait for a broker that says it has evidence, and may be lying.
const evidenceTimeout = time.Second

// Accusers lists the brokers that say they have evidence against one.
func Accusers(accused int, statuses []*wire.BrokerStatus) (brokers []int) {
	for id, status := range statuses {
		if slices.ContainsFunc(status.Liars, func(liar uint32) bool { return int(liar) == accused }) {
			brokers = append(brokers, id)
		}
	}
	return brokers
}

// provenLiar takes the word of f+1 brokers, and has fewer show their evidence.
func (c *Conn) provenLiar(ctx context.Context, accused int, statuses []*wire.BrokerStatus) bool {
	by := Accusers(accused, statuses)
	return len(by) >= c.Cluster().Witnesses() || c.EvidenceAgainst(ctx, accused, by) != nil
}

// EvidenceAgainst returns nil unless one of the holders shows sound evidence in time.
func (c *Conn) EvidenceAgainst(ctx context.Context, accused int, holders []int) *wire.Evidence {
	if len(holders) == 0 {
		return nil
	}
	e, _ := Await(ctx, c, func(done func(*wire.Evidence, error)) func() {
		return c.queries.Evidence(wire.Seat(accused), holders, min(TimeLeft(ctx), evidenceTimeout), func(e *wire.Evidence) { done(e, nil) })
	})
	return e
}
