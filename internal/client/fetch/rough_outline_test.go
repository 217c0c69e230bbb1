package fetch

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// outlineBesideALiar asks while only f+1 brokers answer, of which one names another height, and perhaps other ends.
func (r *rig) outlineBesideALiar(height uint64, sameEnds bool) (found *wire.Attested) {
	lie := &state.Outcome{Height: height, Cluster: r.keys.Cluster, Lanes: r.log.Machine.Lanes()}
	if !sameEnds {
		lie.Lanes = state.New(r.keys.Cluster).Lanes()
	}
	r.brokers[0].queries.Outlined(lie)
	silent := r.brokers[r.keys.Cluster.Witnesses():]
	for _, b := range silent {
		b.process.Freeze()
	}
	q := &wire.Query{Attest: true, Question: &wire.Query_Outline{Outline: r.keys.Cluster.Topic(identitytest.TopicID).Name}}
	query.NewClient(r.client(identity.Reader)).Ask(q, askDeadline, func(answer *wire.Attested, _ error) { found = answer })
	r.world.RunFor(askDeadline)
	for _, b := range silent {
		b.process.Thaw()
	}
	if got := found.GetAnswer().GetLanes().GetHeight(); got != max(height, r.height()) {
		r.t.Fatalf("the outline is at height %d", got)
	}
	return found
}

func TestALiarsHeightInAnOutlineStopsNoReadAtARecoveryThatLostNothing(t *testing.T) {
	for _, sameEnds := range []bool{false, true} {
		r := newRig(t, setup{seed: 1})
		r.append(2, 10, 0)
		basis := query.BasisOf(r.keys.Cluster.Era(), r.outlineBesideALiar(1<<60, sameEnds))
		c := r.consume(0, 0)
		*c.cfg.History = *HistoryFrom(basis)
		for range 2 {
			r.recover(r.height(), r.height())
			c.wantOutcome("a liar's height", 2*time.Second, nil)
		}
	}
}

// Each edit is what honest brokers would have said in a block that the recovery then gives up.
func TestALiarsHeightInAnOutlineHidesNoLoss(t *testing.T) {
	for name, edit := range map[string]func(*wire.Topic, *wire.TopicInfo){
		"a topic of that name with another id": func(topic *wire.Topic, _ *wire.TopicInfo) { topic.Id++ },
		"a topic with other lanes":             func(_ *wire.Topic, lanes *wire.TopicInfo) { lanes.Starts = lanes.Starts[1:] },
		"a split":                              func(_ *wire.Topic, lanes *wire.TopicInfo) { lanes.Splits = []*wire.Split{{Ends: lanes.Starts[:8]}} },
		"a start past the kept events":         func(_ *wire.Topic, lanes *wire.TopicInfo) { lanes.Starts[0] = 3 },
	} {
		for _, height := range []uint64{1, 1 << 60} {
			r := newRig(t, setup{seed: 1})
			r.append(2, 10, 0)
			kept := r.height()
			r.append(2, 10, 1)
			found := r.outlineBesideALiar(height, false)
			basis := query.BasisOf(r.keys.Cluster.Era(), found)
			edit(found.Answer.Topic, found.Answer.Lanes.GetTopic())
			r.recover(kept, kept)
			c := r.consume(0, 0)
			*c.cfg.History = *HistoryFrom(basis)
			c.wantOutcome(name, 2*time.Second, client.ErrHistoryLost)
		}
	}
}

func TestAnOutlineOutlastsLaterSplitsButNoOthers(t *testing.T) {
	outline := func(lanes int, splits ...*wire.Split) *wire.QueryAnswer {
		return &wire.QueryAnswer{Lanes: &wire.Result{Value: &wire.Result_Topic{Topic: &wire.TopicInfo{Starts: make([]uint64, lanes), Splits: splits}}}}
	}
	first, other, second := &wire.Split{Ends: []uint64{5}}, &wire.Split{Ends: []uint64{6}}, &wire.Split{Ends: []uint64{7, 2}}
	if !grewInto(outline(1), outline(4, first, second)) || !grewInto(outline(2, first), outline(4, first, second)) {
		t.Error("a later split counts as a loss")
	}
	if grewInto(outline(2, first), outline(2, other)) || grewInto(outline(2), outline(2, first)) {
		t.Error("other births pass for the same")
	}
}
