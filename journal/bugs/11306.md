# 11306: The attested day is not the one on screen

- **Status:** fixed.
- **Found by:** a tester (a model), in a browser on real nodes of 3634e900.
- **Symptom:** After a statement was confirmed through one day, the field was changed to an earlier day, and Record posted the first. A day under Options was reused for the next file.
- **Cause:** The post took the options of the preview, and ignored the preview's own forms. Nothing cleared the options.
- **Fix:** A preview refuses to post while any of its forms differs from what it was made with. The dates under Options are cleared after a post, and when other files replace unposted ones.
- **Cost:** A date must be typed again for a corrected file.
- **Test:** "posts nothing while the day on screen differs" and "reuses no attested day" in `crates/server/web/tests/transfers.test.js`.
