package query

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestArchivesBeginAtTheLowestOffsetThatEnoughBrokersServe(t *testing.T) {
	const brokers, enough = 4, 2
	for name, c := range map[string]struct {
		said, want []uint64
		settled    bool
	}{
		"one answer":                {[]uint64{2}, nil, false},
		"the shorter archive first": {[]uint64{6, 6}, []uint64{6}, false},
		"one with the longer too":   {[]uint64{6, 6, 2}, []uint64{6}, false},
		"both with the longer":      {[]uint64{6, 6, 2, 2}, []uint64{2}, true},
		"a silent broker":           {[]uint64{6, 6, 6}, []uint64{6}, true},
		"a liar":                    {[]uint64{0, 6, 6, 6}, []uint64{6}, true},
	} {
		var replies []*wire.QueryReply
		for _, offset := range c.said {
			replies = append(replies, &wire.QueryReply{Answer: &wire.QueryAnswer{Offsets: []uint64{offset}}})
		}
		if got, settled := archiveStarts(replies, 1, enough, brokers-len(replies)); !slices.Equal(got, c.want) || settled != c.settled {
			t.Errorf("%s: got %v, settled: %v", name, got, settled)
		}
	}
}
