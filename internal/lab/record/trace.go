package record

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/clock"
)

// traceLength keeps a voter's trace at the full load to about a megabyte.
const traceLength = 10 * time.Second

// Mark is a measure.Mark with its time in the load.
type Mark struct {
	measure.Mark
	At time.Duration
}

// Trace records this process's marks for the first seconds of a span. It saves them once the span is over, so that saving slows nothing that is timed.
func Trace(ctx context.Context, c *clock.Clock, dir, process string, from, to time.Duration) {
	end := min(from+traceLength, to)
	if c.Now() >= end || !c.Until(ctx, from) {
		return
	}
	var mu sync.Mutex
	var marks []Mark
	stop := measure.Trace(func(m measure.Mark, at time.Time) {
		mu.Lock()
		defer mu.Unlock()
		marks = append(marks, Mark{m, c.Of(at)})
	})
	c.Until(ctx, end)
	stop()
	c.Until(ctx, to)
	mu.Lock()
	defer mu.Unlock()
	if err := saveTrace(filepath.Join(dir, process+traceSuffix), marks); err != nil {
		slog.Error("cannot save a trace", "error", err)
	}
}

// saveTrace writes a line for each mark, with the microseconds since the one before. A process that is killed meanwhile leaves none.
func saveTrace(path string, marks []Mark) error {
	if len(marks) == 0 {
		return nil
	}
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	lines, last := bufio.NewWriter(zip), int64(0)
	for _, m := range marks {
		fmt.Fprintln(lines, m.Point, m.Of, m.Number, m.Value, m.At.Microseconds()-last)
		last = m.At.Microseconds()
	}
	if err := errors.Join(lines.Flush(), zip.Close(), os.WriteFile(path+".part", packed.Bytes(), 0o644)); err != nil {
		return err
	}
	return os.Rename(path+".part", path)
}

func (r *Run) readTrace(process string, in io.Reader) error {
	zip, err := gzip.NewReader(in)
	if err != nil {
		return err
	}
	var m Mark
	for lines := bufio.NewReader(zip); ; {
		if _, err := lines.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		var since time.Duration
		if _, err := fmt.Fscanln(lines, &m.Point, &m.Of, &m.Number, &m.Value, &since); err != nil {
			return err
		}
		m.At += since * time.Microsecond
		r.Traces[process] = append(r.Traces[process], m)
	}
}
