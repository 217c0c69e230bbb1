package cli

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
)

// addToSum adds a line to the sum. Blank ones are left out, since JSON input skips them.
func (p *production) addToSum(line []byte) {
	if p.sum != nil && len(bytes.TrimSpace(line)) > 0 {
		p.sum.Write(line)
		p.sum.Write([]byte{'\n'})
	}
}

// cursor is a line's number and the sum up to it, so that other input cannot pass for this.
func (p *production) cursor(line uint64) []byte {
	if p.sum == nil {
		return nil
	}
	p.masked = p.masked || p.client.Overhead(p.topic.Name) > 0
	return p.cursorOf(line, p.masked)
}

func (p *production) cursorOf(line uint64, masked bool) []byte {
	sum := p.sum
	if masked {
		sum = hmac.New(sha256.New, p.cursorKey)
		sum.Write(p.sum.Sum(nil))
	}
	return sum.Sum(binary.BigEndian.AppendUint64(nil, line))
}

const domainCursor identity.Domain = "tallylog/cursor/1"

// cursorKey is a secret that every run with the profile's key can work out: a signature that is never sent.
func (a *app) cursorKey(name string) ([]byte, error) {
	profile, err := config.LoadProfile(a.profilePath())
	if err != nil {
		return nil, err
	}
	return profile.Cluster.Sign(profile.Credential.Signer, domainCursor, []byte(name))
}

// skipAppended reads past the lines that earlier runs under the same name appended.
func (p *production) skipAppended() error {
	if p.resume == "" {
		return nil
	}
	p.sum = sha256.New()
	fmt.Fprintln(p.sum, p.topic.Name)
	cursor := p.producer.Cursor()
	if len(cursor) == 0 {
		return nil
	}
	for len(cursor) >= 8 && p.input.number < binary.BigEndian.Uint64(cursor) {
		// The sum shows whether a line is the one that was appended, so no other doubt matters.
		line, err := p.input.next()
		if err != nil && line == nil {
			break
		}
		p.addToSum(line)
	}
	p.masked = !bytes.Equal(cursor, p.cursorOf(p.input.number, false))
	if !bytes.Equal(cursor, p.cursorOf(p.input.number, p.masked)) {
		return badInputf("producer %q has appended other input, or to another topic, or to a private topic with another profile's key: give --resume a new name", p.resume)
	}
	note("resuming after line %d", p.input.number)
	return nil
}
