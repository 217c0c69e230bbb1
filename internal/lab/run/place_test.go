package run

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/lab/load"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

func fourSites(t *testing.T) *scenario.Scenario {
	s, err := scenario.Read("../../../scenarios/four-sites.toml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// Each host's name ends with its site. Hosts of one kind come in another order than their members.
const sitedHosts = "b0A@A b1B@B b2C@C b3D@D b4A@A b5B@B b6C@C sD@D sC@C sB@B sA@A rA@A rB@B rC@C rD@D pA@A pB@B pC@C pD@D wA@A wB@B wC@C wD@D w2B@B"

func placed(t *testing.T, hosts string) (*Plan, error) {
	p := &Plan{Scenario: fourSites(t)}
	return p, p.place(Placement{Hosts: strings.Fields(hosts), StoreHosts: 4, RelayHosts: 4, ProducerHosts: 4, Processes: 1})
}

func TestEveryProcessIsPlacedAtItsMembersSite(t *testing.T) {
	p, err := placed(t, sitedHosts)
	if err != nil || !p.RealSites {
		t.Fatal(err)
	}
	var brokers []string
	shares := map[string]load.Share{}
	for _, process := range p.Processes {
		site := process.Share.Site
		if process.server() {
			site = p.Scenario.SiteOf(p.memberOf(process))
		}
		if site == "" || !strings.HasSuffix(process.Host, site) {
			t.Errorf("%s of site %q is on %s", process.Name(), site, process.Host)
		}
		if shares[process.Host] = process.Share; process.Kind == Broker && !slices.Contains(brokers, process.Host) {
			brokers = append(brokers, process.Host)
		}
	}
	for host, want := range map[string]load.Share{
		"pB":  {Site: "B", Producers: load.Part{Of: 1}},
		"wA":  {Site: "A", Workers: load.Part{Of: 1}, Reads: load.Part{Of: 5}},
		"w2B": {Site: "B", Workers: load.Part{Index: 1, Of: 2}, Reads: load.Part{Index: 4, Of: 5}},
	} {
		if shares[host] != want || len(brokers) != 7 {
			t.Errorf("%s has %+v, and brokers are on %v", host, shares[host], brokers)
		}
	}
}

func TestAPlacementThatLeavesASiteShortIsRefused(t *testing.T) {
	for want, change := range map[string][2]string{
		"site D has no host for store-3-0": {"sD@D", "sD@A"},
		"site C needs a clients' host":     {"wC@C", "wC@A"},
		"as in pA@B":                       {"pA@A", "pA"},
	} {
		if _, err := placed(t, strings.Replace(sitedHosts, change[0], change[1], 1)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestACrowdIsSpreadOverProcessesHoweverFewTheCores(t *testing.T) {
	crowd, err := scenario.Read("../../../scenarios/faults/crowd-without-quorum.toml")
	if err != nil {
		t.Fatal(err)
	}
	if few, many, usual := localLoads(crowd, 2), localLoads(crowd, 32), localLoads(fourSites(t), 32); few != 8 || many != 8 || usual != 4 {
		t.Errorf("a crowd has %d processes on 2 cores and %d on 32, where a usual load has %d", few, many, usual)
	}
}
