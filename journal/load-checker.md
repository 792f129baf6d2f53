# The reports of the load test

## Problem
A model's load test on six real nodes replays each log with a checker of its own. After ledger version 11 it reported exceeded limits, and after
losses at both ends also missing documents. Each report could have been a wrong answer.

| Report | In two runs | Cause |
|---|---|---|
| Limit exceeded by a payment or a credit note | 52 | The checker had the rules of version 10, without `over_limit` |
| A logged document was never requested | 30 | The question that replaces a refused credit. The checker now requires a listed refusal with that amount |
| A later invoice is paid before an older one | 8 | Such a question keeps its amount of the older invoice out of set-offs |
| Invoices pass an announcement | 2, in a later run | It waited for a queued dispute of the peer, as version 11 requires. The checker now allows that |

The checker now computes `over_limit` from the entries. It requires each balance to fit its limit, also after a late commit, which it had skipped. Each shown
balance and `over_limit` must equal its own to the cent. The same records then have none of those reports.

## Losses at both ends
Four runs lost 26 saved documents. Each was saved at most 1.4 s before both of its disks were destroyed, and both owners had `lost_entries`. The four split lifts had
reserved at most 1.6 s before such a loss. That is the window of [11401](bugs/11401.md).

## The outbox fuzzer
Seeds 503 and 504 report a queued invoice that has "vanished behind other content". The change feed has both refusals. In each case the fuzzer had read the list of
refusals just before the customer connected, and then saved other content under that number, which resolves the refusal. So the reports are a race of the fuzzer.

The first guess was that the second invoice had been queued before the refusal. That order does hide a refusal ([13600](bugs/13600.md)), but its fix did not change seed 503.
