// Shows the `data-tip` of whatever is under the pointer, as plain text and inside the window.

const GAP_PX = 14;
const tip = document.getElementById("tip");
let pointer = null;

export function showTip() {
  const text = pointer && document.elementFromPoint(pointer.x, pointer.y)?.closest("[data-tip]")?.dataset.tip;
  tip.hidden = !text;
  if (!text) return;
  tip.textContent = text;
  const beside = (at, size, room) =>
    Math.max(0, at + GAP_PX + size < room ? at + GAP_PX : at - GAP_PX - size);
  tip.style.left = `${beside(pointer.x, tip.offsetWidth, document.documentElement.clientWidth)}px`;
  tip.style.top = `${beside(pointer.y, tip.offsetHeight, innerHeight)}px`;
}

function follow(position) {
  pointer = position;
  showTip();
}

addEventListener("pointermove", follow);
addEventListener("pointerdown", follow);
addEventListener("scroll", showTip);
document.documentElement.addEventListener("mouseleave", () => follow(null));
