package cli

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
)

func isBlank(line []byte) bool { return len(bytes.TrimSpace(line)) == 0 }

// skips reports whether a line stands for no event.
func (f produceFlags) skips(line []byte) bool {
	return isBlank(line) && (f.format == "json" || f.keySep != "" && !bytes.Contains(line, []byte(f.keySep)))
}

func (p *production) newSum() hash.Hash {
	sum := sha256.New()
	addLine(sum, []byte(p.topic.Name))
	return sum
}

func addLine(sum hash.Hash, line []byte) {
	if sum != nil {
		sum.Write(line)
		sum.Write([]byte{'\n'})
	}
}

// cursor is a line's number and the sum up to it, so that other input cannot pass for this.
func (p *production) cursor(line uint64) []byte {
	if p.sum == nil {
		return nil
	}
	p.masked = p.masked || p.client.Overhead(p.topic.Name) > 0
	return p.cursorOf(p.sum, line, p.masked)
}

func (p *production) cursorOf(sum hash.Hash, line uint64, masked bool) []byte {
	if masked {
		plain := sum.Sum(nil)
		sum = hmac.New(sha256.New, p.cursorKey)
		sum.Write(plain)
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
	p.sum = p.newSum()
	cursor := p.producer.Cursor()
	if len(cursor) == 0 {
		return nil
	}
	// Earlier releases left blank lines of text out of the sum. No other input has both
	// this sum and the count of lines of a run that took them in.
	withoutBlanks := p.newSum()
	for len(cursor) >= 8 && p.input.number < binary.BigEndian.Uint64(cursor) {
		// The sum shows whether a line is the one that was appended, so no other doubt matters.
		line, err := p.input.next()
		if err != nil && line == nil {
			break
		}
		if !p.skips(line) {
			addLine(p.sum, line)
		}
		if !isBlank(line) {
			addLine(withoutBlanks, line)
		}
	}
	matches := func(masked bool) bool {
		return bytes.Equal(cursor, p.cursorOf(p.sum, p.input.number, masked)) || bytes.Equal(cursor, p.cursorOf(withoutBlanks, p.input.number, masked))
	}
	if p.masked = !matches(false); !matches(p.masked) {
		return badInputf("producer %q has appended other input, or to another topic, or to a private topic with another profile's key: give --resume a new name", p.resume)
	}
	note("resuming after line %d", p.input.number)
	return nil
}
