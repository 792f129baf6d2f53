# 14101: A flapping link delays a slow loop without corrections again and again

- **Status:** open. It is the rest of [11003](11003.md).
- **Found by:** a tester (a model), on real nodes.
- **Symptom:** Loops of 20 to 40 firms with round trips of 300 ms reached 90% after 182 to 548 s, against 86 to 123 s without the trigger. One run had 46% after 600 s, which did not repeat. e935fa94 had 0 to 17%.
- **Cause:** By the code only: a commit ends the wait, and the next growth of that link's plan starts another, which floods prolong.
- **Test:** None.
