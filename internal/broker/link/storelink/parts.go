package storelink

import (
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// EncodeRefs lays refs end to end.
func EncodeRefs(refs []batch.Ref) []byte {
	b := make([]byte, 0, len(refs)*chapter.RefSize)
	for _, ref := range refs {
		b = chapter.AppendRef(b, ref)
	}
	return b
}

// ParseRefs undoes EncodeRefs.
func ParseRefs(b []byte) ([]batch.Ref, error) {
	if len(b)%chapter.RefSize != 0 {
		return nil, ErrMalformed
	}
	refs := make([]batch.Ref, len(b)/chapter.RefSize)
	for i := range refs {
		refs[i] = chapter.RefAt(b[i*chapter.RefSize:])
	}
	return refs, nil
}

// ChapterName is a chapter's name as it is sent.
func ChapterName(c payloads.Chapter) *wire.ChapterName {
	return &wire.ChapterName{After: c.After, Height: c.Height, Hash: c.Hash[:]}
}

// ChapterOf undoes ChapterName.
func ChapterOf(m *wire.ChapterName) payloads.Chapter {
	hash, _ := proof.ToHash(m.GetHash()) // no chapter has the zero hash
	return payloads.Chapter{After: m.GetAfter(), Height: m.GetHeight(), Hash: hash}
}

const filingSize = 24 + proof.Size

// ListParts names each bundle once. Without filings, the parts can be found only in memory.
func ListParts(parts []payloads.Part, filings bool) *wire.PartList {
	n := len(parts)
	numbers := make([]uint32, 3*n)
	list := &wire.PartList{Ref: numbers[:n], At: numbers[n : 2*n], Length: numbers[2*n:]}
	named := map[batch.Ref]uint32{}
	for i := range parts {
		p := &parts[i]
		ref, known := named[p.Ref]
		if !known {
			ref = uint32(len(named))
			named[p.Ref], list.Refs = ref, chapter.AppendRef(list.Refs, p.Ref)
			if p.Shared {
				list.Shared = append(append(list.Shared, make([]bool, int(ref)-len(list.Shared))...), true)
			}
			if filings {
				b := le.AppendUint32(le.AppendUint32(list.Filings, p.Size), p.Index)
				list.Filings = append(le.AppendUint64(le.AppendUint64(b, p.Chapter.After), p.Chapter.Height), p.Chapter.Hash[:]...)
			}
		}
		list.Ref[i], list.At[i], list.Length[i] = ref, p.At, p.Length
	}
	return list
}

// ParseParts undoes ListParts.
func ParseParts(list *wire.PartList) ([]payloads.Part, error) {
	refs, err := ParseRefs(list.GetRefs())
	n, filings := len(list.GetRef()), list.GetFilings()
	if err != nil || len(list.GetAt()) != n || len(list.GetLength()) != n || len(filings) != 0 && len(filings) != len(refs)*filingSize {
		return nil, ErrMalformed
	}
	parts := make([]payloads.Part, n)
	for i, ref := range list.GetRef() {
		if int(ref) >= len(refs) {
			return nil, ErrMalformed
		}
		p := &parts[i]
		p.Ref, p.At, p.Length = refs[ref], list.At[i], list.Length[i]
		p.Shared = int(ref) < len(list.Shared) && list.Shared[ref]
		if len(filings) > 0 {
			b := filings[int(ref)*filingSize:]
			p.Size, p.Index = le.Uint32(b), le.Uint32(b[4:])
			p.Chapter = payloads.Chapter{After: le.Uint64(b[8:]), Height: le.Uint64(b[16:]), Hash: proof.Hash(b[24:])}
		}
	}
	return parts, nil
}

// Cut splits a body into parts of these lengths. An empty one is nil.
func Cut(body []byte, lengths []uint32) ([][]byte, error) {
	parts := make([][]byte, len(lengths))
	for i, n := range lengths {
		if int(n) > len(body) {
			return nil, ErrMalformed
		} else if n > 0 {
			parts[i], body = body[:n:n], body[n:]
		}
	}
	return parts, nil
}
