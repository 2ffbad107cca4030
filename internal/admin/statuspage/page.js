// @ts-check
// The server renders the page. This script fetches it again each second and applies the differences.

const REFRESH_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;

/**
 * Makes current equal to next. Unchanged elements stay in place, so that focus,
 * tooltips and a click in progress survive a refresh.
 * @param {ChildNode} current
 * @param {ChildNode} next
 * @returns {void}
 */
function updateNode(current, next) {
  if (current.isEqualNode(next)) return;
  if (!(current instanceof Element && next instanceof Element && current.nodeName === next.nodeName)) {
    current.replaceWith(next);
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (!next.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of Array.from(next.attributes)) current.setAttribute(name, value);
  const currentChildren = Array.from(current.childNodes);
  const nextChildren = Array.from(next.childNodes);
  currentChildren.forEach((child, index) => (index < nextChildren.length ? updateNode(child, nextChildren[index]) : child.remove()));
  current.append(...nextChildren.slice(currentChildren.length));
}

/**
 * @param {Document} page
 * @param {string} selector
 * @returns {HTMLElement}
 */
function findElement(page, selector) {
  const element = page.querySelector(selector);
  if (!(element instanceof HTMLElement)) throw new Error(`the page has no ${selector}`);
  return element;
}

/** @returns {Promise<void>} */
async function refreshPage() {
  const failure = findElement(document, "#failure");
  try {
    // fetch rejects a URL with credentials, which location.href can have.
    const url = location.origin + location.pathname + location.search;
    const response = await fetch(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    const next = new DOMParser().parseFromString(await response.text(), "text/html");
    updateNode(findElement(document, "main"), findElement(next, "main"));
    failure.hidden = true;
  } catch (error) {
    failure.textContent = `This page is out of date, because its server does not answer (${error}). Retrying.`;
    failure.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MS);
