package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/check"
)

func TestFourSitesHasItsStatedRoundTrips(t *testing.T) {
	s, err := Read(folder + "/four-sites.toml")
	if err != nil {
		t.Fatal(err)
	}
	for from, trips := range map[int][]time.Duration{
		0: {0, 20, 30, 55, 0, 20, 30}, 1: {20, 0, 45, 65, 20, 0, 45}, 6: {30, 45, 0, 40, 30, 45, 0},
	} {
		for to, trip := range trips {
			if s.Delay(from, to)+s.Delay(to, from) != trip*time.Millisecond {
				t.Errorf("from %d to %d takes %v, and back %v", from, to, s.Delay(from, to), s.Delay(to, from))
			}
		}
	}
	if s.SiteAt("broker-4") != "B" || s.SiteAt("site-D") != "D" || s.SiteAt("") != "" {
		t.Error("a target has the wrong site")
	}
}

func TestWithoutSitesTheDelayLiesBetweenAllMembers(t *testing.T) {
	s := clearing(t, "cluster.delay=15ms", "network.round_trips.0-1=2ms")
	if got := []time.Duration{s.Delay(3, 3), s.Delay(1, 0), s.Delay(0, 2)}; !slices.Equal(got, []time.Duration{0, time.Millisecond, 15 * time.Millisecond}) {
		t.Error(got)
	}
}

func TestALinkNamesServersOrTheirKind(t *testing.T) {
	s := clearing(t, "cluster.stores=2", `network.links=[{servers=["relay-1"], mbit_s=4}, {servers=["store"], mbit_s=100}]`)
	for server, want := range map[string]float64{"relay-1": 4, "relay-10": 0, "store-6-1": 100, "broker-1": 0} {
		if got := s.LinkOf(server).MbitS; got != want {
			t.Errorf("%s has %v Mbit/s", server, got)
		}
	}
}

func TestThreeWorkersOfThreeMembersAreSlowThroughChurnAndDeploys(t *testing.T) {
	s, err := Read(folder+"/faults/slow-machines.toml", `groups.0.deploy={at="10s", for="5s"}`)
	if err != nil {
		t.Fatal(err)
	}
	var members []int
	for _, w := range s.Workers() {
		if w.Slow && w.Ending == check.Staying && w.Limits.Speed == 0.5 {
			members = append(members, w.Member)
		}
	}
	if slices.Sort(members); !slices.Equal(members, []int{0, 1, 6}) {
		t.Errorf("the slow workers at the end are of members %v", members)
	}
}
