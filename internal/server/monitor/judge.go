package monitor

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/sdk/health"
)

// A broker's monitor asks all brokers as tallylog status does, and judges their answers with the same code.
// So the alerts cannot differ from that command. It asks ahead, since a silent broker would hold up a scrape.

const (
	pollEvery = health.Patience
	// staleAfter is when answers that no poll has replaced count as none.
	staleAfter = 5 * pollEvery
)

// poll is every broker's answer, by seat. It is immutable.
type poll struct {
	cluster *identity.Cluster
	answers []*wire.BrokerStatus
	at      time.Time
}

func (m *Monitor) keepPolling(c *client.Client) {
	cancel := func() {}
	ask := func() {
		c.Status(health.Patience, func(answers []*wire.BrokerStatus) { m.polled.Store(&poll{c.Trust.Cluster(), answers, time.Now()}) })
		if cancel(); identity.NamesStores(c.Trust.Cluster().Config) {
			cancel = c.AskOfRelay(nil, func(news client.RelayNews) {
				if news.Complete {
					m.relays.Store(&news)
				}
			})
		}
	}
	c.Loop.Post(func() {
		ask()
		loop.Every(c.Loop, pollEvery, ask)
	})
}

// judge takes this broker's own status, whose evidence it has checked.
func (m *Monitor) judge(own *wire.BrokerStatus) *health.Report {
	p := m.polled.Load()
	if p == nil || time.Since(p.at) > staleAfter {
		p = &poll{cluster: m.cluster()}
	}
	lied := make([]bool, len(p.answers))
	for seat := range lied {
		accuses := func(s *wire.BrokerStatus) bool { return slices.Contains(s.Liars, uint32(seat)) }
		lied[seat] = accuses(own) || quorum.Count(p.answers, accuses) >= p.cluster.Witnesses()
	}
	report := health.Judge(p.cluster, p.answers, lied, time.Now())
	if news := m.relays.Load(); news != nil {
		report.Problems = append(report.Problems, missingRelays(p.cluster, news.Streams)...)
	}
	return report
}

// missingRelays counts one that does not answer too, once the cluster has closed its stream.
func missingRelays(c *identity.Cluster, streams []*wire.StreamInfo) (problems []health.Problem) {
	for member := range c.Members() {
		standalone := func(s *wire.StreamInfo) bool { return wire.MemberID(s.Member) == member && !s.Embedded }
		if c.Votes(member) && len(c.Stores(member)) > 0 && !slices.ContainsFunc(streams, standalone) {
			problems = append(problems, health.Problem{Kind: health.ProblemRelay, Member: c.Member(member).GetName()})
		}
	}
	return problems
}

func (s scrape) judgement(r *health.Report) {
	s.add("voters_with_room", float64(r.Quorum+r.Spare), "The most brokers that are sound, take new events and all hear each other, as tallylog status counts them.")
	kinds := map[string]float64{health.ProblemQuorum: 0}
	for _, p := range r.Problems {
		kinds[p.Kind]++
	}
	for kind, count := range kinds {
		s.of("kind", kind).add("problems", count, "Problems that tallylog status shows, of any member.")
	}
}
