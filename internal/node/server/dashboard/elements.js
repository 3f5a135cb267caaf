// Builds and updates elements. Keys come from clients, so all text enters the page as text nodes.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Gives target the content of source. It keeps the nodes that it can, and with them the selection, the
// focus and a click in progress.
function patchChildren(target, source) {
  const children = [...source.childNodes];
  while (target.childNodes.length > children.length) target.lastChild.remove();
  children.forEach((child, index) => {
    const existing = target.childNodes[index];
    if (!existing) {
      target.append(child);
    } else if (existing.isEqualNode(child)) {
      return;
    } else if (
      child instanceof Element &&
      existing.nodeName === child.nodeName &&
      existing.attributes.length === child.attributes.length
    ) {
      for (const { name, value } of child.attributes) existing.setAttribute(name, value);
      patchChildren(existing, child);
    } else {
      existing.replaceWith(child);
    }
  });
}

export function updateContent(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, ...children));
}

/** Is updateContent for rows that change their order. They stand still while some of their text is selected. */
export function updateList(id, rows) {
  const list = getElement(id);
  const isPaused = !getSelection().isCollapsed && getSelection().containsNode(list, true);
  list.classList.toggle("paused", isPaused);
  if (!isPaused) updateContent(id, ...rows);
}
