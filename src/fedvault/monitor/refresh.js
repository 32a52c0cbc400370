// Fetches the page again, and changes only the nodes that differ, so that selection, focus and scrolling stay.
"use strict";

const INTERVAL_MS = 5000;
const TIMEOUT_MS = 30000;

function updateNode(current, next) {
  if (current.nodeName !== next.nodeName) {
    current.replaceWith(next);
  } else if (current.nodeType !== Node.ELEMENT_NODE) {
    if (current.nodeValue !== next.nodeValue) current.nodeValue = next.nodeValue;
  } else if (!current.isEqualNode(next)) {
    // The reader, not the server, opens and closes a details element.
    for (const name of current.getAttributeNames()) {
      if (name !== "open" && !next.hasAttribute(name)) current.removeAttribute(name);
    }
    for (const { name, value } of next.attributes) {
      if (current.getAttribute(name) !== value) current.setAttribute(name, value);
    }
    updateChildren(current, next);
  }
}

// An element with an id keeps its node when a sibling is inserted or removed before it.
function updateChildren(current, next) {
  const children = [...next.childNodes];
  const ids = new Set(children.map((child) => child.id));
  for (const child of [...current.children]) {
    if (child.id && !ids.has(child.id)) child.remove();
  }
  children.forEach((child, index) => {
    const existing = current.childNodes[index];
    if (existing && (existing.id || "") === (child.id || "")) updateNode(existing, child);
    else current.insertBefore(child, existing || null);
  });
  while (current.childNodes.length > children.length) current.lastChild.remove();
}

async function refreshPage() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    const next = new DOMParser().parseFromString(await response.text(), "text/html");
    if (!next.getElementById("disconnected")) throw new Error("the reply is not the status page");
    document.title = next.title;
    updateNode(document.body, next.body);
  } catch {
    document.getElementById("disconnected").hidden = false;
  }
  setTimeout(refreshPage, INTERVAL_MS);
}

setTimeout(refreshPage, INTERVAL_MS);
