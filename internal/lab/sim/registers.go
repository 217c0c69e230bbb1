package sim

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// registers is clients that race to open, renew and close sessions under one producer
// name. The name is then a register: it holds the one session that is not fenced.
type registers struct {
	run        *run
	operations []*porcupine.Operation
	sessions   []uint64 // that any of them has opened
}

type verb int

const (
	opening verb = iota
	renewing
	closing
)

type registerCall struct {
	verb    verb
	session uint64
}

// registerReply is zero while the outcome is unknown.
type registerReply struct {
	known, refused bool
	session        uint64
}

type registerState struct {
	latest uint64 // the highest session known
	open   bool   // it is neither fenced nor closed
}

var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(state, input, output any) (bool, any) {
		s, call, reply := state.(registerState), input.(registerCall), output.(registerReply)
		live := s.open && call.session == s.latest
		switch {
		case call.verb == opening && !reply.known:
			return true, registerState{latest: s.latest}
		case call.verb == opening:
			return reply.session > s.latest, registerState{reply.session, true}
		case call.verb == closing:
			return true, registerState{s.latest, s.open && !live}
		default:
			return !reply.known || reply.refused != live, s
		}
	},
}

func (r *run) addRegisters() {
	r.registers = &registers{run: r}
	if r.rand.IntN(3) > 0 {
		return
	}
	credential := r.keys.Credential(0, identity.Producer)
	for i := range 2 {
		r.addClientAs(fmt.Sprint("register-", i), credential, func(_ *node, c *client.Client) { r.registers.operate(c) })
	}
}

func (g *registers) operate(c *client.Client) {
	r := g.run
	if r.calm {
		return
	}
	var call registerCall
	if n := len(g.sessions); n > 0 {
		call = registerCall{pick(r.rand, []verb{opening, opening, renewing, renewing, renewing, closing}), pick(r.rand, g.sessions[max(n-2, 0):])}
	}
	op := &porcupine.Operation{Input: call, Call: int64(r.Elapsed()), Output: registerReply{}, Return: math.MaxInt64}
	g.operations = append(g.operations, op)
	c.Submit(call.request(), between(r.rand, 50*time.Millisecond, requestDeadline), func(result *wire.Result, err error) {
		session := result.GetProducer().GetSession()
		switch {
		case err == nil, errors.Is(err, client.ErrFenced):
			op.Output, op.Return = registerReply{true, err != nil, session}, int64(r.Elapsed())
		case errors.Is(err, client.ErrRefused):
			op.Input = registerCall{verb: renewing} // it must have changed nothing
		}
		if session > 0 {
			g.sessions = append(g.sessions, session)
		}
		c.Loop.After(between(r.rand, 10*time.Millisecond, time.Second), func() { g.operate(c) })
	})
}

func (c registerCall) request() *wire.Request {
	switch c.verb {
	case renewing:
		return &wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: &wire.RenewProducer{Session: c.session}}}
	case closing:
		return &wire.Request{Op: &wire.Request_CloseProducer{CloseProducer: &wire.CloseProducer{Session: c.session}}}
	default:
		return &wire.Request{Op: &wire.Request_OpenProducer{OpenProducer: &wire.OpenProducer{Name: "register"}}}
	}
}

func (g *registers) judge() {
	var history []porcupine.Operation
	for _, op := range g.operations {
		// A read with no answer says nothing, and would only widen the search.
		if op.Output.(registerReply).known || op.Input.(registerCall).verb != renewing {
			history = append(history, *op)
		}
	}
	if !porcupine.CheckOperations(registerModel, history) {
		g.run.violate(Linearizable, "no order explains these requests: %+v", history)
	}
}
