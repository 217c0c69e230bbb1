// The search box, which finds a lane, worker, store, broker or group by number or name, and offers any text as a key.

import { go, link } from "./address.js";
import { storePlace, storeState } from "./brokers.js";
import { $, chosen, html, note, show } from "./dom.js";
import { count } from "./format.js";
import { topicsOf } from "./group.js";

const mostFound = 12;

let everything = () => [];

// Each thing has a kind, perhaps a number, words about it, and a place.
function things({ status, cluster }, group) {
  const brokers = status.value?.brokers ?? [];
  return [
    ...(group?.lanes ?? []).map(({ lane }) => ["Lane", lane, "", { lane }]),
    ...brokers.map((b) => ["Broker", b.id, `${b.member} ${b.address}`, { broker: b.member }]),
    ...[...(group?.workers.values() ?? [])].map((w) => [w.gone ? "Former worker" : "Worker", w.id, `${w.member} ${w.name}`, { worker: w.id }]),
    ...brokers.flatMap((b) => b.stores.map((s, i) => ["Store", i, `${b.member} ${s.address} ${storeState(b, s)}`, storePlace(b, s)])),
    ...(cluster.value?.groups ?? []).map((g) => ["Group", "", `${g.name} ${topicsOf(g).join(" ")}`, { group: g.name }]),
  ];
}

// fit is highest for a thing's number, then for a whole word. Digits never match part of a longer number.
function fit(word, [kind, number, about]) {
  const text = `${kind} ${about}`.toLowerCase();
  if (word === `${number}`) return 3;
  if (text.split(" ").includes(word)) return 2;
  return Number((/^\d+$/.test(word) ? text.split(/\D+/) : text).includes(word));
}

// Every word must match.
function search(query) {
  const words = query.toLowerCase().split(/[\s#/]+/).filter(Boolean);
  return everything().map((thing) => [words.reduce((score, word) => score * fit(word, thing), 1), thing]).filter(([score]) => score).sort(([a], [b]) => b - a).map(([, thing]) => thing);
}

function showFound() {
  $("found").hidden = !$("find").value.trim();
  if ($("found").hidden) return;
  const key = $("find").value.trim();
  const found = search(key);
  show($("found"),
    ...found.slice(0, mostFound).map(([kind, number, about, place]) => link(place, `${kind} ${number} `, html("span", { class: "quiet" }, chosen(about)))),
    found.length > mostFound && note(`${count(found.length - mostFound)} more. Add a word to narrow it down.`),
    link({ key }, "Key ", html("span", { class: "quiet" }, chosen(key), " · trace its event")),
    found.length === 0 && note("Nothing else matches. Lanes and workers are those of the group shown."));
}

export function offerSearch(view, group) {
  everything = () => things(view, group);
  showFound();
}

function clear() {
  $("find").value = "";
  showFound();
}

$("find").addEventListener("input", showFound);
addEventListener("popstate", clear);

$("search").addEventListener("keydown", (event) => {
  const stops = [$("find"), ...($("found").hidden ? [] : $("found").querySelectorAll("a"))];
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  if (step) stops[stops.indexOf(event.target) + step]?.focus();
  else if (event.key === "Enter" && event.target === stops[0] && stops[1]) go(stops[1].href);
  else if (event.key === "Escape" && $("find").value) clear();
  else return;
  event.preventDefault();
});

addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target === $("find")) return;
  event.preventDefault();
  $("find").focus();
});
