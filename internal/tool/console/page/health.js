// The top of the page: the verdict, what is wrong, and the brokers.

import { $, chosen, html, show } from "./dom.js";
import { bytes, clock, count, plural } from "./format.js";
import { isLate } from "./lanes.js";

export function showVerdict(level, text) {
  $("verdict").className = level;
  show($("verdict"), text);
  document.title = `${text} · Tallylog`;
}

function verdictOf({ status: { value: status, problem: unheard }, cluster, group }) {
  if (unheard) return ["bad", "The brokers' state is not known"];
  if (!status) return ["", "Asking the brokers…"];
  const voting = status.brokers.filter((b) => b.state === "voting").length;
  if (voting < status.quorum) return ["bad", `No quorum: ${voting} voting, ${status.quorum} needed`];
  if (cluster.problem) return ["bad", "Requests are not being answered"];
  if (status.spare_faults < 0) return ["bad", "Too few brokers are sound"];
  if (status.spare_faults === 0) return ["bad", "Cannot take another fault"];
  const spare = `take ${plural(status.spare_faults, "more fault")}`;
  const late = new Map(status.late.map((g) => [g.group, g.lanes]));
  const shown = group?.assignment.value?.lanes.filter(isLate).length;
  if (shown) late.set(group.name, shown);
  if (late.size) {
    const lanes = [...late.values()].reduce((sum, n) => sum + n);
    return ["warn", `${plural(lanes, "lane")} late in ${late.size > 1 ? plural(late.size, "group") : [...late.keys()][0]}; the cluster can ${spare}`];
  }
  if (group?.assignment.problem) return ["warn", `The group cannot be read; the cluster can ${spare}`];
  return status.problems.length ? ["warn", `Can ${spare}`] : ["good", `Healthy: can ${spare}`];
}

const problem = (level, subject, ...text) => html("li", { class: level }, html("b", {}, subject), ...text);

function brokerProblem({ kind, member, text }, lies) {
  const lie = kind === "lied" && lies?.find((l) => l.member === member);
  if (!lie) return problem(member && kind !== "lied" ? "warn" : "bad", member ?? "cluster", chosen(text));
  return problem("bad", member, chosen(`Evidence, checked here: broker ${lie.broker} ${lie.lie}.`),
    html("a", { href: `evidence/${lie.broker}` }, "Download the proof"));
}

function unanswered(subject, answer) {
  if (!answer?.problem) return null;
  return problem("warn", subject, chosen(`${answer.at ? `Last known at ${clock(answer.at)}` : "Not known"}: ${answer.problem}`));
}

function stores(all) {
  const listed = all.filter((s) => s.state !== "unlisted");
  const serving = listed.filter((s) => s.state === "serving").length;
  const unlisted = all.length - listed.length;
  return html("p", { class: "quiet", title: all.map((s) => `${s.address} ${s.state}`).join("\n") },
    `${serving} of ${plural(listed.length, "store")} serving${unlisted ? ` · ${unlisted} unlisted` : ""}`);
}

function broker(b, leader) {
  const level = b.lied || b.state === "unreachable" ? "bad" : b.sound ? "good" : "warn";
  const figures = b.state !== "unreachable" && `block ${count(b.height)} · ${bytes(b.disk_free_bytes)} free`;
  return html("article", { class: level, title: b.address },
    html("h2", {}, chosen(b.member), b.lied && html("mark", { class: "bad" }, "lied"), b.id === leader && html("mark", {}, "leader")),
    html("p", { class: "state" }, b.state, html("span", { class: "quiet" }, ` · broker ${b.id}`)),
    html("p", { class: "quiet" }, b.problem ? chosen(b.problem) : figures),
    b.stores.length > 0 && stores(b.stores));
}

export function showHealth(view) {
  const { status, cluster, group, lies } = view;
  showVerdict(...verdictOf(view));
  show($("problems"),
    ...(status.value?.problems ?? []).map((p) => brokerProblem(p, lies)),
    unanswered("brokers", status),
    unanswered("lanes", group?.assignment) ?? unanswered("cluster", cluster),
    cluster.value && !group && problem("warn", "lanes", "There is no such group, so there are no rates or lanes to show."));
  show($("brokers"), ...(status.value?.brokers ?? []).map((b) => broker(b, status.value.leader)));
}
