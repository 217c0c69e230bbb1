package simhost

import (
	"bytes"
	"slices"
)

// Harm is something that befalls a file.
type Harm string

// The harms.
const (
	Flipped Harm = "flipped" // a bit, in about half of its pages
	Shifted Harm = "shifted" // each page has the bytes of the next, so that they look sound
	Erased  Harm = "erased"  // it is empty
	Blocked Harm = "blocked" // there is no room for it to grow
)

// nameless returns the files that have been removed, and that a process still has open.
func (d *Disk) nameless() (files []*inode) {
	for _, f := range d.handles {
		if f.inode.removed && !slices.Contains(files, f.inode) {
			files = append(files, f.inode)
		}
	}
	return files
}

func (d *Disk) openFile(f *file) *file {
	d.handles = append(d.handles, f)
	return f
}

func (d *Disk) closeFiles(which func(*file) bool) { d.handles = slices.DeleteFunc(d.handles, which) }

// HarmNameless strikes every file that is open and has no name, and reports whether there was one.
func (d *Disk) HarmNameless(harm Harm) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := d.nameless()
	for _, file := range files {
		switch pages := file.live.written(); harm {
		case Flipped:
			for _, index := range pages {
				if d.rand.IntN(2) == 0 {
					file.flip(index*pageSize+d.rand.Int64N(pageSize), 1<<d.rand.IntN(8))
				}
			}
		case Shifted:
			before := file.live.clone()
			for i, index := range pages {
				file.live.set(index, before.page(pages[(i+1)%len(pages)]))
			}
		case Erased:
			file.edit(edit{})
		case Blocked:
			file.blocked = true
		}
	}
	return len(files) > 0
}

// NamelessHas reports whether such a file has the text within one page.
func (d *Disk) NamelessHas(text []byte) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.nameless(), func(file *inode) bool { return file.has(text) })
}

func (n *inode) has(text []byte) bool {
	return slices.ContainsFunc(n.live.pages, func(p *page) bool { return p != nil && bytes.Contains(p[:], text) })
}
