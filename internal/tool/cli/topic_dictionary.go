package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

func (a *app) topicDictionary() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use: "dictionary TOPIC --samples FILE", Short: "Propose that a topic's values be compressed, with a dictionary made from samples",
		Long: `Propose that a topic's later values be compressed, with a dictionary made from samples.

Give a few hundred typical events, as lines for produce --format json. The dictionary holds
some of their values whole, every member can read it, and it is kept for ever, so invent them.`,
		Example: "  tallylog topic dictionary payments --samples made-up.jsonl",
		Args:    arguments(1), ValidArgsFunction: topics.complete(a),
	}
	requiredFlag(cmd, &path, "samples", "a `FILE` of invented events, one JSON object a line")
	return a.proposing(cmd, func(_ context.Context, _ *tallylog.Client, args []string) (tallylog.Change, error) {
		samples, err := readSamples(path)
		if err != nil {
			return tallylog.Change{}, badInput(err)
		}
		return tallylog.AddDictionary(args[0], samples), nil
	})
}

func readSamples(path string) (samples [][]byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	for in := newLines(file); ; {
		var e tallylog.Event
		line, err := in.next()
		if errors.Is(err, io.EOF) {
			return samples, nil
		} else if err == nil && len(bytes.TrimSpace(line)) > 0 {
			err = parseEventLine(line, &e)
			samples = append(samples, e.Value)
		}
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, in.number, err)
		}
	}
}
