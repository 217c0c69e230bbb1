package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestNoFlagDropsAValueThatItIsGiven(t *testing.T) {
	pairs := [][2]string{{"1", "2"}, {"1s", "2s"}, {"true", "false"}, {"1=1", "2=2"}, {"1MiB", "2MiB"}, {"aa", "bb"}}
	lists := []string{"stringSlice", "stringArray", "intSlice", "offsets"}
	walk((&app{}).root(), func(listed *cobra.Command) {
		listed.LocalFlags().VisitAll(func(f *pflag.Flag) {
			for _, pair := range pairs {
				cmd, _, err := (&app{}).root().Find(strings.Fields(listed.CommandPath())[1:])
				if err != nil {
					t.Fatal(err)
				}
				if cmd.ParseFlags([]string{"--" + f.Name + "=" + pair[0], "--" + f.Name + "=" + pair[1]}) != nil {
					continue // they are not of its type
				}
				if err := cmd.Root().PersistentPreRunE(cmd, nil); (err == nil) != slices.Contains(lists, f.Value.Type()) {
					t.Errorf("%s, with --%s twice: %v", cmd.CommandPath(), f.Name, err)
				}
				return
			}
			t.Errorf("no pair of values suits %s --%s", listed.CommandPath(), f.Name)
		})
	})
}
