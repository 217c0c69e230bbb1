// The page's address says all that is shown: a group, and one key, lane, worker, broker or store.

import { html } from "./dom.js";

export const place = () => Object.fromEntries(new URLSearchParams(location.search));

// addressOf stays in the group that is shown, unless it is given another.
export const addressOf = (to) => `?${new URLSearchParams({ ...(place().group && { group: place().group }), ...to })}`;

export const link = (to, ...children) => html("a", { href: addressOf(to) }, ...children);

// go changes the address without loading the page again. Small steps replace each other in the browser's history.
export function go(address, { step = false } = {}) {
  history[step ? "replaceState" : "pushState"](null, "", address);
  dispatchEvent(new Event("popstate"));
}

document.addEventListener("click", (event) => {
  const address = event.target.closest("a[href^='?']")?.getAttribute("href");
  if (!address || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  go(address);
});
