package homelink

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

func TestARunDecodesAsItsMessage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := &wire.HomeRun{Topic: rapid.Uint32().Draw(t, "topic"), Lane: rapid.Uint32().Draw(t, "lane"), Cost: rapid.Uint64().Draw(t, "cost")}
		run := Run{Lane: lane.ID{Topic: wire.TopicID(want.Topic), Number: want.Lane}, Cost: want.Cost}
		if rapid.Bool().Draw(t, "before") {
			run.Before = &proof.Hash{1}
			want.Before = run.Before[:]
		}
		if want.HasRows = rapid.Bool().Draw(t, "rows"); want.HasRows {
			run.After = &proof.Hash{2}
			want.After = run.After[:]
		}
		var got wire.HomeBlock
		if err := wire.Decode(run.AppendTo(run.AppendTo(nil)), &got); err != nil || !proto.Equal(&got, &wire.HomeBlock{Runs: []*wire.HomeRun{want, want}}) {
			t.Fatal(&got, err)
		}
	})
}

func TestANameDecodesAsItself(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number := rapid.Uint64()
		want := payloads.Name{
			Ref:  batch.Ref{Stream: wire.StreamID(number.Draw(t, "stream")), Number: number.Draw(t, "number"), Hash: proof.Hash{1}},
			Size: rapid.Uint32().Draw(t, "size"),
		}
		if rapid.Bool().Draw(t, "filed") {
			want.Index, want.Chapter = rapid.Uint32().Draw(t, "index"), payloads.Chapter{After: number.Draw(t, "after"), Height: number.Draw(t, "height"), Hash: proof.Hash{2}}
		}
		var got wire.RowBundle
		if err := wire.Decode(EncodeName(want, payloads.Chapter{}), &got); err != nil || decodeName(&got) != want {
			t.Fatal(&got, err)
		}
	})
}
