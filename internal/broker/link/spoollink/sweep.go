package spoollink

import (
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Keeper is a feed with a spool. Its methods do not block, and call back on any loop. Each done is called once.
type Keeper interface {
	// Survey has it drop what no group needs.
	Survey(s *Survey, done func(Holdings))
	// Refill has it fetch some events, check them and spool them. It fails if it could not keep most of them.
	Refill(s *Step, done func(kept bool))
	// OnLoss has it call lost, in place of any earlier function, whenever damage has emptied its spool's files.
	OnLoss(lost func())
	// OnWait is like that, for when an owner begins to wait for the sweep and no survey has shown it. It is called once between two surveys.
	OnWait(waits func())
}

// Survey is immutable.
type Survey struct {
	Stamp
	// Needs has each lane's lowest offset that a group has yet to commit, for the topics that groups read.
	Needs lane.Table[uint64]
	// Leads has, for the same lanes, the highest that a group with workers has yet to commit, or else math.MaxUint64.
	Leads lane.Table[uint64]
	Late  []lane.ID
	// SweptBelow has an offset for each late lane. The sweep brings whatever an owner lacks below it, so that need read nothing itself.
	SweptBelow []uint64
	// Rivalled has the voted groups whose backlogs must give way to another that is on time.
	Rivalled []string
	// Backlog says that a group with workers leads a late lane, and is itself late with it.
	Backlog bool
}

// Holdings answers a Survey.
type Holdings struct {
	Lanes                  []Holding // one for each late lane, or none
	Capacity, Room, Memory int64
}

// Holding is what a keeper has of a lane, in its spool or its cache, or is gathering.
type Holding struct {
	lane.Ranges
	Owners []uint64 // the next offset of each that is behind there
	End    uint64   // of the lane, as far as it knows
	Shed   uint64   // as spool.Spool.Shed returns
}

// Step is late events of consecutive bundles. Only the last row of each stretch need have its running hash.
type Step struct {
	Stamp
	Stretches []payloads.Stretch
}

// Order encodes the survey.
func (s *Survey) Order() *wire.SweepOrder {
	m := &wire.SweepSurvey{Late: lane.List(s.Late), SweptBelow: s.SweptBelow, Rivalled: s.Rivalled, Backlog: s.Backlog}
	for _, topic := range slices.Sorted(maps.Keys(s.Needs)) {
		needs := &wire.TopicNeeds{Topic: uint32(topic), From: s.Needs[topic]}
		if m.Needs = append(m.Needs, needs); !slices.Equal(s.Leads[topic], needs.From) {
			needs.Leads = s.Leads[topic]
		}
	}
	return &wire.SweepOrder{Stamp: s.message(), Survey: m}
}

// SurveyIn undoes Order.
func SurveyIn(m *wire.SweepOrder) (*Survey, error) {
	s := &Survey{
		Stamp: stampIn(m.Stamp), Needs: lane.Table[uint64]{}, Leads: lane.Table[uint64]{}, Late: lane.Listed(m.Survey.GetLate()),
		SweptBelow: m.Survey.GetSweptBelow(), Rivalled: m.Survey.GetRivalled(), Backlog: m.Survey.GetBacklog(),
	}
	if len(s.SweptBelow) != len(s.Late) {
		return nil, ErrMalformed
	}
	for _, needs := range m.Survey.GetNeeds() {
		if len(needs.From) > identity.MaxLanes {
			return nil, ErrMalformed
		}
		topic := wire.TopicID(needs.Topic)
		if s.Needs[topic], s.Leads[topic] = needs.From, needs.Leads; len(needs.Leads) == 0 {
			s.Leads[topic] = needs.From
		}
	}
	return s, nil
}

// Answer encodes the holdings.
func (h *Holdings) Answer() *wire.SweepAnswer {
	m := &wire.SpoolHoldings{Capacity: h.Capacity, Room: h.Room, Memory: h.Memory}
	for _, held := range h.Lanes {
		one := &wire.LaneHolding{Owners: held.Owners, End: held.End, Shed: held.Shed}
		for _, r := range held.Ranges {
			one.Bounds = append(one.Bounds, r.From, r.To)
		}
		m.Lanes = append(m.Lanes, one)
	}
	return &wire.SweepAnswer{Holdings: m}
}

// HoldingsIn undoes Answer.
func HoldingsIn(m *wire.SweepAnswer) Holdings {
	h := Holdings{Capacity: m.Holdings.GetCapacity(), Room: m.Holdings.GetRoom(), Memory: m.Holdings.GetMemory()}
	for _, one := range m.Holdings.GetLanes() {
		held := Holding{Owners: one.Owners, End: one.End, Shed: one.Shed}
		for b := one.Bounds; len(b) >= 2; b = b[2:] {
			held.Ranges = held.With(lane.Range{From: b[0], To: b[1]})
		}
		h.Lanes = append(h.Lanes, held)
	}
	return h
}

// Order encodes the step, whose rows must all be of one chapter or extract.
func (s *Step) Order() *wire.SweepOrder {
	return &wire.SweepOrder{Stamp: s.message(), Step: encodeStretches(s.Stretches)}
}

func encodeStretches(stretches []payloads.Stretch) *wire.SweepStep {
	m, rows := &wire.SweepStep{}, &homelink.RowEncoder{}
	named, last := map[uint32]uint32{}, payloads.Chapter{}
	for _, stretch := range stretches {
		m.Runs = append(m.Runs, &wire.SweptRun{
			Topic: uint32(stretch.Lane.Topic), Lane: stretch.Lane.Number, From: stretch.Before.End, Rows: uint32(len(stretch.Rows)),
			Before: stretch.Before.Chain[:], After: stretch.Rows[len(stretch.Rows)-1].Chain[:],
		})
		for i := range stretch.Rows {
			row := &stretch.Rows[i]
			index, known := named[row.Index]
			if !known {
				index, last = rows.Name(homelink.EncodeName(row.Name, last)), row.Chapter
				named[row.Index], m.Shared = index, append(m.Shared, row.Shared)
				m.Time, m.Height = append(m.Time, row.Origin.Time), append(m.Height, row.Origin.Height)
			}
			rows.Add(index, &lane.Row{At: row.At, Size: row.Length, Member: row.Origin.Member, Producer: row.Origin.Producer}, row.Local)
		}
	}
	m.Rows = rows.Finish()
	return m
}

// StepIn undoes Order.
func StepIn(order *wire.SweepOrder) (*Step, error) {
	stretches, err := stretchesIn(order.Step)
	return &Step{stampIn(order.Stamp), stretches}, err
}

func stretchesIn(m *wire.SweepStep) (stretches []payloads.Stretch, _ error) {
	names, err := homelink.DecodeNames(m.GetRows())
	if err != nil || len(m.GetTime()) != len(names) || len(m.GetHeight()) != len(names) || len(m.GetShared()) != len(names) {
		return nil, ErrMalformed
	}
	rows := make([]payloads.Row, len(m.GetRows().GetAt()))
	for i := range rows {
		columns, bundle := m.Rows, m.Rows.Bundle[i]
		rows[i].Part, rows[i].Local = payloads.Part{Name: names[bundle], At: columns.At[i], Length: columns.Length[i], Shared: m.Shared[bundle]}, homelink.LocalIn(columns, i)
		rows[i].Origin = lane.Origin{Member: wire.MemberID(columns.Member[i]), Producer: wire.SessionID(columns.Producer[i]), Time: m.Time[bundle], Height: m.Height[bundle]}
	}
	for _, run := range m.GetRuns() {
		if run.Rows == 0 || int64(run.Rows) > int64(len(rows)) || len(run.Before) != proof.Size || len(run.After) != proof.Size {
			return nil, ErrMalformed
		}
		rows[run.Rows-1].Chain = proof.Hash(run.After)
		id, before := lane.ID{Topic: wire.TopicID(run.Topic), Number: run.Lane}, lane.Head{End: run.From, Chain: proof.Hash(run.Before)}
		stretches, rows = append(stretches, payloads.Stretch{Lane: id, Before: before, Rows: rows[:run.Rows]}), rows[run.Rows:]
	}
	return stretches, nil
}
