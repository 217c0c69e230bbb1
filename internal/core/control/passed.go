package control

import "github.com/tallyway/tallylog/internal/format/batch"

// Passed reports whether no later block can order a bundle.
func (v Streams) Passed(ref batch.Ref) bool {
	stream, open := v.Get(ref.Stream)
	return v.Closed(ref.Stream) || open && ref.Number < stream.Next
}
