package fair_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestAnyNumberOfGreedyParticipantsCountAsAFewMembers(t *testing.T) {
	const participants, perSecond, seconds = 200, 1000, 5
	w, cluster := simhost.New(1), identitytest.Crowded(4, participants, 1).Cluster
	meterOf := fair.Meters(w.Machine("m").Start(nil, nil).Loop, identity.NewTrust(cluster), perSecond, perSecond/10)
	spent := make([]int, cluster.Members())
	for ; w.Elapsed() < seconds*time.Second; w.RunFor(10 * time.Millisecond) {
		for m := range cluster.Members() {
			for ; !meterOf(m).InDebt(); spent[m]++ {
				meterOf(m).Charge(1)
			}
		}
	}
	all, least := 0, spent[4]
	for _, own := range spent[4:] {
		all, least = all+own, min(least, own)
	}
	const each = perSecond * seconds
	if spent[0] < each || least < identity.CrowdShares*each/participants || all > (identity.CrowdShares+2)*each {
		t.Errorf("a voter spent %d, all participants %d, and the least of them %d", spent[0], all, least)
	}
}

func TestDilutedMembersAreServedLess(t *testing.T) {
	q := fair.NewQueue[wire.MemberID]()
	for range 1000 {
		q.Push(0, 0, 1)
		for m := range wire.MemberID(100) {
			q.PushDiluted(1+m, 1+m, 1, 100)
		}
	}
	served := map[wire.MemberID]int{}
	for _, m := range q.Take(1000, 1000) {
		served[m]++
	}
	if served[0] != 500 || served[100] != 5 {
		t.Errorf("the voter was served %d times, and a participant %d", served[0], served[100])
	}
}
