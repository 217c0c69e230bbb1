package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Nothing but its head leads to an archive's steps. So a copy replaces that only by one that leads to them all.

// outdoes reports whether a source's head should take the place of a target's.
func (t *Topic) outdoes(ctx context.Context, own *Topic) (bool, error) {
	from := t.listing().From
	if own.End > 0 { // the source may have been listed later
		from = min(from, own.head.Origin.GetAfter())
	}
	if err := cmp.Or(t.HoldsUnder(own.Cluster), t.checkAbove(ctx, from)); errors.Is(err, ErrOutOfDate) || errors.Is(err, errLateStart) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	last := own.head.Last.GetHeight()
	if !own.kept(last) {
		end, err := own.keptEnd(ctx)
		if last = 0; err == nil && end > own.First {
			var s *Step
			if s, err = own.Step(ctx, end-1); err == nil {
				last = s.Height
			}
		}
		if err != nil {
			return false, err
		}
	}
	checkpoint := own.head.Attested.Attested.Query.Height
	older := !own.kept(checkpoint) || checkpoint <= t.head.Attested.Attested.Query.Height // by height, since dates can fall
	return last <= t.head.Last.GetHeight() && (own.Member == t.Member && older || errors.Is(own.checkStart(ctx), errLateStart)), nil
}

// copyOntoNoHead is for a target that is new, or whose head is lost or damaged.
func (v *verifier) copyOntoNoHead(ctx context.Context, t *Topic, to folder, stored []byte, c *Copied) error {
	names, err := listedTopics(ctx, to.bucket)
	if err != nil && !isFault(err) {
		return err
	}
	var earlier, later bool
	complete := t.checkAbove(ctx, 0) == nil
	if !complete || stored != nil || slices.Contains(names, t.name) {
		if earlier, later, err = t.stepsBeyond(ctx, to); err != nil {
			return fmt.Errorf("%s has no sound head in the target, and which steps it has there cannot be told: %w", t.name, err)
		}
	}
	if earlier && !complete {
		_, err := v.copySteps(ctx, t, to, c)
		v.note(err)
		return fmt.Errorf("%s/%s is missing or damaged in the target, which has steps from before the source's first: "+
			"put back an older copy of that object or else delete it, and run the target's archiver", t.name, headObject)
	}
	for _, x := range t.head.Indexes {
		v.note(t.copyIndex(ctx, x, to))
	}
	if _, err = v.copySteps(ctx, t, to, c); err == nil {
		err = t.copyHead(ctx, to, stored, c)
	}
	if err == nil && later {
		err = fmt.Errorf("%s/%s is now the source's, but the target has later steps: run its archiver, which takes them in", t.name, headObject)
	}
	return err
}

// stepsBeyond reports whether a folder has steps from before the topic's first, and from after its last.
func (t *Topic) stepsBeyond(ctx context.Context, f folder) (earlier, later bool, _ error) {
	var unread error
	first, early := t.head.Last.GetNumber()+1, map[string]bool{}
	for n := t.First; n < min(max(t.First, t.head.Early)+1, t.End) && unread == nil; n++ {
		var id stepID
		if id, unread = t.id(ctx, n); id.number > 0 {
			first = id.number
		}
		early[path.Base(id.object())] = true
	}
	err := f.bucket.List(ctx, f.name+"/steps", func(name string) bool {
		digits, _, _ := strings.Cut(path.Base(name), "-")
		if number, err := strconv.ParseUint(digits, 10, 64); err == nil && !early[path.Base(name)] {
			earlier, later = earlier || number < first || t.End == 0, later || number > t.head.Last.GetNumber()
		}
		return true
	})
	return earlier, later, cmp.Or(unread, err)
}

// copyHead replaces the one that was read before the copy began.
func (t *Topic) copyHead(ctx context.Context, to folder, stored []byte, c *Copied) error {
	err := to.replaceHead(ctx, stored, t.stored)
	if errors.Is(err, errOvertaken) {
		return fmt.Errorf("%s/%s has been replaced in the target meanwhile, and is left as it is: copy again", t.name, headObject)
	} else if c.Head = err == nil; !c.Head {
		return err
	}
	return list(ctx, to.bucket, t.name)
}
