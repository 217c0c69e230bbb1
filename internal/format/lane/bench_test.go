package lane_test

import (
	"fmt"
	"testing"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
)

func BenchmarkNext(b *testing.B) {
	for height := range uint64(2) {
		b.Run(fmt.Sprint("height=", height), func(b *testing.B) {
			head, leaf := lane.Head{}, proof.Hash{1}
			for b.Loop() {
				head = head.Next(lane.Origin{Height: height}, &leaf)
			}
		})
	}
}
