package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

func TestTheThiefOfManyAdminKeysCannotMakeCertRevokeFail(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	folder, err := member.Open(filepath.Dir(cluster.Profile(1)))
	check(err)
	stolen, err := folder.Issue(identity.Peer{Name: "stolen", Roles: identity.Admin}, member.DefaultValidity, folder.Identity("stolen"))
	check(err)
	for listed, count := 0, identity.MaxRevoked; listed < identity.MaxRevoked+identity.ReserveRevoked; count = control.AdminsReserve {
		var junk []string
		for ; len(junk) < count; listed++ {
			junk = append(junk, fmt.Sprintf("%032x", listed))
		}
		thief, err := dialBriefly(t.Context(), folder.BriefAdmin)
		check(err)
		check(errors.Join(thief.Admin().Revoke(t.Context(), junk...), thief.Close()))
	}
	root := (&app{}).root()
	root.SetArgs([]string{"cert", "revoke", folder.Path("stolen.crt"), "--profile", cluster.Profile(1)})
	check(root.ExecuteContext(t.Context()))
	conn := blocking.Of(cluster.Client(0))
	_, err = conn.Describe(t.Context())
	if stolen.Member = 1; err != nil || !conn.Cluster().Revoked(stolen) {
		t.Errorf("it is not revoked: %v", err)
	}
}
