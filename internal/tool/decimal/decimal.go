// Package decimal reads a command line's numbers and durations as people write them. The flag
// library follows Go's syntax, in which 010 is eight and there are no days.
package decimal

import (
	"errors"
	"math/big"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyway/tallylog/internal/config"
)

var integerType = regexp.MustCompile(`^u?int[0-9]*$`)

// Flags changes every integer and duration flag of a command, and of those below it.
func Flags(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if integerType.MatchString(f.Value.Type()) {
			f.Value = value{f.Value}
		} else if f.Value.Type() == "duration" {
			f.Value = duration{f.Value}
		}
	})
	for _, below := range cmd.Commands() {
		Flags(below)
	}
}

type value struct{ pflag.Value }

func (v value) Set(text string) error {
	n, ok := new(big.Int).SetString(text, 10)
	if !ok {
		return errors.New("give a whole number in decimal digits")
	}
	if v.Value.Set(n.String()) != nil {
		return errors.New("the number is out of range")
	}
	return nil
}

type duration struct{ pflag.Value }

func (v duration) Set(text string) error {
	d, err := config.ParseDuration(text)
	if err != nil {
		return err
	}
	return v.Value.Set(d.String())
}
