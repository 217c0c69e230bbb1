// The top of the page: the verdict, and what is wrong.

import { link, place } from "./address.js";
import { $, chosen, html, show } from "./dom.js";
import { age, clock, count, moment, plural } from "./format.js";
import { overtaken } from "./group.js";

export function showVerdict(level, text) {
  $("verdict").className = level;
  if ($("verdict").textContent !== text) $("verdict").textContent = text;
  document.title = `${text} · Tallylog`;
}

function haltOf(g) {
  if (g.state === "overtaken") return `Retention has overtaken ${g.group}`;
  if (g.state === "unattended") return `Group ${g.group} has no workers`;
  if (g.failing) return `${plural(g.failing, "lane")} failing in ${g.group}`;
  return g.paused === g.lanes ? `Group ${g.group} is paused` : `${plural(g.paused, "lane")} paused in ${g.group}`;
}

const courseOf = (g) => (g.level_in ? "catching up" : "behind, and not gaining");

// Groups that are not watched are looked at in turn, so what is said of one may be old.
function asOf(dated, ...groups) {
  const times = groups.map((g) => dated?.[g.group]).filter(Boolean).map(Date.parse);
  return times.length ? ` (as of ${clock(Math.min(...times))})` : "";
}

function verdictOf({ status: { value: status, problem: unheard }, cluster, group, late, halted, behind, dated }) {
  if (unheard) return ["bad", "The brokers' state is not known"];
  if (!status) return ["", "Asking the brokers…"];
  const voting = status.brokers.filter((b) => b.state === "voting").length;
  if (voting < status.quorum) return ["bad", `No quorum: ${voting} voting, ${status.quorum} needed`];
  if (cluster.problem) return ["bad", "Requests are not being answered"];
  if (status.spare_faults < 0) return ["bad", "Too few brokers are sound"];
  if (status.spare_faults === 0) return ["bad", "Cannot take another fault"];
  const spare = `take ${plural(status.spare_faults, "more fault")}`;
  if (late.length) {
    const lanes = late.reduce((sum, g) => sum + g.lanes, 0);
    return ["warn", `${plural(lanes, "lane")} late in ${late.length > 1 ? plural(late.length, "group") : late[0].group}${asOf(dated, ...late)}; the cluster can ${spare}`];
  }
  if (halted.length) return ["warn", `${halted.length > 1 ? `Lanes of ${plural(halted.length, "group")} stand still` : haltOf(halted[0])}${asOf(dated, ...halted)}; the cluster can ${spare}`];
  if (behind.length) return ["warn", `${behind.length > 1 ? `${plural(behind.length, "group")} are behind` : `Group ${behind[0].group} is ${courseOf(behind[0])}`}${asOf(dated, ...behind)}; the cluster can ${spare}`];
  if (group?.assignment.problem) return ["warn", `The group cannot be read; the cluster can ${spare}`];
  return status.problems.length ? ["warn", `Can ${spare}`] : ["good", `Healthy: can ${spare}`];
}

const problem = (level, subject, text, action) => html("li", { class: level }, html("b", {}, subject), chosen(text), action);

const urgency = ({ kind, member }) => (member ? ["down", "lied"].indexOf(kind) : 2);

function brokerProblem({ kind, member, text }, lies) {
  const lie = kind === "lied" && lies?.find((l) => l.member === member);
  if (lie) return problem("bad", member, `Evidence, checked here: broker ${lie.broker} ${lie.lie}.`, html("a", { href: `evidence/${lie.broker}` }, "Download the proof"));
  if (!member) return problem("bad", "cluster", text);
  return problem(kind === "lied" || kind === "down" ? "bad" : "warn", member, text, link({ broker: member }, "Details"));
}

function lateProblem({ group, lanes, owned, worst }, dated) {
  const text = `${plural(lanes, "lane")} late${worst ? `, by up to ${age(worst.oldest)}` : ""}${owned < lanes ? `; ${count(lanes - owned)} with no worker` : ""}`;
  return problem("warn", group, text + asOf(dated, { group }), worst ? link({ group, lane: worst.lane }, `See lane ${worst.lane}`) : link({ group }, "See the group"));
}

function pauseOf({ group, paused, lanes, by_vote, asked }) {
  const ways = [by_vote && `a vote, with tallylog group resume ${group} --vote`, asked && `tallylog group resume ${group} by the members that ask for it`].filter(Boolean);
  return `${count(paused)} of its ${plural(lanes, "lane")} paused: ending that takes ${ways.join(", and ")}`;
}

// A group that is named as late is not named again for having no workers.
function haltedProblems(g, late, dated) {
  const see = (level, text) => problem(level, g.group, text + asOf(dated, g), link({ group: g.group }, "See the group"));
  if (g.state === "overtaken") return [see("bad", overtaken)];
  const unattended = g.state === "unattended" && !late.some((other) => other.group === g.group);
  return [
    unattended && see("warn", `It has no workers, and ${plural(g.lag, "event")} to handle`),
    g.failing > 0 && see("warn", `Handlers keep failing in ${count(g.failing)} of its ${plural(g.lanes, "lane")}`),
    g.paused > 0 && see("warn", pauseOf(g)),
  ];
}

function behindProblem(g, now, dated) {
  const rates = `${count(g.lag)} uncommitted, ${count(g.arriving)}/s arriving, ${count(g.committing)}/s committed`;
  const level = g.level_in ? `, and will be level in about ${age(g.level_in)}, at ${(g.level_in < 12 * 3600 ? clock : moment)(Date.parse(dated?.[g.group] ?? now) + 1000 * g.level_in)} UTC` : "";
  return problem("warn", g.group, `It is ${courseOf(g)}${level}: ${rates}${asOf(dated, g)}`, link({ group: g.group }, "See the group"));
}

const mostSubjects = 5;

// Until the proposal itself has been read, the row has only what the brokers' status says.
function proposalProblem({ id, awaits }, p) {
  const more = p?.subjects.length > mostSubjects ? ` and ${count(p.subjects.length - mostSubjects)} more` : "";
  const about = p ? `${p.proposer} proposes to change ${p.subjects.slice(0, mostSubjects).join(", ") || "nothing"}${more}, with ${p.approvals} of ${p.needed} approvals. ` : "";
  return problem("warn", "proposal", `${about}It awaits ${awaits.join(", ")}: run tallylog proposal show ${id}`);
}

function unanswered(subject, answer) {
  return answer?.problem && problem("warn", subject, `${answer.at ? `Last known at ${clock(answer.at)}` : "Not known"}: ${answer.problem}`);
}

export function showHealth(view) {
  const { status, cluster, group, lies, late, halted, behind, dated, proposals, now } = view;
  showVerdict(...verdictOf(view));
  show($("problems"),
    ...(status.value?.problems ?? []).filter((p) => p.kind !== "late").sort((a, b) => urgency(b) - urgency(a)).map((p) => brokerProblem(p, lies)),
    status.value?.change && problem("warn", "voters", status.value.change),
    ...late.map((g) => lateProblem(g, dated)),
    ...behind.map((g) => behindProblem(g, now, dated)),
    ...halted.flatMap((g) => haltedProblems(g, late, dated)),
    ...(status.value?.proposals ?? []).map((p) => proposalProblem(p, proposals?.[p.id])),
    unanswered("brokers", status),
    unanswered("lanes", group?.assignment) || unanswered("cluster", cluster),
    cluster.value && !group && problem("warn", "lanes", `${place().group ? `Group ${place().group} has been deleted, or never existed` : "The cluster has no group"}, so there are no rates or lanes to show.`));
}
