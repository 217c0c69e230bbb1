package cli

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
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
	if p.masked = p.masked || p.client.Overhead(p.topic.Name) > 0; p.masked {
		return cursorOf(p.sum, line, p.cursorKeys[0])
	}
	return cursorOf(p.sum, line, nil)
}

// cursorOf masks the sum with the key, if there is one.
func cursorOf(sum hash.Hash, line uint64, key []byte) []byte {
	if key != nil {
		plain := sum.Sum(nil)
		sum = hmac.New(sha256.New, key)
		sum.Write(plain)
	}
	return sum.Sum(binary.BigEndian.AppendUint64(nil, line))
}

const domainCursor identity.Domain = "tallylog/cursor/1"

// findCursorKeys works out the secrets that every run with the profile's key has: signatures that are never sent.
// A signature names its era. The first era's comes first, and outlasts recoveries and upgrades. Stored cursors may have any.
func (p *production) findCursorKeys() error {
	conn := blocking.Of(p.client)
	for then := range conn.Cluster().In(conn.Core.Era()).Eras() {
		key, err := then.Sign(conn.Profile.Credential.Signer, domainCursor, []byte(p.resume))
		if err != nil {
			return badInput(err)
		}
		p.cursorKeys = append(p.cursorKeys, key)
	}
	slices.Reverse(p.cursorKeys)
	return nil
}

// skipAppended reads past the lines that earlier runs under the same name appended.
func (p *production) skipAppended() error {
	if p.resume == "" {
		return nil
	}
	p.sum = p.newSum()
	cursor := p.producer.Cursor()
	if err := p.findCursorKeys(); err != nil || len(cursor) == 0 {
		return err
	}
	// Earlier releases left blank lines of text out of the sum. No other input has both
	// this sum and the count of lines of a run that took them in.
	withoutBlanks := p.newSum()
	for len(cursor) >= 8 && p.input.Number < binary.BigEndian.Uint64(cursor) {
		// The sum shows whether a line is the one that was appended, so no other doubt matters.
		line, err := p.input.Next()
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
	matches := func(key []byte) bool {
		return bytes.Equal(cursor, cursorOf(p.sum, p.input.Number, key)) || bytes.Equal(cursor, cursorOf(withoutBlanks, p.input.Number, key))
	}
	if p.masked = !matches(nil); p.masked && !slices.ContainsFunc(p.cursorKeys, matches) {
		return badInputf("producer %q has appended other input, or to another topic, or to a private topic with another profile's key. "+
			"To go on, give it the same input, topic and profile. A new name for --resume would append every line, even those that are stored", p.resume)
	}
	note("resuming after line %d", p.input.Number)
	return nil
}
