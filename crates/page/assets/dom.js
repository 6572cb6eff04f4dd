// Building and updating the page.
//
// Names and errors come from users, so a string only ever becomes a text node or an attribute's value.
// Nothing here parses HTML.

/** An element. Attributes and children that are null, undefined or false are left out. */
export function el(tag, attributes, ...children) {
  const present = (value) => value != null && value !== false;
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (present(value)) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter(present));
  return element;
}

/** Gives `parent` these children, keeping the nodes it can, so that a selection or a click survives. */
export function patch(parent, children) {
  children.forEach((wanted, index) => {
    const shown = parent.childNodes[index];
    if (!shown) parent.append(wanted);
    else if (shown.nodeName !== wanted.nodeName) shown.replaceWith(wanted);
    else if (!shown.isEqualNode(wanted)) patchNode(shown, wanted);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function patchNode(shown, wanted) {
  if (shown.nodeType === Node.TEXT_NODE) {
    shown.data = wanted.data;
    return;
  }
  for (const name of shown.getAttributeNames()) {
    if (!wanted.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) {
    if (shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  }
  patch(shown, [...wanted.childNodes]);
}
