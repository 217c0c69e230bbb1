// The panel about the one key, lane, worker, broker or store that the address names.

import { addressOf, link, place } from "./address.js";
import { brokerDetails, storeDetails } from "./brokers.js";
import { $, chosen, facts, html, note, show, table } from "./dom.js";
import { age, count, plural } from "./format.js";
import { inherited, isLate, lagLevel, overtaken, penaltyName, penaltyOf, topicsOf, waited, workerLink } from "./group.js";
import { heldList, moveList, rejectedList, topicList } from "./lists.js";

const missing = (title, why) => ({ title, level: "warn", why });
const lateLanes = (worker) => `${count(worker.lanes.filter((lane) => lane.own_late).length)} of its ${plural(worker.lanes.length, "lane")}`;

function penalty(group, member) {
  const p = penaltyOf(group, member);
  return p && `${member}, ${penaltyName(p)}: ${p.reason}`;
}

// hindrance gives the level and the reason of a lane that stands still whatever its handler does.
function hindrance(group, lane, owner) {
  if (group.state === "overtaken") return { level: "bad", why: overtaken };
  if (lane.finished) return { level: "good", why: "It has reached the group's end." };
  if (lane.paused_by_vote) return { level: "warn", why: "It is paused by a vote, so no worker gets it until another vote resumes it." };
  if (lane.paused) return { level: "warn", why: "It is paused, so no worker gets it until it is resumed." };
  if (lane.waits_for) return { level: "warn", why: `A split made it, and it waits for lane ${lane.waits_for.lane} to reach offset ${lane.waits_for.offset}.` };
  if (owner?.unheard) return { level: isLate(lane) ? "bad" : "warn", why: "Its owner's heartbeats have lately failed to come." };
  return null;
}

function whyLane(group, lane, owner) {
  const offset = lane.topic ? `${lane.committed} of ${lane.topic}` : lane.committed;
  if (!lane.lag) return "Every event is committed.";
  if (!owner) return group.present ? "It waits for an owner." : "Nobody handles it, since the group has no workers.";
  if (lane.trouble) return `Its owner's handler keeps failing at offset ${offset}.`;
  if (lane.moving) return `Its owner has been asked to hand it over (${lane.moving}).`;
  if (!isLate(lane)) return lagLevel(lane) > 1 ? `Offset ${offset} has waited ${age(lane.oldest)}, which is within the stall age.` : "It is on time.";
  if (!lane.own_late) return `Offset ${offset} has waited ${age(lane.oldest)}, but only ${age(lane.own)} with its present owner.`;
  return `Offset ${offset} has waited ${age(lane.oldest)}. The owner reports no error, and is late in ${lateLanes(owner)}.`;
}

function laneVerdict(group, lane) {
  const owner = group.workers.get(lane.owner);
  return hindrance(group, lane, owner) ?? { level: isLate(lane) ? "bad" : lane.trouble || (lane.lag && !owner) ? "warn" : "good", why: whyLane(group, lane, owner) };
}

function laneDetails(group, number, picked) {
  const lane = /^\d+$/.test(number) && group.lanes[Number(number)];
  if (!lane) return missing(`Lane ${number}`, `Group ${group.name} has lanes 0 to ${group.lanes.length - 1}.`);
  const owner = group.workers.get(lane.owner);
  const flag = ` --lane ${lane.lane}`;
  return {
    title: `Lane ${lane.lane} of ${group.name}`,
    beside: [lane.lane - 1, lane.lane + 1].map((n) => html("span", { class: "beside" }, group.lanes[n] && link({ lane: n }, n < lane.lane ? `‹ ${n}` : `${n} ›`))),
    ...laneVerdict(group, lane),
    facts: facts({
      Owner: html("span", {}, workerLink(group, lane.owner), inherited(group, lane)),
      "Last error": lane.trouble && html("span", { class: "trouble" }, chosen(lane.trouble)),
      "Committed offset": !lane.topics && `${lane.committed}`,
      Lag: plural(lane.lag, "event") + (lane.topics ? "" : `; the lane ends at ${lane.committed + lane.lag}`),
      Oldest: html("span", {}, waited(lane), html("span", { class: "quiet" }, ` · the stall age is ${group.stall_age}`)),
      Epoch: `${lane.epoch}`,
      Moving: lane.moving,
      "Pause asked by": lane.pause_asked_by?.join(", "),
      Penalty: penalty(group, owner?.member),
      "Next event": lane.lag && html("code", {}, `tallylog consume ${lane.topic ?? group.topic} --lanes ${lane.lane} --offset ${lane.committed} -n 1`),
      "Its trace": lane.lag && html("code", {}, `tallylog trace ${lane.topic ?? group.topic} --lane ${lane.lane} --offset ${lane.committed}`),
    }),
    lists: {
      ...(lane.topics && { Topics: topicList(lane) }),
      ...(picked && { Moves: moveList(group, picked.moves, flag), "Rejected events": rejectedList(group, picked.rejected, flag) }),
    },
  };
}

function whyWorker(worker) {
  const failing = worker.lanes.filter((lane) => lane.trouble).length;
  if (worker.gone) return "It is not in the group now.";
  if (worker.unheard) return "Its heartbeats have lately failed to come, so lanes go to other workers first.";
  if (failing) return `Its handler keeps failing in ${plural(failing, "lane")}.`;
  if (isLate(worker)) return `It is late in ${lateLanes(worker)}, and reports no error.`;
  if (worker.lanes.some(isLate)) return `It is working off a backlog: ${count(worker.lanes.filter(isLate).length)} of its ${plural(worker.lanes.length, "lane")} came to it with old events.`;
  return worker.leaving ? "It is handing its lanes over, to leave." : "It is on time.";
}

function workerDetails(group, id, picked) {
  if (!/^\d+$/.test(id)) return missing(`Worker ${id}`, "A worker's id is a number.");
  const worker = group.workers.get(Number(id)) ?? { gone: true, lanes: [] };
  const flag = ` --worker ${id}`;
  return {
    title: `Worker #${id} of ${group.name}`,
    level: worker.gone ? "idle" : isLate(worker) ? "bad" : worker.unheard || worker.lanes.some((lane) => lane.trouble || isLate(lane)) ? "warn" : "good",
    why: whyWorker(worker),
    facts: facts({
      Member: worker.member, Name: worker.name && chosen(worker.name), Penalty: penalty(group, worker.member),
      ...(!worker.gone && { Lanes: count(worker.lanes.length), Lag: plural(worker.lag, "event"), Oldest: waited(worker) }),
    }),
    lists: {
      ...(!worker.gone && { Lanes: heldList(worker) }),
      ...(picked && { Moves: moveList(group, picked.moves, flag), "Rejected events": rejectedList(group, picked.rejected, flag) }),
    },
  };
}

// A backslash goes outside the quotes too, since in fish it could end them.
const quoted = (word) => (/^[\w.:/@+-]+$/.test(word) ? word : `'${word.replace(/['\\]/g, "'\\$&'")}'`);

// The console reads no event, so it gives the key's lane, and the command that finds the event.
function keyDetails(topics, group, key, lanes) {
  // Anyone can write a link with a key in it, and such a character could end the quotes when the command is pasted.
  if (/\p{C}/u.test(key)) return missing("Key", "It has a control character, so no command is shown for it.");
  const own = group ? topicsOf(group) : [];
  const lane = group?.lanes[lanes?.[own[0]]];
  const verdict = lane && laneVerdict(group, lane);
  const trace = (topic) => html("code", {}, `tallylog trace ${topic} --key ${quoted(key)}`);
  const others = topics.filter(({ name }) => !own.includes(name));
  return {
    title: `Key ${key}`,
    ...(verdict ? { ...verdict, why: `It belongs in lane ${lane.lane}. ${verdict.why}` } : { level: "idle", why: "Trace it to see who committed its event, and when." }),
    facts: facts({
      Lane: lane && link({ lane: lane.lane }, `${lane.lane} of ${group.name}`),
      Owner: lane && workerLink(group, lane.owner),
      Trace: own.length && html("span", {}, ...own.map((topic) => html("div", {}, trace(topic)))),
      Note: note("An event is in another lane if its producer chose that one, or if it came before a split. For a chosen lane, add --lane."),
    }),
    lists: others.length > 0 && { "Other topics": [table({ Lane: "figure", Trace: "wide" }, others.map(({ name }) => [`${lanes?.[name] ?? ""}`, trace(name)]))] },
  };
}

function detailsOf({ status: { value: status }, cluster, picked }, group) {
  const { key, lane, worker, broker: member, store: address } = place();
  if (key) return cluster.value && keyDetails(cluster.value.topics ?? [], group, key, picked?.key_lanes);
  if (lane) return group && laneDetails(group, lane, picked);
  if (worker) return group && workerDetails(group, worker, picked);
  if (!member || !status) return null;
  const broker = status.brokers.find((b) => b.member === member);
  if (!broker) return missing(`Broker of ${member}`, "The cluster has no such member.");
  if (!address) return brokerDetails(status, broker);
  const store = broker.stores.find((s) => s.address === address);
  return store ? storeDetails(broker, store) : missing(`Store ${address}`, `It is neither listed by ${member} nor connected to its broker.`);
}

export function showDetails(view, group) {
  const details = detailsOf(view, group);
  $("details").hidden = !details;
  if (!details) return;
  show($("subject"), html("h2", {}, chosen(details.title)), ...(details.beside ?? []), html("a", { class: "close", href: addressOf({}) }, "Close"));
  show($("about"),
    html("div", {}, html("p", { class: `why ${details.level}` }, chosen(details.why)), details.facts),
    ...Object.entries(details.lists || {}).map(([title, list]) => html("div", {}, html("h3", {}, title), html("div", { class: "list" }, ...list))));
}
