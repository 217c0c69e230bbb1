// Asks the console for its view once a second and at each change of address, and shows it.

import { addressOf, go, place } from "./address.js";
import { showBrokers } from "./brokers.js";
import { showCharts } from "./charts.js";
import { showDetails } from "./details.js";
import { $, html, show } from "./dom.js";
import { offerSearch } from "./find.js";
import { clock } from "./format.js";
import { groupOf, topicsOf } from "./group.js";
import { showHealth, showVerdict } from "./health.js";
import { showLists, showStandings } from "./lists.js";
import { showMaps } from "./maps.js";

const period = 1000;
const patience = 5000;

let frozen = false;
let shown = null;
let answeredAt = Date.now();
let refused = false; // the last question
let silent = false; // freezing leaves it as it was
let opener = null; // where the focus was before the panel took it

// showAge overrules the verdict of a view that is not current. It goes by the last answer, since
// each click starts a new question, and so no single one need ever run out of patience.
function showAge() {
  const since = shown ? ` since ${clock(shown.now)}` : "";
  if (!frozen) silent = refused || Date.now() - answeredAt > period + patience;
  document.querySelector("main").classList.toggle("stale", silent);
  document.querySelector("main").classList.toggle("frozen", frozen);
  if (frozen) showVerdict("", `This page is frozen${since}`);
  else if (silent) showVerdict("bad", `The console is not answering${since && `, and nothing is known${since}`}`);
}

function showView(view) {
  shown = view;
  const cluster = view.cluster.value;
  const group = groupOf(view);
  // A link must lead to the same group even after another has become the first.
  if (view.group && !place().group) history.replaceState(null, "", addressOf({ group: view.group.name, ...place() }));
  show($("clock"), `${clock(view.now)} UTC`);
  show($("cluster"), cluster?.name);
  show($("groups"), ...(cluster?.groups ?? []).map((g) => html("option", { value: g.name }, `${g.name} (${topicsOf(g).join(", ")})`)));
  if ($("groups").value !== place().group) $("groups").value = place().group;
  showHealth(view);
  showAge();
  showBrokers(view.status.value);
  showStandings(cluster?.members ?? []);
  showDetails(view, group);
  offerSearch(view, group);
  const stale = Boolean(view.group?.assignment.problem);
  $("group").hidden = !group;
  $("group").classList.toggle("stale", stale);
  $("brokers").classList.toggle("stale", Boolean(view.status.problem));
  $("about").classList.toggle("stale", place().broker ? Boolean(view.status.problem) : stale);
  if (!group) return;
  showCharts(view.group.samples, Date.parse(view.now));
  showMaps(group);
  showLists(group, view.history);
}

async function fetchView(search) {
  const response = await fetch(`view${search}`, { signal: AbortSignal.timeout(patience) });
  if (!response.ok) throw new Error(response.statusText);
  return response.json();
}

// A frozen page still needs the history of what is chosen on it.
const wantsView = () => !frozen || !shown?.picked;

async function update() {
  const { search } = location;
  const view = await fetchView(search).catch(() => null);
  if (search !== location.search || !wantsView()) return;
  refused = !view;
  if (refused) return showAge();
  if (!frozen) answeredAt = Date.now();
  showView(frozen && shown ? { ...shown, picked: view.picked } : view);
}

function freeze(on) {
  $("freeze").ariaPressed = frozen = on;
  if (frozen) showAge();
  else update().catch(reportError);
}

// hideGroup is for another choice of group, whose name the last one's lanes must not stand under.
function hideGroup() {
  $("group").hidden = $("details").hidden = true;
  $("groups").value = place().group;
  freeze(false);
}

// The arrow keys stay with a map or menu. Whoever followed a link goes on from the panel, and comes back.
function moveFocus(from) {
  if (from.matches(".map, select")) return;
  if (from.isConnected && !$("details").contains(from)) opener = from;
  ($("details").hidden ? opener : $("details"))?.focus({ preventScroll: true });
}

addEventListener("popstate", () => {
  const from = document.activeElement;
  getSelection().removeAllRanges();
  if (shown && shown.group?.name === place().group) showView({ ...shown, picked: null });
  else hideGroup();
  $("about").scrollTop = 0;
  moveFocus(from);
  update();
});

addEventListener("keydown", (event) => {
  if (event.key === "Escape" && !event.defaultPrevented && !$("details").hidden) go(addressOf({}));
});

$("groups").addEventListener("change", () => go(addressOf({ group: $("groups").value })));

$("freeze").addEventListener("click", () => freeze(!frozen));

setInterval(showAge, period);

for (;;) {
  if (wantsView()) await update().catch(reportError);
  await new Promise((resolve) => setTimeout(resolve, period));
}
