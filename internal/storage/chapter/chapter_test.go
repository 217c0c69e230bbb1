package chapter

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var oneLane = lane.ID{Topic: 1}

func longDraft() *Draft {
	d := NewDraft(nil)
	run := lane.Stretch{Lane: oneLane, Rows: make([]lane.Row, 2*PieceSize/RowSize)}
	for i := range run.Rows {
		run.Rows[i].At = uint32(i)
	}
	d.Add(Block{Height: 1, Grown: []lane.Stretch{run}, Records: []*wire.GroupRecord{{Height: 1}}})
	return d
}

func TestTheSummaryFindsAndProvesTheBody(t *testing.T) {
	encoded, body := longDraft().Encode(proof.Hash{})
	s, err := ParseSummary(encoded)
	if err != nil || s.BodySize != int64(len(body)) {
		t.Fatalf("summary %+v, %v", s, err)
	}
	extent, rowsAt := s.Lane(oneLane)
	for i := range int(extent.End.End) {
		if row := Rows(body[rowsAt:]).At(i); row.At != uint32(i) {
			t.Fatalf("row %d is %+v", i, row)
		}
	}
	for i := range s.Pieces() {
		piece := body[s.Piece(i).Offset:][:s.Piece(i).Length]
		if !s.Holds(i, piece) || s.Holds(i, piece[1:]) || s.Holds(i+1, piece) {
			t.Errorf("piece %d is misjudged", i)
		}
	}
}

func FuzzParseSummary(f *testing.F) {
	encoded, _ := longDraft().Encode(proof.Hash{})
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, b []byte) {
		s, err := ParseSummary(b)
		if err != nil {
			return
		}
		extent, rowsAt := s.Lane(oneLane)
		if end := rowsAt + int64(extent.End.End-extent.Start.End)*RowSize; end > s.BodySize || s.Holds(s.Pieces()-1, nil) {
			t.Errorf("rows end at %d in a body of %d", end, s.BodySize)
		}
	})
}

func FuzzRecords(f *testing.F) {
	f.Add([]byte(Records(nil).with(wire.Encode(&wire.GroupRecord{Group: "g"}))))
	f.Fuzz(func(t *testing.T, b []byte) {
		if records, err := Records(b).Decode(); err == nil && len(records) > len(b)/4 {
			t.Errorf("%d records in %d bytes", len(records), len(b))
		}
	})
}

func TestAPreparedChapterIsWhatAPeerParses(t *testing.T) {
	d, previous := longDraft().Next(), proof.Hash{1}
	d.Add(Block{Height: 2, Grown: []lane.Stretch{{Lane: lane.ID{Topic: 2}, Rows: make([]lane.Row, PieceSize/8)}}}) // seven whole pieces
	d.Prepare()
	own, body, err := d.Finish(previous)
	if err != nil {
		t.Fatal(err)
	}
	if parsed, err := ParseSummary(own.Bytes); err != nil || !reflect.DeepEqual(own, parsed) || own.Previous != previous {
		t.Fatalf("the summary %+v is parsed as %+v (%v)", own, parsed, err)
	}
	for i, piece := range slices.Collect(slices.Chunk(slices.Concat(body...), PieceSize)) {
		if !own.Holds(i, piece) {
			t.Errorf("piece %d is not the summary's", i)
		}
	}
}
