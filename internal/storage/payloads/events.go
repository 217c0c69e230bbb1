package payloads

import (
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// Fill gives each row that lacks its bytes whatever the stores have. Call it on l, where done runs,
// perhaps at once.
func Fill(l loop.Loop, stores Reader, rows []Row, done func()) {
	var parts []Part
	for i := range rows {
		if rows[i].Local == nil {
			if parts == nil {
				parts = make([]Part, 0, len(rows)-i)
			}
			parts = append(parts, rows[i].Part)
		}
	}
	if parts == nil {
		done()
		return
	}
	stores.Read(l, parts, func(found [][]byte) {
		for i := range rows {
			if rows[i].Local == nil {
				rows[i].Local, found = found[0], found[1:]
			}
		}
		done()
	})
}

func (r *Row) digest() proof.Hash {
	if r.Digest != nil {
		return *r.Digest
	}
	return r.Local.Digest()
}

// Check returns the events of the rows that follow a head, as far as the last whose running hash
// is right, and so vouches for all before it. It hashes them all, so call it off the loop.
func Check(id lane.ID, before lane.Head, rows []Row) lane.Run {
	entries, head, good := make([]lane.Entry, len(rows)), before, 0
	for i := range rows {
		row := &rows[i]
		digest := row.digest()
		leaf := lane.Leaf(&digest)
		if head = head.Next(row.Origin, &leaf); head.Chain == row.Chain {
			good = i + 1
		}
		entries[i] = lane.Entry{Event: row.Local, Origin: row.Origin, Digest: digest, Chain: head.Chain}
	}
	return lane.Run{Lane: id, Before: before, Entries: entries[:good]}
}
