package cli

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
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
	return p.sum.Sum(binary.BigEndian.AppendUint64(nil, line))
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
		line, err := p.input.next()
		if err != nil {
			break
		}
		p.addToSum(line)
	}
	if !bytes.Equal(cursor, p.cursor(p.input.number)) {
		return badInputf("producer %q has appended other input, or to another topic: give --resume a new name", p.resume)
	}
	note("resuming after line %d", p.input.number)
	return nil
}
