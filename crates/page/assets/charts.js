// The charts of a job's supersteps. The coordinator draws them; this adds the legend and the tips.

import { el } from "./dom.js";
import { bytes, count, duration, exact } from "./format.js";
import { card, note } from "./parts.js";

/** A card's padding and border, on both sides. */
export const CARD_FRAME_PX = 34;

const KEYS = {
  computing: "computing",
  network: "network",
  waiting: "waiting for slower workers",
  checkpoint: "checkpoint",
  rollback: "rollback",
  undone: "undone",
  cut: "off the scale",
};

export function chartCards({ columns, times, lines }, history) {
  if (columns.length === 0) return [];
  const tips = columns.map((column) => describe(column, history.aggregator_names));
  const legend = Object.entries(KEYS).map(([key, words]) => el("li", { class: `key-${key}` }, words));
  const line = ([title, plot]) => el("figure", {}, el("h2", {}, title), picture(title, plot, tips));
  const latest = aggregators(columns.at(-1), history.aggregator_names);
  const title = "Time in each superstep";
  return [
    card("times", title, el("ul", { class: "legend" }, legend), picture(title, times, tips)),
    el(
      "section",
      { id: "counts", class: "card" },
      el("div", { class: "lines" }, lines.map(line)),
      latest.length > 0 && note("Latest aggregators: ", latest.join(", ")),
      history.engine === "settling" &&
        note("This job settles, so a vertex may be active many times in a superstep."),
    ),
  ];
}

const aggregators = (column, names) => column.aggregators.map((value, index) => `${names[index]} = ${value}`);

function describe(column, aggregatorNames) {
  const [first, last] = [exact(column.first), exact(column.first + column.count - 1)];
  const which = column.count === 1 ? `Superstep ${first}` : `Mean of supersteps ${first} to ${last}`;
  const times = [
    `computing ${duration(column.computing_seconds)}`,
    `network ${duration(column.network_seconds)}, for ${bytes(column.network_bytes)}`,
    `waiting ${duration(column.waiting_seconds)}`,
  ];
  return [
    `${which}, attempt ${column.attempt}${column.is_undone ? ", undone" : ""}`,
    // A superstep's times are told at the next barrier.
    ...(column.computing_seconds > 0 ? times : ["times not reported"]),
    `${count(column.active_vertices)} active vertices`,
    `${count(column.messages)} messages`,
    ...aggregators(column, aggregatorNames),
  ].join("\n");
}

/** The SVG holds no text from users. An unseen strip over each column carries its tip. */
function picture(title, { svg, edges_px }, tips) {
  const root = new DOMParser().parseFromString(svg, "image/svg+xml").documentElement;
  root.setAttribute("role", "img");
  root.setAttribute("aria-label", title);
  tips.forEach((tip, index) => {
    const strip = root.appendChild(document.createElementNS(root.namespaceURI, "rect"));
    const [x, end] = edges_px.slice(index, index + 2);
    const attributes = { x, width: end - x, height: "100%", "data-tip": tip };
    for (const [name, value] of Object.entries(attributes)) strip.setAttribute(name, value);
  });
  return root;
}
