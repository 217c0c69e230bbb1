package datadir

import (
	"cmp"
	"encoding/binary"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Remains are the bytes of something that is known to be damaged. If no broker has a sound copy, theirs may together make one.

// Remains returns a range of the file of a damaged chapter, or with a topic of an extract, or nil. With no length it returns the
// summary, after its header.
func (s *Dir) Remains(topic wire.TopicID, height uint64, offset, length int64) (b []byte) {
	if _, known := s.History.extracts.floor(topic); topic != 0 && !known {
		return nil
	}
	from := s.catalogOf(topic)
	if k, ok := from.all().at(height); ok && !from.present().has(k) {
		_ = disk.With(from.fs, k.name(kindChapter), disk.Cached, func(f disk.File) error { // whatever the error, nothing remains
			if length == 0 {
				b = disk.ReadUnchecked(f)
			} else {
				b = make([]byte, length)
				disk.Salvage(f, b, offset)
			}
			return nil
		})
	}
	return b
}

// remains returns those of a bundle, or nil.
func (s *Store) remains(n payloads.Name) []byte {
	if size, read := s.log.Remains(n.Ref); size > 0 && n.Size == payloads.SizeOnly {
		return binary.LittleEndian.AppendUint32(nil, size)
	} else if size > 0 && n.Size == size && n.Chapter.Height == 0 {
		return read()
	}
	file, _ := s.places.fileOf(n.Chapter)
	if file == nil || int(n.Index) >= len(file.places) {
		return nil
	}
	p := file.places[n.Index]
	if !s.places.isLost(keyOfChapter(n.Chapter), int(n.Index), p) {
		p = file.remains[n.Index]
	}
	if p.Size = cmp.Or(p.Size, n.Size); p.Size != n.Size {
		return nil
	}
	return s.log.ReadUnchecked(p)
}
