package execute

import "slices"

// maxUnproved bounds the checkpoints that wait for their proofs. Older ones have been removed by then.
const maxUnproved = 8

// proving names the first block in which f+1 brokers report a checkpoint.
type proving struct{ checkpoint, block uint64 }

// noteProving follows each block.
func (cs *checkpoints) noteProving(p proving) {
	if p.checkpoint > cs.lastProved {
		cs.lastProved = p.checkpoint
		cs.unproved = append(cs.unproved[max(len(cs.unproved)-maxUnproved+1, 0):], p)
	}
}

// addProofs gives checkpoints their proofs, and returns those that need no more. Either may not be written yet. It blocks.
func (cs *checkpoints) addProofs(waiting []proving) (done []proving, _ error) {
	for _, p := range waiting {
		if p.checkpoint > cs.cfg.Store.Latest().Height {
			break
		}
		blocks, written := cs.cfg.Blocks(p.checkpoint+1, p.block)
		if !written {
			break
		}
		if len(blocks) > 0 {
			if err := cs.cfg.Store.AddProof(p.checkpoint, blocks); err != nil {
				return done, err
			}
		}
		done = append(done, p)
	}
	return done, nil
}

func (cs *checkpoints) noteProved(done []proving) {
	cs.unproved = slices.DeleteFunc(cs.unproved, func(p proving) bool { return slices.Contains(done, p) })
}
