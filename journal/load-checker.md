# The reports of the load test

## Problem
A model's load test on six real nodes replays each log with a checker of its own. After ledger version 11 it reported exceeded limits, and after
losses at both ends also missing documents. Each report could have been a wrong answer.

| Report | In two runs | Cause |
|---|---|---|
| Limit exceeded by a payment or a credit note | 52 | The checker had the rules of version 10, without `over_limit` |
| A logged document was never requested | 30 | The question that replaces a refused credit. The checker now requires a listed refusal with that amount |
| A later invoice is paid before an older one | 8 | Such a question keeps its amount of the older invoice out of set-offs |

The checker now computes `over_limit` from the entries. It requires each balance to fit its limit, also after a late commit, which it had skipped. Each shown
balance and `over_limit` must equal its own to the cent. The same records then have none of those reports.

## Losses at both ends
Four runs lost 26 saved documents. Each was saved at most 1.4 s before both of its disks were destroyed, and both owners had `lost_entries`. The four split lifts had
reserved at most 1.6 s before such a loss. That is the window of [11401](bugs/11401.md).
