package state

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func coversLead(all []*wire.Lead, at, ahead int64) bool {
	return slices.ContainsFunc(all, func(l *wire.Lead) bool { return l.From <= at && at <= l.Through && ahead <= l.Ahead })
}

func TestFewNotesCoverEveryLeadAndOutlastASnapshot(t *testing.T) {
	cluster, random := identitytest.New(4, 1).Cluster, rand.New(rand.NewPCG(1, 2))
	var l leads
	var noted []lead
	for now := int64(1); len(noted) < 500; now += random.Int64N(1 << random.IntN(40)) {
		l.begin(group.Env{Cluster: cluster, Time: now}, nil)
		b, ahead := &batch.Batch{Events: []batch.Item{{Lane: lane.ID{Topic: 1}}}}, int64(math.MaxInt64)
		if random.IntN(10) > 0 {
			ahead = random.Int64N(1 << (20 + random.IntN(40)))
			b.Trailer = &batch.Trailer{Dated: true, Newest: now + ahead}
		}
		if l.note(now, b); ahead > int64(UsualLead) {
			noted = append(noted, lead{from: now, ahead: ahead})
		}
	}
	saved := &wire.StateSnapshot{LeadsKnown: l.known, Topics: []*wire.TopicSnapshot{{Leads: l.snapshot(wire.TopicIDs{1})[0]}}}
	restored, all := restoreLeads(wire.TopicIDs{1}, saved), l.describe(cluster, 1)
	if len(all) > 1+maxLeads || len(l.describe(cluster, 2)) > 1 || !slices.EqualFunc(all, restored.describe(cluster, 1), func(a, b *wire.Lead) bool { return proto.Equal(a, b) }) {
		t.Errorf("the notes are %v", all)
	}
	for _, one := range noted {
		if !coversLead(all, one.from, one.ahead) {
			t.Errorf("no note covers %+v", one)
		}
	}
}

func TestNoLeadIsKnownUntilBlockTimeHasMadeUpAStepBack(t *testing.T) {
	const hour = int64(time.Hour)
	cluster, steps := identitytest.New(4, 1).Cluster, control.Steps{{From: 3 * hour, To: 2 * hour}}
	var l leads
	l.begin(group.Env{Cluster: cluster, Time: hour}, nil)
	for _, c := range []struct {
		now, at int64
		unknown bool
	}{{2 * hour, 5 * hour, true}, {4 * hour, 3 * hour, true}, {6 * hour, 5 * hour, false}} {
		if l.begin(group.Env{Cluster: cluster, Time: c.now}, steps); coversLead(l.describe(cluster, 1), c.at, math.MaxInt64) != c.unknown {
			t.Errorf("%+v: the notes are %v", c, l.describe(cluster, 1))
		}
	}
}
