# Entries at the holders within seconds

## Problem
Entries reached the holders every five minutes. One lost host destroys both ends of many trustlines, and took saved invoices and lifts with it ([11401](bugs/11401.md)).

## Options

| Option | Result |
|---|---|
| Answer `saved` only once a holder has the entry | An absent third firm would delay each invoice |
| Upload the logs every few seconds | A holder keeps those segments for good. At about 350 bytes of overhead each, a busy firm fills the 32 MiB in days, and is then unprotected |
| The same from a daily budget, and heads beyond it | A firm that trades all day is back at five minutes |
| **Send new entries among the changes, and again with the logs** (chosen) | The next snapshot replaces the small segments, so the quota lasts as long as before. The format is unchanged |

Entries wait 2 s, so that a burst shares one segment. A holder gets none of its own trustline that way, because it loses those with the record. More than 160 entries of one
trustline go to the logs at once, behind their signed head. Beyond the quota only the head is sent.
