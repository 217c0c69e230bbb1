package report

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

func TestAnOutageIsTimedFromTheQuorumsReturnAndLeftOutOfTheSteadyFigure(t *testing.T) {
	s, err := scenario.Parse("test", []byte(`duration = "30s"
		load = {rate = 100, producers = 1}
		groups = [{name = "g", workers = 1}]`))
	if err != nil {
		t.Fatal(err)
	}
	b := &builder{scenario: s, run: &record.Run{}}
	b.sent.AckedByMilli = slices.Repeat([]bool{true}, 30_000)
	clear(b.sent.AckedByMilli[10_000:14_999])
	for member := range 7 { // the fifth is back at 14 s
		b.run.Notes = append(b.run.Notes, record.Note{At: 12*time.Second + time.Duration(member)*500*ms, Server: scenario.BrokerName(member), Back: true})
	}
	d := record.Deliveries{BySecond: make([]record.Histogram, 30), RogueGrants: []uint64{0, 1}}
	for second := range d.BySecond {
		latency := 20 * ms
		if second >= 10 && second < 18 {
			latency = time.Second
		}
		d.BySecond[second].Add(latency)
		b.sent.DueBySecond = append(b.sent.DueBySecond, 1)
	}
	steady := func(inheritedLane int) Millis {
		var late record.Histogram
		late.Add(5 * time.Second)
		part := record.Deliveries{RogueGrants: d.RogueGrants, Inherited: map[record.LaneSecond]record.Histogram{{Lane: inheritedLane, Second: 4}: late}}
		fold(&part.BySecond, d.BySecond, merged)
		part.BySecond[4].Merge(late)
		b.run.Loads = []*record.Load{{Groups: map[string]*record.Deliveries{"g": &part}}}
		var g Group
		b.addOutages(&g, b.honestSeconds("g", part))
		want := Outage{At: Millis(10 * time.Second), Length: Millis(5 * time.Second), FirstAck: Millis(time.Second), QuorumLost: true, Usual: Millis(4 * time.Second)}
		if !slices.Equal(g.Outages, []Outage{want}) {
			t.Errorf("outages %v", g.Outages)
		}
		return g.Steady
	}
	if honest, rogue := steady(0), steady(1); honest < Millis(5*time.Second) || rogue > Millis(21*ms) {
		t.Errorf("steady p99 %v with a late event in an honest lane, and %v with one in a rogue's", honest, rogue)
	}
}
