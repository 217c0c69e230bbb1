package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

func (a *app) member() *cobra.Command {
	return parent("member", "List, admit, remove and ban members, and change their keys, address or stores",
		members.list(a, printMembers), members.describe(a, "NAME", "bank-0", printMember),
		a.memberBan("ban", "Propose to shut out a member's clients and relays", true),
		a.memberBan("unban", "Propose to let a banned member back", false),
		a.memberAdmit(), a.memberAllow(), a.memberRemove(), a.memberExpel(), a.memberFaulty(), a.memberCancel(),
		a.memberMove(), a.memberStores(), a.memberReplace(), a.memberChangeCA(), a.memberRetireCA(), a.memberReadingKeys())
}

func printMembers(t *table, all ...tallylog.MemberInfo) {
	t.row("ID", "MEMBER", "ADDRESS", "BANNED", "REVOKED", "STORES", "STANDING")
	for _, m := range all {
		t.row(m.ID, m.Name, cmp.Or(m.Address, "-"), m.Banned, len(m.Revoked), len(m.Stores), m.Standing)
	}
}

func printMember(t *table, m tallylog.MemberInfo) {
	printMembers(t, m)
	if own := m.Allowance; own == nil {
		t.section("broker_key", m.BrokerKey)
	} else {
		t.section("requests_per_second", own.Requests)
		t.row("batches_per_second", own.Batches)
		t.row("bytes_per_second", own.Bytes)
		t.row("producers", own.Producers)
		t.row("workers", own.Workers)
		t.row("connections", own.Connections)
		t.row("groups", own.Groups)
	}
	t.row("ca", m.CA)
	if len(m.FormerCA) > 0 {
		t.row("former_ca", m.FormerCA)
	}
	if len(m.ReadingKey) > 0 {
		t.row("reading_key", m.ReadingKey)
	}
	for _, address := range m.Stores {
		t.row("store", address)
	}
	for _, serial := range m.Revoked {
		t.row("revoked", serial)
	}
}

const banLimits = `A ban shuts out a member's clients and relays, and new private events are not encrypted for it.
Its broker still votes, and still gets every event of the topics that are not private, in the clear.
To end that too, use member expel.`

func (a *app) memberBan(verb, short string, banned bool) *cobra.Command {
	return a.proposing(&cobra.Command{
		Use: verb + " MEMBER", Short: short, Long: short + ".\n\n" + banLimits, Example: fmt.Sprintf("  tallylog member %s bank-6", verb),
		Args: arguments(1), ValidArgsFunction: members.complete(a),
	}, offline(func(args []string) tallylog.Change { return tallylog.Ban(args[0], banned) }))
}

func (a *app) memberMove() *cobra.Command {
	return a.proposing(&cobra.Command{
		Use: "move MEMBER HOST:PORT", Short: "Propose another address for a member's broker",
		Example: "  tallylog member move bank-6 new.bank-6.example:7400",
		Args:    arguments(2), ValidArgsFunction: members.complete(a),
	}, offline(func(args []string) tallylog.Change { return tallylog.MoveMember(args[0], args[1]) }))
}

func (a *app) memberStores() *cobra.Command {
	return a.proposing(&cobra.Command{
		Use: "stores MEMBER [ADDRESS...]", Short: "Propose a member's whole list of stores",
		Long: `Propose a member's whole list of stores. With no address, its broker keeps and serves events itself.

Start a new store before it is listed, since a member whose listed stores are all down counts
as a fault. A store that is left out is drained: keep it running until "tallylog store
safe-to-stop" says yes.`,
		Example: "  tallylog member stores bank-6 s0.bank-6.example:7400 s1.bank-6.example:7400",
		Args:    cobra.MinimumNArgs(1), ValidArgsFunction: members.complete(a),
	}, offline(func(args []string) tallylog.Change { return tallylog.SetStores(args[0], args[1:]...) }))
}

func (a *app) memberReplace() *cobra.Command {
	return a.proposing(&cobra.Command{
		Use: "replace CARD", Short: "Propose a member's new card, with new keys",
		Long: `Propose a member's new card, which it has made with setup init --fingerprint in a new folder.

Approvers must compare the proposal with a card that they got from that member itself.
Once it is applied, the old CA's certificates stop working. Give the member the output
of cluster export as its cluster.toml, and it can start its broker. The member keeps its
stores unless the card lists others, and each store needs the new key and that file too.

A proposal changes one member. While f brokers have yet to start with their new keys,
no other member's keys or address can be changed.`,
		Example: "  tallylog member replace bank-6-card.toml",
		Args:    arguments(1),
	}, byCard(tallylog.ReplaceMember))
}
