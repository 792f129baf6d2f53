# The web page

The page must show one firm's books with 15 or 3,000 trustlines, and must not let another site or a peer's text move money.
The options below were weighed, not built, unless a screenshot is mentioned.

- **No framework.** A bundler would put generated files in the repository or Node.js in `cargo install`. Plain modules with
  one element builder suffice, and the policy `trusted-types 'none'` makes the browser refuse any string as markup.
- **A header, not a cookie.** Cookies ignore the port, so every node and other service on `127.0.0.1` would receive them.
  The price is that a download passes through the browser's memory, as a link cannot carry a header.
- **A flow diagram, not a graph.** A firm sees only a star, and 3,000 spokes show nothing. Seven bands on each side and one
  for the rest look the same at any size. The rest is capped: on a test hub it was 16 times the largest single debt. Labels
  are HTML beside a stretched SVG, so they keep their size on a phone.

Screenshots at 375 and 1,200 pixels found what the browser test had passed:

- The diagram showed "All others 920.45" beside only four creditors. The total and the list came from two requests with
  invoices between them. The rest is now summed from the list whenever that is complete.
- Debt cleared and credit freed are equal unless a lift is split, so one line hid the other, also when dashed. Dots work.
- An eight-digit amount broke across lines on a phone, and a held invoice was listed twice.

## A click that hits another record

A double click on Approve, Release or Revoke changed two records, because the next row moved under the pointer. The earlier
guard stopped the refresh while the pointer rested on a button, which left the page stale and did not cover the refresh after
an action.

| Option | Result |
|---|---|
| Ignore the second click of a double click (`event.detail`) | Not built: it misses a slow second click, and a row that a periodic refresh moves |
| Ask for confirmation | Not built: it doubles the clicks of the most frequent action |
| Keep a finished row in place | Not built: every list would need its own state, and a new row still moves the others |
| Disable a button for 0.8 s if it appears under the pointer | Chosen: one observer covers lists and dialogs, and the page always refreshes |

The first version identified a record by its row's text, but two invitations without a name have the same text. It now uses the
row's data. The tests stop the page's clock, so they do not depend on the machine's speed. Without the guard all four fail.

## Files that change

Chromium refuses to read a chosen file that has changed, and `fetch` reports that like a lost connection. It also sends no
`change` event when the same file is chosen again. The page now copies the bytes for the preview, compares them before it posts,
and empties the input. It cannot preview the new content by itself without the File System Access API, which not all browsers
have, so it asks for the file again.

## Messages

The node's messages name API fields and command-line options. A second text for each error, or structured errors, would have
touched every error in the node. The page instead replaces the names from the table that labels its forms, and leaves quoted
text alone. Four phrases need their own rewording.

Typing 26 wrong inputs into the forms found what the tests had passed: date bounds that differed from the node's, names replaced
inside a list of allowed values, and a supplier's dispute of its own invoice answered with "not on this trustline".
