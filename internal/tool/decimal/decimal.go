// Package decimal makes a command line's numbers decimal. The flag library follows Go's
// syntax, in which 010 is eight.
package decimal

import (
	"errors"
	"math/big"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var integerType = regexp.MustCompile(`^u?int[0-9]*$`)

// Flags changes every integer flag of a command, and of those below it.
func Flags(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if integerType.MatchString(f.Value.Type()) {
			f.Value = value{f.Value}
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
