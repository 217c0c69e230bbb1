package query

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestOneBrokerCannotMoveAReadsStartThroughACommonOutline(t *testing.T) {
	outline := func(id uint32, height uint64, starts, ends []uint64) *wire.QueryAnswer {
		lanes := &wire.Result_Topic{Topic: &wire.TopicInfo{Starts: starts, Ends: ends}}
		return &wire.QueryAnswer{Topic: &wire.Topic{Id: id, Lanes: 1}, Lanes: &wire.Result{Height: height, Value: lanes}}
	}
	one := func(offset uint64) []uint64 { return []uint64{offset} }
	honest := outline(1, 50, one(5), one(20))
	for name, c := range map[string]struct{ other, want *wire.QueryAnswer }{
		"a lower height": {outline(1, 40, one(5), one(20)), honest},
		"a later start":  {outline(1, 50, one(9), one(20)), honest},
		"another end":    {outline(1, 40, one(3), one(10)), outline(1, 50, one(3), nil)},
		"no starts":      {outline(1, 50, nil, one(20)), nil},
		"another topic":  {outline(2, 50, one(5), one(20)), nil},
		"a refusal":      {&wire.QueryAnswer{Refusal: &wire.Refusal{}}, nil},
	} {
		replies := []*wire.QueryReply{{Answer: honest}, {Answer: c.other}, {Answer: honest}}
		for _, last := range replies {
			if got := commonOutline(replies, last.Answer, len(replies)); !proto.Equal(got, c.want) {
				t.Errorf("beside %s: got %v, want %v", name, got, c.want)
			}
		}
	}
}

// A false height would cost a read a comparison at a recovery that lost nothing.
func TestACommonOutlineHasNoLiarsHeightOnceEnoughOthersHaveAnswered(t *testing.T) {
	var replies []*wire.QueryReply
	for _, height := range []uint64{1 << 60, 50, 49} {
		replies = append(replies, &wire.QueryReply{Answer: &wire.QueryAnswer{Lanes: &wire.Result{Height: height, Value: &wire.Result_Topic{Topic: &wire.TopicInfo{}}}}})
	}
	if got := commonOutline(replies, replies[0].Answer, 2).GetLanes().GetHeight(); got != 50 {
		t.Errorf("its height is %d", got)
	}
}
