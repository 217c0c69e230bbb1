// Members choose much of the text on this page. It reaches the document only through
// these functions, as text nodes and attribute values.

import { clock } from "./format.js";

export const $ = (id) => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children.filter(Boolean));
  return node;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// chosen keeps a member's text, of any length or direction, from disturbing what is around it.
export const chosen = (text) => html("bdi", {}, text);

export const note = (...text) => html("p", { class: "quiet" }, ...text);

// patch changes nodes in place, so that a click or a scroll that has begun is not lost.
function patch(parent, children) {
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
  children.forEach((child, i) => {
    const old = parent.childNodes[i];
    if (!old) return parent.append(child);
    if (old.isEqualNode(child)) return;
    if (old instanceof Text || old.nodeName !== child.nodeName) return old.replaceWith(child);
    for (const name of old.getAttributeNames()) if (!child.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of child.attributes) old.setAttribute(name, value);
    patch(old, [...child.childNodes]);
  });
}

// show holds a part still while text in it is selected, and keeps the focus on its link when rows move.
export function show(parent, ...children) {
  const selection = getSelection();
  if (parent.classList.toggle("held", !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(parent))) return;
  parent.dataset.since = clock(Date.now());
  const focused = parent.contains(document.activeElement) && document.activeElement.href;
  patch(parent, children.filter(Boolean).map((child) => (child instanceof Node ? child : new Text(child))));
  if (focused && document.activeElement.href !== focused) {
    [...parent.querySelectorAll("a")].find((a) => a.href === focused)?.focus({ preventScroll: true });
  }
}

// table takes {heading: class} for its columns.
export function table(columns, rows) {
  const classes = Object.values(columns);
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell, i) => html(tag, { class: classes[i] }, cell)));
  return rows.length > 0 && html("table", {}, html("thead", {}, row("th", Object.keys(columns))), html("tbody", {}, ...rows.map((cells) => row("td", cells))));
}

// facts takes {term: value}, and leaves out those with no value.
export const facts = (all) =>
  html("dl", {}, ...Object.entries(all).flatMap(([term, value]) => (value ? [html("dt", {}, term), html("dd", {}, value)] : [])));
