package main

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	// The standard decoder puts U+FFFD for what is not Unicode, which would give different names one account.
	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/tallyway/tallylog"
)

const (
	maxAccount = 64
	maxCents   = 1_000_000_000_000 // keeps sums far from overflow
)

// anyCase takes "Payer" for "payer", but not "_id" for "id".
var anyCase = json.JoinOptions(json.MatchCaseInsensitiveNames(true), jsonv1.MatchCaseSensitiveDelimiter(true))

type payment struct {
	ID    string `json:"id"`
	Payer string `json:"payer"`
	Payee string `json:"payee"`
	Cents int64  `json:"cents"`
}

func (p payment) check() error {
	if min(len(p.Payer), len(p.Payee)) == 0 || max(len(p.Payer), len(p.Payee)) > maxAccount || p.Cents < 1 || p.Cents > maxCents {
		return fmt.Errorf("a payment needs a payer and a payee of up to %d bytes, and from 1 to %d cents", maxAccount, int64(maxCents))
	}
	// PostgreSQL's text cannot hold these, and a payment that it refused would be retried for ever.
	for _, text := range []string{p.ID, p.Payer, p.Payee} {
		if strings.Contains(text, "\x00") || !utf8.ValidString(text) {
			return errors.New("a payment's text must be UTF-8, with no NUL")
		}
	}
	return nil
}

// decode returns a batch's payments, or rejects its first event that is not one. Any
// other error would be retried, and so hold up the lane for ever.
func decode(batch tallylog.Batch) ([]payment, error) {
	payments := make([]payment, len(batch.Events))
	for i, event := range batch.Events {
		if json.Unmarshal(event.Value, &payments[i], anyCase) != nil {
			return nil, tallylog.Reject(event.Offset, "not a payment in JSON, in UTF-8 and with each field once")
		}
		if err := payments[i].check(); err != nil {
			return nil, tallylog.Reject(event.Offset, err.Error())
		}
	}
	return payments, nil
}
