package fetch

import (
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

const (
	askDeadline = 5 * time.Second
	// A source that claims a version which the cluster does not bear out is ignored for a time that doubles between these.
	firstDoubt, lastDoubt = 250 * time.Millisecond, time.Minute
)

// Lineage is what a reader knows of its topic's splits. With the zero value, it reads all its spans at once, and no more.
type Lineage struct {
	Topic  string
	Splits lane.Splits
	// Lanes is the topic's count after those. Unless it is 0, a span with no end goes on in the lanes that later splits make of it.
	Lanes uint32
	// Key, unless it is 0, leaves out the new lanes that do not get that key, and ends a lane where the key leaves it.
	Key lane.Choice
}

// family keeps each key's order across splits: a lane opens once its ancestors have been given up to the births.
type family struct {
	Lineage
	next     map[uint32]uint64 // each lane's first offset that has yet to be given
	unopened []uint32

	shown  uint32 // the most lanes that a verified event was for
	asking bool
	doubts map[wire.Seat]doubt
}

type doubt struct {
	lasts time.Duration
	until time.Time
}

func (f *family) gave(number uint32, first uint64, events []Event) {
	f.next[number] = first + uint64(len(events))
	if last := events[len(events)-1]; !last.Lost() {
		f.shown = max(f.shown, uint32(last.Event.Count()))
	}
}

// add takes a span after that of its parent, if there is one.
func (r *Reader) add(span Span) {
	f := &r.family
	if span.From < span.To {
		r.ends[span.Lane], f.next[span.Lane], f.unopened = span.To, span.From, append(f.unopened, span.Lane)
	}
	if b := f.Splits.Birth(span.Lane); f.Key != 0 && b != nil && r.ends[b.Parent] > b.Offset {
		if r.ends[b.Parent] = b.Offset; f.next[b.Parent] >= b.Offset {
			r.end(b.Parent)
		}
	}
}

func (r *Reader) openChildren() {
	f := &r.family
	f.unopened = slices.DeleteFunc(f.unopened, func(number uint32) bool {
		for b := f.Splits.Birth(number); b != nil; b = f.Splits.Birth(b.Parent) {
			if f.next[b.Parent] < min(b.Offset, r.ends[b.Parent]) {
				return false
			}
		}
		if r.ends[number] > 0 {
			r.fetcher.Open(SoleStrand(number), 0, f.next[number])
		}
		return true
	})
}

// lookForSplits asks the cluster at any sign of one. A single source's word is such a sign, so no liars can hide a split.
func (r *Reader) lookForSplits() {
	f, cluster := &r.family, r.fetcher.cluster()
	if f.Lanes == 0 || f.asking {
		return
	}
	if max(f.shown, cluster.Topic(r.fetcher.cfg.Topic).GetLanes()) > f.Lanes {
		r.askForSplits()
		return
	}
	for _, s := range r.fetcher.sources {
		if s.status.GetVersion() > cluster.Stage().Version && !r.fetcher.loop.Now().Before(f.doubts[s.id].until) {
			r.askForVersion(s.id, s.status.Version)
			return
		}
	}
}

func (r *Reader) askForVersion(source wire.Seat, claimed uint64) {
	f := &r.family
	f.asking = true
	r.fetcher.cfg.Client.Describe(askDeadline, func(info *wire.ClusterInfo, err error) {
		var d doubt
		if err == nil && info.GetCluster().GetVersion() < claimed {
			d.lasts = loop.Backoff(f.doubts[source].lasts, firstDoubt, lastDoubt)
			d.until = r.fetcher.loop.Now().Add(d.lasts)
		}
		if f.doubts[source] = d; err != nil {
			r.askWithoutQuorum()
		} else {
			r.answered(true)
		}
	})
}

func (r *Reader) askForSplits() {
	r.family.asking = true
	request := &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: uint32(r.fetcher.cfg.Topic)}}}
	r.fetcher.cfg.Client.Submit(request, askDeadline, func(result *wire.Result, err error) {
		if err != nil {
			r.askWithoutQuorum()
		} else {
			r.takeSplits(result, client.RoughOutline{})
		}
	})
}

// askWithoutQuorum goes by what f+1 brokers have executed.
func (r *Reader) askWithoutQuorum() {
	if r.fetcher.closed {
		return
	}
	queries := query.NewClient(r.fetcher.cfg.Client)
	queries.Ask(&wire.Query{Attest: true, Question: &wire.Query_Outline{Outline: r.family.Topic}}, askDeadline, func(found *wire.Attested, _ error) {
		if queries.Close(); wire.TopicID(found.GetAnswer().GetTopic().GetId()) == r.fetcher.cfg.Topic {
			r.takeSplits(found.Answer.Lanes, query.BasisOf(r.fetcher.cfg.Client.Era(), found).Rough)
		} else {
			r.answered(false)
		}
	})
}

func (r *Reader) takeSplits(result *wire.Result, rough client.RoughOutline) {
	info, seen := result.GetTopic(), &r.fetcher.cfg.History.seen
	// Births are of one history, so a recovery that gives up this answer must end the read.
	grown := uint32(len(info.GetStarts())) > r.family.Lanes && seen.Era.ID == r.fetcher.cfg.Client.Era().ID
	if grown && !r.fetcher.closed {
		if rough.QueryAnswer != nil {
			seen.Rough = rough // which has all the splits of any earlier one
		} else {
			seen.Height = max(seen.Height, result.Height)
		}
		r.grow(info.Splits, uint32(len(info.Starts)))
	}
	r.answered(grown)
}

// answered lets the reader ask again, though not at once after a failure.
func (r *Reader) answered(well bool) {
	if r.family.asking = !well; !well {
		r.fetcher.after(firstDoubt, func() { r.family.asking = false })
	}
}

func (r *Reader) grow(splits lane.Splits, lanes uint32) {
	f := &r.family
	ofKey := splits.Way(f.Key, lanes)
	for f.Splits = splits; f.Lanes < lanes; f.Lanes++ {
		if r.ends[splits.Birth(f.Lanes).GetParent()] == math.MaxUint64 && (f.Key == 0 || slices.Contains(ofKey, f.Lanes)) {
			r.add(Span{Lane: f.Lanes, To: math.MaxUint64})
		}
	}
	r.openChildren()
}
