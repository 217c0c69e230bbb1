// Asks the console for its view once a second, and shows it.

import { showCharts } from "./charts.js";
import { $, html, show } from "./dom.js";
import { clock } from "./format.js";
import { showHealth, showVerdict } from "./health.js";
import { showLanes } from "./lanes.js";

const period = 1000;
const patience = 5000;

let paused = false;

function showView(view) {
  const { cluster: { value: cluster }, group } = view;
  show($("clock"), `${clock(view.now)} UTC`);
  show($("cluster"), cluster?.name);
  show($("groups"), ...(cluster?.groups ?? []).map((g) => html("option", { value: g.name }, `${g.name} (${g.topic})`)));
  if (document.activeElement !== $("groups")) $("groups").value = group?.name;
  showHealth(view);
  $("group").hidden = !group?.assignment.value;
  $("group").classList.toggle("stale", Boolean(group?.assignment.problem));
  if ($("group").hidden) return;
  showCharts(group.samples, Date.parse(view.now));
  showLanes(group, cluster.members);
}

async function fetchView() {
  const response = await fetch(`view${location.search}`, { signal: AbortSignal.timeout(patience) });
  if (!response.ok) throw new Error(response.statusText);
  return response.json();
}

async function update() {
  const view = await fetchView().catch(() => null);
  if (paused) return;
  document.querySelector("main").classList.toggle("stale", !view);
  if (view) showView(view);
  else showVerdict("bad", "The console is not answering");
}

$("groups").addEventListener("change", () => {
  location.search = new URLSearchParams({ group: $("groups").value });
});

$("pause").addEventListener("click", () => {
  $("pause").ariaPressed = paused = !paused;
  if (paused) showVerdict("", "Paused");
});

for (;;) {
  await update().catch(reportError);
  await new Promise((resolve) => setTimeout(resolve, period));
}
