package salvage_test

import (
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
)

func TestTheClusterFileWarnsOfARecoveryUnderTheSecondRules(t *testing.T) {
	t.Parallel()
	file := config.ClusterFile{}.AfterUnlisted(agree.RecoveryGap)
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
