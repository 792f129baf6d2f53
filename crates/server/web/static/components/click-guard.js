// Disables a button for a moment if it appears under the pointer, because a click on it was aimed at something else.
// That covers the second half of a double click, and a row that a refresh has moved.

import { getButtonIdentity } from "../dom.js";

/** Longer than a double click, and than the time in which a user can stop a click. */
const GUARD_DURATION_MS = 800;

export function startClickGuard() {
  let pointer = { x: -1, y: -1 };
  /** @type {string | undefined} */
  let identity;
  let guardEndMs = 0;
  const findButton = () => document.elementFromPoint(pointer.x, pointer.y)?.closest("button");

  const trackPointer = (/** @type {typeof pointer} */ position) => {
    pointer = position;
    const aimedIdentity = getButtonIdentity(findButton());
    if (aimedIdentity !== identity) [identity, guardEndMs] = [aimedIdentity, 0];
  };
  const guardButton = () => {
    const [button, nowMs] = [findButton(), performance.now()];
    const shownIdentity = getButtonIdentity(button);
    if (shownIdentity !== identity) [identity, guardEndMs] = [shownIdentity, nowMs + GUARD_DURATION_MS];
    if (!button || button.disabled || guardEndMs <= nowMs) return;
    button.disabled = true;
    setTimeout(() => button.removeAttribute("disabled"), guardEndMs - nowMs);
  };
  addEventListener("pointermove", trackPointer);
  addEventListener("pointerdown", trackPointer);
  // Scrolling aims too. Otherwise the next refresh would take that button for a new one.
  addEventListener("scroll", () => trackPointer(pointer), { capture: true });
  new MutationObserver(guardButton).observe(document.body, {
    attributeFilter: ["open"],
    childList: true,
    subtree: true,
  });
}
