package transport

import (
	"errors"
	"math"
	"time"
)

// The kernel's probes end at the first middlebox, which may answer them and pass nothing on.
// So each end also sends the other a sign of life, where frames do not already serve as one.
// A caller offers signsProtocol after its channel's name, and the server's verdict takes it up.
const (
	signsProtocol = "tallylog/signs/1"
	// signSize stands for both sizes of a frame. Nothing follows it.
	signSize = math.MaxUint32
)

// These count reviews, so that a pause of this process does not pass for the other's silence.
const (
	// A caller that waits for something asks for a sign this often.
	askAfter = int(3 * time.Second / reviewEvery)
	// Any caller sends something this often, so a server need not ask.
	idleAfter = int(25 * time.Second / reviewEvery)

	serverSilentAfter = int(10 * time.Second / reviewEvery)
	callerSilentAfter = 3 * idleAfter
)

var (
	errCallerSilent = errors.New("the caller has gone silent")
	errSigns        = errors.New("too many signs of life")
)

// pulse decides, at each review, whether one end of a connection should send a sign or give up.
type pulse struct {
	caller bool
	idles  bool // it waits only after it has sent something

	mute, deaf int // reviews since it sent bytes, and since it got some
	waited     int // reviews for which a caller has expected bytes
}

func (p *pulse) review(spoke, heard bool) (sign bool, err error) {
	if p.mute++; spoke {
		p.mute = 0
	}
	if p.deaf++; heard {
		p.deaf, p.waited = 0, 0
	} else if spoke || p.waited > 0 || !p.idles {
		p.waited++
	}
	switch {
	case p.caller && p.waited > serverSilentAfter:
		return false, ErrSilent
	case p.caller:
		return p.mute >= idleAfter || min(p.mute, p.waited) >= askAfter, nil
	case p.deaf > callerSilentAfter:
		return false, errCallerSilent
	}
	return heard && p.mute >= askAfter, nil
}

// takePulse runs at each review. An end that is not reading cannot tell silence, so it counts as
// having heard. That also has a server send signs while it holds a caller back.
func (c *tlsConn) takePulse() {
	if c.pulse == nil {
		return
	}
	sign, err := c.pulse.review(c.socket.spoke.Swap(false), c.socket.heard.Swap(false) || !c.socket.listening.Load())
	switch {
	case err != nil:
		c.abort(err)
	case sign:
		c.sendSign()
	}
}

// countSign bounds what signs cost, since no handler sees them and can charge for them.
func (c *tlsConn) countSign() error {
	if c.signs++; time.Duration(c.signs)*reviewEvery > time.Since(c.opened) {
		return errSigns
	}
	return nil
}
