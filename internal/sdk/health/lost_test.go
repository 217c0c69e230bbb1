package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func offsets(from, to uint64) lost.Set {
	return lost.Set{Ranges: []lost.Range{{Lane: lane.ID{Topic: identitytest.TopicID}, From: from, To: to, Before: proof.Hash{byte(from)}}}}
}

func judgeLacking(c *identity.Cluster, sets ...lost.Set) *Report {
	var answers []*wire.BrokerStatus
	for _, s := range sets {
		answers = append(answers, &wire.BrokerStatus{State: wire.BrokerStatus_VOTING, Lacking: s.Encode()})
	}
	return Judge(c, answers, make([]bool, len(sets)), time.Now())
}

func TestOnlyWhatEveryBrokerLacksIsProposedUnlessOneIsLeftOut(t *testing.T) {
	c := identitytest.New(4, 1).Cluster
	gone, last := offsets(10, 20), c.Member(3).Name
	if got, err := judgeLacking(c, gone, gone, gone, offsets(5, 90)).Lost(c, nil); err != nil || !slices.Equal(got.Ranges, gone.Ranges) {
		t.Errorf("a broker that claims to lack more makes it %v, %v", got, err)
	}
	report := judgeLacking(c, gone, gone, gone, lost.Set{})
	if _, err := report.Lost(c, nil); !strings.Contains(fmt.Sprint(err), "declare-lost --without "+last) {
		t.Errorf("while one broker may have the events, it says %v", err)
	}
	if got, err := report.Lost(c, []string{last}); err != nil || !slices.Equal(got.Ranges, gone.Ranges) {
		t.Errorf("without that broker, it is %v, %v", got, err)
	}
	if advice := judgeLacking(c, gone, gone, lost.Set{}, lost.Set{}).lostAdvice(c); advice != "" {
		t.Errorf("with two copies left, it says %q", advice)
	}
}

// It could otherwise have the members vote once for each offset, and never be named.
func TestABrokerThatOwnsToLackingOnlyAPartIsNamed(t *testing.T) {
	c, gone := identitytest.New(4, 1).Cluster, offsets(10, 20)
	advice := judgeLacking(c, gone, gone, gone, offsets(10, 11)).lostAdvice(c)
	for _, want := range []string{"no broker has 1 event ", "offsets 11 to 19", "--without " + c.Member(3).Name} {
		if !strings.Contains(advice, want) {
			t.Errorf("%q lacks %q", advice, want)
		}
	}
}

func TestAnAdminApprovesOnlyALossThatTheBrokersBearOut(t *testing.T) {
	first := identitytest.New(4, 1).Cluster
	expired, voted, gone, config := offsets(0, 2), offsets(4, 6), offsets(10, 20), control.Unchanged(first)
	identity.SetLost(config, lost.Union(expired, voted))
	c, err := first.Next(config)
	if err != nil {
		t.Fatal(err)
	}
	honest, forged := lost.Union(voted, gone), offsets(10, 20)
	forged.Ranges[0].Before[1] = 1
	if got, err := judgeLacking(c, honest, honest, honest, gone).Lost(c, nil); err != nil || !slices.Equal(got.Ranges, honest.Ranges) {
		t.Errorf("a broker that hides an earlier vote makes it %v, %v", got, err)
	}
	for name, proposal := range map[string]lost.Set{
		"":                honest,
		"a sound event":   lost.Union(voted, offsets(10, 21)),
		"a false hash":    lost.Union(voted, forged),
		"an undone vote":  gone,
		"nothing new":     voted,
		"a sound extract": lost.Union(honest, lost.Set{Steps: []lost.Steps{{Topic: identitytest.TopicID, Height: 9}}}),
	} {
		// The proposer's broker backs it.
		if err := judgeLacking(c, honest, honest, honest, proposal).BearsOut(c, proposal); (err == nil) != (name == "") {
			t.Errorf("a proposal with %q gives %v", name, err)
		}
	}
}
