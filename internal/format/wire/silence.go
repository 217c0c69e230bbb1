package wire

import "encoding/binary"

// PackIDs returns workers' ids in the form of Silence.Unheard.
func PackIDs(ids ...uint64) (packed []byte) {
	for _, id := range ids {
		packed = binary.AppendUvarint(packed, id)
	}
	return packed
}

// UnheardIDs lists the unheard workers, as far as they are well formed.
func (s *Silence) UnheardIDs() (ids []uint64) {
	for rest := s.GetUnheard(); ; {
		id, size := binary.Uvarint(rest)
		if size <= 0 {
			return ids
		}
		ids, rest = append(ids, id), rest[size:]
	}
}
