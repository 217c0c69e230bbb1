// One group's lanes and workers, joined up, and how each is named on the page.

import { link } from "./address.js";
import { chosen, html } from "./dom.js";
import { age, plural } from "./format.js";

export const isLate = (lane) => lane.late;
export const lagLevel = (lane) => (isLate(lane) ? 3 : lane.oldest >= 1 ? 2 : lane.lag ? 1 : 0);
export const furthestFirst = (a, b) => b.oldest - a.oldest || b.lag - a.lag;

// total sums up some owners' lanes as if they were one, as tallylog group describe does. But a wait with earlier owners does not make these late.
export const total = (lanes) => ({
  lag: lanes.reduce((sum, lane) => sum + lane.lag, 0), oldest: Math.max(0, ...lanes.map((lane) => lane.oldest)), late: lanes.some((lane) => lane.own_late),
});

// groupOf returns null until the group has been described.
export function groupOf({ group, cluster }) {
  if (!group?.assignment.value) return null;
  const { lanes, workers, penalties, state } = group.assignment.value;
  const held = Map.groupBy(lanes, (lane) => lane.owner);
  return {
    ...cluster.value.groups.find((g) => g.name === group.name),
    lanes,
    penalties,
    state,
    members: cluster.value.members.map((m) => m.name),
    workers: new Map(workers.map((w) => [w.id, { ...w, lanes: held.get(w.id) ?? [], ...total(held.get(w.id) ?? []) }])),
    present: workers.filter((w) => !w.gone).length,
  };
}

export const topicsOf = (group) => group.topics ?? [group.topic];

export const overtaken = "Retention has removed events that the group had not committed, so it cannot go on. Delete it, and create it again.";

export const laneLink = (lane) => link({ lane }, `${lane}`);

// workerLink begins with what the cluster vouches for, since a worker may call itself anything.
export function workerLink(group, id, member) {
  if (!id) return "nobody";
  const worker = group.workers.get(id);
  return html("span", {}, link({ worker: id }, `${worker?.member || member || "worker"} #${id}`), " ", html("span", { class: "quiet name" }, chosen(worker?.name)));
}

export const inherited = (group, lane) =>
  Boolean(lane.taken_from) && html("div", {}, "taken from ", workerLink(group, lane.taken_from), ` (${lane.taken_for})`);

export const waited = (lane) => html("span", { "data-lag": lagLevel(lane) }, age(lane.oldest));

export const penaltyOf = (group, member) => group.penalties.find((p) => p.member === member);
export const penaltyName = ({ strikes }) => (strikes ? plural(strikes, "strike") : "held back");
