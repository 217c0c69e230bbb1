package evidence

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// OpenSeal returns the checkpoint's height and the seal's hash that f+1 present voters have attested, and the era in which they did.
// The rest of the answer is then true too. The caller judges whether a recovery has kept the step.
func OpenSeal(c *identity.Cluster, a *wire.AttestedSeal) (extract.Link, *identity.Era, error) {
	query := a.GetAttested().GetQuery()
	hash, ok := proof.ToHash(a.GetAttested().GetAnswer().GetSeal())
	if !ok || query.GetSealOf() == 0 {
		return extract.Link{}, nil, errors.New("it attests no seal")
	}
	c, err := c.Opened(a.GetOpening())
	if err == nil {
		err = VerifyAttested(c, a.Attested)
	}
	if err != nil {
		return extract.Link{}, nil, err
	}
	return extract.Link{Height: query.Height, Hash: hash}, c.Era(), nil
}
