package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/lineio"
)

type produceFlags struct {
	keySep, format, resume string
}

func (a *app) produce() *cobra.Command {
	var flags produceFlags
	cmd := &cobra.Command{
		Use:   "produce TOPIC",
		Short: "Append one event for each line of standard input",
		Long: `Append one event for each line of standard input.

With --format json, each line is an object with any of "key", "value", "headers",
"lane" and "timestamp"; "key_base64" and "value_base64" hold other bytes. With --json,
each acknowledged line's number, lane and offset are printed, in order.

Lines are appended in order, so a failure names the first line that may be missing.
With --resume, a second run on the same input goes on from exactly that place.`,
		Example: `  echo 'acct-1:pay 10' | tallylog produce payments --key-sep :
  echo '{"key":"acct-1","value":"pay 10","headers":{"trace":"7"}}' | tallylog produce payments --format json
  tallylog produce payments --resume monday < monday.txt`,
		Args:              arguments(1),
		ValidArgsFunction: topics.complete(a),
		PreRunE:           func(*cobra.Command, []string) error { return flags.check() },
		RunE: a.connected(func(ctx context.Context, c *tallylog.Client, args []string) error {
			// A reader that goes away, as head does, must not hide how far the input got.
			outliveReaders()
			return a.runProduce(ctx, c, args[0], flags)
		}),
	}
	cmd.Flags().StringVar(&flags.keySep, "key-sep", "", "the text before a line's first `SEP` is its key")
	cmd.Flags().StringVar(&flags.format, "format", "text", "of the input: text or json")
	// It lets a killed run go on with no line lost or doubled. It is off, since a name fits only one input. Turn it on
	// for input that can be read again. See journal/decisions/switches.md.
	cmd.Flags().StringVar(&flags.resume, "resume", "", "skip the lines that earlier runs under this producer `NAME` appended")
	return cmd
}

func (f produceFlags) check() error {
	switch {
	case f.format != "text" && f.format != "json":
		return fmt.Errorf("--format must be text or json, not %q", f.format)
	case f.format == "json" && f.keySep != "":
		return errors.New(`--key-sep is for text: with --format json, give each line a "key"`)
	}
	return nil
}

func (a *app) runProduce(ctx context.Context, c *tallylog.Client, topic string, flags produceFlags) error {
	p := &production{produceFlags: flags, timeout: a.timeout, client: c}
	if err := p.open(ctx, topic); err != nil {
		return unwritten(err)
	}
	bar := newProgress("appending", lineio.FileSize(os.Stdin), a.json)
	defer bar.finish()
	p.input = lineio.NewReader(io.TeeReader(os.Stdin, bar))
	// A JSON object that is cut short does not parse.
	p.input.NeedsEnd = flags.format == "text" && lineio.IsStream(os.Stdin)

	out := lineio.NewSink(ctx)
	err := p.run(ctx, func(line uint64, at tallylog.Position) (err error) {
		if a.json {
			_, err = fmt.Fprintf(out, `{"line":%d,"lane":%d,"offset":%d}`+"\n", line, at.Lane, at.Offset)
		}
		return err
	})
	if unprinted := out.Flush(); err == nil && unprinted != nil {
		return exitWith(exitUnknown, fmt.Errorf("every line was appended, but not every position was printed: %w", unprinted))
	}
	return err
}
