package config

import (
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tallyway/tallylog/internal/format/private"
)

// Grants follow the reading keys in a key file, end to end in further PEM blocks.
const (
	pemGrants = "TALLYLOG GRANTS"
	// MaxGrants keeps such a file well within maxFile.
	MaxGrants = 200_000
)

// ErrManyGrants means that a key file would have more than MaxGrants.
var ErrManyGrants = fmt.Errorf("a key file can open the earlier events of at most %d producer sessions", MaxGrants)

func grantsIn(text []byte) (grants []private.Grant) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == pemGrants && len(block.Bytes)%len(private.Grant{}) == 0 {
			for grant := range slices.Chunk(block.Bytes, len(private.Grant{})) {
				grants = append(grants, private.Grant(grant))
			}
		}
	}
	return grants
}

// AddGrants is AddReadingKeys for grants.
func AddGrants(path string, grants []private.Grant) (added bool, _ error) {
	text, err := ReadPEM(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	held, block := map[private.Grant]bool{}, &pem.Block{Type: pemGrants}
	for _, grant := range grantsIn(text) {
		held[grant] = true
	}
	for _, grant := range grants {
		if !held[grant] {
			held[grant], block.Bytes = true, append(block.Bytes, grant[:]...)
		}
	}
	if len(block.Bytes) == 0 {
		return false, nil
	} else if len(held) > MaxGrants {
		return false, in(path, ErrManyGrants)
	}
	return true, Replace(path, slices.Concat(text, []byte("\n"), pem.EncodeToMemory(block)), Secret)
}

// Grants returns those that the profile has now.
func (p *Profile) Grants() []private.Grant {
	if grants := p.grants.Load(); grants != nil {
		return *grants
	}
	text, _ := ReadPEM(p.keyPath) // a reader that finds no key there says why
	return grantsIn(text)
}
