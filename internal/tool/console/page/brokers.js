// The brokers' cards, and the details of one broker or store.

import { addressOf, link } from "./address.js";
import { $, chosen, facts, html, show, table } from "./dom.js";
import { bytes, count, moment, plural } from "./format.js";

const storeLevels = { serving: "good", linking: "idle", slow: "warn", full: "warn", unreachable: "bad", unlisted: "idle", unknown: "idle" };
const storeMeanings = {
  serving: "It takes new events, and feeds consumers.",
  linking: "It has just come into service, and its links to other members are not all up yet.",
  slow: "It is slower than its siblings, so new events go to them. It still feeds consumers.",
  full: "Its disk is full, so new events go to its siblings. It still feeds consumers.",
  unreachable: "It is not connected.",
  unlisted: "Its member does not list it, so it only answers that member's reads.",
  unknown: "Its state is not known, since only its broker can tell.",
};

const attends = (b) => b.state === "candidate" || b.state === "draining";
const isDown = (b) => b.state === "unreachable" || (attends(b) && !b.certificate_expires);
const levelOf = (b) => (b.lied ? "bad" : attends(b) ? "idle" : isDown(b) ? "bad" : b.sound ? "good" : "warn");
const stateOf = (b) => ({ unreachable: "down", recovering: "up, not yet voting" })[b.state] ?? b.state;

export const storeState = (b, store) => (isDown(b) ? "unknown" : store.state);
export const storePlace = (b, store) => ({ broker: b.member, store: store.address });

function stores(b) {
  const listed = b.stores.filter((s) => s.state !== "unlisted");
  const chip = (s, i) => html("a", { class: storeLevels[storeState(b, s)], href: addressOf(storePlace(b, s)), "aria-label": `Store ${i} of ${b.member}: ${storeState(b, s)}` }, `${i}`);
  return html("p", { class: "stores" }, ...b.stores.map(chip),
    html("span", { class: "quiet" }, isDown(b) ? "stores unknown" : `${listed.filter((s) => s.state === "serving").length} of ${plural(listed.length, "store")} serving`));
}

const archivesOf = (status, b) => (status.archives ?? []).filter((a) => a.member === b.member);
const lagOf = (a) => `${a.behind === "0s" ? "up to date" : `${a.behind} behind`}${a.holds_retention ? ", holds retention" : ""}`;

function archives(all) {
  const behind = all.filter((a) => a.behind !== "0s");
  return html("p", { class: "quiet brief" }, behind.length > 1 ? `${plural(behind.length, "archive")} behind` : `archive ${lagOf(behind[0] ?? all[0])}`);
}

const archiveList = (all) => all.length > 0 && { Archives: [table({ Topic: "wide", State: "" }, all.map((a) => [a.topic, lagOf(a)]))] };

function card(b, leader, archived) {
  return html("article", { class: `${levelOf(b)} ${b.state}` },
    html("h2", {}, link({ broker: b.member }, b.member), b.lied && html("mark", { class: "bad" }, "lied"), b.id === leader && html("mark", {}, "leader"), b.leaving && html("mark", {}, "leaving")),
    html("p", { class: "state" }, stateOf(b), html("span", { class: "quiet" }, ` · broker ${b.id}`)),
    html("p", { class: "quiet brief" }, b.problem ? chosen(b.problem) : `block ${count(b.height)} · ${bytes(b.disk_free_bytes)} free`),
    b.stores.length > 0 && stores(b),
    archived.length > 0 && archives(archived));
}

export const showBrokers = (status) => show($("brokers"), ...(status?.brokers ?? []).map((b) => card(b, status.leader, archivesOf(status, b))));

// A broker and a store give the same account of a disk.
const disk = (s) => !isDown(s) && {
  Stored: bytes(s.stored_bytes), "Room for more": bytes(s.disk_room_bytes), Disk: `${bytes(s.disk_free_bytes)} free of ${bytes(s.disk_total_bytes)}`, Build: chosen(s.version),
};

const storeList = (b) => b.stores.length > 0 && {
  [`Stores of ${b.member}`]: [table({ Store: "wide", State: "", Stored: "figure", Room: "figure" }, b.stores.map((s, i) => [
    link(storePlace(b, s), `${i} · `, chosen(s.address)), html("span", { class: `state ${storeLevels[storeState(b, s)]}` }, storeState(b, s)),
    isDown(s) ? "–" : bytes(s.stored_bytes), isDown(s) ? "–" : bytes(s.disk_room_bytes),
  ]))],
};

export function brokerDetails(status, b) {
  const problems = status.problems.filter((p) => p.member === b.member).map((p) => p.text);
  return {
    title: `Broker ${b.id} of ${b.member}`,
    level: levelOf(b),
    why: [...problems, b.problem, (attends(b) || b.leaving) && status.change].filter(Boolean).join("; ") || "It votes, and keeps up.",
    facts: facts({
      State: stateOf(b), Address: b.address, ...disk(b),
      ...(!isDown(b) && { Block: count(b.height), Behind: b.behind, "Up for": b.uptime.replace(/\.\d+/, ""), "Certificate ends": moment(b.certificate_expires) }),
    }),
    lists: { ...storeList(b), ...archiveList(archivesOf(status, b)) },
  };
}

export function storeDetails(b, store) {
  const state = storeState(b, store);
  return {
    title: `Store ${b.stores.indexOf(store)} of ${b.member}`,
    level: storeLevels[state],
    why: storeMeanings[state] ?? state,
    facts: facts({
      State: state, Problem: store.problem && chosen(store.problem), Address: chosen(store.address),
      Broker: html("span", {}, link({ broker: b.member }, b.member), `, ${stateOf(b)}`), ...disk(store),
    }),
    lists: storeList(b),
  };
}
