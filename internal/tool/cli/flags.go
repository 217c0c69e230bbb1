package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

func requiredFlag(cmd *cobra.Command, into *string, name, usage string) {
	cmd.Flags().StringVar(into, name, "", usage)
	require(cmd, name)
}

func require(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
		cmd.Flags().Lookup(name).Usage += " (required)"
	}
}

// given copies a flag's value if it was on the command line.
func given[T any](cmd *cobra.Command, flag string, to *T, value T) {
	if cmd.Flags().Changed(flag) {
		*to = value
	}
}

// mayBeEmpty annotates a flag whose help gives the empty value a meaning.
const mayBeEmpty = "may-be-empty"

// single is the value of a flag that takes one. It notes each that it is given, since the library keeps only the last.
// It cannot refuse the second itself, since completion parses a line twice.
type single struct {
	pflag.Value
	texts []string
}

func (s *single) Set(text string) error {
	s.texts = append(s.texts, text)
	return s.Value.Set(text)
}

// repeated passes a switch that only says the same again.
func (s *single) repeated() bool {
	return len(s.texts) > 1 && (s.Type() != "bool" || len(slices.Compact(slices.Clone(s.texts))) > 1)
}

// noteRepeats covers the flags of a command and of those below it, but for lists, to which a repeat adds.
func noteRepeats(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		switch f.Value.(type) {
		case pflag.SliceValue, *laneOffsetsFlag:
		default:
			f.Value = &single{Value: f.Value}
		}
	})
	for _, below := range cmd.Commands() {
		noteRepeats(below)
	}
}

// refuseUnclearFlags keeps a value from being dropped for a later one, and an unset shell variable,
// as in --group "$GROUP", from passing for a flag that was left out.
func refuseUnclearFlags(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if s, ok := f.Value.(*single); ok && s.repeated() {
			err = fmt.Errorf("--%s takes one value, and was given %q: give it once", f.Name, s.texts)
		} else if f.Changed && f.Value.Type() == "string" && f.Value.String() == "" && f.Annotations[mayBeEmpty] == nil {
			err = fmt.Errorf("--%s is empty: give it a value, or leave it out", f.Name)
		}
	})
	return err
}

const timeUsage = "`TIME`, as in 2027-01-04T09:00:00Z, 17:00 for today in this zone, or 15m ago as 15m"

func startFlags(cmd *cobra.Command, offset *offsetFlag, since *timeFlag) {
	cmd.Flags().Var(offset, "offset", "start each lane at `OFFSET`: a number, -N for its last N events, start or end")
	cmd.Flags().Var(since, "since", "start at the first event appended from this "+timeUsage)
	cmd.MarkFlagsMutuallyExclusive("offset", "since")
}

// offsetFlag is a place in every lane. The zero value is the oldest kept event.
type offsetFlag struct {
	text    string
	n       uint64
	fromEnd bool
}

func (f *offsetFlag) Set(text string) (err error) {
	*f = offsetFlag{text: text}
	switch text {
	case "start":
		f.text = ""
	case "end":
		f.fromEnd = true
	default:
		text, f.fromEnd = strings.CutPrefix(text, "-")
		if f.n, err = strconv.ParseUint(text, 10, 63); err != nil {
			return errors.New("give a number, -N for the last N events, start or end")
		}
	}
	return nil
}

func (f *offsetFlag) String() string { return f.text }
func (*offsetFlag) Type() string     { return "offset" }

// in returns the place in one lane, and false if it is just the oldest kept event.
func (f *offsetFlag) in(l tallylog.LaneRange) (offset uint64, given bool) {
	switch {
	case f.fromEnd:
		return l.End - min(f.n, l.End-l.Start), true
	case f.text != "":
		return f.n, true
	}
	return l.Start, false
}

// reachIntoArchives has lanes start where the archives do, if the last events that are asked of the wanted ones are not all kept.
func (f *offsetFlag) reachIntoArchives(ctx context.Context, c *tallylog.Client, topic string, lanes []tallylog.LaneRange, wanted func(lane int) bool) error {
	short := slices.IndexFunc(lanes, func(l tallylog.LaneRange) bool { return wanted(l.Lane) && l.Start > 0 && l.End < l.Start+f.n })
	if !f.fromEnd || !operator.Archived(c, topic) || short < 0 {
		return nil
	}
	oldest, err := operator.OldestOffsets(ctx, c, topic)
	if errors.Is(err, tallylog.ErrTrimmed) { // a shorter archive may still have enough
		if oldest, err = c.OffsetsAt(ctx, topic, time.Unix(0, 1)); errors.Is(err, tallylog.ErrTrimmed) {
			err = f.checkServed(lanes, oldest, wanted)
		}
	}
	for i := 0; err == nil && i < len(lanes); i++ {
		lanes[i].Start = min(lanes[i].Start, lane.At(oldest, i))
	}
	return err
}

// checkServed fails if any wanted lane's last events begin before the first offset that brokers serve.
func (f *offsetFlag) checkServed(lanes []tallylog.LaneRange, served []uint64, wanted func(lane int) bool) error {
	for _, l := range lanes {
		if first := lane.At(served, l.Lane); wanted(l.Lane) && first > l.End-min(f.n, l.End) {
			return fmt.Errorf("the last %d events of lane %d begin before offset %d, and those are %w: an archive may have them, but too few brokers read it, "+
				"so give --offset start for the kept events, or use consume --archive", f.n, l.Lane, first, tallylog.ErrTrimmed)
		}
	}
	return nil
}

// laneOffsetsFlag is an offset for each of some lanes.
type laneOffsetsFlag map[int]uint64

func (f *laneOffsetsFlag) Set(text string) error {
	if *f == nil {
		*f = laneOffsetsFlag{}
	}
	for entry := range strings.SplitSeq(text, ",") {
		laneText, offsetText, _ := strings.Cut(entry, "=")
		lane, laneErr := strconv.ParseUint(laneText, 10, 31)
		offset, offsetErr := strconv.ParseUint(offsetText, 10, 63)
		if laneErr != nil || offsetErr != nil {
			return fmt.Errorf("%q is not a lane and an offset, as in 3=120", entry)
		}
		if _, repeated := (*f)[int(lane)]; repeated {
			return fmt.Errorf("lane %d is given twice", lane)
		}
		(*f)[int(lane)] = offset
	}
	return nil
}

func (*laneOffsetsFlag) String() string { return "" }
func (*laneOffsetsFlag) Type() string   { return "offsets" }

// timeFlag is an instant, given with its zone or as so long ago.
type timeFlag struct {
	time.Time
	// endOfDay has a date stand for the end of that day in UTC, and not for its start.
	endOfDay bool
}

func (f *timeFlag) Set(text string) (err error) {
	if strings.HasPrefix(text, "+") {
		return errors.New("a length of time means so long ago: give a time to come as 17:00 or 2027-01-04T09:00:00Z")
	}
	if ago, err := config.ParseDuration(text); err == nil {
		f.Time = time.Now().Add(-ago.Abs())
		return nil
	}
	if f.Time, err = time.ParseInLocation("2006-01-02 15:04", time.Now().Format("2006-01-02 ")+text, time.Local); err == nil {
		return nil
	}
	if f.Time, err = time.Parse(time.DateOnly, text); err == nil {
		if f.endOfDay {
			f.Time = f.AddDate(0, 0, 1)
		}
		return nil
	}
	if f.Time, err = time.Parse(time.RFC3339, text); err != nil {
		return errors.New("give a time with its zone, as in 2027-01-04T09:00:00Z, a date in UTC, a time of today, as in 17:00, or how long ago, as in 15m")
	}
	return nil
}

func (f *timeFlag) String() string { return when(!f.IsZero(), f.Format(time.RFC3339)) }
func (*timeFlag) Type() string     { return "time" }
