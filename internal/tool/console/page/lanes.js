// A group's lanes: the two maps, and the lists beneath them.

import { $, chosen, html, show, table } from "./dom.js";
import { age, clock, count, plural } from "./format.js";

const longestList = 50;
const orderly = new Set(["balance", "leave", "release", "vacant"]);

// The latest answer, which pointing at a map needs between updates.
let lanes = [];
let workers = new Map();
let pointed = null;

export const isLate = (lane) => lane.oldest >= 5;
const lagLevel = (lane) => (isLate(lane) ? 3 : lane.oldest >= 1 ? 2 : lane.lag ? 1 : 0);
const ownerOf = (lane) => workers.get(lane.owner);

// workerName begins with what the cluster vouches for, since a worker may call itself anything.
function workerName(id, member = workers.get(id)?.member) {
  if (!id) return "nobody";
  return html("span", {}, `${member || "worker"} #${id} `, html("span", { class: "quiet" }, chosen(workers.get(id)?.name ?? "")));
}

function swatch(member, members) {
  const cell = html("i");
  const id = members.findIndex((m) => m.name === member);
  // Steps of the golden angle keep any number of hues apart.
  if (id >= 0) cell.style.setProperty("--colour", `oklch(${id % 2 ? 0.76 : 0.62} 0.11 ${(250 + id * 137.5) % 360})`);
  return cell;
}

function showMap(map, cellOf) {
  map.style.setProperty("--columns", Math.max(16, 2 ** Math.round(Math.log2(2 * lanes.length) / 2)));
  show(map, ...lanes.map((lane) => {
    const cell = cellOf(lane);
    cell.dataset.lane = lane.lane;
    cell.className = !lane.owner ? "vacant" : lane.moving ? "moving" : "";
    return cell;
  }));
}

// showPointed describes one lane, and picks out all that its owner holds.
function showPointed() {
  const lane = lanes[pointed];
  for (const cell of $("maps").querySelectorAll("[data-lane]")) {
    cell.classList.toggle("other", Boolean(lane) && lanes[cell.dataset.lane].owner !== lane.owner);
  }
  if (!lane) return show($("lane"), html("span", { class: "quiet" }, `${plural(lanes.length, "lane")}. Point at one to see its worker.`));
  show($("lane"), `Lane ${lane.lane}, epoch ${lane.epoch}: ${plural(lane.lag, "event")}, ${age(lane.oldest)} · `, workerName(lane.owner));
}

for (const type of ["pointerover", "pointerleave"]) {
  $("maps").addEventListener(type, ({ target }) => {
    if (target.matches(".map")) return; // between two cells
    pointed = target.dataset.lane;
    showPointed();
  });
}

function memberRow({ name }, members, penalties) {
  const held = lanes.filter((lane) => ownerOf(lane)?.member === name);
  const penalty = penalties.find((p) => p.member === name);
  return [
    html("span", {}, swatch(name, members), name, penalty && html("mark", { class: "warn", title: penalty.reason }, penalty.strikes ? plural(penalty.strikes, "strike") : "held back")),
    count([...workers.values()].filter((w) => w.member === name).length),
    count(held.length),
    count(held.reduce((sum, lane) => sum + lane.lag, 0)),
    age(Math.max(0, ...held.map((lane) => lane.oldest))),
  ];
}

function behindRow(lane) {
  const owner = html("span", {}, workerName(lane.owner), lane.trouble && html("div", { class: "trouble" }, chosen(lane.trouble)));
  return [lane.lane, count(lane.lag), html("span", { "data-lag": lagLevel(lane) }, age(lane.oldest)), owner];
}

const moveRow = (members) => (m) => [
  clock(m.time), m.lane, workerName(m.previous, members[m.previous]), workerName(m.worker, m.member),
  html("span", { class: orderly.has(m.cause) ? "" : "trouble" }, m.cause),
];

const rejectedRow = (r) => [clock(r.time), r.lane, r.offset, r.member, chosen(r.reason)];

function showRecent(list, { entries, cut, problem }, columns, row) {
  show(list, problem && html("p", { class: "trouble" }, chosen(`Not up to date: ${problem}`)),
    cut && html("p", { class: "quiet" }, `The newest ${count(entries.length)}. See tallylog group ${list.id} for the rest.`),
    table(columns, (entries ?? []).toReversed().map(row), "None."));
}

export function showLanes({ assignment, moves, rejected, worker_members: workersMembers }, members) {
  lanes = assignment.value.lanes;
  workers = new Map(assignment.value.workers.map((w) => [w.id, w]));
  showMap($("by-owner"), (lane) => swatch(ownerOf(lane)?.member, members));
  showMap($("by-lag"), (lane) => html("i", { "data-lag": lagLevel(lane) }));
  showPointed();

  show($("members"), table({ Member: "wide", Workers: "figure", Lanes: "figure", Lag: "figure", Oldest: "figure" },
    members.map((m) => memberRow(m, members, assignment.value.penalties))));
  const behind = lanes.filter((lane) => lane.lag).sort((a, b) => b.oldest - a.oldest || b.lag - a.lag);
  show($("behind"), behind.length > longestList && html("p", { class: "quiet" }, `The first ${longestList} of ${count(behind.length)}.`),
    table({ Lane: "figure", Lag: "figure", Oldest: "figure", Worker: "wide" }, behind.slice(0, longestList).map(behindRow), "Every event is committed."));
  showRecent($("moves"), moves, { Time: "quiet", Lane: "figure", From: "wide half", To: "wide half", Cause: "" }, moveRow(workersMembers ?? {}));
  showRecent($("rejected"), rejected, { Time: "quiet", Lane: "figure", Offset: "figure", Member: "", Reason: "wide" }, rejectedRow);
}
