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
