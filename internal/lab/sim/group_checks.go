package sim

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// ledger is the reading of the group's commit ledger that ends a run.
type ledger struct {
	*observer
	at   *wire.Result // a description of the group
	next map[uint32]uint64
}

// readLedger reads all that is kept, as of a description of the group.
func (o *observer) readLedger(at *wire.Result, done func(error)) {
	l := &ledger{observer: o, at: at, next: map[uint32]uint64{}}
	l.read(&wire.RecordsPlace{Height: at.Floor + 1}, done)
}

func (l *ledger) read(from *wire.RecordsPlace, done func(error)) {
	records := &wire.RecordsQuery{Group: identitytest.Group, Topic: uint32(identitytest.TopicID), Kind: wire.GroupRecord_COMMIT, From: from}
	l.queries.Ask(&wire.Query{Height: l.at.Height, Question: &wire.Query_Records{Records: records}}, requestDeadline, func(a *wire.Attested, err error) {
		page := a.GetAnswer()
		if err != nil || page.Trimmed || page.Refusal != nil {
			done(fmt.Errorf("reading the ledger gave %v: %w", page, err))
			return
		}
		for _, record := range page.Records {
			l.credit(record)
		}
		if page.Next != nil {
			l.read(page.Next, done)
			return
		}
		l.judgeEnds()
		done(nil)
	})
}

func (l *ledger) credit(c *wire.GroupRecord) {
	r := l.run
	if next, begun := l.next[c.Lane]; (begun || l.at.Floor == 0) && c.From != next {
		r.violate(CreditedOnce, "lane %d: the commit from %d follows one up to %d", c.Lane, c.From, next)
	}
	l.next[c.Lane], r.results.credits = c.To, append(r.results.credits, c)
	owner := ownerOf(c.Lane, c.Epoch, wire.WorkerID(c.Worker))
	if !slices.ContainsFunc(r.history.Tenures, func(t *check.Tenure) bool { return t.Owner == owner && t.From <= c.From && c.To <= t.To }) {
		r.violate(CreditedOnce, "%+v is credited with %d to %d, which its handler never got", owner, c.From, c.To)
	}
}

func (l *ledger) judgeEnds() {
	for number, info := range l.at.GetGroup().GetInfo().GetLanes() {
		if next, begun := l.next[uint32(number)]; (begun || l.at.Floor == 0) && next != info.Committed {
			l.run.violate(CreditedOnce, "lane %d: the ledger ends at %d, and %d is committed", number, next, info.Committed)
		}
	}
}

// OneGroup holds when a version of a group has one content, the epochs of a name never fall,
// and no worker passes from a deleted group to the next of its name.
const OneGroup check.Promise = "one-group"

// descriptions are those of one name, each asked for after the last was answered.
type descriptions struct{ last *wire.GroupInfo }

func (d *descriptions) judge(r *run, info *wire.GroupInfo) {
	now := &wire.GroupInfo{Version: info.Version, Workers: info.Workers}
	for number, l := range info.Lanes {
		now.Lanes = append(now.Lanes, &wire.GroupLaneInfo{Owner: l.Owner, Epoch: l.Epoch, Moving: l.Moving})
		if before := d.last.GetLanes(); number < len(before) && l.Epoch < before[number].Epoch {
			r.violate(OneGroup, "the epoch of lane %d fell from %d to %d", number, before[number].Epoch, l.Epoch)
		}
	}
	if d.last != nil && (now.Version < d.last.Version || now.Version == d.last.Version && !proto.Equal(now, d.last)) {
		r.violate(OneGroup, "the description %v is followed by %v", d.last, now)
	}
	d.last = now
}
