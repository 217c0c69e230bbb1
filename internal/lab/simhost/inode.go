package simhost

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
)

const (
	pageSize = 4096
	// A power loss leaves each sector either old or new.
	sectorSize = 512
)

// page is immutable once in an image, so that images can share it.
type page [pageSize]byte

// image is a file's bytes. Missing pages, and bytes past size, are zero.
type image struct {
	size   int64
	pages  []*page // nil where nothing was written
	shared bool    // with a clone, so pages must be copied before a change
}

func (m *image) clone() image {
	m.shared = true
	return *m
}

func (m *image) unshare() {
	if m.shared {
		m.pages, m.shared = slices.Clone(m.pages), false
	}
}

func (m *image) page(index int64) *page {
	if index < int64(len(m.pages)) {
		return m.pages[index]
	}
	return nil
}

// written returns the indexes of the pages that are not missing.
func (m *image) written() (indexes []int64) {
	for index, p := range m.pages {
		if p != nil {
			indexes = append(indexes, int64(index))
		}
	}
	return indexes
}

func (m *image) set(index int64, p *page) {
	if m.page(index) == p {
		return
	}
	m.unshare()
	for int64(len(m.pages)) <= index {
		m.pages = append(m.pages, nil)
	}
	m.pages[index] = p
}

// copyOf returns a page that the caller may change.
func (m *image) copyOf(index int64) *page {
	return (*page)(bytes.Clone(cmp.Or(m.page(index), &zeros)[:]))
}

// zeros is shared by all pages that have been written with nothing else.
var zeros page

// with returns a page as it is after a write, or nil if that replaces it whole.
// Most writes fill a file with zeros or write it again, and need no new page.
func (m *image) with(index, at int64, part []byte) *page {
	if old := cmp.Or(m.page(index), &zeros); bytes.Equal(old[at:][:len(part)], part) {
		return old
	}
	if len(part) == pageSize {
		return nil
	}
	p := m.copyOf(index)
	copy(p[at:], part)
	return p
}

func (m *image) read(b []byte, offset int64) int {
	b = b[:max(min(int64(len(b)), m.size-offset), 0)]
	for done := 0; done < len(b); {
		at := offset + int64(done)
		part := b[done:min(len(b), done+int(pageSize-at%pageSize))]
		if p := m.page(at / pageSize); p != nil {
			copy(part, p[at%pageSize:])
		} else {
			clear(part)
		}
		done += len(part)
	}
	return len(b)
}

func (m *image) resize(size int64) {
	if size < m.size {
		m.unshare()
		kept := min(int((size+pageSize-1)/pageSize), len(m.pages))
		m.pages = slices.Delete(m.pages, kept, len(m.pages))
		if last := size / pageSize; m.page(last) != nil {
			m.pages[last] = m.copyOf(last)
			clear(m.pages[last][size%pageSize:])
		}
	}
	m.size = size
}

// edit is one unsynced change: a page's new bytes, written up to the offset end,
// or with no page, the file's new size.
type edit struct {
	index int64
	page  *page
	end   int64
}

func (m *image) apply(e edit) {
	if e.page == nil {
		m.resize(e.end)
		return
	}
	m.set(e.index, e.page)
	m.size = max(m.size, e.end)
}

type inode struct {
	live, durable image
	edits         []edit
	lastRead      pageRange
	removed       bool // it has lost its name
	blocked       bool // it cannot grow
}

func (n *inode) edit(e edit) {
	n.live.apply(e)
	n.edits = append(n.edits, e)
}

func (n *inode) write(b []byte, offset int64) {
	for owned := false; len(b) > 0; {
		index := offset / pageSize
		part := b[:min(len(b), int(pageSize-offset%pageSize))]
		p := n.live.with(index, offset%pageSize, part)
		if p == nil {
			if !owned { // so that the collector has one object for all its pages
				b, owned = bytes.Clone(b), true
			}
			p = (*page)(b)
		}
		b, offset = b[len(part):], offset+int64(len(part))
		n.edit(edit{index, p, min(max(offset, n.live.size), (index+1)*pageSize)})
	}
}

func (n *inode) sync() {
	for _, e := range n.edits {
		n.durable.apply(e)
	}
	n.edits = nil
}

// torn returns the file as a power loss leaves it.
func (n *inode) torn(r *rand.Rand) *inode {
	const sectors = pageSize / sectorSize
	left := n.durable.clone()
	survives := survival(r, len(n.edits)*sectors)
	for i, e := range n.edits {
		if e.page == nil {
			if survives(i * sectors) {
				left.apply(e)
			}
			continue
		}
		for s := range sectors {
			if from, to := s*sectorSize, (s+1)*sectorSize; survives(i*sectors + s) {
				p := left.copyOf(e.index)
				copy(p[from:to], e.page[from:to])
				left.apply(edit{e.index, p, min(e.end, e.index*pageSize+int64(to))})
			}
		}
	}
	return &inode{live: left.clone(), durable: left.clone()}
}

func (n *inode) flip(offset int64, mask byte) {
	for _, m := range []*image{&n.live, &n.durable} {
		if offset < m.size {
			p := m.copyOf(offset / pageSize)
			p[offset%pageSize] ^= mask
			m.set(offset/pageSize, p)
		}
	}
}
