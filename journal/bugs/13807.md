# 13807: Two sign-in errors of a recovered node contradict each other

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 8fc85212.
- **Symptom:** A token's error advised the phrase. The phrase's error advised `login reset`, which knows no login after `recover`. It was seen once.
- **Cause:** The fix of [12207](12207.md) changed the rule and only one of the messages.
- **Fix:** The first no longer names the phrase, and the second also names `login add`.
- **Cost:** None.
- **Test:** None; only texts changed.
