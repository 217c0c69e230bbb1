package appender

import "encoding/binary"

// A cursor has five u64 words for its sessions. A word is one session or, if its high byte is packedMark, some
// that are each given as a uvarint of how far it lies below the one before. A zero ends those. Released gateways
// take such a word for a session with no events. They put words in front and drop the last, which leaves the others valid.
const (
	sessionWords = 5
	packedMark   = 0xff
	packedBytes  = 7
	markShift    = 8 * packedBytes
	// fewestPlain is how many sessions released gateways can always read.
	fewestPlain = 2
	// mostPlain leaves out the fifth word, which a cursor marks. So many sessions always fit.
	mostPlain = sessionWords - 1
)

// sessionIDs are the last sessions that stored an owner's events, newest first, and then zeros. The log
// says which session each event is of, so they lead to a retry's offset.
type sessionIDs [fewestPlain + (sessionWords-fewestPlain)*packedBytes]uint64

func isPacked(word uint64) bool { return word>>markShift == packedMark }

func unpackSessions(words []uint64) (ids sessionIDs) {
	var all []uint64
	for _, word := range words {
		if !isPacked(word) || len(all) == 0 {
			all = append(all, word)
			continue
		}
		for rest := binary.BigEndian.AppendUint64(nil, word)[1:]; ; {
			below, n := binary.Uvarint(rest)
			if below == 0 {
				break
			}
			all, rest = append(all, all[len(all)-1]-below), rest[n:]
		}
	}
	copy(ids[:], all)
	return ids
}

func (ids *sessionIDs) count() (n int) {
	for n < len(ids) && ids[n] != 0 {
		n++
	}
	return n
}

// pack fills words with as many of the sessions as fit, and packs no more of them than it must.
func (ids *sessionIDs) pack(words []uint64) {
	for plain := mostPlain; plain >= fewestPlain; plain-- {
		next := copy(words[:plain], ids[:])
		for i := plain; i < len(words); i++ {
			word, after := ids.packFrom(next)
			if after == next && i < mostPlain {
				word, after = ids[next], next+1
			}
			words[i], next = word, after
		}
		if next >= ids.count() {
			return
		}
	}
}

// packFrom returns a word with the sessions from an index on that fit, and the index after its last.
func (ids *sessionIDs) packFrom(first int) (word uint64, next int) {
	packed := [1 + packedBytes + binary.MaxVarintLen64]byte{packedMark}
	size := 1
	for next = first; next < len(ids) && ids[next] != 0; next++ {
		n := binary.PutUvarint(packed[size:], ids[next-1]-ids[next])
		if size+n > 1+packedBytes {
			clear(packed[size:])
			break
		}
		size += n
	}
	return binary.BigEndian.Uint64(packed[:]), next
}
