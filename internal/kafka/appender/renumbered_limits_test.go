package appender

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/tallytest"
)

func keptOf(t *testing.T, cluster *tallytest.Cluster) (start, end uint64) {
	t.Helper()
	lanes, err := cluster.Client(0).DescribeTopic(t.Context(), tallytest.Topic)
	if err != nil {
		t.Fatal(err)
	}
	return lanes[0].Start, lanes[0].End
}

// wantNoCopy sends a stored batch again. It may be refused or get its offset, but the lane must not grow.
func wantNoCopy(t *testing.T, cluster *tallytest.Cluster, again func() (int64, error)) {
	t.Helper()
	_, end := keptOf(t, cluster)
	offset, err := again()
	if err != nil && !errors.Is(err, errUnsure) {
		t.Fatal(err)
	}
	if err == nil && offset >= int64(end) {
		t.Errorf("the batch was stored again, at offset %d", offset)
	}
}

// trimAll lets what lane 0 has expire.
func trimAll(t *testing.T, cluster *tallytest.Cluster) {
	keepFor := func(age time.Duration) {
		change := tallylog.UpdateSettings(func(s *tallylog.Settings) { s.RetentionAge.Duration = age })
		p, err := cluster.Client(0).Admin().Propose(t.Context(), "", change)
		for member := 1; err == nil && !p.Applied; member++ {
			p, err = cluster.Client(member).Admin().Approve(t.Context(), p.ID)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	keepFor(time.Second)
	for start := uint64(0); start == 0; time.Sleep(50 * time.Millisecond) {
		start, _ = keptOf(t, cluster)
	}
	keepFor(time.Hour)
}

func TestFirstOfElevenUnansweredBatchesIsNotStoredAgainInANewEpoch(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"nothing", "the connection", "the gateway"} {
		t.Run("losing "+loss, func(t *testing.T) {
			cluster := tallytest.New(t, tallytest.Config{})
			a := newAppender(t, cluster, 8, 8)
			for sequence := range int32(11) {
				wantStored(t, a, sentOn(1, 0, sequence, 10+int64(sequence)), int64(sequence), nil)
			}
			again := sentOn(2, 1, 0, 10)
			switch loss {
			case "nothing":
				again.Connection = 1
			case "the gateway":
				a = newAppender(t, cluster, 8, 8)
			}
			wantNoCopy(t, cluster, func() (int64, error) { return store(t.Context(), a, again) })
		})
	}
}

func TestBatchInWhichTheCursorsCountWrapsIsNotStoredAgainInANewEpoch(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	b := sentOn(1, 0, sequenceMask, 10)
	b.Events = slices.Concat(b.Events, sentOn(1, 0, 0, 11).Events)

	// This cursor stands for the 16,777,215 records before the batch.
	p, err := cluster.Client(0).OpenProducer(t.Context(), namePrefix+"g.0")
	if err != nil {
		t.Fatal(err)
	}
	c := cursor{owner: ownerOf(b), newest: 9}
	c.sign(p.Session())
	c.advance(0, sequenceMask)
	if _, err := p.Send(t.Context(), c.appendTo(nil)); err != nil {
		t.Fatal(err)
	}
	if err := p.Close(t.Context()); err != nil {
		t.Fatal(err)
	}

	a := newAppender(t, cluster, 8, 8)
	wantTold(t, a, b, 0)
	b.Connection, b.ProducerEpoch, b.Sequence = 2, 1, 0
	wantNoCopy(t, cluster, func() (int64, error) { return store(t.Context(), a, b) })
}

func TestRecordThatIsDatedOutOfOrderAndOutOfReachIsNotStoredAgainInANewEpoch(t *testing.T) {
	if testing.Short() {
		t.Skip("a million events take minutes under the race detector")
	}
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 8, 8)
	wantTold(t, a, sentOn(1, 0, 0, 20), 0)
	others := slices.Repeat([]tallylog.Event{{Topic: tallytest.Topic, Lane: new(0), Timestamp: time.UnixMilli(1)}}, maxSearched)
	r, err := a.AppendInParts(t.Context(), records.Batch{Events: others}, nil)
	if err == nil {
		_, err = r.Wait(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	wantTold(t, a, sentOn(1, 0, 1, 10), maxSearched+1)
	wantNoCopy(t, cluster, func() (int64, error) { return store(t.Context(), a, sentOn(2, 1, 0, 20)) })
}

func TestRecordThatIsDatedOutOfOrderAndTrimmedIsNotStoredAgainInANewEpoch(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"*"}},
	}})
	a := newAppender(t, cluster, 8, 8)
	wantTold(t, a, sentOn(1, 0, 0, 20), 0)
	trimAll(t, cluster)
	wantTold(t, a, sentOn(1, 0, 1, 10), 1)
	wantNoCopy(t, cluster, func() (int64, error) { return store(t.Context(), a, sentOn(2, 1, 0, 20)) })
}

// The client drops each refused batch, and gives its sequence to the next payment.
func TestRefusalsEndForAClientThatStaysInItsEpoch(t *testing.T) {
	t.Parallel()
	a := newAppender(t, tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}},
	}}), 8, 8)
	wantTold(t, a, sentOn(1, 0, 0, 10), 0)
	const payments = 5 * maxUnanswered
	for i := range payments {
		b := sentOn(2, 1, 0, 10)
		b.Events[0].Value = []byte(strconv.Itoa(i))
		if _, err := store(t.Context(), a, b); err == nil {
			return
		} else if !errors.Is(err, errUnsure) {
			t.Fatal(err)
		}
	}
	t.Errorf("all %d new payments were refused, though only one record was stored", payments)
}

func TestGatewayThatMayNotReadStoresNoCopyForAClientThatPassedItsWindow(t *testing.T) {
	t.Parallel()
	a := newAppender(t, tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}},
	}}), 16, 16)
	const batches = maxUnanswered + 1
	for sequence := range int32(batches) {
		wantStored(t, a, sentOn(1, 0, sequence, 10+int64(sequence)), int64(sequence), nil)
	}
	for epoch := range int16(batches) {
		// Its dates are so mixed up that no record is known by its hash.
		wantStored(t, a, sentOn(2, epoch+1, 0, 1), -1, errUnsure)
	}
}

func TestRecordOfASessionThatTheCursorNoLongerListsIsNotStoredAgainInANewEpoch(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 8, 8)
	wantTold(t, a, sentOn(1, 0, 0, 10), 0)
	for sequence := range int32(len(sessionIDs{})) {
		a.Rest(1)
		wantTold(t, a, movedToLaneOne(sentOn(1, 0, sequence, 10)), int64(sequence))
	}
	wantNoCopy(t, cluster, func() (int64, error) { return store(t.Context(), a, sentOn(2, 1, 0, 10)) })
}

func TestCursorKeepsWhichCountsHaveWrapped(t *testing.T) {
	var c cursor
	c.sign(1)
	c.advance(stripeLanes-1, sequenceMask)
	c.advance(stripeLanes-1, 1)
	c.advance(0, sequenceMask)
	for session := range uint64(len(c.sessions)) {
		c.sign(2 + session)
		c = parseCursor(c.appendTo(nil), 0)
	}
	if !c.saw(stripeLanes-1) || c.saw(1) || c.count(1) != 0 || c.count(0) != sequenceMask || c.count(stripeLanes-1) <= sequenceMask {
		t.Errorf("the cursor is %+v", c)
	}
}
