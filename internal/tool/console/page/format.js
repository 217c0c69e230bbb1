const number = (options) => new Intl.NumberFormat("en", options).format;

export const count = number({ maximumFractionDigits: 0 });
export const compact = number({ notation: "compact", maximumSignificantDigits: 3 });
const brief = number({ maximumSignificantDigits: 3 });

export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

function scaled(value, units) {
  const [size, name] = units.findLast(([size]) => value >= size) ?? units[0];
  return `${brief(value / size)} ${name}`;
}

export const bytes = (n) => scaled(n, [[2 ** 20, "MiB"], [2 ** 30, "GiB"], [2 ** 40, "TiB"]]);

export const age = (seconds) => (seconds ? scaled(seconds, [[0.001, "ms"], [1, "s"], [60, "min"], [3600, "h"], [86400, "d"]]) : "0 s");

// clock is in UTC, as the command line and the other members' consoles are.
export const clock = (time) => new Date(time).toISOString().slice(11, 19);
export const moment = (time) => `${new Date(time).toISOString().slice(0, 10)} ${clock(time)}`;
