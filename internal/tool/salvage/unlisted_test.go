package salvage_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestTheClusterFileWarnsOfARecoveryUnderTheSecondRules(t *testing.T) {
	t.Parallel()
	file := config.ClusterFile{}.Doubting(control.Recoveries{}.WithUnlisted(agree.RecoveryGap))
	s := run(t, "old", 7, uint32(identity.SecondRules))
	s.filed = file.Doubts()
	_, alone := s.export(s.disk(0))
	_, together := s.export(s.disk(0), s.disk(1))
	for _, doubts := range [][]string{alone, together} {
		if len(doubts) != 1 || !strings.Contains(doubts[0], "version 2") {
			t.Errorf("got the doubts %q", doubts)
		}
	}
	s = run(t, "new", 7, uint32(identity.NewestRules))
	s.filed = file.Doubts()
	s.expectAll(s.disk(0))
	s.expectAll(s.disk(0), s.disk(1))
}

func TestTheClusterFileWarnsOfAHistoryThatLeftTheSecondRulesByAVoteOfItsOwn(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.SecondRules))
	add := s.produce("pay", firstLane)
	add(1)
	s.Carry(control.Upgraded(s.Keys.Cluster, identity.ThirdRules), 0, 1, 2)
	s.RunFor(time.Second)
	add(1)
	var voted time.Time
	admin, _ := s.Client(0, identity.Admin)
	admin.Submit(&wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{HistoryFrom: 1}}}, time.Minute, func(r *wire.Result, _ error) {
		voted = time.Unix(0, r.GetCluster().GetHistory()[0].GetTime())
	})
	s.RunFor(time.Second)
	s.stop()

	// A file dates the vote three seconds late.
	s.filed = config.ClusterFile{}.Doubting(control.Recoveries{}.WithUnlisted(agree.TermAt(voted.Add(3 * time.Second)))).Doubts()
	s.expectAll(s.disk(0), s.disk(1))
	s.filed = config.ClusterFile{}.Doubting(control.Recoveries{}.WithUnlisted(agree.TermAt(voted.Add(time.Hour)))).Doubts()
	if _, doubts := s.export(s.disk(0), s.disk(1)); len(doubts) != 1 || !strings.Contains(doubts[0], "version 2") {
		t.Errorf("got the doubts %q", doubts)
	}
}
