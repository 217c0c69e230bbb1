package audit

import (
	"slices"

	"github.com/tallyway/tallylog"
)

// laneByKey: an event is in the lane that Kafka's murmur2 gives for its key.
func (j *judge) laneByKey() {
	for _, s := range j.of[Sent] {
		for _, e := range s.Events {
			for _, at := range j.places[e.Sum] {
				j.require(at.lane == e.Lane, "an event whose key is of lane %d is at %v", e.Lane, at)
			}
		}
	}
}

// oneMap: a version of the group has one set of workers, owners, epochs and moves, and versions never fall.
func (j *judge) oneMap() {
	var last Entry
	for _, d := range j.of[Described] {
		if last.Group != nil && last.At < d.Began {
			j.require(d.Group.Version >= last.Group.Version, "version %d was described after %d", d.Group.Version, last.Group.Version)
		}
		if last.Group != nil && d.Group.Version == last.Group.Version {
			j.require(sameMap(last.Group, d.Group), "version %d was described as %+v and as %+v", d.Group.Version, last.Group, d.Group)
		}
		last = d
	}
}

func sameMap(a, b *tallylog.GroupInfo) bool {
	return slices.EqualFunc(a.Workers, b.Workers, func(a, b tallylog.GroupWorker) bool { return a.ID == b.ID }) &&
		slices.EqualFunc(a.Lanes, b.Lanes, func(a, b tallylog.GroupLane) bool {
			return a.Owner == b.Owner && a.Epoch == b.Epoch && a.Moving == b.Moving
		})
}
