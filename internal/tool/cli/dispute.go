package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

func (a *app) prove() *cobra.Command {
	var broker int
	lie := &cobra.Command{
		Use:     "lie --broker N",
		Short:   "Prove that a broker, which status names as a liar, signed something false",
		Example: "  tallylog prove lie --broker 5 > broker-5.proof",
		Args:    arguments(0),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			proof, err := c.ProveLie(ctx, broker)
			if err := a.printProof(proof, err); err != nil {
				return err
			}
			noteMixUp(ctx, c, proof)
			return nil
		}),
	}
	lie.Flags().IntVar(&broker, "broker", 0, "the broker's id")
	require(lie, "broker")
	cmd := parent("prove", "Write a small file that anyone can check with verify", a.proveEvent(), lie)
	cmd.Example = "  tallylog prove --renew payment.proof > renewed.proof"
	old, help := cmd.Flags().String("renew", "", "have the present voters sign the proof in this `FILE` again"), cmd.RunE
	renew := a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
		proof, err := config.ReadSaved(*old)
		if err != nil {
			return badInput(err)
		}
		if proof, err = c.RenewProof(ctx, proof); err == nil {
			if found, err := c.Verify(proof); err == nil && found.Event.Claimed != nil {
				note("Its contents are still only claimed: have another of the topic's readers, with a profile that can open the event, renew it too.")
			}
		}
		return a.printProof(proof, err)
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("renew") && len(args) == 0 {
			return renew(cmd, args)
		}
		return help(cmd, args)
	}
	return cmd
}

// noteMixUp says whether evidence may come of the seventh release's replays, and not of a hostile member.
func noteMixUp(ctx context.Context, c *tallylog.Client, proof []byte) {
	const fault = "the seventh release could have an honest broker sign one topic's history as another's"
	_, e, _ := dispute.Decode(proof) // which this program has just encoded
	conn := blocking.Of(c)
	if conn.Profile.Genesis.Rules() >= identity.EighthRules { // where no broker of that release can have run
		return
	}
	switch found, err := conn.FindMixUp(ctx, e); {
	case err != nil:
		note("Run this again before you blame the member, since %s, and the topics could not be compared: %v", fault, err)
	case found.Topic != "":
		note("This need not be anyone's lie, since %s. What %s signed is the true history of topic %s. To clear the evidence, upgrade, and vote for new keys with tallylog member replace.",
			fault, strings.Join(found.Signers, " and "), found.Topic)
	case len(found.Unchecked) > 0:
		note("If a member has had an own group of several topics, %s. This evidence could not be compared with %s, which takes the right to read a topic, and its events.",
			fault, strings.Join(found.Unchecked, ", "))
	}
}

func (a *app) printProof(proof []byte, err error) error {
	if err != nil {
		return err
	}
	if a.json {
		return newEncoder(os.Stdout).Encode(map[string]string{"proof": string(proof)})
	}
	_, err = os.Stdout.Write(proof)
	return err
}

func (a *app) verify() *cobra.Command {
	var clusterFile string
	cmd := &cobra.Command{
		Use:     "verify FILE --cluster FILE",
		Short:   "Check a proof offline, and show what it proves; exits 1 if it does not hold",
		Example: "  tallylog verify payment.proof --cluster cluster.toml",
		Args:    arguments(1),
		RunE: a.run(func(_ context.Context, args []string) error {
			proof, err := config.ReadSaved(args[0])
			if err != nil {
				return badInput(err)
			}
			finding, err := tallylog.Verify(clusterFile, proof)
			if err != nil {
				return err
			}
			return a.printFinding(finding)
		}),
	}
	requiredFlag(cmd, &clusterFile, "cluster", "the cluster `FILE`")
	return cmd
}

func (a *app) printFinding(f tallylog.Finding) error {
	replaced := append([]string{}, f.Replaced...)
	basis := func(t *table) {
		t.row("Cluster", "with the fingerprint "+f.Fingerprint)
		if len(replaced) > 0 {
			t.row("CAs", "those of its time; "+strings.Join(replaced, ", ")+" changed theirs since")
		}
	}
	if f.Lie != nil {
		return a.print(lieView{f.Lie, f.Fingerprint, replaced}, func(t *table) {
			t.row(fmt.Sprintf("Broker %d of member %s %s.", f.Lie.Broker, f.Lie.Member, f.Lie.Lie))
			basis(t)
		})
	}
	if f.Event.Renew {
		note("This proof fails once %d more of the brokers that signed it leave or change their keys. Run tallylog prove --renew before then.", f.Event.SpareSigners+1)
	}
	return a.print(newProvenView(f.Event, f.Fingerprint, replaced), func(t *table) {
		printProven(t, f.Event)
		basis(t)
	})
}

type lieView struct {
	*tallylog.ProvenLie
	Fingerprint string   `json:"fingerprint"`
	Replaced    []string `json:"keys_replaced_since"`
}

type provenView struct {
	Topic string `json:"topic"`
	*recordLine
	DisclosedBy string                   `json:"disclosed_by,omitempty"`
	Claimed     *recordLine              `json:"claimed,omitempty"`
	Height      uint64                   `json:"height"`
	ProducerKey string                   `json:"producer_key"`
	Session     uint64                   `json:"session"`
	Spare       int                      `json:"spare_signers"`
	Inputs      *tallylog.ProvenInputs   `json:"inputs,omitempty"`
	Possible    []tallylog.ProvenInputs  `json:"possible_inputs,omitempty"`
	Commits     []tallylog.ProvenCommit  `json:"commits"`
	Rejections  []tallylog.RejectedEvent `json:"rejections"`
	Fingerprint string                   `json:"fingerprint"`
	Replaced    []string                 `json:"keys_replaced_since"`
}

func newProvenView(e *tallylog.ProvenEvent, fingerprint string, replaced []string) provenView {
	var claimed *recordLine
	if e.Claimed != nil {
		claimed = newRecordLine(e.Claimed, nil)
	}
	return provenView{
		DisclosedBy: e.DisclosedBy, Claimed: claimed, Spare: e.SpareSigners,
		Topic: e.Topic, recordLine: newRecordLine(&e.Record, nil), Height: e.Height, Fingerprint: fingerprint, Replaced: replaced,
		ProducerKey: hex.EncodeToString(e.ProducerKey), Session: e.Session, Inputs: e.Inputs, Possible: e.PossibleInputs,
		Commits: append([]tallylog.ProvenCommit{}, e.Commits...), Rejections: append([]tallylog.RejectedEvent{}, e.Rejections...),
	}
}

func printProven(t *table, e *tallylog.ProvenEvent) {
	t.row("Place", fmt.Sprintf("topic %s, lane %d, offset %d", e.Topic, e.Lane, e.Offset))
	t.row("Appended", fmt.Sprintf("%s, in block %d", e.Appended.UTC().Format(time.RFC3339Nano), e.Height))
	t.row("Signed by", fmt.Sprintf("member %s, with key %s", e.Member, hex.EncodeToString(e.ProducerKey)))
	if e.Err != nil {
		t.row("Contents", e.Err.Error())
	} else {
		t.row("Key", fmt.Sprintf("%q", e.Key))
		t.row("Value", fmt.Sprintf("%q", e.Value))
	}
	for _, h := range e.Headers {
		t.row("Header", fmt.Sprintf("%q: %q", h.Name, h.Value))
	}
	if e.Claimed != nil {
		t.row("Claimed", fmt.Sprintf("key %q, value %q", e.Claimed.Key, e.Claimed.Value))
		for _, h := range e.Claimed.Headers {
			t.row("", fmt.Sprintf("header %q: %q", h.Name, h.Value))
		}
	}
	if e.DisclosedBy != "" {
		t.row("Opened by", "member "+e.DisclosedBy)
	}
	if e.Inputs != nil {
		t.row("Result of", inputsText(*e.Inputs))
	}
	for _, in := range e.PossibleInputs {
		t.row("Perhaps of", inputsText(in))
	}
	for _, c := range e.Commits {
		if c.Worker == 0 {
			continue
		}
		t.row("Committed", fmt.Sprintf("in group %s by worker %d of member %s, at %s", groupOf(c.HistoryEntry), c.Worker, c.Member, cellText(c.Time)))
		if len(c.WorkerKey) > 0 {
			t.row("", fmt.Sprintf("which signed that with key %x", c.WorkerKey))
		}
	}
	for _, r := range e.Rejections {
		t.row("Rejected", fmt.Sprintf("in group %s%s: %s", groupOf(r.HistoryEntry), when(r.Approvers != "", ", by the vote of "+r.Approvers), r.Reason))
	}
	if len(e.Commits) == 0 {
		t.row("Committed", "the proof shows no commit")
	}
}

func inputsText(in tallylog.ProvenInputs) string {
	return fmt.Sprintf("topic %s, lane %d, offsets %d to %d, committed with it by worker %d of group %s", in.Topic, in.Lane, in.From, in.To-1, in.Worker, in.Group)
}

// groupOf tells apart the groups that have had one name.
func groupOf(e tallylog.HistoryEntry) string {
	if e.GroupID == 0 {
		return e.Group
	}
	return fmt.Sprintf("%s (id %d)", e.Group, e.GroupID)
}
