// Rate and lag over time.

import { $, html, show, svg } from "./dom.js";
import { age, clock, compact, count } from "./format.js";

const shortestSpan = 60_000;
// Samples further apart than this are not joined: nothing is known of the time between.
const longestStep = 5_000;
// Samples are timed when they arrive, so a rate over a single step would be jumpy.
const rateSteps = 3;

function rates(samples, total) {
  return samples.slice(1).map((sample, i) => {
    const from = samples[Math.max(i + 1 - rateSteps, 0)];
    return [sample.at, (Math.max(sample[total] - from[total], 0) * 1000) / (sample.at - from.at)];
  });
}

// ceiling returns a round number that is at least the value.
function ceiling(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value);
}

function chart(now, format, formatAxis, ...series) {
  const start = Math.min(series[0].points[0]?.[0] ?? now, now - shortestSpan);
  const top = ceiling(Math.max(1, ...series.flatMap((s) => s.points.map(([, value]) => value))));
  const place = ([at, value]) => `${((100 * (at - start)) / (now - start)).toFixed(2)} ${(100 - (100 * value) / top).toFixed(2)}`;
  const path = (points) => points.map((p, i) => (i && p[0] - points[i - 1][0] <= longestStep ? "L" : "M") + place(p)).join("");
  const latest = ({ points }) => (now - points.at(-1)?.[0] <= longestStep ? format(points.at(-1)[1]) : "–");
  const labels = (axis, ...texts) => html("div", { class: axis }, ...texts.map((text) => html("span", {}, text)));
  return [
    html("p", { class: "latest" }, ...series.map((s) => html("span", { class: s.name }, html("b", {}, latest(s)), s.name))),
    html("div", { class: "chart" },
      labels("y", formatAxis(top), formatAxis(top / 2), "0"),
      svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": true },
        svg("path", { class: "rule", d: "M0 0H100M0 50H100M0 100H100" }),
        ...series.toReversed().map((s) => svg("path", { class: s.name, d: path(s.points) }))),
      labels("x", clock(start), clock((start + now) / 2), clock(now))),
  ];
}

export function showCharts(samples, now) {
  const over = (value) => samples.map((s) => [s.at, value(s)]);
  show($("rate"), ...chart(now, count, compact,
    { name: "appended", points: rates(samples, "end") }, { name: "committed", points: rates(samples, "committed") }));
  show($("lag"), ...chart(now, count, compact, { name: "uncommitted", points: over((s) => s.end - s.committed) }));
  show($("oldest"), ...chart(now, age, age, { name: "waited", points: over((s) => s.oldest) }));
}
