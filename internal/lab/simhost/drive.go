package simhost

import "time"

// Drive is how long a machine's disk takes. It has no page cache, as if each read were of a backlog far larger than
// memory, so hints gain nothing. Reads wait their turns. Writes go ahead of them, and cost them their bytes' time.
type Drive struct {
	// PerRead is paid unless a read goes on from the pages of the one before, in the same file.
	PerRead time.Duration
	// PerKiB is paid for whole pages.
	PerKiB time.Duration
	// Used is the cost of all that it has been asked for.
	Used time.Duration

	free time.Duration // when the last turn given ends
}

// ServerDrive returns a quick virtual disk, made so many times slower. It is fitted to bundlelog's
// BenchmarkBacklogAtOneStore, which read 55,000 scattered events of 1 KiB a second, or 4,500 chunks of 128 KiB.
func ServerDrive(slower time.Duration) *Drive {
	return &Drive{PerRead: slower * 10 * time.Microsecond, PerKiB: slower * 1650 * time.Nanosecond}
}

// transfers counts what a disk has been asked for.
type transfers struct{ seeks, readPages, writtenPages int64 }

// pageRange has the pages from first to before end.
type pageRange struct{ first, end int64 }

func pagesOf(offset int64, length int) pageRange {
	return pageRange{offset / pageSize, (offset + int64(length) + pageSize - 1) / pageSize}
}

func (t *transfers) noteRead(n *inode, read pageRange) {
	last := n.lastRead
	if n.lastRead = read; last.end > 0 && last.first <= read.first && read.first <= last.end {
		t.readPages += max(read.end-last.end, 0)
	} else {
		t.seeks, t.readPages = t.seeks+1, t.readPages+read.end-read.first
	}
}

func (d *Disk) transferred() transfers {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.transfers
}

// charge returns how long the work waits that took the counts from before to after. A nil drive takes no time.
func (d *Drive) charge(now time.Duration, before, after transfers) time.Duration {
	if d == nil {
		return 0
	}
	perPage := d.PerKiB * (pageSize >> 10)
	reading := time.Duration(after.seeks-before.seeks)*d.PerRead + time.Duration(after.readPages-before.readPages)*perPage
	writing := time.Duration(after.writtenPages-before.writtenPages) * perPage
	d.Used, d.free = d.Used+reading+writing, max(d.free, now)+reading+writing
	if reading == 0 {
		return 0
	}
	return d.free - now
}
