// The two maps of a group's lanes, one square a lane.

import { addressOf, go, place } from "./address.js";
import { $, show, svg } from "./dom.js";
import { age, plural } from "./format.js";
import { lagLevel, workerLink } from "./group.js";

// The latest answer, which pointing at a map needs between updates.
let group;
let pointed;

const columns = () => [16, 32, 64].find((n) => n * n >= 2 * group.lanes.length) ?? 64;

export function colourOf({ members }, member) {
  const id = members.indexOf(member);
  // Steps of the golden angle keep any number of hues apart.
  return id < 0 ? "var(--rule)" : `oklch(${id % 2 ? 0.76 : 0.62} 0.11 ${(250 + id * 137.5) % 360})`;
}

// One path draws all the squares that look alike, which keeps 4,096 of them cheap.
function path(attributes, lanes, shape = "m.06 .06h.88v.88h-.88z") {
  const width = columns();
  return svg("path", { ...attributes, d: lanes.map(({ lane }) => `M${lane % width} ${Math.floor(lane / width)}${shape}`).join("") });
}

function showMap(map, kindOf, look) {
  const { lanes } = group;
  const lane = lanes[parseInt(place().lane)];
  const worker = lanes[pointed]?.owner || Number(place().worker);
  map.setAttribute("viewBox", `0 0 ${columns()} ${Math.ceil(lanes.length / columns())}`);
  show(map,
    ...[...Map.groupBy(lanes, kindOf)].map(([kind, alike]) => path(look(kind), alike)),
    path({ class: "vacant" }, lanes.filter((l) => !l.owner), "m.2 .8l.6-.6"),
    path({ class: "moving" }, lanes.filter((l) => l.moving), "m.35 .35h.3v.3h-.3z"),
    worker && path({ class: "other" }, lanes.filter((l) => l.owner !== worker), "h1v1h-1z"),
    lane && path({ class: "picked" }, [lane], "h1v1h-1z"));
}

export function showMaps(latest) {
  group = latest;
  showMap($("by-owner"), (lane) => group.workers.get(lane.owner)?.member, (member) => ({ fill: colourOf(group, member) }));
  showMap($("by-lag"), lagLevel, (level) => ({ "data-lag": level }));
  const lane = group.lanes[pointed];
  if (lane) show($("lane"), `Lane ${lane.lane}: ${plural(lane.lag, "event")}, ${age(lane.oldest)} · `, workerLink(group, lane.owner));
  else show($("lane"), `${plural(group.lanes.length, "lane")}, ${columns()} to a row. Choose any.`);
}

function laneAt({ currentTarget: map, clientX, clientY }) {
  const { x, y } = new DOMPoint(clientX, clientY).matrixTransform(map.getScreenCTM().inverse());
  return Math.floor(y) * columns() + Math.floor(x);
}

function point(lane) {
  if (lane === pointed) return;
  pointed = lane;
  showMaps(group);
}

for (const map of [$("by-owner"), $("by-lag")]) {
  map.addEventListener("pointermove", (event) => event.pointerType === "mouse" && point(laneAt(event)));
  map.addEventListener("pointerleave", () => point(undefined));
  map.addEventListener("click", (event) => group.lanes[laneAt(event)] && go(addressOf({ lane: laneAt(event) })));
  map.addEventListener("keydown", (event) => {
    const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columns(), ArrowDown: columns() }[event.key];
    if (!step || event.altKey || event.metaKey) return;
    event.preventDefault();
    const from = group.lanes[parseInt(place().lane)];
    const lane = from ? from.lane + step : 0;
    if (group.lanes[lane]) go(addressOf({ lane }), { step: Boolean(from) });
  });
}
