package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestNoFlagDropsAValueThatItIsGiven(t *testing.T) {
	lists := []string{"stringSlice", "stringArray", "intSlice", "offsets"}
	walk((&app{}).root(), func(listed *cobra.Command) {
		listed.LocalFlags().VisitAll(func(f *pflag.Flag) {
			cmd, _, err := (&app{}).root().Find(strings.Fields(listed.CommandPath())[1:])
			if err != nil {
				t.Fatal(err)
			}
			flag := cmd.Flag(f.Name)
			cmd.Flags().AddFlagSet(cmd.LocalFlags())
			_, _ = flag.Value.Set("1"), flag.Value.Set("0") // whether they suit its type is beside the point
			flag.Changed = true
			if err := cmd.Root().PersistentPreRunE(cmd, nil); (err == nil) != slices.Contains(lists, f.Value.Type()) {
				t.Errorf("%s, with --%s twice: %v", cmd.CommandPath(), f.Name, err)
			}
		})
	})
}
