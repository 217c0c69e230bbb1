// Package wire holds every control message that crosses a network or reaches a
// disk. Signatures and hashes cover the bytes as sent, so signed messages travel
// as bytes inside their envelopes. Whatever else is hashed goes through Encode.
//
// Times are Unix nanoseconds and durations are nanoseconds.
//
// # Blocks and votes
//
// A block or vote is valid only in its one encoding. Before the fifth rules, a block's hash is that of its
// bytes, and from then on that of its BlockHeader. The first block's parent is the cluster's fingerprint.
//
// Each later era begins with a block that holds only its height and an Opening, whose hash is the block's and
// the era's id. The vote log keeps it, and each block that it carries, with that opening in place of votes.
package wire

//go:generate sh -c "protoc --plugin=protoc-gen-go=$(go tool -n protoc-gen-go) --go_out=. --go_opt=paths=source_relative *.proto"

import (
	"time"

	"google.golang.org/protobuf/proto"
)

// maxDepth is how deeply messages may be nested.
const maxDepth = 16

// Decode parses untrusted bytes into m. Unknown fields are dropped, so that a peer cannot
// smuggle bytes into replicated state. Where one could change the meaning, ask Dropped.
func Decode(b []byte, m proto.Message) error {
	return proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxDepth}.Unmarshal(b, m)
}

// Time is t as messages hold it, or 0 before 1970. Unlike UnixNano, it does not wrap in the far future.
func Time(t time.Time) int64 { return int64(max(t.Sub(time.Unix(0, 0)), 0)) }
