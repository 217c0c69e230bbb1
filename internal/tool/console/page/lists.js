// The tables of a group's members, lanes, workers, moves and rejected events.

import { $, chosen, html, note, show, svg, table } from "./dom.js";
import { age, bytes, clock, count, moment } from "./format.js";
import { furthestFirst, inherited, isLate, laneLink, penaltyName, penaltyOf, topicsOf, total, waited, workerLink } from "./group.js";
import { colourOf } from "./maps.js";

const longestList = 50;
const orderly = new Set(["balance", "bound", "leave", "load", "pause", "release", "vacant"]);

const trouble = (text) => text && html("div", { class: "trouble" }, chosen(text));

function firstOf(all, columns, row, ifEmpty) {
  return [
    all.length > longestList && note(`The first ${longestList} of ${count(all.length)}. Search for any other.`),
    table(columns, all.slice(0, longestList).map(row)) || note(ifEmpty),
  ];
}

function memberRow(group, member) {
  const workers = [...group.workers.values()].filter((w) => w.member === member && !w.gone);
  const lanes = workers.flatMap((w) => w.lanes);
  const penalty = penaltyOf(group, member);
  const swatch = svg("svg", { class: "swatch" }, svg("rect", { width: "100%", height: "100%", fill: colourOf(group, member) }));
  return [
    html("span", {}, swatch, member, penalty && html("mark", { class: "warn" }, penaltyName(penalty)), trouble(penalty?.reason)),
    count(workers.length), count(lanes.length), count(total(lanes).lag), waited(total(lanes)),
  ];
}

const laneList = (lanes, heading, cell, ifEmpty) =>
  firstOf(lanes.toSorted(furthestFirst), { Lane: "figure", Lag: "figure", Oldest: "figure", [heading]: "wide" },
    (lane) => [laneLink(lane.lane), count(lane.lag), waited(lane), cell(lane)], ifEmpty);

export const heldList = (worker) => laneList(worker.lanes, "Last error", (lane) => trouble(lane.trouble), "None.");

export const topicList = (lane) =>
  [table({ Topic: "wide", Committed: "figure", Lag: "figure", Oldest: "figure" }, lane.topics.map((t) => [t.topic, `${t.committed}`, count(t.lag), age(t.oldest)]))];

const standstill = (lane) => (lane.paused || lane.waits_for) && html("mark", { class: "warn" }, lane.paused ? "paused" : `waits for lane ${lane.waits_for.lane}`);

const behindList = (group) =>
  laneList(group.lanes.filter((lane) => lane.lag), "Owner", (lane) => html("span", {}, workerLink(group, lane.owner), inherited(group, lane), trouble(lane.trouble), standstill(lane)), group.state === "finished" ? "The group has finished: it has committed every event before its end." : "Every event is committed.");

// Workers that are on time keep their places, or the list would never be still enough to read.
function workerList(group) {
  const lateness = (w) => (isLate(w) ? w.oldest : 0);
  const workers = [...group.workers.values()].filter((w) => !w.gone).sort((a, b) => lateness(b) - lateness(a) || a.id - b.id);
  return firstOf(workers, { Worker: "wide", Lanes: "figure", Lag: "figure", Oldest: "figure" },
    (w) => [html("span", {}, workerLink(group, w.id), w.leaving && html("mark", {}, "leaving"), w.unheard && html("mark", { class: "warn" }, "unheard")), count(w.lanes.length), count(w.lag), waited(w)],
    "The group has no workers.");
}

// A list of history says how far back it is whole, and which command gives the rest.
function history({ entries, read, cut, from, problem }, commands, columns, row) {
  const some = cut ? `The newest ${count(entries.length)}` : from && `${entries.length ? "All" : "None"} since ${moment(from)}`;
  return [
    trouble(problem && `Not up to date: ${problem}`),
    some && note(`${some}. For the rest: `, ...commands.flatMap((command, i) => [i ? " and " : "", html("code", {}, `tallylog group ${command}`)])),
    table(columns, entries.map(row)) || (!some && note(read ? "None." : "Reading…")),
  ];
}

// A group of several topics keeps its history with each. All of those have every move.
const inTopics = (group, command) => (topicsOf(group).length > 1 ? topicsOf(group).map((topic) => `${command} --topic ${topic}`) : [command]);

const when = (time) => html("time", { title: moment(time) }, Date.now() - Date.parse(time) < 12 * 3600_000 ? clock(time) : moment(time));

const causeOf = (cause) => html("span", { class: orderly.has(cause) ? "" : "trouble" }, cause);

function causeSums(causes) {
  const sums = Object.entries(causes ?? {}).sort((a, b) => b[1] - a[1]);
  return sums.length > 0 && note(...sums.flatMap(([cause, moves], i) => [i ? ", " : "By cause: ", causeOf(cause), ` ${count(moves)}`]));
}

export const moveList = (group, moves, flag = "") =>
  history(moves, inTopics(group, `moves ${group.name}${flag}`).slice(0, 1), { Time: "", Lane: "figure", From: "wide half", To: "wide half", Cause: "" }, (m) => [
    when(m.time), laneLink(m.lane), workerLink(group, m.previous, m.previous_member), workerLink(group, m.worker, m.member),
    causeOf(m.cause),
  ]);

export const rejectedList = (group, rejected, flag = "") =>
  history(rejected, inTopics(group, `rejected ${group.name}${flag}`), { Time: "", Lane: "figure", Offset: "figure", "Worker and reason": "wide" }, (r) => [
    when(r.time), laneLink(r.lane), r.topic ? `${r.topic} ${r.offset}` : `${r.offset}`, html("span", {}, r.worker ? workerLink(group, r.worker, r.member) : `a vote of ${r.approvers?.replaceAll(",", ", ") ?? "the members"}`, html("div", {}, chosen(r.reason))),
  ]);

export function showLists(group, { moves, causes, rejected }) {
  const working = new Set([...group.workers.values()].map((w) => w.member));
  const members = group.members.filter((m) => group.members.length <= longestList || working.has(m) || penaltyOf(group, m));
  show($("members"), table({ Member: "wide", Workers: "figure", Lanes: "figure", Lag: "figure", Oldest: "figure" }, members.map((m) => memberRow(group, m))));
  show($("behind"), ...behindList(group));
  show($("workers"), ...workerList(group));
  show($("moves"), causeSums(causes), ...moveList(group, moves));
  show($("rejected"), ...rejectedList(group, rejected));
}

// showStandings lists every member that is not simply a voter, with those of a change under way first.
export function showStandings(members) {
  const order = ["candidate", "leaving", "draining", "participant", "left"];
  const others = order.flatMap((standing) => members.filter((m) => m.standing === standing));
  const allowed = ({ standing, allowance: a }) => (standing === "participant"
    ? [count(a.requests_per_second), bytes(a.bytes_per_second), count(a.producers), count(a.workers)] : ["–", "–", "–", "–"]);
  $("others").hidden = others.length === 0;
  show($("standings"), table({ Member: "wide", Standing: "", "Requests/s": "figure", "Bytes/s": "figure", Producers: "figure", Workers: "figure" },
    others.map((m) => [m.name, m.standing, ...allowed(m)])));
}
