package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// BenchmarkPipes times produce and consume, from start to exit, beside a Go client that
// dials and does the same. Run it with -benchtime 1x, since each case reads all that was appended.
func BenchmarkPipes(b *testing.B) {
	for _, input := range []struct{ lines, size int }{{1, 100}, {1_000_000, 100}, {200_000, 1000}, {200, 1_000_000}} {
		b.Run(fmt.Sprintf("%dx%dB", input.lines, input.size), func(b *testing.B) {
			var text []byte
			for i := range input.lines {
				text = fmt.Appendf(text, "acct-%06d:%0*d\n", i, input.size-len("acct-000000:"), i)
			}
			b.Run("go", func(b *testing.B) { timeClient(b, text, input.lines) })
			b.Run("command", func(b *testing.B) { timeCommand(b, text, input.lines) })
		})
	}
}

func newProfile(b *testing.B) string {
	return tallytest.New(b, tallytest.Config{Members: 7, Lanes: 512}).Profile(0)
}

func timeCommand(b *testing.B, text []byte, lines int) {
	profile, input := newProfile(b), filepath.Join(b.TempDir(), "input")
	succeed(b, os.WriteFile(input, text, 0o600))
	for _, step := range []struct{ name, script string }{
		{"produce", `tallylog produce payments --key-sep : --json <"$0"`},
		{"consume", "tallylog consume payments --until-end"},
		{"json", "tallylog consume payments --until-end --json"},
		{"group", "tallylog consume payments --until-end --group settlement"},
	} {
		b.Run(step.name, func(b *testing.B) {
			cmd := exec.CommandContext(b.Context(), "sh", "-c", step.script+" | wc -l", input)
			cmd.Env, cmd.Stderr = append(os.Environ(), "TALLYLOG_PROFILE="+profile), b.Output()
			if out, err := cmd.Output(); err != nil || string(bytes.TrimSpace(out)) != fmt.Sprint(lines) {
				b.Fatalf("it printed %s lines: %v", out, err)
			}
		})
	}
}

func timeClient(b *testing.B, text []byte, lines int) {
	profile := newProfile(b)
	dial := func(b *testing.B) *tallylog.Client {
		c, err := tallylog.Dial(b.Context(), profile)
		succeed(b, err)
		b.Cleanup(func() { _ = c.Close() })
		return c
	}
	b.Run("produce", func(b *testing.B) {
		p, err := dial(b).OpenProducer(b.Context(), "")
		succeed(b, err)
		for line := range bytes.Lines(text) {
			key, value, _ := bytes.Cut(line[:len(line)-1], []byte(":"))
			_, err := p.Send(b.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Key: key, Value: value})
			succeed(b, err)
		}
		succeed(b, p.Close(b.Context()))
	})
	b.Run("consume", func(b *testing.B) {
		read := 0
		for records, err := range dial(b).ReadBatches(b.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}) {
			succeed(b, err)
			read += len(records)
		}
		if read != lines {
			b.Fatalf("it read %d events", read)
		}
	})
}

func succeed(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}
