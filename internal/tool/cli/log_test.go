package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestALogThatNobodyReadsDropsLinesAndSaysHowMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		q := newLogQueue(writer)
		fmt.Fprintln(q, "line")
		synctest.Wait()
		for range maxQueuedLines + 7 {
			fmt.Fprintln(q, "line")
		}
		go func() {
			q.close()
			_ = writer.Close()
		}()
		log, _ := io.ReadAll(reader)
		if kept := strings.Count(string(log), "line\n"); kept != maxQueuedLines+1 || !strings.Contains(string(log), `dropped" lines=7`) {
			t.Errorf("it kept %d lines, and began %.200q", kept, log)
		}
	})
}

func TestFloodsOfLinesCostAnotherSourceNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		q := newLogQueue(writer)
		for _, flooder := range []*logSource{{queue: q}, {queue: q}} {
			for range 3 * maxQueuedLines {
				fmt.Fprintln(flooder, "read")
			}
		}
		for range 100 {
			fmt.Fprintln(q, "changed")
		}
		if kept := strings.Count(logged(q, reader, writer), "changed\n"); kept != 100 {
			t.Errorf("it kept %d of 100", kept)
		}
	})
}

// logged closes a queue that writes to a pipe, and returns all that it wrote.
func logged(q *logQueue, reader *io.PipeReader, writer *io.PipeWriter) string {
	go func() {
		q.close()
		_ = writer.Close()
	}()
	log, _ := io.ReadAll(reader)
	return string(log)
}

func TestAnAuditLogThatCannotBeWrittenIsReportedOnce(t *testing.T) {
	var said strings.Builder
	_, broken := io.Pipe()
	_ = broken.Close()
	audit := newLogger(&auditFile{file: broken, log: newLogger(&said, false), quietly: rate.Sometimes{Interval: time.Hour}}, true)
	audit.Info("one")
	audit.Info("two")
	if strings.Count(said.String(), "losing lines") != 1 || !strings.Contains(said.String(), "closed pipe") {
		t.Errorf("the server's log has %q", said.String())
	}
}

type smallDisk struct {
	text []byte
	size int
}

func (d *smallDisk) Write(b []byte) (int, error) {
	n := min(len(b), d.size-len(d.text))
	if d.text = append(d.text, b[:n]...); n < len(b) {
		return n, io.ErrShortWrite
	}
	return n, nil
}

func TestAnAuditLineThatAFullDiskCutDoesNotSpoilTheNext(t *testing.T) {
	disk := &smallDisk{size: 2}
	file := &auditFile{file: disk, log: newLogger(io.Discard, false)}
	for i, line := range []string{"one\n", "two\n", "three\n", "four\n"} {
		if i == 2 {
			disk.size = 100
		}
		_, _ = io.WriteString(file, line)
	}
	if string(disk.text) != "on\nthree\nfour\n" {
		t.Errorf("the file has %q", disk.text)
	}
}
