// Members choose much of the text on this page. It reaches the document only through
// these functions, as text nodes and attribute values.

export const $ = (id) => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children.filter((child) => child || child === 0));
  return node;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// chosen keeps a member's text, of any length or direction, from disturbing what is around it.
export const chosen = (text) => html("bdi", { title: text }, text);

// show replaces only the children that differ, so that a selection or focus survives an update.
export function show(parent, ...children) {
  children = children.filter(Boolean).map((child) => (child instanceof Node ? child : new Text(child)));
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
  children.forEach((child, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
}

// table takes {heading: class} for its columns.
export function table(columns, rows, ifEmpty) {
  if (rows.length === 0) return html("p", { class: "quiet" }, ifEmpty);
  const classes = Object.values(columns);
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell, i) => html(tag, { class: classes[i] }, cell)));
  return html("table", {}, html("thead", {}, row("th", Object.keys(columns))), html("tbody", {}, ...rows.map((cells) => row("td", cells))));
}
