package liar

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// padding is a field that no message has.
var padding = protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 2<<10))

// padBlocks, as leader, pads its block at one height and its own report in it at the next.
func padBlocks(l *liar, told func()) {
	l.tapVotes(func(b ballot) {
		if l.editBlock(b, func(block *wire.Block) {
			if block.Height%2 == 0 {
				block.ProtoReflect().SetUnknown(padding)
			} else {
				l.editOwnReports(block, func(r *wire.Report) { r.ProtoReflect().SetUnknown(padding) })
			}
		}) {
			told()
		}
		b.send()
	})
}

func (l *liar) editOwnReports(block *wire.Block, edit func(*wire.Report)) {
	for i, signed := range block.Reports {
		block.Reports[i] = l.editOwnReport(signed, edit)
	}
}

// editOwnReport leaves another broker's as it is.
func (l *liar) editOwnReport(signed *wire.Signed, edit func(*wire.Report)) *wire.Signed {
	var report wire.Report
	if signed.GetBroker() != uint32(l.Notary.Broker) || wire.Decode(signed.GetBody(), &report) != nil {
		return signed
	}
	edit(&report)
	return l.notary().Sign(control.DomainReport, &report)
}

// replayReports, as leader, adds to its blocks the first report that it proposed of each broker.
func replayReports(l *liar, told func()) {
	var first []*wire.Signed
	l.tapVotes(func(b ballot) {
		if l.editBlock(b, func(block *wire.Block) {
			for _, r := range block.Reports {
				i := slices.IndexFunc(first, func(old *wire.Signed) bool { return old.Broker == r.Broker })
				var report wire.Report
				switch {
				case i >= 0 && !slices.ContainsFunc(block.Reports, func(r *wire.Signed) bool { return slices.Equal(r.Signature, first[i].Signature) }):
					block.Reports = append(block.Reports, first[i])
				case i < 0 && wire.Decode(r.Body, &report) == nil && report.Height > 0:
					first = append(first, r)
				}
			}
		}) {
			told()
		}
		b.send()
	})
}

// hurryTime reports a clock and a stopwatch that are a year ahead.
func hurryTime(l *liar, told func()) {
	const year = int64(365 * 24 * time.Hour)
	hurry := func(r *wire.Report) { r.Clock, r.Steady = r.Clock+year, r.Steady+year }
	l.editFrames(told, func(_ wire.MemberID, frame *wire.OrderFrame) bool {
		if frame.Report == nil {
			return false
		}
		frame.Report = l.editOwnReport(frame.Report, hurry)
		return true
	})
}
