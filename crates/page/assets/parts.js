// Pieces that both pages are made of.

import { el } from "./dom.js";
import { duration, exact, percent } from "./format.js";

export const hasEnded = (job) => ["done", "failed", "cancelled"].includes(job.state);
export const sum = (items, measure) => items.reduce((total, item) => total + measure(item), 0);

export const badge = (job) => el("span", { class: `badge ${job.state}` }, job.state);
export const jobLink = (id) => el("a", { href: `/jobs/${encodeURIComponent(id)}` }, id);
export const note = (...text) => el("p", { class: "note" }, text);

export function card(id, title, ...body) {
  return el("section", { id, class: "card" }, el("h2", {}, title), body);
}

/** A row of large figures, each `[label, value, detail]`. */
export function figures(...entries) {
  const figure = ([label, value, detail]) =>
    el("div", {}, el("dt", {}, label), el("dd", {}, value), el("dd", { class: "note" }, detail));
  return el("dl", { class: "figures" }, entries.map(figure));
}

/** One row for each item. A column is `[heading, item => content, class]`. */
export function table(items, ...columns) {
  const headings = columns.map(([heading, , kind]) => el("th", { class: kind }, heading));
  const row = (item) => columns.map(([, content, kind]) => el("td", { class: kind }, content(item)));
  const rows = items.map((item) => el("tr", {}, row(item)));
  const whole = el("table", {}, el("thead", {}, el("tr", {}, headings)), el("tbody", {}, rows));
  return el("div", { class: "scroll" }, whole);
}

/** How far a job is, in words. The bar is left out where the end is not known. */
export function progress(job) {
  const shown = (text, fraction) =>
    el(
      "div",
      { class: "progress" },
      el("span", {}, text),
      fraction != null && el("progress", { value: fraction }),
    );
  if (job.state === "queued") return shown("not started");
  if (job.state === "loading") return shown(`${percent(job.loaded_fraction)} loaded`, job.loaded_fraction);
  const superstep = `superstep ${exact(job.superstep)}`;
  if (!job.last_superstep || hasEnded(job)) return shown(superstep);
  const left = job.seconds_left >= 1 ? `, about ${duration(Math.round(job.seconds_left))} left` : "";
  return shown(`${superstep} of ${exact(job.last_superstep)}${left}`, job.superstep / job.last_superstep);
}

/** The first few of what may be hundreds. */
export function someOf(names, most = 5) {
  const rest = names.length > most ? ` and ${exact(names.length - most)} more` : "";
  return names.slice(0, most).join(", ") + rest;
}
