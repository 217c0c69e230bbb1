package tallylog

import (
	"context"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// SendAltered is Send for a hostile writer, which changes an event once it is encrypted.
func (p *Producer) SendAltered(ctx context.Context, e Event, alter func(*lane.Fields)) (Pending, error) {
	plain, err := p.client.place(ctx, &e, &p.turn, "")
	if err != nil {
		return Pending{}, err
	}
	protected, err := p.protect(ctx, nil, []lane.Fields{plain}, new([]byte))
	if err != nil {
		return Pending{}, err
	}
	alter(&protected[0])
	ticket, _, err := p.core.Add(nil, protected)
	return Pending{p.client, ticket}, err
}

// Open gives the client one event, as if a source had just delivered it.
func (c *Client) Open(ctx context.Context, e lane.Fields, origin lane.Origin) ([]Record, error) {
	return c.records(ctx, c.conn.Cluster().Topic(e.Lane.Topic), e.Lane.Number, 0, []fetch.Event{{Event: e.Append(nil), Origin: origin}})
}

// HearOldAnswer gives the client a description from before the version that it knows.
func (c *Client) HearOldAnswer() {
	c.conn.Core.Trust.Confirm(c.conn.Core.Era(), &wire.ClusterInfo{Cluster: &wire.Cluster{Version: 1}})
}

// RejectionRecords counts the records that brokers keep for a group's rejected events.
func (c *Client) RejectionRecords(ctx context.Context, group string) (count int, err error) {
	err = c.scanRecords(ctx, HistoryFilter{Group: group}, wire.GroupRecord_REJECTION, func(*identity.Era, *wire.GroupRecord) bool {
		count++
		return true
	})
	return count, err
}

// ProposeAnyStart is Propose for a hostile admin, whose groups start where no lane has been.
func (a Admin) ProposeAnyStart(ctx context.Context, changes ...Change) (*Proposal, error) {
	if _, err := a.client.conn.Describe(ctx); err != nil {
		return nil, err
	}
	current := a.client.conn.Cluster()
	next, err := changed(current, changes)
	if err != nil {
		return nil, err
	}
	return a.propose(ctx, current, &wire.Propose{Next: next})
}

// RefutedPause follows a question about a version that a writer made up.
const RefutedPause = refutedPause

// PauseForAnHour makes that pause so long that no test outlasts it.
func (c *Client) PauseForAnHour() {
	for member := range c.conn.Cluster().Members() {
		turn := c.doubts.turnOf(member)
		last := <-turn
		last.pause = time.Hour
		turn <- last
	}
}

// LoseFirst is a hostile admin's change, which has the first topic's first event lost.
func LoseFirst() Change {
	return Change{apply: func(c *wire.Cluster) error {
		identity.SetLost(c, lost.Set{Ranges: []lost.Range{{Lane: lane.ID{Topic: 1}, To: 1}}})
		return nil
	}}
}

// AddAsIs sends what only a hostile program would.
func (p *Producer) AddAsIs(f lane.Fields) error {
	_, _, err := p.core.Add(nil, []lane.Fields{f})
	return err
}
